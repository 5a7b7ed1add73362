# Where the time goes

The main job is the yardstick's sale in the default mode, with p99 within 50 ms. The goal is 30,000 a second.

    urls=$(scripts/equal-servers)
    yardstick load --urls $urls
    taskset -c 25-31 scripts/measure-time --after 2 --seconds 7 -- yardstick run --urls $urls --clients 540 --seconds 8 --warmup 2

The machine is a quiet virtual one with 32 EPYC cores. Five members have 5 cores each, and share its disk and its loopback. The driver has the other 7, and uses 4.
That is not the full size, which is a machine for each member. Builds have 16 code generation units.

## At `f4f4dea6`

| Sales a second | | How it is counted |
|---|--:|---|
| Measured | 18,100 | By the driver, with 540 clients. Its median is 29 ms, and its p99 51. |
| The limit at today's cost | 27,000 | 25 cores, none ever idle, at 927 µs a sale. |
| The limit if members only ran and applied statements | 43,000 | 25 cores at 575 µs: the gateway, lanes and appliers of an optimistic sale, which asks for no lock and one barrier. |
| The driver's limit | 34,000 | 7 cores at 205 µs. |

The disk is no limit: a flush takes 0.6 ms, and carries 27 sales. So the rate is within 1.5 times of the limit at today's cost, and **that cost is what must fall**.

### The phases of a sale

Fifteen further clients sold seats in tables of their own, and timed each statement. Each cell has the median, the 90th and the 99th percentile, in ms.

| Member | `BEGIN` | Read | Update | First insert | Second insert | `COMMIT` | Sale |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.6/1.2/2.2 | 4.8/7.4/11.0 | 4.0/6.2/10.5 | 4.2/6.5/9.8 | 4.1/6.4/9.2 | 8.0/11.5/16.0 | 26.8/33.8/39.8 |
| 2 | 0.6/1.3/2.5 | 4.7/7.8/13.2 | 3.9/5.9/10.5 | 4.2/6.5/9.7 | 4.2/6.6/10.3 | 7.8/11.6/17.4 | 26.6/33.5/42.0 |
| 3, the leader | 0.6/1.4/3.4 | 7.5/12.6/18.3 | 3.3/5.5/11.9 | 3.4/5.6/14.7 | 3.3/5.8/11.3 | 9.7/15.1/20.3 | 29.2/38.9/50.1 |
| 4 | 0.6/1.2/2.2 | 4.5/7.3/12.0 | 3.9/6.3/10.5 | 4.1/6.4/9.9 | 4.1/6.5/8.9 | 7.9/11.4/15.6 | 26.1/33.6/40.8 |
| 5 | 0.6/1.2/2.6 | 4.7/7.7/11.8 | 4.0/6.6/10.9 | 4.2/6.7/10.6 | 4.2/6.6/9.9 | 8.2/11.8/15.8 | 27.2/33.9/43.3 |
| All | 0.6/1.3/2.6 | 5.0/9.0/14.9 | 3.8/6.2/10.8 | 4.0/6.5/10.5 | 4.0/6.4/9.9 | 8.3/12.3/18.2 | 27.1/34.8/44.3 |

`BEGIN` is one visit to the gateway. The read waits until its barrier's commits are applied. Each write waits for a lock and a barrier, side by side. `COMMIT` waits for the log and an applier.

### Computing, sending, the disk and waiting

| Member | Sales a second | User, % | Kernel, % | Idle for the disk, % | Otherwise idle, % | Barrier, ms | Commit, ms | Flushes a second | Batches a second |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 3,818 | 42 | 27 | 2 | 28 | 3.1 | 7.7 | 682 | 599 |
| 2 | 3,796 | 42 | 26 | 2 | 30 | 3.2 | 7.6 | 680 | 595 |
| 3, the leader | 3,326 | 47 | 27 | 2 | 24 | 6.1 | 9.4 | 696 | 422 |
| 4 | 3,813 | 41 | 27 | 2 | 30 | 3.1 | 7.6 | 679 | 602 |
| 5 | 3,728 | 41 | 26 | 2 | 32 | 3.2 | 8.0 | 676 | 590 |

The kernel's time is nearly all sending, receiving and waking, but for that of `log-write`. A *slice* is one stay on a core. The last two columns are shares of one core.

| Threads | µs a sale | Of that in the kernel, % | Slices a sale | Wait for a core, µs a slice | On the leader they run, % | They wait for a core, % |
|---|--:|--:|--:|--:|--:|--:|
| Gateway | 359 | 54 | 2.85 | 103 | 122 | 125 |
| Lanes | 174 | 12 | 1.46 | 27 | 60 | 16 |
| Appliers | 158 | 8 | 0.22 | 94 | 58 | 10 |
| Consensus | 107 | 66 | 1.04 | 65 | 57 | 24 |
| Replicator | 69 | 24 | 0.64 | 147 | 48 | 38 |
| `log-write` | 28 | 81 | 0.61 | 86 | 11 | 21 |
| Others | 32 | 64 | 0.15 | 126 | 12 | 8 |

A sale lasts 27 ms, and is worked on for under 1 ms. The rest it waits behind the others of its batch, at each of about 50 steps from one thread to the next. No step is saturated.

### Why the slowest were slowest

| Mean, ms | `BEGIN` | Read | Update | First insert | Second insert | `COMMIT` |
|---|--:|--:|--:|--:|--:|--:|
| All | 0.7 | 5.5 | 4.1 | 4.3 | 4.2 | 8.7 |
| The slowest 1% | 0.8 | 10.2 | 7.1 | 7.7 | 8.2 | 14.4 |

**Their member had more work.** Of those 37, 26 were the leader's clients. Its replicator is also the lock manager, and is running or waiting for a core 86% of the time.
It hands out 422 batches a second where the others hand out 600, so all that waits for an applier there takes 2 to 3 ms longer.
It was no stall: they began in 27 different tenths of a second.

## At `4a9e7ea0`

This has [fewer wake-ups](fewer-wake-ups.md), and the cheaper gateway and lane. It also has a pause in the consensus thread, which has since been taken out. Without that it sold 2.5% more, at a somewhat higher cost for each sale.
Builds took turns on one machine, for 4 to 7 s each. The run with 640 clients that the tables show was checked for lost and double sales, and passed.

| Sales a second (p99, ms) | `f4f4dea6` | `4a9e7ea0` |
|---|---|---|
| 540 clients | 17,859 (50) / 19,061 (45) | 18,932 (44) / 19,209 (44) |
| 640 clients | 17,402 (62) / 17,513 (63) | **20,726 (48) / 20,118 (49)** |
| 720; 760 clients | | 21,146 (55); 21,457 (54) |
| 100 clients | 8,439 (20) | 9,452 (19) |
| Optimistic, 800 clients | 27,435 (50) | 27,222 (50) |
| One client's median, ms | 3.9, through a follower | 3.5, through the leader, so they do not compare |

A sale now costs 754 µs, so the limit of 25 cores is 33,000 a second.

| Member | `BEGIN` | Read | Update | First insert | Second insert | `COMMIT` | Sale |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1, the leader | 0.5/1.2/2.3 | 5.9/9.7/15.1 | 3.5/5.6/9.1 | 3.5/5.4/8.2 | 3.3/5.5/9.2 | 8.0/11.6/16.3 | 25.8/33.4/39.4 |
| 2 | 0.5/1.2/3.1 | 5.1/8.5/12.2 | 4.1/6.7/10.3 | 4.4/6.7/10.2 | 4.1/6.5/9.2 | 9.1/12.5/17.4 | 28.4/35.9/44.1 |
| 3 | 0.5/1.1/2.3 | 5.1/8.4/12.1 | 4.1/6.5/9.4 | 4.3/7.0/10.2 | 4.2/6.6/9.7 | 9.1/12.8/16.1 | 28.5/35.5/41.4 |
| 4 | 0.6/1.2/2.3 | 5.4/8.7/12.4 | 4.2/6.8/10.6 | 4.4/6.9/10.9 | 4.2/6.9/9.7 | 9.2/12.7/16.5 | 29.1/36.8/42.7 |
| 5 | 0.6/1.2/2.2 | 5.3/8.7/12.7 | 4.4/6.9/14.0 | 4.5/6.7/10.6 | 4.3/6.8/10.4 | 9.1/12.8/17.4 | 29.7/37.2/45.0 |
| All | 0.5/1.2/2.3 | 5.4/8.9/13.0 | 4.1/6.6/11.2 | 4.1/6.5/10.3 | 4.0/6.5/9.7 | 8.9/12.5/17.0 | 28.2/35.7/42.9 |

| Member | Sales a second | User, % | Kernel, % | Idle for the disk, % | Otherwise idle, % | Barrier, ms | Commit, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| The leader | 4,742 | 50 | 26 | 1 | 22 | 4.3 | 7.8 |
| Each follower | 4,121 to 4,168 | 39 | 22 | 1 | 37 | 3.6 | 9.0 |

| Threads | µs a sale | Of that in the kernel, % | Slices a sale | Wait for a core, µs a slice | On the leader they run, % | They wait for a core, % |
|---|--:|--:|--:|--:|--:|--:|
| Gateway | 294 | 57 | 1.51 | 119 | 138 | 101 |
| Lanes | 145 | 9 | 0.59 | 109 | 69 | 33 |
| Appliers | 149 | 7 | 0.17 | 97 | 67 | 9 |
| Consensus | 64 | 56 | 0.49 | 98 | 34 | 22 |
| Replicator | 51 | 20 | 0.33 | 205 | 48 | 34 |
| `log-write` | 19 | 79 | 0.42 | 124 | 9 | 24 |
| Others | 31 | 56 | 0.13 | 153 | 13 | 11 |

The slowest 1% are now spread over the members, with 4 of 33 on the leader. They began in 24 different tenths of a second, and took 1.4 to 1.9 times as long in every phase. So they had bad luck in several queues, and met no stall.

## What stands in the way

- **The cost.** At p99 of 50 ms the cores are 65 to 75% busy, so 30,000 a second needs 540 to 620 µs a sale. The gateway, lanes and appliers alone take 588.
- **Idle cores do not turn into sales.** Real-time priority for the serial threads brought idle time from 29% to 18%, and gave up to 5% more sales at a p99 that was 45% longer.
- **Locks and barriers are only part of the gap.** An optimistic sale asks for no lock and one barrier, and reaches 27,200 at that p99.
- **The driver** takes 200 µs a sale, which is 6 of its 7 cores at the goal.
