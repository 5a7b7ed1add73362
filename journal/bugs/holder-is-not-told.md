# A transaction went on as the holder of a lock that had gone to another

**State:** mended

**Scripts:** `holder-is-not-told-that-its-lock-is-gone.py`, `setval-under-a-lost-lock-winds-a-sequence-back.py`

**How it showed.** After its member had been frozen, a holder's statements went on succeeding, and its `setval` wound a sequence back. We also saw
what had been suspected: a session's unlock succeeded just after a freeze, so that its commit named no registration.

**Cause.** Only a commit or an unlock asked, only about advisory locks, and only of a member that might not have read of its eviction. The write set
of `setval` named no registration.

**Fix.** A holder of any lock asks before each statement. The member first reads the log up to a read index, unless a barrier or the verdict does as
much. It also remembers whose rows it has given up while it lagged. `setval` names the registration, and so does whatever else a holder of an advisory
lock commits apart.

**Test.** In `transactions/lock_holders.rs`: `a_holder_learns_at_its_next_statement_that_its_lock_is_gone`,
`a_member_that_was_frozen_does_not_vouch_for_its_locks`, `a_holder_is_told_when_its_member_has_given_up_its_rows`,
`a_sequence_is_not_set_under_a_lock_that_was_lost`.

**Cost.** With locking off, each statement of a lock's holder after the one that took it costs a round trip to a majority, and waits while there is no
leader. So a contended row that is taken `FOR UPDATE` step by step is held longer. With locking on it costs one within the member.

**Rejected.** Trusting a recent check for a while, which would rest on clocks.

**Independent attack.** Pings by empty query, fast-path calls and open portals [passed no check](ping-vouches-for-a-lost-lock.md) within a block. Outside one, a ping
ended the session, as it should.

`the_locks_of_a_lost_member_fall_and_their_holders_write_no_more` failed in 8 of 82 runs at `596d477`. A log of the proposals showed why: the former manager, just back from its
partition, evicted healthy members. `9dfaedf` has since tied an eviction to its epoch (`a_former_manager_evicts_nobody`), and 48 runs after it passed.
