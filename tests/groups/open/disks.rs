//! Open bugs: disks.

use interlock_tests::{Group, expect_open};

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
