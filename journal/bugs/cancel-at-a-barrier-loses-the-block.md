# A cancel under a savepoint rolls back the whole transaction

**State:** mended

**Scripts:** `cancel-under-a-savepoint-fails-the-commit.py`

**Found by** an independent test of clients and connectors, at `b3742c03`.

**How it showed.** A query was canceled at once. `ROLLBACK TO` succeeded, and the `COMMIT` got `40001`, in 54 tries of 100.

**Cause.** The statement was still waiting for its barrier, and the gateway turned it away together with its transaction.

**Fix.** If the block has a savepoint, its backend is made to fail that one statement.

**Test.** The gateway's `a_cancel_at_a_barrier_leaves_the_savepoints_of_a_block`.

**Cost.** None.
