# A copy in a lane skipped its barrier, and a `TRUNCATE` destroyed sales

**State:** mended

**Scripts:** `lanes/lane-copies-stale-rows-and-a-truncate-loses-a-sale.py` (K250).

**Found by** an independent test of lanes.

**How it showed.** With `auto` or `local` reads, 400 of 3,000 bookings were in neither table after `INSERT ... SELECT` and `TRUNCATE`.

**Cause.** Only a backend's hook passed [a copy's barrier](stale-copy-commits-before-a-truncate.md). A lane returned from each hook before its steps, so every rule was absent from lanes until somebody remembered it.

**Fix.** In such a session a lane admits no write that names another table, unless an optimistic block has its snapshot already. Each step of the hooks now says what a lane does instead, or does not compile (`extension/src/hooks/steps.rs`).

**Test.** `transactions::lane_admission::a_copy_by_a_stale_reader_has_every_sale`. `transactions::lane_parity` is the generic test.

**Cost.** Such copies need a backend.

**Not covered.** The compiler sees the steps of the hooks, and not a rule that is added within one, such as `commit::run`.
