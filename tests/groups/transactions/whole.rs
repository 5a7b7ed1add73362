//! A transaction that arrives whole takes no locks for its writes, and its client cannot tell.

use interlock_tests::requests::{self, pipeline};
use interlock_tests::{Group, Mode, Raw, Session, wait_until};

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
fn only_a_transaction_that_can_be_run_again_does_without_locks() {
    let group = start(Mode::Default);
    let gate = group.session(1);
    let script = format!("{SELL}; {PAUSE}");
    let block = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {script}; COMMIT");
    let (open, by_name) = (format!("BEGIN; {script}"), "SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let procedure = format!("DO 'BEGIN {SELL}; PERFORM pg_advisory_xact_lock_shared(1); END'");
    let large = "SELECT repeat('x', 40000)";
    let flushed = [pipeline(&[SELL]), vec![requests::Flush], synced(&[PAUSE])].concat();
    let cases = [
        ("", vec![requests::query(&script)], false),
        ("", vec![requests::query(&block)], false),
        ("", synced(&["INSERT INTO booking VALUES (1, 1)", PAUSE]), false),
        ("", synced(&["BEGIN", SELL, PAUSE, "COMMIT"]), false),
        ("", synced(&[by_name, SELL, PAUSE]), true),
        ("", vec![requests::query(&open)], true),
        ("", synced(&["BEGIN", SELL, PAUSE]), true),
        ("", flushed, true),
        ("", vec![requests::query(&procedure)], true),
        ("", synced(&[large, SELL, PAUSE]), true),
        ("", synced(&["SELECT say()", SELL, PAUSE]), true),
        ("SET interlock.retries = 0", synced(&[SELL, PAUSE]), true),
        ("CREATE TEMP TABLE own ()", synced(&[SELL, PAUSE]), true),
    ];
    for (number, (before, requests, takes_locks)) in cases.into_iter().enumerate() {
        let mut client = Raw::connect(&group.url(2));
        client.query(before);
        gate.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
        client.send(&requests);
        wait_for_waiter(&gate, "advisory shared");
        let rows = gate.run("SELECT FROM interlock.locks WHERE mode ~ 'FOR|update|unique'");
        assert_eq!(!rows.is_empty(), takes_locks, "case {number}");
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
        wait_for_waiter(&gate, "advisory shared");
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
