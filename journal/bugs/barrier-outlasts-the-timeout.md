# A wait for a barrier ignored `statement_timeout`

**State:** mended

**Scripts:** none

**Found by** the authors of [the limit on reruns](reruns-restart-the-timeout.md), by reading.

**How it showed.** On a member with a backlog and a wide staleness bound, a read under a timeout of 5 s had no answer after two minutes. With the default bound, such a wait can last 10 s.

**Cause.** The timer is the backend's, and the gateway passes the barrier before it sends the statement.

**Fix.** The gateway times that wait by the session's setting (`conversation/time_limit.rs`), and ends it as it does for a cancel, so savepoints survive.
It leaves out resets, housekeeping, `SET`, whatever follows a commit in one message, and a transaction that has raised its timeout.

**Test.** `clients::clocks::a_statement_that_waits_for_its_barrier_heeds_its_timeout`.

**Cost.** A session whose timeout is shorter than an election gets `57014` during one, where it used to wait.

**What remains.** The statement has its whole timeout again after the wait. The gateway does not hear of a `SET LOCAL` that lowers it.
