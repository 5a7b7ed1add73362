# A synchronized read missed a sale that had been acknowledged

**State:** mended

**Scripts:** `synchronized-read-after-prepare-is-stale.py`, `read-after-set-local-synchronized-is-stale.py`

**How it showed.** After asyncpg's `prepare()`, the next read, or the whole next transaction, missed every commit since. So did a first query that
came a while after `SET LOCAL interlock.consistency`. By reading we also found, and then saw, a write that was bound early and ran with the snapshot
of its Bind.

**Cause.** PostgreSQL takes the snapshot when it parses, and `SET LOCAL` passed its barrier at the `SET`. Either could be long before the read was
sent.

**Fix.** A transaction's first statement to run moves the snapshot to what is visible then (`snapshot::before_statement`). The backend tells the
gateway of a `SET`, so that later messages have their barrier before they are parsed, and itself passes one more for a query that was already on its
way. The gateway passes a barrier for the Execute of a write that arrived after the last one.

**Test.** In `transactions/snapshots.rs`: `preparing_a_statement_does_not_fix_the_snapshot`,
`a_statement_that_is_bound_early_has_its_barrier_when_it_runs`, `a_read_after_set_local_sees_what_was_acknowledged_after_the_set`.

**Cost.** A second snapshot for a transaction that a commit has overtaken. `SET LOCAL` sent by itself costs three barriers, where setting the
session's level costs one. A new report on the link, `Synchronized`.

**Rejected.** Sending a Sync after a lone Parse: it does nothing for a Parse within a block.

**Independent attack.** 19 ways to begin a transaction on a slow member, with locking on and off: `PREPARE`, savepoints, a failed statement, `AND CHAIN`, cursors, `DO`,
and `SET` in several places. No read was stale.
