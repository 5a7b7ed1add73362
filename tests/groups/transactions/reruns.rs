//! A `SELECT ... FOR` that has waited may be run again unseen, and nobody can tell.

use interlock_tests::{Group, Session};

use super::row_locks::blocked;

const SCHEMA: &str = "
    CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1, 'Ann'), (2, NULL);
    CREATE TABLE ledger (seat int);
    CREATE FUNCTION charge(int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO ledger VALUES ($1); RETURN $1; END';
    CREATE FUNCTION quietly(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN charge($1); END'";

fn start() -> (Group, Session) {
    let group = Group::start(3);
    group.run(SCHEMA);
    let buyer = group.session(2);
    (group, buyer)
}

/// The rows of `query`, which waits for seat 2 while its holder commits `change`.
fn after_wait(group: &Group, buyer: &Session, query: &str, change: &str) -> Vec<String> {
    let clerk = group.session(1);
    clerk.run(&format!("BEGIN; SELECT FROM seat WHERE id = 2 FOR UPDATE; {change}"));
    let waiting = blocked(group, buyer, query);
    clerk.run("COMMIT");
    waiting.wait().unwrap()
}

#[test]
fn a_locking_query_that_has_waited_makes_its_functions_writes_once() {
    let (group, buyer) = start();
    for query in [
        "SELECT id FROM seat JOIN (VALUES (charge(1)), (charge(2))) v (id) USING (id) FOR UPDATE OF seat",
        "SELECT quietly(id) FROM seat FOR UPDATE",
    ] {
        // PL/pgSQL compiles an expression only once in a transaction.
        buyer.run("BEGIN; SELECT quietly(0)");
        after_wait(&group, &buyer, query, "");
        assert_eq!(buyer.run("TABLE ledger ORDER BY 1; ROLLBACK"), ["0", "1", "2"], "{query}");
    }
}

#[test]
fn a_locking_query_that_has_waited_holds_no_row_that_postgresql_would_not() {
    let (group, buyer) = start();
    let first_free = "SELECT id FROM seat WHERE buyer IS NULL ORDER BY id LIMIT 1 FOR UPDATE";
    buyer.run("BEGIN");
    let cancel = "UPDATE seat SET buyer = NULL WHERE id = 1";
    assert_eq!(after_wait(&group, &buyer, first_free, cancel), ["2"]);
    assert_eq!(group.run(&format!("{first_free} SKIP LOCKED")), ["1"]);
}

#[test]
fn a_locking_cursor_that_has_waited_keeps_its_snapshot() {
    let (group, buyer) = start();
    buyer.run(
        "BEGIN; DECLARE seats CURSOR FOR
         SELECT id, (SELECT count(*) FROM ledger) FROM seat ORDER BY id FOR UPDATE",
    );
    assert_eq!(after_wait(&group, &buyer, "FETCH ALL seats", "SELECT charge(1)"), ["1|0", "2|0"]);
}

#[test]
fn a_subquery_that_skips_locked_rows_returns_the_one_that_it_holds() {
    let (group, buyer) = start();
    group.run(
        "CREATE TABLE berth (id int PRIMARY KEY); INSERT INTO berth VALUES (1), (2);
         INSERT INTO ledger VALUES (1)",
    );
    let open = "SELECT id FROM berth WHERE id = (TABLE ledger) FOR UPDATE SKIP LOCKED";
    let query = format!("SELECT ({open}) FROM seat WHERE id = 2 FOR UPDATE");
    buyer.run("BEGIN");
    assert_eq!(after_wait(&group, &buyer, &query, "UPDATE ledger SET seat = 2"), ["1"]);
    assert_eq!(group.run("SELECT id FROM berth FOR UPDATE SKIP LOCKED"), ["2"]);
}
