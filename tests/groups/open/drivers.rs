//! Open bugs: clients that do not expect a commit to fail. The libraries themselves do not run here.
//! Each test sends what its library sends, and treats the replies as that library does.

use std::collections::VecDeque;

use interlock_tests::requests::*;
use interlock_tests::{Group, Plain, Raw, expect_open};

use crate::clients::losers::{TAKE_SEAT, box_office, lose_the_seat};

/// Takes the seat in a block, of which no statement fails, and loses it.
fn doomed(group: &Group) -> Raw {
    let mut client = Raw::connect(&group.url(1));
    client.query("BEGIN");
    assert_eq!(client.query(TAKE_SEAT), "C:UPDATE 1, Z:T");
    lose_the_seat(group);
    client
}

#[test]
fn knex_confirms_only_what_has_committed() {
    let group = box_office();
    // It confirms the sale once `COMMIT` has any answer.
    doomed(&group).query("COMMIT;");
    let is_stored = group.synchronized(1).value("SELECT buyer FROM seat") == "ann";
    expect_open("knex-confirms-a-lost-commit", !is_stored);
}

#[test]
fn prisma_6_has_connections_left_after_ten_conflicts() {
    const POOL_SIZE: usize = 10;
    let group = box_office();
    // It gives a connection back only if `COMMIT` succeeds.
    let kept = (0..POOL_SIZE).filter(|_| doomed(&group).query("COMMIT").starts_with("E:"));
    expect_open("prisma-6-runs-out-of-connections", kept.count() == POOL_SIZE);
}

#[test]
fn psycopg_that_prepares_nothing_keeps_in_step_after_a_conflict() {
    let group = box_office();
    let mut client = Raw::connect(&group.url(1));
    client.send(&[pipeline(&[TAKE_SEAT]), vec![Flush]].concat());
    client.replies_through("C");
    lose_the_seat(&group);

    // It takes one result for each request, and gives the others to the requests that follow.
    let replies = client.exchange(&[Sync]);
    let mut results: VecDeque<_> = replies.split(", ").collect();
    assert_eq!(results.pop_front(), Some("E:40001"));
    expect_open("psycopg-gets-out-of-step", results == ["Z:I"]);
}

#[test]
fn a_conflict_at_a_chain_stores_no_part_of_the_next_transaction() {
    let (group, plain) = (box_office(), Plain::start());
    // The client does not stop at an error, and rolls the second transaction back.
    let stores_part = |mut client: Raw| {
        client.query("COMMIT AND CHAIN");
        client.query("INSERT INTO booking VALUES (1)");
        client.query("ROLLBACK");
        client.query("SELECT count(*) FROM booking").contains("D:1")
    };

    // So it is in PostgreSQL whenever that `COMMIT` fails, but a rival does not make it fail there.
    let mut client = Raw::connect(&plain.url);
    client.query("CREATE TABLE booking (seat int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
    client.query("BEGIN; INSERT INTO booking VALUES (2), (2)");
    assert!(stores_part(client));

    expect_open("lost-chain-begins-no-block", stores_part(doomed(&group)));
}
