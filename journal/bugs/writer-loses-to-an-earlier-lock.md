# A writer loses to a schema change that had ended before its write

**State:** mended

Only the third case below is left.

**Scripts:** none. We found it by trying the neighbours of [a mended bug](holder-loses-to-a-lock-that-passed-it.md).

**How it shows.** Another member commits `CREATE INDEX` while a transaction is open that does not have that table for writing. The transaction then writes the table, and its `COMMIT` gets `40001`, in two cases:

- It runs at REPEATABLE READ, and has its snapshot already.
- It had written the table before, and rolled that back to a savepoint.

PostgreSQL commits both. Nothing wrong is stored, but [knex and Lucid confirm such a sale](knex-confirms-a-lost-commit.md).

**Cause,** by reading. The table is claimed from before its lock was taken. With one snapshot that is the snapshot's position. At READ COMMITTED it is that of the first use, which
`read_committed.rs`, `table_locks.rs` and `outdated_plans.rs` each keep, and none forgets when a rollback releases the lock.

**Fix of those two.** There is [one position for each lock](../locks-before-fences.md) that is held, at either level, and it goes with that lock.
Its test is `ddl::bystanders::a_lock_that_came_and_went_before_a_write_does_not_fail_its_commit`.

**A third case fails the write itself,** with "concurrent schema change". It takes any news of the catalog while that write is being planned, even of another session's temporary table. `outdated_plans.rs` then
checks the table from the transaction's start, where the statement's start would do. It came once in 1,800 tries under load. At `0e0450ca` we forced it with an immutable function that sleeps in the planner.
An independent test of migrations then found it at `COMMIT`, in the check of a deferred foreign key: 536 of 600 failed (K66, K151; `deferred-foreign-key-fails-a-commit-after-a-migration.py`).

**Fix of the third.** That check is there for a member that has lost the group's table locks. It is now made only if [that may have happened](commit-loses-to-a-lock-it-waited-for.md).
A write is still told at its statement if a type or a function that its values depend on may have changed since they were made.

**Wrong guess.** The statement's start would not do, since a write that waits for a migration starts before it. Dating each plan by what the planner had heard leaves out cached plans, such as a foreign key's.

**Cost.** A question to the backend's own member, if the schema has changed during the transaction.

**Tests.** `ddl::bystanders::news_of_the_catalog_while_it_is_planned_fails_no_write_after_an_index_build` and `ddl::late_locks::news_of_the_catalog_fails_no_deferred_check_of_a_table_that_has_been_altered`.
Two tests that excused this error no longer do (K98).
