# The lane on five members

[The lane](lane.md) was built to double the optimistic sale of `de37ec2`, and to bring the default mode level with that build. Its parts had been measured only on a few cores of a busy machine.
This compares release builds of `de37ec2` and `b1c0340b`, both with PostgreSQL 15.20. Nothing was tuned. The lane's later mends, such as `2db9fef7`, are not in it.

**Both goals were missed, and so was that of a p99 within 20 ms with a member down.**

## How it was measured

A virtual machine with 32 EPYC cores that ran nothing else. The builds took turns three times, the older first. Each mode had a fresh group with 4,000 services, on which its runs followed in the table's order.

    make build PG=15
    taskset -c 0-24 interlock dev up --port 0 SETTINGS
    interlock dev stop 1                  then set its clients.pin_to_cores to [0, 1, 2, 3]
    taskset -c 0-4 interlock dev start 1  likewise member 2 on cores 5-9, and so on
    yardstick load --urls URLS
    taskset -c 25-31 yardstick run --urls URLS --seconds 6 --warmup 2 --clients 480

`de37ec2` had no settings. The other had `--set clients.shared_lane=true` or `false`, and for optimistic runs `--set=postgres.settings.interlock.{optimistic=on,consistency=auto}`.
For "one down", `interlock dev kill 5` came 3 s before a run of `--seconds 12 --rate 30000` against the other four.

## Every run

Every run that started passed its check on all live members, with no unexpected error. "Stolen" is the share of the driver's cores that the host took.

| | Clients | Sales a second | p50, ms | p99, ms | Servers, µs a sale | Stolen, % |
|---|--:|--:|--:|--:|--:|--:|
| `de37ec2` | 480 | 23,502 / 21,382 / 21,411 | 20 / 22 / 22 | 36 / 38 / 39 | 942 / 1,006 / 994 | 1 / 7 / 6 |
| | 960 | 23,715 / no start / 23,155 | 40 / - / 40 | 75 / - / 78 | 1,012 / - / 1,024 | 1 / - / 5 |
| | 240 | 19,600 / 19,146 / 20,638 | 12 / 12 / 11 | 22 / 22 / 21 | 1,015 / 1,031 / 957 | 0 / 1 / 0 |
| Optimistic, lane on | 480 | 31,685 / 31,235 / 33,978 | 15 / 15 / 14 | 26 / 26 / 24 | 579 / 578 / 544 | 1 / 1 / 0 |
| | 960 | no start / 33,834 / no start | 28 | 52 | 577 | 2 |
| The same, one down | 480 | 29,444 / 26,891 / 30,041 | 129 / 819 / 15 | 256 / 1,409 / 55 | 505 / 545 / 521 | 0 / 1 / 0 |
| Optimistic, lane off | 480 | 21,219 / 18,610 / 22,727 | 22 / 25 / 21 | 40 / 44 / 36 | 1,016 / 1,145 / 971 | 3 / 13 / 0 |
| Default mode, lane on | 480 | 17,452 / 15,920 / 13,888 | 27 / 30 / 33 | 44 / 47 / 60 | 881 / 936 / 1,054 | 0 / 3 / 5 |
| Default mode, lane off | 480 | 9,558 / 7,751 / 8,969 | 50 / 60 / 52 | 80 / 100 / 97 | 1,880 / 2,232 / 2,004 | 1 / 8 / 0 |

The last three modes were also tried with 960 clients, and never started. So **11 of 12 such runs of `b1c0340b` did not start, and 1 of 3 of `de37ec2`:**
the driver gave up with "a client could use none of the URLs", after a connection's "timeout expired". We have not found the cause, and the newer build may be worse at a burst of logins. It also leaves that build's peak unsettled.

A sale has four statements between `BEGIN` and `COMMIT`. With the lane on, lanes answered 4.00 to 4.03 for each commit, tries that conflicted included, and with it off, none.
In a run, 160 to 464 optimistic transactions fell back, which is under 0.3%, and 4 to 6 of the default mode.

## Against the goals

Medians with 480 clients. `de37ec2` sold 21,411 with as many, and 23,155 at its peak, which is the median of each round's best.

| | Sales a second | Against 480 clients | Against the peak | Goal |
|---|--:|--:|--:|---|
| Optimistic, lane on | 31,685 | 1.48 | 1.37 | 2: **32% short.** By each round's best, 1.46 |
| Default mode, lane on | 15,920 | 0.74 | 0.69 | 1: **31% short** |
| Default mode, lane off | 8,969 | 0.42 | 0.39 | 1: **61% short** |
| Optimistic, lane off | 21,219 | 0.99 | 0.92 | None. The nearest is 0.95, for work that never enters a lane |

## Where a sale goes

Medians with 480 clients, in µs a sale, summed over the members, from each thread's `schedstat`.

| | Backends and lanes | Gateway | Appliers | Consensus | Log | Replicator | The rest | Driver |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `de37ec2` | 467 | 293 | 144 | 25 | 18 | 21 | 26 | 206 |
| Optimistic, lane on | 133 | 218 | 142 | 24 | 19 | 23 | 17 | 171 |
| The same, one down | 125 | 213 | 113 | 20 | 15 | 18 | 19 | 185 |
| Default mode, lane on | 151 | 352 | 167 | 129 | 36 | 79 | 22 | 219 |

The lane takes 72% off the backends, but only 26% off the gateway, which is now the largest part, and nothing off apply. The default mode adds most to the gateway, consensus and the replicator.
In optimistic runs with five members and the lane, the driver's cores were only 10 to 17% idle. At 171 µs a sale, seven cores can drive at most 41,000 a second, so this machine could not have shown twice the peak.
With one member down, 30,000 a second is about all that was sold, so the latency is that of a queue.

Not measured: the ORM's sale, enquiries, nine members, work that always falls back, idle connections, and other systems.
