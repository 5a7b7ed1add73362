# The final check of 0.2.0

An independent test recorded clients under faults, and ran the reproductions, drivers, interleavings and applications. Its checker shares no code with the project, and is not in this repository.

**No recorded history lost an acknowledged commit, sold a seat twice, gave a stale or unserializable answer, or left members different.** Eleven of the 33 runs failed another check, and each is explained below.
One hang was found before the freeze, and is gone from the frozen code. Two small defects are new, and open.

**How.** PostgreSQL 15, with data in memory, on eight to ten shared cores at a load average of 40 to 210. So the runs were slow, at about 50 to 200 commits a second, and say nothing of speed.
Round one used the release build of `ff31651c`. Round two used the frozen code, `d0b21412`: mostly its debug build, and at the end its release build. The release build with the last profile, `77fdf1a7`, came too late.

## The promises

The list has 231: the checker's 206, with D72, D86 and D170 reworded, and D187 to D205 and R1 to R6 from [the manual](../docs/promises.md). Of those 25 the histories test D187, D189, D190, D196, D197 and R1 to R3.

## Recorded histories

| | `ff31651c`, release | `d0b21412`, debug | `d0b21412`, release |
|---|--:|--:|--:|
| Runs | 18 | 11 | 4 |
| Runs that passed | 12 | 8 | 2 |
| Modes | All four | All four | All but mixed |
| Faults of voters | 260 | 129 | 46 |
| Acknowledged commits | 213,732 | 106,338 | 23,958 |
| Runs with the added clients | 8 | 6 | 4 |
| SERIALIZABLE commits | 5,791 | 4,049 | 2,169 |
| Synchronized reads on a replica | 2,170 | 2,005 | 946 |
| Faults of that replica | 72 | 54 | 33 |
| Commits in the feed | 74,032 | 45,626 | 24,318 |
| Sales to the crowd | 10,183 | 5,516 | 3,002 |
| Statements in lanes | 27,069 | 18,161 | 9,645 |
| Transactions in convoys | 7,632 | 2,833 | 1,469 |
| Rolling upgrades | 1 | 2 | 0 |

The counts of lanes and convoys are lower bounds from the members' metrics, in the runs with the added clients. Each of those runs entered both a lane and a convoy.

| Seed | Build | Failure | Cause |
|---|---|---|---|
| 15, 231, 232 | `ff31651c` | Four clients hung for 57 to 154 s. | Each had a short timeout, and hung at `BEGIN` or its first statement. That fits [a bug that was then mended](bugs/late-timeout-hangs-the-next-statement.md). The same three runs, and two more with timeouts, had no hang at `d0b21412`. |
| 232 | `d0b21412` | One needless `40001`. | **Open.** After a statement that succeeded at its timeout, the next got "transaction was rolled back when a statement was canceled", and not `57014`. It did not commit. `ff31651c` gives that error too. |
| 213, 244, 246, 254 | Both | 15 outcomes were `unknown`. | An operator's order came between, and none of the 15 is stored. That is [a limit](bugs/order-gives-up-commits.md), which this checker does not excuse. |
| 28 | `ff31651c` | A rival failed 30 `COMMIT`s. | [A deferred trigger](bugs/deferred-trigger-fails-a-commit.md), which is a known issue. |
| 212 | `ff31651c` | 92 answers while every disk was thought to be a copy. | Our mistake: the fault had spared the replica. A voter's log shows that it fetched that sound database. No other check failed. The fault now copies the replica's disk too. |
| 251 | `d0b21412` | Nothing committed for 35.5 s. | The recorder itself was starved of the processor for 34.8 s of them, and ended no transaction. So that time is no evidence either way. |

## Changes to the checker

- **D86.** A probe of SERIALIZABLE must now be accepted, and show that level. A `40001` at the `COMMIT` of such a probe does not count against D72, which is otherwise as it was.
- **SERIALIZABLE.** Ten clients read some keys, ranges and predicates, and write others. The graph of the committed ones, readers on the replica included, must have no cycle.
- **A replica.** Its synchronized readers go through the checks of all readers. A write there must fail. It is killed, frozen, wiped and slowed, and those faults excuse nothing.
- **The feed.** A consumer of `pgoutput` moves between all members. It must get each stored commit once, whole, in an order that agrees with the acknowledgements, and nothing else. Its replay must give the final counters and lists.
- **A crowd.** 90 buyers come at one row for three seconds in ten. Each must get a number of its own.
- **A rolling upgrade** to `interlock-next` goes on among the faults. One member goes back once, and at the end the upgrade is finalized.
- **Timeouts.** After seed 15, an option gave most clients a timeout of 2 to 30 ms. Seeds 231 to 234 have it, and no faults.

The added checks can fail. They caught 15 doctored records of 15, and a live run whose clients asked for REPEATABLE READ had cycles. The checker's own 203 doctored histories are caught, with that of D86 rewritten.
A trial of the additions on the debug build of `ff31651c` passed, and is not in the totals.

## Reproductions

Each round ran 390 scripts, 13 of them with optimistic writers. In round two all but 15 ran on the debug build.

| At the first try | `ff31651c` | `d0b21412` |
|---|--:|--:|
| Passed as they stand | 361 | 356 |
| Passed as an adapted copy | 18 | 18 |
| Known issues and limits | 6 | 6 |
| Others | 5 | 10 |

**The 19 copies** are [the earlier ones](earlier-findings.md#set-ups-that-the-new-design-rules-out), with `eject` for `backup-cannot-leave` and `--accept-stale` for `no-backup-without-a-majority`. In round one their originals ran too, and did not pass.
Two copies first needed a second change of set-up: `tenant-sees-another-tenants-rows` runs without lanes, and `deadlock-of-jobs-outlasts-its-clients` sets its option on the database. Nobody else has read the copies.

**The known six** are `deferred-trigger-fails-a-commit`, `stored-transaction-ids-repeat-and-go-backward`, `optimistic-write-guards-nothing-...`, `table-lock-passes-a-cut-off-member-...` with `local` reads,
`statements-wait-and-deadlock-where-postgres-would-not` and `majority-waits-for-a-whole-transfer`.

| Script | Round | What happened |
|---|---|---|
| `lane-hides-who-blocks-a-migration` | 2 | **Open.** While a blocker leaves its lane, `pg_blocking_pids` gives `{0}` and then `{}`, for about 0.2 s. In three more tries it failed once on each commit. |
| `moving-hot-row-collapses`, the copy | Both | **It never passed.** Twice 60 clients printed no rate, or 0. In a like run their logins outlasted its five seconds. A last try, on the release build, gave 46% of the rate of two clients, where it demands half. Longer runs at `ff31651c` gave 30 to 54%. The journal had two thirds. |
| `restart-after-a-transfer-ruins-the-database`, `function-misses-work-done-under-a-row-lock` | Both | No verdict: each missed its race. |
| `single-host-clients-are-closed-for-half-a-minute` | Both | No verdict: too few visitors got in. |
| `slightly-slow-leader-slows-every-statement` | Both | No verdict: under 200 sales a second before its fault. A third try passed. |
| `sudden-crowd-at-one-row-stops-all-sales` | 2 | No verdict, for the like reason. A second try passed. |
| `hot-row-is-sold-to-buyers-who-have-left` | 2 | Failed on the debug build: 8 served a second, where it demands 9. It passed on the release build. |
| `failed-copy-freezes-gateway` | 2 | Failed: one connection passed its limit of 3 or 20 s, with all members online. A second try passed. |
| `backup-has-a-setval-without-its-rows` | 2 | No verdict in 400 s, after 14 sound backups of 25. |

The load is our reading of the last six rows. It is no proof, and a later pass does not cancel a failure. The scripts on crowds ask for six idle cores, and had none.

## Drivers, interleavings and applications

| | `ff31651c` | `d0b21412`, debug |
|---|---|---|
| 17 drivers, in three modes under faults and crowded | No wrong answer, false error or hang | The same |
| Interleavings of 227 pairs | 7,535 by default: none wrong or hung | 2,937 with `interlock.locking`: none wrong or hung |
| procrastinate, PostGIS and pg_partman | Pass | Pass |
| dbt | Passes | Not run |
| The tools of the first day | Three stages fail | The same three |
| Django | Two stages fail | Not run |
| Redmine | 10 of 20 concurrent project creations get `40001` | Not run |
| pretix | See below | Not run |

`createdb`, Django's test runner and a temporary slot made in SQL are refused, as the manual says. The other failures are `40001`: 44% of pgbench's transactions, 58 of 1,200 of Django's `update_or_create`, and Redmine's.
With `interlock.locking` on, those three passed.

pretix's migration ran past its 400 s in the default mode, so nothing more ran there. With `interlock.locking` on and a longer limit it took 463 s. All stages then passed but one: **it sold 21 tickets of 20.**
[Earlier oversales were traced to pretix itself](suspicions.md#pretix-traced). This one was not traced.

## Not run

- The checker's standard set as a whole. Eight of its 28 runs ran at `ff31651c`, and one at `d0b21412`. The other runs have seeds of their own.
- On the frozen code: real disks, a second load of sales beside the record, and the requests behind known bugs.
- The seven scripts that need a build of `de37ec2`, `load-starves-the-log`, which needs idle cores, and `one-dead-server-keeps-sales-stopped-after-a-power-cut`, which stays by decision.
- In the histories: a standby site, point-in-time recovery, `move-in`, a subscription, TLS, and PostgreSQL 16 to 18.
- The README from a fresh clone, and the Debian package. [Others tried those](release-0.2.0.md#installing-and-upgrading).
