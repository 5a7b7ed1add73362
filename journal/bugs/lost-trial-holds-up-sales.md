# A member that loses its trial just as a job commits applies no sale until it has done the job again

**State:** open

**Scripts:** none. `journal/jobs.md` had it as possible.

**How it showed.** One member's worker was ended after its vote, and the job committed before the vote could be withdrawn. That member restarted its PostgreSQL, rewrote the table again in its turn, and applied nothing meanwhile.
The others went on. If *all* members lose their trials at that moment, all sales wait for as long as the job takes.

**Cause.** A vote is not a promise: a trial is an open transaction, and commits are applied in order.

**Tried.** A member that restarts now [withdraws its vote](vote-outlives-its-trial.md), which had stood for as long as the job was open. What is left is the time until that is logged.
Another round of votes would only move the moment. To close it, a trial must survive its backend.

So a prototype ran `PREPARE TRANSACTION` before the vote, and at the job's turn `COMMIT PREPARED` and then a transaction that stored the position. On three members, the trial outlived the end of a worker's backend, and the job committed. But it did worse harm in two ways:

- An older snapshot saw a rewritten table as empty, and got no `40001`. What a commit records for other backends is worked out from its own locks and memory, and a prepared transaction has left those behind.
- A member that was killed between the two commits, which were held 2 s apart, did the job a second time. A digest caught that, and the member fetched the database. A job that is only rows has no such digest.

A prepared transaction cannot store a position that is not known yet, and PostgreSQL commits no two transactions as one. Snapshots, recovery and state transfers would all have to learn of positions from a second place. That was not built, and the prototype was dropped.

**Mended in part.** It used to take only a majority, because writers are paced by what a majority has applied. A member that is still at a job 300 ms after its turn came now says so, and is left out of that
majority, like one that [a stubborn backend](stubborn-backends-stop-all-sales.md) holds up. So one member that has kept its trial is enough to sell. Promise 1 is as before: each commit is flushed on a majority, and each of those has a database to apply it to.
The test is `faults::slow_members::sales_go_on_while_a_majority_does_a_job_again_whose_trials_it_has_lost`.

**Why the rest stays.** A member that has lost its trial has two ways to apply later sales sooner.

- *Apply them ahead of the job.* Its snapshots would then show a sale without a job that was acknowledged before it, against promises 3 and 4. If it showed none, it would still be out of service.
- *Never lose the trial.* That is the prepared transaction above. Nothing shows it to be impossible, and promise 1 does not forbid it. It needs positions in a second place, and was not built.

So this stays an open bug, and is no limit.

**Test.** `open::hangs::a_member_that_loses_its_trial_at_the_last_moment_goes_on_applying_sales`, which is expected to fail.

## What to avoid

Do not restart several members, or end the backends of `interlock_system`, as a long schema change is about to commit.
