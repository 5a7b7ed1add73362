# A weak table lock at REPEATABLE READ failed its `COMMIT`

**State:** mended

**Scripts:** none

**Found by** reading the fixes after `b3742c03`.

**How it showed.** A transaction took its snapshot, another locked a table and committed, and the first then locked that table weakly. Its `COMMIT` got `40001`.

**Cause.** The lock is claimed from the snapshot, and no statement checked that claim.

**Fix.** The `LOCK TABLE` does, and gets the `40001`, unless its transaction is read-only.

**Options.** We first claimed the lock from when it was taken, and it committed, as on PostgreSQL. `holders_of_conflicting_table_locks_never_both_commit` showed that this sells a number twice.

**Cost.** Such a transaction gets `40001` even if it would never have written. [A table that was only prepared](prepared-table-fails-a-commit.md) is not checked.

**Test.** `ddl::commits::a_weak_lock_whose_last_holder_the_snapshot_misses_fails_its_own_statement`.
