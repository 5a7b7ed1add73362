# A later statement of a query string misses a table that has just been created

**State:** open

**Scripts:** none.

**Found by** reading [the barriers of later statements](later-statement-shares-a-barrier.md).

**How it showed.** On a member that is behind, it gets `42P01` for a table whose creation was acknowledged while the statement before it ran.

**Cause.** PostgreSQL looks its names up before any hook of that statement. One that names no table and calls only built-in functions passes no barrier at all. A trigger's `INSERT` passes one only for its constraints, and so can miss a schema change that was acknowledged after the client's statement began.

**Tried.** We built a barrier behind each CommandComplete, for the test's query alone. The query string then found the table, but the same two statements in a `DO` block still got `42P01`. A pipeline's next message is not known at that point either.
It was not kept, though it would mend query strings. To finish it, skip it before `COMMIT` and housekeeping, and start the next statement's timeout first.
`a_later_statement_does_not_miss_a_row_that_has_moved_to_a_new_partition` would then need a pipeline, since it waits for a plan that precedes the barrier.

`8c7e014b` finished that, and guessed from the next statement's first word whether it names a table. `3972d20b` undid it for want of an independent test, not for a fault.
A later reading found no fault in it either. But it leaves pipelines, functions, schema changes and any statement that begins with a comment, and makes one that reads only temporary tables pay a round trip.

**Considered, on paper.**
- PostgreSQL calls a hook when it works out the search path, so a path that is marked stale after each statement would bring us in before the next one's names. That hook cannot tell a table's name from a function's. Every pool's reset and every assignment in PL/pgSQL would wait for the group.
- When a name is missing, pass the barrier then, and give `40001` if the schema has changed. That covers all three kinds, and the gateway would run again what its client has not seen. It must wait while an error is reported, with the transaction's locks held, and an `EXCEPTION` block could catch the error first. It is the one to try next.

**Test.** `open::schema::a_later_statement_of_a_query_string_finds_a_table_that_has_just_been_created`.

**Cost.** None.
