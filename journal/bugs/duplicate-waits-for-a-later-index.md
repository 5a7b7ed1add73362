# An insert of a duplicate waited for its values in later indexes

**State:** mended

**Scripts:** none. [Random schedules](../random-schedules.md) found it.

**How it showed.** With locking on, in a table with several constraints. An `INSERT` whose primary key was taken waited for whoever had written its value of another unique column, and could get `40P01` there. PostgreSQL answers `23505` at once.

**Cause.** A row's values in all indexes were locked before the first was checked.

**Fix.** A plain `INSERT` searches each plain unique index but the last constraint's, and asks for no lock past one that has its value. After the grant it searches again, and takes the other locks if the duplicate has gone.
If it goes later still, the row is written without them, and its claims decide.

**Test.** `transactions::as_postgresql::an_insert_of_a_duplicate_does_not_wait_for_its_values_in_later_indexes`.

**Cost.** With locking on, one more search of each such index for each inserted row, unless its value was just drawn from a sequence. It was not measured. Those searches count in `idx_scan`. [Other statements still wait](unique-values-wait-needlessly.md).

**Independent attack.** No two equal values committed. A row's claims are all made before the search can end, so only locks are left out. We forced the duplicate to go after the last look: an earlier index slept,
while a connection from before locking was turned on deleted the row, and a rival held the later value. The insert then went on without waiting, and got `40001` at its commit, in both orders, at `READ COMMITTED` and `REPEATABLE READ`.
Six clients on three members also inserted, deleted and renamed rows with six values in each of three unique columns. After 7,925 commits and 5,362 duplicates the members agreed, and had as many rows as the commits said.
