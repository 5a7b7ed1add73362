# One rival migration in 150 got `23505` from a catalog

**State:** mended

**Scripts:** none

**Found by** an independent tester of [the fix](rival-migration-fails-with-another-error.md) in which it is a gap.

**How it showed.** Three runners each inserted a migration's number, and created its table. Now and then a loser got a duplicate in `pg_type`, which nobody retries. In PostgreSQL it would have waited at the insert.

**Cause.** Its `CREATE TABLE` waited for the winner's row in the catalog. That error was not among those that become `40001`.

**Fix.** A duplicate in a catalog becomes `40001` if the transaction has inserted into a table with a key (`transaction/overtaken.rs`). Such an error only ever comes of a rival.

**Test.** `ddl::schema_races::a_migration_that_has_waited_for_a_rivals_row_in_a_catalog_fails_with_a_conflict`.

**Cost.** None.
