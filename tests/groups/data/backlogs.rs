//! The shortcuts that appliers take for backlogs and large changes leave every member with the same rows.

use interlock_tests::Group;

/// Small commits depend on the large ones before them, and large ones on the small.
#[test]
fn large_transactions_in_a_backlog_keep_their_order_among_small_ones() {
    let group = Group::start_with(3, &["replication.appliers=6"]);
    let session = group.session(1);
    session.run(
        "CREATE TABLE booking (id int PRIMARY KEY, code int UNIQUE, n int);
         CREATE TABLE note (booking int)",
    );
    group.synchronized(3).run("SELECT");
    group.stop(3);
    for first in (0..6).map(|day| day * 10_000) {
        let of_the_day = format!("BETWEEN {first} AND {first} + 9999");
        let large = [
            format!(
                "INSERT INTO booking SELECT g, g, 0 FROM generate_series({first}, {first} + 4999) g"
            ),
            format!("INSERT INTO note SELECT id FROM booking WHERE id {of_the_day}"),
            format!("UPDATE booking SET code = -code, n = 2 * n + 1 WHERE id {of_the_day}"),
            format!("DELETE FROM booking WHERE id % 3 > 0 AND id {of_the_day}"),
        ];
        for statement in large {
            session.run(&statement);
            for id in first + 1..first + 21 {
                session.run(&format!(
                    "INSERT INTO booking AS b VALUES ({id}, -{id}, 0) ON CONFLICT (id) DO UPDATE SET n = b.n + 1;
                     DELETE FROM note WHERE booking = {id}"
                ));
            }
        }
    }
    group.restart(3);
    group.assert_identical();
    assert_eq!(group.status(3).failures, 0);
}

/// Behind each row lie its own dead versions, and those that the change has just given the next key.
#[test]
fn a_large_change_finds_its_rows_among_other_versions_and_in_any_order() {
    let group = Group::start(3);
    let session = group.session(1);
    session.run(
        "CREATE TABLE t (id int PRIMARY KEY, was int) WITH (fillfactor = 10, autovacuum_enabled = off);
         INSERT INTO t SELECT g, g FROM generate_series(1, 1500) g",
    );
    group.synchronized(2).run("BEGIN; UPDATE t SET was = 0; ROLLBACK");
    session.run("BEGIN; UPDATE t SET id = -id; UPDATE t SET id = -1 - id; COMMIT");
    session.run("UPDATE t SET was = -was WHERE id % 7 = 0");
    group.synchronized(3).run("VACUUM FULL t");
    session.run("BEGIN; UPDATE t SET id = -1 - id; UPDATE t SET id = -id, was = abs(was); COMMIT");
    session.run("DELETE FROM t WHERE id % 10 > 0");
    for member in group.members() {
        let rows = "SELECT count(*) || ' ' || count(*) FILTER (WHERE id = was) FROM t";
        assert_eq!(group.synchronized(member).value(rows), "150 150");
        assert_eq!(group.status(member).failures, 0);
    }
    group.assert_identical();
}
