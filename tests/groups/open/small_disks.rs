//! Open bugs: disks that fill. These tests need the right to mount one.

use interlock_tests::expect_open;

use crate::faults::small_disks::serves_after_an_index_that_does_not_fit;

#[test]
fn a_member_serves_although_a_committed_index_does_not_fit_on_its_disk() {
    expect_open("commit-fills-a-members-disk", !serves_after_an_index_that_does_not_fit());
}
