# A deferred trigger that is a row's second writer fails the `COMMIT`

**State:** open

**Scripts:** `deferred-trigger-fails-a-commit` (K3).

**Found by:** a story that we told to PostgreSQL too. We first called it a limit.

**How it showed.** A deferred trigger counts each booking in its train's row. Bob books between Ann's insert and her `COMMIT`, which gets `40001`. PostgreSQL stores both, and knex would confirm hers.

**Cause.** Promise 2 lets only one of two concurrent writers of a row commit, and no statement of hers is left to fail.

**Fix.** None, and nothing was built. Each way that we know [gives up something worse](../no-rival-fails-a-commit.md#deferred-triggers):

- If the trigger counted as a transaction of its own, it could write back a value that an earlier statement had read, over a confirmed sale.
- If it ran early on trial, to lock its rows, it would see another state and might act outside twice. A rival before her last statement would still win.

**What to avoid.** Send `SET CONSTRAINTS ALL IMMEDIATE` before the `COMMIT`, or turn `interlock.locking` on.

**Test.** `open::rows::a_deferred_trigger_that_is_a_rows_second_writer_fails_the_commit`.

**Cost.** None.
