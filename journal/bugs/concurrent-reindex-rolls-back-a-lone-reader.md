# `REINDEX CONCURRENTLY` rolled back a lone reader that used savepoints

**State:** mended

**Scripts:** `concurrent-reindex-rolls-back-a-lone-reader-with-savepoints.py`

**Found by** an independent test of [the fix that caused it](table-lock-outwaits-a-savepoint.md).

**How it showed.** A transaction read the table and rolled back to a savepoint, four times. It then got `40001`, perhaps at its `COMMIT`.

**Cause.** Each rollback ended the wait for the table's holders, and so used up one of three patient tries. The fourth is forced.

**Fix.** That wait again lasts until those transactions end (`holders::outlast_holders`), as PostgreSQL's does.

**Cost.** None.

**Test.** `ddl::lock_scope::a_concurrent_reindex_outlasts_a_reader_that_rolls_back_to_savepoints`.
