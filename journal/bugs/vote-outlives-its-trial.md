# A member's vote for a job outlived the restart that lost its trial

**State:** mended

**Scripts:** none. It was the widest way into [lost-trial-holds-up-sales](lost-trial-holds-up-sales.md).

**How it showed.** A member voted that it was ready, and was restarted while the job waited for another. It began the work again, and still counted as ready. So a rolling restart during a long
change could commit a job that a majority had yet to do, with all writes waiting behind it.

**Cause.** Only a worker withdrew its vote, and the worker had gone.

**Fix.** A replicator withdraws its member's old votes once it has read its own start in the log.

**Test.** `ddl::jobs::a_member_that_restarts_withdraws_its_vote`.

**Cost.** The job waits for that member's second trial, or leaves it behind as any straggler.

**Independent attack.** By reading only: proposals keep their order, so the withdrawal cannot overtake the next vote. The test could begin its job before the origin knew all members to be online, and now waits for that.
