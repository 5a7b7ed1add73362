# A second `interlock void` stopped every member for good

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** One member applied commits that the others could not, acknowledged them, and died. The operator voided them one by one, as the guide says. Then every member said that it held a voided commit, and waited for a donor.

**Cause.** Two failing commits had not seen each other, so each took an order. A later one had seen both, and both orders named it. It was recorded once, so the second void found a row too few, which is the sign of a damaged database.

**Fix.** An order leaves out what an earlier void has taken (`apply/stuck.rs`). The count that the operator is shown is now right too.

**Test.** `faults::voiding::a_commit_that_saw_two_which_are_voided_by_order_is_voided_once`.

**Cost.** None.

**Independent attack.** The finder's script passes. So did five orders with restarts between them, after which all members agreed.
