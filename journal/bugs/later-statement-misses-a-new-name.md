# A later statement can miss a name that has just been created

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

**Mended for every error that reaches the client** (`session/new_names.rs`). If such a statement's analysis finds no table, column, function, type or schema, the backend passes a barrier while it reports that.
If the barrier fails, or brings an object that the error names, the error becomes `40001`, and the gateway runs again what its client has not seen. That covers query strings, pipelines and functions, and costs a statement that succeeds nothing.

The count of schema changes is read at the error, and not at the statement's start. Otherwise one that had waited for a `DROP TABLE` would get `40001` for its true error.
The price is a gap: a change that this member applies between the look-up and the report goes unnoticed.

At first any schema change counted. So a true `42P01` became `40001` whenever someone altered another table, and `clients::protocol_fuzz` failed 4 of 16 runs on a busy machine, and once in CI.
Now the catalogs of the error's kind are searched for a new row whose name is a word of the message. Having the appliers publish the names that they make would cost every schema change, and miss those that no hook reports.

A second reader named what that search misses: a change that gives the name a meaning and writes no row of that name. Such are two tables that swap names, a new cast or a column's new type for a call,
and a schema that is renamed or granted into the search path. The statement then reports what was true when it began.

**Mended for tests of a name.** `to_regclass()` and its eight siblings pass the barrier that their statement has left (`session/direct_reads.rs`). The error of a function's query is examined as above before a handler can catch it,
and a `40001` that is caught fails its statement. A second reader had left both, since programs look for their temporary tables so, and each look now costs a round trip. But so does every later statement that uses a table.
At first a cancel during that wait came out as `40001`, as an independent test found. The error now stays, and the cancel is served before the handler (`a_cancel_of_the_wait_before_a_handler_is_reported_as_a_cancel`).

**Mended for a table or a view that hides an older one** (`schema/claims/hidden_tables.rs`). After a later statement's barrier, if the schema has changed since its transaction began, the names of its plan's relations are looked up again.
If one now leads to a relation that is that new, and may stand in the text without a schema, the statement gets `40001`. A first statement pays nothing for that, and a later one compares two positions.
The same for functions was not built. A plan names them only by hashes, and a replaced function cannot be told from a new one, so deployments would fail statements that are planned again today.

**What remains.** A new function or type that hides an older one on the search path, a better overload, a name that is looked up only while a statement without a table runs, and a trigger's `INSERT`.
Only a barrier before every analysis would mend those, a pool's reset and each assignment in PL/pgSQL included. All need a schema change that is acknowledged while the same message, or pipeline, is running.

**Test.** `open::schema::a_later_statement_calls_a_new_function_that_hides_an_older_one`. In `transactions::reads` are `a_later_statement_reads_a_new_table_that_hides_an_older_one`, `a_later_statement_reads_a_hidden_table_by_its_whole_name_or_through_a_view`, `a_later_statement_that_tests_for_a_name_finds_one_that_has_just_been_created`,
`a_handler_is_told_that_a_table_is_missing_only_if_it_is`, `a_query_string_is_run_again_for_a_table_that_has_just_been_created`,
`a_function_does_not_report_that_a_new_function_is_missing` and, against false alarms, `a_later_statement_reports_a_name_that_no_member_has` and `a_later_statement_reports_a_missing_name_beside_a_change_of_other_names`.

**Cost.** Such an error comes one barrier later. A true one becomes `40001` only if that barrier brings an object of the same name and kind, as in another schema, and its detail has the original.
