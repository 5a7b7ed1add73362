# Waiters for a row keep everybody out of a lane

**State:** mended

**Scripts:** None

**Found by:** reading, at `f4f4dea6`.

**How it showed.** By reading: 64 transactions on one loop that wait for a row at their first statement let no other into a lane until that row is free.

**Cause.** A pass was kept until the first statement had its locks.

**Fix.** It is given back when the lane has answered.

**Test.** `transactions::crowds::more_waiters_for_a_row_than_a_lane_has_passes_keep_nobody_out_of_it`.

**Cost.** With `interlock.locking` on, a crowd that waits for a row in a lane is not refused. It waits, as on PostgreSQL.
