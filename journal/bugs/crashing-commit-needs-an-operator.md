# A commit that crashes PostgreSQL on a majority stops sales until an operator voids it

**State:** open

**Scripts:** none. The one real crash that we found is mended, so it shows only with `interlock.rehearse_crash_on`.

**How it showed.** Each member crashes at the commit three times, and is then `stuck`.

**Cause.** A member that has restarted cannot know whether its earlier life applied the commit and told a client of it. So the group does not void it by itself.

**Why it is not mended.** The model in `voiding/model.rs` finds a lost commit as soon as the rule ignores restarts. To know more, a member would have to flush a record before each answer.

**Test.** `open::hangs::sales_go_on_without_an_operator_after_a_commit_that_crashes_postgres`, which is expected to fail.

## What to avoid

Try a new extension's index types on your real data in a test group first. Have somebody on call who knows `interlock void`.
