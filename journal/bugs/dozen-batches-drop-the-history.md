# A dozen batches failed an unrelated long transaction's `COMMIT`

**State:** mended

**Scripts:** `a-dozen-batches-fail-an-unrelated-long-commit.py`

**Found by** an independent test of row locks. `b3742c03` has it too.

**How it showed.** A transaction that had been open while twelve large ones and 3.7 million other claims passed got `40001` for an old snapshot.

**Cause.** All jobs of one generation leave the certifier together, and only eight segments could wait for the archive, which itself kept sixteen.

**Fix.** Both are bounded by their claims, at more than all jobs can have had.

**Test.** `history::tests::all_jobs_that_leave_with_one_generation_reach_the_caller`, in the certifier. Only the script covers the archive's bound.

**Cost.** A member that catches up may keep up to 350 MB of history for a second, where it was 35 MB without jobs.
