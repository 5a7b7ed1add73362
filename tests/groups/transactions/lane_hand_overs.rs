//! What a lane holds for a transaction, and what a backend gets with it.

use interlock_tests::requests::{EXECUTE, Sync, bind, parse};
use interlock_tests::{Group, Raw, Session, Stopped, wait_until};

use super::lane_bypasses::{begin, fallbacks, lane_statements, start, tell};
use super::row_locks::blocked;

/// No lane admits this.
const LEAVE: &str = "SELECT pg_sleep(0)";

#[test]
fn a_waiter_that_leaves_its_lane_while_its_table_is_closed_goes_before_that_lock() {
    let group = start(2, &["clients.force_lanes=true"]);
    let [clerk, other, agency] = [1, 2, 1].map(|id| group.session(id));
    let (kiosk, observer) = (group.session(2), group.backdoor(2));
    let rivals = || group.status(2).gateway.lane_fallbacks.get("rival").copied();
    tell(&group, 2, |train| {
        let booking = format!("booking_{train}");
        clerk.run(&format!(
            "CREATE TABLE {booking} (id int PRIMARY KEY, train int REFERENCES {train})"
        ));
        let sell = |id| {
            format!(
                "INSERT INTO {booking} SELECT {id}, 1 WHERE NOT EXISTS (SELECT FROM {booking} WHERE train = 1)"
            )
        };
        kiosk.run(&format!("TABLE {booking}"));
        clerk.run(&format!("BEGIN; SELECT FROM {train} WHERE id = 1 FOR UPDATE"));
        // The lock first waits for this, and closes the table only once the sale has begun.
        other.run(&format!("BEGIN; INSERT INTO {booking} VALUES (9, 2)"));
        let locked = format!("BEGIN; LOCK {booking} IN EXCLUSIVE MODE; {}; COMMIT", sell(1));
        let locked = blocked(&group, &agency, &locked);
        let before = (fallbacks(&group, 2), rivals());
        let sale = blocked(&group, &kiosk, &sell(2));
        other.run("COMMIT");
        let is_closed = format!(
            "SELECT FROM pg_locks WHERE relation = '{booking}'::regclass AND mode = 'ExclusiveLock'"
        );
        let is_in_lane = || (fallbacks(&group, 2), rivals()) == before;
        wait_until("the table is closed", || !observer.run(&is_closed).is_empty() || !is_in_lane());
        let has_stayed = is_in_lane();
        clerk.run("COMMIT");
        for outcome in [sale.wait(), locked.wait()] {
            assert!(outcome.as_ref().err().is_none_or(|it| it.code == "40001"), "{outcome:?}");
        }
        agency.run("ROLLBACK");
        assert_eq!(clerk.number(&format!("SELECT count(*) FROM {booking} WHERE train = 1")), 1);
        has_stayed && rivals() > before.1
    });
}

#[test]
fn a_waiter_that_leaves_its_lane_sees_its_holders_commit_and_may_write_after_it() {
    let group = start(2, &["clients.force_lanes=true"]);
    let [holder, waiter, owner] = [1, 2, 1].map(|id| group.session(id));
    owner.run("CREATE TABLE other (id int)");
    tell(&group, 2, |seat| {
        let look = format!(
            "SELECT (SELECT n FROM {seat} WHERE id = 2) FROM {seat} WHERE id = 1 FOR UPDATE"
        );
        let sell = format!("UPDATE {seat} SET n = n + 1 WHERE id = 2");
        holder.run(&format!("BEGIN; {look}; {sell}"));
        waiter.run("BEGIN");
        let before = fallbacks(&group, 2);
        let looked = blocked(&group, &waiter, &look);
        let has_waited_in_lane = fallbacks(&group, 2) == before;
        owner.run("TRUNCATE other");
        holder.run("COMMIT");
        assert_eq!(looked.wait().unwrap(), ["1"]);
        let has_left = fallbacks(&group, 2) > before;
        [&sell, "COMMIT"].iter().for_each(|sql| _ = waiter.run(sql));
        has_waited_in_lane && has_left
    });
}

#[test]
fn the_end_of_another_tables_lock_skips_no_value() {
    let group = start(2, &["clients.force_lanes=true"]);
    let follower = group.follower();
    let [owner, kiosk] = [group.leader(), follower].map(|id| group.session(id));
    owner.run("CREATE TABLE other (id int); CREATE SEQUENCE number");
    let next = || kiosk.number("SELECT nextval('number')");
    let mut last = next();
    for _ in 0..100 {
        let lock = owner.send("BEGIN; LOCK other; COMMIT");
        while !lock.is_answered() || last % 5 != 0 {
            last += 1;
            assert_eq!(next(), last);
        }
        lock.wait().unwrap();
    }
    assert!(lane_statements(&group, follower) > 0);
}

const ONE_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// A client on member 2 that has prepared a count of the rows with `n = 5`, of which there are 20.
struct Counter(Raw);

impl Counter {
    fn new(group: &Group, seat: &str, settings: &[(&str, &str)]) -> Self {
        let mut client = Raw::try_connect(&group.url(2), settings).unwrap();
        let count = format!("SELECT count(*), pg_sleep(0) FROM {seat} WHERE n = 5");
        assert_eq!(client.exchange(&[parse("count", &count), Sync]), "1, Z:I");
        Self(client)
    }

    #[track_caller]
    fn finds(&mut self, count: u32) {
        let replies = self.0.exchange(&[bind("count"), EXECUTE, Sync]);
        assert!(replies.starts_with(&format!("2, D:{count}")), "{replies}");
    }
}

/// Halves that count, and has every idle backend plan it with a new index. `finish` lets the index be built.
fn index_and_plan(group: &Group, seat: &str, settings: &[(&str, &str)], finish: impl FnOnce()) {
    group.run(&format!("UPDATE {seat} SET n = 7 WHERE n = 5 AND id < 10000"));
    finish();
    group.wait_for_indexes();
    let mut planners: Vec<_> = (0..8).map(|_| Counter::new(group, seat, settings)).collect();
    for planner in &mut planners {
        planner.0.query("BEGIN");
        planner.finds(10);
    }
    planners.iter_mut().for_each(|it| drop(it.0.query("COMMIT")));
}

#[test]
fn a_snapshot_that_leaves_its_lane_reads_no_index_that_was_finished_after_it() {
    let group = start(2, &["clients.force_lanes=true"]);
    let optimistic = [("interlock.optimistic", "on")];
    tell(&group, 20000, |seat| {
        group.run(&format!("UPDATE {seat} SET n = id % 1000; ANALYZE {seat}"));
        let worker = Stopped::worker(&group, 2);
        group.session(1).run(&format!("CREATE INDEX CONCURRENTLY ON {seat} (n)"));
        let mut clerk = Counter::new(&group, seat, &optimistic);
        let before = lane_statements(&group, 2);
        clerk.0.query("BEGIN");
        clerk.0.query(&format!("SELECT FROM {seat} WHERE id = 1"));
        let entered = lane_statements(&group, 2) > before;
        index_and_plan(&group, seat, &optimistic, || drop(worker));
        clerk.finds(20);
        entered
    });
}

#[test]
fn an_imported_snapshot_reads_no_index_that_was_built_after_it() {
    let group = start(2, &[]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, n int)");
    group.run(
        "INSERT INTO seat SELECT id, id % 1000 FROM generate_series(1, 20000) id; ANALYZE seat",
    );
    let (exporter, mut importer) = (group.session(2), Counter::new(&group, "seat", &[]));
    let snapshot = exporter.value(&format!("{ONE_SNAPSHOT}; SELECT pg_export_snapshot()"));
    let build = || drop(group.session(1).run("CREATE INDEX CONCURRENTLY ON seat (n)"));
    index_and_plan(&group, "seat", &[], build);
    importer.0.query(&format!("{ONE_SNAPSHOT}; SET TRANSACTION SNAPSHOT '{snapshot}'"));
    importer.finds(20);
}

#[test]
fn a_snapshot_finds_no_table_empty_that_was_filled_and_swapped_in_by_its_schema() {
    let group = start(1, &[]);
    let (clerk, owner) = (group.optimistic(1), group.session(1));
    // No lane takes a block that begins with a mode.
    for (opening, enters) in [("BEGIN READ WRITE", false), ("BEGIN", true)] {
        tell(&group, 1, |seat| {
            owner.run(
                "DROP SCHEMA IF EXISTS live, next, old CASCADE; CREATE SCHEMA live; CREATE SCHEMA next;
                 CREATE TABLE live.booking AS SELECT 7 AS seat; CREATE TABLE next.booking (seat int);
                 CREATE TABLE next.fare AS SELECT 100 AS pence",
            );
            let entered = begin(&group, 1, &clerk, opening, &format!("TABLE {seat}"));
            owner.run("INSERT INTO next.booking TABLE live.booking");
            owner.run("ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live");
            assert_eq!(clerk.value("TABLE live.fare"), "100");
            clerk.fails("TABLE live.booking", "40001");
            clerk.run("ROLLBACK");
            entered == enters
        });
    }
}

#[test]
fn an_idle_reader_holds_back_no_vacuum_and_still_loses_to_an_earlier_writer() {
    let group = start(1, &[]);
    let (reader, writer, observer) = (group.session(1), group.session(1), group.backdoor(1));
    let snapshots =
        "SELECT FROM pg_stat_activity WHERE state LIKE 'fastpath%' AND backend_xmin IS NOT NULL";
    for steps in [&[][..], &[LEAVE], &["UPDATE seat SET n = 7 WHERE id = 2", LEAVE]] {
        for (id, error) in [(1, Some("40001")), (3, None)] {
            tell(&group, 3, |seat| {
                let entered = begin(&group, 1, &reader, "BEGIN", &format!("TABLE {seat}"));
                wait_until("the lane has no snapshot", || observer.run(snapshots).is_empty());
                writer.run(&format!("UPDATE {seat} SET n = 1 WHERE id = 1"));
                writer.run(&format!("VACUUM {seat}"));
                steps.iter().for_each(|it| drop(reader.run(&it.replace("seat", seat))));
                let sale = reader.try_run(&format!("UPDATE {seat} SET n = 2 WHERE id = {id}"));
                assert_eq!(sale.err().map(|it| it.code).as_deref(), error, "{steps:?}");
                reader.run("COMMIT");
                entered
            });
        }
    }
}

#[test]
fn a_holder_that_leaves_its_lane_waits_for_no_optimistic_writer() {
    let group = start(1, &[]);
    let (holder, observer) = (group.session(1), group.backdoor(1));
    let rivals = [(); 2].map(|()| group.optimistic(1));
    let waiters = "SELECT FROM pg_locks WHERE NOT granted";
    for (own, rival) in [
        ("UPDATE seat SET n = 1", "UPDATE seat SET n = 2"),
        ("SELECT FROM seat FOR SHARE", "DELETE FROM seat"),
        ("INSERT INTO seat VALUES (2, 1)", "INSERT INTO seat VALUES (2, 2)"),
    ] {
        tell(&group, 1, |seat| {
            let entered = begin(&group, 1, &holder, "BEGIN", &own.replace("seat", seat));
            if entered {
                let write = format!("BEGIN; SAVEPOINT work; {}", rival.replace("seat", seat));
                rivals.iter().for_each(|it| drop(it.run("SET interlock.retries = 0")));
                rivals[0].run(&write);
                let second = rivals[1].send(&write);
                wait_until("the second waits for the first", || !observer.run(waiters).is_empty());
                let leaves = holder.send(LEAVE);
                wait_until("the holder goes on", || leaves.is_answered());
                leaves.wait().unwrap();
                holder.run("COMMIT");
                rivals[0].fails("COMMIT", "40001");
                let _ = second.wait();
            }
            rivals.iter().chain([&holder]).for_each(|it| drop(it.try_run("ROLLBACK")));
            entered
        });
    }
}

#[test]
fn a_holder_of_a_weak_lock_displaces_whoever_has_a_stronger_one_when_it_leaves_its_lane() {
    let group = start(1, &[]);
    let (holder, sharer, rival) = (group.session(1), group.session(1), group.optimistic(1));
    rival.run("SET interlock.retries = 0");
    let idle_upsert =
        "INSERT INTO seat VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false";
    for (strength, is_shared, write) in [
        ("SHARE", true, idle_upsert),
        ("KEY SHARE", false, "UPDATE seat SET n = 1; DELETE FROM seat"),
        (
            "KEY SHARE",
            false,
            "UPDATE seat SET n = 1; UPDATE seat SET n = 2; UPDATE seat SET id = 2",
        ),
    ] {
        tell(&group, 1, |seat| {
            let entered =
                begin(&group, 1, &holder, "BEGIN", &format!("SELECT FROM {seat} FOR {strength}"));
            if entered {
                if is_shared {
                    sharer.run(&format!("BEGIN; SAVEPOINT work; SELECT FROM {seat} FOR KEY SHARE"));
                }
                rival.run(&format!("BEGIN; SAVEPOINT work; {}", write.replace("seat", seat)));
                let leaves = holder.send(LEAVE);
                wait_until("the holder goes on", || leaves.is_answered());
                leaves.wait().unwrap();
                holder.run("COMMIT");
                rival.fails("COMMIT", "40001");
            }
            [&holder, &sharer, &rival].iter().for_each(|it| drop(it.try_run("ROLLBACK")));
            entered
        });
    }
}

#[test]
fn a_migration_waits_for_no_reader_of_another_table() {
    let group = start(1, &["clients.force_lanes=true"]);
    group.run(
        "DO $$ BEGIN FOR n IN 1..260 LOOP EXECUTE format('CREATE TABLE t%s (id int)', n); END LOOP; END $$",
    );
    let (idle, owner, observer) = (group.session(1), group.session(1), group.backdoor(1));
    let read = |session: &Session, table: u32| {
        wait_until("a lane has the table", || {
            session.run("ROLLBACK");
            begin(&group, 1, session, "BEGIN", &format!("TABLE t{table}"))
        });
    };
    // These two would share a slot, if a lane hashed its tables into 251.
    let pairs =
        "SELECT substr(one.relname, 2), substr(other.relname, 2) FROM pg_class one, pg_class other
                  WHERE one.relname ~ '^t\\d' AND other.relname ~ '^t\\d' AND one.oid <> other.oid
                    AND (one.oid::int8 - other.oid::int8) % 251 = 0 LIMIT 1";
    let pair = observer.value(pairs);
    let [busy, other] =
        <[&str; 2]>::from(pair.split_once('|').unwrap()).map(|it| it.parse().unwrap());
    read(&idle, other);
    let mut readers = [(); 2].map(|()| group.session(1));
    read(&readers[0], busy);
    let migration = blocked(&group, &owner, &format!("ALTER TABLE t{busy} ADD note text"));
    // The table always has a reader, and each soon ends.
    wait_until("the migration is done", || {
        readers[1].run("BEGIN");
        let next = readers[1].send(&format!("SELECT FROM t{busy}"));
        let waiters = "SELECT FROM pg_locks WHERE NOT granted";
        wait_until("it reads or waits", || next.is_answered() || !observer.run(waiters).is_empty());
        readers[0].run("COMMIT");
        next.wait().unwrap();
        readers.swap(0, 1);
        migration.is_answered()
    });
    migration.wait().unwrap();
}
