//! Stories of mended bugs, told one statement to a message so that a lane takes them.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use interlock_tests::requests::{Sync, pipeline};
use interlock_tests::{Group, Mode, Raw, Session, eventually, wait_until};

use super::row_locks::blocked;
use super::yielding::NO_YIELDING;

pub fn start(members: u64, settings: &[&str]) -> Group {
    let settings = [&["clients.loops=1", "clients.shared_lane=true"], settings].concat();
    Group::found_in(Mode::Default, members, &settings, &[])
}

/// Tells a story, which must always hold, until it says that a lane took part. A lane may turn any
/// statement away, and then stays away from its like. So each round has a table with a new name.
pub fn tell(group: &Group, rows: u32, story: impl Fn(&str) -> bool) {
    static ROUNDS: AtomicU32 = AtomicU32::new(0);
    wait_until("it has happened in a lane", || {
        let table = format!("seat_{}", ROUNDS.fetch_add(1, Relaxed));
        eventually(|| {
            group.try_session(group.leader())?.try_run(&format!(
                "CREATE TABLE {table} (id int PRIMARY KEY, n int);
                 INSERT INTO {table} SELECT generate_series(1, {rows}), 0"
            ))
        });
        story(&table)
    });
}

/// Begins a block with this statement, and returns whether a lane has run it.
pub fn begin(group: &Group, member: u64, session: &Session, begin: &str, sql: &str) -> bool {
    // A text enters a lane only if it has just been seen.
    ["BEGIN", sql, "ROLLBACK", begin].into_iter().for_each(|it| drop(session.run(it)));
    let before = lane_statements(group, member);
    session.run(sql);
    lane_statements(group, member) > before
}

pub fn lane_statements(group: &Group, member: u64) -> u64 {
    group.status(member).gateway.lane_statements
}

pub fn fallbacks(group: &Group, member: u64) -> u64 {
    group.status(member).gateway.lane_fallbacks.values().sum()
}

#[test]
fn a_rival_waits_for_a_folded_lock() {
    let group = start(2, &["replication.threshold_halvings=8"]);
    let (load, bob) = (group.session(1), group.session(2));
    bob.run("SET lock_timeout = '1s'");
    tell(&group, 0, |seat| {
        let entered = begin(&group, 2, &bob, "BEGIN", &format!("SELECT FROM {seat} WHERE id = 0"));
        load.run(&format!("BEGIN; INSERT INTO {seat} SELECT generate_series(1, 1100)"));
        let before = fallbacks(&group, 2);
        bob.fails(&format!("INSERT INTO {seat} VALUES (1100)"), "55P03");
        bob.run("ROLLBACK");
        load.run("COMMIT");
        entered && fallbacks(&group, 2) == before
    });
}

#[test]
fn a_rename_hides_no_locker() {
    let group = start(2, &[]);
    group.run("CREATE TABLE train (id int PRIMARY KEY, n int); INSERT INTO train VALUES (1, 0)");
    let (ann, bob) = (group.session(1), group.session(2));
    tell(&group, 1, |seat| {
        let lock = format!("SELECT n FROM {seat} WHERE id = 1 FOR UPDATE");
        let entered = begin(&group, 1, &ann, "BEGIN", &lock);
        bob.run("BEGIN; TABLE train");
        let before = fallbacks(&group, 1);
        ann.run("UPDATE train SET n = n + 1 WHERE id = 1");
        ann.run("COMMIT");
        let stayed = fallbacks(&group, 1) == before;
        ann.run(&format!("ALTER TABLE {seat} RENAME TO old_{seat}"));
        bob.fails(&format!("UPDATE old_{seat} SET n = 1 WHERE id = 1; COMMIT"), "40001");
        bob.run("ROLLBACK");
        entered && stayed
    });
}

#[test]
fn a_writer_that_was_cut_off_passes_no_table_lock() {
    let group = start(3, &[]);
    tell(&group, 0, |seat| {
        let (member, leader) = (group.follower(), group.leader());
        let ann = group.optimistic(member);
        let entered =
            begin(&group, member, &ann, "BEGIN", &format!("INSERT INTO {seat} VALUES (2)"));
        group.partition(&[member]);
        let export = format!("BEGIN; LOCK {seat} IN SHARE MODE; TABLE {seat}; ROLLBACK");
        eventually(|| group.try_session(leader)?.try_run(&export));
        group.heal();
        eventually(|| group.try_session(member)?.try_run("SELECT pg_advisory_xact_lock(1)"));
        ann.fails("COMMIT", "40001");
        entered
    });
}

#[test]
fn a_bulk_update_waits_for_an_optimistic_row_lock() {
    let group = start(2, &["replication.threshold_halvings=8"]);
    let (bulk, holder) = (group.session(1), group.optimistic(2));
    tell(&group, 40, |seat| {
        let lock = format!("SELECT FROM {seat} WHERE id = 40 FOR UPDATE");
        let entered = begin(&group, 2, &holder, "BEGIN", &lock);
        let update = format!("BEGIN; SET LOCAL lock_timeout = '1s'; UPDATE {seat} SET n = 1");
        bulk.fails(&update, "55P03");
        [&holder, &bulk].into_iter().for_each(|it| drop(it.run("ROLLBACK")));
        entered
    });
}

#[test]
fn a_commit_of_knex_outlasts_the_loss_of_its_locks() {
    let group = start(3, &[]);
    tell(&group, 1, |seat| {
        let (member, leader) = (group.follower(), group.leader());
        let (knex, observer) = (group.session(member), group.superuser(leader));
        let sale = format!("UPDATE {seat} SET n = 1 WHERE id = 1");
        let entered = begin(&group, member, &knex, "BEGIN;", &sale);
        group.partition(&[member]);
        wait_until("its locks are gone", || {
            observer.try_run("SELECT count(*) FROM interlock.locks").is_ok_and(|it| it == ["0"])
        });
        let commit = knex.send("COMMIT;");
        group.heal();
        commit.wait().unwrap();
        entered
    });
}

#[test]
fn an_optimistic_waiter_misses_no_sale() {
    let group = start(2, &[]);
    group.run("CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train VALUES (1)");
    let (keeper, ann, bob) = (group.session(1), group.session(1), group.optimistic(2));
    tell(&group, 0, |seat| {
        let entered = begin(&group, 2, &bob, "BEGIN", &format!("SELECT FROM {seat} WHERE id = 0"));
        let (lock, before) = ("SELECT FROM train FOR UPDATE", fallbacks(&group, 2));
        keeper.run(&format!("BEGIN; {lock}"));
        let waiting = blocked(&group, &bob, lock);
        let has_waited_in_lane = entered && fallbacks(&group, 2) == before;
        ann.run(&format!("INSERT INTO {seat} SELECT count(*) FROM {seat}"));
        keeper.run("ROLLBACK");
        assert_eq!(waiting.wait().unwrap_err().code, "40001");
        bob.run("ROLLBACK");
        has_waited_in_lane
    });
}

#[test]
fn a_later_statement_of_a_pipeline_is_synchronized() {
    let group = start(3, &[]);
    let (slow, leader) = (group.follower(), group.leader());
    let (writer, keeper) = (group.session(leader), group.session(leader));
    group.run("CREATE TABLE gate (id int PRIMARY KEY, n int); INSERT INTO gate VALUES (1, 0)");
    group.slow(slow, 10);
    tell(&group, 1, |seat| {
        let mut reader = Raw::connect(&group.url(slow));
        let pass = format!("UPDATE gate AS for_{seat} SET n = n + 1 WHERE id = 1");
        let read = format!("SELECT n FROM {seat} WHERE id = 1");
        let requests = [pipeline(&[&pass, &read]), vec![Sync]].concat();
        reader.exchange(&requests);
        let before = lane_statements(&group, slow);
        for sales in 1..=12 {
            keeper.run("BEGIN; SELECT FROM gate FOR UPDATE");
            reader.send(&requests);
            wait_until("it waits at the gate", || {
                writer.number("SELECT count(*) FROM interlock.locks WHERE NOT granted") > 0
            });
            writer.run(&format!("UPDATE {seat} SET n = n + 1 WHERE id = 1"));
            keeper.run("ROLLBACK");
            let replies = reader.replies_through("Z");
            assert!(replies.contains(&format!("D:{sales},")), "{replies}");
        }
        lane_statements(&group, slow) > before
    });
}

/// No commit can be placed between the two, since a lane that is held up loses its statements.
#[test]
fn each_statement_of_a_pipeline_passes_a_barrier_of_its_own() {
    let group = start(1, &["clients.force_lanes=true"]);
    let barriers = || -> u64 {
        let stages = group.status(1).gateway.latency.into_iter();
        stages.filter(|it| it.0.name() == "barrier").flat_map(|it| it.1.counts).sum()
    };
    tell(&group, 1, |seat| {
        let mut reader = Raw::connect(&group.url(1));
        let read = format!("SELECT n FROM {seat} WHERE id = 1");
        let before = (lane_statements(&group, 1), barriers());
        reader.exchange(&[pipeline(&[&read, &read, &read]), vec![Sync]].concat());
        let has_run_in_lane = lane_statements(&group, 1) == before.0 + 3;
        assert!(!has_run_in_lane || barriers() == before.1 + 3);
        has_run_in_lane
    });
}

#[test]
fn a_session_that_does_not_yield_to_locks_overtakes_their_holder() {
    let group = start(1, &["clients.force_lanes=true", NO_YIELDING]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0)");
    let (holder, writer) = (group.session(1), group.optimistic(1));
    let other = group.session(1);
    wait_until("lanes serve", || {
        other.run("SELECT n FROM seat WHERE id = 1");
        lane_statements(&group, 1) > 0
    });
    holder.run("BEGIN");
    holder.run("SELECT FROM seat WHERE id = 1 FOR UPDATE");
    writer.run("BEGIN");
    writer.run("UPDATE seat SET n = 1 WHERE id = 1");
    writer.run("COMMIT");
}
