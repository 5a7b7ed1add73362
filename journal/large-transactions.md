# Large transactions and old snapshots

**The problem.** No transaction could pass 256 MB, so `pg_restore` of an ordinary dump failed. One that fitted was applied in
its turn: a `COPY` of 2 million rows stopped all sales for 4.6 s. Its claims also pushed everybody else's history out of the certifier. And a
transaction that ran for longer than that history reached could never commit.

A large transaction is now a [job](jobs.md), so members apply it beside the sales. Three questions remained. The rejected
options were weighed and not built. Figures from a quiet machine are in [scenario-runs](scenario-runs.md).

## When its changes enter the log

| Option | Verdict |
|---|---|
| While it runs, as Galera's streaming does | Members would work alongside the origin, so loads would be faster. But savepoints, rollbacks and a client that idles all become the group's business, and its claims would turn away sales before it had asked to commit. |
| **From a file, after `COMMIT`** | Chosen. Until then it costs the group nothing. Two fragments are in flight at a time, so a sale is never far behind. |

The price is time: the origin writes the rows, rolls them back, and writes them again with everybody else. On a busy
machine, 5 million rows took 4.6 s to copy and 8.3 s to commit; with a primary key, 9.3 s and 16.8 s.

## The origin's first copy

The rows that the origin rolled back stayed until autovacuum came, by when the replay had extended the table. So the member that took a
load ended twice as large as the others. Rolled-back rows are dead to every snapshot at once, so a vacuum can free them before the replay.

| When to vacuum | Verdict |
|---|---|
| Beside the replay | The worker would extend the table while the vacuum is still at work. |
| In the origin's worker, before it replays | The job's reservation would last longer. And the others may commit without a straggler, whose appliers then wait for its worker. |
| In the maintenance worker | It may be busy with an index for an hour. |
| **After the hand-off, before `Prepare`** | Chosen. Nothing is reserved, and no member waits. The history is pinned already, so the snapshot cannot become too old. A job with a fence skips it, since writers wait behind that. |

A vacuum reads every index whole. So a table gets one only if the transaction put rows on a sixteenth of its pages. The backend counts those
from the places that it captured, because `reltuples` may be stale or missing. A sale pays one test for each table that it wrote, of whether it has a spool.

Two things were found by reading how PostgreSQL vacuums, and the test checks the outcome of both:

- **It takes two vacuums.** A B-tree reuses a deleted page only once a vacuum has seen that every snapshot is newer than the deletion. So the member uses up a
  transaction id, waits up to 200 ms for older snapshots to end, and vacuums again. That one skips the pages which the first left all-visible.
- **The vacuum records many pages and no rows**, and the planner would take the loaded table for empty until it is analyzed. So the counts from before are put
  back. A vacuum that is interrupted may leave its own, until autovacuum analyzes the load.

A million rows through one of three small members, two runs each, in a development build on a busy machine:

| | The origin's table | Its index | `COMMIT` |
|---|---|---|---|
| No index, before | 146 MB | | 3.0 and 2.8 s |
| No index, now | 73 MB | | 2.5 and 2.8 s |
| Primary key, before | 146 MB | 43 MB | 3.9 and 5.0 s |
| Primary key, now | 73 MB | 21 MB | 3.8 and 4.3 s |

The vacuum's cost is lost in that noise. With 400 sales a second through the origin, half of them into the loaded table, the slowest took 49 ms, and 72 ms
without the vacuum. An open cursor in the table's index held a vacuum until its time was up; that load committed 7 s late, and left its first copy.

**Still left to autovacuum:** loads made of many transactions that are each small beside the table, rows undone by a
rollback to a savepoint, and B-tree pages while an older transaction is open on the origin. GIN and GiST indexes were not measured.

## Replaying inserted rows

A profile of a load showed no hot spot in the worker: about two thirds of its time was PostgreSQL's, and a quarter ours.

| Option | Verdict |
|---|---|
| A `BulkInsertState` | Not built. It saves only looking up the page, and its ring of buffers would have the worker flush the WAL. |
| **`heap_multi_insert`, up to 256 rows at a time** | Chosen, for jobs only. A table with a computed index still takes one row at a time, so that what its functions allocate is freed after each. A sale pays two tests for each row. |

A million rows and two small members, the median of three runs, in a development build on a busy machine. The `INSERT` before the `COMMIT` took about 2.5 s, or 3.6 s with the key.

| | The worker's CPU | A member's WAL | `COMMIT` |
|---|---|---|---|
| No index, row by row | 1.24 s | 92 MB | 2.8 s |
| No index, in runs | 0.77 s | 49 MB | 2.4 s |
| Primary key, row by row | 2.21 s | 155 MB | 3.8 s |
| Primary key, in runs | 1.78 s | 112 MB | 3.5 s |

**That saves about a twentieth of a load's time.** It was not compared with quorum PostgreSQL again, and is too little to bring a load within twice its time. The origin writes the rows, encodes them, vacuums, reserves and only then
replays, one step after another, and the replay is now about half of the `COMMIT` at most. What is left is to overlap those steps.

## Where millions of claims are checked

| Option | Verdict |
|---|---|
| In the certifier, as usual | Seconds of work in the one thread that every sale passes through, on every member. |
| Claim the table instead | A load into a table that is being sold from would always lose, and so would parallel loaders. |
| **Reserve them in the log, and let the origin check the past** | Chosen. The reservation settles the future, identically everywhere. The past no longer changes, so one member can check it at leisure, and abort the job. |

Reserved claims take 8 bytes each on every member, so they are bounded. Past 4 million, a job reserves its largest tables as a whole.
**That stops those tables' writers** until it commits: 12 s, on a busy machine, for 480,000 rows in a table with nine unique
indexes. It needs only the right to insert. Keeping such claims on disk behind a filter would remove the limit, and is not done.

## A snapshot older than the certifier's history

| Option | Verdict |
|---|---|
| Look at the rows again on the origin | It shows that a row is unchanged, but not that nobody has since relied on it, as a foreign key does. |
| Read the log back to the snapshot | The log may be trimmed, and has write sets but no verdicts. |
| **Keep on disk what the certifier forgets** | Chosen. It is written only while this member has so old a transaction, and holds just claims that committed. If a piece is missing the transaction gets `40001`, so losing it costs only time. |

The origin makes the certifier's check against that archive, and submits the write set with a newer snapshot. For an ordinary write set it
decides that beforehand. At first it also tried again after a verdict of "too old", but the transaction's advisory locks end with that verdict.

## A figure that was too good

Our first table had `COPY` at 1.1 times quorum PostgreSQL's duration, and the `CREATE TABLE AS` after it at 16 times. We suspected the vacuum's
time limit, which came to the same 25 s. But alone, that statement took 2 s. The driver had returned at `COPY`'s command tag, which precedes an implicit
commit. On PostgreSQL that commit is short, so nobody had cared. Together the two steps took 2.9 times as long, as `pgbench -i` does.
