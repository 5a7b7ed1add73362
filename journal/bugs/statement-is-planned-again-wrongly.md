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

**Tests.** Six in `ddl/announcements.rs`, from `a_cursor_is_not_planned_again_from_the_first_statement_of_its_string` on. Each failed before. The second run of a query has only the crowd,
in which none of 62,000 statements then had an older function. The old transaction's speed has no test; both cases of the last row now take as long as without a change.

**Cost.** The two new causes of `40001`. With locking off and 15 changes of the function a second, they hit 22 of 35,000 statements, and none with locking on.

**Independent attack.** A second reading suggested four more kinds of fault, and forced cases on one member showed each. No crowd was run.

| How it showed | Cause | Fix |
|---|---|---|
| An Execute message for a `FOR UPDATE` cursor returned the rows of the first statement of the string that declared it. | Its second run is not within a utility statement, and its plan says that it starts at 0. | The length must agree too. `40001` if no statement does. |
| An `INSTEAD` rule, within a string, stored an old function's result with new rows. | Its plan has no place in the text, so it was left as it was. | The same `40001`. |
| A prepared `'\n'` became a line feed. | `standard_conforming_strings` had been turned off, and nothing had been analyzed since. | Its current value counts too. |
| A write that was bound early used another schema's table. | `search_path` was set by an older portal, by a FunctionCall message, or by the write itself before its rule ran. | The first two count as statements. And `40001` if the part that is planned again names a table that its old plan lacks. |

Their six tests follow the others, from `a_literal_is_not_read_again_under_a_setting_that_has_just_changed` on, and each failed before. Each new `40001` needs news of one of the plan's functions.
Reading found no write that is done twice, no right gained, and no kept executor that outlives its plan. While no function changes, nothing is planned again.

A third attack found that a rule's part was still read again after its statement had changed `search_path` or `DateStyle`, if it named the same tables. It then called another schema's function.
A later part now gets `40001` unless all 15 settings by which text is read are as they were when the first began (`a_rule_is_not_read_again_under_settings_that_its_statement_has_changed`).
A table's checks and defaults followed a replaced function, but [a domain's did not](another-clients-function-in-a-key.md).
