# Pinning and priority by default

**The problem.** On a machine of its own, a member at its peak left a quarter of its cores idle, while its loops and its consensus thread
waited for one. Pinning was a setting that nobody would find, and `interlock dev` also set `brisk_max`, a limit that helped only one driver
on the member's own cores. So our published figures were not what a user got.

All figures are from five members and five drivers on separate machines of 8 cores, with TLS. Runs are 4 to 6 s, and the same build
differs by a tenth from one minute to the next. [separate-machines.md](separate-machine-runs.md) has the comparison of the result, with repeats.

## How many loops

One run each, in this order, with 1,080 clients.

| Pinned loops | Closed loop, sales a second | p50 / p99 at 22,000, ms |
|---|--:|--:|
| None (4 loops) | 30,800 | 21.5 / 46.6 |
| 5 | 35,300 | 17.4 / 30.2 |
| 6 | 34,100 | 16.4 / 28.7 |
| 8 | 31,300 | 16.3 / 28.7 |
| 4 | 34,800 | 14.2 / 24.8 |
| None, again | 29,600 | 19.7 / 32.3 |

Four to six cannot be told apart. We took five in eight, which leaves reads more cores than four would.

## Pinning is wrong for heavy queries

A statement left its loop's core only after 50 ms. So a workload of 1.5 ms queries was confined to five cores in eight.

| pgbench, transactions a second | Not pinned | Pinned | Pinned while statements are short |
|---|--:|--:|--:|
| A read by key | 290,000 | 281,000 | 228,000, against 231,000 in the same minute |
| An aggregate over 3,000 rows | 25,500 | **16,400** | 18,500 / 22,100 / 19,800, against 22,200 / 21,500 / 22,100 |

A loop now lets its backends go while statements compete for its core and its own thread uses under a tenth of it. With short statements it
uses a third. The time per statement would have been simpler, but depends on the machine, and grows with waits for the disk.
The heavy workload is still up to a sixth slower in runs this short, which include the time before the loop notices.

## Priority

Switched on a running group with five pinned loops, two rounds.

| Consensus, the log's writer and the replicator | Closed loop | p50 at 24,000, ms |
|---|--:|--:|
| As they were | 38,000 / 41,700 | 17.7 / 16.6 |
| `SCHED_FIFO` | 42,300 / 43,400 | 14.8 / 15.5 |
| Nice -10 | 42,600 / 40,800 | 17.7 / 15.5 |
| `SCHED_FIFO`, and appliers at nice -10 | 42,100 / 39,900 | 14.2 / 17.7 |

The gain is near the noise, and agrees with an earlier measurement of 6%. We took `SCHED_FIFO`, without the appliers. Those threads stay off the loops'
cores, because a pinned loop could not escape a replicator that is catching up. They drop to the normal priority while they poll for a hot row's turn.

## When the cores are the member's own

Two members that pin to the same cores would be far worse than neither pinning. A member takes its cores to be its own unless `machine.cores`
is set, a control group limits its time, or its peers reach it on loopback. Containers that share a host with none of these fool it, and need `machine.dedicated = false`.

## Not built

- **Answering once certified, before the local apply.** Every later transaction on that member, on any connection, would then have to wait for
  that position before it starts. Under load one is always pending, so the wait only moves from the end of each sale to the start of the next.
- **Followers that tell one another what they have flushed.** It saves one hop, about a tenth of a millisecond on a real network, for a number of
  messages that grows with the square of the group, and it would move the rule for suspects out of the leader.

A profile at the peak found nothing to remove: no function has 2% of the machine.
