//! Locks of different kinds wait for each other across members, and so guard work on a second connection.

use interlock_tests::{Group, Session, eventually, wait_until};

use super::plain_locks::UNSEEN;
use super::row_locks::blocked;
use super::snapshots::set_locking;

const MODES: [&str; 8] = [
    "ACCESS SHARE",
    "ROW SHARE",
    "ROW EXCLUSIVE",
    "SHARE UPDATE EXCLUSIVE",
    "SHARE",
    "SHARE ROW EXCLUSIVE",
    "EXCLUSIVE",
    "ACCESS EXCLUSIVE",
];

/// PostgreSQL's table of conflicts.
const CONFLICTS: [&str; 8] = [
    ".......X", "......XX", "....XXXX", "...XXXXX", "..XX.XXX", "..XXXXXX", ".XXXXXXX", "XXXXXXXX",
];

const NEXT: &str = "INSERT INTO ticket SELECT count(*) FROM ticket";
const ROW: &str = "TABLE series FOR UPDATE";

pub fn lock(mode: &str) -> String {
    format!("LOCK series IN {mode} MODE")
}

pub fn start(locking: &str) -> (Group, [Session; 2]) {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE series (id serial PRIMARY KEY, n int) PARTITION BY HASH (id);
         CREATE TABLE part PARTITION OF series FOR VALUES WITH (MODULUS 1, REMAINDER 0);
         CREATE VIEW shown AS TABLE series; INSERT INTO series (n) VALUES (0);
         CREATE TABLE ticket (number int); CREATE TABLE booking (series int REFERENCES series)",
    );
    set_locking(&group, locking);
    let sessions = [1, 2].map(|id| group.synchronized(id));
    sessions.iter().for_each(|it| drop(it.run("SET interlock.retries = 0")));
    (group, sessions)
}

/// Bob waits for Ann, who sells through a second connection. He then sees that sale.
#[track_caller]
pub fn assert_in_turn(group: &Group, [ann, bob]: &[Session; 2], hers: &str, his: &str) {
    ann.run(&format!("BEGIN; {hers}"));
    let waiting = blocked(group, bob, &format!("BEGIN; {his}"));
    let clerk = group.synchronized(3);
    clerk.run(NEXT);
    ann.run("ROLLBACK");
    waiting.wait().unwrap();
    let count = "SELECT count(*) FROM ticket";
    assert_eq!(bob.number(count), clerk.number(count), "{hers}, and then {his}");
    bob.run("ROLLBACK");
}

#[test]
fn table_locks_conflict_across_members_as_on_one_server() {
    let (_group, [ann, bob]) = start("off");
    for begin in ["BEGIN", "BEGIN READ ONLY"] {
        for (hers, conflicts) in MODES.into_iter().zip(CONFLICTS) {
            ann.run(&format!("{begin}; {}", lock(hers)));
            for (his, conflict) in MODES.into_iter().zip(conflicts.chars()) {
                if conflict == 'X' {
                    bob.fails(&format!("{begin}; {} NOWAIT", lock(his)), "55P03");
                // Two in `SHARE` mode wait for each other: see `crates/extension/corner-cases.md`.
                } else if [hers, his] != ["SHARE"; 2] {
                    bob.run(&format!("{begin}; {}", lock(his)));
                }
                bob.run("ROLLBACK");
            }
            ann.run("ROLLBACK");
        }
    }
}

fn assert_explicit_locks_take_turns(group: &Group, sessions: &[Session; 2]) {
    let (exclusive, no_row) = (lock("EXCLUSIVE"), "SELECT FROM series WHERE n < 0 FOR SHARE");
    let read_only = format!("SET TRANSACTION READ ONLY; {exclusive}");
    for (one, other) in [
        (&*exclusive, ROW),
        (&exclusive, no_row),
        (&exclusive, "TABLE series FOR KEY SHARE"),
        (&exclusive, &lock("ROW SHARE")),
        (&lock("SHARE"), &lock("ROW EXCLUSIVE")),
        (&read_only, &read_only),
        (&read_only, ROW),
        ("LOCK ONLY series", ROW),
        ("LOCK part IN EXCLUSIVE MODE", "TABLE shown FOR UPDATE"),
        ("LOCK shown IN EXCLUSIVE MODE", "TABLE part FOR UPDATE"),
        (ROW, "TABLE series FOR KEY SHARE"),
    ] {
        assert_in_turn(group, sessions, one, other);
        assert_in_turn(group, sessions, other, one);
    }
}

#[test]
fn locks_of_different_kinds_take_turns() {
    let (group, sessions) = start("off");
    assert_explicit_locks_take_turns(&group, &sessions);
}

#[test]
fn with_locking_on_writers_and_table_locks_take_turns_too() {
    let (group, sessions) = start("on");
    assert_explicit_locks_take_turns(&group, &sessions);
    for (table, write) in [
        (lock("SHARE"), "UPDATE series SET n = n"),
        (lock("SHARE"), "DELETE FROM series WHERE n < 0"),
        ("LOCK part IN SHARE MODE".into(), "INSERT INTO series (n) VALUES (1)"),
        (lock("EXCLUSIVE"), "INSERT INTO booking VALUES (1)"),
    ] {
        assert_in_turn(&group, &sessions, &table, write);
        assert_in_turn(&group, &sessions, write, &table);
    }
}

#[test]
fn a_snapshot_that_misses_the_holder_of_another_kind_of_lock_is_not_used() {
    let (group, [ann, bob]) = start("off");
    let (clerk, exclusive, weak) = (group.synchronized(3), lock("EXCLUSIVE"), lock("ROW SHARE"));
    for keeper in [&ann, &group.synchronized(2)] {
        for (hers, his) in
            [(&*exclusive, ROW), (ROW, &exclusive), (&exclusive, &weak), (&weak, &exclusive)]
        {
            for end in ["ROLLBACK", "COMMIT"] {
                let before = bob.number("BEGIN; SELECT count(*) FROM ticket");
                keeper.run(&format!("BEGIN; {hers}"));
                clerk.run(NEXT);
                keeper.run(end);
                bob.run(his);
                assert_eq!(bob.number("SELECT count(*) FROM ticket"), before + 1, "{hers}, {his}");
                bob.run("ROLLBACK");
            }
        }
    }
}

#[test]
fn a_holder_of_rows_passes_whoever_waits_for_its_table() {
    let (group, [ann, bob]) = start("off");
    ann.run(&format!("BEGIN; {ROW}"));
    let waiting = blocked(&group, &bob, &format!("BEGIN; {}", lock("EXCLUSIVE")));
    ann.run(&format!("{}; UPDATE series SET n = 7; COMMIT", lock("EXCLUSIVE")));
    waiting.wait().unwrap();
    assert_eq!(bob.value("SELECT n FROM series"), "7");
}

#[test]
fn a_table_lock_holds_no_partition_while_it_waits_for_their_parent() {
    let (group, [ann, bob]) = start("off");
    group.run("CREATE TABLE day (d int PRIMARY KEY) PARTITION BY LIST (d)");
    let partition = |d| format!("CREATE TABLE day_{d} PARTITION OF day FOR VALUES IN ({d});");
    group.run(&(1..=12).map(partition).collect::<String>());
    group.run("INSERT INTO day SELECT generate_series(1, 12); CREATE VIEW week AS TABLE day");
    for target in ["day", "week"] {
        ann.run("BEGIN; SELECT FROM ONLY day FOR UPDATE");
        let waiting = blocked(&group, &bob, &format!("BEGIN; LOCK {target} IN EXCLUSIVE MODE"));
        ann.run(
            "DELETE FROM day WHERE d IN (SELECT min(d) FROM (TABLE day FOR UPDATE) it); COMMIT",
        );
        waiting.wait().unwrap();
        bob.run("ROLLBACK");
    }
}

/// On PostgreSQL, Ann would not get the seat, and Bob would.
#[test]
fn a_transaction_does_not_skip_a_row_that_it_refers_to() {
    let (group, [ann, bob]) = start("off");
    let (refer, neighbour) = ("BEGIN; INSERT INTO booking VALUES (1)", group.optimistic(2));
    bob.run("SET interlock.optimistic = on");
    for is_shared in [false, true] {
        if is_shared {
            neighbour.run(refer);
        }
        for policy in ["SKIP LOCKED", "NOWAIT"] {
            bob.run(refer);
            ann.run(&format!("BEGIN; {ROW}"));
            bob.fails(&format!("{ROW} {policy}"), "40001");
            [&ann, &bob].iter().for_each(|it| drop(it.run("ROLLBACK")));
        }
    }
    neighbour.run("ROLLBACK");
    // This lock lets a foreign key's check pass on PostgreSQL too.
    bob.run(refer);
    ann.run("BEGIN; TABLE series FOR NO KEY UPDATE");
    assert!(bob.run(&format!("{ROW} SKIP LOCKED")).is_empty());
}

#[test]
fn a_weak_table_lock_does_not_lose_to_a_holder_that_came_before_it() {
    let (_group, [ann, bob]) = start("on");
    for mode in &MODES[..4] {
        bob.run(&format!("BEGIN; {NEXT}"));
        ann.run("BEGIN; LOCK series; UPDATE series SET n = n + 1; COMMIT");
        bob.run(&format!("{}; TABLE series", lock(mode)));
        bob.run("COMMIT");
    }
}

#[test]
fn schema_changes_take_turns_with_row_locks_and_weak_table_locks() {
    let (group, sessions) = start("off");
    group.run("CREATE TYPE mood AS ENUM (); CREATE TABLE felt (id int, mood mood)");
    let (reads, writes) = (lock("ACCESS SHARE"), lock("ROW EXCLUSIVE"));
    for (change, other) in [
        ("TRUNCATE series CASCADE", ROW),
        ("TRUNCATE series CASCADE", "TABLE booking FOR KEY SHARE"),
        ("ALTER TABLE series ADD m int", "TABLE part FOR SHARE"),
        ("ALTER TABLE series RENAME TO retired", ROW),
        ("DROP TABLE part CASCADE", "LOCK part IN ACCESS SHARE MODE"),
        ("DROP VIEW shown", "LOCK shown IN ROW SHARE MODE"),
        ("DROP TYPE mood CASCADE", "TABLE felt FOR UPDATE"),
        ("ALTER TABLE series ALTER n SET DEFAULT 1", &reads),
        ("CREATE INDEX ON series (n)", &writes),
        ("CREATE TABLE refund (series int REFERENCES series)", &writes),
        ("REINDEX TABLE part", &writes),
        ("ALTER TABLE part SET (fillfactor = 50)", &lock("SHARE UPDATE EXCLUSIVE")),
        ("ANALYZE part", &lock("SHARE")),
    ] {
        assert_in_turn(&group, &sessions, change, other);
        assert_in_turn(&group, &sessions, other, change);
    }
    let [ann, bob] = &sessions;
    // These do not conflict on PostgreSQL.
    ann.run(&format!("BEGIN; {ROW}"));
    bob.run("CREATE INDEX ON series (n); CREATE TABLE refund (series int REFERENCES series)");
}

#[test]
fn with_locking_on_writers_and_schema_changes_take_turns() {
    let (group, sessions) = start("on");
    for (change, write) in [
        ("TRUNCATE series CASCADE", "UPDATE series SET n = n"),
        ("CREATE INDEX ON part (n)", "INSERT INTO series (n) VALUES (1)"),
        ("ALTER TABLE series ADD m int", "INSERT INTO booking VALUES (1)"),
    ] {
        assert_in_turn(&group, &sessions, change, write);
        assert_in_turn(&group, &sessions, write, change);
    }
}

#[test]
fn with_locking_on_a_row_holds_the_partitions_that_it_has_passed() {
    let (group, sessions) = start("on");
    group.run(
        "CREATE TABLE parted (seat int) PARTITION BY LIST (seat);
         CREATE TABLE middle PARTITION OF parted DEFAULT PARTITION BY LIST (seat);
         CREATE TABLE leaf PARTITION OF middle DEFAULT",
    );
    let (sale, lock) = ("INSERT INTO parted VALUES (1)", "LOCK ONLY middle");
    assert_in_turn(&group, &sessions, sale, lock);
    assert_in_turn(&group, &sessions, lock, sale);
    assert_in_turn(&group, &sessions, &format!("INSERT INTO leaf VALUES (1); {sale}"), lock);

    // So a migration cannot come between two statements of a sale, and deadlock with it.
    let [ann, bob] = &sessions;
    ann.run(&format!("BEGIN; {sale}"));
    let detach = format!("BEGIN; {lock}; ALTER TABLE middle DETACH PARTITION leaf; COMMIT");
    let migration = blocked(&group, bob, &detach);
    ann.run("TABLE parted FOR UPDATE; COMMIT");
    migration.wait().unwrap();
    assert_eq!(bob.run("TABLE leaf"), ["1"]);
}

/// It must not have the parent on its own member meanwhile, since the sale's commit needs that.
#[test]
fn dropping_a_partition_waits_for_a_sale_in_another_and_both_commit() {
    let (group, [ann, bob]) = start("off");
    group.run(
        "CREATE TABLE parted (day int PRIMARY KEY, sold int) PARTITION BY LIST (day);
         CREATE TABLE past PARTITION OF parted FOR VALUES IN (1);
         CREATE TABLE present PARTITION OF parted FOR VALUES IN (2);
         CREATE TABLE future PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (2, 0), (3, 0)",
    );
    ann.run("BEGIN; SELECT FROM parted WHERE day = 2 FOR UPDATE");
    let migration = blocked(&group, &bob, "DROP TABLE past");
    let sale = "SELECT FROM parted WHERE day = 3 FOR UPDATE; UPDATE parted SET sold = sold + 1 WHERE day = 3";
    let clerk = group.synchronized(3);
    clerk.run(&format!("SET lock_timeout = '60s'; {sale}"));
    ann.run(&format!("{sale}; COMMIT"));
    migration.wait().unwrap();
    assert_eq!(bob.number("SELECT sum(sold) FROM parted"), 2);
}

#[test]
fn a_snapshot_that_misses_what_was_done_under_a_schema_changes_lock_is_not_used() {
    let (group, [ann, bob]) = start("off");
    let (clerk, change) = (group.synchronized(3), "ALTER TABLE series ADD m int");
    for keeper in [&ann, &group.synchronized(2)] {
        for (hers, his) in [(change, ROW), (ROW, change), ("TRUNCATE series CASCADE", change)] {
            let before = bob.number("BEGIN; SELECT count(*) FROM ticket");
            keeper.run(&format!("BEGIN; {hers}"));
            clerk.run(NEXT);
            keeper.run("ROLLBACK");
            bob.run(his);
            assert_eq!(bob.number("SELECT count(*) FROM ticket"), before + 1, "{hers}, {his}");
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn a_schema_change_that_waits_for_another_members_row_lock_stops_nobody() {
    let (group, [ann, bob]) = start("off");
    group.run("INSERT INTO series (n) VALUES (0)");
    ann.run("BEGIN; SELECT FROM series WHERE id = 1 FOR UPDATE");
    let change = blocked(&group, &bob, "ALTER TABLE series ADD m int");
    let sale =
        "SELECT FROM series WHERE id = 2 FOR UPDATE; UPDATE series SET n = n + 1 WHERE id = 2";
    group.members().into_iter().for_each(|id| drop(group.synchronized(id).run(sale)));
    ann.run("UPDATE series SET n = 7 WHERE id = 1; COMMIT");
    change.wait().unwrap();
    assert_eq!(bob.run("SELECT n FROM series ORDER BY id"), ["7", "3"]);
}

/// Ann's commit gives up at a fence. Only then does Bob get her locks, and sell the same number.
#[test]
fn a_commit_that_waits_out_a_fence_does_not_overlook_the_next_holder_of_its_locks() {
    let (group, [ann, bob]) = start("off");
    group.allow_lost_table_locks();
    ann.run("SET interlock.optimistic = on");
    group.run("CREATE TABLE note (n int)");
    let (clerk, fencer) = (group.synchronized(3), group.synchronized(3));
    for hers in [ROW, &lock("SHARE UPDATE EXCLUSIVE")] {
        fencer.run("BEGIN; LOCK note");
        ann.run(&format!("BEGIN; {hers}; {NEXT}; {UNSEEN}; INSERT INTO note VALUES (1)"));
        let commit = ann.send("COMMIT");
        bob.run(&format!("BEGIN; {hers}"));
        clerk.run(NEXT);
        [&bob, &fencer].iter().for_each(|it| drop(it.run("ROLLBACK")));
        assert_eq!(commit.wait().map_err(|it| it.code), Err("40001".into()), "{hers}");
    }
}

#[test]
fn a_holder_whose_locks_nobody_has_used_waits_out_a_fence() {
    let (group, [ann, _]) = start("off");
    group.allow_lost_table_locks();
    ann.run("SET interlock.optimistic = on");
    group.run("CREATE TABLE note (n int)");
    let (clerk, fencer) = (group.synchronized(3), group.synchronized(3));
    // A commit waits for three seconds only, which a busy machine may take.
    eventually(|| {
        fencer.run("BEGIN; LOCK note");
        ann.run(&format!("BEGIN; {ROW}; {UNSEEN}; INSERT INTO note VALUES (1)"));
        let fenced = || group.status(1).replication.map_or(0, |it| it.tally.fenced);
        let (before, commit) = (fenced(), ann.send("COMMIT"));
        wait_until("she has met the fence", || commit.is_answered() || fenced() > before);
        clerk.run(NEXT);
        fencer.run("ROLLBACK");
        commit.wait()
    });
}

#[test]
fn a_job_does_not_commit_once_its_row_or_table_has_gone_to_another() {
    for hers in [ROW, &lock("SHARE UPDATE EXCLUSIVE")] {
        let (group, [ann, bob]) = start("off");
        group.allow_lost_table_locks();
        group.run("CREATE TABLE station (id int)");
        let readers = [2, 3].map(|id| group.synchronized(id));
        readers
            .iter()
            .for_each(|reader| drop(reader.run(&format!("BEGIN; {UNSEEN}; TABLE station"))));
        let _job =
            ann.send(&format!("BEGIN; {hers}; {NEXT}; ALTER TABLE station ADD n int; COMMIT"));
        let jobs = || bob.try_run("TABLE interlock.jobs").map(|rows| rows.len());
        wait_until("the job waits for the readers", || jobs().is_ok_and(|it| it > 0));

        group.kill(1);
        let seen = eventually(|| bob.try_run(&format!("{hers}; SELECT count(*) FROM ticket")));
        drop(readers);
        wait_until("the job has ended", || jobs().is_ok_and(|it| it == 0));
        assert_eq!(eventually(|| bob.try_run("SELECT count(*) FROM ticket")).last(), seen.last());
    }
}
