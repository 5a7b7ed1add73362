# In a lane, `lock_timeout` counted the way to the lock manager

**State:** mended

**Found by** a second reader of the tests.

**How it showed.** By reading, a free row gave `55P03` if the round trip was longer than `lock_timeout`.

**Cause.** A backend whose time is up asks once more, without waiting. A lane's transaction did not.

**Fix.** It does so too, within its `statement_timeout` (`replicator/src/locks/lane_locks.rs`).

**Test.** `transactions::distant_locks::in_a_lane_too_lock_timeout_does_not_count_the_way_to_the_manager`.

**Cost.** A true timeout is reported a round trip later.
