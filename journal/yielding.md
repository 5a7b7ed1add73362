# Writers without locks beside the holders of locks

**The problem.** Once writes took locks by default, one optimistic sale could fail a holder's `COMMIT`, which knex and Lucid take for a success. Four tests said so in
so many words: they expected the holder to lose. And a transaction that arrives whole paid a round trip for each row, though the gateway can run it again unseen.

The arguments are in [the lock manager's README](../crates/locks/README.md#writers-without-locks), [the gateway's](../crates/gateway/README.md) and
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

Those 1.5 s at first ran while no row was locked too, when the manager asks for nothing, and it never asked again afterwards. So one crashed PostgreSQL and a quiet spell let rivals fail commits for the whole outage.
`faults::screening` showed it. Our first try of that test only hung the postmaster, and passed: that member goes on screening. What is left takes a leader out of service and a hand-over that fails, and we count it
among the commits that a fault fails. It is not shown that a manager which is merely behind under load always gets the lead in time.
A test then showed that loss, and [the suspension is gone](bugs/rival-passes-while-the-lead-moves.md).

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

## A holder that has gone

The dates of releases were first checked only for a small write set, while screening was on. No stamp meant "pass", so a timer of 5 s decided whether [a number was sold twice](bugs/whole-transaction-passes-a-holder.md).
Reading for the whole kind found seven ways past the check:

| Way | Now |
|---|---|
| A job's commands did not say where it began | They do. |
| Screening had been switched off | The log keeps the last commit before that switch. One that began earlier needs a stamp. |
| A new manager, with screening off | The same. It has no stamp, or the new manager's, which marks it. |
| A manager without the lead switched screening off while rows were held | That is a third state, suspended, in which a whole transaction needs a stamp. |
| A revalidation moves an old snapshot, which stood for the start | The start is taken before, and is in the command. |
| An exception block undoes the write, and so drops its claim | It is run again. |
| A job reserves whole tables, or waits for readers, and so keeps nobody from its rows | It is run again: the first if it has changed rows, the second before its `REFRESH`. |

The first three and the sixth have group tests, and the fourth has a unit test. The others were found and mended by reading. The options were argued, not measured:

| Option | |
|---|---|
| Run every job again with locks | Doubles each statement of 2,048 rows, and skips its serial numbers, with no rival. |
| Run it again if it took over 5 s | A clock would decide, and a proposal can be late for any time after that check. |
| Never switch screening off | The leader hashes every claim of every sale, and every failover waits for the declarations. |
| Run again all that began before the switch | Their locks switch screening on again, so under steady load it would never stay off. A long load would run twice for another table's lock. |
| Date the switch by its own position | No snapshot gets there until the next commit, so on a quiet group every transaction would count as older. |
| **Date it by the last commit, and let the leader stamp the few that began before** | Chosen. While screening is off, the leader takes one mutex for each proposal and reads the head of each command. |

Switches of format 6 get no date. One member replays such a switch and another has it in its checkpoint, and they must agree.

A manager also counted its ticks without the lead while no row was locked, and stopped asking after 1.5 s. It could so give up without ever having asked. It now counts only while screening is wanted, and goes on asking.

**A second run still skips serial numbers,** even with no rival. Giving it the first run's numbers looked cheap. But it may wait for a lock in between, and would then store a lower id than
the holder before it, which [one counter for each sequence](../crates/extension/src/sequences/README.md) is there to prevent. PostgreSQL allows a gap, and not that.

## A load that passes a holder

We first left this as a limit. Told to PostgreSQL and to a group, three stories sold the number 1 twice in the group alone (`transactions::gone_holders`). A load inserts a value as its mutex, and then reads the next number.
The value's holder comes before the 133,001st row, or after it. **The third we had not guessed:** 8,301 rows are enough within a function, which reads while the lock is still [owed](no-rival-fails-a-commit.md).

Each needs a read with a new snapshot after the write. Without one, the outcome is that of a PostgreSQL on which the holder came first. The options were argued, not measured:

| Option | |
|---|---|
| Wait until each batch is free, and keep no lock | Misses the holder that comes after the write. |
| Screen every such load from its start | The screen forgets after 65,536 releases, and at each new manager. A long load would never commit beside sales that roll back. |
| Take owed locks before each nested query | A round trip for each row of a loop, or of a table with a trigger. |
| **Check the dates of releases only from a later read of a table that has since changed** | Chosen. Memory is one entry for each table. `COPY` and plain inserts are as before, and no stored format changes. |

A job that reserves whole tables now has its listed claims screened too, if it is whole or has read in that way. That costs the leader the same hashing as for reserved ones. The same story with 4.2 million claims, run once by hand, was run again unseen and sold 1 and 2.

**What is left.** A row past the limit keeps nobody out, so it guards nothing that the load's own client does through a second connection before it rolls back. Only `LOCK TABLE` can, in bounded memory.

**Past 4 million claims,** by reading, no grant waits for a listed claim, so a holder could come between a job's list and its verdict, if it had the table before the job closed that. A request for a new value names no table, so the manager cannot tell that it is reserved.
The grant could say that some table is, and the statement then ask its member which. We chose less: a job whose reads depend on its rows is proposed only once it has closed those tables and their users have gone.
If one stays for 5 s, or the tables cannot be closed, a whole transaction runs again with locks, and any other gets `40001`. The race itself was never shown; the test holds the rule. [Later](bugs/commit-loses-to-a-listed-row.md) requests came to name their tables, and this rule went.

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
| Yielding, while no row is locked | None | One mutex for each proposal, and for each turn of the manager's loop. The leader reads the head of each command |
| Yielding, while rows are locked | None for a sale. One round of the log for the first lock after 5 s without any | The leader decodes each unlocked write set, and has about five hash operations for each claim. A stamp is a few bytes an entry |
| A whole transaction | Saves one for each row and key, and that which confirms their release if it has no other lock | One function call when its backend last ran another kind. One more search of each unique index for a new value |
| A whole transaction that meets a holder | Its first run's commit | It runs twice |
| A place | One, and only after a loss to a holder | |
