//! A transaction that has lost never looks committed, whatever its driver sends by itself. The
//! programs in `tests/applications/losers` take a seat, say "ready", and wait for a line.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use interlock_dev::{Disk, Rig};
use interlock_tests::requests::*;
use interlock_tests::{
    Group, Plain, Raw, Session, State, eventually, optimistic_groups, wait_until,
};
use interlock_wire::frontend::Target;
use interlock_writeset::MemberId;
use tokio_postgres::config::Host;

pub const TAKE_SEAT: &str = "UPDATE seat SET buyer = 'ann'";

pub fn box_office() -> Group {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1);
         CREATE TABLE booking (seat int)",
    );
    group
}

/// Returns once member 1 has applied a rival's commit, and so has pre-empted whoever held the seat.
pub fn lose_the_seat(group: &Group) {
    let rival = group.session(2).value("UPDATE seat SET buyer = gen_random_uuid() RETURNING buyer");
    assert_eq!(group.synchronized(1).value("SELECT buyer FROM seat"), rival);
}

/// What a program says after it has lost its seat.
fn told(group: &Group, interpreter: &[&str], file: &str, arguments: &[&str]) -> String {
    let login: tokio_postgres::Config = group.url(1).parse().unwrap();
    let Host::Tcp(host) = &login.get_hosts()[0] else { panic!("not a TCP address") };
    let mut program = Command::new(interpreter[0])
        .args(&interpreter[1..])
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("applications/losers").join(file))
        .args(arguments)
        .env("PGHOST", host)
        .env("PGPORT", login.get_ports()[0].to_string())
        .env("PGDATABASE", login.get_dbname().unwrap())
        .env("PGUSER", login.get_user().unwrap())
        .env("PGPASSWORD", String::from_utf8_lossy(login.get_password().unwrap()).as_ref())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(program.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().as_deref(), Some("ready"), "{file}");
    lose_the_seat(group);
    program.stdin.take().unwrap().write_all(b"\n").unwrap();
    let said = lines.collect::<Vec<_>>().join("\n");
    program.wait().unwrap();
    said
}

#[test]
fn every_driver_reports_the_conflict() {
    optimistic_groups();
    let group = box_office();
    let python = ["/usr/bin/python3", "-B", "-u"];
    let java = ["java", "-cp", "/usr/share/java/postgresql.jar"];
    let said = [
        told(&group, &python, "with_django.py", &[]),
        told(&group, &python, "with_psycopg.py", &[]),
        told(&group, &python, "with_odbc.py", &[]),
        told(&group, &["php"], "with_pdo.php", &[]),
        told(&group, &["perl"], "with_dbd_pg.pl", &[]),
        told(&group, &java, "WithJdbc.java", &["commit"]),
    ];
    assert_eq!(said, ["40001"; 6]);
    assert_eq!(told(&group, &java, "WithJdbc.java", &["rollback"]), "rolled back");
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 0);
}

#[test]
fn psycopg_confirms_nothing_after_a_pipeline_has_lost_at_its_sync() {
    optimistic_groups();
    let group = box_office();
    let said = told(&group, &["/usr/bin/python3", "-B", "-u"], "with_psycopg_pipeline.py", &[]);
    assert_eq!(said, "closed");
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 0);
}

#[test]
fn a_sync_that_fails_after_a_flush_closes_no_session_but_that_of_psycopg() {
    optimistic_groups();
    let group = box_office();
    group.run("CREATE TABLE payment (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
    let flushed = |name: &str, sql: &str| {
        let mut client = Raw::connect(&group.url(1));
        client.send(&[parse(name, sql), bind(name), EXECUTE, Flush]);
        let replies = client.replies_through("C");
        (client, replies)
    };
    for (name, ending) in [("s", "Z:I"), ("_pg3_0", "E:08006, closed")] {
        let (mut preempted, _) = flushed(name, TAKE_SEAT);
        lose_the_seat(&group);
        assert_eq!(preempted.exchange(&[Sync]), format!("E:40001, {ending}"));

        let (mut disowned, replies) =
            flushed(name, "INSERT INTO booking VALUES (1) RETURNING interlock.transaction_id()");
        let id = replies.split(", ").find_map(|it| it.strip_prefix("D:")).unwrap();
        assert_eq!(group.session(1).value(&format!("SELECT interlock.outcome('{id}')")), "aborted");
        assert_eq!(disowned.exchange(&[Sync]), format!("E:40001, {ending}"));

        let (mut refused, _) = flushed(name, "INSERT INTO payment VALUES (1), (1)");
        assert_eq!(refused.exchange(&[Sync]), format!("E:23505, {ending}"));
    }

    // psycopg keeps in step where the Sync succeeds, or the error answers a statement.
    let (mut client, _) = flushed("_pg3_0", TAKE_SEAT);
    assert_eq!(client.exchange(&[Sync]), "Z:I");
    for (opening, status) in [("", "I"), ("BEGIN", "E")] {
        client.query(opening);
        client.send(&[bind("_pg3_0"), EXECUTE, Flush]);
        client.replies_through("C");
        lose_the_seat(&group);
        client.send(&[bind("_pg3_0"), EXECUTE, Flush]);
        assert_eq!(client.replies_through("E"), "E:40001");
        assert_eq!(client.exchange(&[Sync]), format!("Z:{status}"));
    }
    client.query("ROLLBACK");
    client.send(&[Flush]);
    let refused = extended(&mut client, &["INSERT INTO payment VALUES (1), (1)"]);
    assert!(refused.ends_with("E:23505, Z:I"), "{refused}");
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 0);
}

#[test]
fn nothing_commits_by_itself_behind_the_chain_of_a_failed_block() {
    optimistic_groups();
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    let senders: [fn(&mut Raw, &str) -> String; 2] =
        [|client, sql| client.query(sql), |client, sql| extended(client, &[sql])];
    for send in senders {
        client.query(&format!("BEGIN; {TAKE_SEAT}; SAVEPOINT s"));
        lose_the_seat(&group);
        assert_eq!(client.query(TAKE_SEAT), "E:40001, Z:E");
        assert!(send(&mut client, "COMMIT AND CHAIN").ends_with("E:40001, Z:E"));
        assert_eq!(send(&mut client, "INSERT INTO booking VALUES (1)"), "E:40001, Z:E");
        assert!(send(&mut client, "ROLLBACK TO s").ends_with("Z:E"));
        assert!(send(&mut client, "ROLLBACK").ends_with("C:ROLLBACK, Z:I"));
    }
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 0);
}

fn extended(client: &mut Raw, statements: &[&str]) -> String {
    client.exchange(&[pipeline(statements), vec![Sync]].concat())
}

#[test]
fn housekeeping_succeeds_and_the_error_waits_for_a_statement_or_the_commit() {
    optimistic_groups();
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[parse("a", "SELECT 1"), Sync]);
    client.query(&format!("BEGIN; {TAKE_SEAT}; SAVEPOINT s"));
    lose_the_seat(&group);
    assert_eq!(
        client.query("SAVEPOINT t; DEALLOCATE a; CLOSE c; RELEASE t"),
        "C:SAVEPOINT, C:DEALLOCATE, C:CLOSE CURSOR, C:RELEASE, Z:T"
    );
    assert_eq!(extended(&mut client, &["", "SAVEPOINT t"]), "1, 2, I, 1, 2, C:SAVEPOINT, Z:T");
    assert_eq!(client.query("RELEASE t; SELECT 1"), "C:RELEASE, E:40001, Z:E");
    assert_eq!(client.query("SAVEPOINT t"), "E:25P02, Z:E");
    assert_eq!(extended(&mut client, &["ROLLBACK TO s"]), "1, 2, C:ROLLBACK, Z:T");
    assert_eq!(client.query("SELECT 1"), "E:40001, Z:E");
    assert_eq!(client.query("COMMIT"), "E:40001, Z:I");
    assert_eq!(client.exchange(&[parse("a", "SELECT 2"), Sync]), "1, Z:I");
}

#[test]
fn a_failed_block_lacks_the_statements_that_postgresql_lacks() {
    optimistic_groups();
    let (group, plain) = (box_office(), Plain::start());
    let fail = |client: &mut Raw| drop(client.query("BEGIN; SELECT 1 / 0"));
    let lose = |client: &mut Raw| {
        client.query(&format!("BEGIN; {TAKE_SEAT}"));
        lose_the_seat(&group);
        assert_eq!(client.query(TAKE_SEAT), "E:40001, Z:E");
    };
    let replies = |url: &str, fail: &dyn Fn(&mut Raw)| {
        let (mut client, mut replies) = (Raw::connect(url), Vec::new());
        client.exchange(&[parse("known", "SELECT 1"), Sync]);
        let refusals = [&[parse("", "SELECT 2"), Sync][..], &[query("SELECT 2")], &[query(";")]];
        for (round, refused) in refusals.into_iter().chain(refusals).enumerate() {
            if round == refusals.len() {
                for name in ["by_sql", "deallocated", "closed"] {
                    client.query(&format!("PREPARE {name} AS SELECT 1"));
                }
                client.query("DEALLOCATE deallocated");
                client.exchange(&[Request::Close(Target::Statement(b"closed")), Sync]);
            }
            fail(&mut client);
            assert_eq!(client.exchange(&[parse("", "ROLLBACK"), Sync]), "1, Z:E");
            replies.push(client.exchange(refused));
            for name in ["", "known", "unknown", "by_sql", "deallocated", "closed"] {
                replies.push(client.exchange(&[bind(name), Sync]));
                replies.push(client.exchange(&[describe(name), Sync]));
            }
            replies.push(client.query("ROLLBACK"));
        }
        replies
    };
    let expected = replies(&plain.url, &fail);
    assert_eq!(replies(&group.url(1), &fail), expected);
    assert_eq!(replies(&group.url(1), &lose), expected);
}

/// psqlODBC sends such a query by itself, and goes on to the program's next statement if it fails.
const DRIVERS_QUERY: &str = "select attname from pg_catalog.pg_attribute limit 1";

#[test]
fn a_program_hears_of_a_conflict_that_its_drivers_own_query_has_met() {
    optimistic_groups();
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    for read in [DRIVERS_QUERY, "SHOW max_identifier_length", "SELECT current_schema()"] {
        client.query(&format!("BEGIN; {TAKE_SEAT}"));
        lose_the_seat(&group);
        assert_eq!(client.query(read), "E:40001, Z:E");
        assert_eq!(client.query("SAVEPOINT s"), "E:25P02, Z:E");
        assert_eq!(extended(&mut client, &[read]), "E:40001, Z:E");
        assert_eq!(client.query("INSERT INTO booking VALUES (1)"), "E:40001, Z:E");
        assert_eq!(client.query("SELECT 1"), "E:25P02, Z:E");
        assert_eq!(client.query("COMMIT"), "E:40001, Z:I");
    }
}

#[test]
fn a_commit_fails_after_a_drivers_own_query_has_found_its_locks_gone() {
    let group = box_office();
    let (cut_off, observer) = (group.follower(), group.session(group.leader()));
    let holders = [DRIVERS_QUERY, "select current_schema()"].map(|it| (group.session(cut_off), it));
    for (ann, _) in &holders {
        eventually(|| {
            ann.run("ROLLBACK");
            ann.try_run(
                "BEGIN; SELECT pg_advisory_xact_lock_shared(1); INSERT INTO booking VALUES (1)",
            )
        });
    }
    group.partition(&[cut_off]);
    eventually(|| observer.try_run("SELECT pg_advisory_xact_lock(1)"));
    group.heal();
    eventually(|| group.try_session(cut_off)?.try_run("SELECT pg_advisory_xact_lock(2)"));

    for (ann, query) in holders {
        let told = ann.try_run(query).unwrap_err().code;
        assert!(["40001", "25006", "57P03"].contains(&&*told), "{told}");
        ann.fails("INSERT INTO booking VALUES (2)", &told);
        ann.fails("COMMIT", &told);
    }
}

#[test]
fn what_a_lost_transaction_closes_on_a_pinned_backend_is_gone() {
    optimistic_groups();
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    let define = "PREPARE p AS SELECT 1; DECLARE c CURSOR WITH HOLD FOR SELECT 1";
    for closing in ["DEALLOCATE p; CLOSE c", "DEALLOCATE ALL; CLOSE ALL"] {
        assert_eq!(client.query(define), "C:PREPARE, C:DECLARE CURSOR, Z:I");
        client.query(&format!("BEGIN; {TAKE_SEAT}"));
        lose_the_seat(&group);
        assert!(client.query(closing).ends_with("Z:T"));
        assert_eq!(client.query("ROLLBACK"), "C:ROLLBACK, Z:I");
    }
    assert_eq!(client.query(define), "C:PREPARE, C:DECLARE CURSOR, Z:I");
    client.query(&format!("BEGIN; {TAKE_SEAT}"));
    lose_the_seat(&group);
    let closing =
        [Request::Close(Target::Statement(b"p")), Request::Close(Target::Portal(b"c")), Sync];
    assert_eq!(client.exchange(&closing), "3, 3, Z:T");
    assert_eq!(client.query("ROLLBACK"), "C:ROLLBACK, Z:I");
    assert_eq!(client.query("EXECUTE p"), "E:26000, Z:I");
    assert_eq!(client.query("FETCH c"), "E:34000, Z:I");
}

#[test]
fn an_empty_query_does_not_confirm_a_lost_write() {
    optimistic_groups();
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    client.send(&[pipeline(&[TAKE_SEAT]), vec![Flush]].concat());
    assert_eq!(client.replies_through("C"), "1, 2, C:UPDATE 1");
    lose_the_seat(&group);
    assert_eq!(client.query(";"), "E:40001, Z:I");
}

#[test]
fn a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write() {
    let group = box_office();
    group.run("ALTER DATABASE interlock SET interlock.locking = on");
    let [mut seller, mut pooled, mut lone] = [(); 3].map(|()| Raw::connect(&group.url(1)));
    seller.query("BEGIN; INSERT INTO booking VALUES (1); SAVEPOINT s");
    lone.query("SET interlock.consistency = local");
    group.partition(&[1]);
    let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;";
    let done = "C:CLOSE CURSOR ALL, C:UNLISTEN, C:RESET, Z:I";
    assert!(pooled.query(reset).ends_with(done), "while the barrier fails");
    group.wait_for_state(1, State::Minority);
    assert!(pooled.query(reset).ends_with(done));
    assert_eq!(pooled.query("SELECT * FROM seat"), "E:57P03, Z:I");

    assert_eq!(seller.query("ROLLBACK TO s; RELEASE s"), "C:ROLLBACK, C:RELEASE, Z:T");
    let answer = seller.query("COMMIT");
    assert!(["E:25006, Z:I", "E:40001, Z:I"].contains(&&*answer), "{answer}");
    let answer = extended(&mut lone, &["INSERT INTO booking VALUES (2)"]);
    assert!(answer.contains("E:") && !answer.contains("C:"), "{answer}");
}

/// Some drivers return at the first row, and never look at the error behind it.
#[test]
fn a_lone_write_that_does_not_commit_gives_no_row() {
    optimistic_groups();
    const SELL: &str = "UPDATE seat SET buyer = 'ann' RETURNING id";
    let group = box_office();
    group.run(
        "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_sleep(600); RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER linger AFTER UPDATE ON seat INITIALLY DEFERRED
             FOR EACH ROW WHEN (NEW.buyer = 'ann') EXECUTE FUNCTION linger()",
    );
    let watcher = group.superuser(1);
    let extended = [parse("", SELL), bind(""), EXECUTE, Sync];
    let closing = [parse("", SELL), bind(""), EXECUTE, Request::Close(Target::Portal(b"")), Sync];
    for (requests, expected) in [
        (&extended[..], "1, 2, E:40001, Z:I"),
        (&closing, "1, 2, E:40001, Z:I"),
        (&[query(&format!("COPY ({SELL}) TO STDOUT"))], "H, E:40001, Z:I"),
        (&[query(SELL)], "T:id, E:40001, Z:I"),
    ] {
        for no_rerun in ["SET interlock.retries = 0", "LISTEN news"] {
            let mut ann = Raw::connect(&group.url(1));
            ann.query(&format!("SET interlock.consistency = synchronized; {no_rerun}"));
            ann.send(requests);
            let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
            wait_until("it is about to commit", || watcher.number(sleepers) == 1);
            lose_the_seat(&group);
            assert_eq!(ann.replies_through("Z"), expected, "after {no_rerun}");
        }
    }
}

#[test]
fn tokio_postgres_keeps_its_connection_if_it_has_lost_before_its_copy() {
    optimistic_groups();
    let group = box_office();
    let ann = group.synchronized(1);
    for _ in 0..3 {
        ann.run(&format!("BEGIN; {TAKE_SEAT}"));
        lose_the_seat(&group);
        let copy =
            interlock_tests::block_on(ann.client().copy_in::<_, &[u8]>("COPY booking FROM STDIN"));
        assert_eq!(copy.err().unwrap().code().unwrap().code(), "40001");
        ann.run("ROLLBACK");
        assert_eq!(ann.value("SELECT 'in step'"), "in step");
    }
}

#[test]
fn a_chain_keeps_the_modes_of_a_block_that_was_rolled_back_unseen() {
    let group = box_office();
    let session = group.session(1);
    session.run("SET interlock.optimistic = off");
    let take_seat = format!("SET LOCAL interlock.optimistic = on; {TAKE_SEAT}");
    let modes = "SELECT concat_ws(' ', current_setting('transaction_isolation'),
        current_setting('transaction_read_only'))";
    let level = "ISOLATION LEVEL REPEATABLE READ";
    for (steps, expected) in [
        (format!("BEGIN | SET TRANSACTION {level} | {take_seat}"), "repeatable read off"),
        (format!("BEGIN {level}; {take_seat}"), "repeatable read off"),
        (format!("BEGIN {level} | {take_seat} | SET TRANSACTION READ ONLY"), "repeatable read on"),
        (format!("BEGIN | {take_seat}"), "repeatable read off"),
    ] {
        steps.split('|').for_each(|step| _ = session.run(step));
        lose_the_seat(&group);
        session.run("ROLLBACK AND CHAIN");
        assert_eq!(session.value(modes), expected, "{steps}");
        session.run("ROLLBACK; BEGIN");
        assert_eq!(session.value(modes), "read committed off");
        session.run("ROLLBACK");
    }
}

#[test]
fn a_lost_block_prepares_nothing_by_another_search_path_than_its_own() {
    optimistic_groups();
    let group = box_office();
    group.run("CREATE SCHEMA tenant; CREATE TABLE tenant.booking (seat text, price int)");
    let mut client = Raw::connect(&group.url(1));
    let prepare = [parse("a", "SELECT * FROM booking"), Sync];
    for setting in [
        "SET LOCAL search_path = tenant",
        "SELECT set_config('search_path', 'tenant', true)",
        "SAVEPOINT s; SET search_path = tenant",
    ] {
        client.query(&format!("BEGIN; {TAKE_SEAT}; {setting}"));
        lose_the_seat(&group);
        assert_eq!(client.exchange(&prepare), "E:40001, Z:E", "{setting}");
        client.query("ROLLBACK");
    }
    client.query(&format!("BEGIN; {TAKE_SEAT}"));
    lose_the_seat(&group);
    assert_eq!(client.exchange(&prepare), "1, Z:T");
}

/// Two rows are locked and rolled back on a member that is cut off, and a hung disk holds up its eviction.
/// Fails if the lead has moved by chance, so that no eviction is under way.
fn roll_back_before_eviction() -> Result<(Group, u64, Session), String> {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1), (2)");
    let leader = group.leader();
    let [member, slow] = group.others(&[leader])[..] else { unreachable!() };
    let begin = |id, sql: &str| {
        eventually(|| group.try_session(id).and_then(|it| it.try_run(sql).map(|_| it)))
    };
    let [first, second] = [1, 2].map(|id| {
        begin(member, &format!("BEGIN; SAVEPOINT s; SELECT FROM seat WHERE id = {id} FOR UPDATE"))
    });
    let rival = begin(leader, "SET statement_timeout = '1s'");
    group.dev().set_disk(MemberId(slow), Disk::HUNG).unwrap();
    let evictions = || group.log(leader).matches(&format!("evicting member {member}")).count();
    let before = evictions();
    group.partition(&[member]);
    for (holder, sql) in [(first, "ROLLBACK"), (second, "ROLLBACK TO s")] {
        holder.try_run(sql).map_err(|error| format!("{error:?}"))?;
    }
    if evictions() == before {
        return Err("the leader is evicting nobody".into());
    }
    Ok((group, slow, rival))
}

#[test]
fn no_row_is_found_locked_once_a_member_that_is_cut_off_from_all_has_rolled_back() {
    let (group, slow, rival) = eventually(roll_back_before_eviction);
    let take = |id, policy| format!("SELECT id FROM seat WHERE id = {id} FOR UPDATE {policy}");
    for (id, policy) in [(1, "NOWAIT"), (2, "SKIP LOCKED")] {
        match rival.try_run(&take(id, policy)) {
            Ok(rows) => assert_eq!(rows, [id.to_string()]),
            // It has waited for the eviction until its time was up, or the leader had no quorum.
            Err(error) => assert!(["57014", "57P03", "25006"].contains(&&*error.code), "{error:?}"),
        }
    }
    group.dev().set_disk(MemberId(slow), Disk::default()).unwrap();
    let rows = eventually(|| group.try_session(slow)?.try_run("TABLE seat FOR UPDATE NOWAIT"));
    assert_eq!(rows.len(), 2);
}

#[test]
fn a_member_that_is_cut_off_fails_no_reset_that_comes_by_the_extended_protocol() {
    let group = box_office();
    let mut pooled = Raw::connect(&group.url(1));
    group.partition(&[1]);
    for reset in ["DISCARD ALL", "RESET ALL", "UNLISTEN *", "SET interlock.consistency = local"] {
        let answer = extended(&mut pooled, &[reset]);
        assert!(answer.contains("C:") && !answer.contains("E:"), "{reset}: {answer}");
    }
}

#[test]
fn a_member_that_is_cut_off_serves_a_batch_only_if_all_of_it_resets() {
    let group = box_office();
    let mut pooled = Raw::connect(&group.url(1));
    let unlock = "SELECT pg_advisory_unlock_all()";
    pooled.exchange(&[parse("unlock", unlock), parse("read", "TABLE seat"), Sync]);
    group.partition(&[1]);
    for resets in [&[unlock][..], &["CLOSE ALL"], &["RESET ALL", "CLOSE ALL", unlock]] {
        let answer = extended(&mut pooled, resets);
        assert!(answer.contains("C:") && !answer.contains("E:"), "{resets:?}: {answer}");
    }
    assert!(pooled.exchange(&[bind("unlock"), EXECUTE, Sync]).ends_with("C:SELECT 1, Z:I"));
    let with_read = [bind("unlock"), EXECUTE, bind("read"), EXECUTE, Sync];
    assert_eq!(pooled.exchange(&with_read), "E:57P03, Z:I");
    assert_eq!(extended(&mut pooled, &[unlock, "TABLE seat"]), "E:57P03, Z:I");
}

#[test]
fn a_row_is_free_once_a_member_that_is_cut_off_from_the_leader_alone_has_rolled_back() {
    let group = box_office();
    let (member, leader) = (group.follower(), group.leader());
    let observer = group.operator(leader);
    let holder = eventually(|| {
        let holder = group.try_session(member)?;
        holder.try_run(&format!("BEGIN; {TAKE_SEAT}")).map(|_| holder)
    });
    group.dev().cut(&[[member, leader].map(MemberId).into()]).unwrap();
    holder.run("ROLLBACK");
    assert_eq!(eventually(|| observer.try_run("TABLE interlock.locks")), [""; 0]);
}

#[test]
fn a_member_that_is_cut_off_fails_no_reset_that_brings_back_synchronized_reads() {
    let group = box_office();
    let resets =
        ["RESET ALL; SELECT pg_advisory_unlock_all()", "DISCARD ALL", "RESET ALL; TABLE seat"];
    let clients = resets.map(|reset| {
        let mut client = Raw::connect(&group.url(1));
        client.query("SET interlock.consistency = local");
        (client, reset)
    });
    group.partition(&[1]);
    for (mut client, reset) in clients {
        let answer = client.query(reset);
        assert_eq!(answer.contains("E:"), reset.contains("seat"), "{reset}: {answer}");
    }
}

#[test]
fn a_read_that_is_pipelined_behind_such_a_reset_is_not_stale() {
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    client.query("SET interlock.consistency = local");
    group.partition(&[1]);
    let statements = ["DISCARD ALL", "TABLE seat"].map(|it| [parse("", it), bind(""), EXECUTE]);
    let answer = client.exchange(&[statements.as_flattened(), &[Sync]].concat());
    assert!(answer.contains("C:DISCARD ALL") && answer.contains("E:57P03"), "{answer}");
}

#[test]
fn neither_rows_nor_a_tag_precede_a_cancel_that_fails_a_sync() {
    let group = box_office();
    group.run("CREATE TABLE ticket (seat int REFERENCES seat INITIALLY DEFERRED)");
    let (mut client, holder) = (Raw::connect(&group.url(1)), group.session(2));
    holder.run("BEGIN; SELECT FROM seat FOR UPDATE");
    client
        .send(&[pipeline(&["INSERT INTO ticket VALUES (1) RETURNING seat"]), vec![Sync]].concat());
    crate::transactions::crowds::await_waiters(&group.superuser(2), 1);
    client.canceller(false)();
    assert_eq!(client.replies_through("Z"), "1, 2, E:57014, Z:I");

    // A deferred constraint's error follows them, as on PostgreSQL.
    let answer = extended(&mut client, &["INSERT INTO ticket VALUES (2) RETURNING seat"]);
    assert_eq!(answer, "1, 2, D:2, C:INSERT 0 1, E:23503, Z:I");
    extended(&mut client, &["SET lock_timeout = 100"]);
    let answer = extended(&mut client, &["INSERT INTO ticket VALUES (1) RETURNING seat"]);
    assert_eq!(answer, "1, 2, E:55P03, Z:I");
}

#[test]
fn a_literal_hides_no_read_behind_a_set() {
    let group = box_office();
    let reader = group.session(1);
    group.partition(&[1]);
    reader.fails("SET app.note = 'window; -- quiet'; TABLE seat", "25006");
}

#[test]
fn a_block_that_set_config_has_synchronized_stays_so() {
    let group = box_office();
    let reader = group.local(1);
    reader
        .run("BEGIN; SELECT set_config('interlock.consistency', 'synchronized', true); TABLE seat");
    group.partition(&[1]);
    reader.fails("TABLE seat", "57P03");
}

#[test]
fn an_error_that_postgresql_gives_too_is_no_lost_chain() {
    let group = Group::start(1);
    let client = group.session(1);
    client.run("CREATE SEQUENCE number MAXVALUE 2");
    for (sql, code) in [
        ("DEALLOCATE unknown", "26000"),
        ("SELECT currval('number')", "55000"),
        ("SELECT setval('number', 3)", "22003"),
        ("SELECT nextval('number') FROM generate_series(1, 3)", "2200H"),
        ("SELECT nextval('pg_class')", "42809"),
    ] {
        client.fails(&format!("{sql}; COMMIT; BEGIN"), code);
        assert_eq!(client.number("SELECT 1"), 1, "{sql}");
    }
}
