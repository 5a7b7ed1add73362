# The order for a forced recovery struck again, and split the group that had grown since

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools, in two ways.

**How it showed.** Two groups, all members `online`, sold one seat twice.

1. Three of seven survived. The one that held the order crashed while it caught up. The others added four members, and it came back. The three then expelled those four, who went on by themselves.
2. The operator copied the only survivor's directory between `interlock recover` and the start. Put back in the grown group, it elected itself.

**Cause.** The order named only the survivors. It ended when the *newest* membership had no other voter, which a member that jumps ahead never sees. Any member without a leader took it, and so did any copy of the directory.

**Fix.** A membership counts the forced recoveries before it, and an order names the count that it was given under. A higher count spends it, on the disk, in memory and in a message. The order's file also has a stamp, its `ctime`,
which no copy keeps. One without its stamp is dropped.

**Test.** `faults::forks::an_order_for_a_forced_recovery_that_…`, two tests, and `an_order_for_a_recovery_that_was_carried_out_does_not_strike_again` in the simulation.

**Cost.** Protocol 11. A membership in the log ends with the count unless that is zero, so older logs are read as they were. An older build cannot read the log of a group that has been recovered by this one.
An order must be given again if its directory was moved by copying or changed its owner before the start, or if an older build gave it. So must one that was given on a member which had missed the end of an earlier recovery.

**What stays.** A snapshot of the file system keeps the stamp. One of a sole survivor, from before the group grew again, is [a founder's snapshot](founder-goes-back-with-its-settings.md).

**Rejected.** `expelled` does not show that an order was carried out, since the same ids may be added anew. A random id for each order would leave a second one alive, if the operator gave it on two survivors.
