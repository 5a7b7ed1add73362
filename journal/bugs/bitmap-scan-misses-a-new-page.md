# An `UPDATE` by primary key matched no row, though the row was there

**State:** mended

**Scripts:** none. Seed 13 of the recorder showed it once, at `16372e3`, as a lost write.

**How it showed.** With locking on, a statement on a member with a slow link returned no row and no error, and its transaction committed. The next statement read the row.
With locking off, a `SELECT ... FOR UPDATE` that had waited for `LOCK TABLE` found nothing in the same way.

**Cause.** A statement takes its table locks in the group after its executor is built, and its snapshot then moves past their last holder. A bitmap scan measures its table when it
is built, and skips all later pages. So if the row had moved to a new page during the wait, the old version was gone for the snapshot and the new one for the scan.
The record does not hold the plan. Its times fit this, and the tests give the same answer every time.

**Fix.** A bitmap scan that comes to a page past the end measures the table again (`transaction/bitmap_scans.rs`). That holds whatever has moved the snapshot.
In PostgreSQL 15 no other scan looks at its table before its first row, and from then on the snapshot moves only if the table is unchanged.

**Test.** In `transactions::snapshots`: `a_query_that_has_waited_for_a_table_finds_a_row_on_a_new_page` and `with_locking_on_a_write_that_has_waited_…`. Both failed before.
They try four kinds of scan.

**Cost.** One comparison for each page of a bitmap scan.

**Independent attack.** We moved a row to a new page, or to another partition, while each of 21 statements waited, most of them with locking both off and on: bitmap scans of hash, GIN and GiST indexes, `OR`, a sample, a cursor, a loop in PL/pgSQL,
a subquery, `MERGE`, a writing `WITH`, a generic plan, and a query behind `LOCK TABLE` with parallel plans forced. Each found the row. Where a stable function had pruned the partitions by the old rows, or a rule's first statement
had read them, the answer was `40001`. None gave a wrong answer.
