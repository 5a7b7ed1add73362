//! Open bugs: trials that get in each other's way.

use interlock_tests::{Group, expect_open};

#[test]
fn two_inserts_that_set_one_index_aside_do_not_deadlock() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF session_user = 'interlock_system' THEN PERFORM pg_sleep(3600); END IF;
             RETURN n;
         END $$",
    );
    let authors = [1; 2].map(|id| group.synchronized(id));
    // A round shows nothing if one trial gives up on the function before the other has begun.
    let has_deadlocked = (0..8).any(|round| {
        let note = format!("note_{round}");
        group.run(&format!(
            "CREATE TABLE {note} (about regclass); CREATE INDEX ON {note} (key(about::int))"
        ));
        for author in &authors {
            author.run(&format!("BEGIN; INSERT INTO {note} VALUES ('{note}')"));
        }
        let commits = authors.each_ref().map(|author| author.send("COMMIT"));
        let errors: Vec<_> = commits.into_iter().filter_map(|it| it.wait().err()).collect();
        let rows = authors[0].number(&format!("SELECT count(*) FROM {note}"));
        assert_eq!(rows, 2 - errors.len() as i64);
        errors.iter().any(|it| it.code == "40P01")
    });
    expect_open("trials-deadlock-over-an-index", has_deadlocked);
}
