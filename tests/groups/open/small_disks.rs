//! Open bugs: disks that fill. These tests need the right to mount one.

use interlock_tests::{MemberId, Stopped, eventually, expect_open, wait_until};

use crate::faults::small_disks::{
    beside_a_short_log, load_of, serves_after_an_index_that_does_not_fit,
};

#[test]
fn a_member_serves_although_a_committed_index_does_not_fit_on_its_disk() {
    expect_open("commit-fills-a-members-disk", !serves_after_an_index_that_does_not_fit());
}

#[test]
fn sales_go_on_if_a_member_dies_while_an_open_load_fills_anothers_log() {
    beside_a_short_log(|group| {
        eventually(|| group.admin(1).hand_over(Some(MemberId(1))));
        // Member 2 tries no job before it has applied this, so the load stays open.
        let (loader, stopped) = (group.session(1), Stopped::appliers(group, &[2]));
        loader.run("INSERT INTO map VALUES ('')");
        let _load = loader.send(&load_of(110));
        wait_until("the log has gone on without it", || {
            group.log(3).contains("takes no more entries")
                && group.status(1).log.readable > group.status(3).log.last
        });
        group.kill(2);
        drop(stopped);
        let is_stopped = || group.log(3).contains("an open job fills the log");
        wait_until("it has had an offer", || {
            is_stopped() || group.log(3).matches("receiving the database").count() > 1
        });
        expect_open("full-log-and-a-dead-member-stop-sales", is_stopped());
        group.restart(2);
    });
}
