# A concurrent unique index failed the `COMMIT` of each sale that referred to its table

**State:** mended

**Found by** an independent test of the core.

**How it showed.** With no fault, 45 of 130 `COMMIT`s failed beside five builds: every sale that was open and had locked a row of that table, as a foreign key does. `b3742c03` has it too.

**Cause.** Whoever had locked or written a row claimed that it may have checked uniqueness against an unfilled index, from its first lock on. The step that enforces the index beats that claim, and waits only for writers.

**Fix.** Only a writer makes that claim, from its first write.

**Test.** `ddl::dated_claims::a_concurrent_unique_index_fails_no_commit_of_those_who_have_locked_its_tables_rows`.

**Cost.** None.
