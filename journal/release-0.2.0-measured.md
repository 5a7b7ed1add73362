# Release 0.2.0, measured

`77fdf1a7` and the last release, `a630f14d`, were built by `make build`, the first with [its profile](profile-guided-builds.md). They took turns with PostgreSQL 18 and Galera on a virtual machine of 32 EPYC cores. Nothing was tuned. Every run is listed, in its order.

The numbers of clients were fixed beforehand, and so was the rule: the best median rate among those whose median p99 is within 50 ms. **No number of clients met that rule for this release.** [The manual](../docs/performance.md) gives the nearest, which has 51.2 ms.
The one round that the host left alone sold 27,345 a second within 44.5 ms.

**The host took time from this release's runs far more often than from the others'.** The processors waited 372, 968 and 125 s in its rounds of 376 s, and 5, 45 and 11 s in the others' rounds of 254 s. We do not know why. It may be other tenants, or something that this load provokes.

## The commands

They are those of [the earlier series](cheaper-sales-measured.md), with these differences. Sales ran for 10 s after 2 s, but for 4 s with 100 clients on Interlock, and for 3 s with one. The yardstick's hot rows ran for 5 s, `hot-sale` for 10, and contended workloads for 2.
A round ran `a630f14d`, PostgreSQL, Galera, this release, this release again for the contended workloads, the loads and `hot-sale`, and then a build without the profile. Each had fresh servers.

    taskset -c 25-31 yardstick run --urls $URLS --clients 640 --rate 12000 --seconds 10 --warmup 2 --json &
    sleep 6; interlock dev kill LEADER       # then 480 clients on the other four
    make build PROFILE_FLAGS=                # without the profile

## Sales

In brackets is the host's share of the processors' time in per cent, if it was 1 or more. Every check of the data passed.

| System | Case | A second | p50, ms | p99, ms |
|---|---|--:|--:|--:|
| `a630f14d` | 230 clients | 7,913 / 8,059 / 6,883 | 28.9 / 28.4 / 32.8 | 41.5 / 43.0 / 54.3 |
| | 200 | 7,716 / 7,551 / 6,854 | 25.6 / 26.1 / 28.7 | 40.4 / 41.0 / 47.1 |
| | 100 | 6,176 / 6,313 / 6,173 | 16.0 / 15.6 / 16.0 | 24.6 / 25.1 / 25.3 |
| | 1 | 206 / 182 / 203 | 4.6 / 5.2 / 4.7 | 10.0 / 13.6 / 9.7 |
| | 480, optimistic | 20,506 / 16,756 (8) / 20,903 | 23.0 / 26.4 / 22.5 | 40.4 / 62.0 / 38.9 |
| PostgreSQL | 140 | 8,615 / 8,230 / 8,903 | 15.0 / 15.6 / 14.6 | 41.0 / 43.0 / 39.9 |
| | 100 | 9,342 / 8,061 / 8,374 | 10.0 / 11.4 / 11.0 | 26.1 / 31.7 / 29.4 |
| | 1 | 614 / 483 / 463 | 1.6 / 1.9 / 2.1 | 2.0 / 3.1 / 3.7 |
| Galera | 100 | 10,215 / 11,003 / 10,050 | 9.6 / 8.7 / 9.7 | 16.6 / 19.2 / 18.9 |
| | 220 | 9,972 / 10,397 / 9,398 (1) | 21.8 / 21.0 / 23.0 | 34.8 / 39.9 / 35.8 |
| | 1 | 570 / 634 / 511 | 1.7 / 1.6 / 1.9 | 2.3 / 2.0 / 2.8 |
| `77fdf1a7` | 720 | 27,345 / 12,508 (16) / 22,929 (2) | 25.9 / 56.8 / 31.0 | 44.5 / 90.1 / 51.2 |
| | 800 | 27,056 / 11,151 (19) / 15,273 (8) | 28.9 / 69.6 / 51.2 | 50.2 / 133 / 89.1 |
| | 640 | 25,862 / 11,079 (21) / 20,221 (2) | 24.3 / 55.8 / 31.0 | 42.0 / 102 / 53.2 |
| | 480 | 7,325 (24) / 4,050 (30) / 20,713 | 60.4 / 80.9 / 22.5 | 145 / 307 / 39.9 |
| | 100 | 11,738 / 1,656 (27) / 11,518 | 8.2 / 58.4 / 8.4 | 16.0 / 113 / 15.9 |
| | 1 | 272 / 78 (11) / 245 | 3.4 / 12.0 / 3.7 | 8.8 / 31.0 / 9.9 |
| | 800, optimistic | 33,751 (2) / 7,045 (37) / 37,011 | 22.3 / 106 / 21.0 | 51.7 / 266 / 39.9 |
| | 960, optimistic | A login timed out / 33,536 / 35,008 | 27.6 / 26.6 | 53.2 / 51.2 |
| | `hot` | 4,320 (5) / 4,692 / 4,744 | 23.3 / 20.7 / 20.5 | 34.3 / 32.0 / 31.5 |
| | `hot-interactive` | 627 / 540 / 506 | 62.5 / 72.7 / 78.8 | 81.9 / 97.3 / 110 |
| | Enquiries | 109,645 / 87,024 / 106,923 | | 8.5 / 10.6 / 8.8 |
| | Sales beside them | 12,503 / 12,513 / 12,512 | 16.0 / 20.0 / 16.3 | 28.4 / 37.9 / 29.7 |
| | The leader killed | 11,431 (8) / 12,296 / 11,994 | 58.9 / 10.6 / 9.6 | 479 / 217 / 299 |
| | Four members, 480 | 9,660 (16) / 21,880 / 19,801 | 48.1 / 21.5 / 23.8 | 88.1 / 36.4 / 40.4 |
| | `hot-sale` | 2,197 / 2,281 / 2,500 | 1,081 / 426 / 116 | 1,335 / 987 / 248 |
| Without the profile | 720 | 23,566 / 20,957 (1) / 17,052 (8) | 30.2 / 33.8 / 42.0 | 48.6 / 53.8 / 67.6 |

- **The profile gained 16%** in the one round that left both builds alone.
- **Only the third kill counts.** The others saw no client move, so they must have come before the measured seconds. The third paused commits for 144 ms, moved 129 clients, and left 14 commits unanswered. In the first run 5,150 buyers were never served.
- **Two runs of `hot-sale` failed,** since 3,031 and 2,191 of 25,000 buyers gave up or were never served. Their data was right.
- **Loading 500,000 seats** took 5.40 / 5.93 / 4.89 s, and 3.05 (2) / 2.42 / 2.19 s optimistically.
- **A login timed out** means that a client got into no member within the yardstick's 2 s, while all connected at once. In trials that also befell one run with 900 clients, and all three with 1,100, but not one with 1,000. We did not look whether the driver or the members were slow.

## Contended workloads

Cells have commits a second, and in brackets p99 in ms. Every check passed. The host took 2% from Interlock's first TPC-B, and under 1% from the rest.

| | PostgreSQL | `77fdf1a7` | Ratio of medians |
|---|--:|--:|--:|
| `skip-locked` | 2,951 (18.4) / 2,696 (19.9) / 2,654 (20.3) | 1,164 (34.9) / 1,169 (34.1) / 1,192 (34.3) | 0.43 |
| `statements-under-lock` | 1,164 (3.3) / 1,156 (3.2) / 984 (4.3) | 370 (12.9) / 488 (9.7) / 515 (11.1) | 0.42 |
| `lock-many-rows` | 2,288 (1.8) / 1,930 (2.3) / 1,936 (2.2) | 466 (11.1) / 632 (7.5) / 684 (8.3) | 0.33 |
| `lock-one-row` | 2,509 (1.6) / 2,470 (1.7) / 2,042 (2.2) | 1,084 (6.5) / 1,042 (4.5) / 1,101 (4.8) | 0.44 |
| `turns-that-lose` | 1,127 (213) / 1,095 (206) / 840 (264) | 472 (186) / 560 (158) / 586 (147) | 0.51 |
| `hot-row-by-unique-key` | 1,808 (97) / 1,768 (105) / 1,505 (119) | 2,082 (28.9) / 2,948 (19.6) / 2,998 (18.3) | 1.67 |
| `prepare-waits-for-turn` | 640 (215) / 482 (248) / 468 (277) | 466 (176) / 488 (208) / 552 (187) | 1.01 |
| `batch-fences-table` | 14,287 (3.5) / 14,288 (3.6) / 12,281 (4.7) | 5,705 (49.7) / 5,638 (46.3) / 5,730 (48.2) | 0.40 |
| `many-small-statements` | 2,040 (1.9) / 1,952 (1.9) / 1,815 (2.5) | 600 (10.6) / 740 (7.8) / 780 (6.8) | 0.38 |
| `costly-indexes` | 2,060 (2.0) / 2,039 (2.0) / 1,786 (2.7) | 507 (10.4) / 641 (8.0) / 684 (8.2) | 0.31 |
| `planned-every-time` | 14,206 (0.3) / 13,260 (0.3) / 11,746 (0.5) | 4,358 (1.2) / 5,236 (0.8) / 5,860 (0.7) | 0.39 |
| TPC-B | 3,452 (137) / 3,628 (132) / 2,865 (196) | 574 (834) / 912 (409) / 1,052 (424) | 0.26 |

## Replicas, the surge and 36 groups

Another such machine ran the same code, without a profile and with 16 code generation units. The host took about 1% from the first round, and 8 to 36% from the others. `measure-replicas` checks no data.

| | Runs |
|---|--:|
| Synchronized enquiries a second, 1 replica | 41,482 / 12,071 / 21,169 |
| 2 | 76,072 / 24,684 / 41,694 |
| 4 | 139,921 / 35,884 / 41,334 |
| Local ones, 1 replica | 64,132 / 37,700 / 41,780 |
| 2 | 117,891 / 60,720 / 76,148 |
| 4 | 215,652 / 92,387 / 116,852 |
| Sales a second beside a standby site | 6,547 / 2,422 / 3,415 |
| Its median lag, and its most, in ms | 44, 67 / 70, 167 / 56, 105 |
| The longest pause in a switch, in ms | 1,084 / 1,198 / 1,078 |
| The surge's peak | 14,883 / 6,414 / 6,544 |
| Its sales within 5 s, in per cent of that | 52 / 54 / 35 |
| Its refusals' p50 and p99, in s | 0.04, 8.5 / 0.6, 8.8 / 0.6, 11.8 |
| Sales a second of 36 groups together | 2,868 / cut off by our time limit / 879 |
| Their p99, in s | 9.2 / 13.1 |

Every surge passed its audit, and none was normal again within its run. [Earlier ones](surge.md#at-full-size) had 67 and 68% of a lower peak. Both runs of 36 groups failed, since 64,972 and 94,801 buyers were not served. Their data was right.

## Trials

These chose the numbers of clients, on builds without a profile.

| Build | Case | A second, and p99 in ms |
|---|---|--:|
| This code, 16 units, a quarter of the data | 720 clients; 800 | 16,716, 69 (7% taken by the host); 20,971, 65 |
| | 1,000, optimistic | 36,525, 50 |
| `ff31651c` | 100 clients | 10,004, 19 / 9,928, 17 / 10,563, 15 |
| | 800 | 22,432, 59 / 19,633, 67 / 21,122, 62 |
| | `no-lane` | 6,492, 46 / 6,039, 51 / aborted |
| | `basket` | 4,764, 44 / 4,504, 49 / 4,871, 45 |
| | `skip-locked` | 456, 173 / 482, 172 / 500, 166 |
| | `lock-many-rows` | 456, 13 / 462, 13 / 505, 11 |
| | TPC-B | 822, 615 / 848, 741 / 936, 486 |
| | Seconds to load 500,000 seats | 6.2 / 5.9 / 5.7 |

**One run of `no-lane` was aborted by an error in `pay`,** which inserts a random key. We kept too little of the message to know which. Six later runs had none.

## Not measured

Nine members, slow links, the eight contended workloads of `interlock bench`, a build for PostgreSQL 18, and anything on separate machines.
