# A member that loses its trial just as a job commits applies no sale until it has done the job again

**State:** open

**Scripts:** none. `journal/jobs.md` had it as possible.

**How it showed.** One member's worker was ended after its vote, and the job committed before the vote could be withdrawn. That member restarted its PostgreSQL, rewrote the table again in its turn, and applied nothing meanwhile.
The others went on. If a majority loses its trials at that moment, all sales wait for as long as the job takes.

**Cause.** A vote is not a promise: a trial is an open transaction, and commits are applied in order.

**Tried.** A member that restarts now [withdraws its vote](vote-outlives-its-trial.md), which had stood for as long as the job was open. What is left is the time until that is logged.
Another round of votes would only move the moment. To close it, a trial must survive its backend and never give way to an applier, as a prepared transaction does. That was not built:
a prepared transaction cannot store the position at which it will commit, so a snapshot or a crash could fall between the two.

**Test.** `open::hangs::a_member_that_loses_its_trial_at_the_last_moment_goes_on_applying_sales`, which is expected to fail.

## What to avoid

Do not restart several members, or end the backends of `interlock_system`, as a long schema change is about to commit.
