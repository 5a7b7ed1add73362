//! A transaction that arrives whole takes its locks like any other, and gets the same answers.

use interlock_tests::requests::{self, pipeline};
use interlock_tests::{Group, Mode, Raw, Session, wait_until};

use super::row_locks::blocked;

const SELL: &str = "UPDATE seat SET sold = sold + 1 WHERE id = 1";

/// Waits for an advisory lock, so that the test can look at the locks of what came before it.
const PAUSE: &str = "SELECT pg_advisory_xact_lock_shared(1)";

fn start(mode: Mode) -> Group {
    let group = Group::in_mode(mode, 3);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0), (2, 0);
         CREATE TABLE booking (id int PRIMARY KEY, seat int REFERENCES seat);
         CREATE FUNCTION sell() RETURNS int LANGUAGE sql
             AS 'UPDATE seat SET sold = sold + 1 WHERE id = 1 RETURNING sold';
         CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
         CREATE FUNCTION say() RETURNS void LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'half'; END$$",
    );
    group
}

fn wait_for_waiter(observer: &Session, mode: &str) {
    let sql = format!("SELECT FROM interlock.locks WHERE NOT granted AND mode = '{mode}'");
    wait_until("it waits", || !observer.run(&sql).is_empty());
}

fn synced<'a>(statements: &[&'a str]) -> Vec<interlock_wire::frontend::Request<'a>> {
    [pipeline(statements), vec![requests::Sync]].concat()
}

#[test]
fn a_transaction_takes_its_locks_however_it_arrives() {
    let group = start(Mode::Default);
    let gate = group.session(1);
    let script = format!("{SELL}; {PAUSE}");
    let block = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {script}; COMMIT");
    let (open, by_name) = (format!("BEGIN; {script}"), "SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let procedure = format!("DO 'BEGIN {SELL}; PERFORM pg_advisory_xact_lock_shared(1); END'");
    let large = "SELECT repeat('x', 40000)";
    let flushed = [pipeline(&[SELL]), vec![requests::Flush], synced(&[PAUSE])].concat();
    let cases = [
        ("", vec![requests::query(&script)]),
        ("", vec![requests::query(&block)]),
        ("", synced(&["INSERT INTO booking VALUES (1, 1)", PAUSE])),
        ("", synced(&["BEGIN", SELL, PAUSE, "COMMIT"])),
        ("", synced(&[by_name, SELL, PAUSE])),
        ("", vec![requests::query(&open)]),
        ("", synced(&["BEGIN", SELL, PAUSE])),
        ("", flushed),
        ("", vec![requests::query(&procedure)]),
        ("", synced(&[large, SELL, PAUSE])),
        ("", synced(&["SELECT say()", SELL, PAUSE])),
        ("SET interlock.retries = 0", synced(&[SELL, PAUSE])),
        ("CREATE TEMP TABLE own ()", synced(&[SELL, PAUSE])),
    ];
    for (number, (before, requests)) in cases.into_iter().enumerate() {
        let mut client = Raw::connect(&group.url(2));
        client.query(before);
        gate.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
        client.send(&requests);
        wait_for_waiter(&gate, "advisory shared");
        let rows = gate.run("SELECT FROM interlock.locks WHERE mode ~ 'FOR|update|unique'");
        assert!(!rows.is_empty(), "case {number}");
        gate.run("COMMIT");
        let replies = client.replies_through("Z") + &client.query("COMMIT");
        assert!(!replies.contains("E:"), "case {number}: {replies}");
    }
    assert_eq!(gate.number("SELECT sum(sold) FROM seat"), 12);
}

/// Each of these meets a holder, after or before something that rules out a second run.
#[test]
fn a_whole_transaction_waits_for_a_holder_and_never_loses_at_its_end() {
    let large = "SELECT repeat('x', 100000)";
    let cases: [&[&str]; 9] = [
        &[SELL],
        &["BEGIN", SELL, "COMMIT"],
        &["BEGIN", SELL, large, "COMMIT"],
        &["BEGIN", large, SELL, "COMMIT"],
        &["BEGIN", SELL, "SELECT say()", "SELECT pg_sleep(1)", "COMMIT"],
        &["BEGIN", SELL, "SELECT pg_advisory_lock(7)", "COMMIT"],
        &["BEGIN", SELL, "SELECT run('PREPARE kept AS SELECT')", "COMMIT"],
        &["BEGIN", SELL, "SELECT run('DEALLOCATE ALL')", "COMMIT"],
        &["BEGIN", SELL, "SELECT run('SELECT setseed(0)')", "COMMIT"],
    ];
    for mode in [Mode::Default, Mode::Locking] {
        let group = start(mode);
        let holder = group.session(1);
        for (sold, statements) in (1..).zip(cases) {
            let mut client = Raw::connect(&group.url(2));
            client.query("SET interlock.retries = 1");
            holder.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
            client.send(&synced(statements));
            wait_for_waiter(&holder, "update");
            holder.run("ROLLBACK");
            let replies = client.replies_through("Z").replace(&"x".repeat(100_000), "");
            assert!(
                !replies.contains("E:") && replies.ends_with("Z:I"),
                "{statements:?}: {replies}"
            );
            assert_eq!(replies.matches("UPDATE 1").count(), 1, "{statements:?}: {replies}");
            assert_eq!(holder.number("SELECT sum(sold) FROM seat"), sold);
        }
    }
}

#[test]
fn what_follows_a_whole_transaction_that_has_failed_takes_its_locks() {
    let group = start(Mode::Default);
    let (observer, mut client) = (group.session(1), Raw::connect(&group.url(2)));
    assert!(client.exchange(&synced(&["BEGIN", "SELECT 1 / 0", "COMMIT"])).ends_with("Z:E"));
    client.query(&format!("ROLLBACK; BEGIN; {SELL}"));
    assert_eq!(observer.run("SELECT granted FROM interlock.locks WHERE mode = 'update'"), ["t"]);
}

#[test]
fn a_large_whole_transaction_waits_for_a_holder_too() {
    let group = start(Mode::Default);
    group.run("INSERT INTO seat SELECT generate_series(3, 3000), 0");
    let holder = group.session(1);
    holder.run(&format!("BEGIN; {SELL}"));
    let client = group.session(2);
    let all = client.send("UPDATE seat SET sold = sold + 1");
    wait_for_waiter(&holder, "update");
    holder.run("COMMIT");
    all.wait().unwrap();
    assert_eq!(holder.number("SELECT sum(sold) FROM seat"), 3001);
}

/// The function takes seat 1 as a mutex, and reads the next number under it.
#[test]
fn a_whole_transaction_sees_what_a_holder_did_through_another_connection() {
    let group = start(Mode::Default);
    let [gate, holder, helper, client] = [1, 1, 3, 2].map(|id| group.session(id));
    // Without a key the second number would commit, and with one it would be a false duplicate.
    for key in ["", "PRIMARY KEY"] {
        group.run(&format!(
            "DROP TABLE IF EXISTS ticket; CREATE TABLE ticket (number int {key});
             CREATE OR REPLACE FUNCTION issue() RETURNS void LANGUAGE plpgsql AS $$
             DECLARE next int; BEGIN
                 {SELL}; SELECT count(*) + 1 INTO next FROM ticket;
                 PERFORM pg_advisory_xact_lock_shared(1); INSERT INTO ticket VALUES (next);
             END$$"
        ));
        gate.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
        holder.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
        let sale = client.send("SELECT issue()");
        wait_for_waiter(&gate, "update");
        helper.run("INSERT INTO ticket VALUES (1)");
        holder.run("ROLLBACK");
        gate.run("COMMIT");
        sale.wait().unwrap();
        assert_eq!(helper.run("TABLE ticket ORDER BY 1"), ["1", "2"]);
    }
}

#[test]
fn a_script_that_fills_a_table_and_sets_its_sequence_is_run_once() {
    let group = start(Mode::Default);
    group.run("CREATE TABLE kind (id serial PRIMARY KEY, name text)");
    group.run("INSERT INTO kind (name) VALUES ('a'), ('b'); SELECT setval('kind_id_seq', max(id)) FROM kind");
    assert_eq!(group.run("SELECT id FROM kind ORDER BY 1"), ["1", "2"]);
}

#[test]
fn a_whole_update_of_a_row_without_a_key_waits_for_one_who_refers_to_it() {
    let group = start(Mode::Default);
    group.run("CREATE TABLE bare (n int); INSERT INTO bare VALUES (0)");
    let [holder, client] = [1, 2].map(|id| group.session(id));
    holder.run("BEGIN; SELECT FROM bare FOR KEY SHARE");
    let update = client.send("UPDATE bare SET n = 1");
    wait_for_waiter(&holder, "update");
    holder.run("COMMIT");
    update.wait().unwrap();
}

#[test]
fn a_request_that_is_sent_twice_waits_at_its_key_and_refunds_nothing() {
    let group = start(Mode::Default);
    group.run(
        "CREATE TABLE request (id int PRIMARY KEY);
         CREATE FUNCTION book() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO request VALUES (1) ON CONFLICT DO NOTHING;
             IF NOT FOUND THEN RETURN 'already booked'; END IF;
             PERFORM FROM seat WHERE id = 1 AND sold = 0 FOR UPDATE;
             IF NOT FOUND THEN RAISE 'sold out'; END IF;
             PERFORM sell();
             RETURN 'booked';
         EXCEPTION WHEN raise_exception THEN RETURN 'refunded'; END $$",
    );
    let [first, second] = [1, 2].map(|id| group.session(id));
    // The seat's lock is what stops a second copy that has passed the key.
    assert_eq!(first.value("BEGIN; SELECT book()"), "booked");
    let copy = blocked(&group, &second, "SELECT book()");
    first.run("COMMIT");
    assert_eq!(copy.wait().unwrap(), ["already booked"]);
}

/// Seat 1 stands for the train, which every sale updates first.
#[test]
fn a_function_that_waits_for_a_row_has_taken_nothing_that_lies_behind_it() {
    let group = start(Mode::Default);
    let take = "SELECT id FROM seat WHERE id = 2 FOR UPDATE SKIP LOCKED";
    group.run(&format!(
        "CREATE FUNCTION take() RETURNS void LANGUAGE sql AS '{SELL}; {take}; {PAUSE}'"
    ));
    let [holder, client] = [1, 2].map(|id| group.session(id));
    holder.run(&format!("BEGIN; SELECT pg_advisory_xact_lock(1); {SELL}"));
    let call = blocked(&group, &client, "SELECT take()");
    assert_eq!(holder.run(take), ["2"]);
    holder.run("COMMIT");
    call.wait().unwrap();
}

#[test]
fn a_lone_insert_waits_for_the_delete_of_its_value_under_every_kind_of_constraint() {
    let group = Group::start(3);
    let [clerk, buyer] = [1, 2].map(|id| group.session(id));
    for constraint in [
        "CREATE UNIQUE INDEX ON berth (name) WHERE id > 0",
        "CREATE UNIQUE INDEX ON berth (upper(name))",
        "ALTER TABLE berth ADD UNIQUE (name) DEFERRABLE",
        "ALTER TABLE berth ADD EXCLUDE USING gist (legs WITH &&)",
    ] {
        clerk.run(&format!(
            "DROP TABLE IF EXISTS berth;
             CREATE TABLE berth (id int PRIMARY KEY, name text, legs int4range); {constraint};
             INSERT INTO berth VALUES (1, '1a', '[1,5)')"
        ));
        clerk.run("BEGIN; DELETE FROM berth");
        let sale = blocked(&group, &buyer, "INSERT INTO berth VALUES (2, '1a', '[1,5)')");
        clerk.run("COMMIT");
        sale.wait().unwrap();
    }
}

#[test]
fn an_insert_with_a_large_result_and_a_lasting_effect_skips_no_numbers() {
    let group = Group::start(1);
    group.run("CREATE TABLE ticket (id serial PRIMARY KEY)");
    group.run(
        "INSERT INTO ticket DEFAULT VALUES RETURNING repeat('x', 1000000), pg_advisory_lock(1)",
    );
    assert_eq!(group.run("TABLE ticket"), ["1"]);
}
