//! Sequences behave as on one server where they can, and never repeat a committed value.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use futures_util::{SinkExt, StreamExt};
use interlock_dev::{Link, Rig};
use interlock_tests::requests::query;
use interlock_tests::{Group, MemberId, Raw, Session, block_on, eventually, wait_until};

/// No unique index, so that a repeat would be stored and found.
const TICKETS: &str =
    "CREATE TABLE ticket (a serial, b bigint GENERATED ALWAYS AS IDENTITY, n int)";
const REPEATS: &str =
    "SELECT count(*) - count(DISTINCT a), count(*) - count(DISTINCT b) FROM ticket";

#[test]
fn one_member_counts_without_gaps() {
    let group = Group::start(3);
    group.run(TICKETS);
    let session = group.session(2);
    for n in 1..=3 {
        let drawn = session.value("INSERT INTO ticket DEFAULT VALUES RETURNING a, b");
        assert_eq!(drawn, format!("{n}|{n}"));
        assert_eq!(session.value("SELECT currval('ticket_a_seq'), lastval()"), drawn);
    }
    group.session(2).fails("SELECT lastval()", "55000");
    session.run("INSERT INTO ticket (n) SELECT generate_series(4, 5000)");
    session.run("INSERT INTO ticket (n) VALUES (5001), (5002)");
    session.run("MERGE INTO ticket USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT (n) VALUES (5003)");
    session.run("WITH new AS (INSERT INTO ticket (n) VALUES (5004)) SELECT");
    let copied = block_on(async {
        let mut sink =
            std::pin::pin!(session.client().copy_in("COPY ticket (n) FROM STDIN").await?);
        sink.send(&b"5005\n5006\n"[..]).await?;
        sink.finish().await
    });
    assert_eq!(copied.unwrap(), 2);
    assert_eq!(session.value("SELECT count(*) FROM ticket WHERE a = n AND b = n"), "5003");
    // Had any of those bypassed the lease, this member would repeat it.
    assert!(group.session(3).number("INSERT INTO ticket DEFAULT VALUES RETURNING b") > 5006);

    session.run("DISCARD SEQUENCES");
    session.fails("SELECT currval('ticket_a_seq')", "55000");
    session.fails("BEGIN READ ONLY; SELECT nextval('ticket_a_seq')", "25006");
}

#[test]
fn setval_and_restart_reach_every_member() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE s");
    let sessions = [1, 2, 3].map(|id| group.synchronized(id));
    let next = |member: usize| sessions[member].number("SELECT nextval('s')");
    let lease_everywhere = || (0..30).for_each(|turn| _ = next(turn / 10));

    lease_everywhere();
    sessions[0].run("BEGIN; SELECT setval('s', 1000); ROLLBACK");
    assert_eq!([next(1), next(2), next(0)], [1001, 1002, 1003]);
    lease_everywhere();
    sessions[1].run("SELECT setval('s', 7, false)");
    assert_eq!(next(2), 7);
    lease_everywhere();
    sessions[2].run("BEGIN; ALTER SEQUENCE s RESTART WITH 1; SELECT nextval('s'); ROLLBACK");
    assert!(next(2) > 7);
    sessions[2].run("ALTER SEQUENCE s RESTART WITH 3 INCREMENT BY -1 MAXVALUE 3");
    assert_eq!([next(0), next(1), next(2)], [3, 2, 1]);
    sessions[0].fails("SELECT nextval('s')", "2200H");
    sessions[0].fails("SELECT setval('s', 4)", "22003");
    sessions[0].run("ALTER SEQUENCE s CYCLE");
    assert_eq!(next(1), 3);
}

#[test]
fn values_drawn_in_the_transaction_that_changed_the_sequence_are_not_repeated() {
    let group = Group::start(3);
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    for (transaction, sequence) in [
        ("CREATE SCHEMA a; CREATE SEQUENCE a.s; SELECT nextval('a.s'), nextval('a.s')", "a.s"),
        ("ALTER SEQUENCE a.s RESTART WITH 100; SELECT nextval('a.s')", "a.s"),
        ("ALTER SEQUENCE a.s RENAME TO t; SELECT max(nextval('a.t')) FROM generate_series(1, 99)", "a.t"),
        ("ALTER SCHEMA a RENAME TO b; SELECT max(nextval('b.t')) FROM generate_series(1, 99)", "b.t"),
        ("SAVEPOINT p; DROP SEQUENCE b.t; ROLLBACK TO p; SELECT setval('b.t', 5000)", "b.t"),
        (
            "CREATE SEQUENCE u; SAVEPOINT p; SELECT setval('u', 50); CREATE TABLE x (); ROLLBACK TO p;
             ALTER SEQUENCE u MINVALUE 50 START 50; SELECT nextval('u')",
            "u",
        ),
    ] {
        let drawn = first.run(&format!("BEGIN; {transaction}; COMMIT")).pop().unwrap();
        let drawn: i64 = drawn.rsplit('|').next().unwrap().parse().unwrap();
        assert_eq!(second.number(&format!("SELECT nextval('{sequence}')")), drawn + 1, "{transaction}");
    }
    group.assert_identical();
}

#[test]
fn no_value_repeats_across_members_crashes_and_lost_disks() {
    let group = Group::start(3);
    group.run(TICKETS);
    let (stop, commits) = (AtomicBool::new(false), [0, 1, 2].map(|_| AtomicU64::new(0)));
    let sell_on_all = || {
        for count in &commits {
            let wanted = count.load(SeqCst) + 100;
            wait_until("each member has sold more", || count.load(SeqCst) >= wanted);
        }
    };
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    thread::scope(|scope| {
        let _stop = Stop(&stop);
        for id in [1, 2, 3, 1, 2, 3] {
            let (url, stop, count) = (group.url(id), &stop, &commits[id as usize - 1]);
            scope.spawn(move || {
                let connect = || Session::connect(&url).map(Some);
                while let Some(session) =
                    eventually(|| if stop.load(SeqCst) { Ok(None) } else { connect() })
                {
                    let sell = "INSERT INTO ticket (n) VALUES (1), (2), (3)";
                    while !stop.load(SeqCst) && session.try_run(sell).is_ok() {
                        count.fetch_add(1, SeqCst);
                    }
                }
            });
        }
        sell_on_all();
        group.kill_postgres(1);
        sell_on_all();
        for die in [Group::kill, Group::cut_power] {
            let leader = group.leader();
            die(&group, leader);
            group.restart(leader);
            sell_on_all();
        }
        group.wipe(2);
        group.restart(2);
        sell_on_all();
        eventually(|| group.try_session(3)?.try_run("ALTER SEQUENCE ticket_a_seq INCREMENT BY 2"));
        sell_on_all();
        group.members().into_iter().for_each(|id| group.cut_power(id));
        group.members().into_iter().for_each(|id| group.restart(id));
        sell_on_all();
    });
    assert_eq!(group.session(1).value(REPEATS), "0|0");
    group.assert_identical();
}

#[test]
fn a_range_that_is_reserved_under_a_lock_holds_no_value_that_was_drawn() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial)");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let reserve = "INSERT INTO ticket SELECT last - n FROM generate_series(0, 9) n,
        (SELECT setval('ticket_number_seq', nextval('ticket_number_seq') + 9) AS last OFFSET 0) it";
    for lock in ["LOCK ticket", "SELECT pg_advisory_xact_lock(1)"].repeat(3) {
        // The loader's member is left with part of a lease, and the seller's draws beyond it.
        for session in [&loader, &seller] {
            session.run("INSERT INTO ticket SELECT FROM generate_series(1, 40)");
        }
        let attempt = || {
            loader.run(&format!("ROLLBACK; BEGIN; {lock}"));
            loader.try_run(&format!("{reserve}; COMMIT"))
        };
        attempt().or_else(|_| attempt()).unwrap();
    }
    assert_eq!(loader.value("SELECT count(*), count(DISTINCT number) FROM ticket"), "540|540");
}

#[test]
fn a_range_that_is_reserved_in_two_steps_or_under_a_rows_lock_holds_no_value_that_was_drawn() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial); CREATE TABLE gate AS SELECT 1 AS id");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let by_row = ("ROLLBACK; BEGIN; SELECT FROM gate FOR UPDATE", "COMMIT");
    let by_session = ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock_all()");
    for (lock, unlock) in [by_session, by_row].repeat(3) {
        // The loader's member is left with part of a lease, and the seller's draws beyond it.
        for session in [&loader, &seller] {
            session.run("INSERT INTO ticket SELECT FROM generate_series(1, 40)");
        }
        let attempt = || {
            loader.run(lock);
            let first = loader.number("SELECT nextval('ticket_number_seq')");
            loader.try_run(&format!("SELECT setval('ticket_number_seq', {first} + 9)"))?;
            loader.run(&format!("INSERT INTO ticket SELECT generate_series({first}, {first} + 9)"));
            loader.try_run(unlock)
        };
        attempt().or_else(|_| attempt()).unwrap();
    }
    assert_eq!(loader.value("SELECT count(*), count(DISTINCT number) FROM ticket"), "540|540");
}

#[test]
fn whoever_has_altered_a_sequence_sees_every_number_that_is_sold() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial); INSERT INTO ticket DEFAULT VALUES");
    let (operator, clerk) = (group.synchronized(1), group.synchronized(2));
    let renumber = "SELECT setval('ticket_number_seq', max(number)) FROM ticket";
    for sale_ends_first in [true, false] {
        clerk.run("BEGIN; INSERT INTO ticket DEFAULT VALUES");
        operator.run("BEGIN; ALTER SEQUENCE ticket_number_seq RESTART");
        if sale_ends_first {
            clerk.run("COMMIT");
            operator.run(&format!("{renumber}; COMMIT"));
        } else {
            operator.run(renumber);
            clerk.fails("COMMIT", "40001");
            operator.run("COMMIT");
        }
        clerk.run("INSERT INTO ticket DEFAULT VALUES");
    }
    assert_eq!(clerk.run("TABLE ticket ORDER BY 1"), ["1", "2", "3", "4"]);
}

#[test]
fn the_temporary_sequence_of_another_session_is_out_of_reach() {
    let group = Group::start(3);
    let (owner, other) = (group.session(1), group.superuser(1));
    owner.run("CREATE TEMP SEQUENCE own");
    for call in ["setval(oid, 1000)", "nextval(oid)"] {
        other.fails(&format!("SELECT {call} FROM pg_class WHERE relname = 'own'"), "0A000");
    }
    assert_eq!(owner.number("SELECT nextval('own')"), 1);
}

#[test]
fn a_range_that_is_reserved_under_a_lock_that_no_member_sees_holds_no_value_that_was_drawn() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial)");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let (sequence, sale) = ("'ticket_number_seq'", "INSERT INTO ticket DEFAULT VALUES");
    let draws = [
        format!("SELECT nextval({sequence})"),
        format!("BEGIN; SELECT nextval({sequence})"),
        format!("{sale} RETURNING number"),
        format!("{sale}; SELECT currval({sequence})"),
        format!("{sale}; SELECT lastval()"),
    ];
    let overtake = || {
        for session in [&loader, &seller] {
            session.run("INSERT INTO ticket SELECT FROM generate_series(1, 40)");
        }
    };
    for draw in draws.iter().cycle().take(15) {
        overtake();
        let attempt = || {
            let first = loader.number(draw);
            let set = format!("SELECT setval({sequence}, {first} + 9)");
            // A client that repeats only the statement must not get the range either.
            loader.try_run(&set).or_else(|error| {
                assert_eq!(error.code, "40001");
                loader.run("ROLLBACK");
                loader.try_run(&set)
            })?;
            let fill =
                format!("INSERT INTO ticket SELECT generate_series({first} + 1, {first} + 9)");
            loader.try_run(&format!("{fill}; COMMIT"))
        };
        attempt().or_else(|_| attempt()).unwrap();
    }
    assert_eq!(loader.number("SELECT count(*) - count(DISTINCT number) FROM ticket"), 0);
    for (draw, reset) in [(&*draws[2], "(SELECT max(number) FROM ticket)"), (sale, "1000000")] {
        overtake();
        loader.run(draw);
        loader.run(&format!("SELECT setval({sequence}, {reset})"));
    }
}

const DRAW_MANY: &str = "SELECT max(nextval('number')) FROM generate_series(1, 40)";

#[test]
fn a_range_is_not_reserved_through_a_member_that_was_behind() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let number = |rows: &[String]| rows[0].parse::<i64>().unwrap();
    // It takes a lease that has values left, and a connection that lasts. No round is sure of those.
    let is_refused = (0..40).any(|_| {
        let behind = group.follower();
        let (loader, seller) = (group.session(behind), group.session(group.others(&[behind])[0]));
        let begin = "BEGIN; SET LOCAL statement_timeout = '5s'; SELECT";
        let is_ready = loader.try_run(DRAW_MANY).and_then(|_| loader.try_run(begin)).is_ok();
        group.partition(&[behind]);
        let sold = number(&eventually(|| seller.try_run(DRAW_MANY)));
        let first = loader.try_run("SELECT nextval('number')").map(|it| number(&it));
        group.heal();
        group.wait_online(&group.members());
        let Some(first) = first.ok().filter(|&it| is_ready && it <= sold) else { return false };
        let reserve = format!("SELECT setval('number', {first} + 100000)");
        let _ = loader.try_run("ROLLBACK");
        loader.try_run(&reserve).expect_err("the range holds sold numbers").code == "40001"
    });
    assert!(is_refused, "no round drew from an old lease");
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_that_was_read_back() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number; CREATE TABLE ticket (n int DEFAULT nextval('number'))");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    wait_until("the loader's value is overtaken", || {
        loader.run(&format!("DELETE FROM ticket; {DRAW_MANY}"));
        let sold = seller.number(DRAW_MANY);
        loader.run("INSERT INTO ticket DEFAULT VALUES");
        loader.number("TABLE ticket") < sold
    });
    loader
        .fails(&format!("SELECT setval('number', {} + 9)", loader.number("TABLE ticket")), "40001");
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_however_that_is_read_back() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number; CREATE TABLE ticket (n int DEFAULT nextval('number'))");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let reads: [&dyn Fn(); 3] = [
        &|| drop(loader.run("DELETE FROM ticket RETURNING n")),
        &|| {
            let rows = block_on(loader.client().copy_out("COPY ticket TO STDOUT")).unwrap();
            assert_eq!(block_on(rows.count()), 1);
        },
        &|| drop(loader.run("DO 'BEGIN PERFORM n FROM ticket; END'")),
    ];
    for read in reads {
        let mut first = 0;
        wait_until("the loader's value is overtaken", || {
            loader.run(&format!("DELETE FROM ticket; {DRAW_MANY}"));
            let sold = seller.number(DRAW_MANY);
            loader.run("INSERT INTO ticket DEFAULT VALUES");
            first = seller.number("TABLE ticket");
            first < sold
        });
        read();
        loader.fails(&format!("SELECT setval('number', {first} + 9)"), "40001");
    }
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_that_was_copied_out() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let (mut loader, seller) = (Raw::connect(&group.url(1)), group.synchronized(2));
    loader.query("SET interlock.consistency = synchronized");
    let mut first = 0;
    wait_until("the loader's value is overtaken", || {
        loader.query(DRAW_MANY);
        let sold = seller.number(DRAW_MANY);
        loader.send(&[query("COPY (SELECT nextval('number')) TO STDOUT")]);
        let (_, row) = std::iter::from_fn(|| loader.message()).find(|it| it.0 == b'd').unwrap();
        loader.replies_through("Z");
        first = String::from_utf8(row).unwrap().trim().parse().unwrap();
        first < sold
    });
    let replies = loader.query(&format!("SELECT setval('number', {first} + 1000)"));
    assert!(replies.contains("E:40001"), "{replies}");
}

/// Her commit shows her member that the other lease came after her draw.
#[test]
fn a_sequence_is_set_by_a_client_that_drew_before_the_last_lease() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number; CREATE TABLE ticket (n int DEFAULT nextval('number'))");
    let (operator, seller) = (group.session(1), group.synchronized(2));
    operator.run("SELECT");
    operator.run("INSERT INTO ticket DEFAULT VALUES RETURNING n");
    seller.run(DRAW_MANY);
    operator.run("SELECT setval('number', 5000)");
}

const NUMBERED: &str =
    "CREATE TABLE ticket (n int GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME number));
    CREATE TABLE batch AS SELECT 1000 AS size";

/// Has the loader draw by `last` until its value lies below one of the seller's. Returns both.
fn overtake(loader: &Session, seller: &Session, last: &str) -> (i64, i64) {
    let (mut first, mut sold) = (0, 0);
    wait_until("the loader's value is overtaken", || {
        loader.run(&format!("DELETE FROM ticket; {DRAW_MANY}"));
        sold = seller.number(DRAW_MANY);
        first = loader.number(last);
        first < sold
    });
    (first, sold)
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_by_a_maximum_or_a_restart() {
    let group = Group::start(3);
    group.run(NUMBERED);
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let (first, _) = overtake(&loader, &seller, "INSERT INTO ticket DEFAULT VALUES RETURNING n");
    let next = first + 1000;
    for reserve in [
        "SELECT setval('number', currval('number') + max(size)) FROM batch".into(),
        format!("SELECT setval('number', {first} + (SELECT max(size) FROM batch))"),
        "SELECT setval('number', max(n) + 9) FROM ticket".into(),
        format!("SELECT setval('number', greatest(max(n), {next})) FROM ticket"),
        format!("ALTER SEQUENCE number RESTART WITH {next}"),
        format!("ALTER SEQUENCE number START {next} RESTART"),
        format!("ALTER TABLE ticket ALTER n RESTART WITH {next}"),
        format!("ALTER SEQUENCE number INCREMENT 1; SELECT setval('number', {next})"),
        format!("ALTER SEQUENCE number INCREMENT 1; ALTER SEQUENCE number RESTART {next}"),
        "SELECT setval('number', m + 9) FROM (SELECT max(n) FROM ticket) _(m)".into(),
        format!(
            "WITH w(m, n) AS (SELECT max(n), {next} FROM ticket) SELECT setval('number', n) FROM w"
        ),
        format!(
            "SELECT setval('number', m)
             FROM (SELECT max(n) FROM ticket HAVING false UNION SELECT {next}) _(m)"
        ),
        format!("SELECT setval('number', greatest(max(n), (SELECT {next}))) FROM ticket"),
        // These would have the sequence give out the seller's numbers again.
        format!("SELECT setval('number', {first})"),
        format!("SELECT setval('number', {first}, false)"),
    ] {
        loader.fails(&reserve, "40001");
    }
    loader.run("ALTER SEQUENCE number RESTART");
    assert_eq!(seller.number("SELECT nextval('number')"), 1);
}

#[test]
fn a_sequence_is_not_set_back_below_values_that_overtook_the_sessions_own() {
    let group = Group::start(3);
    group.run(NUMBERED);
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    for repair in [
        "SELECT setval('number', max(n)) FROM ticket",
        "SELECT setval('number', (SELECT coalesce(max(n), 0) + 1 FROM ticket), false)",
        "SELECT setval(pg_get_serial_sequence('ticket', 'n'), coalesce(max(n), 1), max(n) IS NOT NULL) FROM ticket",
        "DO $$BEGIN PERFORM setval('number', greatest(1, (SELECT max(n)::int8 FROM ticket))); END$$",
        "SELECT setval('number', max(n) + 1::int8, false) FROM ticket",
        "SELECT setval('number', m) FROM (SELECT max(n) FROM ticket) _(m)",
        "WITH w(m) AS (SELECT max(n) FROM ticket) SELECT setval('number', m + 1, false) FROM w",
        "SELECT setval('number', greatest(max(n), (SELECT last_value FROM number))) FROM ticket",
        "SELECT setval('number', (SELECT greatest(max(n),
             (SELECT seqmin FROM pg_sequence WHERE seqrelid = 'number'::regclass LIMIT 1), 1) FROM ONLY ticket))",
        // A range of one value, which is drawn again from a new lease.
        "INSERT INTO ticket SELECT setval('number', nextval('number'))",
    ] {
        let (_, sold) = overtake(&loader, &seller, "INSERT INTO ticket DEFAULT VALUES RETURNING n");
        loader.run(repair);
        assert!(seller.number("SELECT nextval('number')") > sold, "{repair}");
    }
}

/// Her member cannot tell when the seller leased, but her value came from the newest lease.
#[test]
fn a_sequence_is_reset_by_the_client_that_drew_its_first_value() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let (operator, seller) = (group.session(1), group.synchronized(2));
    for reset in ["SELECT setval('number', 1, false)", "ALTER SEQUENCE number RESTART"] {
        assert_eq!(operator.number("SELECT nextval('number')"), 1);
        seller.run(DRAW_MANY);
        group.synchronized(1).run("TABLE number");
        operator.run(reset);
    }
}

/// Nobody else draws. She passes no barrier, so only her own change shows how far the log had got.
#[test]
fn a_sequence_is_set_again_by_the_only_client_that_uses_it() {
    let group = Group::start(1);
    group.run(NUMBERED);
    let operator = group.session(1);
    for reset in [
        "SELECT setval('number', 1, false)",
        "ALTER SEQUENCE number RESTART",
        "TRUNCATE ticket RESTART IDENTITY",
    ] {
        for set in ["SELECT setval('number', 500000)", "ALTER SEQUENCE number RESTART 500000"] {
            operator.run(DRAW_MANY);
            operator.run(reset);
            operator.run(set);
            operator.run(reset);
        }
    }
}

/// Sends `set` through another connection than drew the overtaken value, which must fail twice.
/// Returns that value. A round does not count if it took so long that the member may have forgotten it.
fn refusal_through(other: &Session, draw: impl Fn() -> i64, set: impl Fn(i64) -> String) -> i64 {
    let mut first = 0;
    wait_until("a round is quick enough", || {
        let start = Instant::now();
        first = draw();
        let codes = [(); 2].map(|()| other.try_run(&set(first)).err().map(|it| it.code));
        let is_refused = codes.iter().all(|it| it.as_deref() == Some("40001"));
        assert!(is_refused || start.elapsed().as_secs() >= 5, "{}: {codes:?}", set(first));
        is_refused
    });
    first
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_through_another_connection_to_its_member() {
    let group = Group::start(3);
    group.run(NUMBERED);
    let [loader, other, seller] = [1, 1, 2].map(|id| group.synchronized(id));
    let (next, sale) = ("SELECT nextval('number')", "INSERT INTO ticket DEFAULT VALUES");
    for (draw, set) in [
        (next.into(), "SELECT setval('number', END)"),
        (format!("{sale} RETURNING n"), "ALTER SEQUENCE number RESTART END"),
        (format!("{sale}; SELECT lastval()"), "ALTER TABLE ticket ALTER n RESTART END"),
    ] {
        let set = |first: i64| set.replace("END", &(first + 1000).to_string());
        let draw_in_pool = || {
            let (first, _) = overtake(&loader, &seller, &draw);
            loader.run("DISCARD ALL");
            loader.run("SET interlock.consistency = synchronized");
            first
        };
        let refused = refusal_through(&other, draw_in_pool, set);
        let (mark, first) = (seller.number("SELECT last_value FROM number"), loader.number(&draw));
        assert!(refused < mark && mark < first);
        other.run(&set(first));
    }
}

#[test]
fn an_operator_sets_a_sequence_whose_last_value_was_overtaken() {
    let group = Group::start(3);
    group.run(NUMBERED);
    let [clerk, operator, seller] = [1, 1, 2].map(|id| group.synchronized(id));
    let set = || {
        let (_, sold) = overtake(&clerk, &seller, "INSERT INTO ticket DEFAULT VALUES RETURNING n");
        format!("SELECT setval('number', {sold} + 100000)")
    };
    operator.run(&format!("BEGIN; LOCK ticket; {}; COMMIT", set()));
    operator.run(&format!("SELECT nextval('number'); {}", set()));
    set();
    operator.run("SELECT setval('number', max(n)) FROM ticket");
    set();
    operator.run("ALTER SEQUENCE number RESTART");
    let disclaimed = set();
    clerk.run("DISCARD SEQUENCES");
    clerk.run(&disclaimed);
    let repeated = set();
    eventually(|| operator.try_run(&repeated));
}

#[test]
fn a_write_is_not_hidden_in_a_function_that_is_inlined() {
    let group = Group::start(3);
    group.run(TICKETS);
    group.run(
        "CREATE TABLE receipt (b bigint);
        CREATE FUNCTION sell() RETURNS SETOF bigint STABLE LANGUAGE sql
        AS 'WITH sold AS (INSERT INTO ticket (a) VALUES (0) RETURNING b) TABLE sold'",
    );
    let sales = [
        "INSERT INTO receipt SELECT * FROM sell()",
        "WITH own AS (DELETE FROM receipt) SELECT * FROM sell()",
        "SELECT (SELECT * FROM sell())",
        "SELECT * FROM sell()",
    ];
    sales.iter().for_each(|sale| _ = group.session(1).fails(sale, "0A000"));
    group.run("ALTER FUNCTION sell VOLATILE");
    for id in group.members() {
        sales.iter().for_each(|sale| _ = group.synchronized(id).run(sale));
    }
    assert_eq!(group.synchronized(1).value("SELECT count(DISTINCT b) FROM ticket"), "12");
    group.assert_identical();
}

#[test]
fn the_renaming_of_another_schema_does_not_let_a_rollback_take_back_a_draw() {
    let group = Group::start(3);
    group.run("CREATE SCHEMA other; CREATE SEQUENCE s");
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    for end in ["ROLLBACK", "COMMIT"] {
        first.run("BEGIN; ALTER SCHEMA other RENAME TO new");
        let drawn = first.number("SELECT nextval('s')");
        first.run(end);
        let next = second.number("SELECT nextval('s')");
        assert!(next > drawn, "{end}: {drawn}, then {next}");
    }
    group.assert_identical();
}

#[test]
fn a_savepoint_does_not_take_back_what_was_drawn_from_a_renamed_sequence() {
    let group = Group::start(3);
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    let name = "(SELECT seqrelid::regclass FROM pg_sequence WHERE seqstart = 101)";
    let next = |session: &Session| session.number(&format!("SELECT nextval({name})"));
    let alter = format!("DO $$BEGIN EXECUTE format('ALTER SEQUENCE %s CYCLE', {name}); END$$");
    for change in [
        "ALTER SCHEMA a RENAME TO b; SAVEPOINT p",
        "ALTER SEQUENCE a.s RENAME TO s2; SAVEPOINT p",
        "ALTER SEQUENCE a.s SET SCHEMA public; SAVEPOINT p",
        "SAVEPOINT p; ALTER SEQUENCE a.s RENAME TO s2",
        "SAVEPOINT p; ALTER SCHEMA a RENAME TO b",
    ] {
        for then in ["draw", "alter", "commit"] {
            first.run("DROP SCHEMA IF EXISTS a, b CASCADE; DROP SEQUENCE IF EXISTS s");
            first.run("CREATE SCHEMA a; CREATE SEQUENCE a.s START 101");
            first.run(&format!("BEGIN; {change}"));
            let mut drawn = vec![next(&first), next(&first)];
            first.run("ROLLBACK TO p");
            match then {
                "draw" => drawn.push(next(&first)),
                "alter" => drop(first.run(&alter)),
                _ => {}
            }
            first.run("COMMIT");
            drawn.push(next(&second));
            assert!(
                drawn.iter().zip(101..).all(|(&it, wanted)| it == wanted),
                "{change}, {then}: {drawn:?}"
            );
        }
    }
    group.assert_identical();
}

#[test]
fn a_transaction_fails_if_what_its_savepoint_took_back_has_been_drawn_again() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE s");
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    let drawn =
        first.number("BEGIN; SAVEPOINT p; ALTER SEQUENCE s RENAME TO t; SELECT nextval('t')");
    first.run("ROLLBACK TO p");
    assert_eq!(eventually(|| second.try_run("SELECT nextval('s')")), [drawn.to_string()]);
    first.fails("COMMIT", "40001");
}

#[test]
fn a_range_is_not_built_through_two_connections_to_a_member_that_is_behind() {
    let group = Group::start_rigged(3, &[Rig::Links]);
    let far = group.follower();
    let seller = group.synchronized(group.others(&[far])[0]);
    let [loader, other] = [far, far].map(|id| group.session(id));
    group.dev().set_link(MemberId(far), Link { delay_ms: 40, ..Link::default() }).unwrap();
    // The seller takes one lease, of which the loader's member hears too late.
    let draw = || {
        let (mut first, next) = (0, "SELECT nextval('number')");
        wait_until("the loader's value is overtaken", || {
            loader.run("DROP SEQUENCE IF EXISTS number; CREATE SEQUENCE number");
            loader.run("SELECT nextval('number') FROM generate_series(1, 4)");
            // This passes the barrier that its `setval` would otherwise wait for.
            other.run("SELECT");
            let sold = seller.number(next);
            first = loader.number(next);
            first < sold
        });
        first
    };
    for set in ["SELECT setval('number', END)", "ALTER SEQUENCE number RESTART END"].repeat(3) {
        refusal_through(&other, draw, |first| set.replace("END", &(first + 1000).to_string()));
    }
}

#[test]
fn what_a_savepoint_took_back_is_restored_without_the_right_to_set_the_sequence() {
    let group = Group::start(3);
    group.run(NUMBERED);
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    first.run("CREATE ROLE clerk; GRANT clerk TO CURRENT_USER; GRANT ALL ON ticket TO clerk");
    let sale = "INSERT INTO ticket DEFAULT VALUES RETURNING n";
    for (from, to, then) in
        [("number", "a", sale), ("a", "b", "SELECT"), ("b", "c", "SET TRANSACTION READ ONLY")]
    {
        first.run(&format!("BEGIN; ALTER SEQUENCE {from} RENAME TO {to}; SET LOCAL ROLE clerk"));
        let drawn = first.number(&format!("SAVEPOINT p; {sale}"));
        first.run(&format!("ROLLBACK TO p; {then}; COMMIT"));
        assert!(second.number(sale) > drawn, "{then}");
    }
    group.assert_identical();
}

#[test]
fn the_renaming_of_a_schema_does_not_lose_to_its_own_draw_or_setval() {
    let group = Group::start(3);
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    for use_it in ["nextval('stage.s')", "setval('stage.s', 100)"] {
        first.run("DROP SCHEMA IF EXISTS live, old CASCADE");
        first.run("CREATE SCHEMA live; CREATE SCHEMA stage; CREATE SEQUENCE stage.s");
        first.run("BEGIN; ALTER SCHEMA live RENAME TO old");
        let value = first.number(&format!("SELECT {use_it}"));
        first.run("ALTER SCHEMA stage RENAME TO live; COMMIT");
        assert_eq!(second.number("SELECT nextval('live.s')"), value + 1);
    }
    group.assert_identical();
}

#[test]
fn a_draw_after_the_renaming_of_its_schema_is_not_repeated_under_the_old_name() {
    let group = Group::start(3);
    group.run("CREATE SCHEMA a; CREATE SEQUENCE a.s");
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    let drawn = first.number("BEGIN; ALTER SCHEMA a RENAME TO b; SELECT nextval('b.s')");
    let repeated =
        second.try_run("SELECT nextval('a.s')").is_ok_and(|it| it == [drawn.to_string()]);
    assert!(!(repeated && first.try_run("COMMIT").is_ok()));
}

#[test]
fn a_setval_that_lost_and_so_set_nothing_is_run_again() {
    let group = Group::start_rigged(3, &[Rig::Links]);
    group.run(NUMBERED);
    group.assert_identical();
    let far = group.follower();
    let (loader, seller) = (group.session(far), group.synchronized(group.others(&[far])[0]));
    group.dev().set_link(MemberId(far), Link { delay_ms: 40, ..Link::default() }).unwrap();
    for _ in 0..3 {
        loader.run(DRAW_MANY);
        let sold = seller.number(DRAW_MANY);
        // The loader's member has not yet heard of the seller's lease.
        let end = loader.number("SELECT setval('number', nextval('number') + 99)");
        assert!(end - 99 > sold);
    }
}
