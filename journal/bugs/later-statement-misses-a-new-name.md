# A later statement of a message misses a table that has just been created

**State:** open

**Scripts:** none.

**Found by** reading [the barriers of later statements](later-statement-shares-a-barrier.md).

**How it showed.** On a member that is behind, it gets `42P01` for a table whose creation was acknowledged while the statement before it ran. `pg_sequence_last_value()` missed a `setval` likewise.

**Cause.** PostgreSQL looks its names up before any hook of that statement. One that names no table and calls only built-in functions passes no barrier at all. A trigger's `INSERT` passes one only for its constraints, and so can miss a schema change that was acknowledged after the client's statement began.

**Mended in part.** In a query string at READ COMMITTED, the next statement now passes its barrier behind the last one's CommandComplete, under its own `statement_timeout` (`session/barriers.rs`).
It is known by its first word: `INSERT`, `UPDATE`, `DELETE`, `MERGE`, `WITH`, `TABLE`, or a `SELECT` with a `FROM`. So no `COMMIT`, housekeeping or reset waits there.

**What remains.** Other statements of a string, and one that begins with a comment or a bracket. A pipeline's next message is not known at that point, and a function sends no CommandComplete: with the same barrier, a `DO` block still got `42P01`.

**Test.** `transactions::reads::a_later_statement_of_a_query_string_finds_a_table_that_has_just_been_created`. What remains has `open::schema::a_later_statement_of_a_pipeline_finds_a_table_that_has_just_been_created`.
Three older tests need a plan that precedes its barrier. Two now also run as pipelines, and the third has its query in brackets.

**Cost.** Such a statement pays a round trip even if it reads only temporary tables or built-in functions.
