# An insert of a duplicate waited for its values in later indexes

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, in a table with several constraints. An `INSERT` whose primary key was taken waited for whoever had written its value of another unique column, and could get `40P01` there. PostgreSQL answers `23505` at once.

**Cause.** A row's values in all indexes were locked before the first was checked.

**Fix.** A plain `INSERT` searches each plain unique index but the last constraint's, and asks for no lock past one that has its value. After the grant it searches again, and takes the other locks if the duplicate has gone.
If it goes later still, the row is written without them, and its claims decide.

**Test.** `transactions::as_postgresql::an_insert_of_a_duplicate_does_not_wait_for_its_values_in_later_indexes`.

**Cost.** With locking on, one more search of each such index for each inserted row, unless its value was just drawn from a sequence. It was not measured. Those searches count in `idx_scan`. [Other statements still wait](unique-values-wait-needlessly.md).
