//! With `interlock.locking` on, a strong table lock waits and is waited for on every member.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use interlock_tests::{Group, Stopped, wait_until};

use super::{begin, client};

fn start(members: u64) -> Group {
    prepare(Group::start(members))
}

fn prepare(group: Group) -> Group {
    group.wait_until_acquainted();
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0), (2, 0);
         CREATE TABLE ticket (id serial PRIMARY KEY, train int REFERENCES train)",
    );
    group.run("ALTER DATABASE interlock SET interlock.locking = on");
    group
}

fn wait_for_lock_waits(group: &Group, member: u64, count: i64) {
    let watcher = group.superuser(member);
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation'";
    wait_until(&format!("{count} wait on member {member}"), || watcher.number(query) == count);
}

#[test]
fn a_change_waits_for_open_transactions_on_every_member_and_later_ones_wait_for_it() {
    let group = start(2);
    for (round, (here, there)) in [(1, 2), (2, 1)].into_iter().enumerate() {
        let writer = begin(&group, there, "INSERT INTO ticket (train) VALUES (1)");
        let reader = begin(&group, here, "TABLE ticket");
        let changer = begin(&group, 1, "SELECT");
        let change = changer.send(&format!("ALTER TABLE ticket ADD c{round} int DEFAULT 7"));
        group.members().into_iter().for_each(|member| wait_for_lock_waits(&group, member, 1));
        let late = client(&group, 2);
        let sale = late.send(&format!("INSERT INTO ticket (train) VALUES (2) RETURNING c{round}"));
        wait_for_lock_waits(&group, 2, 2);

        // Its commit is applied on both members, though the change is queued there.
        writer.run("COMMIT");
        reader.run("INSERT INTO ticket (train) VALUES (1); COMMIT");
        change.wait().unwrap();
        assert_eq!(changer.number("SELECT count(*) FROM ticket"), 3 * round as i64 + 2);
        changer.run("COMMIT");
        assert_eq!(sale.wait().unwrap(), ["7"]);
    }
    group.assert_identical();
}

#[test]
fn whoever_waited_for_a_table_lock_sees_what_its_holder_wrote() {
    let group = start(2);
    let holder = begin(&group, 1, "LOCK train IN SHARE MODE; LOCK train IN EXCLUSIVE MODE");
    let writers = [1, 2].map(|member| client(&group, member));
    let sales = writers.each_ref().map(|it| it.send("UPDATE train SET sold = sold + 1"));
    group.members().into_iter().for_each(|member| wait_for_lock_waits(&group, member, 1));
    holder.run("INSERT INTO train VALUES (3, 0); COMMIT");
    sales.into_iter().for_each(|sale| drop(sale.wait().unwrap()));
    assert_eq!(holder.run("SELECT sold FROM train"), ["2", "2", "2"]);
}

#[test]
fn a_change_waits_for_a_load_that_is_on_its_way_and_a_copy_waits_for_the_change() {
    let group = start(2);
    let loader =
        begin(&group, 2, "INSERT INTO ticket (train) SELECT 1 FROM generate_series(1, 30000)");
    let changer = begin(&group, 1, "SELECT");
    let change = changer.send("ALTER TABLE ticket ADD note text");
    wait_for_lock_waits(&group, 2, 1);
    loader.run("COMMIT");
    change.wait().unwrap();
    assert_eq!(changer.number("SELECT count(*) FROM ticket"), 30000);

    let copier = group.superuser(2);
    copier.run("SET interlock.retries = 0");
    let copy = copier.send("COPY ticket (train) FROM PROGRAM 'echo 2'");
    wait_for_lock_waits(&group, 2, 1);
    changer.run("COMMIT");
    copy.wait().unwrap();
}

#[test]
fn dropping_a_partition_locks_its_parent_first() {
    let group = start(2);
    group.run(
        "CREATE TABLE old (day int); CREATE TABLE sale (day int) PARTITION BY LIST (day);
         ALTER TABLE sale ATTACH PARTITION old FOR VALUES IN (1)",
    );
    let (reader, dropper) =
        (begin(&group, 2, "LOCK ONLY sale IN ACCESS SHARE MODE"), client(&group, 1));
    let dropped = dropper.send("DROP TABLE old");
    wait_for_lock_waits(&group, 2, 1);
    reader.run("INSERT INTO sale VALUES (1); COMMIT");
    dropped.wait().unwrap();
}

/// With eight transactions' locks on every member, there is no room for another gate.
#[test]
fn a_change_without_a_gate_queues_on_its_own_member() {
    let group = start(2);
    let hold = |n| {
        group.run(&format!("CREATE TABLE t{n} ()"));
        begin(&group, 2, &format!("LOCK t{n}"))
    };
    let _holders: Vec<_> = (0..8).map(hold).collect();
    let (reader, changer) =
        (begin(&group, 1, "SELECT FROM train FOR KEY SHARE"), client(&group, 1));
    let change = changer.send("ALTER TABLE train ADD name text");
    wait_for_lock_waits(&group, 1, 1);
    reader.run("TABLE train; ROLLBACK");
    change.wait().unwrap();
}

#[test]
fn a_lock_that_is_refused_or_rolled_back_stops_nobody() {
    let group = start(2);
    let (writer, locker) = (
        begin(&group, 2, "UPDATE train SET sold = 1"),
        begin(&group, 1, "LOCK ticket; SAVEPOINT a"),
    );
    for lock in ["LOCK train NOWAIT", "SET LOCAL lock_timeout = 100; LOCK train"] {
        locker.fails(lock, "55P03");
        locker.run("ROLLBACK TO a");
        client(&group, 2).run("TABLE train");
    }
    writer.run("COMMIT");
    locker.run("LOCK train; ROLLBACK TO a");
    writer.run("UPDATE train SET sold = 2");
    writer.fails("SET lock_timeout = 100; TABLE ticket", "55P03");
    locker.run("ROLLBACK");
    client(&group, 2).run("TABLE ticket");
}

/// PostgreSQL moves such a waiter ahead of the schema change in the table's queue.
#[test]
fn a_waiter_behind_a_change_goes_first_if_the_change_waits_for_it() {
    let group = start(2);
    for (round, member) in [1, 2].into_iter().enumerate() {
        let first = begin(&group, 2, "TABLE ticket");
        let second = begin(&group, member, "UPDATE train SET sold = sold + 1");
        let changer = client(&group, 1);
        let change = changer.send(&format!("ALTER TABLE ticket ADD c{round} int"));
        wait_for_lock_waits(&group, 2, 1);
        let update = first.send("UPDATE train SET sold = sold + 1; COMMIT");
        second.run("INSERT INTO ticket (train) VALUES (1); COMMIT");
        update.wait().unwrap();
        change.wait().unwrap();
    }
}

#[test]
fn a_deadlock_of_a_change_with_a_writer_on_another_member_is_found() {
    let group = start(2);
    let changer = begin(&group, 1, "ALTER TABLE ticket ADD note text");
    let seller = begin(&group, 2, "UPDATE train SET sold = 1");
    let sale = seller.send("INSERT INTO ticket (train) VALUES (1); COMMIT");
    wait_for_lock_waits(&group, 2, 1);
    changer.fails("ALTER TABLE train ADD note text", "40P01");
    sale.wait().unwrap();

    // Here the seller waits for a row, and so is the victim.
    changer.run("ROLLBACK; BEGIN; UPDATE train SET sold = 2");
    seller.run("BEGIN; TABLE ticket");
    let change = changer.send("ALTER TABLE ticket ADD note text; COMMIT");
    seller.fails("UPDATE train SET sold = 3", "40P01");
    change.wait().unwrap();
}

#[test]
fn the_locks_of_a_member_that_dies_fall_and_it_is_not_waited_for() {
    let group = start(3);
    let _holder = begin(&group, 3, "LOCK ticket; UPDATE train SET sold = 1");
    let (seller, changer) = (client(&group, 2), client(&group, 1));
    let read = seller.send("TABLE ticket");
    wait_for_lock_waits(&group, 2, 1);
    let change = changer.send("BEGIN; LOCK train");
    wait_for_lock_waits(&group, 3, 1);
    group.kill(3);
    read.wait().unwrap();
    change.wait().unwrap();
}

/// Member 3 reads both transactions' commands before it has applied the first one's.
#[test]
fn a_member_that_is_behind_commits_a_change_beside_the_next_ones_locks() {
    let group = prepare(Group::start_with(3, &["replication.staleness_max_ms=600000"]));
    let slow = group.superuser(3);
    group.run("CREATE TABLE note (n int)");
    group.slow(3, 1);
    let changer = client(&group, 1);
    (0..60).for_each(|_| drop(changer.run("INSERT INTO note VALUES (1)")));
    changer.run("ALTER TABLE train ADD name text");
    changer.run("BEGIN; ALTER TABLE train ADD seats int");
    group.slow(3, 0);
    slow.run("SET interlock.consistency = synchronized");
    slow.run("TABLE note");
    changer.run("COMMIT");
    group.assert_identical();
}

#[test]
fn a_frozen_member_is_not_waited_for() {
    let group = start(3);
    let _reader = begin(&group, 3, "TABLE train");
    let changer = client(&group, 1);
    let change = changer.send("ALTER TABLE train ADD name text");
    wait_for_lock_waits(&group, 3, 1);
    group.pause(3);
    change.wait().unwrap();
    group.resume(3);
    group.assert_identical();
}

/// Nothing commits meanwhile, so that member falls behind by no position.
#[test]
fn a_member_whose_postgres_is_frozen_steps_aside_for_a_change() {
    let group = start(3);
    let changer = begin(&group, 1, "ALTER TABLE train ADD name text");
    let postmaster = "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)";
    let postmaster = group.operator(3).number(postmaster);
    let frozen = (Stopped::appliers(&group, &[3]), Stopped::new([postmaster]));
    changer.run("COMMIT");
    assert!(group.log(3).contains("now lagging: its PostgreSQL does not answer"));
    drop(frozen);
    group.assert_identical();
}

#[test]
fn sales_that_never_retry_go_on_through_a_migration() {
    let group = start(3);
    let (is_done, sold) = (AtomicBool::new(false), AtomicUsize::new(0));
    let sell = |member, train| {
        let seller = client(&group, member);
        while !is_done.load(Relaxed) {
            seller.run("BEGIN");
            seller.run(&format!("SELECT sold FROM train WHERE id = {train}"));
            seller.run(&format!("UPDATE train SET sold = sold + 1 WHERE id = {train}"));
            seller.run(&format!("INSERT INTO ticket (train) VALUES ({train})"));
            seller.run("COMMIT");
            sold.fetch_add(1, Relaxed);
        }
    };
    let migration = [
        "ALTER TABLE train ADD name text",
        "ALTER TABLE ticket ADD price int DEFAULT 3",
        "BEGIN; ALTER TABLE train ADD seats int; UPDATE train SET seats = 9; ALTER TABLE ticket ALTER price TYPE bigint; COMMIT",
        "CREATE INDEX ON ticket (train)",
        "CREATE INDEX CONCURRENTLY ON ticket (price)",
        "CREATE UNIQUE INDEX CONCURRENTLY ON ticket (id, price)",
        "REINDEX INDEX CONCURRENTLY ticket_pkey",
        "CREATE TABLE refund (ticket int REFERENCES ticket)",
        "ALTER SEQUENCE ticket_id_seq INCREMENT 2",
        "BEGIN; LOCK train; UPDATE train SET name = 'a'; COMMIT",
        "CREATE VIEW busy AS SELECT id FROM train",
        "CREATE OR REPLACE VIEW busy AS SELECT id, sold FROM train",
        "BEGIN; LOCK busy; UPDATE train SET name = 'b'; COMMIT",
        "VACUUM FULL train",
        "DROP TABLE refund",
    ];
    std::thread::scope(|scope| {
        let sellers = [(1, 1), (2, 1), (3, 1), (1, 2), (2, 2), (3, 2)]
            .map(|(member, train)| scope.spawn(move || sell(member, train)));
        let migrator = scope.spawn(|| {
            for (statement, member) in migration.into_iter().zip([1, 2, 3].into_iter().cycle()) {
                let before = sold.load(Relaxed);
                wait_until("sales go on", || sold.load(Relaxed) > before + 12);
                client(&group, member).run(statement);
            }
        });
        wait_until("the migration ends", || {
            migrator.is_finished() || sellers.iter().any(|it| it.is_finished())
        });
        is_done.store(true, Relaxed);
    });
    let counts = "SELECT (SELECT sum(sold) FROM train), (SELECT count(*) FROM ticket)";
    assert_eq!(client(&group, 1).run(counts), [format!("{0}|{0}", sold.into_inner())]);
    group.assert_identical();
}

#[test]
fn the_locks_of_a_member_whose_postgresql_hangs_fall_before_that_is_restarted() {
    let group = start(3);
    let holder = begin(&group, 3, "LOCK train; UPDATE train SET sold = 5");
    let postmaster = i64::from(group.status(3).postgres_pid.unwrap());
    let seller = client(&group, 2);
    let sale = seller.send("INSERT INTO train VALUES (3, 1)");
    wait_for_lock_waits(&group, 2, 1);
    let hung = Stopped::new([postmaster]);
    sale.wait().unwrap();
    seller.run("BEGIN; LOCK train; ROLLBACK");
    drop(hung);
    group.wait_online(&[3]);
    // A restart would have ended its session.
    holder.fails("COMMIT", "40001");
    group.assert_identical();
}
