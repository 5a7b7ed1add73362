//! Open bugs: disks that fill. These tests need the right to mount one.

use interlock_tests::expect_open;

use crate::faults::small_disks::returns_after_a_load_that_its_log_cannot_hold;

#[test]
fn a_member_that_was_away_for_a_load_comes_back_though_its_log_cannot_hold_that() {
    expect_open("missed-load-fills-a-log", !returns_after_a_load_that_its_log_cannot_hold());
}
