# Beyond the plain sale

[The lane's first measurement](lane-on-five-members.md) left out the ORM's sale, enquiries, nine members, work that stays out of lanes, and many groups. The change feed and a delay between members had not been measured on a quiet machine either.
This compares release builds of `f10c7ed6`, optimistic, and `de37ec2` with its defaults. The set-up is the same: 32 virtual EPYC cores, five members of 5 each, and the drivers on the other 7.
The builds took turns three times, with a fresh group each time. Every check and audit passed.

## Against the goals

| | Ratio of medians | Goal | Cause of a miss |
|---|--:|---|---|
| The ORM's sale | 2.38 | 1.6: met | |
| Nine members | 1.79 | 1.7: met, but one round gave 1.53 | |
| Enquiries by key | 1.48 | 2: **26% short** | Not profiled. pgbench had 24 µs of its 7 cores for each, so it may be the limit. |
| Work that never enters a lane | 0.86 | 0.95: **9% short** | Not profiled. Lanes answered none of it, and were tried under 400 times a run, so it is the ordinary path that has grown slower. |
| Work that always falls back | 0.88 | 0.95: **7% short** | The same: under 550 transactions a run tried a lane. |
| 36 groups at 200 sales a second | 89 a second, against 87 | 200: **56% short** | Probably [the fixed cost of a batch](quiet-members.md). The 8% saved there does not show. |
| A consumer of the feed is under 1 s behind | At most 60 ms | Met, at up to 26,400 a second | |
| It costs at most a tenth of the peak | 16 / 16 / 21% | **Missed,** and 30,000 a second was not held | Not profiled. Its reader shared the driver's cores, and the host took 0.5 to 1.4 more cores from these runs than from those before them. |

## Every run

Commits a second, and in brackets p99 in ms. The host took 0.1, 0.0 and 0.8% of all cores' time from the older build's rounds, and 0.4, 1.9 and 0.7% from the newer one's.

| | Clients | `de37ec2` | `f10c7ed6` |
|---|--:|--:|--:|
| `interlock bench --workload orm --services 1000`, the last 4 s of 6 | 480 | 4,328 (154) / 3,988 (208) / 3,560 (237) | 10,346 (72) / 9,489 (101) / 6,669 (133) |
| `scripts/run-workload`'s `enquiry`, 3 s | 240 | 197,357 (2.0) / 208,996 (1.7) / 188,741 (2.3) | 317,317 (3.9) / 291,194 (4.4) / 289,343 (4.4) |
| Its `no-lane` | 240 | 24,051 (17) / 24,397 (16) / 18,164 (21) | 21,461 (17) / 16,460 (22) / 20,748 (19) |
| Its `fallback` | 240 | 21,429 (18) / 21,771 (18) / 19,363 (21) | 18,958 (21) / 12,148 (31) / 19,470 (20) |
| The yardstick's sale, 6 s | 480 | 22,580 (38) / 21,340 (40) / 17,645 (48) | 31,369 (26) / 24,174 (33) / 29,568 (29) |
| The same with a consumer | 480 | | 26,364 (33) / 20,376 (40) / 23,481 (36) |
| The same, offered 30,000 for 10 s | 480 | | 26,047 (1,524) / 22,486 (2,916) / 22,160 (3,080) |
| The sale on nine members that share 25 cores | 486 | 11,022 (73) / 11,656 (58) / 11,046 (64) | 19,812 (40) / 17,802 (42) / 20,918 (40) |
| `interlock bench many-groups --seconds 15` on all 32 cores, offered 7,200 | 360 | 3,146 (8,520) / 3,269 (8,389) / 3,099 (8,585) | 3,243 (8,290) / 3,080 (8,651) / 3,190 (8,454) |

The consumer was `pg_recvlogical` with `pgoutput` on member 5. Its lag was taken from a stamped row every 0.1 s: the median was 23 to 26 ms in all six runs, and the most 38 to 60 ms.

In two runs of `enquiry`, `de37ec2` closed 5 and 1 of pgbench's connections to spread its clients, and pgbench does not connect again.

**20,000 idle connections were not measured.** The yardstick ran out of open files, of which this machine allows a process 20,000.

## With 1 ms between servers

The kernel had no `netem`. So a small relay on the drivers' cores held every byte between members, or between PostgreSQL's primary and its standbys, for 0.5 ms each way. Clients had no delay.
All else is as in [contended-runs](contended-runs.md), but the default mode now used lanes, and the host took at most 0.2%. So compare only within this table.

| | PostgreSQL 18, REPEATABLE READ | Optimistic | Ratio | PostgreSQL 18, READ COMMITTED | Default | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| `seat` | 9,426 (27) / 8,580 (34) / 8,891 (30) | 8,986 (18) / 8,873 (20) / 9,029 (18) | 1.01 | 7,520 (34) / 8,813 (29) / 8,246 (34) | 4,014 (35) / 3,344 (45) / 3,880 (36) | 0.47 |
| `quota` | 1,468 (770) / 1,360 (754) / 1,490 (766) | 1,008 (565) / 861 (717) / 1,074 (420) | 0.69 | 1,846 (856) / 1,770 (1,016) / 1,886 (922) | 461 (1,565) / 456 (1,343) / 464 (1,417) | 0.25 |
| `basket` | 4,909 (53) / 5,733 (44) / 4,624 (52) | 4,146 (37) / 3,839 (44) / 4,271 (36) | 0.84 | 4,919 (50) / 5,854 (41) / 5,222 (46) | 2,519 (73) / 2,356 (71) / 2,408 (74) | 0.46 |
| `hot-step` | 330 (646) / 325 (768) / 314 (590) | 760 (75) / 680 (64) / 732 (59) | 2.25 | 324 (536) / 314 (567) / 313 (552) | 104 (443) / 109 (489) / 109 (460) | 0.35 |

So the default mode holds a hot row for 9 ms a sale, PostgreSQL for 3.2 ms, and optimistic transactions, which share a commit, for 1.4 ms.
