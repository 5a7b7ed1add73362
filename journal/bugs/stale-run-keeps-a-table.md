# A block kept a table that only a stale run had used

**State:** mended

**Found by** an independent test of statements that run ahead.

**How it showed.** `LOCK TABLE` or a migration of a parent table waited for a block that had inserted no child.

**Cause.** The run that was ahead of its barrier had inserted one, and so checked its foreign key. The lane kept the tables of every run.

**Fix.** The next run gives up those of them that the transaction's log does not name (`extension/src/lane/transactions.rs`). Until then, which is the length of a barrier, a table lock can still wait for them.

**Test.** `transactions::lane_run_ahead::a_block_does_not_keep_a_table_that_only_a_stale_run_has_used`.

**Cost.** None.
