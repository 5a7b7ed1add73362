# Figures of older builds

These stood in the manual until 0.2.0. The method is that of [the runs of `234b762d`](cheaper-sales-measured.md), unless it says otherwise.

## Older builds on one machine

### What the default mode costs

At `1f548215` it [loaded 500,000 seats](lane-and-crowds-measured.md#loads-lanes-off-and-slow-links) by `INSERT` in 5.7 s (5.6 to 5.9), against 2.5 s optimistically. That is 2.3 times as long, and **the goal is 1.5**.

Large `COPY` and `UPDATE` statements have not been timed on a quiet machine [since `a0469fa8`](cost-of-taking-every-lock.md#again-at-a0469fa8), which did not lock rows in batches.

### Distant members

`interlock dev link --delay-ms 1` on every member makes a round trip between two take at least 4 ms. These are [runs of `1f548215`](lane-and-crowds-measured.md#loads-lanes-off-and-slow-links).

| Commits a second, in the default mode | `1f548215` | p99, ms | `a630f14d` | p99, ms |
|---|--:|--:|--:|--:|
| The sale, 1 client | 23 (22 to 23) | 52 | 14 (14 to 26) | 77 |
| The sale, 100 clients | 1,463 (1,444 to 1,465) | 81 | 1,128 (1,126 to 1,132) | 110 |
| A hot row by single statements | 584 (530 to 605) | 1,262 | 41 (40 to 42) | 3,670 |

### The surge

`interlock bench surge` offers four times the peak, with kiosks and a hot train, and kills the leader.
These are [two shortened runs](surge.md#at-full-size) of a build shortly before `234b762d`, with members and driver sharing all cores. **They missed all three goals.**

| | Goal | Measured |
|---|--:|--:|
| Sales within 5 s | 90% of the peak | 67 and 68% |
| Refusals | Within 1 s | 5.8 and 10.6 s at p99 |
| Normal again after it | 5 s | Not within the run |

## Builds with unsafe shortcuts

**These figures are older still.** They are of builds that led up to `13201e79`,
with shortcuts in locking that proved unsafe. Those commits are not in the history. The host was busier, and runs differed by a third.

- With one member down, four sold 28,909 a second optimistically, with a p99 of 170 to 770 ms. The goal is 30,000 within 20 ms.
- 9,000 idle connections cost up to 14% of the rate.

At `00249686`, twenty contended workloads had a median of 0.80 times quorum PostgreSQL's rate optimistically, by [relays](relays.md) that are gone. With `interlock.locking` it was 0.53. The goals are 2 and 1.

### Other work

These are optimistic runs of `f10c7ed6`.

| | Command | A second | Times `de37ec2` | Goal |
|---|---|--:|--:|--:|
| An ORM's sale | `interlock bench --workload orm` | 9,489 | 2.38 | 1.6 |
| Sales that never enter a lane | `scripts/run-workload URLS no-lane` | 20,748 | **0.86** | 0.95 |
| Each of 36 groups on 32 cores | `interlock bench many-groups` | **89** | 1.01 | 200 a second |

One consumer of [the change feed](../docs/change-feed.md) stayed within 60 ms at up to 26,400 sales a second, and cost 16 to 21% of the peak.

The journal has every run of [the sale](headline-runs.md), of [contended workloads](contended-runs.md), of [other work](beyond-the-plain-sale.md) and of [earlier builds](one-machine-runs.md).
