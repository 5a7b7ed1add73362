# The second of two upserts of one row got `23505`

**State:** mended

**Scripts:** `upsert-of-the-same-row-gets-a-duplicate-error.py`

**How it showed.** With locking on and a second unique column, it waited for the first and then failed, every time.

**Cause.** The wait fell between PostgreSQL's look for a conflict and its insert, where only an arbiter index may find a duplicate without an error.

**Fix.** Once the insert has its locks it looks again, and if it is sure to be taken back, it stays out of the other unique indexes. That is carried over from
[the work that was set aside](../set-aside-work.md), which left out upserts within a `WITH`. Those are now covered, and their `DO NOTHING` waits for a row that is being deleted.

**Test.** `transactions::as_postgresql::an_upsert_that_has_waited_finds_the_row_although_another_index_clashes_too`.

**Cost.** One more search of the arbiter index, in tables with another unique one.

**Independent attack.** [Random schedules](../random-schedules.md) with upserts on tables with a second unique column, a partial index or an exclusion constraint gave no `23505` that PostgreSQL could not.
