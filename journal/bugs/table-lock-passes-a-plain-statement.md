# `LOCK TABLE` and another member's plain query or write were held at once

**State:** mended

**Scripts:** none. These are variants of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**Found by** the author, while mending [the locks that do not meet](locks-that-do-not-meet.md).

**How it showed.** A transaction block that had read a table, or with locking off written it, did not keep out another member's `LOCK TABLE`, nor did it wait for one. What either did through a second connection was not protected.

**Cause.** A plain statement told nobody but its own PostgreSQL.

**Fix.** The rare party pays. `LOCK TABLE` in `SHARE` mode or a stronger one has every registered member watch its tables, and waits for those who have them already.
Only while a table is watched does a plain statement of a block ask the group for it. That has since been replaced by [every member holding the strong locks](../table-locks-on-every-member.md).

**The fix broke readers,** as an independent tester found (`lt-read-only-block-gets-40001-behind-lock-table.py`). A block that only read waited for the lock, and got `40001` if its snapshot could not move, if the holder changed the schema, or if the waiters filled the pool.
Now a block that has neither written nor locked anything waits only in its first statement, which has used no rows and which the gateway can run again. Its later queries pass a lock that is held, as they did before the fix, and that case is open again.

**Test.** `transactions::plain_locks`.

Fifteen tests had a `LOCK TABLE` pass an open reader or writer, or the reverse, which PostgreSQL forbids. They check the claims and fences that protect a transaction which no lock has met. That transaction now sets
`interlock.consistency = local` once it has its snapshot, and so is still not met. No assertion changed.

**Cost.** A plain statement in a block notes each new table in shared memory, of which each backend has 16 kB more. It sends no message, unless the table is watched or it has noted 2,048. It then holds a lock in the group, with a round trip for that
and one to a majority for each later statement, and fails if its member is evicted.

Such a `LOCK TABLE` takes a round trip to every member, and a query there. It waits until a member that does not answer is evicted: about a second if that is dead, and 3 s if its PostgreSQL hangs. Nobody queues behind it meanwhile. It
can deadlock with plain statements where it would on PostgreSQL. A query in a block now waits for another member's `ACCESS EXCLUSIVE` lock, for up to a second more if that member dies. If the holder goes on to change the schema, the waiter is
rolled back, and is run again or gets `40001`. The protocol between members has a new version, and there is a new function, `interlock.watch`.

A far member whose plain statements wait for such locks counts as being in the group's queues. An independent tester saw one that was 50 ms away set aside after three short `LOCK TABLE`s elsewhere, and refuse writes with `25006` for the 40 s that were watched
(`lt-lock-table-takes-a-far-member-out-of-service.py`). The others went on selling, and one at 15 ms was not set aside. This is not mended.

**Tried and failed.** To have every query of a block take `ACCESS SHARE` in the group. It then also met schema changes, which `deadlock-of-jobs-outlasts-its-clients.py` forbids, and every ordinary transaction depended on the lock manager.

**Independent attack.** On three members, 4,151 holds by lockers, readers and writers under four kills and a partition never overlapped, and 35 s of random locks, writes and schema changes left no hang; `pg_dump -j2` and migrations under pgbench finished. One hole showed: the first block on a member that has just restarted passed a held `LOCK TABLE` in 3 of 5 tries. New costs are that a block which only reads, and has already used a busy table, gets `40001` behind `LOCK TABLE` (70 of 402 under load, none before), that a hung PostgreSQL costs each `LOCK TABLE` 3 s until its member stops 15 s later, and that a member 50 ms away is set aside after a few such locks.
The readers' `40001` is mended since. The tester judged the changed tests sound, but less strict in two points, which were then restored.

**Independent attack.** Another tester ran 5,198 blocks that only read beside 822 `LOCK TABLE`s on three members, with locking on and off: none got an error, and no number was issued twice. A block's later query is also not seen if the `LOCK TABLE` is only waiting at that moment, and having passed one lock it is passed by the next one too.
