# An advisory lock that was released failed another holder's `COMMIT`

**State:** mended

**Scripts:** `released-advisory-lock-fails-the-next-holders-commit.py`

**Found by** an independent test of row locks. `b3742c03` has it too.

**How it showed.** A sale and a load took one advisory lock in turn, and one of them unlocked before its `COMMIT`. The sale's `COMMIT` got `40001` while the load's job was open.

**Cause.** A transaction claims each advisory lock that it has ever held, and the job reserved that claim. No lock stood behind it any more, so nobody had waited.

**Fix.** At READ COMMITTED a job does not reserve that claim. If a job with one snapshot has, the sale waits for its end and is submitted again.

**Test.** `faults::open_jobs::an_advisory_lock_that_was_released_fails_no_commit_beside_a_job`.

**Cost.** Such a `COMMIT` lasts as long as the job. It still fails if that job waits for a reader.

**Independent attack.** A REPEATABLE READ transaction that takes the lock before its last holder has committed still loses to that commit. That is the rule for one snapshot, which cannot see it.
