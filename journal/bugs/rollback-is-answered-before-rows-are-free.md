# A row was found locked after a member that is cut off had answered `ROLLBACK`

**State:** mended

**Scripts:** none

**Found by** its authors, by reading.

**How it showed.** After that answer, `NOWAIT` or `SKIP LOCKED` on another member can still find the row taken. In six cuts from all, two held the answer for 1.45 s and the row was free each time.

**Cause.** No word can come from the lock manager. The locks end with the member's eviction, of which it cannot hear.

**Fix, for a cut from the leader alone.** A member that has lost only its leader is not silent, so it was evicted only after it had answered. It now waits, for up to 10 s, while it hears any member that serves (`clients::losers::a_row_is_free_once_a_member_that_is_cut_off_from_the_leader_alone_has_rolled_back`).

**Cost.** Behind such a cut, a holder's `ROLLBACK` or error comes that much later.

**Tried and failed.** We built the wait for the manager's word without a limit. The test's `ROLLBACK` then got no answer in two minutes, and `a_member_that_is_cut_off_fails_neither_a_savepoint_nor_a_reset_and_confirms_no_write` hung too.
Such clients could not fail over. A longer timer would delay them all, and prove nothing.

**Fix, for a cut from all.** It is on the side of those who ask. The manager has lost such a member after 700 ms, and the member answers only after 1.5 s without a leader.
From the first of those until the eviction is logged, a request that would skip one of that member's locks waits (`Manager::parties_behind_eviction`). It then finds the lock free.
That covers `NOWAIT`, `SKIP LOCKED`, `pg_try_advisory_lock` and the last try of a `lock_timeout`, after every kind of release: a savepoint's, an error's and a procedure's too. A new manager answers nothing before the eviction anyway.

**Test.** `clients::losers::no_row_is_found_locked_once_a_member_that_is_cut_off_from_all_has_rolled_back`, in which a hung disk holds up the eviction,
and `manager::tests::a_request_that_would_skip_the_lock_of_a_lost_member_waits_for_its_eviction`.
The open test looked at `interlock.locks`, which still lists those locks until the eviction: an operator must see whom the waiters wait for.

**Cost.** Such a request waits for one round of the log, and only if it meets a lock of a lost member. While the log stands still, so does it, like every commit.

**Limit.** It rests on two timers. A manager that itself stands still for most of a second, just then, can answer one request before it notices the silence. Locks are advice, so that costs a needless `55P03` or skip.
Without timers each skip would need a word from the holder's member.

**Tried and taken out.** `8f0bcd2b` had a member that is cut off end the session with `57P01` in place of confirming a plain `ROLLBACK`. It left savepoints and failed blocks as they are.
The first whole run with it failed `transactions::procedures::a_procedure_that_has_committed_is_never_told_that_nothing_has`, whose gatekeeper rolls back on such a member and expects an answer, as programs may.
That was no fault of the test: the closed session was the design. We dropped it for the fix above. It left most kinds of release unmended, and a program that rolls back in its handler would have seen `57P01` in place of its own error.
