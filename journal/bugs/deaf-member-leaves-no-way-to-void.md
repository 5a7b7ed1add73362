# A member that could not hear left the others no way to void a commit

**State:** mended

**Scripts:** `deaf-member-leaves-no-way-to-void.py`, from the stress test of `de37ec2`.

**How it showed.** Two members could not apply a commit. The third had, and was heard but could not hear. The two restarted PostgreSQL in a loop, and `interlock void` said that they were not stuck.

**Cause.** On hearing that another member was past the commit, each blamed its own database. But that member could not be asked for a better one.

**Fix.** Only a member whose gossip echoes this one's counts. One that is deaf is treated as one that is dead: the others are `stuck`, serve local reads, and wait for it or for an order.
No commit is voided by itself that was not before, since that takes a report from the deaf member too.

**A first fix was half of one.** The script passed, since the others were `stuck`. But the order was still refused, because the deaf member was "running and may yet apply it". The test gives the order.

**Test.** `faults::voiding::an_order_can_be_given_while_the_only_member_that_applied_the_commit_is_heard_but_cannot_hear`.
