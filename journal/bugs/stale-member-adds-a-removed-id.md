# A member that had missed a removal added that id again

**State:** mended

**Scripts:** none

**Found by** an independent tester of the fix of [the order for a forced recovery](recovery-order-strikes-again.md).

**How it showed.** An operator used an id twice, through a member that had been cut off since before its first use. The removed machine's certificate was good again, and it became a voter. No data was lost.

**Cause.** Only the member that was asked looked at the removed ids, and only once.

**Fix.** The leader drops such a request too, and the member that was asked looks again each time that it repeats it. The core still allows it, since the simulation adds and removes the same ids.

**Test.** `faults::forks::a_member_that_missed_a_removal_does_not_add_that_id_again`.

**Cost.** None.

**Independent attack.** The finder's script passes. Nothing new was tried.
