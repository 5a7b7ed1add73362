# A take-over failed on a member that had been down during a switch

**State:** mended

**Found by** an independent test of the standby site.

**How it showed.** The command waited for an election that could not happen. On another member it worked.

**Cause.** That member still took the named members for the voters, and so the order for one that had been carried out.

**Fix.** The command asks all named members, and the one that has read most of the log gives the order.

**Test.** `operations::standby::a_member_that_was_down_during_a_switch_takes_part_in_a_take_over`.
