# A member that is cut off answers `ROLLBACK` before its rows are free

**State:** open

**Scripts:** none

**Found by** its authors, by reading.

**How it showed.** After that answer, `NOWAIT` or `SKIP LOCKED` on another member can still find the row taken. In six cuts from all, two held the answer for 1.45 s and the row was free each time.

**Cause.** No word can come from the lock manager. The locks end with the member's eviction, of which it cannot hear.

**Mended in part.** A member that has lost only its leader is not silent, so it was evicted only after it had answered. It now waits, for up to 10 s, while it hears any member that serves (`clients::losers::a_row_is_free_once_a_member_that_is_cut_off_from_the_leader_alone_has_rolled_back`).

**Cost.** Behind such a cut, a holder's `ROLLBACK` or error comes that much later.

**Mended for a plain `ROLLBACK`.** When a member gives up on the manager's word, it tells the backend so, and that tells the gateway. The session then ends with `57P01` in place of the tag.
That promises no more than a lost connection does on PostgreSQL, and the client can fail over. A transaction without locks is answered as before
(`clients::losers::a_member_that_is_cut_off_from_all_confirms_no_rollback_that_frees_a_row`).

**What remains,** since ending the session would do more harm:

- `ROLLBACK TO SAVEPOINT`. Its `COMMIT` can still outlast the cut, and knex would take a closed connection there for a sale.
- An error, and the `ROLLBACK` after it. Drivers would raise the end of the session in place of the error. On such a member that error is nearly always about the cut itself.
- By reading: a procedure's own `ROLLBACK`, a block that the member had rolled back for its client, a wait for the manager that a cancel ends, and a transaction in a shared lane.

**Tried and failed.** We built the wait for the manager's word without a limit. The test's `ROLLBACK` then got no answer in two minutes, and `a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write` hung too.
Such clients could not fail over. A longer timer would delay them all, and prove nothing.

**Test.** `open::gateway::a_row_is_free_once_a_member_that_is_cut_off_has_rolled_back_to_a_savepoint`, in which the others' disks hold up the eviction.
