//! knex, Lucid and Prisma 6 under contention. None of them survives a `COMMIT` that fails.

use interlock_tests::{Group, run};
use serde_json::{Value, json};

use super::applications::node;

/// Enough for each seller to have more conflicts than a pool has connections.
const SALES_EACH: usize = 40;

fn confirms_exactly_what_is_stored(library: &str) {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE quota (id int PRIMARY KEY, sold int NOT NULL); INSERT INTO quota VALUES (1, 0);
         CREATE TABLE sale (id int PRIMARY KEY)",
    );
    let mut program = node("contend.js");
    program.args([library, &SALES_EACH.to_string()]).args([1, 2, 3].map(|id| group.url(id)));
    let told: Value = serde_json::from_str(&run(&mut program).succeeds()).unwrap();

    let auditor = group.synchronized(1);
    let stored = auditor.run("SELECT id FROM sale ORDER BY id");
    let stored: Vec<i64> = stored.iter().map(|id| id.parse().unwrap()).collect();
    assert_eq!(told["confirmed"], json!(stored));
    assert_eq!(auditor.number("SELECT sold FROM quota"), 6 * SALES_EACH as i64);
    assert_ne!(told["conflicts"], 0, "the sellers never met");
    group.assert_identical();
}

#[test]
fn knex_confirms_exactly_what_is_stored() {
    confirms_exactly_what_is_stored("knex");
}

#[test]
fn lucid_confirms_exactly_what_is_stored() {
    confirms_exactly_what_is_stored("lucid");
}

#[test]
fn prisma_6_confirms_exactly_what_is_stored_and_keeps_its_connections() {
    confirms_exactly_what_is_stored("prisma");
}
