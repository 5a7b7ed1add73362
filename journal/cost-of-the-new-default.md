# What the new default costs

The default [became READ COMMITTED, with row locks and synchronized reads](right-by-default.md). We knew that it would be slower, but our only figure, 0.35 to 0.38 of the former rate,
was from a development build on four cores of a busy machine. This compares release builds of `de37ec2`, which has the former default, and `e8d02702`. Nothing was tuned.

**The plain sale runs at 0.42 of its former rate, with twice the p99. The contended `quota` runs at 0.56.**

## How it was measured

Five members and the driver on a quiet machine with 32 cores. A closed loop of 200 clients, 4,000 services, and a fresh group for each case. The builds took turns three times, the older first.

    make build
    interlock bench --seconds 12 --any-speed --json
    interlock bench --seconds 12 --any-speed --json --default-mode                    e8d02702 only
    interlock bench --seconds 12 --any-speed --json --locking
    interlock bench --seconds 12 --any-speed --json --workload quota
    interlock bench --seconds 12 --any-speed --json --workload quota --default-mode   e8d02702 only

Each build ran its own driver. Without an option, that of `e8d02702` asks for `interlock.optimistic` and `auto` reads, which is what the default was. A case had 55 s for its start, load, sales and audit.

## Every run

| Sale | Build | Mode | Sales a second | p50, ms | p99, ms |
|---|---|---|--:|--:|--:|
| Plain | `de37ec2` | Former default | 18,056 / 18,578 / 16,891 | 10.8 / 10.5 / 11.5 | 19.8 / 19.1 / 21.1 |
| | `de37ec2` | Locking | cut off / cut off / cut off | | |
| | `e8d02702` | Optimistic | 14,740 / 15,445 / 18,537 | 13.2 / 12.5 / 10.5 | 23.6 / 23.8 / 19.1 |
| | `e8d02702` | **New default** | 7,551 / 5,670 / 8,083 | 26.1 / 34.0 / 24.6 | 40.2 / 59.6 / 35.8 |
| | `e8d02702` | Locking | 7,355 / 3,033 / 7,590 | 27.0 / 66.0 / 26.0 | 39.7 / 103.4 / 40.2 |
| `quota` | `de37ec2` | Former default | 1,942 / 2,023 / 2,227 | 10.4 / 11.7 / 13.0 | 676 / 598 / 565 |
| | `e8d02702` | Optimistic | 2,203 / 1,811 / 1,989 | 11.5 / 16.0 / 11.1 | 516 / 664 / 618 |
| | `e8d02702` | **New default** | 1,337 / 994 / 1,137 | 16.1 / 25.5 / 21.5 | 840 / 1,139 / 1,106 |

All 21 cases that ran to their end passed their audit and exited with 0. No buyer failed, was shed or went unanswered. The plain sale had at most 0.002 aborts for each commit, and `quota` at most 0.019.

The machine ran nothing else, but it is virtual. Its processors waited 5, 2 and 2 s for their host in the older build's rounds, and **25, 157 and 4 s** in the later one's. So the later build's second round was disturbed, and its first a little.

## Ratios

Each is against the former default at `de37ec2`, for the same sale.

| Sale | Mode at `e8d02702` | Rate, by medians | Rate, in each round | p99, by medians |
|---|---|--:|--:|--:|
| Plain | **New default** | **0.42** | 0.42 / 0.31 / 0.48 | 2.0 |
| | Optimistic | 0.86 | 0.82 / 0.83 / 1.10 | 1.2 |
| | Locking | 0.41 | 0.41 / 0.16 / 0.45 | 2.0 |
| `quota` | **New default** | **0.56** | 0.69 / 0.49 / 0.51 | 1.8 |
| | Optimistic | 0.98 | 1.13 / 0.90 / 0.89 | 1.0 |

Within `e8d02702`, the default has 0.49 of the optimistic rate for the plain sale, and 0.57 for `quota`. It costs about as much as locking does.

## What this does not settle

- **Whether optimistic sales became slower.** Their median is 14% lower, and two of three runs are below all of the older build's. Those are the two rounds in which the host took time, and the third matched the older build's best. Three runs cannot tell a loss from that noise.
- **What locking costs against the older build.** All three times, `de37ec2` with `--locking` had not finished starting and loading its 2,000,000 seats after 55 s. We did not find out why. `e8d02702` ran the whole case in about 30 s.
  [Earlier runs](cost-of-the-fixes.md) with locking loaded 200 services, and this one should have too.
- **The peak of any mode.** With 200 clients in a closed loop, the rate is 200 divided by the mean latency. More clients may hide some of the default's round trips. No case came near 30,000 a second.
- **Separate machines.** Round trips here are over loopback, and the default makes more of them.
- **Later builds.** Fixes to whole transactions and table locks followed `e8d02702`, and were not measured.
