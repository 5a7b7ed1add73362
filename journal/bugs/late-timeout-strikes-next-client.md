# A client with no `statement_timeout` lost its connection to "canceling statement due to statement timeout"

**State:** mended

**Scripts:** none. A recorded history showed it once, on a very busy machine (seed 5, transaction 81815). It broke the promise that a cancel hits only its target.

**How it showed.** The transaction did not commit, and its connection was not used again. It had no timeout and was no job, so the limit on trials played no part.
Several clients of that member had timeouts of 2 to 30 ms. The record does not say which backend served whom, so it cannot name the one. The test gives the same error in the way below.

**Cause.** If the timer expires after a statement's last check for interrupts, PostgreSQL commits and says that it is ready, with the timeout still pending.
It ignores a user's cancel while idle, but not a timeout: it raises that as soon as it has read the next message. On a pooled backend that is
the next client's. It comes before the adoption begins, and so before the adoption's shield, and an adoption that fails ends the connection.

**Fix.** When a transaction ends with no statement still running, the backend stops the timers of `statement_timeout` and `lock_timeout`, and drops a timeout that
it has not served (`session/timeout.rs`). So does a top-level `COMMIT` or `ROLLBACK`, since the end of a failed block calls no callback. A procedure's timeout outlasts its commits, as before.

**Test.** `a_timeout_that_comes_too_late_for_its_statement_strikes_no_other` sends a long comment, which PostgreSQL reads without a check.
We found no way to force the same moment for `lock_timeout` or a failed block, so those two have no test.

**Cost.** None that we know of.

**Independent attack,** by reading only. A user's cancel is dropped only together with a timeout that has expired, since PostgreSQL has one flag for both, and only once the statement has run.
A cancel in that instant does not stop the rest of a message of several transactions. PostgreSQL does not promise that a cancel takes effect, so this was left.
