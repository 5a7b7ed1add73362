# The end of a move missed a writer that had just begun to wait on another member

**State:** mended

**Found by** repeating its test on a busy machine, where 3 of 24 runs failed.

**How it showed.** `move-in --finish` from a group said "complete", and the waiting write then committed on the old group alone.

**Cause.** It asked `interlock.locks`, which shows a waiter for a table only once that member's deputy has reported it, some 20 ms later.

**Fix.** It first asks `interlock.lock_waits`, which asks every member.

**Test.** `feed::moving_in::a_writer_that_waits_on_another_member_of_the_old_group_stops_the_finish`.
