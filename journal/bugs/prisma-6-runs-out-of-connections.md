# Prisma 6 stops selling once ten `COMMIT`s have failed

**State:** mended

**Scripts:** `clients-prisma-6-runs-out-of-connections.py`

**Found by** an independent tester of clients and connectors.

**How it showed.** Six clients of Prisma 6.19 with `@prisma/adapter-pg` sold from three rows. In each of two runs, five of them stopped for good at their tenth `40001` from a `COMMIT`. No data was lost.

**Cause.** That version does not give a connection back to its pool of ten when `COMMIT` fails. On PostgreSQL at its defaults a rival does not fail a `COMMIT`. Prisma 7.10.1 gives it back. Prisma's Rust engine was not tried.

**Tried and failed.** A stand-in server answered each `COMMIT` with an error, two errors, an error and a failed block, a `FATAL` error, a closed connection, or a reset. With each of those the eleventh transaction hung.
With the tag `ROLLBACK` the pool stays whole, but the lost sale is confirmed. The error [cannot come sooner](knex-confirms-a-lost-commit.md).

**Mended** by [the new default](../right-by-default.md). A conflict comes from the statement, after which Prisma rolls back and returns its connection. With `interlock.optimistic` on, it still loses one at each failed `COMMIT`.

**Test.** `transactions::libraries::prisma_6_has_connections_left_after_ten_conflicts`.

## What had to be avoided until then

Use Prisma 7, or turn `interlock.locking` on. In both versions a conflict in a statement is `P2034`, and one at `COMMIT` is `TransactionWriteConflict` without a code: retry after both.
