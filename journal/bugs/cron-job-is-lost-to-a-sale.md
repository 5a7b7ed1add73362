# A pg_cron job that met a sale failed, and was not run again

**State:** mended

**Scripts:** `cron-job-is-lost-to-a-sale` (K356).

**Found by** an independent test of clients in 0.2.0.

**How it showed.** A job of one `UPDATE` waited for a sale and got `40001`. From a client the same statement was run again, and succeeded.

**Cause.** Each run holds an advisory lock of the scheduler's. That pins its session, and no work of a pinned session was run again.

**Fix.** The extension reports whether that lock is all that pins a session. If so, the gateway reruns its work by the usual rules, on the same backend, and never in a convoy, which would commit without the lock.
The scheduler cannot retry by itself, since it does not know whether a run has committed part of its work, or acted outside the database.

**Test.** `ddl::pg_cron::a_job_that_meets_a_sale_is_run_again_unless_a_rollback_leaves_something_of_it`.

**Cost.** None. A job still fails where a client's statement would, as after `interlock.retries` tries.
