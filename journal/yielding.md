# Writers without locks beside the holders of locks

**The problem.** Once writes took locks by default, one optimistic sale could fail a holder's `COMMIT`, which knex and Lucid take for a success. Four tests said so in
so many words: they expected the holder to lose. And a transaction that arrives whole paid a round trip for each row, though the gateway can run it again unseen.

The arguments are in [the lock manager's README](../crates/locks/README.md#writers-without-locks), [the gateway's](../crates/gateway/README.md#whole-transactions) and
[that on hot rows](../crates/gateway/src/hot/README.md#places).

## Who tells a write set that it must yield

Only the last was built. The others were argued.

| Option | Why not |
|---|---|
| Put each lock in the log | A flush for each row that is locked. |
| The manager logs a second command that lets each write set go | A second round of the log for every sale, whenever anybody holds a lock. |
| Write sets travel through the manager | Two more changes of thread for each sale, and a second way to make proposals count once. |
| The leader refuses the proposal | An earlier copy of it may be in the log, and commit. |
| The leader marks only those that must yield | No mark then means both "no lock" and "the leader could not know". Safety would rest on what a new leader remembers. |
| **The leader stamps what it has screened, and the log says whether a stamp is needed** | Chosen. An entry without a stamp is as before, so old logs keep their verdicts, and a group without holders pays nothing. |

A grant could simply wait for all that was appended before it. That is a round of the log for each lock on a busy group, so it waits only for rival claims.

**We guessed wrong** that a leader which cannot serve hands over. Only one that lags does. One whose PostgreSQL is down would have led, unable to screen, until it was back. So the
manager asks for the lead, and after 1.5 s prefers sales to holders.

**Locked write sets are not screened,** although some of their claims have no lock. An insert shares its table's key, so it would have yielded to every bulk update, at its `COMMIT`.
A tester then showed that an update of 40,000 rows, which had stopped locking, failed a holder. Such a statement now yields, and passes only a lock on a whole table.
The same tester found that an optimistic `ON CONFLICT DO UPDATE ... WHERE false` claims its row without writing it, and was not screened.

`interlock.yield_to_locks` exists because claims must keep the data right when screening has been given up, and three tests need a writer that overtakes a holder to show that.

In 300 seeds of `simulation locks`, with 4,551 attempts to take over as manager: 90,070 commits under locks, 64,825 without, 10,827 that yielded, and 57,309 submissions that were not screened. No holder
lost to a rival. It catches a leader that marks nothing, a grant that overlooks appended write sets, and a certifier that needs no stamp. It has no jobs and no places.

## Who knows that a transaction is whole

| Option | |
|---|---|
| The backend: it is outside a block | The prototype. It takes a flushed pipeline for whole, and misses one with `BEGIN` and `COMMIT`. |
| The backend asks its member | A wake-up of another thread for each transaction that writes. |
| A shared file | The gateway's loop would write to a disk. |
| **The gateway says so in the call that adopts the session** | Chosen. The backend remembers it, so a run of like transactions sends nothing. |

Large replies end the chance of a second run. To run every such transaction again would double each large query. So the backend counts its own replies and locks from 32 KB on, and
only one that has already written is run again.

**We guessed wrong** that nobody could tell. An insert got `23505` at once, where PostgreSQL waits for the transaction that is deleting the duplicate. Running each violation again would have
drawn two serial numbers for each failed insert. It now looks into the index first, and waits only if the value is there.

A tester found four more ways to tell. A function that took a row by `SET n = n` and then inserted `max + 1` got `23505` in 4 of 240 calls, so an error after an update is now run again. Such a function sold
a number twice beside a holder that worked through a second connection and rolled back, so the screen now keeps the dates of releases. A script that filled a table and called `setval` got the ids 3 and 4, so
that text is not whole. And an update of a row without a key passed `FOR KEY SHARE`, so it takes its locks.

**Not mended:** a job, and a transaction that outlasts screening, still pass a holder that has rolled back. And any second run skips serial numbers, even with no rival.

## Starvation

To retry with locks is not enough. The retry takes its snapshot, queues, and then loses to the holder before it, as does every transaction in the default mode. Turns help only if the holders take them too.

| Option | |
|---|---|
| Keep the lock across the rollback | Only for a transaction that the gateway runs again. A client's retry may never come. |
| The backend locks the row first | It waits on a backend, and changes the order in which rows are locked, so that others get `40P01`. |
| **A place, taken by the gateway and lent to the backend** | Chosen. It needs no backend while it waits, and is given up rather than deadlock. |

**What failed.** A connection first kept its rows until it committed. A test in which one client loses 36 times, and idles after `BEGIN` each time, then held up the other for up to 30 s a case.
A loss without a wait now ends the run. And a writer kept its lock in the group while it waited in the heap for an idle optimistic writer on its member, which stopped that row everywhere.

A place is as strong as `FOR NO KEY UPDATE` even if its transaction only waited for `FOR KEY SHARE`. So a role that may refer to a row can, after losing, keep its writers waiting until the place ends.

## What each part costs

**Processor time has not been measured,** for any part. These are counted from the code:

| Part | Round trips between members | Other work |
|---|---|---|
| Yielding, while no row is locked | None | One mutex for each round of the leader, and for each turn of the manager's loop |
| Yielding, while rows are locked | None for a sale. One round of the log for the first lock after 5 s without any | The leader decodes each unlocked write set, and has about five hash operations for each claim. A stamp is a few bytes an entry |
| A whole transaction | Saves one for each row and key, and that which confirms their release if it has no other lock | One function call when its backend last ran another kind. One more search of each unique index for a new value |
| A whole transaction that meets a holder | Its first run's commit | It runs twice |
| A place | One, and only after a loss to a holder | |
