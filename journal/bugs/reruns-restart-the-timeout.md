# Each rerun of a statement had a new `statement_timeout`

**State:** mended

**Scripts:** none

**Found by** its authors, by reading.

**How it showed.** A statement of 2 s that lost once succeeded after 4 s, under a timeout of 3 s.

**Cause.** The timer is the backend's, and the gateway sends the statement again.

**Fix.** From its second attempt on, a lone statement ends with `57014` once all its attempts have taken that long (`conversation/time_limit.rs`). The backend sends the tags of a batch together, so the gateway cannot time each statement.

**Test.** `clients::clocks::all_attempts_at_a_statement_share_its_timeout`.

**Cost.** A rerun's wait for a turn or a backend counts too.

**Tried and failed.** A batch first had its timeout once for each statement, unless its text named the setting. An independent test raised it through a function, and got a false `57014` (`rerun-ignores-a-raised-timeout.py`; `a_batch_that_raises_its_timeout_has_that_in_each_attempt`).

**Batches.** A batch again has its timeout once for each statement, over all its attempts, which is the most that it could take on PostgreSQL. The backend now reports a statement that has raised it, in whatever way
(`clients::clocks::all_attempts_at_a_batch_share_its_timeouts`).

**A batch that raised its timeout** had that anew in each attempt. The report now carries the new value, and the longest counts for each statement. The batch could take that long on PostgreSQL, so no `57014` is false
(`clients::clocks::all_attempts_at_a_batch_share_the_timeouts_that_it_has_raised`).

**A batch that set a timeout in a session without one,** as by `SET LOCAL`, had that anew in each attempt. Each attempt is now timed from its `SET` on, and those times add up
(`clients::clocks::all_attempts_at_a_batch_share_a_timeout_that_its_session_lacks`). That costs such a transaction one early write to the gateway.

**What remains.** One statement can use up the time of the others. A batch that lifts its timeout has no bound over all attempts but `interlock.retries`. `lock_timeout` is for each wait.

**Rejected.** One deadline for the whole batch would fail two statements of 2 s under a timeout of 3 s, which PostgreSQL runs. An exact account needs each statement's time from the backend, and a shorter timer for it in the next attempt. That is not built.
A second reader would not build it: each statement of each batch would need a write of its own to the gateway, in every session with a timeout. What is left gives no wrong data, the batch ends within the time that PostgreSQL allows it, and `interlock.retries = 0` is exact.
It is [listed as open](statement-uses-its-batchs-timeouts.md).
Timing the gateway's own barrier was built and undone in `3972d20b`, since it could fail a `COMMIT`. Nothing here times a wait that was not timed before.

**A rerun also timed its commit's deferred checks,** which PostgreSQL does not (`rerun-times-out-a-batchs-commit.py`, from an independent test). The backend now reports that they begin. The test is `clients::clocks::no_attempt_times_the_deferred_checks_of_its_commit`.
