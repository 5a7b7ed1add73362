//! Work that waits for the disk holds up nobody else. These tests need a real disk.

use interlock_link::lane::{Duty, Reason};
use interlock_tests::Group;

use crate::data::rows::evict_tables;
use crate::transactions::lane_backend::Backend;

/// Has a table with a page for each row, in no order and not in memory. Returns nothing if the
/// temporary directory is itself in memory, where no read can wait.
fn with_cold_table(sql: &str) -> Option<Group> {
    let group = Group::start(1);
    let kind = nix::sys::statfs::statfs(group.dir()).unwrap().filesystem_type();
    if kind == nix::sys::statfs::TMPFS_MAGIC {
        return None;
    }
    group.run(
        "CREATE TABLE booking (id int PRIMARY KEY, note text) WITH (fillfactor = 10, autovacuum_enabled = off);
         INSERT INTO booking SELECT id, repeat('x', 500) FROM generate_series(1, 1500) id ORDER BY md5(id::text)",
    );
    group.backdoor(1).run("ANALYZE public.booking");
    group.run(sql);
    group.stop(1);
    evict_tables(&group, 1);
    group.restart(1);
    group.wait_online(&[1]);
    Some(group)
}

#[test]
fn a_statement_whose_planning_waits_for_the_disk_leaves_its_lane() {
    let Some(group) = with_cold_table("DELETE FROM booking WHERE id <= 90") else { return };
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    lane.run("SELECT FROM booking WHERE false AND id = $1").unwrap();
    // For a bound near the end of the index, the planner looks for the lowest row that is alive.
    lane.define("SELECT FROM booking WHERE id < 2 AND $1 = 1 LIMIT 0");
    assert_eq!(lane.run_once(), Err(Reason::Slow));
}

#[test]
fn a_few_hundred_rows_are_a_job_only_if_they_came_from_the_disk() {
    let Some(group) = with_cold_table("SELECT") else { return };
    let is_job = |sql| Backend::open(&group, None).hand_off(sql, |it| it.is_job);
    assert!(is_job("DELETE FROM booking WHERE id <= 300"));
    // They are in PostgreSQL's buffers now, and nothing was committed.
    assert!(!is_job("DELETE FROM booking WHERE id <= 300"));
    group.stop(1);
    evict_tables(&group, 1);
    group.restart(1);
    group.wait_online(&[1]);
    assert!(!is_job("DELETE FROM booking WHERE id <= 200"));
}
