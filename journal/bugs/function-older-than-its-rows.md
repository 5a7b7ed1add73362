# A statement ran an old function on the rows that came with its replacement

**State:** mended

**Scripts:** none. `tools/audit/run --locking` showed it once in each of two runs, on a machine with four or five runnable processes for each core.

**How it showed.** One transaction replaced a SQL function and changed a row. The first statement of another, at `REPEATABLE READ`, returned the new row and the old function's result.

**Cause.** There were three gaps. A commit is visible a moment before other backends' plans hear of it. A plan is checked before its snapshot is taken, or moved. And a backend that has its tables' locks
already does not look for news of the catalog at all. Plain PostgreSQL 15 returns `1|2` too, when a transaction at `READ COMMITTED` runs a prepared statement again. But a snapshot here is to be a prefix of the log.

**Fix.** `schema/fresh_plans.rs`. Appliers record where a function last changed. A statement whose snapshot sees a change that its backend may not have heard of waits until that is announced, and hears it.
If the news concerns a function of the plan, the client's statement is parsed and planned again before its executor starts.

**Tests.** In `ddl/announcements.rs`: `a_statement_runs_no_function_that_is_older_than_its_rows`, which was expected to fail and now lets the commit go on once the reader waits for it,
`a_plan_that_was_checked_before_its_snapshot_is_made_again` and `a_write_that_is_bound_early_runs_no_function_that_is_older_than_its_rows`. One run of the audit with locking on, on four cores, then passed.

**Cost.** Two reads of shared memory for each statement. After a change to any function, writes and queries that call a user's function wait for the rest of that commit. A statement that is planned again
gets `40001` if its columns or its rules have changed, or if it has a backslash and its backend has ever run with `standard_conforming_strings` off.

**As in PostgreSQL.** A statement that is already running keeps the body that it has built in, also for a row that it has waited for. So does a query within a function, if the change commits while that function runs.

**Independent attack.** Twelve clients on three members ran 16 kinds of statement against two loops of `CREATE OR REPLACE FUNCTION`, with locking off and on: prepared and plain, strings, cursors, `EXECUTE`, rules, `MERGE`, triggers,
policies, `SECURITY DEFINER`, a hot row and parallel queries. Nothing crashed or hung, but that and reading found [six faults](statement-is-planned-again-wrongly.md).
A reader that waited for a held commit served `statement_timeout`, got the new answer after that applier was sent `SIGTERM`, and lost its connection after `SIGKILL`.
With locking on, a trigger may still run a function that is newer than its statement's rows, as in PostgreSQL.

The test that moved here is stricter than the open one. That accepted any error, and would now wait for a commit that it holds up itself.
