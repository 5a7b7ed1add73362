# `REINDEX CONCURRENTLY` deadlocks with a transaction that reads and then writes

**State:** mended

**Found by:** [the independent check](../independent-check.md), in about 3 of 100 tries under load.

**Cause.** After three tries that readers had spoiled, the exchange of the files had every member hold the table in `SHARE` mode, and asked for `ACCESS EXCLUSIVE` on its own.
A transaction could get in to read, and then wait for the first lock to write. The second lock waited for it, and PostgreSQL gave `40P01` at once.

**Fix.** That try closes the table in `ACCESS EXCLUSIVE` mode, like the others. So no newcomer gets in, and a user who goes on to write is let pass. It differs only in going on after 200 ms if just readers are left.
A deadlock in its brief wait for those counts as a wait that timed out.

**Rejected.** Only catching the error: new readers would keep getting in and sticking, and be rolled back without end. Waiting for readers with growing patience, as a migration does: sales would stop for as long as a report takes.

**Cost.** A forced try keeps the table closed 200 ms longer.

**Test.** `ddl::lock_scope::a_concurrent_reindex_does_not_deadlock_with_those_who_read_and_then_write` failed 4 runs of 4 before.
