//! Procedures and `DO` blocks that commit as they go.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use interlock_tests::requests::pipeline;
use interlock_tests::{
    Group, Load, Mode, Plain, Raw, Session, SqlError, State, Stopped, eventually, wait_until,
};
use interlock_wire::frontend::Request;

/// `pause()` waits for as long as another session holds `gate` locked.
const SCHEMA: &str = "
    CREATE TABLE seat (id int PRIMARY KEY, sales int DEFAULT 0);
    INSERT INTO seat VALUES (1), (2);
    CREATE TABLE gate ();
    CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM gate; END';
    CREATE PROCEDURE sell(seat_id int) LANGUAGE plpgsql
        AS 'BEGIN UPDATE seat SET sales = sales + 1 WHERE id = seat_id; COMMIT; END'";

const SALES: &str = "SELECT sales FROM seat ORDER BY id";

/// Waits until a backend is in the middle of a statement, with no transaction and no snapshot.
fn wait_until_awaiting_verdict(observer: &Session) {
    let sql = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active'
               AND xact_start IS NULL AND backend_xmin IS NULL AND wait_event = 'Extension'
               AND pid NOT IN (SELECT pid FROM pg_locks)";
    wait_until("the procedure waits for its verdict", || observer.number(sql) == 1);
}

/// Locks `gate` through one member.
fn close_gate(group: &Group, member: u64) -> Session {
    let keeper = group.synchronized(member);
    keeper.run("BEGIN; LOCK gate");
    keeper
}

fn wait_until_at_gate(observer: &Session) {
    let sql = "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'gate'::regclass";
    wait_until("the procedure has reached the gate", || observer.number(sql) == 1);
}

#[test]
fn procedures_commit_as_on_postgresql() {
    let (group, plain) = (Group::start(3), Plain::start());
    let statements = [
        SCHEMA,
        "CREATE TABLE log (id serial PRIMARY KEY, note text)",
        "CALL sell(1)",
        "DO $$ BEGIN CALL sell(1); UPDATE seat SET sales = 100; ROLLBACK; CALL sell(2); END $$",
        "DO $$ DECLARE s seat; BEGIN
            FOR s IN SELECT * FROM seat ORDER BY id LOOP
                CALL sell(s.id);
                INSERT INTO log (note) SELECT sum(sales) FROM seat;
                COMMIT AND CHAIN;
            END LOOP; END $$",
        "DO $$ BEGIN CALL sell(1); UPDATE seat SET sales = 100; PERFORM 1 / 0; END $$",
        "DO $$ BEGIN
            FOR n IN 1..2 LOOP
                EXECUTE format('CREATE TABLE part_%s AS SELECT generate_series(1, 3000) id', n);
                COMMIT;
                EXECUTE format('DELETE FROM part_%s WHERE id > %s', n, n);
                COMMIT;
            END LOOP; END $$",
        "SELECT * FROM part_1 UNION ALL SELECT * FROM part_2 ORDER BY 1",
        "DO $$ BEGIN
            SET TimeZone = 'Asia/Tokyo'; SET LOCAL work_mem = '77kB';
            PERFORM set_config('app.user', 'ann', false), pg_advisory_lock(7);
            INSERT INTO log (note) VALUES ('set');
            COMMIT;
            INSERT INTO log (note) VALUES (concat_ws(' ', lastval(), current_setting('app.user'),
                current_setting('TimeZone'), current_setting('work_mem') = '77kB'));
            COMMIT;
            SET app.user = 'bob'; RAISE 'the end'; END $$",
        "SELECT current_setting('TimeZone'), current_setting('app.user'), lastval()",
        "SELECT pg_advisory_unlock(7)",
        "CREATE PROCEDURE twice(INOUT n int) LANGUAGE plpgsql
            AS 'BEGIN CALL sell(n); CALL sell(n); n := sales FROM seat WHERE id = n; END'",
        "CALL twice(2)",
        "BEGIN; CALL sell(1)",
        "ROLLBACK",
        "LISTEN sold",
        "DO $$ BEGIN NOTIFY sold, 'x'; COMMIT; NOTIFY sold, 'y'; ROLLBACK; END $$",
    ];
    let mut sides = [group.url(1), plain.url.clone()].map(|url| Raw::connect(&url));
    for sql in statements {
        let [ours, theirs] = sides.each_mut().map(|side| side.query(sql));
        assert_eq!(ours, theirs, "{sql}");
    }
    // The backend has these already while it waits.
    let mut requests = pipeline(&["CALL sell(1)", "CALL twice(1)", SALES]);
    requests.push(Request::Sync);
    let [ours, theirs] = sides.each_mut().map(|side| side.exchange(&requests));
    assert_eq!(ours, theirs);

    let all = "SELECT s FROM seat s ORDER BY id; SELECT note FROM log ORDER BY id";
    assert_eq!(group.synchronized(2).run(all), Session::connect(&plain.url).unwrap().run(all));
    group.assert_identical();
}

#[test]
fn a_procedure_is_run_again_only_if_it_has_committed_nothing() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.lose_table_locks();
    group.run(SCHEMA);
    let (ann, bob, observer) = (group.synchronized(1), group.synchronized(2), group.operator(1));
    let sale = "UPDATE seat SET sales = sales + 1 WHERE id = 2";
    // It loses at the verdict, as its member has not applied the other sale.
    let lose = |first: &str, last: &str| {
        let keeper = close_gate(&group, 1);
        let call = ann.send(&format!("DO $$ BEGIN {first} PERFORM pause(); {sale}; {last} END $$"));
        wait_until_at_gate(&observer);
        let appliers = Stopped::appliers(&group, &[1]);
        bob.run(sale);
        keeper.run("ROLLBACK");
        let idle = "SELECT count(*) FROM pg_locks WHERE relation = 'gate'::regclass AND mode = 'AccessShareLock'";
        wait_until("it has handed off", || observer.number(idle) == 0);
        drop(appliers);
        call.wait()
    };
    lose("", "COMMIT;").expect("it is run again");
    assert_eq!(bob.run(SALES), ["0", "2"]);
    for last in ["COMMIT;", ""] {
        let error = lose("CALL sell(1);", last).unwrap_err();
        assert_eq!(error.code, "40001");
        assert!(error.detail.contains("committed before"), "{error:?}");
    }
    assert_eq!(lose("SET app.n = 1; COMMIT;", "").unwrap_err().code, "40001");
    assert_eq!(ann.run(SALES), ["2", "5"]);

    // An applier needs its row.
    let keeper = close_gate(&group, 1);
    let call = ann.send(&format!("DO $$ BEGIN CALL sell(1); {sale}; PERFORM pause(); END $$"));
    wait_until_at_gate(&observer);
    bob.run(sale);
    assert_eq!(call.wait().unwrap_err().code, "40001");
    keeper.run("ROLLBACK");
    assert_eq!(ann.run(SALES), ["3", "6"]);
    group.assert_identical();
}

#[test]
fn a_procedure_can_be_stopped_while_it_waits_for_a_verdict() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.wait_until_acquainted();
    group.run(SCHEMA);
    let (mut ann, observer) = (Raw::connect(&group.url(1)), group.operator(1));
    let query = |sql: &'static str| [Request::Query { text: sql.as_bytes() }];

    // A job is called off, whoever cancels. A reader holds it up.
    let reader = group.synchronized(2);
    reader.run("BEGIN; TABLE gate");
    let alter = "DO $$ BEGIN ALTER TABLE gate ADD n int; COMMIT; CALL sell(2); END $$";
    ann.send(&query(alter));
    wait_until_awaiting_verdict(&observer);
    ann.canceller(false)();
    assert!(ann.replies_through("Z").contains("57014"));
    ann.send(&query(alter));
    wait_until_awaiting_verdict(&observer);
    observer.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'DO %'");
    assert!(ann.replies_through("Z").contains("57014"));
    reader.run("ROLLBACK");
    reader.fails("SELECT n FROM gate", "42703");

    // Any other commit stands, and the procedure stops after it.
    let sell = "DO $$ BEGIN CALL sell(1); PERFORM pg_sleep(600); CALL sell(2); END $$";
    let appliers = Stopped::appliers(&group, &[1]);
    ann.send(&query(sell));
    wait_until_awaiting_verdict(&observer);
    ann.canceller(false)();
    drop(appliers);
    assert!(ann.replies_through("Z").contains("57014"));
    assert_eq!(reader.run(SALES), ["1", "0"]);

    let appliers = Stopped::appliers(&group, &[1]);
    ann.send(&query(sell));
    wait_until_awaiting_verdict(&observer);
    drop(ann);
    let running =
        "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'DO %' AND state = 'active'";
    wait_until("its backend is free", || observer.number(running) == 0);
    drop(appliers);
    // Nobody has heard of that commit, so only a later one of its member shows that it is decided.
    eventually(|| group.try_session(1)?.try_run("INSERT INTO gate DEFAULT VALUES"));
    group.assert_identical();
}

#[test]
fn a_procedure_that_has_committed_is_never_told_that_nothing_has() {
    let group = Group::start(3);
    group.run(SCHEMA);
    let member = group.follower();
    let (ann, observer) = (group.synchronized(member), group.superuser(member));
    let sql = "DO $$ BEGIN CALL sell(1); PERFORM pause(); CALL sell(2); END $$";

    let keeper = close_gate(&group, member);
    let call = ann.send(sql);
    wait_until_at_gate(&observer);
    group.partition(&[member]);
    group.wait_for_state(member, State::Minority);
    keeper.run("ROLLBACK");
    assert_eq!(call.wait().unwrap_err().code, "40001");
    group.heal();
    group.wait_online(&[member]);

    let _keeper = close_gate(&group, member);
    let call = ann.send(sql);
    wait_until_at_gate(&observer);
    observer.run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'DO %'");
    assert_eq!(call.wait().unwrap_err().code, "08007");
    assert_eq!(group.synchronized(group.leader()).run(SALES), ["2", "0"]);
}

const STEPS: i64 = 5;

/// Each step is a transaction, which notes itself in a replicated table and in a temporary one.
/// `step` has no key, so a second run would show. Some steps contend for a row.
const WALK: &str = "
    CREATE TABLE step (call bigint, n int);
    CREATE PROCEDURE walk(call_id bigint, steps int) LANGUAGE plpgsql AS $$ BEGIN
        FOR n IN 1..steps LOOP
            CREATE TEMP TABLE IF NOT EXISTS own_step (LIKE step);
            INSERT INTO step VALUES (call_id, n);
            INSERT INTO own_step VALUES (call_id, n);
            UPDATE seat SET sales = sales + 1 WHERE id = 1 AND random() < 0.1;
            COMMIT;
        END LOOP; END $$";

/// What a client was told of one call, and how many steps its temporary table then held.
#[derive(Debug)]
struct Call {
    id: u64,
    outcome: Result<(), SqlError>,
    own_steps: Option<i64>,
}

fn keep_calling(group: &Group, member: u64, ids: &AtomicU64, is_over: &AtomicBool) -> Vec<Call> {
    let mut calls = Vec::new();
    while !is_over.load(Relaxed) {
        let session = interlock_tests::eventually(|| group.try_session(member));
        for _ in 0..10 {
            let id = ids.fetch_add(1, Relaxed);
            let outcome = session.try_run(&format!("CALL walk({id}, {STEPS})")).map(drop);
            let own = session.try_run(&format!("SELECT FROM own_step WHERE call = {id}"));
            calls.push(Call {
                id,
                outcome,
                own_steps: own.as_ref().ok().map(|it| it.len() as i64),
            });
            if own.is_err() {
                break;
            }
        }
    }
    calls
}

#[test]
fn what_a_procedure_is_told_holds_while_members_fail() {
    let group = Group::start(3);
    group.run(SCHEMA);
    group.run(WALK);
    let (load, ids, is_over) = (Load::start(&group), AtomicU64::new(0), AtomicBool::new(false));
    let calls: Vec<Call> = std::thread::scope(|scope| {
        let (group, ids, is_over) = (&group, &ids, &is_over);
        let clients = [1, 1, 2, 2, 3, 3]
            .map(|member| scope.spawn(move || keep_calling(group, member, ids, is_over)));
        let let_them_call = || {
            group.wait_online(&group.members());
            let enough = ids.load(Relaxed) + 60;
            wait_until("more calls are made", || ids.load(Relaxed) >= enough);
        };
        let_them_call();
        let leader = group.leader();
        group.kill(leader);
        group.restart(leader);
        let_them_call();
        let leader = group.leader();
        group.partition(&[leader]);
        group.wait_for_state(leader, State::Minority);
        group.heal();
        let_them_call();
        group.kill_postgres(group.follower());
        let_them_call();
        is_over.store(true, Relaxed);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    load.finish(&group);

    let reader = group.synchronized(1);
    for call in calls {
        let steps = reader.run(&format!("SELECT n FROM step WHERE call = {} ORDER BY n", call.id));
        let count = steps.len() as i64;
        assert_eq!(steps, (1..=count).map(|n| n.to_string()).collect::<Vec<_>>(), "{call:?}");
        let code = call.outcome.as_ref().map_or_else(|error| error.code.as_str(), |()| "");
        let possible = match code {
            "" => STEPS..=STEPS,
            "40001" => 0..=STEPS - 1,
            "25006" | "53000" | "57P03" => 0..=0,
            "08006" | "08007" | "57P01" | SqlError::CLOSED => 0..=STEPS,
            _ => panic!("{call:?}"),
        };
        assert!(possible.contains(&count), "{count} steps of {call:?}");
        let in_doubt = i64::from(code == "08007");
        let agrees = |own| (own..=own + in_doubt).contains(&count);
        assert!(call.own_steps.is_none_or(agrees), "{count} steps of {call:?}");
    }
    group.assert_identical();
}
