//! Programs that are right on PostgreSQL are right with default settings, even through libraries that do
//! not expect a commit to fail. Each test sends what its library sends, and reads the replies as it does.

use std::thread;

use interlock_tests::requests::*;
use interlock_tests::{Group, Pending, Raw, Session};

use super::row_locks::blocked;
use super::snapshots::PATIENT;

const TAKE_SEAT: &str = "UPDATE seat SET buyer = 'ann'";

/// Ann's raw connection, and a rival on another member.
fn box_office() -> (Group, Raw, Session) {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1);
         CREATE TABLE booking (seat int)",
    );
    let (ann, rival) = (Raw::connect(&group.url(1)), group.session(2));
    (group, ann, rival)
}

/// The rival goes for the seat that Ann has written, and takes it if she has left it free.
fn compete(group: &Group, rival: &Session) -> Pending {
    blocked(group, rival, "UPDATE seat SET buyer = 'bob' WHERE buyer IS NULL RETURNING id")
}

fn take_seat_in_a_block(ann: &mut Raw) {
    ann.query("BEGIN");
    assert_eq!(ann.query(TAKE_SEAT), "C:UPDATE 1, Z:T");
}

#[test]
fn knex_confirms_only_what_has_committed() {
    let (group, mut ann, rival) = box_office();
    take_seat_in_a_block(&mut ann);
    let rivals_sale = compete(&group, &rival);
    // It confirms the sale once `COMMIT` has any answer.
    ann.query("COMMIT;");
    assert!(rivals_sale.wait().unwrap().is_empty());
    assert_eq!(rival.value("SELECT buyer FROM seat"), "ann");
}

#[test]
fn prisma_6_has_connections_left_after_ten_conflicts() {
    let (group, mut ann, rival) = box_office();
    // It gives a connection back only if `COMMIT` or `ROLLBACK` succeeds.
    for _ in 0..10 {
        ann.query("BEGIN; TABLE seat");
        rival.run("UPDATE seat SET buyer = NULL");
        assert_eq!(ann.query(TAKE_SEAT), "E:40001, Z:E");
        assert_eq!(ann.query("ROLLBACK"), "C:ROLLBACK, Z:I");

        take_seat_in_a_block(&mut ann);
        let rivals_sale = compete(&group, &rival);
        assert_eq!(ann.query("COMMIT"), "C:COMMIT, Z:I");
        rivals_sale.wait().unwrap();
    }
}

#[test]
fn psycopg_that_prepares_nothing_keeps_in_step_after_a_conflict() {
    let (group, mut ann, rival) = box_office();
    ann.send(&[pipeline(&[TAKE_SEAT]), vec![Flush]].concat());
    ann.replies_through("C");
    let rivals_sale = compete(&group, &rival);
    // It takes one result for each request, and would give any other to the requests that follow.
    assert_eq!(ann.exchange(&[Sync]), "Z:I");
    assert!(rivals_sale.wait().unwrap().is_empty());
}

#[test]
fn a_conflict_at_a_chain_stores_no_part_of_the_next_transaction() {
    let (group, mut ann, rival) = box_office();
    take_seat_in_a_block(&mut ann);
    let rivals_sale = compete(&group, &rival);
    // The client does not stop at an error, and rolls the second transaction back.
    for sql in ["COMMIT AND CHAIN", "INSERT INTO booking VALUES (1)", "ROLLBACK"] {
        ann.query(sql);
    }
    rivals_sale.wait().unwrap();
    assert_eq!(rival.value("SELECT buyer, (SELECT count(*) FROM booking) FROM seat"), "ann|0");
}

#[test]
fn a_session_outlives_a_do_block_that_loses_before_its_own_chain() {
    let group = Group::start(3);
    group.run("CREATE TABLE sale (id int)");
    let session = group.synchronized(1);
    session.run("TABLE sale; SET interlock.consistency = local");
    group.partition(&[1]);
    group.wait_for_state(1, interlock_tests::State::Minority);
    session.fails("DO $$ BEGIN INSERT INTO sale VALUES (1); COMMIT AND CHAIN; END $$", "25006");
    session.run("SELECT 1");
}

#[test]
fn a_copy_that_commits_before_the_truncation_has_every_acknowledged_sale() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE sale (id int); CREATE TABLE archive (ids int[])");
    let (seller, admin) = (group.session(1), group.session(2));
    admin.run("TABLE sale");
    group.slow(2, 10);
    (1..=5).for_each(|id| drop(seller.run(&format!("INSERT INTO sale VALUES ({id})"))));
    admin.run("INSERT INTO archive SELECT array_agg(id) FROM sale WHERE id > 0");
    admin.run("TRUNCATE sale");
    assert_eq!(seller.number("SELECT cardinality(ids) FROM archive"), 5);
}

/// The sale follows the backfill, so PostgreSQL commits both.
#[test]
fn a_migration_drops_a_column_of_a_table_that_was_written_after_its_backfill() {
    let group = Group::start(2);
    group.run("CREATE TABLE sale (price int, legacy int); INSERT INTO sale VALUES (NULL, 2)");
    let migration = group.session(2);
    migration.run("BEGIN; UPDATE sale SET price = legacy WHERE legacy IS NOT NULL");
    group.run("INSERT INTO sale VALUES (1)");
    migration.run("ALTER TABLE sale DROP legacy; COMMIT");
    assert_eq!(group.run("TABLE sale ORDER BY 1"), ["1", "2"]);
}

#[test]
fn a_pool_finds_its_own_insert_through_another_member() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (id int PRIMARY KEY, is_paid bool DEFAULT false)");
    group.slow(2, 500);
    thread::scope(|scope| {
        for buyer in 0..4 {
            let pool = [1, 2, 3].map(|id| group.session(id));
            scope.spawn(move || {
                for turn in 0..100 {
                    let id = buyer * 1000 + turn;
                    pool[turn % 3].run(&format!("INSERT INTO booking VALUES ({id})"));
                    let pay =
                        format!("UPDATE booking SET is_paid = true WHERE id = {id} RETURNING 1");
                    assert_eq!(pool[(turn + 1) % 3].run(&pay), ["1"]);
                }
            });
        }
    });
}
