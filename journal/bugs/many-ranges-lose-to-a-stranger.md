# A transaction that booked 300 ranges lost to one that overlapped none

**State:** mended

**Scripts:** `many-ranges-lose-to-a-stranger-with-locking-on.py`

**How it showed.** With locking on it got `40001` at its commit, and nobody had waited.

**Cause.** Past 256 rows the commit claimed the whole constraint, and no lock covered that.

**Fix.** With locking on, ranges are claimed cell by cell up to 8,192 rows, which is where locking ends too.

**Test.** `transactions::as_postgresql::many_ranges_do_not_lose_to_one_that_overlaps_none`.

**Cost.** Up to 64 claims for each of those rows.
