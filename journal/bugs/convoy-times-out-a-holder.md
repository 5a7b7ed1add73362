# A holder timed out behind a follower that had passed it

**State:** mended

**Scripts:** `convoy-times-out-a-holder.py`

**Found by:** an independent test of convoys.

**How it showed.** Every sale locked its coach before its seat. Yet with a `lock_timeout` of 20 ms, a coach's holder got `55P03` at the seat in 1 to 3 tries of 130.

**Cause.** The holder was in a lane, so the heap did not show its coach. A follower owed that lock and went on to the seat. The holder's wait for the convoy's end counted against its timeout.

**Fix.** A follower asks first for a row that a lane may hold, as a bulk statement does. And `lock_timeout` does not count a wait for the end of a convoy that owes locks, unless the waiter is a follower too.

**Test.** `a_follower_stops_at_a_row_that_is_held_in_a_lane` and `a_wait_for_a_row_that_a_convoy_only_owes_does_not_time_out`, in `transactions/locking_convoys.rs`.

**Cost.** A round trip for a follower's row that a lane has lately used. A timeout can come later by the rest of a convoy's run.

**A lane's note of its row is only advice,** and a follower can miss it. If that holder then left its lane, it waited for the convoy under its timeout. The takeover now waits without one
(`transactions::lane_answers::a_holder_that_leaves_its_lane_does_not_time_out_behind_a_follower_that_has_passed_it`).
