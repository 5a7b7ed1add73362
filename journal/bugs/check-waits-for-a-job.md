# A check that began during a schema change stopped all commits for 5 s

**State:** mended

**Scripts:** none. It was found in an attack on [schema-change-waits-for-a-check](schema-change-waits-for-a-check.md).

**How it showed.** With checks and schema changes in two loops, a change took 5 s, and checks said that a member's snapshot took too long.

**Cause.** Appliers stand still while a check locks the tables. A job's trial holds one on every member until it commits, which it cannot do then. Only the limit on that pause ended the wait.

**Fix.** A check first waits up to 5 s for locked tables, while commits go on. If it then has to wait for a job's worker, it ends, within a tenth of a second (`check/digest.rs`).

**Test.** `faults::recovery::a_check_does_not_wait_at_its_mark_for_a_schema_change`.

**Cost.** A check that meets a long schema change fails, as one does that such a change meets.

**Independent attack.** By reading only, and repeated runs of the test. Nothing found.
