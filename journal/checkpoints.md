# Slow spells in long runs, and checkpoints by the clock

**The problem.** With four members of five up, 24,000 sales a second and old bookings being deleted, one window of 30 s in seven had a p99 of 0.3 to 6 s.

We ran that again for eight minutes at `ed69019`, on [separate machines](../docs/separate-machines.md). For each second we recorded each driver's latencies, each member's
stages, flushes, WAL, checkpoints, vacuums and waits, and each machine's disk, dirty memory and stolen time. A server that does no work was driven beside it.

## A queue in one driver makes the seconds

In the first slow spells p50 stayed near 50 ms, and only one or two drivers were late. With 1,440 connections at 24,000 a second, a sale may take 60 ms on average.
Beyond that buyers queue for a connection, and that wait counts. So a sale of 65 ms for half a minute shows as a p99 of seconds, and goes on showing long after its cause.

| Seconds | p99, ms | What made sales take over 60 ms |
|---|--:|---|
| 140 to 180 | 819 | One driver's host took 5 to 10% of its time, when the deletes had begun |
| 190 to 230 | 2,818 | Another driver's host took 27% |
| 250 to 290 | 1,343 | Three members began checkpoints within 8 s |

The drivers of this run had four cores. No flush was slow, dirty memory stayed under 30 MB, and there was no election and no flow control.

## Our rule for `max_wal_size` did harm in two ways

[It](crash-recovery.md) set the size from the mean size of the last 8 million records. That sample is shorter than two checkpoints, so it held one or two bursts of
full-page images by chance. On one member the size went 1280, 1152, 1664, 1152, 2048, 1024 and 2048 MB, about every 36 s.

- **A checkpoint was paced by the WAL,** which comes fastest in its first seconds, and a cut in the size made it finish at once. Members wrote 500 to 850 MB a second just when every commit was
  logging whole pages, and their commits went from 20 ms to 50.
- **Autovacuum hardly ran.** On each reload of the settings, its launcher starts its naptime again. The three members that had joined by state transfer had vacuumed
  `booking` 0, 1 and 1 times in eight minutes, against the founder's 5. (Its launcher probably knew of more databases, and so woke more often.) Their `booking` held 6.5 million dead rows beside 2.4 million live ones. More pages make more images, and the vacuum that comes at last is long.

## Options

| Option | Verdict |
|---|---|
| A longer sample, or a size that only moves rarely | Still paced by the WAL. Not built. |
| **A checkpoint every 30 to 38 s, and a `max_wal_size` of 4 GB that seldom matters** | Chosen. It deletes the rule, and nothing is reloaded. The interval and the writing together take 50 s on every member. |
| No compression of page images | The seconds of a burst were 8 and 12% slower than usual on two members, against 17 and 19% on two with LZ4. But it is a third more WAL, and bursts of 280 MB a second. Not taken. |
| The checkpointer and autovacuum at nice 19, or kept off the loops' cores, or kept on them | Drawn afresh every 3 s on each member, for four minutes. A vacuum made sales 8% slower under all three, as without. |

We had guessed that flushes of the log queue behind the checkpoints. On these disks they stayed under a millisecond.

## What it gained, and what it did not

[Side by side](../docs/separate-machines.md#an-hours-outage), members write a quarter less, their worst second of writing is halved, and the followers' tables no longer bloat.
**The tail is no better when there is room to spare,** since a checkpoint still slows its member for about three seconds. And the next hour failed worse than the first, because busier hosts left four members
short of the rate. So the rule was a cause, but the main one is the lack of room.

After our power cuts, the last checkpoint was 27 to 49 s old, against 15 to 34 s under the old rule. Members were online after 18 to 21 s, against 14, 17 and 36. The limit is now in time and bytes, and no longer in records. So a crash
in a bulk load of small rows may leave up to 4 GB to replay, where it left 640 MB. That was not measured. Where the data far exceeds memory, a sale logs one page image whatever the spacing, since no page is visited twice in it.

## A count that did not add up

After three power cuts, the payments that were stored or deleted outnumbered by 55 those that the drivers could account for. A sale that got no answer was looked up 20 to 40 s later, and again 20 s after each
failed login. But members turn logins away just then, to spread their clients, and refunds were deleted after 60 s. So some were probably looked up too late; we had not recorded when.
With every lookup made within 10 s, the same faults left an exact count, and an exact sum of ids.

## The first hour

Five members at `d0ce078`, less a few changes to locks, with 24,000 sales a second offered for 68 minutes. That was 73% of their peak just before. Refunded bookings
were deleted five minutes later, which adds about half as many rows written again, and kept each database between 4 and 6.5 GB. One member was killed, and
started again an hour later. The log did not reach back to it.

| | |
|---|---|
| State transfer | 44 s, for 4.5 GB and 2.9 GB of WAL. Every page had changed. |
| Online | **79 s after its start** |
| Rate | Held. All five had equal data afterwards, and no seat was sold twice. |
| p99 during the return | 87 to 120 ms in each 30 s |
| **p99 over the whole run** | **1.3 s, which misses the goal.** Most windows of 30 s had 60 to 100 ms, and about one in seven had 0.3 to 6 s. |
| Each member's disk | 4,000 to 4,500 writes and 190 to 220 MB a second, and next to no reads |
| Network, for the log | 8 MB a second from the leader to each follower, and 2 MB from each follower |

The four members that were left had little to spare, so each disturbance took long to work off. We did not find what caused them. The worst ended just before the
return, and many fell in the first twelve minutes. Checkpoints, vacuum and the hosts' other tenants are all suspects.
