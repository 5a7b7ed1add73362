# The lane and the crowds, measured

Release builds (`make build`) of `1f548215` and of the last release, `a630f14d`, took turns on a quiet virtual machine of 32 EPYC cores.
Nothing was tuned. Every run is listed, in its order. [The manual](../docs/performance.md#goals) sets the medians against the goals.

## Sales and hot rows

Each round had a fresh group, and ran the cases in the table's order. `scripts/equal-servers` and `interlock bench` were those of `1f548215` for both builds.

    URLS=$(INTERLOCK=BUILD scripts/equal-servers)
    OPTIMISTIC='-c interlock.optimistic=on -c interlock.consistency=auto'
    PGOPTIONS=$OPTIMISTIC yardstick load --urls $URLS --services 4000
    taskset -c 25-31 yardstick run --urls $URLS --workload sale --clients 480 --seconds 4 --warmup 2 --json
    taskset -c 25-31 interlock bench hot-sale --urls $URLS --default-mode --services 40 --seconds 5 --json

One client ran for 3 s. It and the yardstick's hot rows had 1 s to warm up. The optimistic sale had `PGOPTIONS=$OPTIMISTIC`, and all else the defaults.

| Case | Build | Commits a second | p50, ms | p99, ms |
|---|---|--:|--:|--:|
| `sale`, 1 client | `a630f14d` | 168 / 202 / 186 | 5.7 / 4.7 / 5.1 | 12.2 / 10.6 / 13.6 |
| | `1f548215` | 243 / 262 / 304 | 4.0 / 3.7 / 3.2 | 8.4 / 7.6 / 7.1 |
| 100 clients | `a630f14d` | 5,208 / 6,132 / 5,799 | 18.9 / 16.0 / 17.2 | 29.4 / 24.8 / 25.6 |
| | `1f548215` | 9,289 / 9,289 / 9,739 | 10.5 / 10.6 / 10.1 | 18.4 / 17.2 / 16.6 |
| 200 clients | `a630f14d` | 6,445 / 7,024 / 7,210 | 30.7 / 28.4 / 27.6 | 48.1 / 41.5 / 39.4 |
| 300 clients | `a630f14d` | 6,950 / 7,409 / 7,486 | 43.0 / 40.4 / 39.9 | 64.0 / 58.4 / 59.9 |
| 480 clients | `a630f14d` | 6,961 / 8,062 / 7,784 | 68.6 / 59.4 / 60.9 | 98.3 / 90.1 / 96.3 |
| | `1f548215` | 18,411 / 16,968 / 18,394 | 25.6 / 27.9 / 25.6 | 44.0 / 44.5 / 45.1 |
| 600 clients | `a630f14d` | A login timed out / 7,812 / 8,017 | 76.8 / 74.8 | 112.6 / 110.6 |
| | `1f548215` | 19,277 / 18,822 / 18,942 | 30.5 / 31.2 / 31.0 | 52.7 / 54.8 / 54.3 |
| 480 clients, optimistic | `a630f14d` | 17,396 / 19,483 / 18,948 | 27.1 / 24.1 / 24.8 | 46.1 / 41.5 / 45.1 |
| | `1f548215` | 27,469 / 29,648 / 30,852 | 17.2 / 15.9 / 15.4 | 29.2 / 27.4 / 26.4 |
| `hot`, 100 clients | `a630f14d` | 703 / 692 / 700 | 143 / 143 / 143 | 172 / 184 / 176 |
| | `1f548215` | 4,710 / 4,970 / 4,845 | 20.7 / 19.5 / 20.0 | 31.0 / 28.9 / 31.7 |
| `hot-interactive`, 40 clients | `a630f14d` | 384 / 376 / 347 | 103 / 104 / 115 | 135 / 129 / 141 |
| | `1f548215` | 553 / 576 / 524 | 71 / 68 / 74 | 101 / 100 / 116 |
| `hot-sale`, 2,500 offered by 300 clients | `a630f14d` | 200 / 204 / 189 | 2,376 / 2,392 / 2,392 | 5,669 / 5,767 / 5,833 |
| | `1f548215` | 1,286 / 1,658 / 977 | 1,565 / 1,409 / 1,810 | 2,720 / 1,827 / 3,178 |

Every check of the yardstick passed on all five members, with no error, no unknown outcome and nobody who gave up. A sale had at most 0.005 conflicts for each commit.
At 480 clients the driver used 3.8 of its 7 cores, and 5.3 for optimistic sales.

**No run of `hot-sale` passed,** though every audit of its data did. Of 12,500 buyers, 11,498 / 11,480 / 11,553 gave up or were never served at `a630f14d`, and 6,043 / 4,208 / 7,617 at `1f548215`.
In the first run of `1f548215`, 28 commits also got no answer, and their clients moved to another member. We did not find out why.

The processors waited 54, 13 and 6 s for their host in the rounds of `a630f14d`, which took 108 s each, and 12, 8 and 2 s in the others, which took 86 s. So the older build's first round was disturbed.

Within 50 ms the ratio of medians is 2.62, and at 480 clients 2.36. The worst run of `1f548215` at 480 is 2.10 times the best of `a630f14d` at any number.
No number of clients between 200 and 300 was tried for the one, or between 480 and 600 for the other. Optimistic sales were not tried above 480, so their peak may be higher.

## Loads, lanes off and slow links

These ran on a second machine of the same kind. Each round started a group for the first two commands, one for the links, and one without lanes.

    yardstick load --urls $URLS --services 1000          # with PGOPTIONS=$OPTIMISTIC, and then without
    interlock bench hot-sale --urls $URLS --default-mode --services 400 --seconds 5 --json
    scripts/equal-servers --rig links                    # then a load of 1,000 services
    for id in 1 2 3 4 5; do interlock dev link $id --delay-ms 1; done
    scripts/equal-servers --set clients.shared_lane=false

A load's time is that of the whole command, with its check. Runs over slow links had 1 s to warm up.
We wanted a round trip of 1 ms, but `dev link` counts in whole milliseconds and adds both members' delays each way. So a round trip took 4 ms plus the lateness of the relay's timers, which we did not measure.

| Case | Build | Result | p50, ms | p99, ms |
|---|---|--:|--:|--:|
| Load of 500,000 seats, optimistic, s | `a630f14d` | 2.8 / 2.5 / 2.5 | | |
| | `1f548215` | 2.5 / 2.5 / 2.8 | | |
| The same, default, s | `a630f14d` | 36.2 / 32.5 / 18.4 | | |
| | `1f548215` | 5.6 / 5.7 / 5.9 | | |
| `hot-sale`, 400 services, a second | `1f548215` | 1,704 / 1,651 / 1,450 | 1,368 / 1,368 / 1,729 | 1,729 / 1,835 / 2,261 |
| `sale`, 480 clients, lanes off | `1f548215` | 8,457 / 7,328 / 6,360 | 56 / 65 / 75 | 83 / 94 / 108 |
| Slow links: `sale`, 1 client | `a630f14d` | 14 / 14 / 26 | 72 / 72 / 38 | 77 / 79 / 46 |
| | `1f548215` | 23 / 22 / 23 | 43 / 44 / 45 | 53 / 52 / 52 |
| Slow links: `sale`, 100 clients | `a630f14d` | 1,132 / 1,128 / 1,126 | 96 / 96 / 97 | 110 / 110 / 111 |
| | `1f548215` | 1,465 / 1,463 / 1,444 | 69 / 69 / 70 | 80 / 88 / 81 |
| Slow links: `hot`, 100 clients | `a630f14d` | 40 / 42 / 41 | 2,163 / 2,261 / 2,195 | 3,539 / 3,670 / 3,998 |
| | `1f548215` | 584 / 530 / 605 | 143 / 156 / 154 | 1,262 / 1,786 / 1,163 |

Every check and audit of data passed. `hot-sale` again did not pass, since 3,980 / 4,246 / 5,250 buyers gave up or were never served.
Without lanes the rate is within the range of `a630f14d` or near it. In the run of 26 a second, the one client may have been on the leader; we did not note which member led.
The processors waited under 1 s for their host in the rounds of `a630f14d`, and 164, 7 and 25 s in the others. The first of those held the surge.

## The surge

`interlock bench surge --json` ran once at `1f548215`, with its defaults and nobody held to any cores. It found a peak of 13,019 sales a second. Its audit passed.
The host took up to 4% of the processors' time.

| Stream | Clients | Offered a second | Commits a second | p50 and p99, ms | Refused | Gave up or unserved | Unknown | Moves to another member |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Regular sales, all 90 s | 200 | 6,510 | 3,585 | 17,695 and 47,972 | 4,657 | 258,555 | 3 | 235 |
| Stampede | 6,000 | 39,060 | 3,079 | 1,004 and 1,286 | 601,748 | 1,557,074 | 10 | 1,659 |
| Hot train | 3,000 | 5,208 | 9 | 1,004 and 16,384 | 174,833 | 137,090 | 8 | 10,232 |
| Kiosks | 4,000 | 1,302 | 196 | 2,376 and 15,466 | 66,209 | 94 | 40 | 1,131 |
| Enquiries | 1,000 | 6,510 | 2,211 | 1,004 and 1,065 | 114,021 | 143,927 | 0 | 296 |

**3,606 sales a second came within 5 s, or 28% of the peak.** Refusals took 510 ms at the median, 4,129 ms at p99 and 19,268 ms at most. **The hot train sold 9 seats a second.**

Regular sales did not count as normal by the end. In every fourth second they were 6,456, 6,505, 6,517 and 6,473 before the surge; then 1,236, 3,367, 2,554, 2,300, 3,254, 2,599, 2,067, 1,779, 780, 481, 529, 558, 402, 174 and 142;
and after it 3,298, 6,012, 13,185 and 13,572. So the group was back at its peak within 9 s, and the driver's backlog of regular buyers kept their latency high. Why sales sank as the surge went on is not known.

## Other systems

These were not run again. The figures are from an earlier day, with the same kind of machine, cores and driver, and runs of 3 to 8 s. The host disturbed the first round of `a630f14d` and of PostgreSQL.

| Sales a second | 1 client | 100 clients | 480 clients | Their p99, ms |
|---|--:|--:|--:|--:|
| `a630f14d` | 126 / 177 / 180 | 3,032 / 6,246 / 6,248 | 5,114 / 8,646 / 8,198 | 145 / 88 / 90 |
| Quorum PostgreSQL 18, REPEATABLE READ | 451 / 514 / 589 | 7,420 / 8,229 / 8,031 | 6,871 / 7,189 / 6,502 | 207 / 182 / 211 |
| Galera | 525 / 543 / 571 | 9,234 / 9,451 / 9,896 | 9,634 / 9,454 / 8,295 | 90 / 92 / 105 |
