//! The schedules of Martin Kleppmann's Hermitage, with each session on a member of its own.
//!
//! Optimistic transactions get the results of snapshot isolation, though a writer does not wait for
//! another, and learns later that it lost. By default they are those of READ COMMITTED, but for lost updates.

use interlock_tests::requests::{self, pipeline, query};
use interlock_tests::{Group, Mode, Raw, Session, postgres_major};

use super::row_locks::blocked;

const ROWS: &str = "SELECT string_agg(id || '=' || value, ' ' ORDER BY id) FROM test";

/// A step is a session, a statement, and what it gives: a value, `""` for no matter, or [`LOSES`].
type Schedule = &'static [(usize, &'static str, &'static str)];

/// This statement or the session's commit after it fails with 40001.
const LOSES: &str = "40001";

/// This statement waits. It fails with 40001 at the step of its session that has no statement.
const WAITS: &str = "waits";

const SCHEDULES: &[(&str, Schedule, &str)] = &[
    (
        "G0, write cycles",
        &[
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 12 WHERE id = 1", ""),
            (1, "UPDATE test SET value = 21 WHERE id = 2; COMMIT", ""),
            (2, "UPDATE test SET value = 22 WHERE id = 2", LOSES),
        ],
        "1=11 2=21",
    ),
    (
        "G1a, aborted reads",
        &[
            (1, "UPDATE test SET value = 101 WHERE id = 1", ""),
            (2, ROWS, "1=10 2=20"),
            (1, "ROLLBACK", ""),
            (2, ROWS, "1=10 2=20"),
        ],
        "1=10 2=20",
    ),
    (
        "G1b, intermediate reads",
        &[
            (1, "UPDATE test SET value = 101 WHERE id = 1", ""),
            (2, ROWS, "1=10 2=20"),
            (1, "UPDATE test SET value = 11 WHERE id = 1; COMMIT", ""),
            (2, ROWS, "1=10 2=20"),
        ],
        "1=11 2=20",
    ),
    (
        "G1c, circular information flow",
        &[
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 22 WHERE id = 2", ""),
            (1, ROWS, "1=11 2=20"),
            (2, ROWS, "1=10 2=22"),
            (1, "COMMIT", ""),
            (2, "COMMIT", ""),
        ],
        "1=11 2=22",
    ),
    (
        "OTV, observed transaction vanishes",
        &[
            (
                1,
                "UPDATE test SET value = 11 WHERE id = 1; UPDATE test SET value = 19 WHERE id = 2",
                "",
            ),
            (2, "UPDATE test SET value = 12 WHERE id = 1", ""),
            (1, "COMMIT", ""),
            (3, ROWS, "1=11 2=19"),
            (2, "UPDATE test SET value = 18 WHERE id = 2", LOSES),
            (3, ROWS, "1=11 2=19"),
        ],
        "1=11 2=19",
    ),
    (
        "PMP, predicate-many-preceders",
        &[
            (1, "SELECT count(*) FROM test WHERE value = 30", "0"),
            (2, "INSERT INTO test VALUES (3, 30); COMMIT", ""),
            (1, "SELECT count(*) FROM test WHERE value % 3 = 0", "0"),
        ],
        "1=10 2=20 3=30",
    ),
    (
        "PMP with a write predicate",
        &[
            (1, "UPDATE test SET value = value + 10", ""),
            (2, "DELETE FROM test WHERE value = 20", ""),
            (1, "COMMIT", ""),
            (2, "SELECT", LOSES),
        ],
        "1=20 2=30",
    ),
    (
        "P4, lost update",
        &[
            (1, ROWS, "1=10 2=20"),
            (2, ROWS, "1=10 2=20"),
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (1, "COMMIT", ""),
            (2, "SELECT", LOSES),
        ],
        "1=11 2=20",
    ),
    (
        "G-single, read skew",
        &[
            (1, "SELECT value FROM test WHERE id = 1", "10"),
            (
                2,
                "UPDATE test SET value = 12 WHERE id = 1; UPDATE test SET value = 18 WHERE id = 2; COMMIT",
                "",
            ),
            (1, "SELECT value FROM test WHERE id = 2", "20"),
        ],
        "1=12 2=18",
    ),
    (
        "G-single with predicates",
        &[
            (1, "SELECT count(*) FROM test WHERE value % 5 = 0", "2"),
            (2, "UPDATE test SET value = 12 WHERE value = 10; COMMIT", ""),
            (1, "SELECT count(*) FROM test WHERE value % 3 = 0", "0"),
        ],
        "1=12 2=20",
    ),
    (
        "G-single with a write predicate",
        &[
            (1, "SELECT value FROM test WHERE id = 1", "10"),
            (
                2,
                "UPDATE test SET value = 12 WHERE id = 1; UPDATE test SET value = 18 WHERE id = 2; COMMIT",
                "",
            ),
            (1, "DELETE FROM test WHERE value = 20", LOSES),
        ],
        "1=12 2=18",
    ),
    (
        "G2-item, write skew, which snapshot isolation allows",
        &[
            (1, ROWS, "1=10 2=20"),
            (2, ROWS, "1=10 2=20"),
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 21 WHERE id = 2", ""),
            (1, "COMMIT", ""),
            (2, "COMMIT", ""),
        ],
        "1=11 2=21",
    ),
    (
        "G2, anti-dependency cycles, which snapshot isolation allows",
        &[
            (1, "SELECT count(*) FROM test WHERE value % 3 = 0", "0"),
            (2, "SELECT count(*) FROM test WHERE value % 3 = 0", "0"),
            (1, "INSERT INTO test VALUES (3, 30)", ""),
            (2, "INSERT INTO test VALUES (4, 42)", ""),
            (1, "COMMIT", ""),
            (2, "COMMIT", ""),
        ],
        "1=10 2=20 3=30 4=42",
    ),
];

/// Those that go otherwise at READ COMMITTED. Each transaction has begun with a query.
const AT_READ_COMMITTED: &[(&str, Schedule, &str)] = &[
    (
        "G0, write cycles",
        &[
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 12 WHERE id = 1", WAITS),
            (1, "UPDATE test SET value = 21 WHERE id = 2; COMMIT", ""),
            (2, "", LOSES),
        ],
        "1=11 2=21",
    ),
    (
        "G1b, intermediate reads",
        &[
            (1, "UPDATE test SET value = 101 WHERE id = 1", ""),
            (2, ROWS, "1=10 2=20"),
            (1, "UPDATE test SET value = 11 WHERE id = 1; COMMIT", ""),
            (2, ROWS, "1=11 2=20"),
        ],
        "1=11 2=20",
    ),
    (
        "OTV, observed transaction vanishes",
        &[
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (1, "UPDATE test SET value = 19 WHERE id = 2", ""),
            (2, "UPDATE test SET value = 12 WHERE id = 1", WAITS),
            (1, "COMMIT", ""),
            (3, ROWS, "1=11 2=19"),
            (2, "", LOSES),
            (3, ROWS, "1=11 2=19"),
        ],
        "1=11 2=19",
    ),
    (
        "PMP, predicate-many-preceders",
        &[
            (1, "SELECT count(*) FROM test WHERE value = 30", "0"),
            (2, "INSERT INTO test VALUES (3, 30); COMMIT", ""),
            (1, "SELECT count(*) FROM test WHERE value % 3 = 0", "1"),
        ],
        "1=10 2=20 3=30",
    ),
    (
        "PMP with a write predicate",
        &[
            (1, "UPDATE test SET value = value + 10", ""),
            (2, "DELETE FROM test WHERE value = 20", WAITS),
            (1, "COMMIT", ""),
            (2, "", LOSES),
        ],
        "1=20 2=30",
    ),
    (
        "P4, lost update",
        &[
            (1, ROWS, "1=10 2=20"),
            (2, ROWS, "1=10 2=20"),
            (1, "UPDATE test SET value = 11 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 11 WHERE id = 1", WAITS),
            (1, "COMMIT", ""),
            (2, "", LOSES),
        ],
        "1=11 2=20",
    ),
    (
        "G-single, read skew",
        &[
            (1, "SELECT value FROM test WHERE id = 1", "10"),
            (2, "UPDATE test SET value = 12 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 18 WHERE id = 2; COMMIT", ""),
            (1, "SELECT value FROM test WHERE id = 2", "18"),
        ],
        "1=12 2=18",
    ),
    (
        "G-single with predicates",
        &[
            (1, "SELECT count(*) FROM test WHERE value % 5 = 0", "2"),
            (2, "UPDATE test SET value = 12 WHERE value = 10; COMMIT", ""),
            (1, "SELECT count(*) FROM test WHERE value % 3 = 0", "1"),
        ],
        "1=12 2=20",
    ),
    (
        "G-single with a write predicate",
        &[
            (1, "SELECT value FROM test WHERE id = 1", "10"),
            (2, "UPDATE test SET value = 12 WHERE id = 1", ""),
            (2, "UPDATE test SET value = 18 WHERE id = 2; COMMIT", ""),
            (1, "DELETE FROM test WHERE value = 20; COMMIT", ""),
        ],
        "1=12 2=18",
    ),
];

/// Plays each schedule, or the one of its name among `others`, with each way to begin.
fn play(mode: Mode, begins: [&str; 2], others: &[(&str, Schedule, &str)]) {
    let group = Group::in_mode(mode, 3);
    group.run("CREATE TABLE test (id int PRIMARY KEY, value int)");
    let sessions = [1, 2, 3].map(|id| group.synchronized(id));
    for begin in begins {
        for schedule in SCHEDULES {
            let &(name, steps, end) =
                others.iter().find(|it| it.0 == schedule.0).unwrap_or(schedule);
            group.run("DELETE FROM test; INSERT INTO test VALUES (1, 10), (2, 20)");
            sessions.iter().for_each(|it| drop(it.run(begin)));
            let mut waiting = None;
            for &(session, sql, expected) in steps {
                let session = &sessions[session - 1];
                match expected {
                    "" => drop(session.run(sql)),
                    WAITS => waiting = Some(blocked(&group, session, sql)),
                    LOSES if sql.is_empty() => {
                        assert_eq!(waiting.take().unwrap().wait().unwrap_err().code, LOSES);
                    }
                    LOSES => drop(session.fails(&format!("{sql}; COMMIT"), LOSES)),
                    _ => assert_eq!(session.value(sql), expected, "{name}, {begin}"),
                }
                // A later statement must not be saved by its member being behind.
                if sql.ends_with("COMMIT") {
                    group
                        .members()
                        .into_iter()
                        .for_each(|id| drop(group.session(id).run("SELECT")));
                }
            }
            sessions.iter().for_each(|it| drop(it.run("ROLLBACK")));
            assert_eq!(group.run(ROWS), [end], "{name}, {begin}");
        }
    }
}

#[test]
fn every_schedule_gives_the_results_of_snapshot_isolation() {
    play(Mode::Optimistic, ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"], &[]);
}

#[test]
fn by_default_every_schedule_gives_the_results_of_read_committed_and_loses_no_update() {
    let begins = ["BEGIN; SELECT", "BEGIN ISOLATION LEVEL READ UNCOMMITTED; SELECT"];
    play(Mode::Default, begins, AT_READ_COMMITTED);
}

#[test]
fn no_route_leads_to_another_isolation_level() {
    let group = Group::in_mode(Mode::Default, 1);
    let writer = group.session(1);
    writer.run("CREATE TABLE t (); SET default_transaction_isolation = serializable");
    let level = |session: &Session| {
        let before = session.number("BEGIN; SELECT count(*) FROM t");
        let shown = session.value("SHOW transaction_isolation");
        writer.run("INSERT INTO t DEFAULT VALUES");
        let is_same = session.number("SELECT count(*) FROM t") == before;
        session.run("INSERT INTO t DEFAULT VALUES");
        let level = match (is_same, session.try_run("COMMIT").err().map(|it| it.code).as_deref()) {
            (false, None) => "read committed",
            (true, None) => "repeatable read",
            (true, Some("40001")) => "serializable",
            other => panic!("{other:?} is no level"),
        };
        assert_eq!(shown, level);
        level
    };
    let routes = [
        "BEGIN ISOLATION LEVEL {}",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL {}",
        "BEGIN; SET transaction_isolation = '{}'",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {}",
        "SELECT set_config('default_transaction_isolation', '{}', false)",
        "ALTER ROLE CURRENT_USER SET default_transaction_isolation = '{}'",
    ];
    for route in routes {
        for asked in ["serializable", "repeatable read", "read committed"] {
            let (session, is_for_role) = (group.session(1), route.starts_with("ALTER"));
            session.run(&route.replace("{}", asked));
            let (own, others) = (level(&session), level(&group.session(1)));
            assert_eq!(if is_for_role { others } else { own }, asked, "{route}");
            assert!(is_for_role || others == "read committed", "{route}");
        }
    }
    let session = group.session(1);
    if postgres_major() < 16 {
        session.run("BEGIN; RESET transaction_isolation");
        assert_eq!(level(&session), "read committed");
    } else {
        session.fails("BEGIN; RESET transaction_isolation", "0A000");
    }

    let url =
        |level| format!("{}?options=-c%20default_transaction_isolation%3D{level}", group.url(1));
    assert_eq!(level(&Session::connect(&url("repeatable%5C%20read")).unwrap()), "repeatable read");
    let session = Session::connect(&url("serializable")).unwrap();
    assert_eq!(session.value("SHOW default_transaction_isolation"), "serializable");
    assert_eq!(level(&session), "serializable");
}

#[test]
fn a_begin_that_names_serializable_holds_all_that_was_sent_behind_it() {
    const PAY: &str = "INSERT INTO payment VALUES (1)";
    let group = Group::start(1);
    group.run("CREATE TABLE payment (pence int)");
    let mut raw = Raw::connect(&group.url(1));
    for begin in ["BEGIN", "START TRANSACTION READ WRITE,", "BEGIN NOT DEFERRABLE"] {
        let begin = &*format!("{begin} ISOLATION LEVEL SERIALIZABLE");
        for mut first in [vec![query(begin)], [pipeline(&[begin]), vec![requests::Sync]].concat()] {
            first.extend([query(PAY), query("SHOW transaction_isolation"), query("ROLLBACK")]);
            raw.send(&first);
            let replies = [(); 4].map(|()| raw.replies_through("Z"));
            assert!(replies[0].ends_with("Z:T") && !replies[0].contains("E:"), "{replies:?}");
            assert_eq!(replies[1], "C:INSERT 0 1, Z:T");
            assert!(replies[2].contains("serializable"), "{replies:?}");
            assert_eq!(replies[3], "C:ROLLBACK, Z:I");
        }
    }
    assert_eq!(raw.query(PAY), "C:INSERT 0 1, Z:I");
    assert_eq!(group.session(1).number("SELECT count(*) FROM payment"), 1);
}

#[test]
fn a_transaction_that_only_reads_can_be_serializable() {
    let group = Group::start(2);
    group.run("CREATE TABLE payment (pence int)");
    let (session, count) = (group.session(1), "SELECT count(*) FROM payment");
    for begin in [
        "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE",
        "BEGIN READ ONLY; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SELECT; COMMIT AND CHAIN",
    ] {
        let start = || begin.split("; ").for_each(|statement| _ = session.run(statement));
        start();
        let before = session.number(count);
        group.session(2).run("INSERT INTO payment VALUES (1)");
        assert_eq!(session.number(count), before, "{begin}");
        assert_eq!(session.value("SHOW transaction_isolation"), "serializable", "{begin}");
        session.fails("INSERT INTO payment VALUES (2)", "25006");
        session.run("ROLLBACK");

        start();
        session
            .run(&format!("SET TRANSACTION READ WRITE; {count}; INSERT INTO payment VALUES (2)"));
        group
            .session(2)
            .run("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO payment VALUES (1); COMMIT");
        session.fails("COMMIT", "40001");
        assert_eq!(session.value("SHOW transaction_isolation"), "read committed");
    }
}
