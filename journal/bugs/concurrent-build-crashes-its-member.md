# `CREATE INDEX CONCURRENTLY` crashed its member's PostgreSQL if it called a function in SQL

**State:** mended

**Scripts:** none

**Found by** an independent tester of the fixes of indexes. The build before them had it too.

**How it showed.** A predicate such as `status = sold()`, or a GiST index on a function that is not inlined, ended in a segmentation fault. All sessions of that member were lost. No data was.

**Cause.** The statement commits between its steps, which leaves no active snapshot. Its rehearsal and the check of its keys' sizes then called the function, which takes one for granted.

**Fix.** Both run under a snapshot (`schema/index.rs`). The tester's matrix of 21 indexes and 11 statements then gave no crash and no error.

**Test.** `ddl::online::a_concurrent_build_has_a_snapshot_for_the_functions_that_it_calls`.

**Cost.** None.

**Independent attack.** The finder ran both scripts and the matrix again, and nothing crashed.
