# Separate machines: two attempts at 30,000 a second

The figures are in [separate-machine-runs](separate-machine-runs.md).

## The first attempt

Nine drivers, three runs of 12 s each. The p99 is that of the median driver.

| Members | Load | Clients | Sales a second | p99, ms |
|---|---|--:|---|---|
| 9 | Closed loop | 1,458 | 34,562 / 34,798 / 33,613 | 80 / 79 / 80 |
| 9 | The same, clients without TLS | 1,458 | 35,496 / 35,226 / 33,472 | 78 / 81 / 83 |
| 9 | 30,000 offered | 972 | 29,190 / 28,346 / 27,547 | 258 / 868 / 1,229 |
| 5 | Closed loop | 900 | 22,604 / 23,375 / 23,209 | 70 / 72 / 73 |
| 5 | 18,000 offered | 540 | 18,014 / 17,882 / 18,012 | 48 / 48 / 46 |
| Quorum PostgreSQL, 5 | Closed loop | 600 | 7,677 / 8,677 / 8,980 | 197 / 180 / 180 |

TLS for clients cost 2.6%, 1.2% and nothing. We blamed the miss on too few clients for a sale of 30 ms.

## The second

That was half right. With 2,160 clients the rate holds, and with 1,350 the p99 was 270 ms against 74. But
clients were not all. These are single runs of 7 to 25 s at 30,000 offered, in the order taken:

| Change | p99, ms |
|---|--:|
| The first nine machines, with what proved to be the slowest as leader; two runs | 152, 81 |
| No clients on that leader; two loops and two appliers | 77 |
| The fastest as leader, and CUBIC in place of BBR | 87 |
| Nine other machines, again with the slowest as leader, and 27 drivers | fell behind at 27,900 a second |
| Nine that had looked quiet; three of them then were not | 74 |
| The same, each driver using three members | 78 |
| The same, each driver using one member | 64 |
| Four members and six drivers exchanged, each driver using one member | 42 |

A slow machine is one whose host takes 5 to 16% of its time. Which ones those are changed within minutes, so
choosing machines helped only for a while. The leader matters most: with a slow one, a commit took
22 to 42 ms on a fast follower, and with a fast one 15.

**Settings** made no difference that the machines did not swamp. One run each, each driver using one member:

| | p50, ms | p99, ms |
|---|--:|--:|
| The defaults: four loops and four appliers; first and last | 22.8, 25.1 | 42, 102 |
| `pin_to_cores = [0, 1, 2, 3]` | 22.5 | 68 |
| Two loops | 22.3 | 55 |
| Eight loops | 26.4 | 1,098 |
| Two appliers | 23.0 | 47 |
| Eight appliers | 23.3 | 43 |
| `running_max = 2` | 24.6 | 54 |
| Clients without TLS | 24.3 | 78 |

The four worst each had one slow member or one slow driver.

**Pinning** seemed to save the backends some CPU, so we compared peaks, in turns, pinned first: 46,163 / 48,504 / 47,113
against 44,795 / 44,514 / 42,738. It stays off by default. That gain is small, and a member cannot know that those cores are its own.

In the first pinned run one driver got 2,556 duplicate keys. Two drivers had drawn the same tag for their ids, as the
yardstick warns that they may: the payments of that run have 17 tags, and those of the other five have 18.

**Wasted.** Six earlier trials had 1,620 clients, began at the full rate on members that had just
restarted, and began with the slowest machine as leader. All of them, the defaults too, measured only that backlog.

## What was published for `f33b59f`

We had chosen the quieter machines among 18. The first nine that we were given had a p99 of 81 to 152 ms.

### Figures

Commit `f33b59f`, with the settings that `init` writes, TLS everywhere, and CUBIC for TCP. The load is the
[yardstick](../scripts/README.md)'s `sale`, from 18 other machines of 4 or 8 cores. We had each driver write out its histograms,
and added them up, so a p99 is that of all sales. Afterwards the yardstick's check passed on every member, with equal digests.

| Members | Load | Clients | Seconds | Sales a second | p99, ms |
|---|---|--:|---|---|---|
| 9 | 30,000 offered | 2,160 | 20 / 20 / 120 | 30,012 / 30,010 / 30,002 | **60 / 65 / 87** |
| 9 | The same, one member for each driver | 2,160 | 20 / 20 / 120 | 30,000 / 30,009 / 30,000 | **35 / 43 / 50.2** |
| 9 | Closed loop | 2,160 | 10 | 39,859 / 39,088 / 41,716 | 109 / 110 / 94 |
| 9 | The same, later, with other drivers | 2,160 | 8 | 44,795 / 44,514 / 42,738 | 90 / 91 / 95 |
| 5 | Closed loop | 1,080 | 10 | 28,562 / 28,658 / 27,991 | 58 / 59 / 61 |
| 5 | 18,000 offered | 1,080 | 12 | 18,008 / 18,002 / 18,009 | 33 / 34 / 38 |
| Quorum PostgreSQL, 5 | Closed loop | 600 | 10 | 11,678 / 12,160 / 11,378 | 128 / 129 / 137 |
| Quorum PostgreSQL, 5 | 9,000 offered | 450 | 10 | 8,959 / 8,986 / 8,934 | 48 / 52 / 87 |

So five members fall short of 30,000 even at their peak. Quorum PostgreSQL ran on the same five machines, with the
yardstick's settings, 8 GB of buffers and no TLS. It had three drivers, because six were slower; its best short trial
reached 12,826.

The p99 of each 10 s of the two long runs. Every window committed 30,000 a second, to within 40.

| Seconds | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Every member for each driver | 84 | 93 | 109 | 103 | 87 | 74 | 67 | 67 | 62 | 66 | 89 | 85 |
| One member for each driver | 42 | 48 | 56 | 46 | 45 | 43 | 51 | 53 | 55 | 54 | 85 | 62 |

During the first of them, one member lost 13% of its time to its host.

**The leader's traffic to its followers** was 66 to 73 MB/s at 30,000 a second on nine members, 86 to 103 MB/s at their
peak, and 31 to 35 MB/s at that of five: about 290 bytes a sale for each follower. A follower sent about 1 MB/s.
So nine members at 30,000 a second take more than half of a gigabit link at the leader.

### Faults at 30,000 a second

Nine members, every member for each driver, one run each. Each fault began with SIGKILL. The rate held and the check
passed each time, but **p99 was above 50 ms before the faults, and rose with them.**

| Fault | Longest gap | Online again | p99 before | p99 after |
|---|--:|---|--:|---|
| The leader is down for 10 s | 70 ms | 24 s after its start, 17 of them in PostgreSQL's crash recovery | 60 to 89 ms | 154 ms in that second, then mostly 85 to 110 |
| A follower is down for a minute | 56 ms | 24 s after its start | 58 to 150 ms | 98 to 121 ms while it was away, up to 160 later |
| A follower is wiped | 45 ms | 9 s after its start, with 536 MB fetched | 57 ms | 393 ms in the worst second of the transfer, then about 110 |

- The p99 did not come back in any of the three. The failed member's clients all move to the next URL and stay
  there, so that member serves twice its share even after the return. Give connections
  [a lifetime](../docs/operations.md#create-a-group); the yardstick's have none.
- The leader's row leaves out one driver, whose machine was behind before the kill. With it, the worst second had 983 ms.
- In the second run another member heard from nobody for about a second, and stepped aside for two. We did not find out why.

### Where the time goes

No member was short of CPU: the median machine was about 40% idle. It is the round trips, and the slowest machines.

| Mean, ms, at 30,000 a second | Leader | Quiet follower | Follower on a busy host |
|---|--:|--:|--:|
| Waiting for a backend | 0.2 | 0.2 | 1.4 |
| From the first statement to `COMMIT`, mostly the client's round trips | 12 | 10 | 22 |
| From `COMMIT` to its answer | 8.5 | 14 | 22 |
| A flush, within that | 0.4 | 0.5 | 0.9 |

- **The tunnels** took more than a core on each member, where its four loops together took 0.8. They are cheaper with
  fewer peers, which is why one member for each driver is faster: there, the same stages took about 8 and 12 ms on a follower.
- **Retries.** At these latencies 0.6 to 1.0% of the sales meet a conflict and are made again, so the slowest 1% are
  largely those that took two tries.
- **Quorum PostgreSQL** sends every statement to one machine, which was 15% idle with its tunnel nearly at a full core.
  So the tunnels hurt it more than they hurt Interlock, and on a real network the gap would be smaller.

On a machine that the member has to itself, try `clients.pin_to_cores = [0, 1, 2, 3]`: it raised the peak by 3, 9 and 10%.
