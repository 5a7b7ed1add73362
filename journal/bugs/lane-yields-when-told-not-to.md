# An optimistic writer in a lane yields although `interlock.yield_to_locks` is off

**State:** mended

**Found by** the tests of transactions, forced into lanes.

**How it showed.** The writer's `COMMIT` got `40001` beside the holder of its row. A lone statement waited for the holder instead, so `a_deferred_trigger_does_not_hide_a_reference_to_a_key_that_was_changed_before` hung.

**Cause.** The gateway marks every optimistic write set of a lane as one that yields. Only a backend read the setting.

**Fix.** A lane turns such sessions away.

**Cost.** They get nothing of a lane's speed. Only a superuser can turn the setting off.

**Test.** `transactions::lane_bypasses::a_session_that_does_not_yield_to_locks_overtakes_their_holder`.
