# What locking costs, and what we took out

With `interlock.locking` on, contended workloads ran at 0.26 to 0.72 of quorum PostgreSQL's rate, and the plain sale at half of its own. Nobody had
profiled that path. [The figures](../docs/performance.md) are elsewhere; this is how they came about.

## Where the time went

A sale of four statements took four read barriers and three requests for locks. We counted each thread's time, waits and switches for each sale.
No function stood out in a profile. The cost was waking threads, at 30 to 50 µs each on our virtual machines, and the wait for a core after each.

| | Threads woken in a row | Round trips | Now |
|---|--:|--:|---|
| A barrier | 6, and a rest of 1 ms at the leader | 2 | 4 threads, 1 round trip |
| A request for a lock | 8, and the replicator once more when the backend read its answer | 1 | 4 threads |
| A sale's barriers and requests | | 11 | 4 |

## Barriers

| Option | |
|---|---|
| A leader's lease | No round to confirm. But promise 4 would then rest on clocks. |
| Acknowledge a commit only when every member has it | Barriers would be free, and everything would wait for the slowest member. |
| Run the statement first, and again if the barrier brings news | It needs the read set, and repeats side effects. |
| **The asker collects the quorum itself** | Chosen. With five clients a barrier fell from 0.83 to 0.41 ms, in one pair of runs on a busy machine. |
| **No barrier where the locks bring all that the statement looks at** | Chosen. A trial that simply left out the barriers of later writes took the sale from 5,700 to 8,400 a second with 100 clients. |

For the second, the gateway must tell the backend which statement passed none. A rule that both apply fails for pipelines, whose statements share one barrier,
and the backend cannot see what arrived together. A hidden statement would cost a tenth of a short one. A blocked signal costs two system calls, and wakes nobody.

We first meant to let a write run on its old snapshot, and repeat it if it found no row. But PostgreSQL computes the new row and checks its constraints *before* it
locks the old one. A withdrawal would have failed on a balance that a deposit had already raised. So the row is found and locked before the scan runs.

## Requests for locks

They passed through the consensus thread on both members, in both directions. A third lane now runs between the replicators' threads. We did not move the manager to
the consensus thread instead, since it needs the certifier, and the leader's is the busiest thread already.

Taking an insert's lock without waiting would save two more round trips in a sale. But the client would be told of an insert that another may have made first, and
then get its error at `COMMIT`. We kept the wait. The one that we dropped is for an update of a row that is held already, where a duplicate may count as earlier.

## What each change is worth, and what was not

Our machine's speed changed by half from one minute to the next. So we built switches, flipped them every 0.27 s under a steady load, and took the median ratio
of neighboring periods, 14 to 24 of each. Five members and their clients shared ten cores. Ratios within about 5% of 1 are noise.

| Without | The sale, 25 clients | `quota`, 50 clients |
|---|--:|--:|
| The asker's own quorum | 0.94 | 0.97 |
| The direct lane | 0.90 | 1.05 |
| Writes that pass no barrier | 0.82 | 0.96 |
| All three | 0.69 | 0.75 |

A hot row passes from one holder to the next in about 4 ms. Most of that is the commit: 17 threads in a row, and a flush. The holder's remaining statements take the rest.
The grant adds nothing, since it already travels beside the news of the commit. We tried to shorten the chain, and kept none of these:

| With | TPC-B, scale 1 | `quota` | TPC-B, scale 20 |
|---|--:|--:|--:|
| Threads that stay awake for a waiter, as they do for a turn | 0.85 | 0.96 | 0.99 |
| Proposals sent at once, and not with the next acknowledgement | 0.89 | 0.93 | 1.04 |
| That, and rounds that overlap | 0.87 | 0.95 | 1.05 |
| A member's waiters served in a run | 0.98 | 1.04 | 1.02 |
| A second applier for even one commit | 1.16 | 1.04 | 0.95 |

With one row there is never a second commit, so that 1.16 shows how large the noise can be. Staying awake needs idle cores, which this machine lacked; it may pay on others.
Admitting four times as many statements at once, since many only wait for a grant, gave 1.08 for the sale and 1.01 for `accounts`. We left that too: waiters would fill the pool sooner.

What would close the gap is to pass a lock on before its commit is durable. The next holder would then be shown what may yet be lost, so we did not. Convoys do it
safely, for transactions that arrive whole, and they still run with locking on.

## What we got wrong

- A question was repeated after 200 ms, and only answers to the last one counted. So at a longer round trip no read ever ended. The simulation found it in 4 seeds of 29.
- We took a grant to bring all that an insert needs. But a delete claims only its row's key, and not the other unique values that it frees. Those inserts keep their barrier.
- We took a late note of an update to be harmless. But the holder may read, miss a commit of one whose duplicate then overtakes the note, and delete the row. So a read waits for the note.
- That wait then moved the active snapshot, which under a stable function is that of the running statement or cursor. One `UPDATE` gave its rows the totals 0, 0 and 5. A review found it.
- The same review found three inserts that took no lock and passed no barrier either: of a key equal to `currval`, and past each of the two limits for bulk statements. Two reported a deleted
  key as a duplicate, and `ON CONFLICT DO NOTHING` left it out in silence. Asking whether to lock now also decides on the barrier.
- A `setval` is no job, so an insert without a barrier can miss it for 100 ms. To make each `setval` wait that long would slow every restore. But only a sequence that has been
  drawn from can have leases, and a restore's have not. So with locking on, `setval` waits out the 100 ms for those alone. Under a table lock it commits with its transaction, which becomes a job.
- We ran 1,569 random statements on a member that was held behind, and the same on plain PostgreSQL. Twelve differed, all upserts on a table with a second unique index or an exclusion
  constraint. They had looked for their row before the lock brought it, and then that second index raised its error. An upsert that waited for a concurrent insert did the same, barrier or not.
  So a barrier was no cure, and an upsert now looks again.

## The result

Against quorum PostgreSQL the contended workloads went from between 0.26 and 0.72 to between 0.49 and 0.77. The goal was 0.8, and none reaches it. A round trip for each statement is
the floor of this design, since an insert must learn of its rivals before it answers, and a read of all acknowledged commits. TPC-C, which has many statements under one hot lock, stands near 0.2.
Still open: with 500 clients, a barrier took 4 ms while a third of the cores were idle, and we did not find what it queued behind.
