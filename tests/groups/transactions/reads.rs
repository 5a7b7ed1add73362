//! Promises 4 and 7: what a read may and may not miss.

use interlock_tests::requests::{CopyData, CopyDone, Sync, pipeline, query};
use interlock_tests::{Group, Load, Mode, Raw, SqlError, wait_until};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const COUNTER: &str =
    "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)";

#[test]
fn a_synchronized_read_sees_every_acknowledged_commit_even_on_a_slow_member() {
    let group = Group::start(3);
    group.run(COUNTER);
    let (writer, by_option, by_set) = (group.session(1), group.synchronized(2), group.session(2));
    by_set.run("SET interlock.consistency = 'synchronized'");
    group.slow(2, 50);
    for round in 1..=20 {
        for _ in 0..3 {
            writer.run("UPDATE counter SET n = n + 1");
        }
        // The first transaction of a connection is synchronized without being asked.
        let newcomer = group.session(2);
        let reader = [&by_option, &by_set, &newcomer][round as usize % 3];
        assert_eq!(reader.number("SELECT n FROM counter"), 3 * round);
    }
}

#[test]
fn a_commit_is_visible_at_once_on_its_own_member() {
    let group = Group::start(3);
    group.run(COUNTER);
    let (writer, reader) = (group.session(2), group.local(2));
    for n in 1..=200 {
        writer.run("UPDATE counter SET n = n + 1");
        assert_eq!(reader.number("SELECT n FROM counter"), n);
    }
}

#[test]
fn reads_see_whole_transactions_and_never_go_backward() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let reader = group.session(3);
    let mut seen = 0;
    while load.commits() < 1000 {
        assert_eq!(reader.number("SELECT sum(balance) FROM load_account"), 0);
        let before = seen;
        seen = reader.number("SELECT count(*) FROM load_receipt");
        assert!(seen >= before, "saw {seen} receipts after {before}");
        load.wait_for_commits(1);
    }
    load.finish(&group);
}

#[test]
fn uncommitted_and_rolled_back_writes_are_seen_nowhere() {
    let group = Group::start(3);
    group.run(COUNTER);
    let writer = group.session(1);
    writer.run("BEGIN; UPDATE counter SET n = 1; SAVEPOINT s; UPDATE counter SET n = 2");
    for id in group.members() {
        assert_eq!(group.session(id).number("SELECT n FROM counter"), 0);
    }
    writer.run("ROLLBACK TO s; COMMIT");
    for id in group.members() {
        assert_eq!(group.session(id).number("SELECT n FROM counter"), 1);
    }
}

#[test]
fn a_transaction_that_follows_another_in_one_message_keeps_the_staleness_bound() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run(COUNTER);
    group.run(
        "CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            LOOP PERFORM pg_sleep(0.005); END LOOP; EXCEPTION WHEN query_canceled THEN END $$;
         CREATE PROCEDURE read_later(OUT seen int) LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pause(); COMMIT; seen := n FROM counter; END $$",
    );
    for way in ["BEGIN; SELECT pause(); COMMIT; SELECT n FROM counter", "CALL read_later(NULL)"] {
        let cut_off = group.follower();
        let (reader, operator) = (group.session(cut_off), group.backdoor(cut_off));
        let (reading, sleepers) =
            (reader.send(way), "pg_stat_activity WHERE wait_event = 'PgSleep'");
        let pid = || operator.run(&format!("SELECT pid FROM {sleepers}")).pop();
        let pid = interlock_tests::eventually(|| pid().ok_or("it does not sleep yet"));
        group.partition(&[cut_off]);
        // The bound, and as much again.
        std::thread::sleep(std::time::Duration::from_secs(2));
        kill(Pid::from_raw(pid.parse().unwrap()), Signal::SIGINT).unwrap();
        assert_eq!(reading.wait().map_err(|it| it.code), Err("57P03".into()), "{way}");
        group.heal();
        group.wait_online(&group.members());
    }
}

#[test]
fn what_follows_a_rollback_on_a_cut_off_member_fails_only_if_it_would_be_stale() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run(COUNTER);
    let cut_off = group.follower();
    let [pooled, local, patient, hasty] = [(); 4].map(|()| group.session(cut_off));
    for session in [&pooled, &local, &patient, &hasty] {
        session.run("BEGIN; TABLE counter");
    }
    group.behind_the_back_of(cut_off, || {
        pooled.run("ROLLBACK; SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL");
        local.run("ROLLBACK; SET interlock.consistency = local; TABLE counter");
        patient.run("ROLLBACK; BEGIN");
        // Past the bound, this takes a snapshot that is too old.
        std::thread::sleep(std::time::Duration::from_secs(2));
        hasty.run("ROLLBACK; BEGIN; DO 'BEGIN END'");
    });
    hasty.fails("TABLE counter", "57P03");
    assert_eq!(patient.value("SELECT n FROM counter"), "0");
}

#[test]
fn each_transaction_of_a_procedure_or_a_query_string_is_synchronized() {
    let group = Group::start(3);
    group.run(COUNTER);
    group.run(
        "CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            WHILE EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'gate') LOOP
                PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
            END LOOP; END $$;
         CREATE PROCEDURE read_later(commits bool, OUT seen int) LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pause();
            IF commits THEN COMMIT; ELSE ROLLBACK; END IF;
            seen := n FROM counter; END $$",
    );
    let (fast, slow) = (group.leader(), group.follower());
    let (writer, reader) = (group.session(fast), group.synchronized(slow));
    let (keeper, observer) = (group.local(slow), group.local(slow));
    let read_after = |sql: &str, meanwhile: &dyn Fn()| {
        keeper.run("BEGIN; SET LOCAL application_name = gate");
        let reading = reader.send(sql);
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("it is at the gate", || observer.number(waiting) == 1);
        meanwhile();
        keeper.run("ROLLBACK");
        reading.wait()
    };
    group.slow(slow, 10);
    let ways = [
        "CALL read_later(true, NULL)",
        "CALL read_later(false, NULL)",
        "BEGIN; SELECT pause(); COMMIT; SELECT n FROM counter",
        "BEGIN; SELECT pause(); ROLLBACK; SELECT n FROM counter",
    ];
    for (round, way) in (1..).zip(ways) {
        let write = || (0..5).for_each(|_| drop(writer.run("UPDATE counter SET n = n + 1")));
        assert_eq!(read_after(way, &write).unwrap().pop(), Some((5 * round).to_string()), "{way}");
    }
    let error = read_after(ways[0], &|| group.partition(&[slow])).unwrap_err();
    assert_eq!(error.code, "57P03");
}

/// The gate is a lock that only the reader's member knows of, so passing it brings no barrier.
#[test]
fn each_statement_of_a_function_a_query_string_or_a_pipeline_is_synchronized() {
    const GATE: &str = "SELECT pg_relation_size('pg_seclabel')";
    const READ: &str = "SELECT max(id) FROM counter";
    let group = Group::start(3);
    group.run(&format!(
        "{COUNTER}; CREATE TABLE child (id int REFERENCES counter);
         CREATE FUNCTION read_later() RETURNS int LANGUAGE sql AS $${GATE}; {READ}$$;
         CREATE FUNCTION newest() RETURNS int STABLE LANGUAGE sql AS '{READ}';
         CREATE TABLE checked (id int CHECK (id = newest()));
         CREATE FUNCTION assign_later() RETURNS int LANGUAGE plpgsql
             AS $$ DECLARE it int; BEGIN {GATE} INTO it; it := newest(); RETURN it; END $$"
    ));
    let slow = group.follower();
    let (writer, gate) = (group.session(group.leader()), group.backdoor(slow));
    let mut reader = Raw::connect(&group.url(slow));
    let [string, child] =
        [READ, "INSERT INTO child VALUES (4); SELECT 4"].map(|it| format!("{GATE}; {it}"));
    let one_snapshot =
        ["BEGIN", GATE, "COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ", READ, "COMMIT"];
    let ways = [
        (vec![query(&child)], 1),
        (vec![query(&string)], 1),
        (vec![query("SELECT read_later()")], 1),
        ([pipeline(&[GATE, READ]), vec![Sync]].concat(), 1),
        ([pipeline(&one_snapshot), vec![Sync]].concat(), 1),
        (vec![query(GATE), query(READ)], 2),
        ([pipeline(&[GATE, "SELECT newest()"]), vec![Sync]].concat(), 1),
        (vec![query("SELECT assign_later()")], 1),
        (
            [pipeline(&[GATE, "INSERT INTO checked VALUES (28)", "SELECT 28"]), vec![Sync]]
                .concat(),
            1,
        ),
        (vec![query("CREATE TEMP TABLE kept AS SELECT assign_later(); TABLE kept")], 1),
    ];
    group.slow(slow, 10);
    for (last, (requests, answers)) in (4..).step_by(3).zip(ways) {
        gate.run("BEGIN; LOCK pg_seclabel");
        reader.send(&requests);
        wait_until("it waits", || !gate.run("SELECT FROM pg_locks WHERE NOT granted").is_empty());
        (last - 2..=last)
            .for_each(|id| drop(writer.run(&format!("INSERT INTO counter VALUES ({id})"))));
        gate.run("ROLLBACK");
        let replies: String = (0..answers).map(|_| reader.replies_through("Z")).collect();
        assert!(replies.contains(&format!("D:{last},")), "{last} is not in {replies}");
    }
}

/// Runs `later` as the second statement of a query string, on a member that has yet to apply `change`. That is
/// acknowledged while the first statement runs.
pub fn run_behind(schema: &str, change: &str, later: &str) -> Result<Vec<String>, SqlError> {
    run_past_gate(
        schema,
        change,
        &format!("SELECT FROM pg_relation_size('pg_publication'); {later}"),
    )
}

/// Likewise for any query that first waits for a lock on `pg_publication`.
fn run_past_gate(schema: &str, change: &str, sql: &str) -> Result<Vec<String>, SqlError> {
    run_past_gate_with(0, schema, change, sql)
}

fn run_past_gate_with(
    retries: u32,
    schema: &str,
    change: &str,
    sql: &str,
) -> Result<Vec<String>, SqlError> {
    let group = Group::start_with(3, &[super::snapshots::PATIENT]);
    group.run(&format!("CREATE TABLE backlog (); {schema}"));
    let behind = group.follower();
    let (writer, gate, client) =
        (group.session(group.leader()), group.backdoor(behind), group.session(behind));
    client.run(&format!("SET interlock.retries = {retries}; TABLE backlog"));
    gate.run("BEGIN; LOCK pg_publication");
    let answer = client.send(&format!("/* gated */ {sql}"));
    wait_until("it waits", || !gate.run("SELECT FROM pg_locks WHERE NOT granted").is_empty());
    group.slow(behind, 1);
    (0..100).for_each(|_| drop(writer.run("INSERT INTO backlog DEFAULT VALUES")));
    writer.run(change);
    gate.run("ROLLBACK");
    let at_barrier = "SELECT FROM pg_stat_activity WHERE query ^@ '/* gated */' AND wait_event_type = 'Extension'";
    wait_until("it ends or waits", || answer.is_answered() || !gate.run(at_barrier).is_empty());
    group.slow(behind, 0);
    answer.wait()
}

#[test]
fn a_query_string_is_run_again_for_a_table_that_has_just_been_created() {
    let sql = "SELECT FROM pg_relation_size('pg_publication'); TABLE fare";
    let rows = run_past_gate_with(20, "", "CREATE TABLE fare AS SELECT 7", sql).unwrap();
    assert_eq!(rows.last().unwrap(), "7");
}

const OLD_FARE: &str = "CREATE TABLE fare AS SELECT 'old' kind; CREATE VIEW tariff AS TABLE fare;
    CREATE SCHEMA AUTHORIZATION CURRENT_USER";
const NEW_FARE: &str = "CREATE TABLE fare AS SELECT 'new' kind";

#[test]
fn a_later_statement_reads_a_new_table_that_hides_an_older_one() {
    let gate = "FROM pg_relation_size('pg_publication')";
    let rows = run_past_gate_with(1, OLD_FARE, NEW_FARE, &format!("SELECT {gate}; TABLE Fare"));
    assert_eq!(rows.unwrap().last().unwrap(), "new");
    let block = format!("DO $$ BEGIN PERFORM {gate}; ASSERT (TABLE fare) = 'new'; END $$");
    run_past_gate_with(1, OLD_FARE, NEW_FARE, &block).unwrap();
}

#[test]
fn no_later_statement_of_any_kind_uses_a_table_or_a_sequence_that_is_hidden() {
    let schema = format!("CREATE SEQUENCE number; CREATE TABLE ticket (id int); {OLD_FARE}");
    let change = format!("{NEW_FARE}; CREATE SEQUENCE number START 500");
    for (later, right) in [
        ("CREATE TABLE public.copied AS TABLE fare; TABLE copied", "new"),
        ("DECLARE kinds CURSOR FOR TABLE fare; FETCH kinds", "new"),
        ("EXPLAIN ANALYZE INSERT INTO fare VALUES ('x'); SELECT count(*) FROM fare", "2"),
        ("INSERT INTO ticket VALUES (nextval('number')) RETURNING id", "500"),
        ("SELECT nextval('number')", "500"),
    ] {
        match run_behind(&schema, &change, later) {
            Ok(rows) => assert_eq!(rows.last().unwrap(), right, "{later}"),
            Err(error) => assert_eq!(error.code, "40001", "{later}"),
        }
    }
}

#[test]
fn a_later_statement_reads_a_hidden_table_by_its_whole_name_or_through_a_view() {
    let rows = run_behind(OLD_FARE, NEW_FARE, "TABLE public.fare UNION TABLE tariff").unwrap();
    assert_eq!(rows.last().unwrap(), "old");
}

#[test]
fn a_function_does_not_report_that_a_new_function_is_missing() {
    let sql = "DO $$ BEGIN PERFORM pg_relation_size('pg_publication'); PERFORM price(); END $$";
    let error = run_past_gate("", "CREATE FUNCTION price() RETURNS int RETURN 7", sql).unwrap_err();
    assert_eq!(error.code, "40001");
}

#[test]
fn a_later_statement_that_tests_for_a_name_finds_one_that_has_just_been_created() {
    let change = "CREATE TABLE fare (); CREATE FUNCTION price() RETURNS int RETURN 7";
    for test in ["to_regclass('fare')", "to_regprocedure('price()')"] {
        let rows = run_behind("", change, &format!("SELECT {test} IS NOT NULL")).unwrap();
        assert_eq!(rows.last().unwrap(), "t", "{test}");
    }
}

const HAS_FARE: &str = "CREATE FUNCTION has_fare() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_relation_size('pg_publication');
    BEGIN PERFORM FROM fare; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END;
END $$";

#[test]
fn a_cancel_of_the_wait_before_a_handler_is_reported_as_a_cancel() {
    let group = Group::start_with(3, &[super::snapshots::PATIENT]);
    let has_fare = HAS_FARE.replace("OTHERS", "undefined_table");
    group.run(&format!("CREATE TABLE backlog (); {has_fare}"));
    let behind = group.follower();
    let (writer, gate, client) =
        (group.session(group.leader()), group.backdoor(behind), group.session(behind));
    client.run("SET interlock.retries = 0; TABLE backlog");
    gate.run("BEGIN; LOCK pg_publication");
    let answer = client.send("/* gated */ SELECT has_fare()");
    wait_until("it waits", || !gate.run("SELECT FROM pg_locks WHERE NOT granted").is_empty());
    let _appliers = interlock_tests::Stopped::appliers(&group, &[behind]);
    writer.run("INSERT INTO backlog DEFAULT VALUES");
    gate.run("ROLLBACK");
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity
        WHERE query ^@ '/* gated */' AND wait_event_type = 'Extension'";
    wait_until("it is canceled", || answer.is_answered() || !gate.run(cancel).is_empty());
    assert_eq!(answer.wait().unwrap_err().code, "57014");
}

#[test]
fn a_handler_is_told_that_a_table_is_missing_only_if_it_is() {
    let look = |change| run_past_gate_with(1, HAS_FARE, change, "SELECT has_fare()").unwrap();
    assert_eq!(look("CREATE TABLE fare ()"), ["t"]);
    assert_eq!(look("INSERT INTO backlog DEFAULT VALUES"), ["f"]);
}

#[test]
fn a_later_statement_reports_a_name_that_no_member_has() {
    let error = run_behind("", "INSERT INTO backlog DEFAULT VALUES", "TABLE fare").unwrap_err();
    assert_eq!(error.code, "42P01");
}

#[test]
fn a_later_statement_reports_a_missing_name_beside_a_change_of_other_names() {
    let change = "CREATE TABLE fare_zone (fare int)";
    assert_eq!(run_behind("", change, "TABLE fare").unwrap_err().code, "42P01");
}

#[test]
fn a_later_statement_does_not_report_that_a_new_type_is_missing() {
    let error = run_behind("", "CREATE TYPE zone AS ENUM ()", "SELECT NULL::zone").unwrap_err();
    assert_eq!(error.code, "40001");
}

#[test]
fn a_later_insert_gets_a_value_that_has_been_given_up() {
    let schema = "CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE); INSERT INTO booking VALUES (1, 7)";
    run_behind(schema, "DELETE FROM booking", "INSERT INTO booking VALUES (2, 7)").unwrap();
}

#[test]
fn a_later_statement_sees_the_last_value_of_a_sequence() {
    const LAST: &str = "pg_sequence_last_value('number')";
    let (schema, change) = ("CREATE SEQUENCE number", "SELECT setval('number', 42)");
    let mut rows = run_behind(schema, change, &format!("SELECT {LAST}")).unwrap();
    assert_eq!(rows.pop().unwrap(), "42");
    // The block has passed its own barrier before it waits, and its expression is no query.
    let block = format!(
        "DO $$ BEGIN PERFORM pg_relation_size('pg_publication'); ASSERT {LAST} = 42; END $$"
    );
    run_past_gate(schema, change, &block).unwrap();
}

/// The value is given up after the statement's barrier, and before it asks for its lock.
fn take_value_behind(seat: &str, constraint: &str, release: &str, write: &str) {
    let schema = format!(
        "CREATE TABLE booking (id int PRIMARY KEY, seat {seat}, is_live bool DEFAULT true); {constraint};
         INSERT INTO booking VALUES (1, '[7,8)'), (3, '[9,10)')"
    );
    let write = write.replace("GATE", "pg_relation_size('pg_publication')");
    run_past_gate(&schema, release, &write).unwrap();
}

const CANCEL: &str = "DELETE FROM booking WHERE id = 1";
const REBOOK: &str = "INSERT INTO booking SELECT 2, '[7,8)' FROM GATE";
const UNIQUE_SEAT: &str = "ALTER TABLE booking ADD UNIQUE (seat)";

#[test]
fn an_insert_gets_a_unique_value_that_is_given_up_while_it_runs() {
    take_value_behind("text", UNIQUE_SEAT, CANCEL, REBOOK);
}

#[test]
fn an_insert_gets_a_value_of_an_unknown_comparison_that_is_given_up_while_it_runs() {
    take_value_behind("tsvector", UNIQUE_SEAT, CANCEL, REBOOK);
}

#[test]
fn an_insert_gets_a_range_that_is_given_up_while_it_runs() {
    let constraint = "ALTER TABLE booking ADD EXCLUDE USING gist (seat WITH &&)";
    take_value_behind("int4range", constraint, CANCEL, REBOOK);
}

#[test]
fn an_update_gets_a_value_that_leaves_a_partial_index_while_it_runs() {
    take_value_behind(
        "text",
        "CREATE UNIQUE INDEX ON booking (lower(seat)) WHERE is_live",
        "UPDATE booking SET is_live = false WHERE id = 1",
        "UPDATE booking SET seat = '[7,8)' FROM GATE WHERE id = 3",
    );
}

#[test]
fn each_statement_of_a_trigger_that_a_cascade_fires_is_synchronized() {
    let group = Group::start(3);
    group.run(&format!(
        "{COUNTER}; CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train VALUES (1);
         CREATE TABLE seat (train int REFERENCES train ON DELETE CASCADE); INSERT INTO seat VALUES (1);
         CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             PERFORM pg_relation_size('pg_seclabel'); ASSERT max(id) = 9 FROM counter; RETURN OLD; END $$;
         CREATE TRIGGER look BEFORE DELETE ON seat FOR EACH ROW EXECUTE FUNCTION look()"
    ));
    let slow = group.follower();
    let (writer, gate, admin) =
        (group.session(group.leader()), group.backdoor(slow), group.session(slow));
    admin.run("TABLE seat");
    group.slow(slow, 10);
    gate.run("BEGIN; LOCK pg_seclabel");
    let delete = admin.send("DELETE FROM train");
    wait_until("it waits", || !gate.run("SELECT FROM pg_locks WHERE NOT granted").is_empty());
    (2..=9).for_each(|id| drop(writer.run(&format!("INSERT INTO counter VALUES ({id})"))));
    gate.run("ROLLBACK");
    delete.wait().unwrap();
}

/// The reader's member has a backlog, and so applies the migration after the reader has its plan.
/// The backlog would outlast the test's patience.
#[test]
fn a_later_statement_does_not_miss_a_row_that_has_moved_to_a_new_partition() {
    const GATE: &str = "SELECT pg_relation_size('pg_publication')";
    const COUNT: &str = "SELECT count(*) FROM booking";
    let group = Group::start_with(3, &["replication.staleness_max_ms=600000"]);
    group.run(&format!(
        "CREATE TABLE backlog (); CREATE TABLE booking (day int PRIMARY KEY) PARTITION BY LIST (day);
         CREATE TABLE day_0 PARTITION OF booking FOR VALUES IN (0); INSERT INTO booking VALUES (0);
         CREATE TABLE day_1 (day int PRIMARY KEY); CREATE TABLE day_2 (day int PRIMARY KEY);
         CREATE FUNCTION count_later() RETURNS int LANGUAGE plpgsql
             AS $$ DECLARE n int; BEGIN {GATE} INTO n; {COUNT} INTO n; RETURN n; END $$"
    ));
    let behind = group.follower();
    let (admin, reader) = (group.session(group.leader()), group.session(behind));
    let gate = group.backdoor(behind);
    let has_lock =
        |which: &str| !gate.run(&format!("SELECT FROM pg_locks WHERE {which}")).is_empty();
    for (day, read) in [(1, format!("{GATE}; {COUNT}")), (2, "SELECT count_later()".into())] {
        reader.run(COUNT);
        gate.run("BEGIN; LOCK pg_publication");
        let count = reader.send(&read);
        wait_until("it waits", || {
            has_lock("relation = 'pg_publication'::regclass AND NOT granted")
        });
        group.slow(behind, 1);
        for _ in 0..2 * interlock_tests::PATIENCE.as_secs() {
            admin.run("INSERT INTO backlog DEFAULT VALUES");
        }
        admin.run(&format!(
            "ALTER TABLE booking ATTACH PARTITION day_{day} FOR VALUES IN ({day}); UPDATE booking SET day = {day}"
        ));
        gate.run("ROLLBACK");
        let former = format!("relation = 'day_{}'::regclass AND mode = 'AccessShareLock'", day - 1);
        wait_until("it has its plan", || has_lock(&former) || count.is_answered());
        let attached = format!("SELECT FROM pg_inherits WHERE inhrelid = 'day_{day}'::regclass");
        assert!(gate.run(&attached).is_empty(), "the migration came before the plan");
        assert!(!count.is_answered(), "it did not wait for the migration: {:?}", count.wait());
        group.slow(behind, 0);
        assert_eq!(count.wait().unwrap().last().unwrap(), "1", "{read}");
    }
}

/// The trigger's query passes a barrier for the row, and its notice says so.
#[test]
fn the_foreign_keys_of_a_copy_see_what_was_acknowledged_before_its_end() {
    let group = Group::start(3);
    group.run(&format!(
        "{COUNTER}; CREATE TABLE child (id int REFERENCES counter);
         CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$
             BEGIN PERFORM FROM counter; RAISE NOTICE 'seen'; RETURN NEW; END $$;
         CREATE TRIGGER look BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION look()"
    ));
    let slow = group.follower();
    let (writer, mut loader) = (group.session(group.leader()), Raw::connect(&group.url(slow)));
    group.slow(slow, 10);
    loader.send(&[query("COPY child FROM STDIN"), CopyData(b"6\n")]);
    loader.replies_through("N");
    (2..=6).for_each(|id| drop(writer.run(&format!("INSERT INTO counter VALUES ({id})"))));
    assert_eq!(loader.exchange(&[CopyDone]), "C:COPY 1, Z:I");
}

#[test]
fn a_comment_on_a_partitioned_table_fails_no_statement_of_a_function() {
    let schema = "CREATE TABLE booking (day int) PARTITION BY LIST (day); CREATE TABLE rest PARTITION OF booking DEFAULT;
                  CREATE FUNCTION look() RETURNS void LANGUAGE plpgsql
                      AS $$ BEGIN PERFORM pg_relation_size('pg_publication'); PERFORM FROM booking; END $$";
    run_past_gate(schema, "COMMENT ON TABLE booking IS 'sold'", "SELECT look()").unwrap();
}

#[test]
fn a_later_insert_finds_a_partition_that_has_just_been_attached() {
    let schema =
        "CREATE TABLE booking (day int) PARTITION BY LIST (day); CREATE TABLE day_1 (day int)";
    let attach = "ALTER TABLE booking ATTACH PARTITION day_1 FOR VALUES IN (1)";
    run_behind(schema, attach, "INSERT INTO booking VALUES (1)").unwrap();
}

#[test]
fn a_triggers_insert_gets_a_value_that_has_been_given_up() {
    let schema = "CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE); INSERT INTO booking VALUES (1, 7);
                  CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                      PERFORM pg_relation_size('pg_publication'); INSERT INTO booking VALUES (2, 7); RETURN NEW;
                  END $$;
                  CREATE TABLE wish (); CREATE TRIGGER book AFTER INSERT ON wish EXECUTE FUNCTION book()";
    run_past_gate(schema, "DELETE FROM booking", "INSERT INTO wish DEFAULT VALUES").unwrap();
}

#[test]
fn a_local_block_reads_without_the_group_after_a_synchronized_function() {
    let group = Group::in_mode(interlock_tests::Mode::Default, 3);
    group.run(
        "CREATE TABLE seat (); CREATE FUNCTION sold() RETURNS int LANGUAGE plpgsql
             SET interlock.consistency = synchronized AS 'BEGIN RETURN count(*) FROM seat; END'",
    );
    let reader = group.session(3);
    reader.run("TABLE seat; SET interlock.consistency = local");
    reader.run("BEGIN; SELECT sold()");
    group.partition(&[3]);
    reader.run("TABLE seat");
}

#[test]
fn a_function_with_its_own_level_does_not_hide_that_a_block_asked_for_synchronized_reads() {
    const ASK: &str = "SELECT set_config('interlock.consistency', 'synchronized', true)";
    let group = Group::in_mode(Mode::Default, 3);
    group.run(
        "CREATE TABLE seat (); CREATE FUNCTION sold() RETURNS int LANGUAGE plpgsql
             SET interlock.consistency = synchronized AS 'BEGIN RETURN count(*) FROM seat; END';
         CREATE FUNCTION stay() RETURNS void LANGUAGE plpgsql SET interlock.consistency = synchronized
             AS 'BEGIN PERFORM FROM seat; SET interlock.consistency = synchronized; END'",
    );
    let detour =
        "SAVEPOINT s; SET LOCAL interlock.consistency = local; SELECT sold(); ROLLBACK TO s";
    let ways = [
        format!("{ASK}, sold()"),
        "SELECT stay()".into(),
        format!("{ASK}; {detour}"),
        format!("{ASK}; SELECT 1"),
        ASK.into(),
    ];
    let readers = ways.map(|way| {
        let reader = group.session(3);
        reader.run("TABLE seat; SET interlock.consistency = local");
        reader.run(&format!("BEGIN; {way}"));
        reader
    });
    group.partition(&[3]);
    interlock_tests::eventually(|| {
        group.try_session(1)?.try_run("INSERT INTO seat DEFAULT VALUES")
    });
    let counts = readers.map(|it| it.try_run("SELECT count(*) FROM seat").map_err(|it| it.code));
    assert_eq!(counts, [(); 5].map(|()| Err("57P03".into())));
}
