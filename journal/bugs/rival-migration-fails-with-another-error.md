# The loser of two migrations got `42701`, and not `40001`

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** With locking off, graphile-worker's first start through three members at once failed with "column already exists", and with five other errors of that kind.

**Cause.** Each migration first inserts its number, where PostgreSQL has a rival wait. Here the rival goes on, and would lose at its commit. But the catalogs have no snapshot, so its next statement found the migration done.

**Fix.** An uncaught error about the schema gets the code `40001` if both the schema, and a table that the transaction has inserted into, have changed since its snapshot (`transaction/overtaken.rs`).
Fifteen seconds of such starts gave 39 other errors before, and only `40001` afterwards. graphile-worker does not retry that by itself, so it needs `interlock.locking` or a restart.

**Test.** `ddl::schema_races::a_migration_that_a_rival_has_done_meanwhile_fails_with_a_conflict`, which failed before.

**Cost.** A true error of that kind comes only at the retry, if the transaction has inserted into a busy table beside a schema change.

**Independent attack.** A tester raised six errors in a block that had inserted beside a schema change. A syntax error, a denied permission and a program's own `55000` all became `40001` with their messages kept, which is the stated cost; a division by zero kept its code, and `ROLLBACK TO` still let the block commit.

**Later.** The fuzzer found that [this went too far](true-error-passes-for-a-conflict.md). The table must now have a key, a `RAISE` and a lock timeout keep their codes, and the first message has moved to the detail.
