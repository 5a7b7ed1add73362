# A busy queue handed out a job that another worker had locked

**State:** mended

**Scripts:** `busy-queue-hands-out-a-job-that-is-locked.py`

**How it showed.** Once a function that takes a job also wrote a hot row, its `FOR UPDATE SKIP LOCKED` returned a locked job.

**Cause.** With locking off, a convoy took no row locks and looked at none.

**Fix.** It takes them like any transaction. A follower that would have to wait runs alone, as with locking on.

**Test.** `a_rider_skips_a_row_that_is_locked_on_any_member`, in `transactions/hot_rows.rs`.

**Cost.** A round trip to the lock manager for each further row that a convoy selects `FOR UPDATE` or `FOR SHARE`.

**Independent attack.** The script with `FOR NO KEY UPDATE`, and with the lock in a subquery of an `UPDATE` that follows the hot write: over 2,000 jobs were taken in convoys, and never the locked one.
A queue on `pg_try_advisory_xact_lock` was right too, and rode in no convoy.
