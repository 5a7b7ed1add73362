# An imported `regproc` value printed as a number if it named a function that we replace

**State:** mended

**Scripts:** none

**How it showed.** A column held `'nextval'::regproc` before `init --from`. Afterwards it read `1574`, alike on every member, and no longer equaled that function.

**Cause.** The functions for sequences, advisory locks, `pg_notify` and `pg_terminate_backend` get new OIDs, because PostgreSQL calls a built-in OID without looking at the catalog.
The import [rewrites the calls in the catalogs](import-loses-functions.md), but not values.

**Fix.** A refusal, since hardly any database stores the name of one of these functions so. `init` names each column of a table or materialized view, and each stored expression, that holds such a
`regproc` or `regprocedure`, however deep in arrays, domains, composites and ranges (`setup/replaced.sql`). It reads the rows without the planner, so no user's code runs. The source is unchanged.

**Test.** In `operations::import`: `a_value_that_names_a_function_that_we_replace_is_not_imported` and `a_value_that_names_another_function_is_imported`.

**Cost.** Such a column must be made `text` for the import. `init` reads a table once more for each column that could hold one. A group that was founded before keeps its numbers.

**Rejected.** Rewriting the values: a new OID sorts elsewhere, so a row could break a check, and a range could be reversed. No code was tried for that.

**A second attack.** A database was imported that had eight contrib extensions, copies of the catalogs' `regproc` columns, a partitioned table with a long array of them, an empty materialized view, a dropped field that had named `nextval`,
and a view whose names and strings look like stored constants. So was one with nine overloads and namesakes of the functions that we replace, which all still worked.
The expected-to-fail test could not pass under a refusal. Its two successors demand that each place is named and that other values survive, which is as strict.
