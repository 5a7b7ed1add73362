# A bulk statement can lose to a holder that leaves its lane

**State:** open

**Found by** reading. It is what remains of [a false deadlock](fallback-deadlocks-with-a-bulk-insert.md).

**How it shows.** A statement that has changed or referred to over 8,192 rows waits for a row that a transaction in a lane holds, on the same member. That one leaves its lane, and the statement gets `40001`. On PostgreSQL it would go on waiting.

**Cause.** It has the row in the heap before it has the lock, unless the lane's note stops it. It misses the note if that was overwritten, came in the same instant, or is on an older version of a row that is held `FOR KEY SHARE`.
The holder needs the row in the heap too, so one of them must go.

**Not tried.** Notes that are counted could not be overwritten, and notes by the row's key would follow its versions. Both cost every sale in a lane, and neither closes the instant.

**Test.** `open::rows::a_bulk_statement_waits_for_a_holder_that_leaves_its_lane`.
