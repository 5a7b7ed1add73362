# A job kept its rows and tables while too few members could vote on it

**State:** mended

**Scripts:** none. `tools/audit/run --locking` failed once with "orphaned jobs free their tables", at 13 s against a limit of 10.

**How it showed.** Two of five members were online, and a third had its log but was still recovering. Sales could commit, but not on the rows of a large transaction that was waiting for votes.

**Cause.** A job waits outside the log for a majority to be in service, so that it reserves nothing. But it kept its row locks and its fence there, for as long as that took.
And a job that was already open kept its reservation. The audit's record was not kept, so the first is the likely cause of that failure, and not a proven one.

**Fix.** After 4 s, a job that waits outside with a fence or with locks on rows gets `40001`. An open job is aborted once those that are ready or in service have been no majority for 4 s.
The second rule is from [the work that was set aside](../set-aside-work.md).

**Test.** `ddl::jobs::a_job_does_not_keep_its_row_locks_while_too_few_members_could_vote`, and `a_job_that_too_few_members_could_vote_on_is_aborted_soon` in the coordinator.
That takes over one case of `a_job_that_a_majority_never_finishes_is_aborted`, and asks for the abort after 4 s, where it was 60.

**Cost.** Such a job used to commit once enough members were back, and must now be sent again.

**Independent attack.** By reading only. The case that left the coordinator's older test demanded a wait of 60 s, which was the bug. The new test has the same input and asks for
an abort sooner, and the older one keeps its other cases, so nothing is looser.
