# A unique index admitted a value once through each member

**State:** mended

**Scripts:** none. It was a documented difference.

**How it showed.** Its function was declared `IMMUTABLE`, and looked a name up in `pg_class`. Three inserts of one name committed.

**Cause.** The key was an OID, and those differ between members. Queries that use a table were not examined for that.

**Fix.** A query that uses a catalog and returns a column of type `oid` counts as exposing one. So the rows are refused with `0A000`, and any other index is computed by each member. Such a function is not immutable, and PostgreSQL's users rarely index one.

**Test.** `ddl::user_code::a_unique_key_may_not_be_an_oid_that_a_function_looks_up`.

**Cost.** That refusal.

**What remains.** A function that is falsely declared `IMMUTABLE` can still read something else that differs between members, or branch on an OID in a query's condition. That is a documented difference.

**Independent attack.** Of twelve bodies, six admitted a name through each member. Five hid the OID in a subquery, a `WITH`, a `UNION`, a `VALUES` or a whole row. The results of
those now count too, even where the outer query drops them (`no_subquery_hides_an_oid_…`). The sixth turned a `regclass` into a number in a query of a user's table.
The results of every query that uses a table are now examined like an expression, and a system column counts too (`no_query_of_a_users_table_hides_…`).

**A bug that this caused.** Looking into subqueries at first took `EXISTS (SELECT FROM pg_locks ...)` for a result, since that view has columns of type `oid`. Such an index could then not be built.
`a_concurrent_index_whose_rows_cannot_be_sent_says_what_is_left` showed it. `EXISTS` now counts as a condition.

**A second attack** looked for needless refusals, with 21 bodies in SQL and in PL/pgSQL. Enums, composites, arrays, whole rows and text search were accepted. `ORDER BY ctid` was refused, rightly.
So was, needlessly, a function that reads a table through a view or a `SELECT *` that has a `regconfig` column, although it drops that column. Reading the table directly is accepted.
