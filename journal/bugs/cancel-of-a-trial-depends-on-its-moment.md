# A migration failed as "canceled" although its client had canceled nothing

**State:** mended

**Scripts:** none. `a_batch_that_is_cancelled_halfway_is_applied_again_and_once` failed now and then.

**How it showed.** The test cancels the backend in which another member tries a schema change, and demands that the change commits. Once it got `57014` instead.

**Cause.** A trial was repeated after an error only if it had run for less than 100 ms. So the same signal was harmless or fatal by its moment, and the test passed only while it was quick.

**Fix.** A canceled trial is repeated however long it has run, as an applier's batch is, up to the four trials that any job gets.

**Test.** The same one, which now holds the trial at a gate and cancels it only after 200 ms. Without the fix it fails every time.

**Cost.** One `pg_cancel_backend` on a worker no longer ends a job, and its work is done again. `interlock.cancel_job` and the client's own cancel do.

**Independent attack.** By reading only. A function that raises `57014` itself gets four trials and no more, and a trial whose turn has come does not start again as a trial.
