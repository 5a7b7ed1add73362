# A skipped `ADD COLUMN IF NOT EXISTS` replaced a default

**State:** mended

**Scripts:** none (K175).

**Found by** an independent test of other systems' reported bugs.

**How it showed.** One statement added a column twice. Later rows got the second clause's default. And `DROP a, ADD a NOT NULL DEFAULT f()` got `23502` or `0A000` at its `COMMIT` if `f` read a table.

**Cause.** A replay adds the column with a constant, and then puts back the default of every clause with that name. A column that the statement also dropped was taken for one that exists.

**Fix.** Only the first clause of a name counts, and a dropped column is new again (`schema/record/alter_table.rs`).

**Cost.** None.

**Test.** `ddl::migrations::a_column_gets_the_default_of_the_clause_that_has_added_it`.
