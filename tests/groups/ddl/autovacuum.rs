//! Autovacuum gives way to a lock on its table, as on PostgreSQL.

use interlock_tests::{Group, wait_until};

const VACUUMS: &str = "SELECT FROM pg_stat_progress_vacuum WHERE relid = 'booking'::regclass";

/// The vacuum sleeps after each page, and so would outlast the test.
fn vacuum_for_ever(members: u64) -> Group {
    let group = Group::start_with(members, &["postgres.settings.autovacuum_naptime=1s"]);
    group.run(
        "CREATE TABLE booking (seat int PRIMARY KEY, note text)
             WITH (fillfactor = 10, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)",
    );
    group.run("INSERT INTO booking SELECT generate_series(1, 3000), repeat('x', 500)");
    group
}

#[test]
fn a_table_lock_or_a_schema_change_gets_past_autovacuum() {
    let group = vacuum_for_ever(3);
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

/// PostgreSQL never cancels a vacuum against wraparound. Here it would take a day to cancel any.
#[test]
fn a_table_is_not_kept_closed_for_a_vacuum_that_postgresql_lets_go_on() {
    let group = vacuum_for_ever(1);
    let (watcher, admin) = (group.backdoor(1), group.superuser(1));
    wait_until("it vacuums", || !watcher.run(VACUUMS).is_empty());
    admin.run("SET deadlock_timeout = '1d'; SET lock_timeout = '100s'");
    admin.run("ALTER TABLE booking ADD buyer text");
}
