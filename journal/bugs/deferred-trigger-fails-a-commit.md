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

**An independent reading checked this, and found no fix.** Once Bob is acknowledged and only Ann's `COMMIT` is left, [B3](../../docs/promises.md) forbids it to succeed, and B4 forbids it to succeed without the trigger's write.
So a fix must stop one of the two sooner, before the row is known. A trigger is any program, and may choose its row by what has committed since. The reader tried three more ways:

| Way | Why not |
|---|---|
| Transactions that will fire one trigger take turns, from the statement that queues it | It would mend the script. But bookings of different trains would wait, deadlock and get `40001`, and a plain `UPDATE` of the train would still win. |
| They lock every table that the trigger may write | With dynamic SQL that is all tables, so one open booking would stop all sales. |
| Ann counts as having begun later if she has not read that table, or if a second run gives the same replies | It would lose no update that she had read. But both writers commit, so it narrows promise 2 again. |

**Test.** `open::rows::a_deferred_trigger_that_is_a_rows_second_writer_fails_the_commit`.

**Cost.** None.
