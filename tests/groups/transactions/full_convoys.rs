//! Sales of which a convoy holds only a few. A line that is longer than that must not end their convoys.

use interlock_tests::{Group, wait_until};

use super::hot_rows::{assert_counted_once, crowd, unless_lost};

/// Sales that must have ridden in a row. Were every full convoy to shed a rider, that would be a dozen.
const RIDERS: u64 = 60;

const SALE: &str = "WITH sale AS (UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold)";

/// `sql` returns the count of sales, and perhaps spaces.
fn assert_all_ride(schema: &str, sql: &str) {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int, seats text); INSERT INTO train VALUES (1, 0);
         CREATE TABLE ticket (sale int, body text)",
    );
    group.superuser(1).run(schema);
    let client = |_, _, goes_on: &dyn Fn() -> bool| {
        let session = group.session(1);
        let sales = std::iter::from_fn(|| goes_on().then(|| unless_lost(session.try_run(sql))));
        sales.flatten().map(|rows| rows[0].trim().parse().unwrap()).collect()
    };
    let counts = crowd(client, || {
        let (mut alone, mut convoyed) = (0, 0);
        wait_until("all sales ride", || {
            let stats = group.status(1).gateway;
            if stats.commits - stats.convoyed != alone {
                (alone, convoyed) = (stats.commits - stats.convoyed, stats.convoyed);
            }
            stats.convoyed >= convoyed + RIDERS
        });
    });
    assert_counted_once(&group, counts);
}

#[test]
fn sales_with_large_tickets_all_ride() {
    let sale = "INSERT INTO ticket SELECT sold, repeat('x', 250000) FROM sale RETURNING sale";
    assert_all_ride("SELECT", &format!("{SALE} {sale}"));
}

#[test]
fn sales_of_many_rows_all_ride() {
    let tickets = "INSERT INTO ticket SELECT sold FROM sale, generate_series(1, 500)";
    assert_all_ride("SELECT", &format!("{SALE}, tickets AS ({tickets}) TABLE sale"));
}

#[test]
fn sales_with_long_replies_all_ride() {
    assert_all_ride("SELECT", &format!("{SALE} SELECT rpad(sold::text, 45000) FROM sale"));
}

#[test]
fn sales_from_a_large_seat_map_all_ride_beside_a_slot() {
    assert_all_ride(
        "SELECT pg_create_logical_replication_slot('warehouse', 'test_decoding')",
        "UPDATE train SET sold = sold + 1, seats = rpad(sold::text, 200000) WHERE id = 1 RETURNING sold",
    );
}
