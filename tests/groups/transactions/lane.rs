//! Transactions that begin in a shared lane, and those that leave it halfway.

use interlock_tests::requests::{self, pipeline};
use interlock_tests::{Group, Mode, Raw, wait_until};

const READ: &str = "SELECT buyer FROM seat WHERE id = 2";
const SELL: &str = "UPDATE seat SET buyer = buyer || 'ann' WHERE id = 1";

/// A group, and a client whose lane is open.
fn start() -> (Group, Raw) {
    let settings = ["clients.shared_lane=true", "clients.loops=1"];
    let group = Group::found_in(Mode::Optimistic, 1, &settings, &[]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer text)");
    group.run("INSERT INTO seat SELECT generate_series(1, 2000), ''");
    let mut client = Raw::connect(&group.url(1));
    begin_in_lane(&group, &mut client, READ);
    client.query("COMMIT");
    (group, client)
}

/// A lane may turn any statement away, so this tries until one has run there.
fn begin_in_lane(group: &Group, client: &mut Raw, sql: &str) {
    wait_until("a statement runs in the lane", || {
        let before = group.status(1).gateway.lane_statements;
        client.query("BEGIN");
        run(client, sql);
        let has_entered = group.status(1).gateway.lane_statements > before;
        if !has_entered {
            client.query("ROLLBACK");
        }
        has_entered
    });
}

fn run(client: &mut Raw, sql: &str) -> String {
    client.exchange(&[pipeline(&[sql]), vec![requests::Sync]].concat())
}

fn buyer(group: &Group) -> String {
    group.synchronized(1).value("SELECT buyer FROM seat WHERE id = 1")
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
    let seen = client.query("SELECT '<' || string_agg(buyer, '') || '>' FROM seat");
    assert!(seen.contains("<ann>"), "{seen}");
    assert_eq!(group.status(1).gateway.lane_fallbacks["message"], 1);
    assert!(client.query("COMMIT").contains("COMMIT"));
    assert_eq!(buyer(&group), "ann");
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
