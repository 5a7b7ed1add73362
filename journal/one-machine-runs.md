# Earlier runs on one machine

These are the figures of builds up to `01c9ebf`, all without lanes. Unless marked as with locking, they are of the former default, which is now `interlock.optimistic` with `interlock.consistency = auto`.
No server was held to any cores. [The manual](../docs/performance.md) has the current figures.

The goal is 30,000 sales a second on five members that share one 32-core machine with the driver, with the
slowest 1% within 50 ms throughout two minutes. **On the faster of our two machines it was met in the last two runs
of three.** On the slower, the rate holds and the latency mostly does not.

Unless it says otherwise, a figure is from the yardstick, a neutral driver that checks every answer, against
`interlock dev up` as it comes, with fresh data and no TLS. The check passed after every run. Both machines are virtual, and
drift by up to a third as their hosts get busy, so compare only within a column.

## An earlier peak, and contended workloads

These figures are from before the fixes in [journal/bugs](bugs/README.md), some of which add round trips for locks. They have not been measured again.

At `01c9ebf`, five members and the driver on one 32-core EPYC machine, taking turns with quorum PostgreSQL three times. Closed loop.
Ratios are of medians, and **bold ones miss their goal**. Every audit and check that ran to its end passed.
The runs are short, and the host took CPU time from Interlock's second and from PostgreSQL's third, so a ratio is a rough one.

### The plain sale

The yardstick, 6 s, locking off. The goal is 1.3 times quorum PostgreSQL at its best.

| | Clients | Sales a second | p99, ms |
|---|--:|--:|--:|
| Interlock | 480 | 21,919 / 18,910 / 21,789 | 39 / 47 / 40 |
| Quorum PostgreSQL | 160 | 17,912 / 18,444 / 20,603 | 25 / 23 / 21 |
| Ratio | | **1.18**, 9% short | 1.7 |

That is also 27% short of 30,000 a second. The figures in the sections below are older. From `f33b59f` on, `interlock dev` set `brisk_max`, a limit
that helped only this driver and has since been removed. They are not the present build's.

### Against the build before

The yardstick's sale with 480 clients, on 32 EPYC cores, taking turns, 5 s each. The host took processor time in the first two rounds.

| | Sales a second | p99, ms |
|---|--:|--:|
| `cd0657a`, as its `dev up` came | 23,679 / 25,072 / 26,761 | 40 / 38 / 35 |
| `cd0657a` without `brisk_max` | 21,596 / 22,124 / 24,345 | 41 / 40 / 37 |
| `911651d` | 23,505 / **18,549** / 25,214 | 38 / 47 / 36 |

So a dev group is about 6% slower than it was, and without `brisk_max` the two builds cannot be told apart.

### With locking, against READ COMMITTED

The [workloads of `interlock bench`](../tools/bench/README.md) with 200 services, 4 s each, one after another on the same servers. The goals are 0.8 of PostgreSQL's rate,
and at most 1.5 times its p99. **No workload reaches that rate with locking on.** We did not profile these runs.

| Workload | Clients | Interlock, a second | PostgreSQL, a second | Ratio | Short of 0.8 by | Interlock p99, ms | PostgreSQL p99, ms | Ratio | Over 1.5 by |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `first-free` | 100 | 5,540 / 4,177 / 4,960 | 15,941 / 15,188 / 8,409 | **0.33** | 59% | 27 / 40 / 29 | 15 / 17 / 27 | **1.76** | 17% |
| `first-free` | 500 | 6,405 / 4,939 / 5,787 | 12,715 / 10,436 / 9,716 | **0.55** | 31% | 232 / 287 / 224 | 116 / 159 / 152 | **1.53** | 2% |
| `legs` | 100 | 7,739 / 5,611 / 6,883 | 19,822 / 15,803 / 9,298 | **0.44** | 46% | 22 / 41 / 25 | 10 / 13 / 23 | **1.95** | 30% |
| `legs` | 500 | 11,812 / 8,192 / 10,681 | 19,197 / 18,304 / 12,957 | **0.58** | 27% | 104 / 153 / 118 | 88 / 93 / 164 | 1.27 |  |
| `accounts` | 100 | 2,942 / 2,124 / 2,518 | 4,787 / 4,422 / 3,863 | **0.57** | 29% | 92 / 130 / 99 | 202 / 175 / 200 | 0.50 |  |
| `accounts` | 500 | 2,736 / 1,541 / 2,485 | 3,710 / 3,439 / 2,422 | **0.72** | 10% | 418 / 1,180 / 444 | 676 / 795 / 1,221 | 0.56 |  |
| `quota` | 100 | 835 / 700 / 767 | 2,904 / 2,931 / 2,463 | **0.26** | 67% | 510 / 590 / 549 | 412 / 418 / 471 | 1.31 |  |
| `quota` | 500 | 938 / 500 / 827 | 2,535 / 2,429 / 1,706 | **0.34** | 57% | 1,622 / 2,753 / 1,974 | 2,163 / 2,277 / 2,769 | 0.87 |  |
| `advisory` | 100 | 5,665 / 4,366 / 5,126 | 16,541 / 17,127 / 14,917 | **0.31** | 61% | 30 / 41 / 34 | 15 / 12 / 14 | **2.44** | 63% |
| `advisory` | 500 | 9,893 / 2,142 / 6,422 | 20,814 / 19,467 / 18,695 | **0.33** | 59% | 172 / 1,147 / 221 | 73 / 78 / 83 | **2.82** | 88% |
| `seat` | 500 | 10,449 / 3,682 / 5,539 | 16,030 / 14,464 / 14,939 | **0.37** | 54% | 161 / 651 / 264 | 102 / 110 / 101 | **2.59** | 73% |
| TPC-B, scale 20 | 100 | 3,061 / 1,395 / 1,933 | 7,489 / 7,039 / 6,837 | **0.27** | 66% |  |  |  |  |
| TPC-B, scale 20 | 500 | 2,854 / 1,857 / 2,032 | cut off / 5,544 / 5,198 | **0.38** | 53% |  |  |  |  |

`seat` is the plain sale. pgbench ran without `--max-tries`, and no transaction failed; it has no audit, and reports no p99.
One of its runs against PostgreSQL was cut off by the time that we allowed a round.

### Without locking, against REPEATABLE READ

The same goals. The driver retries after `40001`.

| Workload | Clients | Interlock, a second | PostgreSQL, a second | Ratio | Short of 0.8 by | Interlock p99, ms | PostgreSQL p99, ms | Ratio | Over 1.5 by |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `first-free` | 100 | 9,703 / 7,522 / 8,677 | 13,533 / 14,840 / 13,602 | **0.64** | 20% | 26 / 36 / 30 | 18 / 15 / 16 | **1.90** | 26% |
| `legs` | 100 | 17,802 / 13,969 / 15,888 | 19,017 / 19,014 / 14,872 | 0.84 |  | 12 / 16 / 13 | 13 / 12 / 15 | 1.01 |  |
| `accounts` | 100 | 1,909 / 1,674 / 1,774 | 1,189 / 1,312 / 893 | 1.49 |  | 426 / 479 / 416 | 627 / 578 / 655 | 0.68 |  |
| `quota` | 100 | 2,535 / 2,168 / 2,293 | 2,139 / 2,473 / 1,123 | 1.07 |  | 256 / 281 / 221 | 442 / 373 / 881 | 0.58 |  |

### What locking costs the plain sale

`interlock bench --seconds 4 --clients 500`, on a fresh group each time, over loopback. **Locking halves the rate**, in the one pair that is complete.

| | Sales a second | p50, ms | p99, ms |
|---|--:|--:|--:|
| Off | 23,036 / 11,511 / 20,235 | 20 / 40 / 23 | 55 / 108 / 65 |
| `--locking` | 10,885 / cut off / cut off | 44 | 132 |

The time for a round ran out during the other two, before their reports. They had less left than the first pair took.

### Not measured

- sysbench's TPC-C.
- These workloads with each server held to four cores, or on separate machines, where the goal is 1.5 times PostgreSQL's rate.
- What locking costs at a round trip of 2 ms between members.
- Without locking: 500 clients, and `advisory`.

## Peak

Closed loop, 8 s, the systems taking turns three times. EPYC's first round was disturbed by its host.

| Sales a second (median p99, ms) | Clients | 32 Xeon cores, `1f1885b` | 32 EPYC cores, `f33b59f` |
|---|--:|--:|--:|
| **Interlock, 5 members** | 480 | **43,869 / 44,524 / 43,652** (28) | **27,863 / 33,661 / 31,705** (29) |
| Interlock, 5 members | 160 | 33,542 / 32,067 / 29,926 (12) | 21,017 / 26,004 / 24,838 (11) |
| Interlock, 9 members | 432 | 37,056 / 32,530 / 34,785 (29) | 21,698 / 24,416 / 24,556 (33) |
| v0.1.0, 5 members | 480 | | 15,186 / 20,447 / 20,616 (37) |
| v0.1.0, 5 members | 160 | | 11,254 / 16,736 / 16,509 (17) |
| v0.1.0, 9 members | 432 | | 11,864 / 17,649 / 18,552 (49) |
| Quorum PostgreSQL, 5 members | 160 | 42,697 / 38,577 / 43,746 (9) | 17,266 / 21,122 / 21,950 (21) |
| Quorum PostgreSQL, 5 members | 480 | | 14,500 / 20,340 / 21,619 (74) |
| Galera, 5 members | 160 | 12,529 / 14,175 / 13,026 (46) | 10,447 / 8,896 / 10,626 (44) |
| Galera, 9 members | 144 | 10,777 / 9,854 / 10,540 (53) | 7,939 / 8,372 / 8,139 (38) |

One more run on Xeon, at `58982e4`, gave 45,220.

| Goal, by medians | Xeon | EPYC |
|---|--:|--:|
| 3 times Galera, five members | 3.4 | 3.0 |
| 3 times Galera, nine members | 3.3 | 3.0 |
| 1.25 times quorum PostgreSQL | **1.03** | 1.5 |
| 60,000 a second | **73%** | **53%** |

Interlock needs more clients than its peers to reach its peak, because a commit takes 3 to 4 ms. **With 160 each, quorum
PostgreSQL is a third faster on Xeon.** Its one writer uses all 32 cores here, which no server of a real group can; see
[separate machines](separate-machine-runs.md). A driver that serves many connections from each thread
[gets less](few-under-way.md): `interlock bench` reaches about 35,000 on Xeon. [The journal](speed.md) says what the profile blames.

## Each gain

EPYC, against the commit before, taking turns. Compare only within a row.

| Change | Clients | Before | After |
|---|--:|--:|--:|
| [Kept executors](kept-executors.md), `ea32a43` | 480 | 23,084 / 24,991 / 23,852 | 24,312 / 27,616 / 26,613 |
| | 160 | 19,091 / 22,414 / 21,686 | 19,866 / 23,124 / 20,952 |
| [Code on huge pages, WAL out of the cache](memory-and-the-tail.md), `44ecc43` | 480 | 24,312 / 27,616 / 26,613 | 24,771 / 27,169 / 26,872 |
| | 160 | 19,866 / 23,124 / 20,952 | 21,981 / 23,282 / 22,384 |
| [Few transactions under way](few-under-way.md), `f33b59f` | 480 | 27,478 / 26,544 / 20,443 | 30,918 / 19,414 / 20,883 |
| | 160 | 22,265 / 22,490 / 19,258 | 24,921 / 19,585 / 11,952 |

**Only the first is established on EPYC.** The second is within the spread, and the host disturbed all but the first round of the third.
Their evidence is from Xeon, and is in the journal. The first two cost pgbench's `-S` and `-N` nothing. The third made clients that pause inside a
transaction three to four times slower, which was then fixed. In one run since, `-S` was 3% slower with it and `-N` 16%. It is on only in `interlock dev`.

## Open loop

Five members, 480 clients, 30,000 offered, latency from the scheduled arrival, retries included. All of it committed in every run.
Two minutes at that rate cross several checkpoints and vacuums.

| Machine | Commit | For | p50, ms | p99, ms | Seconds with p99 over 50 ms |
|---|---|--:|--:|--:|---|
| Xeon | `b5455cc` | 120 s | 8 | **303** | 19, all between the 77th and the 106th |
| Xeon | `58982e4` | 120 s | 6 | 20 | 1, at 52 ms |
| Xeon | `58982e4` | 120 s | 6 | 19 | none; the worst had 39 ms |
| EPYC | `f33b59f` | 20 s | | **291 / 77** / 45 | |

The two commits differ in nothing that a sale touches. We did not sample the bad run; in an earlier one like it, the one disk that all five members
share had turned slow. At 25,000, EPYC had a p99 of 26, 17 and 16 ms.

## Faults at 30,000 a second

Xeon, `58982e4`, one run each. The rate held throughout, and p99 is that of each second.

| Fault | Result |
|---|---|
| The leader is killed | The run's longest gap was 145 ms. p99 was 123 ms in that second, and 13 in the next. |
| It stays down for a minute | Online 45 s after its start. Meanwhile the others' p99 was under 40 ms, **but for two seconds at 239 and 153**, as its crash recovery flushed the shared disk. |
| A follower is wiped | Online 6.5 s after its start, with p99 at most 30 ms meanwhile. It was 303 and 270 ms in the two seconds in which its files were deleted. |
| A member's apply is capped at 80% for 32 s (`interlock bench`) | It stepped aside after 2 s; p99 was 24 ms. Online 4 s after the cap was lifted. |

Four other seconds of the first run were also over 50 ms. The worst, at 163, came before any fault.

A few commits earlier, `interlock bench backlog` applied **151,076** transactions a second, against a goal of 120,000. With that costlier driver, a member that was
down for a minute took 57 s to return, and the others' p99 over that time was 251 ms:

![A minute's outage at 30,000 a second](charts/rejoin.svg)

## A hot row

EPYC, 60 clients a member, three runs of 5 s, with 400 services loaded. Galera commits about 90 a second here
and quorum PostgreSQL about 840, by the yardstick's own figures.

| Workload | Members | Offered | Committed | p99, ms |
|---|--:|--:|--:|--:|
| `hot` | 5 | 2,500 | 2,500 / 2,500 / 2,499 | 10 / 7 / 10 |
| `hot` | 9 | 4,500 | 4,506 / 4,495 / 4,499 | 28 / 12 / 14 |
| `hot-interactive` | 5 | 500 | 500 / 500 / 499 | 5 / 5 / 6 |
| `hot-interactive` | 9 | 500 | 501 / 499 / 503 | 53 / 16 / 49 |
| `hot-interactive` | 5 | 2,500 | 810 / 793 / 786 | seconds; no aborts |
| `hot-interactive` | 9 | 2,500 | 621 / 691 / 689 | seconds; no aborts |
| `hot`, v0.1.0, 4,000 services | 5 | 2,500 | 352 / 361 / 305 | 6,000 |

An interactive transaction has [a ceiling](../docs/applications.md#hot-rows), which the overloaded runs show. On Xeon it
was 1,010 a second on five members and 973 on nine, in one run each. These figures are from before optimistic ones could share a commit. That gave 2.3 to 2.6 times the rate on [three members of a busy machine](relays.md).

Xeon, one run each of `interlock bench`; `hot-sale` with 400 services, at `106b269`. Every audit passed.

| Scenario | Result |
|---|---|
| `hot-sale`, 5 members, 10 s | All 2,500 a second; p99 16 ms. |
| `hot-sale`, 9 members, 30 s | All 4,500 a second; p99 25 ms, but 142 in the first second. |
| `hot-beside-sales`, 16 s | Sales fell from 23,288 to 22,906 a second. |
| `reprice`, 10 s | All 7 batches got through within 40 ms, beside 11,210 sales a second. |

## Repeating it

    make build
    scripts/compare YARDSTICK_DIR interlock 5 --clients 480 --seconds 8 --warmup 2
    scripts/compare YARDSTICK_DIR interlock 5 --clients 480 --rate 30000 --seconds 120
    scripts/compare YARDSTICK_DIR interlock 9 --clients 540 --rate 4500 --workload hot
    interlock bench rejoin --rate 30000 --clients 800
    scripts/compare YARDSTICK_DIR galera 5 --clients 160
    scripts/compare YARDSTICK_DIR pg-quorum 5 --clients 160
    scripts/compare-contention YARDSTICK_DIR interlock 4
    scripts/compare-contention YARDSTICK_DIR pg-quorum 4

The script needs `jq`. For the faults, `interlock dev kill`, `wipe` and `start` were given while the yardstick ran.
Without the yardstick, `interlock bench` runs a sale of the same shape. Long work, the peak of a later build, slow
members, overload, many connections, many groups and large data are in [scenarios.md](scenario-runs.md).
