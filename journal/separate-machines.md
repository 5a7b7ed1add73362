# Separate machines: two attempts at 30,000 a second

The current figures are in [docs/separate-machines.md](../docs/separate-machines.md).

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
