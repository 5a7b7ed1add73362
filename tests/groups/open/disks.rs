//! Open bugs: disks.

use std::time::SystemTime;

use interlock_dev::Rig;
use interlock_tests::{Group, MemberId, Stopped, expect_open, wait_until};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

fn railway(members: u64) -> Group {
    let group = Group::start(members);
    group.run("CREATE TABLE booking (seat int PRIMARY KEY)");
    group.assert_identical();
    group
}

#[test]
fn one_dead_server_keeps_sales_stopped_after_a_power_cut() {
    let group = railway(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    let resumes = group.is_online_before_saying(1, "all members (no word from 3)");
    expect_open("one-dead-server-after-a-power-cut", !resumes);
}

#[test]
fn a_group_that_is_short_of_its_size_resumes_after_a_power_cut() {
    let group = railway(1);
    group.operate(1, &["member", "size", "3"]).succeeds();
    group.cut_power(1);
    group.restart(1);
    let resumes = group.is_online_before_saying(1, "interlock vouch");
    expect_open("one-dead-server-after-a-power-cut", !resumes);
}

#[test]
fn a_start_after_a_power_cut_does_not_read_a_whole_table() {
    let reads_it = crate::faults::crash_starts::starts_read_a_whole_table([Group::cut_power]);
    expect_open("power-cut-costs-a-scan", reads_it == [true]);
}

/// A backend writes after the step, and before the next heartbeat or pulse.
#[test]
fn a_crash_just_after_the_clock_has_stepped_forward_keeps_the_database() {
    let group = Group::start_rigged(1, &[Rig::Clocks]);
    group.run("CREATE TABLE booking (seat int)");
    let (direct, status) = (group.backdoor(1), group.status(1));
    let stalled = Stopped::new([status.pid, status.postgres_pid.unwrap()].map(i64::from));
    let table = group
        .data_dir(1)
        .join("pg")
        .join(direct.value("SELECT pg_relation_filepath('public.booking')"));
    group.dev().set_clock(MemberId(1), 3600).unwrap();
    let stepped = SystemTime::now();
    wait_until("it has written", || {
        direct.run("BEGIN; INSERT INTO public.booking SELECT generate_series(1, 300); ROLLBACK");
        table.metadata().unwrap().modified().unwrap() > stepped
    });
    kill(Pid::from_raw(status.postgres_pid.unwrap() as i32), Signal::SIGKILL).unwrap();
    group.cut_power(1);
    drop(stalled);
    group.restart(1);
    let is_kept = group.is_online_before_saying(1, "a copy that was taken without a shutdown");
    expect_open("clock-step-passes-for-a-tools-write", !is_kept);
}
