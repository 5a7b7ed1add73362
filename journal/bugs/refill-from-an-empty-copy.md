# A refill from an empty copy, or with locking on, lost sales

**State:** mended

**Scripts:** `refill-from-an-empty-copy-loses-sales.py`

**Found by** an independent test of schema changes (K343).

**How it showed.** The migration that gets `40001` if its copy has a row committed if it had none. With `interlock.locking` it committed in either case.

**Cause.** [The rule](refill-elsewhere-overwrites-a-sale.md) was checked for each row, and only where the first writer wins.

**Fix.** It is also checked as a statement starts that may insert: `INSERT`, `MERGE`, `COPY` and `CREATE TABLE AS`. With locking on, it goes by the table's first use.

**Test.** `ddl::refills::no_refill_in_any_mode_drops_a_sale_that_its_copy_has_missed` and `with_locking_on_a_refill_commits_only_if_its_copy_is_current`.

**Cost.** With locking on, such a migration now gets `40001`, unless it locks the table before it reads it.

**Tried and failed.** With locking on, a query that had only waited for a row's lock counted as a stale copy (`transactions::twins`). The next version took one that locks rows and reads no column for no copy at all.
An independent test then lost a sale with it: such a query still tells that the table is empty (`locked-look-at-an-empty-table-lets-a-refill-drop-a-sale.py`). It now counts as a copy from its end, and one that also writes from its start.
That misses a row which is inserted while the query runs or waits, as on PostgreSQL. The test is `with_locking_on_no_refill_drops_a_sale_that_came_after_a_query_that_only_locked`.

**Limit.** A program that loops over an empty copy runs no insert. It sends what a job does that looks at a table and empties it, and commits as on PostgreSQL.
