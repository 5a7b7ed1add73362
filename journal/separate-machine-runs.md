# On separate machines

The goal is 30,000 sales a second with the slowest 1% within 50 ms. **Nine members held that for ten minutes, with a p99 of 47 ms.** Five
hold it if the client sends a sale in two round trips (31 ms). With six round trips, five had 49 to 72 ms at 28,500.

Each member and each driver had a virtual machine of its own (AMD EPYC, 8 cores, 32 GB), taken as it came. Settings are those that `init` writes,
with TLS everywhere, and every driver used every member. Traffic went through tunnels that run on the machines' own cores, where a round trip takes over a
millisecond. One build's peak moved by a quarter within an hour, so compare only within a table. The load is the
[yardstick](../scripts/README.md)'s, on fresh data. A p99 is that of all drivers' sales, from their scheduled arrival and with retries.

## Ten minutes at 30,000 a second

Commit `815778b`, 1,440 connections from nine drivers, one run each. Every sale committed, and the yardstick's check passed on every member.

| | p50 | p99 | p99 of each 20 s | p99 of a server that does no work |
|---|--:|--:|---|--:|
| Nine members | 22.8 ms | **47.1 ms** | 37 to 60 ms; about a quarter were over 50 | 16.9 ms |
| Five members, [a sale in two round trips](../docs/applications.md#fewer-round-trips) | 12.8 ms | **31.0 ms** | 20 to 40 ms | |

The first has little margin: 0.7% of sales meet a conflict and are made twice, and they are most of the slowest 1%. Nine members peaked at 53,500 a second in one short run.

## Against the build before, and against no replication

Five members and five drivers, taking turns three times, in runs of 3 to 12 s. Five stock PostgreSQLs that replicate nothing, each with a database of its own, show
what these machines can do at all.

| | Clients | `cd0657a` | `0534da5` | Five PostgreSQLs |
|---|--:|--:|--:|--:|
| Sales a second | 2,400 | 36,694 / 39,062 / 37,971 | **41,264 / 39,714 / 43,666** | 40,275 / 42,916 / 44,280 |
| | 1,440 | 32,516 / 35,808 / 33,994 | 35,997 / 28,469 / 37,664 | **43,941 / 44,290 / 45,613** |
| p99 at 22,000 a second, ms | 1,080 | 42.5 / 41.0 / 45.1 | 36.9 / 36.4 / 37.4 | |
| p99 at 28,500, three quarters of the old peak | 1,440 | 54 / 291 / 116 | 49 / 56 / 72 | |
| One row, by single statements, a second | 400 | 15,536 / 13,936 / 12,803 | 16,732 / 16,166 / 16,547 | |
| One row, by interactive transactions, a second | 100 | 180 / 197 / 185 | 204 / 190 / 219 | |

By medians, the peak rose by 9%, and is 0.93 of the five PostgreSQLs' (0.86 before). **That takes more clients than they need:** with 1,440 each it is 0.81.
p99 fell to 0.87 of what it was at 22,000, and to 0.48 at 28,500, where both builds vary widely. The server that does no work had 12 and 22 ms at those rates.
The gain comes from [pinning and priority](pinning.md).

## Faults

After a power cut on all five at 20,000 a second, the backlog was gone and p99 was back at 34 ms 25 s after the cut. Before clients were
[spread](spreading-clients.md), the group stayed at half the rate. That file also has a lost member and a rolling restart.

At `0534da5`, with five members at 26,000 a second and a database of about 1 GB, four members lost power in turn, with their unflushed writes. Each was started again a second later.

| Member | Online after its start | p99 of the worst 5 s, against 42 to 74 ms at other times |
|---|--:|--:|
| 3 | 5.4 s | 139 ms |
| 1 | 7.5 s | 623 ms |
| 4 | 5.3 s | 93 ms |
| 5, wiped, and cut again during its state transfer | 13 s after its last start. The transfer resumed, and sent 678 MB of 1.1 GB. | 158 ms |

The rate held throughout. Afterwards all five had equal data, and no seat was sold twice. These drivers kept no record of what was acknowledged;
[the independent check](independent-check.md) does.

## An hour's outage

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

**Not run:** a return from the log, since an hour of it takes 29 GB and the disks had 24; and any database near 800 GB, for which
[the guide's figures](../docs/sizing.md) are still extrapolated.

## Earlier figures

At `f33b59f`, on slower machines, five members peaked at 28,000 a second where five of quorum PostgreSQL reached 11,700. Its one primary
suffers more from the tunnels, so on a real network the gap would be smaller. That comparison has not been repeated. [The journal](separate-machines.md) has more.

## Repeating it

Set up a group as in [operations.md](../docs/operations.md), and load it once. Then start a driver on each client machine
at the same moment, with its share of the rate, and check when all have finished:

    yardstick load  --urls "$urls"
    yardstick run   --urls "$urls" --clients 120 --rate 1667 --warmup 4 --seconds 120 --no-check --json
    yardstick check --urls "$urls"

The URLs need `sslmode=require`. The stages are
`interlock_latency_seconds` in `/metrics`, and the leader's traffic is `interlock_peer_sent_bytes_total`. What
partitions and power cuts did to such a group is in [the journal](independent-check.md).

## In short

On separate machines of 8 cores, with optimistic transactions, `interlock.consistency = auto` and TLS, every commit flushed on a majority, and the data checked afterwards.
A sale is a transaction of six round trips that writes three rows. **These are figures of older commits, and all but the peak are single runs.**

| | Result | Commit |
|---|---|---|
| Nine members, 30,000 sales a second for ten minutes | p99 **47 ms** | `815778b` |
| Five members, the same, if the client sends a sale in two round trips | p99 **31 ms** | `815778b` |
| Peak of five members, median of three | **41,300 a second**, where five PostgreSQLs that replicate nothing reach 44,300 | `0534da5` |
| Power cut on all five, at 20,000 a second | Rate and p99 were back after 25 s | `371fe43` |
| One member loses power, at 26,000 a second | The rate held, with a p99 of up to 0.6 s for 5 s. It was online 5 to 8 s after its start. | `0534da5` |
| One of five is down for an hour, at 24,000 a second | Online 79 s after its start. The rate held, but **p99 was 1.3 s** over the run. | about `d0ce078` |

[Later code](set-aside-work.md), which was set aside, did worse on busier hosts. It held 30,000 a second within 50 ms in **one run of three**, and had a
**p99 of 113 s** in the hour's outage. 800 GB of data was never run.
