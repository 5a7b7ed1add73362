# Waiters for a row filled the pool, and its holder was evicted for a `Parse`

**State:** mended

**Scripts:** `waiters-fill-the-pool-and-stall-a-prepare.py`

**How it showed.** A client that held a row on one connection and prepared a statement on another stalled, until the holder got `40001`.

**Cause.** A `Parse` needs a backend, and queued behind transactions that could not end before it did.

**Fix.** While its role is short of backends, a client that only prepares statements goes first, and may have half of what that role leaves to others.

**Test.** `transactions::crowds::a_statement_is_prepared_although_waiters_for_a_row_have_filled_the_pool`.

**Cost.** For that moment, other roles find a seventeenth of the pool free in place of a ninth.

**What remains.** A pool of eight backends or fewer for each loop has nothing to spare. And a statement that runs still needs a backend, as it needs a connection in PostgreSQL.

**Independent attack.** Named and unnamed statements, with a Describe and a Sync, were prepared at once. A Parse that ends in Flush, as asyncpg's does, or that follows a `BEGIN`, still queued: after five seconds a waiter was evicted for it with `40001`.
That [has been mended since](parse-without-a-sync-queues.md).
