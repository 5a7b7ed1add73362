# A writer that was cut off passed a table lock that was rolled back

**State:** mended

**Scripts:** none

**Found by** an independent test of the gateway.

**How it showed.** A member was cut off while it had an open writer that was [optimistic](optimistic-write-guards-nothing.md), or had only inserted into a table without a key.
Another client got `LOCK TABLE`, read and rolled back. The member returned, and the writer committed (D99). So an export that locked to wait out all writers had a gap.

**Cause.** Such a writer holds no lock in the group that it could lose, and a lock that is rolled back leaves no claim in the log.

**Fix.** The lock's fence is in the log. A member notes those that it reads while it is evicted, and fails its older writers of those tables (`replicator/src/missed_locks.rs`).
A write set without locks now names its member's registration too. So one that was in flight during the eviction comes back, is checked, and is submitted again.

**Options.** To fail every writer of an evicted member would fail knex's `COMMIT` for no reason. To commit a claim at each rollback would miss a holder that dies, and could fail the holder itself after a savepoint.

**Test.** `clients::faulty_commits::a_writer_that_was_cut_off_does_not_pass_a_table_lock_that_was_rolled_back`.

**Cost.** A write set without locks is encoded once more, and waits for up to 10 s while a member that serves is not registered. A batch's fence counts like a lock's.
If nothing has committed since the lock, a transaction that spans the eviction loses although it first wrote that table afterwards.
