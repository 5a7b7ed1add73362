# What the bug fixes cost

**`26713dbc` sells about 5% less than 0.2.0, `fae2b17f`.** With 720 clients its median is 24,242 sales a second against 26,178, which is 7% less, and its p99 is 50.2 ms against 46.6. A second run on the same servers lost 3%, and 100 clients lost 6%.

**The release profile is part of any gap.** `.cargo/release.profdata` has not been recorded again since 0.2.0, and a function that has changed since is compiled [as if there were none](profile-guided-builds.md).

## Method

Both commits were built by `make build`, for PostgreSQL 15. They took turns on a quiet machine of 32 EPYC cores, a virtual one, for three rounds with 0.2.0 first. Each turn had five fresh members of 5 cores each, and 2 million fresh seats.
The driver had the other 7 cores. Every run used the default mode and a closed loop. The URLs began with a follower, which the one client used.

    URLS=$(scripts/equal-servers)
    PGOPTIONS='-c interlock.optimistic=on -c interlock.consistency=auto' yardstick load --urls $URLS && sync
    run() { taskset -c 25-31 yardstick run --urls $URLS --json "$@"; }
    run --clients 720 --seconds 20 --warmup 2
    run --clients 1 --seconds 5 --warmup 1
    run --workload hot --clients 100 --seconds 5 --warmup 1
    run --workload hot-interactive --clients 40 --seconds 5 --warmup 1
    run --clients 100 --seconds 5 --warmup 1
    run --clients 720 --seconds 10 --warmup 2

After each of the 36 runs, the yardstick read every row on all five members. They agreed, no acknowledged commit was lost, and no seat was sold twice. No run had an error, an unknown outcome, a move to another member, or a client that gave up.

## Every run

Runs are in their order. In brackets is the host's share of the processors' time in per cent, over the run and its check, if it was 1 or more. The change is that of the median rate.

| Case | Build | A second | p50, ms | p99, ms | Change |
|---|---|--:|--:|--:|--:|
| Sale, 720 clients | 0.2.0 | 20,507 (7) / 27,284 / 26,178 | 34.8 / 25.9 / 26.9 | 58.4 / 43.5 / 46.6 | |
| | `26713dbc` | 24,242 / 15,790 (13) / 25,672 | 28.9 / 45.1 / 27.6 | 50.2 / 73.7 / 47.1 | −7% |
| The same, at the end of the turn | 0.2.0 | 24,189 (1) / 26,797 / 26,054 | 29.2 / 26.4 / 27.1 | 48.6 / 44.5 / 45.6 | |
| | `26713dbc` | 25,277 / 22,626 / 25,354 | 27.9 / 31.2 / 27.9 | 48.1 / 53.2 / 45.1 | −3% |
| Sale, 100 clients | 0.2.0 | 11,897 / 12,168 / 12,340 | 8.2 / 8.0 / 7.9 | 15.0 / 14.8 / 14.6 | |
| | `26713dbc` | 11,509 / 10,975 / 11,487 | 8.4 / 9.0 / 8.4 | 15.6 / 15.5 / 15.4 | −6% |
| Sale, 1 client | 0.2.0 | 281 / 326 / 321 | 3.3 / 2.9 / 2.9 | 8.6 / 7.5 / 6.8 | |
| | `26713dbc` | 285 / 247 / 308 | 3.3 / 3.9 / 3.1 | 7.2 / 7.9 / 6.7 | −11% |
| `hot` | 0.2.0 | 5,744 / 6,460 / 5,848 | 16.9 / 15.0 / 16.4 | 31.5 / 27.4 / 27.4 | |
| | `26713dbc` | 5,736 / 5,112 / 5,960 | 17.2 / 18.9 / 16.3 | 27.6 / 34.3 / 26.1 | −2% |
| `hot-interactive` | 0.2.0 | 629 / 681 / 665 | 61.4 / 57.9 / 58.4 | 91.1 / 96.3 / 96.3 | |
| | `26713dbc` | 637 / 584 / 679 | 61.4 / 67.6 / 57.3 | 89.1 / 91.1 / 89.1 | −4% |

- **Only with 100 clients do the two builds' ranges not overlap.**
- **The host disturbed one turn of each build,** the first of 0.2.0 and the second of `26713dbc`. In both, the runs that followed were that build's slowest too, nearly all of them.
- **Without the three runs in brackets,** 720 clients sold 26,054 to 27,284 on 0.2.0, and 22,626 to 25,672 on `26713dbc`. The medians are 5% apart. We chose this selection after seeing the runs.
- **The third round was quiet for both.** In it, 720 clients lost 2 and 3%, 100 clients 7%, and one client 4%. The hot rows gained 2%.

## What it does not show

- How much of the gap is the old profile, and how much the fixes, or which of the 102 commits cost anything.
- The size of the gap to within a few per cent, or that one client or a hot row is slower at all. Three rounds are too few.
- Whether each single read was right. The yardstick checks the stored rows against the commits that were acknowledged.
- The optimistic mode, other contended workloads, bulk loads, faults, long runs, TLS, other versions of PostgreSQL, or separate machines.
