# A member stopped because a schema change that it had missed deadlocked with a client

**State:** mended

**Scripts:** none.

**Found by** `tools::verify::the_promises_hold_under_faults_in_the_default_mode`, which failed once in eight runs of its module.

**How it showed.** After a pause, a member logged "could not apply a commit" with `40P01`, and stopped. It came back by itself, and nothing was lost.

**Cause.** A client there had read a table, and waited to write it behind the deputy's `SHARE` lock. The others committed a change that needs the whole table. The member's worker borrowed
the deputy's lock and asked for its own. PostgreSQL fails such a request at once, since each would wait for the other. The member looks for blockers only while a worker waits, so it never
found the client. The deputy lets go only after that job. So all 50 tries failed. The first run's logs were not kept, but this story gives the same lines.

**Fix.** After a deadlock of something that has committed, the member rolls back those who hold a table and wait for a second lock on it.

**Options.** A retry that does not borrow would fail all the same, if the job itself takes a weaker lock first.

**Test.** `faults::open_jobs::a_missed_job_gets_past_a_reader_that_waits_to_write`. Without the fix it failed eight runs of eight.

**Cost.** A client that waits in that way for another table, at that moment, gets `40001` too.

**Independent attack.** Clients with `local` reads that retry at once are back before the next try, and still stopped the member (`retrying-readers-still-stop-a-member-that-missed-a-job.py`).
So a replay that has failed once now seizes the tables that its statement will close to readers, and then waits for their holders to be rolled back (`replay/by_force.rs`). Newcomers wait behind it.
A draft took only the tables that the deputy holds, and failed now and then: the job's own weaker lock does the same.
The test is `a_missed_job_gets_past_readers_that_come_back_at_once`.
