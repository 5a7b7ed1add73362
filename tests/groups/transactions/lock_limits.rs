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
fn more_rows_than_the_lock_table_holds_are_refused_unless_their_table_is_locked() {
    let (group, all) = (start(270_000), lock_up_to(270_000, "SHARE"));
    let ann = group.synchronized(1);
    ann.fails(&all, "53200");
    ann.run(&format!("BEGIN; LOCK seat IN EXCLUSIVE MODE; {all}; ROLLBACK"));
}
