//! When PostgreSQL takes its checkpoints.

use interlock_tests::{Group, MemberId, postgres_major, wait_until};

/// Each reload would make autovacuum begin its nap again.
#[test]
fn checkpoints_come_by_the_clock_and_no_setting_is_reloaded_for_them() {
    let group = Group::start_with(1, &["machine.memory=3GB"]);
    group.stop(1);
    let mut config = group.dev().config(MemberId(1)).unwrap();
    config.postgres.settings.remove("max_wal_size");
    config.save(&group.dev().config_path(MemberId(1))).unwrap();
    group.restart(1);
    group.wait_online(&[1]);

    let session = group.backdoor(1);
    assert_eq!(session.value("SHOW checkpoint_timeout"), "32s");
    assert_eq!(session.value("SHOW max_wal_size"), "768MB");
    let loaded_at = session.value("SELECT pg_conf_load_time()");
    let timed = match postgres_major() {
        ..17 => "SELECT checkpoints_timed FROM pg_stat_bgwriter",
        _ => "SELECT num_timed FROM pg_stat_checkpointer",
    };
    wait_until("a checkpoint is due", || session.number(timed) > 0);
    assert_eq!(session.value("SELECT pg_conf_load_time()"), loaded_at);
}
