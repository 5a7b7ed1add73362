# A copy and a `TRUNCATE` in two transactions can destroy an acknowledged sale

**State:** mended

**Scripts:** `xcopy-autocommit-copy-then-truncate-still-loses.py`

**Found by** an independent tester of the fix of [copy-then-truncate-loses-a-sale](copy-then-truncate-loses-a-sale.md). It is older than that fix.

**How it showed.** One member acknowledged a sale. A connection that was already open to another then ran `INSERT INTO archive TABLE sale` and `TRUNCATE sale`, each by itself, as psql does. The sale was in neither table,
and nobody got an error: in 3 of 30 tries without a fault, and in 5 of 5 through a member that was 10 ms away. PostgreSQL keeps a sale that was acknowledged before the copy was sent.

**Cause.** By default a read may miss the newest commits of other members. The copy is such a read, and commits. The `TRUNCATE` is a new transaction that has read nothing, so there is nothing to check.

**Mended in part.** A transaction whose first message begins with a copy of a whole table is now synchronized. That is an `INSERT` or a `CREATE TABLE` that reads a table, or a `COPY TO`, with no `WHERE` or `VALUES` in its text (`gateway/src/sql.rs`).
It costs such a statement a round trip to a majority, and makes it wait on a member that is behind. The finder's script passes, and so does `ddl::discards::a_copy_in_a_transaction_of_its_own_has_every_acknowledged_sale`, which failed before.

**Still open:** a copy with a condition, one within a function or later in a block, and a plain `SELECT` whose rows the client keeps. A second tester also lost sales by `SELECT INTO`, `CREATE TEMP TABLE`, `WITH`, `MERGE`, a copy that is not first in its query string, and a "where" in a comment. So reading the text does not mend it. These fixes for them were considered, and not built:

- A barrier before every transaction mends it. That is `synchronized`, and as the default it would add a round trip to a majority to every sale.
- A barrier before all writes that read a table would cost many sales as much, and would miss the plain `SELECT`.
- The gateway could remember what a connection has read, and fail its `TRUNCATE`. But a retry repeats only the `TRUNCATE`, which must then fail for ever or lose the sale after all.

**Mended** by [the new default](../right-by-default.md). Every statement is synchronized, so the gateway no longer guesses from the text which ones are copies. A client that asks for `auto` or `local` reads has asked for a copy that may be stale.

**Test.** `transactions::libraries::a_copy_that_commits_before_the_truncation_has_every_acknowledged_sale`.

## What had to be avoided until then

Lock, copy and truncate in one transaction. With two, PostgreSQL too loses a sale that comes between them. If sales have been stopped, `SET interlock.consistency = synchronized` before the copy is enough, and so is `interlock.locking`.

## With `auto` and `local` reads

An independent trial of the known bugs lost six sales of six so (`stale-copy-and-truncate-destroy-a-confirmed-sale.py`, K15). With `auto`, `de37ec2` had kept them.

**Fix.** The backend goes by the plan, and not by the text (`session/copies.rs`). A statement that writes one table and reads another, makes a table from a query, or is a `COPY TO`, first passes a barrier.
With `local` that holds only if it writes a replicated table, since the others must work on a member that is cut off.

**What is left** is what a stale read means: rows that the client itself has selected, and a copy in a transaction whose one snapshot an earlier query has fixed.

**Test.** `transactions::one_snapshot::a_copy_has_every_acknowledged_sale_although_reads_may_be_stale`, which failed on `b3742c03`.

**Cost.** Such a statement pays a round trip, and rides in no convoy.

**Independent attack.** A copy still missed a sale through a function, or within an optimistic `DO`, `CALL` or function (`stale-copy-in-a-procedure-loses-a-sale.py`). Such a function now counts as a source,
and a snapshot moves while its message has read no table. The test has those cases. A procedure with one snapshot that reads a table before its copy, or any that copies in a loop, is [a stale reader](stale-reader-misses-a-sale.md).
