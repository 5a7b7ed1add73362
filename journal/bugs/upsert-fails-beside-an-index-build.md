# An upsert gets `23505` while a unique index is built concurrently

**State:** open

**Scripts:** `upsert-fails-as-a-duplicate-while-an-index-is-built` (K347).

**Found by** an independent check of recorded histories on 0.2.0.

**How it showed.** Two clients insert one key with `ON CONFLICT` beside `REINDEX CONCURRENTLY` or `CREATE UNIQUE INDEX CONCURRENTLY`. The one that waits gets a duplicate key in the unfinished index.

**Cause.** It waits for its lock after PostgreSQL has looked in the arbiters. `look_again` (`crates/extension/src/row_locks/upsert.rs`) then keeps it out of the other unique indexes, but only of valid ones.

**Fix.** None has been tried yet. Left to try: count the indexes that are ready for writes, too.

**Test.** `open::migrations::an_upsert_that_waits_for_a_rival_is_no_duplicate_while_its_index_is_rebuilt`.
