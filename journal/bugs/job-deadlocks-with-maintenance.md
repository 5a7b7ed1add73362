# A `TRUNCATE` could deadlock with a member's own maintenance

**State:** mended

**Found by** one failure of `ddl::roles::a_replayed_statement_cannot_become_the_superuser`, on a build whose appliers were made late.

**How it showed.** A `TRUNCATE` got `40P01` just after a concurrent index build.

**Cause.** By reading: the maintenance worker had the table, and waited behind the deputy for a second lock on it. The job then borrowed the deputy's lock, and waited for the worker.

**Fix.** The deputy lets such a waiter pass, and the job can then cancel it.

**Test.** `transactions::strong_locks::maintenance_that_has_a_table_does_not_wait_for_the_deputy` shows that wait, with a session of the member's own role in the worker's place. The `40P01` itself was not forced.

**Cost.** None.
