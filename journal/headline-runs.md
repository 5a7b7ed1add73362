# The sale beside the peers

This compares release builds of `46ec8f04`, `de37ec2` and the first version, `1e46318`, with quorum PostgreSQL 18, Galera and Group Replication, in [the set-up of the lane's first measurement](lane-on-five-members.md).
Each system was started afresh in each round. The yardstick ran for 6 s after 2 s of warm-up, and every run that started passed its check. Group Replication gave up on three sales in its second.
There was time for a third round only of the optimistic mode and `de37ec2`.

## Every run

| | Clients | Sales a second | p99, ms | Servers' busy cores, of 25 | Cores that the host took |
|---|--:|--:|--:|--:|--:|
| Optimistic | 480 | 23,774 / 32,850 / 32,549 | 36 / 25 / 26 | 14.9 / 18.1 / 17.8 | 4.0 / 0.1 / 0.1 |
| | 960 | 22,726 / no start / no start | 79 | 15.3 | 7.3 |
| With 9,000 idle connections | 480 | 24,744 / 28,398 / 31,071 | 35 / 29 / 27 | 15.8 / 16.9 / 17.9 | 2.2 / 1.0 / 0.2 |
| One down, 30,000 offered for 12 s | 480 | 28,394 / 28,909 / 30,328 | 770 / 573 / 170 | 14.2 / 14.2 / 14.5 | 0.1 / 0.1 / 0.0 |
| Default mode | 480 | 16,180 / 13,995 | 49 / 55 | 14.7 / 14.0 | 0.4 / 1.4 |
| | 960 | 19,992 / 17,897 | 97 / 95 | 16.1 / 15.0 | 0.2 / 1.5 |
| `de37ec2` | 480 | 21,556 / 21,146 / 23,235 | 39 / 39 / 36 | 21.7 / 21.0 / 21.9 | 0.5 / 1.2 / 0.2 |
| | 960 | no start, three times | | | |
| `1e46318` | 480 | 18,997 / 18,530 | 44 / 41 | 19.9 / 19.8 | 0.7 / 0.9 |
| Galera | 160 | 9,896 / 8,810 | 24 / 37 | 17.8 / 16.5 | 0.2 / 1.3 |
| Quorum PostgreSQL 18 | 160 | 8,331 / 7,216 | 50 / 56 | 5.4 / 5.3 | 0.0 / 0.0 |
| | 480 | 7,924 / 7,097 | 184 / 209 | 5.3 / 5.3 | 0.0 / 0.0 |
| Group Replication | 160 | 5,842 / 5,845 | 197 / 174 | 21.2 / 21.3 | 0.5 / 0.4 |

"No start" means that a login timed out after the driver's 5 s. So challenging logins in turn, `d443af1f`, has not ended that: 2 of 5 bursts of 960 failed, where 11 of 12 had.

## Against the goals

`de37ec2` never started with 960 clients, with which it had earlier sold 23,155. The ratios in brackets are against that.

| | Measured | Goal | Likely cause; nothing was profiled |
|---|---|---|---|
| Optimistic | 1.51 times `de37ec2` (1.41) | 2: **25% short** | Seven of the servers' cores were idle, so 480 clients wait for one of the serial stages. |
| Default mode | 0.88 (0.82), or 0.70 with equal clients | 1: **12% short** | Barriers and locks double a sale's latency. The rate was still rising with the clients. |
| One member down | p99 of 573 ms | 20 ms: **29 times over** | 30,000 is about the peak of four members, so a queue grows. |
| Idle connections | 9,000 cost -4, 14 and 5% | 20,000 cost under 10%: **not shown** | The driver takes two files for each, and may have 20,000. The members grew by at most 12 to 18 kB for each. |

## Contended workloads again

Since [the whole table](contended-runs.md), the default mode uses lanes, and a batch reserves its rows before it closes a table. These ran on the same servers after the sale. Commits a second, and in brackets p99 in ms.

| | Default mode | PostgreSQL, READ COMMITTED | Ratio | Before |
|---|--:|--:|--:|--:|
| `seat` | 8,913 (18) / 7,210 (22) | 10,004 (27) / 9,485 (28) | 0.83 | 0.37 |
| `accounts` | 1,089 (418) / 1,000 (395) | 3,922 (178) / 3,918 (222) | 0.27 | 0.20 |
| `batch-fences-table` | 4,788 (57) / 2,844 (266) | 13,844 (3.2) / 13,519 (3.7) | 0.28 | 0.30 |
| `many-small-statements` | 626 (8.4) / 586 (9.7) | 2,000 (1.8) / 2,022 (1.9) | 0.30 | 0.34 |
| TPC-B, prepared | 1,104 (449) / 963 (498) | 3,798 (122) / 3,952 (128) | 0.27 | 0.36 |

Only the plain sale clearly gained. Optimistically, `batch-fences-table` gave 5,936 (28) / 6,662 (24) / 7,216 (25), about as in its one undisturbed run before.
`hot-step` gave 858 (53) / 924 (50) / 984 (50), which is 38% short of 1,500, and pgbench no longer gave up on any client.
