# A table that was only prepared fails a `COMMIT` at REPEATABLE READ

**State:** mended

**Scripts:** none

**Found by** reading the fixes after `b3742c03`.

**How it showed.** After a transaction's snapshot, another locks a table strongly and commits. The first prepares a query of that table, never runs it, and writes. Its `COMMIT` gets `40001`.

**Cause.** `named_tables.rs` claims that lock from the snapshot, and no statement checks the claim.

**Fix.** It is claimed from the next statement that uses rows, by when its lock is held. A table that the transaction has really read is claimed just so.

**Options.** That had been tried and taken back, since [the same change for `LOCK TABLE`](weak-lock-loses-to-an-earlier-holder.md) sold a number twice. But that is a lock which the client has asked for, and it keeps its check.
A check at the next write would fail a transaction that commits if it runs the query.

**Cost.** None.

**Test.** `ddl::commits::a_table_that_was_only_prepared_fails_no_commit_at_repeatable_read`.
