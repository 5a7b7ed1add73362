# Suspicions, tried

An independent check, on the release build of `101aaba1`, with groups of three unless it says otherwise. The machine's load was about 200 on 32 cores. Each try ran once, for minutes at most, so one that found nothing proves little.
It found [one false error](#deadlock-specs), and no lost commit or wrong answer that PostgreSQL does not share.

## Explained by PostgreSQL

**K20, pretix sold 21 of 20.** pretix itself was not run. Eight clients played [its steps](applications-by-default.md#pretix-sold-21-of-20) with locking on and no forced pause, for 40 quotas of five.

| Quotas that sold six | Plain PostgreSQL | Group |
|---|--:|--:|
| The checkout takes no lock, as pretix's | 5 | 13 |
| It takes the lock | 0 | 0 |

So the race is the program's, and came more often on a group. Nothing can prove that the first run took it, but [every oversale that was traced later](#pretix-traced) did.

**K84, a double booking by a function that unlocks before its commit.** Three clients called such a function at once, for 150 seats. PostgreSQL sold 149 of them more than once, and the group 135. With the unlock after the commit, neither sold any twice.
The interleavings of session locks with other advisory locks, 162 in nine pairs, had none wrong, hung or unrepeated. The two other outcomes of `a68a482` are not named in its record, and were not tried.

## pretix, traced

pretix sold 21 of 20 again, in the default mode, so another check recorded it. **The oversale is pretix's own. Every answer in the five oversold runs on a group is one that a single PostgreSQL gives, and plain PostgreSQL oversold too, with no forced pause.**

**The record.** pretix 2026.8.0 ran unchanged, with twelve buyers for 20 tickets, in the default mode and with no faults. The machine's load was about 140. Its load balancer noted each statement, the rows, tags, error and transaction state
of its answer, and on one clock when it was sent and answered.

**The check.** Each record was run again on one PostgreSQL 15, from a dump taken before it, with a connection for each of pretix's. Every statement had to run between its two times, and give the recorded answer.
So a stale read fails, and so does a lock that was granted while another held it. The ids that an `INSERT` drew were given, and rows without `ORDER BY` could come in any order.

| | Runs | Sold 21 | Statements | Answers that differ in oversold runs | In the others |
|---|--:|--:|--:|--:|--:|
| Three members, release build of `416475a6` | 10 | 4 | 169,841 | 0 | 2 |
| Three members, debug build of `76a4574b` | 7 | 1 | 117,995 | 0 | 0 |
| Plain PostgreSQL | 8 | 2 | 135,301 | 0 | 0 |

The check can fail. It refused three altered records: with a stale count, with a count that came too early, and with a lock that was granted before its holder's commit.

**What happened.** This is the 21st cart of one run, in milliseconds since it got its lock:

| Sent | Answered | Member | Statement | Answer |
|--:|--:|--:|---|---|
| -6 | 0 | 3 | The cart takes the quota's advisory lock | |
| 86 | 89 | 3 | It counts orders | 19 |
| 131 | 148 | 1 | A checkout, which took no advisory lock, commits: the 20th cart becomes an order | |
| 237 | 242 | 3 | The cart counts carts | 0 |
| 485 | 499 | 3 | It commits the 21st | |

All seven oversales went that way: a checkout committed between the two counts, and they added up to 19. In one, the `COMMIT` overlapped the first count. These runs are too few to say whether a group makes it likelier.
The two earlier oversales have no record, and locking mode was not traced.

**The two answers that differ** are a `40001` each, by the rule that the first writer wins. Both were [the known `update_or_create`](applications-by-default.md) of a payment setting. The replay was told to fail those statements, and all that followed agreed.
Each failed one checkout, and one of those runs sold 19. Two other requests failed because gunicorn ended workers that were still setting up their URLs.

## Deadlock specs

**K92.** `deadlock-simple`, `deadlock-hard` and `deadlock-soft-2` ended as on one server. The other 91 specs were not run.

- **`deadlock-soft` hangs by its fixed schedule alone.** When each client commits as soon as it has its lock, all four did so within 0.2 s, five times of five.
- **`deadlock-parallel` hangs after a needless `40P01`, which takes no parallel worker.** Ann shares advisory lock 2. On another member Bob waits to have it alone, and behind him Cy, who has lock 3, waits to share it. Ann now asks for 3.
  PostgreSQL lets Cy pass Bob, and all committed in eight tries of eight. The group failed Ann in all eight, and so does `b3742c03`. With Bob and Cy on different members all committed, in four of four. These runs had the spec's fourth client too.

`session/advisory.rs` takes PostgreSQL's lock before the group's. So Bob holds it on his member while he only queues in the group, and Cy's wait is reported as one for a holder. To give that lock back while he waits should mend it.

## Not reproduced

| | Tried | Seen |
|---|---|---|
| K78, `unknown` after an ordered void | The recorder: `26 3 120 --mode default --pace 0.5 --poison`. The first run's other options are not known. | 27 faults, two ordered voids, 545 outcomes, and none `unknown`. `Certifier::void` does answer so after an order, on purpose, so it is probably [the open bug](bugs/order-gives-up-commits.md). |
| K83, a `COMMIT` at REPEATABLE READ lost to a rival | The recorder: `83 3 120 --mode mixed --pace 0.5 --only lock_manager kill pause partition short_freezes` | 46 faults, 16,881 acknowledged commits, and no violation. It gave a cause for each of the 44 `COMMIT`s with locks that it counts as lost. The suspected cause, [suspended screening](bugs/rival-passes-while-the-lead-moves.md), is gone. |
| K85, 45 unread differences | Those records were not at hand. Six kinds of holder, who commit or roll back, met seven lone statements, here and on PostgreSQL. | All 84 stories had the same waits, answers and rows. The statement waited in 38. |
| K86, locks that outlasted their clients | Six clients mixed updates of 9,000 rows, readers that then write, and schema changes for 15 s. All then closed their connections without waiting for answers. Three rounds. | They left 6,938, 1,043 and 8,200 locks, which were gone after 5.9, 5.1 and 2.0 s, with all jobs. `deadlock-of-jobs-outlasts-its-clients.py` [cannot set itself up](earlier-findings.md), and exited 2. |
| K90, a connection closed in nested DDL | Six forms, 30 to 30,000 deep: `CREATE TABLE AS`, also temporary, `COMMENT` with and without `EXCEPTION`, a `CHECK` and a view | All 24 connections stayed usable. The errors were `54001`, `42601` and one `0A000`. |
| K126, ways past a holder | A holder sold a number through a second connection and rolled back. Its rival was one `DO` block: with 4,000 updates, a sleep of 6 s, a write that it undid, a `REFRESH`, or 4.2 million inserts. | All five waited, and sold the next number. The race between a job's list and its verdict was not forced. |
| A procedure deletes others' bookings by `ctid` | Its script, three times | Each was refused, and none of 769 sales was lost. The control passed. |

## Measured

**K127, WAL to replay after a crash in a load.** One member with `max_wal_size = 4GB` took two loads of small rows for a minute. The WAL since the last checkpoint reached 2.1 GB, so it does pass the former 640 MB.
It was killed at 1.4 GB, and answered 26 s after its start, with its one committed row. A quota that `statvfs` does not show was not tried.

## Code that nobody else had read

**K106.** This is by reading alone.

| Code | Verdict |
|---|---|
| Prefetching: `apply/prefetch.rs`, and its callers in `target.rs` and `finder.rs` | Nothing found. It writes no row, and locks each index page that it reads. |
| The turn at Bind: `conversation/spare.rs`, and its use in `shell/turns.rs` | Nothing found. Only a transaction that has executed nothing is rolled back. |
| Convoys by unique key: `convoy/reads.rs` | Nothing found. A look-up that it cannot name checks the whole table. |
| The vacancy rule for very large loads | `become_vacant` has been deleted. |
| The screen's unique values: `locks/src/screen.rs` | **A lead.** `values` keeps no count, unlike `held`. If one transaction can hold a value twice and give one up, an optimistic writer with a lock of its own on that key passes it, and fails its `COMMIT`. Whether it can was not checked. |
| A canceled change's locks: `locks/missed_tables.rs` | Nothing found. They are only guesses, for the same role and text on that backend. |

The start after a crash was not read again.
