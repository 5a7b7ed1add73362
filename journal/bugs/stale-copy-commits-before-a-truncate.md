# A copy and a `TRUNCATE` in two transactions can destroy an acknowledged sale

**State:** open

**Scripts:** `xcopy-autocommit-copy-then-truncate-still-loses.py`

**Found by** an independent tester of the fix of [copy-then-truncate-loses-a-sale](copy-then-truncate-loses-a-sale.md). It is older than that fix.

**How it showed.** One member acknowledged a sale. A connection that was already open to another then ran `INSERT INTO archive TABLE sale` and `TRUNCATE sale`, each by itself, as psql does. The sale was in neither table,
and nobody got an error: in 3 of 30 tries without a fault, and in 5 of 5 through a member that was 10 ms away. PostgreSQL keeps a sale that was acknowledged before the copy was sent.

**Cause.** By default a read may miss the newest commits of other members. The copy is such a read, and commits. The `TRUNCATE` is a new transaction that has read nothing, so there is nothing to check.

**Considered, and not built.** No fix was tried, and none is shown to be impossible.

- A barrier before every transaction mends it. That is `synchronized`, and as the default it would add a round trip to a majority to every sale.
- A barrier only before writes that read another table would cost many sales as much, and would miss a copy that the client keeps, as with `COPY TO`.
- The gateway could remember what a connection has read, and fail its `TRUNCATE`. But a retry repeats only the `TRUNCATE`, which must then fail for ever or lose the sale after all.

**Test.** `open::discards::a_copy_that_commits_before_the_truncation_has_every_acknowledged_sale` is expected to fail.

## What to avoid

Lock, copy and truncate in one transaction. With two, PostgreSQL too loses a sale that comes between them. If sales have been stopped, `SET interlock.consistency = synchronized` before the copy is enough, and so is `interlock.locking`.
