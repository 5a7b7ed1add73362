# After a function was replaced, a cursor returned another statement's rows

**State:** mended

**Scripts:** none. All came with [planning a statement again](function-older-than-its-rows.md), or were left by it. Each needs a function to change while a statement that uses it begins.

| How it showed | Cause | Fix |
|---|---|---|
| In `SELECT ...; DECLARE ...`, the cursor returned the rows of the `SELECT`. | A cursor's plan does not say where its statement is, and was taken for the string's first. | Nothing is planned again within a utility statement. |
| An `INSERT` with a rule stored its row, and answered `INSERT 0 0`. | Analyzing it again reset the count. | The count is kept. |
| A write that was bound before `SET search_path` was planned again under the new path. | Its names were looked up again. | `40001`, if another statement has begun since the Bind. |
| A query still returned an old function's result with new rows: 12 of 14,000 statements in a crowd, mostly `FOR UPDATE`. | The snapshot can move after the plan's check. And a query that was run again kept a plan that had been replaced once. | The plan is checked after each move, for `40001` if it is too late to make another. A second run is planned again too. |
| `40001` with locking on, for a column such as `CASE WHEN $1 THEN n::varchar(9) ... END`. | The modifier of its type differs between a generic and a custom plan. | Only the types must agree. |
| A string of 4,000 inserts took 15 s longer. And in an old transaction, 20,000 inserts took 2.5 s, and not 0.07 s. | The whole string was parsed again for each statement. The old snapshot's position was looked up for each. | News from before a statement's analysis does not concern it. A snapshot is caught up with once. |

**Tests.** The last six of `ddl/announcements.rs`, from `a_cursor_is_not_planned_again_from_the_first_statement_of_its_string` on. Each failed before. The second run of a query has only the crowd,
in which none of 62,000 statements then had an older function. The old transaction's speed has no test; both cases of the last row now take as long as without a change.

**Cost.** The two new causes of `40001`. With locking off and 15 changes of the function a second, they hit 22 of 35,000 statements, and none with locking on.
