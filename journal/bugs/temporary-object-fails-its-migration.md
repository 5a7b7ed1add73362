# A temporary object that uses a new permanent one fails the `COMMIT`

**State:** open

**Scripts:** none

**Found by** an independent test of the clients, with [the rows that were refused late](row-is-refused-at-its-commit.md).

**How it shows.** A transaction creates a type, and a temporary table with a column of it. Its `COMMIT` gets `0A000` at every try.

**Cause.** The type gets another OID when it commits, and the temporary table's catalog rows are kept as they are.

**Weighed, and not built.** A refusal at the statement would break the migrations that drop their staging table before they commit. A whole mend gives those catalog rows the new OIDs, also within stored expressions.

**Test.** `open::schema::a_temporary_table_of_a_new_type_fails_no_commit`.
