# A statement that ended just as its timeout expired hung the next one

**State:** mended

**Scripts:** none.

**Found by** an independent test of waits under short timeouts.

**How it showed.** In a block with `SET LOCAL statement_timeout`, or in a session with that and `idle_in_transaction_session_timeout`, the next statement was never answered. Its client kept its backend. Nothing was lost.

**Cause.** PostgreSQL serves [a timeout that came too late](late-timeout-strikes-next-client.md) when it reads the next message. While a statement waits for its barrier, that is a Flush, by which the gateway stops the idle timer.
A Flush counts as part of a batch, so after the error PostgreSQL ignored everything up to a Sync. The gateway sent the Query, took the error for its answer, and waited for a ReadyForQuery.
With `statement_timeout` alone, one that expired within the deferred `BEGIN` was served at the Close behind it. That client got the error, and no ReadyForQuery: 9 times in 25,000 transactions with a timeout of 1 ms.

**Fix.** The backend drops such a timeout before each CommandComplete and ReadyForQuery, and no longer only at the end of a transaction (`session/timeout.rs`). Its statement has finished by then. That also spares the next statement a `57014`, which PostgreSQL would give it. And the gateway takes an error at that Close for the `BEGIN`'s.

**Test.** `clients::sessions::a_timeout_that_comes_too_late_for_its_statement_does_not_hang_the_next_of_its_block`, and the gateway's `a_timeout_that_is_served_just_behind_the_deferred_begin_is_followed_by_a_ready`. Nothing forces the moment before a CommandComplete.

**Cost.** One look at a flag for each of those replies.
