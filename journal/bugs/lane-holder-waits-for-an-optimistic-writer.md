# A holder that left its lane waited for a later optimistic writer

**State:** mended

**Scripts:** `lanes/lane-holder-waits-for-a-later-optimistic-writer.py` (K259).

**Found by** an independent test of lanes.

**How it showed.** The holder's `SAVEPOINT` had no answer until the other block ended.

**Cause.** A lane's lock is not in the heap, so the other got the row there. A takeover rolled back only those who owe their locks.

**Fix.** It rolls back whoever has its row or its new value in the heap, since none of them has the group's lock. So it does with those who queue for the row.

**Test.** `transactions::lane_hand_overs::a_holder_that_leaves_its_lane_waits_for_no_optimistic_writer`.

**Cost.** None.

**Tried and failed.** Clearing the row and the value once, before the write, still hung in that test: a second optimistic writer got in. Now the waits themselves displace.
That still hung in 3 of 10 runs. By reading, a lock that the transaction has already is not asked for, and then the heap waited by itself. Now it never does for a row lock of a takeover.

**Independent attack.** A weak lock displaced only the row's last writer. It missed an upsert that had locked the row beside a foreign key's check, and then looked again for ever, with no edge in the search for deadlocks (`takeover-spins-in-an-unseen-deadlock.py`).
It also missed a writer that first updated the row and then deleted it (`holder-of-a-reference-waits-for-an-optimistic-writer.py`). Holders are now chosen by PostgreSQL's table of conflicts, along the running writer's versions, and a hundred empty looks end in a real wait.
The test is `a_holder_of_a_weak_lock_displaces_whoever_has_a_stronger_one_when_it_leaves_its_lane`.

**Left.** By reading, an update or a delete still waits for a writer that takes the row between our last look and the heap's own.
