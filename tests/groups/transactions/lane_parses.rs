//! Named statements that a lane prepares. It does so while backends are scarce, or lanes are forced.

use interlock_tests::requests::{EXECUTE, Sync, bind, describe, parse};
use interlock_tests::{Group, Raw, wait_until};

use super::lane::{READ, SELL, begin_in_lane, buyer, start_with};

fn start() -> (Group, Raw) {
    let group = start_with(&["clients.force_lanes=true"]);
    let client = Raw::connect(&group.url(1));
    (group, client)
}

/// The replies to a Parse and a Describe, byte for byte.
fn prepare(client: &mut Raw, name: &str, sql: &str) -> Vec<(u8, Vec<u8>)> {
    client.send(&[parse(name, sql), describe(name), Sync]);
    std::iter::from_fn(|| client.message().filter(|it| it.0 != b'Z')).collect()
}

/// Prepares `sql` within a sale, until that has stayed in its lane. Returns the statement's name and the replies.
fn prepare_in_lane(group: &Group, client: &mut Raw, sql: &str) -> (String, Vec<(u8, Vec<u8>)>) {
    let mut last = Default::default();
    wait_until("the lane prepares it", || {
        client.query("ROLLBACK");
        begin_in_lane(group, client, SELL);
        let (name, before) = (rand::random::<u64>().to_string(), group.status(1).gateway);
        let replies = prepare(client, &name, sql);
        last = (name, replies);
        group.status(1).gateway.lane_fallbacks == before.lane_fallbacks
    });
    last
}

#[test]
fn a_lane_describes_a_statement_as_a_backend_does_also_after_a_schema_change() {
    let ((group, mut client), mut other) = (start(), None);
    for change in ["ADD price int", "ALTER price TYPE numeric(6, 2)"] {
        group.run(&format!("ALTER TABLE seat {change}"));
        let other = other.get_or_insert_with(|| Raw::connect(&group.url(1)));
        other.query("BEGIN READ WRITE");
        for sql in
            ["SELECT *, $2 FROM seat WHERE id = $1", "UPDATE seat SET price = $1 WHERE id = 3"]
        {
            let expected = prepare(other, &rand::random::<u64>().to_string(), sql);
            assert_eq!(prepare_in_lane(&group, &mut client, sql).1, expected);
        }
        [&mut client, other].into_iter().for_each(|it| drop(it.query("ROLLBACK")));
    }
}

#[test]
fn a_statement_that_a_lane_has_prepared_runs_there_and_in_a_backend() {
    let (group, mut client) = start();
    let (name, _) = prepare_in_lane(&group, &mut client, READ);
    for next in ["SAVEPOINT s", "COMMIT"] {
        assert_eq!(client.exchange(&[bind(&name), EXECUTE, Sync]), "2, D:, C:SELECT 1, Z:T");
        client.query(next);
    }
    assert_eq!(buyer(&group), "ann");
}

#[test]
fn a_parse_that_fails_gets_postgresqls_error_and_fails_its_block() {
    let (group, mut client) = start();
    for (sql, error) in [(READ, "E:42P05, Z:E"), ("SELECT nothing FROM seat", "E:42703, Z:E")] {
        let (name, _) = prepare_in_lane(&group, &mut client, READ);
        let name = if sql == READ { &name } else { "new" };
        assert_eq!(client.exchange(&[parse(name, sql), Sync]), error);
    }
    assert!(client.query("COMMIT").contains("ROLLBACK"));
    assert_eq!(buyer(&group), "");
}
