# One lock manager

Advisory locks and turns each had their own commands in the log, their own queue and their own rule for a dead holder.
Nothing found a deadlock between members, and row locks did not cross members at all. This entry is about the table that
replaced them. [Its README](../crates/locks/README.md) says how it works.

## In the log, or in one member's memory

The log is the simpler place: every member computes the same table, and a change of leader means nothing. We had that for advisory locks,
so we could measure it. A lock cost a flush to take and another to release, and its answer waited until everything before it was applied.
With READ COMMITTED every written row takes a lock, so a sale of three rows would have cost four flushes in a row.

Three members on four cores of a busy machine, two runs of 4 s each:

| Advisory locks | In the log | In memory |
|---|--:|--:|
| One client on a follower takes and releases a lock, a second | 414 / 471 | 1,187 / 1,363 |
| Six clients pass one lock on, a second | 653 / 792 | 2,848 / 2,522 |
| The same, and each commits an update under it | 293 / 331 | 351 / 367 |

The table is therefore in memory. What that costs is a protocol: channels that survive lost notes, and declarations after a change of manager.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Is the manager simply Raft's leader? | No, the log names it, and the leader takes over | A leader whose PostgreSQL is restarting has no certifier, and would stop all locks. And an epoch that is a position orders itself against commits and evictions, which a term does not. |
| How is an evicted holder stopped? | A write set names its member's registration | An eviction used to count as a commit of the lock's key. The log no longer knows the keys, least of all those of a manager that died. |
| Who releases after a commit? | The manager, on certifying it | The holder's member could only after applying it. Its release still follows, for a manager that is behind or new. |
| Where does a free lock's position come from? | The manager's certifier | The asker's own would spread the work, but it must then wait to hear of the manager's latest commit, however unrelated. |
| When to look for deadlocks | At once within the table; every 400 ms through PostgreSQL's locks | PostgreSQL waits a second because its search is dear. Ours follows only holders, and runs only if the waiter holds something. So the victim is the one that closes the cycle, where PostgreSQL's is usually the one that began to wait first. |
| Are row locks fair? | As in PostgreSQL: one that conflicts with no holder passes the queue | Otherwise every foreign-key check queues behind a waiting `DELETE`, and programs that never deadlock on PostgreSQL would. |

## Turns

A member's contenders used to join the log's queue as one run, sorted by loop. We deleted that, since it was there to save rounds of the log. But it had also kept
the turn on a member whose threads were awake. The table now puts a member's waiters together, in a dozen lines, without the sorting. Commits a second with locking off, as
the median and range of five alternating runs of 3 s:

| Queue | `hot`, 60 clients | `hot-interactive`, 30 | `hot-interactive`, 180 |
|---|--:|--:|--:|
| In the log, at `cd0657a` | 5,822 (4,839 to 8,041) | 347 (295 to 426) | 458 (296 to 684) |
| In the table, by arrival | 5,206 (4,925 to 7,024) | 314 (190 to 382) | 394 (277 to 474) |
| In the table, in runs | 7,320 (5,565 to 8,933) | 490 (279 to 698) | 536 (267 to 747) |

Three members shared four cores of a machine whose load was about 50, and the ranges overlap. So this shows no more than that runs are probably not slower than the log was.
The vigil and the fences for batches were not measured again. In a profile of the plain sale with locking off, the lock table's own functions had about 0.3% of the samples.
With locking on, the same sale ran at 0.44 to 0.6 of its rate: it takes three locks, each a round trip, and a read barrier before each statement.

## What we got wrong

- **A write set that a fence turned away kept its locks**, so that submitting it again could not lose. But a waiter for its row holds
  `ROW EXCLUSIVE` on the table, which the fence's owner was waiting for. Two hot rows and an `ALTER TABLE` stood still for 44 s. Any verdict now releases.
- **A hand-off whose locks had all been given back counted as having lost them**, which gave `40001` with no fault. Only the registration decides now.
- **A new manager made turns wait** for a dead leader's declaration, 700 ms. Two holders of a turn cost one abort, so they do not wait.
- **A job could commit after its advisory lock had gone to another.** It is certified when it is prepared, and we checked the registration only there. A migration
  ran twice. An eviction now aborts such a job. Jobs without advisory locks go on, since their reservations protect all that they touch.
- **A lock held on one connection protected nothing written through another**, as it had not in the log either: no write set claimed it. Counting each
  release as a commit would have put the flush back. Failing every snapshot that cannot move would have starved anyone who reads a busy table before an
  uncontended lock. So the manager remembers releases, and dates them by a read index that nobody waits for.
- **The lock tick takes in gossip from a second thread.** Flow control read its clock before its lock, so gossip could be newer than "now", and a member panicked on the subtraction.
- The simulation's first check that a dead member's locks fall within a second failed in 3 seeds of 561. In each the group had no leader for 1.7 to 5 s, because
  late votes had stretched the timeouts. An eviction is a commit, so we let the check count from the election in such a run: 22 of 3,869. That hid
  [a real defect](bugs/slow-failover-after-slow-votes.md), and the check is strict again.

## A slow member in the queue

A holder keeps its lock while its member hears of the last commit and applies it. So one slow member holds a queue to its own rate. Flow control did not
notice, because it judges lateness only above 500 transactions a second, and the group was now far below that. A member whose clients wait for
locks now counts as busy at any rate. One row, 30 clients, locking on, and 30 ms added each way to one follower's link; commits a second, in two runs:

| | Before the delay | With it, after 6 s |
|---|--:|--:|
| Judged by the rate alone | 352 / 378 | 45 / 44 |
| Or by waits for locks | 593 / 454 | 464 / 594 |

Rejected on paper: giving back a grant whose commit is not visible soon. Each of that member's waiters would still cost the timeout once in every cycle.

## Heat learns from waits

Once a writer waits for the verdict on a row's last writer, it loses on its own member and never gets a verdict, which was all that heat learned from. So the backend tells its
gateway which row it waited for. A loser then queues at that row even if its next try wants another, which thins a crowd whose row changes with every commit.
With 60 such clients, two bystanders on another table kept 46 to 51% of their rate, against 11 to 20% before. The crowd itself kept 70% of the rate of two clients, as it did
without this. These are single runs on a busy machine. We did not queue a whole statement shape behind one key: a sale's shape would stay contended for ever.

With locking on, waits make no row hot. A turn is held from before the first statement, and a lock only from the statement that needs it.

## The simulation

5,000 seeds had 1.7 million commits under locks, 50,000 deadlocks, 73,000 proposals to take over and 26,000 to evict, and broke no check.
Each planted bug is caught. Seeds that fail, of 100:

| Early grant | Early release | No eviction | No fencing | No reports of local waits |
|--:|--:|--:|--:|--:|
| 100 | 96 | 83 | 29 | 11 |

## The lock that outlived its transaction

A backend used to pass its advisory lock on to a write set before the hand-off. If it was pre-empted just then, the gateway dropped the write set, and a timer freed the lock
after 5 s. Now the hand-off report itself names the locks, and the gateway holds a guard from the moment that it reads the report. There is no timer.
