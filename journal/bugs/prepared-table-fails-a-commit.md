# A table that was only prepared fails a `COMMIT` at REPEATABLE READ

**State:** open

**Scripts:** none

**Found by** reading the fixes after `b3742c03`.

**How it showed.** After a transaction's snapshot, another locks a table strongly and commits. The first prepares a query of that table, never runs it, and writes. Its `COMMIT` gets `40001`.

**Cause.** `named_tables.rs` claims that lock from the snapshot, and no statement checks the claim.

**Options.** Claiming it from the lock let it commit. That was taken back, since [the same change for `LOCK TABLE`](weak-lock-loses-to-an-earlier-holder.md) sold a number twice. A check at the next write was not built.

**Test.** `open::schema::a_table_that_was_only_prepared_fails_no_commit_at_repeatable_read`.
