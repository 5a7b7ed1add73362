# A place outlasted its transaction's wait in PostgreSQL

**State:** mended

**Found by** an independent test of hot rows.

**How it showed.** Eight clients took an advisory lock before a hot row, and four took none. The row got 3 commits a second, with waits of 4 to 14 s in steps of 2 s. There was no error and no loss.
`LOCK TABLE` on another table, beside sales that read it, did the same.

**Cause.** The lock table ends the unused places of a backend that waits in it. But a wait for an advisory lock of the same member is in PostgreSQL's lock manager. So is one for a table, or for a row of a writer without locks.
The holder then waited behind the waiter's place, until that expired.

**Fix.** The member keeps a list of the places that it has lent. A backend first tries an advisory lock without waiting, and has its places ended if that fails.
PostgreSQL has no hook for the other waits. So while a place is over 20 ms old, the deputy's connection asks every 20 ms who waits, and the member ends those backends' places.
A place is advice, so an early end can cost only a loss and another try.

**Afterwards.** Tries in 6 s by twelve clients on two members, and the longest. These are single runs of a debug build on a very busy machine.

| The clients | Before | After |
|---|---|---|
| All take the advisory lock | 511, 0.3 s | 728, 0.2 s |
| Eight take it | 22, 12.3 s | 712, 0.3 s |
| Those eight keep their backends | 40, 6.2 s | 700, 0.2 s |
| Two lock another table, and six read it | 43, 13.4 s | 613, 0.5 s |
| Four hold the lock for their sessions, and eight for their transactions | 384, 0.3 s | 909, 0.1 s |

**Turns are unchanged.** A turn outlasts a wait too, whether in the group or in PostgreSQL, but only by the holder's 40 to 320 ms. Only a session that keeps its backend can hold a lock while it queues for one.
The last row tries that, and did not stall. If a turn ended at a wait, the whole queue would pass on to that lock with its snapshots taken, and all but one would lose.

**Test.** `transactions::precedence::a_place_ends_at_a_wait_for_`, with three endings. They would pass by the 20 ms alone, so the backend's own word shows only in speed.

**Cost.** One message for each wait for an advisory lock within a member, and up to 50 small queries a second while places last. A cycle through a table or a row still stops the hot row for 20 to 40 ms. No stored format changes.

**Tried and failed.** The first form of the test passed without the fix. The first run took a place of its own, so it never lost, and that place expired after 2 s.

**Not tried.** The manager's search for deadlocks sees these waits already, but only after 400 to 800 ms.
