# A write in an inlined function drew the same identity on every member

**State:** mended

**Scripts:** none

**Found by** an independent tester of the way `nextval` is intercepted.

**How it showed.** A `STABLE` function in SQL returned the rows of `WITH sold AS (INSERT ... RETURNING id)`. `INSERT INTO receipt SELECT * FROM sell()` through each of three members committed three rows with the identity 1.
A plain `SELECT` from it failed with `XX000`, and still moved that member's sequence. It took no special right.

**Cause.** PostgreSQL inlines such a function without looking at its `WITH`, after the planner's hook has turned identity draws into calls. The plan of such a `SELECT` also says that it only reads, which the sandbox and others rely on.

**Fix.** A plan that has more writes among its subplans than its query had in `WITH` is refused with `0A000` (`schema/inlined_writes.rs`).
PostgreSQL's users would rarely send it. Its manual forbids a `STABLE` function to write, it gives `0A000` itself if the call is not inlined, and `XX000` for such a `SELECT` if the table has a foreign key.

**Test.** `data::sequences::a_write_is_not_hidden_in_a_function_that_is_inlined`, which failed before.

**Cost.** That refusal. Declare the function `VOLATILE`.

**The rest of that attack.** On a release build, 37 other statements left the sequence alike on all members. They drew through rules, views, `MERGE`, `ON CONFLICT`, partitions, `COPY`, domains, rewrites,
`ANALYZE`, held cursors, compiled expressions and parallel plans.

**An independent tester of the fix** tried 23 more ways to reach such a function, through views, rules, `MERGE`, `COPY`, cursors and other functions. They were refused or never ran it, and moved no member's sequence.
None of 18 statements without such a function, 17 of them with writes in `WITH`, was refused on any member.
