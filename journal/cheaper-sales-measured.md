# Cheaper sales, measured

Release builds of `234b762d` and of the last release, `a630f14d`, took turns on virtual machines of 32 EPYC cores that ran nothing else. Both came from `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 make build`, with no training.
`234b762d` has neither replicas nor SERIALIZABLE. Nothing was tuned. Every run is listed, in its order.

**Other tenants of the host disturbed four of the new build's six rounds in part or whole, and one of the old build's.** So the first series was followed by a second, which notes the stolen time of each run.
The manual takes Interlock's figures from the second series, and we chose that after seeing both. Over all six rounds, the median with 640 clients is 18,974 a second, with a p99 of 55 ms.
In the three rounds where that run was not disturbed, it sold 22,202, 21,555 and 22,482. Where the host took a fifth of the time, the rate fell by over half. We did not look into why it falls so far.

## The commands

Each round had fresh servers and fresh data. The scripts and `interlock bench` were those of `234b762d` for both builds. The URLs began with a follower, which the one client used.

    URLS=$(INTERLOCK=BUILD scripts/equal-servers)
    OPTIMISTIC='-c interlock.optimistic=on -c interlock.consistency=auto'
    PGOPTIONS=$OPTIMISTIC yardstick load --urls $URLS && sync
    taskset -c 25-31 yardstick run --urls $URLS --clients 640 --seconds 4 --warmup 2 --json

The optimistic sale had `PGOPTIONS=$OPTIMISTIC`. "Timing" is the measured seconds, and those of the warm-up.
Every check of the yardstick passed, on every server that the run was given. No run of it had an error, an unknown outcome, a move to another server, or a client that gave up. A sale had at most 0.007 conflicts for each commit.

## The first series, beside other systems

A round ran `a630f14d`, PostgreSQL 18.6, `234b762d` and MariaDB 10.11.19 with Galera, in that order. The other system was started first, and stood empty and idle while Interlock ran.

    taskset -c 0-24 peer up pg-quorum --bin PG18/bin --dir DIR    # then each server's processes are held to 5 cores
    taskset -c 0-24 peer up galera --dir DIR                      # which gives each server 5 cores

PostgreSQL waited for two of four standbys, and ran at REPEATABLE READ. Only its primary was checked.

| System | Clients | Timing | Sales a second | p50, ms | p99, ms |
|---|---|---|--:|--:|--:|
| `a630f14d` | 1 | 3, 1 | 197 / 139 / 150 | 4.9 / 6.9 / 6.4 | 9.9 / 12.9 / 12.2 |
| | 100 | 4, 1 | 5,448 / 5,589 / 4,201 | 18.2 / 17.7 / 23.6 | 28.4 / 27.9 / 37.4 |
| | 230 | 4, 2 | 6,726 / 7,974 / 4,301 | 34.3 / 28.7 / 53.2 | 50.7 / 42.0 / 79.9 |
| | 480, optimistic | 4, 2 | 18,127 / 19,835 / 11,951 | 25.9 / 23.6 / 38.9 | 47.6 / 43.0 / 76.8 |
| PostgreSQL | 1 | 3, 1 | 569 / 583 / 386 | 1.7 / 1.7 / 2.6 | 2.6 / 2.2 / 3.4 |
| | 100 | 4, 1 | 9,175 / 7,688 / 6,857 | 10.1 / 12.0 / 13.4 | 27.1 / 32.8 / 36.9 |
| | 140 | 4, 1 | 8,821 / 8,314 / 6,405 | 14.6 / 15.5 / 20.2 | 42.0 / 43.5 / 58.4 |
| `234b762d` | 1 | 3, 1 | 251 / 184 / 184 | 3.9 / 5.4 / 5.3 | 9.0 / 11.3 / 10.6 |
| | 1, given only the leader | 2, 1 | 304 / 212 / 207 | 3.2 / 4.7 / 4.7 | 7.5 / 9.2 / 9.1 |
| | 100 | 4, 1 | 10,968 / 8,049 / 3,492 | 9.0 / 12.3 / 28.2 | 14.7 / 19.7 / 57.3 |
| | 560 | 4, 2 | 21,017 / 4,747 / 14,089 | 26.4 / 103.4 / 39.4 | 41.5 / 274.4 / 64.0 |
| | 640 | 4, 2 | 22,202 / 16,393 / 14,108 | 28.4 / 38.9 / 45.1 | 45.1 / 63.5 / 69.6 |
| | 720 | 4, 2 | 22,437 / 17,092 / 13,663 | 31.7 / 42.0 / 52.2 | 50.7 / 65.0 / 81.9 |
| | 800, optimistic | 4, 2 | 29,871 / 16,153 / 25,048 | 26.4 / 45.6 / 31.5 | 46.1 / 110.6 / 53.2 |
| Galera | 1 | 3, 1 | 587 / 469 / 582 | 1.7 / 2.1 / 1.7 | 2.4 / 3.1 / 2.2 |
| | 100 | 4, 1 | 10,409 / 4,048 / 10,201 | 9.5 / 19.7 / 9.5 | 16.4 / 80.9 / 24.8 |
| | 220 | 4, 1 | 10,071 / 6,954 / 9,869 | 22.0 / 27.6 / 22.0 | 34.3 / 91.1 / 39.9 |

The processors waited 11, 1 and 84 s for their host while `a630f14d` and PostgreSQL ran, which took about 107 s. They waited 5, 255 and 140 s while `234b762d` and Galera ran, which took about 123 s.
So only the first round compares all four. In it `234b762d` sold 2.1 times Galera's best and 2.4 times PostgreSQL's. With 100 clients it sold 1.20 times as much as PostgreSQL, and 1.05 and 0.51 times in the other rounds.

## The second series

This had another machine of the same kind. "Stolen" is the host's share of all cores' time, from `/proc/stat`, during a run and its check.

| Build | Case | Timing | A second | p50, ms | p99, ms | Stolen, % |
|---|---|---|--:|--:|--:|--:|
| `a630f14d` | 1 client | 2, 1 | 182 / 190 / 185 | 5.2 / 4.9 / 5.1 | 13.1 / 11.5 / 13.2 | 0 / 0 / 0 |
| | 100 | 3, 1 | 5,740 / 6,068 / 5,767 | 17.2 / 16.3 / 17.4 | 25.9 / 24.6 / 25.9 | 0.3 / 0 / 0 |
| | 230 | 4, 1 | 7,398 / 7,529 / 7,460 | 30.7 / 30.5 / 30.5 | 44.5 / 43.5 / 45.1 | 0.1 / 0.1 / 0 |
| | 480, optimistic | 4, 1 | 19,418 / 18,971 / 19,185 | 24.1 / 24.6 / 24.1 | 45.1 / 46.1 / 48.6 | 0.1 / 0.6 / 0 |
| `234b762d` | 1 client | 2, 1 | 268 / 288 / 178 | 3.6 / 3.4 / 5.5 | 8.6 / 7.4 / 11.8 | 0 / 0 / 1.9 |
| | 100 | 3, 1 | 10,573 / 10,844 / 3,400 | 9.3 / 9.0 / 28.9 | 15.6 / 17.7 / 47.6 | 0.1 / 0.4 / 21 |
| | 640 | 4, 2 | 21,555 / 22,482 / 9,749 | 29.4 / 28.2 / 64.5 | 46.1 / 45.1 / 106.5 | 0 / 0 / 19 |
| | 700 | 4, 1 | 21,554 / 22,546 / 9,419 | 32.3 / 30.7 / 73.7 | 50.7 / 50.7 / 119.8 | 0.1 / 0 / 16 |
| | 800, optimistic | 4, 1 | 33,963 / 35,412 / 17,146 | 23.3 / 22.3 / 45.1 | 40.4 / 39.4 / 98.3 | 0 / 0 / 14 |
| | Enquiries, 500 clients | 4, 1 | 79,128 / 79,072 / 33,522 | | 11.0 / 10.5 / 20.7 | 0 / 0 / 11 |
| | Sales beside them, 12,500 offered | 5, 1 | 12,438 / 12,477 / 9,265 | 22.0 / 21.5 / 844 | 42.5 / 37.4 / 1,589 | The same |
| | `hot`, 100 clients | 3, 1 | 4,967 / 4,773 / 4,674 | 19.5 / 20.5 / 20.7 | 33.8 / 29.4 / 29.7 | 0 / 0 / 0 |
| | `hot-interactive`, 40 clients | 3, 1 | 579 / 565 / 519 | 67.6 / 68.6 / 75.8 | 97 / 105 / 102 | 0 / 0 / 0 |
| | `hot-sale`, 2,500 offered | 5, 0 | 2,175 / 1,752 / 2,194 | 524 / 942 / 537 | 778 / 1,655 / 746 | 0 / 0.1 / 0 |
| | Five members share 25 cores, 630 clients | 4, 2 | 23,145 / 10,340 / 20,213 | 26.9 / 60.9 / 30.7 | 42.0 / 94.2 / 48.6 | 0 / 20 / 1.1 |
| | Nine do | 4, 2 | 17,705 / 6,833 / 15,657 | 35.8 / 90.1 / 40.4 | 52.7 / 145.4 / 59.9 | 0.1 / 19 / 0.1 |

The driver used 4.4 of its 7 cores with 640 clients, and 5.8 for optimistic sales. Those were not tried above 800 clients, so their best rate within 50 ms may be higher.

These were the further commands. Each driver had cores 25 to 31.

    yardstick run --urls $URLS --clients 480 --rate 12500 --seconds 5 --warmup 1 --json &
    scripts/run-workload $URLS enquiry 4                  # with "clients: 500", and held back until the sales are measured
    yardstick run --urls $URLS --workload hot --clients 100 --seconds 3 --warmup 1 --json
    yardstick run --urls $URLS --workload hot-interactive --clients 40 --seconds 3 --warmup 1 --json
    interlock bench hot-sale --urls $URLS --default-mode --services 400 --seconds 5 --json
    taskset -c 0-24 interlock dev up --port 0 --members 9 # or 5; then a load of 1,000 services, and the sale

- **Enquiries** are synchronized, as all reads are by default. Each answer was checked. They read a table that the sales do not change, so the check cannot show a stale answer. In the third round 19,332 buyers were never served.
- **No run of `hot-sale` passed.** Of 12,500 buyers, 1,627 / 3,738 / 1,531 gave up or were never served. The audit's violations added up to exactly those numbers, so it found none in the data. Every commit took one try.
- **Nine members** sold 0.76, 0.66 and 0.77 times as much as five. They were not tried with fewer clients, which a p99 within 50 ms would need.
- Hot rows were not run on `a630f14d` again. It had [700, 376 and 200 a second](lane-and-crowds-measured.md#sales-and-hot-rows), the last on 40 services. Single statements and steps are no faster than at `1f548215`.

## Contended workloads

A third machine ran twelve of [the twenty workloads](contended-runs.md), with the settings given there. PostgreSQL 18 and `234b762d` took turns, with fresh servers in each round. Both ran at READ COMMITTED, but for `prepare-waits-for-turn`.
**Each run counts only one second,** after one that is not counted. We asked the same of `interlock bench`, which refuses to run for under 3 s, so its eight workloads are missing. Every check passed. The host took under 2% from any run.

    taskset -c 25-31 scripts/run-workload $URLS NAME 1
    pgbench -iq -I dtGvp -s 10 URL
    taskset -c 25-31 pgbench -n -M extended -c 20 -j 4 -T 2 --max-tries=100000 -l URL    # for each member; 100 and 20 for PostgreSQL

TPC-B's balances and history were checked at every URL. Cells have commits a second, and in brackets p99 in ms.

| | PostgreSQL | `234b762d` | Ratio of medians | At `00249686` |
|---|--:|--:|--:|--:|
| `skip-locked` | 3,051 (16.6) / 3,407 (13.6) / 2,944 (19.8) | 445 (197.9) / 457 (184.8) / 432 (197.0) | 0.15 | 0.43 |
| `statements-under-lock` | 1,093 (3.5) / 1,003 (3.9) / 1,179 (3.1) | 414 (11.7) / 425 (10.7) / 382 (14.5) | 0.38 | 0.34 |
| `lock-many-rows` | 2,068 (2.1) / 2,089 (2.0) / 2,405 (1.7) | 583 (9.7) / 591 (9.5) / 614 (8.2) | 0.28 | 0.37 |
| `lock-one-row` | 1,996 (2.1) / 2,394 (1.9) / 2,335 (1.7) | 872 (5.2) / 908 (7.4) / 963 (4.9) | 0.39 | 0.38 |
| `turns-that-lose` | 930 (294.5) / 1,127 (211.9) / 988 (260.4) | 452 (163.1) / 461 (179.2) / 450 (286.5) | 0.46 | 0.35 |
| `hot-row-by-unique-key` | 1,620 (110.4) / 1,839 (98.3) / 1,806 (102.2) | 2,255 (25.2) / 2,493 (22.3) / 2,398 (21.8) | 1.33 | 1.81 |
| `prepare-waits-for-turn` | 519 (240.7) / 536 (219.0) / 621 (232.7) | 356 (226.3) / 367 (243.6) / 306 (293.0) | 0.66 | 0.92 |
| `batch-fences-table` | 12,541 (6.1) / 14,364 (3.1) / 13,347 (4.3) | 5,307 (51.0) / 5,074 (51.9) / 5,087 (53.1) | 0.38 | 0.30 |
| `many-small-statements` | 1,706 (2.2) / 2,003 (1.9) / 1,931 (2.0) | 669 (7.6) / 660 (7.7) / 619 (8.5) | 0.34 | 0.34 |
| `costly-indexes` | 2,041 (1.9) / 1,972 (2.2) / 1,909 (2.2) | 639 (8.9) / 677 (8.2) / 621 (9.3) | 0.32 | 0.52 |
| `planned-every-time` | 14,101 (0.3) / 13,859 (0.3) / 13,153 (0.3) | 4,825 (0.8) / 4,690 (0.9) / 4,577 (1.0) | 0.34 | 0.38 |
| TPC-B | 2,860 (171.1) / 3,196 (135.0) / 3,051 (163.4) | 807 (572.0) / 927 (477.5) / 798 (577.5) | 0.26 | 0.33 |

The median is 0.36, where the same twelve had 0.38 without lanes. So the lanes' gain does not reach them.
**`skip-locked` has become much slower.** It had 1,186 / 1,036 / 438 a second, with a p99 of 41 to 111 ms. We have not looked for the cause, nor run `a630f14d` on it.

## Not measured

The eight contended workloads of `interlock bench`, 36 groups, the first version `1e46318`, loads, slow links, the surge, and a trained build.
