# A table lock waited for a user that had rolled back to a savepoint

**State:** mended

**Scripts:** `table-lock-waits-for-a-user-that-has-rolled-back-to-a-savepoint.py`

**Found by** an independent test of the core. `b3742c03` has it too.

**How it showed.** On one member, `LOCK TABLE` or `ALTER TABLE` that was waiting went on waiting until that user's whole transaction ended, and could so deadlock with it.

**Cause.** `await_holders` waits for the transaction and not for its lock, so that `pg_blocking_pids` shows the wait.

**Fix.** The waiter notes in shared memory which lock it wants. After a rollback to a savepoint, a transaction lets go those of its waiters in whose way it no longer is (`claims/holders.rs`).
PostgreSQL's own waits for a transaction note nothing, and so last as before. The wait was only a courtesy: the survey and the lock itself still follow.

**Rejected.** The deputy's survey alone notices the release, but would hide the wait from that function. A wait in slices, or a wake-up at each rollback, would restart `lock_timeout` and the search for deadlocks.

**Test.** `ddl::table_locks::a_table_lock_passes_a_user_that_has_rolled_back_to_a_savepoint`.

**Cost.** A rollback to a savepoint reads one flag, unless somebody waits for its transaction.

**What remains,** by reading. A rollback in the moment between the waiter's last look and its joining the queue is missed, and the wait then lasts as it used to.
