//! Open bugs: what a migration does to sales.

use interlock_tests::{Group, Mode, expect_open, wait_until};

const SEAT: &str = "CREATE TABLE seat (id int PRIMARY KEY, sales int)";

#[test]
fn a_serializable_sale_commits_beside_a_grant_on_another_table() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(&format!("{SEAT}; INSERT INTO seat VALUES (1, 0); CREATE TABLE menu ()"));
    let buyer = group.session(1);
    buyer.run("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE seat SET sales = 1 WHERE id = 1");
    group.run("GRANT SELECT ON menu TO PUBLIC");
    let has_failed = buyer.try_run("COMMIT").is_err_and(|it| it.code == "40001");
    expect_open("grant-fails-a-serializable-commit", has_failed);
}

/// The report's snapshot keeps the index's copy ready for writes, and not valid.
#[test]
fn an_upsert_that_waits_for_a_rival_is_no_duplicate_while_its_index_is_rebuilt() {
    const UPSERT: &str = "INSERT INTO seat VALUES (1, 1) ON CONFLICT (id) DO NOTHING";
    let group = Group::in_mode(Mode::Default, 2);
    group.run(SEAT);
    let [report, builder, first, second] = [1, 1, 2, 1].map(|id| group.session(id));
    let observer = group.superuser(1);
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0)");
    let _rebuild = builder.send("REINDEX TABLE CONCURRENTLY seat");
    let held_up = "SELECT FROM pg_index, pg_locks
                   WHERE indisready AND NOT indisvalid AND locktype = 'virtualxid' AND NOT granted";
    wait_until("the rebuild waits for the report", || !observer.run(held_up).is_empty());
    first.run(&format!("BEGIN; {UPSERT}"));
    let upsert = second.send(UPSERT);
    let waiters = "SELECT FROM interlock.locks WHERE NOT granted";
    wait_until("the second waits", || !observer.run(waiters).is_empty());
    first.run("COMMIT");
    let is_refused = upsert.wait().is_err_and(|it| it.code == "23505");
    expect_open("upsert-fails-beside-an-index-build", is_refused);
}

#[test]
fn a_refill_that_loops_over_an_empty_copy_in_the_client_drops_no_sale() {
    let group = Group::in_mode(Mode::Default, 1);
    let migration = group.session(1);
    migration.run("CREATE TABLE booking (id int PRIMARY KEY)");
    assert!(migration.run("BEGIN; TABLE booking").is_empty());
    group.run("INSERT INTO booking VALUES (1)");
    let has_committed = migration.try_run("TRUNCATE booking; COMMIT").is_ok();
    let is_lost = has_committed && group.session(1).run("TABLE booking").is_empty();
    expect_open("client-refills-from-an-empty-copy", is_lost);
}

#[test]
fn one_snapshot_finds_no_table_empty_that_a_migration_has_left_on_its_search_path() {
    let group = Group::start(1);
    let (owner, kiosk) = (group.session(1), group.optimistic(1));
    owner.run(
        "CREATE SCHEMA live; CREATE SCHEMA next; CREATE TABLE fare AS SELECT 100 AS pence;
         CREATE TABLE live.booking AS SELECT 7 AS seat; CREATE TABLE next.booking (seat int)",
    );
    kiosk.run("SET search_path = live, next, public");
    kiosk.run("BEGIN; TABLE fare");
    owner.run("UPDATE fare SET pence = 101");
    owner.run("INSERT INTO next.booking TABLE live.booking");
    owner.run("DROP TABLE live.booking");
    let is_empty = kiosk.try_run("TABLE booking").is_ok_and(|it| it.is_empty());
    expect_open("swap-behind-a-view-or-a-search-path", is_empty);
}
