# `SKIP LOCKED` reported nine free seats as taken

**State:** mended

**Scripts:** `skip-locked-skips-rows-that-nobody-holds.py`

**How it showed.** A statement that had first waited for the writer of ten rows got one of them. With locking off it got none.

**Cause.** A row that had changed since the statement's snapshot was skipped, on the ground that its writer had it locked a moment ago.

**Fix.** With locking on, that shortcut went with [fetching ahead](rows-fetched-ahead.md). With it off, PostgreSQL is given the newest version to recheck (`locks/recheck.rs`).
If that fails the query's conditions, the row is skipped. Otherwise the query is run again, or gets `40001` if it cannot be.

**Test.** `transactions::as_postgresql::rows_that_changed_during_a_statement_are_skipped_only_if_they_are_no_longer_wanted`.

**Cost.** With locking off, a `40001` in place of some wrong answers. A queue whose rows are taken for good gets none.

**Independent attack.** Eight queries with joins, self-joins, `LATERAL` and `WITH` met six kinds of commit in their middle, on a plain, a partitioned and a keyless table and a view, in both modes.
Where an answer differed from PostgreSQL's, it was that of a statement that began after the commit. But see [a transaction's own row](skip-locked-skips-its-own-row.md).
