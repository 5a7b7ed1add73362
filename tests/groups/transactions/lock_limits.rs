//! `SELECT ... FOR` has every row that it returns, however many those are.

use interlock_tests::Group;

use super::snapshots::set_locking;

fn start(rows: u32) -> Group {
    let group = Group::start(2);
    group.run(&format!(
        "CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat SELECT generate_series(1, {rows})"
    ));
    group
}

/// A sequential scan asks for a page of rows at a time.
fn lock_up_to(last: u32, strength: &str) -> String {
    format!(
        "SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off;
         SELECT count(*) FROM (SELECT FROM seat WHERE id <= {last} FOR {strength}) it"
    )
}

#[test]
fn the_last_of_very_many_rows_is_locked_too() {
    let group = start(34_000);
    for (locking, last, hers, his) in [
        ("off", 33_500, "UPDATE", "SHARE"),
        ("off", 8_300, "KEY SHARE", "UPDATE"),
        ("on", 33_500, "UPDATE", "KEY SHARE"),
    ] {
        set_locking(&group, locking);
        let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
        ann.run(&format!("BEGIN; {}", lock_up_to(last, hers)));
        let free = format!("SELECT id FROM seat WHERE id IN ({last}, 34000) FOR {his} SKIP LOCKED");
        assert_eq!(bob.run(&free), ["34000"], "FOR {hers}, with locking {locking}");
        ann.run("ROLLBACK");
    }
}

#[test]
fn more_rows_than_the_lock_table_holds_are_locked_all_the_same() {
    let group = Group::start_with(2, super::bulk::SMALL);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat SELECT generate_series(1, 3001)",
    );
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run(&format!("BEGIN; {}", lock_up_to(3000, "SHARE")));
    let free = "SELECT id FROM seat WHERE id IN (1, 1500, 3000, 3001) FOR UPDATE SKIP LOCKED";
    assert_eq!(bob.run(free), ["3001"]);
}

#[test]
fn selected_rows_do_not_use_up_the_locks_of_writes() {
    let group = start(33_000);
    group.run("CREATE TABLE fare (id int PRIMARY KEY, n int); INSERT INTO fare SELECT generate_series(1, 200)");
    set_locking(&group, "on");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run(&format!("BEGIN; {}", lock_up_to(33_000, "UPDATE")));
    ann.run("UPDATE fare SET n = 1 WHERE id <= 100");
    assert_eq!(
        bob.run("SELECT id FROM fare WHERE id IN (100, 200) FOR UPDATE SKIP LOCKED"),
        ["200"]
    );
}

#[test]
fn equal_rows_are_locked_after_very_many_others() {
    let group = Group::start(2);
    group.run(
        "CREATE TABLE seat (train int); INSERT INTO seat SELECT generate_series(1, 8200);
         INSERT INTO seat VALUES (0), (0), (0)",
    );
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; TABLE seat FOR UPDATE");
    assert!(bob.run("SELECT train FROM seat WHERE train = 0 FOR UPDATE SKIP LOCKED").is_empty());
    ann.run("DELETE FROM seat WHERE train = 0; COMMIT");
    assert_eq!(bob.number("SELECT count(*) FROM seat"), 8200);
}
