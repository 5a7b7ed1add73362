# A `COMMIT` lost to a table lock that its statement had waited for

**State:** mended

**Scripts:** `commit-fails-after-waiting-for-a-table-lock.py` (K150)

**Found by** a review of the design, and by an independent test of table locks.

**How it showed.** An insert that was routed to a partition, a `COPY`, an `EXECUTE` or a stable function waited for a migration and succeeded. Its `COMMIT` got `40001`. knex confirmed 751 sales, and 711 were stored.

**Cause.** The table was claimed from the statement's snapshot, and those statements get their locks later. So were the locks that pass no hook, as a Describe's, from the backend's last look at its locks.

**Fix.** A table is claimed from when its lock is known to be held. The earlier dates count only if a rival could have passed that lock: the member has registered anew since, or its deputy has lacked a lock (`have_stood_since` in `locks/tables.rs`).
A change of a domain also locks the partitioned tables above, since a row passes the domain's checks before it is routed.

**Rejected.** Failing the statement instead: PostgreSQL commits it. Dropping the earlier dates for good: they are what keeps a member that has lost its locks right.

**Cost.** A question to the backend's own member at the hand-off, if a commit came between a statement's snapshot and its first use of a table.

**Test.** `ddl::late_locks`.
