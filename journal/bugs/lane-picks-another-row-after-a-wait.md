# A locking query that has waited in a lane picks another row

**State:** mended

**Found by** forcing the suite's statements into lanes.

**How it showed.** `ORDER BY id LIMIT 1 FOR UPDATE` waited for seat 2, whose holder freed seat 1. PostgreSQL returns seat 2. The lane returned seat 1, and held both.

**Cause.** After its wait the query ran again with a new snapshot, in the lane or in a backend, and that run always counted.

**Fix.** A second run in the lane counts only if it needs the same locks and returns as many rows, as in a backend. Otherwise the statement falls back, and takes its first snapshot along. The lane keeps a transaction's first snapshot to its end, so that any later one can still be used.

**Considered.** The lane could follow a row to its newest version and check that again itself. But then the statement has two snapshots, and its claims no longer count from one start.

**Cost.** A queue for the first free row leaves the lane whenever the holder takes that row.

**Test.** `transactions::lane_answers::a_locking_query_that_has_waited_picks_the_row_that_postgresql_would`.
