# With the pool full of waiters, a `Parse` without a Sync stalls, and a waiter gets `40001`

**State:** open

**Scripts:** none. It is what remains of [`waiters-stall-a-prepare`](waiters-stall-a-prepare.md).

**How it showed.** Waiters for a row have all the backends of their role. A Parse that ends in Flush, as asyncpg's does, or that follows a `BEGIN`, queues for five seconds. Then a waiter is evicted for it with `40001`.
On PostgreSQL each has a backend of its own.

**Cause.** Such a Parse starts a transaction, and keeps its backend for whatever follows.

**Test.** `open::preparing::a_parse_without_a_sync_evicts_no_waiter_for_a_row`.

**Considered, and not tried.** To let it have a spare backend, like a Parse with a Sync. Its client could then wait for the row there, so the same crowd would fill the spare backends too.

**What to avoid.** Set `clients.backends_max` above the number of clients that may wait at once, and retry after `40001`.
