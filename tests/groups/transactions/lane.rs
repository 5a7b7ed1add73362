//! Transactions that begin in a shared lane, and those that leave it halfway.

use interlock_tests::requests::{self, pipeline};
use interlock_tests::{Group, Mode, Raw, Stopped, wait_until};

pub const READ: &str = "SELECT buyer FROM seat WHERE id = 2";
pub const SELL: &str = "UPDATE seat SET buyer = buyer || 'ann' WHERE id = 1";

/// No lane admits this.
pub const REPORT: &str = "SELECT '<' || string_agg(buyer, '') || '>', pg_sleep(0) FROM seat";

pub fn start_with(settings: &[&str]) -> Group {
    let group =
        Group::found_in(Mode::Optimistic, 1, &[&["clients.loops=1"], settings].concat(), &[]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer text)");
    group.run("INSERT INTO seat SELECT generate_series(1, 2000), ''");
    group
}

fn start() -> (Group, Raw) {
    let group = start_with(&["clients.shared_lane=true"]);
    let client = Raw::connect(&group.url(1));
    (group, client)
}

pub fn lane_statements(group: &Group) -> u64 {
    group.status(1).gateway.lane_statements
}

fn fallbacks(group: &Group, reason: &str) -> u64 {
    group.status(1).gateway.lane_fallbacks.get(reason).copied().unwrap_or(0)
}

/// A lane may turn any statement away, so this tries until one has run there.
pub fn begin_in_lane(group: &Group, client: &mut Raw, sql: &str) {
    wait_until("a statement runs in the lane", || {
        let before = lane_statements(group);
        client.query("BEGIN");
        run(client, sql);
        let has_entered = lane_statements(group) > before;
        if !has_entered {
            client.query("ROLLBACK");
        }
        has_entered
    });
}

pub fn run(client: &mut Raw, sql: &str) -> String {
    client.exchange(&[pipeline(&[sql]), vec![requests::Sync]].concat())
}

pub fn buyer(group: &Group) -> String {
    group.synchronized(1).value("SELECT buyer FROM seat WHERE id = 1; COMMIT")
}

/// The process of the lane that serves the only transaction.
fn lane_process(group: &Group) -> i64 {
    group.backdoor(1).number(
        "SELECT pid FROM pg_stat_activity WHERE state LIKE 'fastpath%' AND backend_xmin IS NOT NULL",
    )
}

#[test]
fn a_statement_that_draws_in_a_frozen_lane_keeps_its_timeout() {
    const DRAW: &str = "SELECT nextval('number')";
    let (group, mut client) = start();
    group.run("CREATE SEQUENCE number");
    client.query("SET statement_timeout = '1s'");
    // A lane may turn any statement away, and on a slow machine any may time out.
    wait_until("the draw was sent to the frozen lane", || {
        client.query("ROLLBACK");
        begin_in_lane(&group, &mut client, DRAW);
        let _stuck = Stopped::new([lane_process(&group)]);
        run(&mut client, DRAW) == "E:57014, Z:E"
    });
    client.query("ROLLBACK");
    begin_in_lane(&group, &mut client, DRAW);
}

#[test]
fn lanes_are_on_by_default_and_take_a_text_that_is_seen_once_only_if_forced() {
    for is_forced in [false, true] {
        let group = start_with(&[&format!("clients.force_lanes={is_forced}")]);
        let (mut client, mut id) = (Raw::connect(&group.url(1)), 0);
        let before = lane_statements(&group);
        let mut read_another = || {
            id += 1;
            client.query(&format!("SELECT buyer FROM seat WHERE id = {id}"));
            lane_statements(&group) > before
        };
        if is_forced {
            wait_until("a new text runs in the lane", read_another);
        } else {
            assert!(!(0..20).any(|_| read_another()));
            begin_in_lane(&group, &mut client, READ);
        }
    }
}

#[test]
fn a_buffered_write_takes_effect_only_at_its_commit() {
    let (group, mut client) = start();
    for (ending, expected) in [("ROLLBACK", ""), ("COMMIT", "ann")] {
        begin_in_lane(&group, &mut client, SELL);
        let fallbacks = group.status(1).gateway.lane_fallbacks;
        assert_eq!(buyer(&group), "");
        let replies = run(&mut client, ending);
        assert!(replies.contains(ending) && replies.ends_with("Z:I"), "{replies}");
        assert_eq!(buyer(&group), expected);
        assert_eq!(group.status(1).gateway.lane_fallbacks, fallbacks);
    }
}

#[test]
fn a_buffered_write_loses_to_an_earlier_commit() {
    let (group, mut client) = start();
    begin_in_lane(&group, &mut client, SELL);
    group.run("UPDATE seat SET buyer = 'bob' WHERE id = 1");
    assert!(client.query("COMMIT").contains("40001"));
    assert_eq!(buyer(&group), "bob");
}

#[test]
fn a_transaction_that_falls_back_keeps_its_snapshot_and_writes_once() {
    let (group, mut client) = start();
    begin_in_lane(&group, &mut client, SELL);
    group.run("UPDATE seat SET buyer = 'bob' WHERE id = 2");
    assert_eq!(client.query("SAVEPOINT s"), "C:SAVEPOINT, Z:T");
    assert_eq!(fallbacks(&group, "message"), 1);
    let seen = client.query(REPORT);
    assert!(seen.contains("<ann>"), "{seen}");
    assert!(client.query("COMMIT").contains("COMMIT"));
    assert_eq!(buyer(&group), "ann");
}

#[test]
fn an_insert_that_was_overtaken_in_a_lane_is_a_conflict_when_it_falls_back() {
    let (group, mut client) = start();
    begin_in_lane(&group, &mut client, "INSERT INTO seat VALUES (0, 'ann')");
    group.run("INSERT INTO seat VALUES (0, 'bob')");
    assert_eq!(client.query(REPORT), "E:40001, Z:E");
}

#[test]
fn an_error_in_a_lane_is_postgresqls_own_and_fails_the_block() {
    let (group, mut client) = start();
    begin_in_lane(&group, &mut client, SELL);
    let replies = run(&mut client, "INSERT INTO seat VALUES (2, 'cy')");
    assert!(replies.contains("23505"), "{replies}");
    assert!(client.query("COMMIT").contains("ROLLBACK"));
    assert_eq!(buyer(&group), "");
}

#[test]
fn a_lane_that_is_stuck_holds_up_nobody_and_serves_again_afterwards() {
    let (group, mut client) = start();
    let mut other = Raw::connect(&group.url(1));
    begin_in_lane(&group, &mut client, SELL);
    let stuck = Stopped::new([lane_process(&group)]);
    (0..3).for_each(|_| assert_eq!(run(&mut other, READ), "1, 2, D:, C:SELECT 1, Z:I"));
    assert_eq!(run(&mut client, READ), "1, 2, D:, C:SELECT 1, Z:T");
    assert!(fallbacks(&group, "lane_stalled") >= 2);
    drop(stuck);
    assert_eq!(client.query("COMMIT"), "C:COMMIT, Z:I");
    // The late answer must reach nobody.
    begin_in_lane(&group, &mut other, "SELECT id FROM seat WHERE id = 3");
    assert_eq!(
        run(&mut other, "SELECT buyer FROM seat WHERE id = 1"),
        "1, 2, D:ann, C:SELECT 1, Z:T"
    );
}

#[test]
fn a_lane_that_dies_fails_only_those_that_still_need_its_snapshot() {
    let (group, mut done) = start();
    let [mut unfinished, mut new] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    begin_in_lane(&group, &mut done, SELL);
    begin_in_lane(&group, &mut unfinished, READ);
    let end = format!("SELECT pg_terminate_backend({}, 60000)", lane_process(&group));
    assert_eq!(group.operator(1).value(&end), "t");
    (0..3).for_each(|_| assert_eq!(run(&mut new, READ), "1, 2, D:, C:SELECT 1, Z:I"));
    assert_eq!(done.query("COMMIT"), "C:COMMIT, Z:I");
    assert_eq!(buyer(&group), "ann");
    assert_eq!(run(&mut unfinished, READ), "E:40001, Z:E");
    unfinished.query("ROLLBACK");
    begin_in_lane(&group, &mut unfinished, READ);
}

#[test]
fn lanes_take_a_quarter_of_the_pool_at_most_and_their_transactions_none() {
    let group = start_with(&["clients.shared_lane=true", "clients.backends_max=8"]);
    let connect = |name| Raw::try_connect(&group.url(1), &[("work_mem", name)]).unwrap();
    let mut clients: Vec<_> = ["1MB", "2MB"].repeat(10).into_iter().map(connect).collect();
    clients.iter_mut().for_each(|it| begin_in_lane(&group, it, READ));
    let (mut other, before) = (connect("3MB"), lane_statements(&group));
    (0..100).for_each(|_| assert_eq!(run(&mut other, READ), "1, 2, D:, C:SELECT 1, Z:I"));
    assert_eq!(lane_statements(&group), before);
    wait_until("all are counted", || {
        let pool = group.status(1).gateway.pool;
        (pool.lanes, pool.in_lanes) == (2, 20) && pool.backends <= 8
    });
}

#[test]
fn work_that_always_falls_back_stops_asking_the_lane() {
    let group = start_with(&["clients.force_lanes=false"]);
    let mut client = Raw::connect(&group.url(1));
    begin_in_lane(&group, &mut client, READ);
    client.query("COMMIT");
    let before = lane_statements(&group);
    for sql in ["BEGIN", READ, "SELECT pg_sleep(0)", "COMMIT"].repeat(500) {
        assert!(!run(&mut client, sql).contains("E:"));
    }
    assert!(lane_statements(&group) - before < 15);
    begin_in_lane(&group, &mut client, SELL);
}

#[test]
fn a_lane_in_use_holds_up_neither_a_new_index_nor_vacuum() {
    let (group, mut client) = start();
    begin_in_lane(&group, &mut client, READ);
    let (builder, observer) = (group.session(1), group.backdoor(1));
    let build = builder.send("CREATE INDEX CONCURRENTLY ON seat (buyer)");
    client.query("COMMIT");
    wait_until("the index is built", || !run(&mut client, READ).is_empty() && build.is_answered());
    build.wait().unwrap();
    let holders =
        "SELECT FROM pg_stat_activity WHERE state LIKE 'fastpath%' AND backend_xmin IS NOT NULL";
    wait_until("no snapshot is left", || observer.run(holders).is_empty());
}

#[test]
fn a_portal_that_has_returned_its_rows_outlives_the_lane_and_ends_with_its_block() {
    use interlock_wire::frontend::{Request, Target};
    use requests::{EXECUTE, Sync, parse};
    let (group, mut client) = start();
    let again = [Request::Describe(Target::Portal(b"")), EXECUTE, Sync];
    begin_in_lane(&group, &mut client, READ);
    // No lane prepares a named statement.
    let leaving = [&[parse("late", "SELECT 1")], &again[..]].concat();
    assert_eq!(client.exchange(&leaving), "1, T:buyer, C:SELECT 0, Z:T");
    assert_eq!(client.exchange(&again), "T:buyer, C:SELECT 0, Z:T");
    assert_eq!(client.exchange(&[parse("bad", "SELECT nothing"), Sync]), "E:42703, Z:E");
    assert_eq!(client.exchange(&again), "E:25P02, Z:E");
    client.query("ROLLBACK");
    assert_eq!(client.exchange(&again), "E:34000, Z:I");
}

/// pgbench prepares each statement when it first needs it, and takes no error there.
#[test]
fn the_loss_of_a_transaction_that_leaves_its_lane_to_prepare_waits_for_its_next_statement() {
    use requests::{EXECUTE, Sync, bind, parse};
    let (group, mut client) = start();
    begin_in_lane(&group, &mut client, SELL);
    group.run("UPDATE seat SET buyer = 'bob' WHERE id = 1");
    assert_eq!(client.exchange(&[parse("late", READ), Sync]), "1, Z:T");
    assert_eq!(client.exchange(&[bind("late"), EXECUTE, Sync]), "E:40001, Z:E");
    client.query("ROLLBACK");
    assert_eq!(client.exchange(&[bind("late"), EXECUTE, Sync]), "2, D:, C:SELECT 1, Z:I");
}
