# A skipped `CREATE TABLE IF NOT EXISTS` made a SERIALIZABLE reader lose

**State:** mended

**Scripts:** none.

**Found by** [an independent test of SERIALIZABLE](../checks-of-replicas-and-serializable.md).

**How it showed.** A transaction that only read, and made sure of a table that was there, got `40001` at its `COMMIT` for what it had read.

**Cause.** A statement that changes nothing is logged all the same, because its member may be behind. That made the transaction a job, whose reads are checked.

**Fix.** At that level, a `CREATE TABLE`, `SEQUENCE` or `SCHEMA` with `IF NOT EXISTS` that has written no row of a catalog passes a barrier. It is not logged if no schema change has been applied since it began. Otherwise it is logged as before.

**Test.** `a_transaction_that_changes_nothing_never_loses` and, for the barrier, `a_skipped_creation_waits_until_its_member_has_caught_up`, in `transactions::serializable::rivals`. The second passes on the earlier build too, where the statement already waited for its member, so our barrier may be redundant. No test has it bring a `DROP`, since a `DROP` waited for the slow member however we arranged it.

**Cost.** A barrier in place of a job. Other skipped statements still count as schema changes, such as `CREATE INDEX IF NOT EXISTS`, which locks its table. So does one of these three beside another's schema change.
