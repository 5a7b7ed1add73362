# The order for a forced recovery struck again, and split the group that had grown since

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools, in two ways.

**How it showed.** Two groups, all members `online`, sold one seat twice.

1. Three of seven survived. The one that held the order crashed while it caught up. The others added four members, and it came back. The three then expelled those four, who went on by themselves.
2. The operator copied the only survivor's directory between `interlock recover` and the start. Put back in the grown group, it elected itself.

**Cause.** The order named only the survivors. It ended when the *newest* membership had no other voter, which a member that jumps ahead never sees. Any member without a leader took it, and so did any copy of the directory.

**Fix.** A membership counts the forced recoveries before it, and an order names the count that it was given under. A higher count spends it, on the disk, in memory and in a message. The order's file also has a stamp, its `ctime`,
which no copy keeps. One without its stamp is dropped. A rename and a snapshot do keep it. So an order is also dropped if the witness shows that its member has since run on another directory, or if it is over an hour old.

**Test.** `faults::forks::an_order_for_a_forced_recovery_that_…`, four tests, and `an_order_for_a_recovery_that_was_carried_out_does_not_strike_again` in the simulation.

**Cost.** Protocol 11. A membership in the log ends with the count unless that is zero, so older logs are read as they were. An older build cannot read the log of a group that has been recovered by this one.
An order must be given again if its directory was moved by copying or changed its owner before the start, if an older build gave it, or if its member starts over an hour later. One that was given on a member which had missed the end of an earlier recovery must be given on another survivor.

**What stays.** A snapshot of a sole survivor, from before the group grew again, is [a founder's snapshot](founder-goes-back-with-its-settings.md). So is one that still holds the order, if it is booted within that hour.

**Rejected.** `expelled` does not show that an order was carried out, since the same ids may be added anew. A random id for each order would leave a second one alive, if the operator gave it on two survivors.

**Independent attack.** A survivor that still held the order was crashed, paused, cut off, or made to need a transfer, while three of seven regrew to seven; each time it rejoined, also through a change of leader, and a seat sold once (one run each). An order that was narrowed before it was carried out worked in 5 of 5, but one given on a member that missed the end of an earlier recovery hangs with "waiting for an election" however often it is repeated there: it must be given on another survivor, which neither status nor the guide says. A rename keeps the stamp as a snapshot does, so an original directory that was set aside after `recover`, put back and started out of the others' reach sold a seat twice (2 of 2).
The renamed directory is mended since, and the guide names the other survivor.

**Independent attack.** The finder's script for the renamed directory passes. Nothing new was tried.
