# A second refill of a table without a key gets a needless `40001`

**State:** mended

**Scripts:** the second case of `two-new-false-errors.py`

**Found by** an independent test of locks and barriers.

**How it showed.** `TRUNCATE` and `INSERT`, twice in one transaction, lost to a write from before the first.

**Cause.** The second truncation took the transaction's own insert for a use of the old rows.

**Fix.** Only the first truncation of a table counts.

**Test.** `transactions::unkeyed_rows::a_table_that_was_never_read_is_refilled_twice`.

**Cost.** None.
