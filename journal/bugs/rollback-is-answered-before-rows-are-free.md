# A member that is cut off answers `ROLLBACK` before its rows are free

**State:** open

**Scripts:** none

**Found by** its authors, by reading.

**How it showed.** After that answer, `NOWAIT` or `SKIP LOCKED` on another member can still find the row taken. In six cuts from all, two held the answer for 1.45 s and the row was free each time.

**Cause.** No word can come from the lock manager. The locks end with the member's eviction, of which it cannot hear.

**Mended in part.** A member that has lost only its leader is not silent, so it was evicted only after it had answered. It now waits, for up to 10 s, while it hears any member that serves (`clients::losers::a_row_is_free_once_a_member_that_is_cut_off_from_the_leader_alone_has_rolled_back`).

**Cost.** Behind such a cut, a holder's `ROLLBACK` or error comes that much later.

**Tried and failed.** We built the wait for the manager's word without a limit. The test's `ROLLBACK` then got no answer in two minutes, and `a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write` hung too.
Such clients could not fail over. A longer timer would delay them all, and prove nothing.

**Test.** `open::gateway::a_row_is_free_once_a_member_that_is_cut_off_has_rolled_back`, in which the others' disks hold up the eviction.

**Tried and taken out.** `8f0bcd2b` had a member that is cut off end the session with `57P01` in place of confirming a plain `ROLLBACK`. It left savepoints and failed blocks as they are.
The first whole run with it failed `transactions::procedures::a_procedure_that_has_committed_is_never_told_that_nothing_has`, whose gatekeeper rolls back on such a member and expects an answer, as programs may.
Before `git cherry-pick 8f0bcd2b`, settle whether users gain by that, and go through the tests that roll back on a member which is cut off.
