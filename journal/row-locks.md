# Row locks, and READ COMMITTED on request

## The problem

Of 16 trials of real applications, 9 failed for want of locks. `FOR UPDATE SKIP LOCKED` handed one job to a worker on each
member. Django's `select_for_update` failed 3 to 50% of the time, and 40% of pgbench's transactions did. None of these programs retries.

## Where to take the lock

| Option | |
|---|---|
| Execute, then ask, and restart the statement on a conflict | The waiter holds the row that the holder's applier needs. A prototype restarted 3,997 times in 4,000. |
| Wrap the plan node below `ModifyTable` and `LockRows` | It was our plan, and a prototype worked. But it must know each plan's junk columns, and misses `COPY`, `ON CONFLICT`, tuple routing and what a `BEFORE` trigger changes. Each needs a second mechanism. |
| **Wrap the heap's methods** | Chosen. We wrapped `tuple_lock` already. Seven methods see every row in its final form, in its real partition, whatever the statement. |

The first run of 24 two-session cases, from `MERGE` to exclusion constraints, had one failure, and that was an advisory lock's claim.

The plan node came back later, but only for speed. A heap method sees one row, so a statement paid a round trip for each.
This was [deleted later](bugs/rows-fetched-ahead.md). `read_ahead.rs` fetches 256 rows and locks them together. If it is wrong or does not apply, the heap's wrapper still takes the lock.

## One key for a row

We first meant to lock each claim: the row key and the reference key. Then `FOR UPDATE` is two locks, and either order
deadlocks where PostgreSQL does not. A transaction inserts a child, another queues `FOR UPDATE` holding the row key, and the
first updates the parent. So the lock table has PostgreSQL's four modes on one key.

## The position of a claim

Under READ COMMITTED, the newest snapshot would lose updates in silence once a lock is lost, and the first would fail every waiter.
We thought of a map from keys to positions, to be consulted when the rows are encoded at the commit. But the encoder claims a bulk
load's ranges more coarsely than a single row's, and drops a shared claim for a later exclusive one. Both could pick a position that is
too late. So each operation adds its own claims at once, and the encoder adds only what is missing, from an earlier position.

We had planned to compute the keys of locked rows early, since a version that is locked `FOR KEY SHARE` can be pruned. Keeping one
snapshot registered does the same, and leaves the encoder alone.

## A waiter under snapshot isolation

| Option | |
|---|---|
| `40001`, and let the gateway retry | The retry joins the back of the queue and fails there again. With N waiters the lock passes N times for each commit. |
| Accept PostgreSQL's recheck of the row | The result then belongs to no one snapshot. |
| Lock in a first run, and read in a second | Every query runs twice, and `SKIP LOCKED` may pick other rows the second time. |
| **Hold the rows back, and run again only if needed** | Chosen. |

A row that was changed during a `SKIP LOCKED` statement is simply skipped: its writer had it locked a moment ago.

## The first free row

`SKIP LOCKED` first asked for each row in turn, so a buyer paid a round trip for every buyer ahead. It now sends several and gets the first that is free.
With 100 clients, `bench --workload first-free` went from 340 to 500 sales a second, and with locking on from 310 to 340, which is within
the noise. Those are single runs of 6 s, on four cores that other work was using too.

## Bulk statements

Escalating at 1,024 rows, our first choice, would have closed a table for a modest batch. With reading ahead it is 8,192.
Two loads of one table would deadlock on escalation, so inserts only stop locking. `SKIP LOCKED` at first skipped every row of an
escalated table, and so said "sold out". It now waits for the table, as in PostgreSQL. The table's lock first used the row modes, whose
sharers pass the queue, so steady sales could have starved it.

## Convoys

We first ran none with locking on, since a convoy holds its riders' locks together and could deadlock where none of them would.
It is enough that followers never wait. Single runs of 4 s with 21 clients (42 mixed), three members on four cores of a busy machine:

| Transactions a second | No convoys | Convoys |
|---|--:|--:|
| One hot row, by single statements | 380 | 1,230 |
| One of two rows and then the hot row, by a function | 440 | 810 |
| That function, with half the clients in `BEGIN` and `COMMIT` | 360 | 250 |

In the last, most followers find their lock taken and run again alone. We left that: telling the gateway that they cannot ride
would stop convoys for a second at each refusal, and so also in the first two.

## pretix

With locking on it once sold 21 of 20 tickets. It counts orders and then carts, in two statements, while another buyer turns
a cart into an order without a lock. On plain PostgreSQL the same happened in 2 of 8 runs, and a seat was lost in 1 of 8.

## What we got wrong

- We dropped the rows that `SKIP LOCKED` had fetched ahead when `ExecutorRun` returned. But `ExecutorFinish` goes on with a CTE that writes,
  which then missed them, and committed. Such a query no longer fetches ahead.
- `COMMIT` passed no read barrier, since it takes no snapshot. But deferred triggers do, and all of Django's foreign keys are deferred.
- Fetching rows ahead drew 256 values from a sequence before the first row's trigger called `currval`. We had ruled out only users' functions.
- Past the limit of claims, a table's rows shared one position for good. So an import that ended by updating a busy row never committed. Giving
  that row its own position is not enough: its key may also be that of an earlier insert, whose claim it must not excuse.
- We batched only under a plan's top node, and `SELECT count(*) FROM (... FOR UPDATE)` took 3 s for 16,000 rows.
- The check that only a database may set `interlock.locking` also ran in the parallel workers of an applier, and failed their index builds.
- `ON CONFLICT DO NOTHING` decides before it calls any method that writes. So it skipped a row that an open transaction elsewhere had deleted,
  and a job that was enqueued in that way would have been lost. PostgreSQL's isolation specs found it.
- Waiting for a row's writer ourselves, we left PostgreSQL's queue for the tuple out. An applier then no longer found the waiters.
- An applier deleted a row that had moved to another partition like any other. A waiter took it for deleted and reported `UPDATE 0`.
  The change now says that it moved.
- A transaction that gave back its only lock still named it in its write set, and got `40001` for a lost lock.
- `ExecutorRun`'s flag `execute_once` is always false for a portal in recent minor releases, so no top-level query was run again.
- A schema change stalled two hot rows for 12 s. It had raised its fence and waited for a backend that queued for a row, whose holder's
  write set was waiting for the fence with its locks in hand.
