# A statement can run an old function on the rows that came with its replacement

**State:** open

**Scripts:** none. `tools/audit/run --locking` showed it once in each of two runs, on a machine with four or five runnable processes for each core.

**How it showed.** One transaction replaced a SQL function and changed a row. The first statement of another, at `REPEATABLE READ`, returned the new row and the old function's result.

**Cause.** A commit is visible a moment before other backends' plans hear of it, and an applier can lose its core in that moment. By its source, PostgreSQL has the same gap.

**Why it is not mended.** No code was tried. No hook comes between the snapshot of a `Bind` and the check of its plan. Failing afterwards each statement whose plan has just been invalidated
would give readers `40001` for schema changes that do not concern them.

**Test.** `open::plans::a_statement_runs_no_function_that_is_older_than_its_rows`, which is expected to fail.

## What to avoid

If a function and a table's rows must change together, have the migration `LOCK` that table first.
