# Contended workloads beside quorum PostgreSQL 18

The goal was that no selling workload is slower than quorum PostgreSQL on equal servers. [Lock batches](lock-batches.md), [leases](lock-leases.md) and [relays](relays.md) had each been measured alone, on a busy machine. This is the first whole table.

**Every goal of rate was missed.** No answer was wrong.

## How it was measured

A release build of `00249686` with PostgreSQL 15, in which the default mode did not use lanes. The machine had 32 virtual EPYC cores. Each of five servers was held to 5, as `scripts/equal-servers` does, and the drivers had the other 7.
PostgreSQL 18 waited for two of four standbys. Both sides had `plan_cache_mode = force_generic_plan`, `enable_seqscan = off`, `random_page_cost = 1.1` and no JIT.

Each round started PostgreSQL, and then a fresh group for each mode, and ran all workloads on each in the table's order. A run lasted 3 s, of which the first is not counted.

- The first eight are `interlock bench --workload NAME --clients 100 --services 200 --seconds 3`. Their p99 is that of the worse second.
- The next are those of [scripts/workloads](../scripts/workloads/README.md). `basket`, `wallet` and `resale` were written for this run, so nothing was tuned to them.
- TPC-B is pgbench's, at scale 10 with 100 clients and retries. Its balances and history were checked on every member.

Optimistic runs are set against REPEATABLE READ, and the others against READ COMMITTED. There are two exceptions. `prepare-waits-for-turn` is right only at REPEATABLE READ, and always ran so.
PostgreSQL failed the audit of `advisory` at REPEATABLE READ in all three rounds, since its snapshot precedes the lock, so that is set against READ COMMITTED.

**The host disturbed Interlock's runs more than PostgreSQL's.** It took 0.2 to 0.3% of all cores' time from PostgreSQL's rounds, 0.3, 5.2 and 2.8% from the optimistic ones, 1.5, 2.9 and 4.2% from the default mode's, and 1.5 and 0.8% from those with locking.
About a fifth of the cores were busy, so 5% is a quarter of what was used. The third round with locking did not fit in the time.

## Against the goals

These count the eight workloads of `interlock bench`, the eleven from `skip-locked` to `planned-every-time`, and TPC-B with unnamed statements.

| | Median ratio | By round | Goal | Reach their own goal | p99 within 1.5 times |
|---|--:|--:|---|---|--:|
| Optimistic | 0.80 | 1.14 / 0.59 / 0.78 | 2: **60% short** | 8 of 20 reach 1 | 12 of 20 |
| Default | 0.38 | 0.46 / 0.41 / 0.33 | 1: **62% short** | 2 of 20 reach 0.7 | 7 of 20 |
| Locking | 0.53 | 0.55 / 0.53 | 1: **47% short** | 5 of 20 reach 0.7 | 12 of 20 |

One hot row took 699 optimistic commits a second step by step, with a p99 of 59 ms, which is 53% short of 1,500. With the last statement beside `COMMIT` it took 884, with 53 ms, which is 65% short of 2,500.

No client of Interlock starved. But in optimistic runs pgbench gave up on 1 to 7 of the 40 clients of `hot-step`, and on 8 to 16 of prepared TPC-B's 100: a lone `Parse` got `40001` when its transaction left a lane. That has since been mended.
At REPEATABLE READ PostgreSQL starved up to 4 clients of TPC-B, and 24 to 38 sales of `quota` failed in each run.

## Causes

Nothing was profiled, so these are read from latencies and retries.

- **Waiting, and not work.** A group and its drivers used about 7 of the 32 cores. With 3 to 100 clients the rate is the clients over the latency, so five writers gain nothing over one. We had expected the plain sale's lead at 480 clients to carry over; at 100 it is 1.09.
- **A commit is slower.** `lock-one-row` is one uncontended statement, and takes 3.0 ms against 1.3. The other writers with three clients are alike.
- **A barrier for each statement.** Ten reads take 2.6 ms optimistically, 5.1 ms in the default mode and 1.7 ms on PostgreSQL.
- **The default mode runs a contended transaction twice.** `accounts` and TPC-B had 1.0 to 1.1 retries for each commit. With locking they had none, and `accounts` was four times as fast.
- **A batch closed its whole table,** which is the likely reason why `batch-fences-table` has 8 to 20 times PostgreSQL's p99.

## Ratios

Of the medians of the rate, and in brackets of p99.

| | Optimistic | Default | Locking |
|---|--:|--:|--:|
| `seat` | 1.09 (0.5) | 0.37 (2.2) | 0.51 (1.3) |
| `two-round-trips` | 1.47 (0.5) | 0.55 (1.2) | 0.61 (1.6) |
| `orm` | 1.61 (0.5) | 0.65 (0.9) | 0.87 (0.7) |
| `first-free` | 0.99 (0.8) | 0.61 (1.4) | 0.81 (0.7) |
| `legs` | 1.33 (0.6) | 0.56 (2.5) | 0.77 (1.0) |
| `accounts` | 1.31 (1.1) | 0.20 (2.6) | 0.80 (0.6) |
| `quota` | 1.07 (0.4) | 0.28 (1.4) | 0.52 (0.7) |
| `advisory` | 0.78 (0.9) | 0.43 (2.7) | 0.68 (1.0) |
| `skip-locked` | 0.54 (1.6) | 0.43 (2.2) | 0.59 (1.3) |
| `statements-under-lock` | 0.54 (2.1) | 0.34 (3.5) | 0.38 (3.5) |
| `lock-many-rows` | 0.36 (3.6) | 0.37 (3.6) | 0.41 (3.3) |
| `lock-one-row` | 0.43 (3.3) | 0.38 (3.5) | 0.46 (2.7) |
| `turns-that-lose` | 0.32 (0.9) | 0.35 (1.0) | 0.42 (0.9) |
| `hot-row-by-unique-key` | 1.57 (0.2) | 1.81 (0.2) | 2.06 (0.2) |
| `prepare-waits-for-turn` | 0.82 (0.3) | 0.92 (0.3) | 0.50 (0.6) |
| `batch-fences-table` | 0.29 (8.2) | 0.30 (20.0) | 0.41 (11.8) |
| `many-small-statements` | 0.60 (2.2) | 0.34 (4.1) | 0.34 (4.4) |
| `costly-indexes` | 0.47 (2.9) | 0.52 (2.7) | 0.54 (2.5) |
| `planned-every-time` | 0.58 (1.6) | 0.38 (2.6) | 0.38 (2.8) |
| `basket` | 0.62 (1.4) | 0.69 (1.0) | 0.69 (0.8) |
| `wallet` | 1.04 (0.9) | 0.70 (1.6) | 0.80 (0.8) |
| `resale` | 0.50 (1.7) | 0.51 (1.7) | 0.65 (1.1) |
| `hot-step` | 1.21 (0.2) | 0.71 (0.4) | 0.60 (0.5) |
| `hot-tail` | 1.41 (0.2) | 0.65 (0.4) | 0.51 (0.5) |
| TPC-B, prepared | 2.02 (0.3) | 0.36 (2.6) | 0.46 (2.2) |
| TPC-B, unnamed statements | 2.23 (0.4) | 0.33 (2.7) | 0.66 (1.2) |

## Every run

Commits a second, and in brackets p99 in ms.

| | PostgreSQL, REPEATABLE READ | PostgreSQL, READ COMMITTED | Optimistic | Default | Locking |
|---|--:|--:|--:|--:|--:|
| `seat` | 7,704 (92) / 7,546 (39) / 5,604 (48) | 9,253 (29) / 7,742 (35) / 8,496 (32) | 13,452 (14.8) / 6,158 (37) / 8,191 (23) | 4,906 (38) / 3,147 (110) / 2,587 (72) | 3,566 (50) / 5,095 (32) |
| `two-round-trips` | 10,462 (26) / 11,527 (24) / 8,706 (30) | 10,740 (25) / 8,716 (31) / 8,997 (30) | 17,346 (11.6) / 9,030 (25) / 15,372 (12.7) | 6,856 (24) / 4,653 (35) / 4,926 (52) | 5,718 (65) / 5,297 (34) |
| `orm` | 3,569 (77) / 4,326 (61) / 3,088 (84) | 3,953 (67) / 3,142 (82) / 3,162 (87) | 8,445 (19.7) / 3,131 (57) / 5,744 (36) | 2,886 (49) / 2,036 (76) / 2,050 (97) | 3,301 (43) / 2,222 (68) |
| `first-free` | 7,330 (40) / 8,760 (32) / 5,968 (50) | 8,342 (36) / 6,574 (39) / 5,714 (46) | 8,610 (28) / 3,505 (78) / 7,264 (32) | 5,144 (39) / 2,886 (56) / 4,000 (70) | 6,027 (24) / 4,674 (33) |
| `legs` | 10,175 (27) / 12,050 (22) / 7,232 (34) | 9,798 (30) / 8,935 (35) / 8,842 (31) | 13,559 (15.7) / 8,297 (25) / 14,360 (16.6) | 6,885 (30) / 1,202 (185) / 5,024 (79) | 7,446 (32) / 6,398 (27) |
| `accounts` | 1,006 (553) / 1,311 (434) / 966 (582) | 3,250 (245) / 3,400 (223) / 3,262 (249) | 1,322 (606) / 1,180 (897) / 1,451 (481) | 948 (391) / 646 (631) / 622 (967) | 2,834 (140) / 2,398 (131) |
| `quota` | 1,027 (1,098) / 2,108 (510) / 1,652 (778) | 2,452 (549) / 2,588 (799) / 2,326 (618) | 1,776 (344) / 1,764 (279) / 1,752 (276) | 1,160 (406) / 492 (1,491) / 689 (844) | 1,400 (397) / 1,127 (469) |
| `advisory` | 9,328 (30) / 13,027 (20) / 9,300 (31) | 10,494 (25) / 9,450 (29) / 9,042 (31) | 11,578 (16.1) / 7,326 (26) / 7,029 (30) | 5,600 (35) / 4,052 (79) / 1,672 (116) | 7,271 (25) / 5,575 (32) |
| `skip-locked` | 1,904 (47) / 2,161 (35) / 1,704 (49) | 2,598 (22) / 2,396 (22) / 2,325 (24) | 1,269 (72) / 973 (86) / 1,021 (77) | 1,186 (41) / 1,036 (49) / 438 (111) | 1,504 (27) / 1,322 (29) |
| `statements-under-lock` | 1,048 (3.8) / 1,147 (3.5) / 969 (3.9) | 932 (4.1) / 938 (4.4) / 942 (3.9) | 680 (7.2) / 568 (7.8) / 512 (9.8) | 358 (12.8) / 320 (14.4) / 181 (26) | 396 (12) / 308 (16.9) |
| `lock-many-rows` | 2,154 (1.97) / 2,242 (1.85) / 2,134 (1.93) | 1,928 (2.1) / 1,928 (2.2) / 1,899 (2.1) | 1,043 (4.6) / 778 (6.9) / 686 (8.5) | 796 (6) / 716 (7.6) / 394 (13.8) | 908 (6) / 680 (7.8) |
| `lock-one-row` | 2,330 (1.76) / 2,420 (1.74) / 2,079 (2.1) | 2,262 (1.79) / 2,114 (2) / 2,044 (2) | 1,208 (4.4) / 992 (5.8) / 702 (9.5) | 800 (6.3) / 874 (7) / 565 (11.8) | 1,052 (5) / 876 (5.9) |
| `turns-that-lose` | 807 (272) / 900 (218) / 734 (292) | 1,006 (246) / 812 (299) / 852 (260) | 430 (252) / 255 (247) / 258 (341) | 300 (258) / 320 (271) / 302 (273) | 374 (227) / 335 (262) |
| `hot-row-by-unique-key` | 1,208 (167) / 1,777 (106) / 1,500 (114) | 1,744 (104) / 1,506 (113) / 1,589 (112) | 2,488 (25) / 2,354 (27) / 2,167 (31) | 2,875 (21) / 3,204 (17.9) / 2,050 (29) | 3,350 (16.5) / 3,196 (17.2) |
| `prepare-waits-for-turn` | 357 (389) / 640 (194) / 488 (245) |  | 713 (55) / 399 (74) / 386 (89) | 552 (64) / 422 (66) / 447 (68) | 266 (126) / 223 (151) |
| `batch-fences-table` | 13,024 (4.4) / 13,978 (3.7) / 12,263 (4.7) | 12,684 (4.4) / 11,438 (5) / 11,222 (4.5) | 6,391 (31) / 3,794 (36) / 2,847 (50) | 3,470 (105) / 3,492 (76) / 3,422 (90) | 4,294 (54) / 5,016 (52) |
| `many-small-statements` | 1,926 (1.87) / 2,058 (1.79) / 1,786 (2.1) | 1,830 (2.1) / 1,717 (2) / 1,604 (2.3) | 1,520 (2.5) / 1,160 (4.2) / 970 (6.1) | 608 (8.1) / 588 (8.6) / 566 (10) | 580 (9.9) / 594 (8.7) |
| `costly-indexes` | 2,032 (1.99) / 2,004 (2.1) / 1,774 (2.4) | 1,814 (2.3) / 1,680 (2.5) / 1,593 (2.9) | 1,234 (3.9) / 770 (8.3) / 942 (6.1) | 917 (7.1) / 874 (6.7) / 839 (6.7) | 970 (5.7) / 839 (6.6) |
| `planned-every-time` | 14,415 (0.29) / 14,144 (0.29) / 12,485 (0.34) | 12,712 (0.32) / 12,722 (0.31) / 11,309 (0.35) | 10,180 (0.42) / 7,811 (0.79) / 8,220 (0.47) | 5,062 (0.81) / 4,650 (1.02) / 4,800 (0.84) | 5,014 (0.84) / 4,621 (0.96) |
| `basket` | 6,494 (40) / 6,243 (39) / 5,274 (50) | 5,069 (52) / 4,746 (56) / 4,876 (53) | 7,372 (23) / 3,430 (57) / 3,848 (55) | 2,958 (56) / 3,626 (46) / 3,354 (54) | 3,186 (47) / 3,532 (40) |
| `wallet` | 7,256 (41) / 7,218 (39) / 6,516 (43) | 7,306 (34) / 6,502 (40) / 6,571 (38) | 12,150 (21) / 4,596 (56) / 7,536 (36) | 3,418 (78) / 4,884 (54) / 4,612 (59) | 4,860 (32) / 5,589 (27) |
| `resale` | 5,968 (43) / 6,367 (39) / 5,454 (48) | 5,406 (45) / 4,553 (54) / 4,860 (51) | 5,824 (36) / 2,956 (91) / 2,778 (73) | 2,459 (87) / 3,106 (68) / 1,254 (160) | 3,222 (61) / 3,141 (52) |
| `hot-step` | 604 (339) / 579 (312) / 532 (327) | 654 (262) / 470 (376) / 494 (325) | 990 (45) / 699 (83) / 686 (59) | 390 (128) / 349 (137) / 321 (193) | 330 (157) / 264 (175) |
| `hot-tail` | 627 (285) / 689 (272) / 578 (314) | 720 (252) / 552 (345) / 598 (325) | 1,136 (40) / 804 (56) / 884 (53) | 476 (106) / 388 (123) / 367 (123) | 316 (142) / 288 (152) |
| TPC-B, prepared | 1,084 (822) / 932 (778) / 967 (881) | 3,218 (152) / 2,661 (205) / 2,878 (174) | 2,149 (258) / 884 (635) / 1,956 (281) | 373 (1,059) / 1,034 (417) / 1,076 (460) | 779 (540) / 1,868 (228) |
| TPC-B, unnamed statements | 786 (843) / 619 (1,062) / 810 (1,092) | 2,736 (166) / 1,546 (340) / 2,866 (160) | 2,068 (386) / 1,073 (782) / 1,750 (398) | 1,022 (443) / 872 (474) / 906 (426) | 1,834 (175) / 1,796 (220) |

sysbench's TPC-C was not measured, because its scripts are in no package that this machine could install.
