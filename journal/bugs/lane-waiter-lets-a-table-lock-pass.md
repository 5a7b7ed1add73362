# A row's waiter let a table lock pass, and kept its snapshot

**State:** mended

**Scripts:** `lanes/lane-waiter-lets-a-table-lock-pass-and-sells-a-seat-twice.py` (K251).

**Found by** an independent test of lanes.

**How it showed.** Eight of eight trains were oversold. A sale read the bookings before an agency's `LOCK TABLE`, and wrote after it.

**Cause.** A run that has waited is in no log. So the backend got its snapshot and none of its tables, and the lane let go of them.

**Fix.** The snapshot and that run's log are one type, `Waiter`, with one constructor. The backend takes the tables over, and claims them from that run's position. An optimistic waiter's go along too.

**Test.** `transactions::lane_hand_overs::a_waiter_that_leaves_its_lane_while_its_table_is_closed_goes_before_that_lock`.

**Cost.** None.

**Independent attack.** The first form counted the waiter's tables as used before its own statement. Its start could then not move to its lock, so a `SELECT ... FOR UPDATE` kept the rows from before its wait.
That oversold 6 of 85 trains beside a lock of an unrelated table, and gave a sixth of the buyers of the first free seat `40001` (`waiter-that-leaves-its-lane-oversells-a-train.py`). 0.2.0 had neither.
The tables are now held and claimed, and count as used only once the statement runs again. The test is `a_waiter_that_leaves_its_lane_sees_its_holders_commit_and_may_write_after_it`.
