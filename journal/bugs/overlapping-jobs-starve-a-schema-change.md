# Inserts into one table kept a change to another waiting, with that table closed

**State:** mended

**Scripts:** none. It was found in an attack on [applier-calls-a-users-function](applier-calls-a-users-function.md), whose fix turned such inserts into jobs.

**How it showed.** Nine clients inserted into a table with an index on a function of a `regclass`. `ADD COLUMN` on another table took 8 s in place of 0.2 s, and that table's writers waited with it.

**Cause.** Each of those jobs reserves a share of the catalogs, and the change needs them whole. It waited for one job at a time, and by then others had begun.

**Fix.** A job that is turned away again, over a claim that it does not reserve, fences that key and waits for the jobs that hold it (`jobs/origin.rs`). It waits a second at first and eight at most.
The oldest job in its way is waited for without a fence, as before, so a long load closes nothing. The same run now takes 0.2 s.

**Test.** `rights::functions::a_schema_change_gets_past_jobs_that_always_overlap`.

**Cost.** Meanwhile the writers of tables with `reg*` values or an index on a user's function are held at their commit. Those in flight at the change's commit lose to it anyway.

**Independent attack.** Six clients ran jobs of 3 s and two changed the schema, on three members. Nothing failed. A plain sale took 0.1 s at most, and one under an index on a user's function 2.2 s.
With jobs of 5 s and the leader frozen, they took 0.5 s and 5.1 s. By reading, the fence falls with each verdict, with a cancel and with its member.
