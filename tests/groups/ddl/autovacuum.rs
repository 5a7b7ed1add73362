//! Autovacuum gives way to a lock on its table, as on PostgreSQL.

use interlock_tests::{Group, wait_until};

/// The vacuum sleeps after each page, and so would outlast the test.
#[test]
fn a_table_lock_or_a_schema_change_gets_past_autovacuum() {
    const VACUUMS: &str = "SELECT FROM pg_stat_progress_vacuum WHERE relid = 'booking'::regclass";
    let group = Group::start_with(3, &["postgres.settings.autovacuum_naptime=1s"]);
    group.run(
        "CREATE TABLE booking (seat int PRIMARY KEY, note text)
             WITH (fillfactor = 10, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)",
    );
    group.run("INSERT INTO booking SELECT generate_series(1, 3000), repeat('x', 500)");
    let watchers = [1, 2, 3].map(|id| group.backdoor(id));
    for change in [
        "BEGIN; LOCK booking; COMMIT",
        "ALTER TABLE booking ADD buyer text",
        "CREATE INDEX ON booking (buyer)",
        "TRUNCATE booking",
    ] {
        wait_until("all members vacuum", || watchers.iter().all(|it| !it.run(VACUUMS).is_empty()));
        group.session(1).run(change);
    }
    group.assert_identical();
}
