# A table lock waits for a user that has rolled back to a savepoint

**State:** open

**Scripts:** `table-lock-waits-for-a-user-that-has-rolled-back-to-a-savepoint.py`

**Found by** an independent test of the core. `b3742c03` has it too.

**How it showed.** On one member, `LOCK TABLE` or `ALTER TABLE` that is waiting goes on waiting until that user's whole transaction ends, and can so deadlock with it.

**Cause.** `fences::await_holders` waits for the transaction and not for its lock, so that `pg_blocking_pids` shows the wait.

**Options.** Neither was built. The deputy's survey notices the release, but would hide the wait from that function. A wait in slices needs a subtransaction for each.

**Test.** `open::schema::a_table_lock_passes_a_user_that_has_rolled_back_to_a_savepoint`.
