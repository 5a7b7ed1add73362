# With the pool full of waiters, a `Parse` without a Sync stalls, and a waiter gets `40001`

**State:** mended

**Scripts:** none. It is what remains of [`waiters-stall-a-prepare`](waiters-stall-a-prepare.md).

**How it showed.** Waiters for a row have all the backends of their role. A Parse that ends in Flush, as asyncpg's does, or that follows a `BEGIN`, queues for five seconds. Then a waiter is evicted for it with `40001`.
On PostgreSQL each has a backend of its own.

**Cause.** Such a Parse starts a transaction, and keeps its backend for whatever follows.

**Fix.** It gets a spare backend, like a Parse with a Sync, but executes nothing there. Once the Parse is answered, the gateway rolls back unseen and gives the backend up (`conversation/spare.rs`).
The transaction begins again with its first statement, which queues like any other. So waiters cannot fill the spare backends.

**Test.** `transactions::crowds::a_parse_without_a_sync_evicts_no_waiter_for_a_row`. The fuzzer of conversations lends spare backends too.

**Cost.** While its role is short of backends, the table locks of such a Parse end with it. If a schema change comes before the Bind, the statement fares as one that was prepared before the transaction.

**What remains.** A statement that runs still needs a backend, as it needs a connection in PostgreSQL.

**Independent attack.** 252 random sessions prepared statements with a Flush or a Sync, in and out of blocks, beside 15 writers of one row in a pool of 18, and were compared with plain PostgreSQL. With locking on
no waiter failed. One reply differed: in a failed block, a Bind of an unnamed statement whose Parse had failed got `25P02` for `26000`. That [has been mended since](lost-block-keeps-the-unnamed-statement.md). The test is stricter than the one that was expected to fail, and the fuzzer lost no check.
