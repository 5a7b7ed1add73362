# A half-sent large transaction kept its rows for as long as its member's link was bad

**State:** mended

**Scripts:** `half-sent-load-stops-sales-for-good.py`. Since whole transactions take their locks, it shows this bug only with `interlock.optimistic` on for its load. The seat then sells after 9 s with the fix, and not at all without.

**Found by** an independent test of the core.

**How it showed.** The origin's link began to lose large packets during an upload. Its client got `08007` and left. A sale of one of those rows on a healthy member still hung after 71 s.

**Cause.** The others took a lagging origin for one that would end its own job. Its `Abort` was stuck behind the fragments.

**Fix.** They abort a job whose origin has not been online for 6 s (`jobs/coordinator.rs`). That origin gives up its clients after 5 s, so no job is lost that anybody still waits for.

**Rejected.** Aborting as soon as the origin is stalled. A member that is slow for a few seconds would lose a migration that it can finish.

**Test.** `a_job_does_not_outlive_the_client_that_its_lagging_origin_has_given_up` in `replicator`.

**Cost.** None. A wait for a reservation still does not make the origin wanted. So with a hung disk in a quiet group it lags only after 10 s, and the rows are free after about 15.
