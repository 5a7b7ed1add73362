# knex's `trx.commit()` confirms a sale whose `COMMIT` got `40001`

**State:** mended

**Scripts:** `clients-knex-confirms-a-lost-commit.py`

**Found by** an independent tester of clients and connectors.

**How it showed.** Three clients on three members sold from one row, with default settings and no fault. In two runs of 300 sales, knex 3.3.0 confirmed 20 and 82 that were not stored, and AdonisJS Lucid 21.8.2
confirmed 42 and 46. Objection 4.4.3 loses sales with `transaction.start()` too.

**Cause.** knex catches every error of `COMMIT`, and resolves `commit()` all the same (`query` in `lib/execution/transaction.js`). Only `trx.executionPromise` is rejected, which Lucid never looks at.
On PostgreSQL at its defaults a rival does not fail a `COMMIT`, so such a program is right there until a connection breaks.

**Tried and failed.** A stand-in server gave knex each of these answers to `COMMIT`:

| Answer | `await trx.commit()` |
|---|---|
| An error, two errors, or an error and a failed block | Succeeds |
| A `FATAL` error, a closed connection, or a reset | Succeeds |
| The tag `ROLLBACK` | Succeeds |
| None | Waits |

So no answer reaches the program. Nor can the error come sooner: the rival may commit after the last statement has been answered. Only locks prevent that, which is what `interlock.locking` takes.

**Mended** by [the new default](../right-by-default.md). A rival now waits for the row, so it cannot fail the `COMMIT`. knex still hides one that fails for another reason, as it does on PostgreSQL, where a deferred constraint lost it 596 of 896 sales. So it must not be used with `interlock.optimistic`.

**Test.** `transactions::libraries::knex_confirms_only_what_has_committed`.

## What had to be avoided until then

With knex, use `await knex.transaction(async trx => ...)`, or `await trx.executionPromise` after `commit()`. With Lucid, turn `interlock.locking` on, under which the script loses nothing.
A fault can then still fail a `COMMIT` unheard, as on PostgreSQL, and so can [the other causes of `40001`](../../docs/applications.md#locking-for-programs-that-never-retry).
