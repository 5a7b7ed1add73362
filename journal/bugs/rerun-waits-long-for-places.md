# A batch that is run again waits two seconds for a place behind an idle holder

**State:** mended. It was in no release.

**Found by** an independent test of the batches.

**How it showed.** The rerun took 2 s longer than its `lock_timeout` allowed, or waited as long for a row that `SKIP LOCKED` then skipped. Others waited behind its places at the rows before.

**Cause.** It had a fence's time for its places, where a single row's place begins with 250 ms.

**Fix.** It has 250 ms for all of them, and then meets the holder at its statement. As with any place, `lock_timeout` does not count that time.

**Not taken:** places at the free rows only. The batch would lose to the sales that are under way at its other rows, which is what places are for.

**Cost.** A batch whose places take longer goes without, and may have its table closed after all. 8,191 rows take eight requests, so that is likely 30 ms or more from the leader. It was not measured.

**Test.** `transactions::lock_batches::a_batch_that_is_run_again_does_not_wait_long_for_a_place_behind_an_idle_holder`.
