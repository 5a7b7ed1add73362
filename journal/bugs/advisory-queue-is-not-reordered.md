# An advisory lock gets `40P01` where PostgreSQL lets a waiter go first

**State:** open

**Scripts:** `second-soft-deadlock-gets-a-victim.py` (K92)

**Found by** an independent trial of PostgreSQL's isolation specs.

**How it showed.** Ann shares a lock. Bob waits for it exclusively, and Carl, on Bob's member, waits to share it. Ann then asks for a lock of Carl's. PostgreSQL lets Carl pass Bob, and the group picks a victim.

**Cause.** An advisory lock is first taken on its member. So Bob holds it there while he only queues in the group, and Carl's wait cannot be reordered.

**Fix.** None, and nothing was built. To wait in the group first would mend it, but `pg_locks` and `pg_blocking_pids()` would no longer show waiters behind a holder on their own member.

**Test.** `open::row_waits::a_waiter_for_an_advisory_lock_passes_another_of_its_member_to_avoid_a_deadlock`.

**Cost.** None.
