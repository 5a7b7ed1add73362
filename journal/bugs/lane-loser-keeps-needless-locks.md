# A statement that leaves its lane after a wait keeps locks that it does not need

**State:** mended

**Found by** an independent test of lanes (`lane-loser-keeps-needless-locks.py`).

**How it showed.** With `interlock.locking`, the loser of a seat changed no row. Yet it held the parent of the foreign key that it never set, or the key of a row that had been deleted, until its block ended.
Others waited for those, and could deadlock with it. In the default mode a `SELECT ... FOR` kept the key of a deleted row. No data was lost.

**Cause.** The backend inherited all that the lane had asked for as held. The locks of the run that did not count were among them, and nothing gave them back.

**Fix.** The gateway names the locks that only the unanswered statement has asked for, whatever has made it fall back. The backend keeps them as spare ones, like a batch's.
An operation takes those that it needs without a round trip, and gives them back as any others if its row is gone. The rest go back before any other request, and at the statement's end.
A member now takes locks back from each table of an inherited request, where it looked only at the last.

A statement that runs again in its lane needs nothing: that run counts only if it wants the same locks.

**Test.** `transactions::lane_locks::a_write_that_falls_back_after_its_wait_keeps_the_locks_that_a_backend_would` and `a_query_that_falls_back_after_its_wait_keeps_no_deleted_row` compare the lock table after both ways.
`a_statement_that_falls_back_after_its_wait_is_not_overtaken`, beside them, guards the waiter's place in the queue.

**Cost.** One message if a lock goes back. A statement of several rows may give a later row back, and wait for it again, as a backend by itself would have waited for it only then.

**Not chosen.** Releasing the statement's locks before it falls back would send each loser to the back of its queue. A request of their own, released as a whole, could take with it a fold that bears its number.
