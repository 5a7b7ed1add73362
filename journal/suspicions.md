# Suspicions, tried

An independent check, on the release build of `101aaba1`, with groups of three unless it says otherwise. The machine's load was about 200 on 32 cores. Each try ran once, for minutes at most, so one that found nothing proves little.
It found [one false error](#deadlock-specs), and no lost commit or wrong answer that PostgreSQL does not share.

## Explained by PostgreSQL

**K20, pretix sold 21 of 20.** pretix itself was not run. Eight clients played [its steps](applications-by-default.md#pretix-sold-21-of-20) with locking on and no forced pause, for 40 quotas of five.

| Quotas that sold six | Plain PostgreSQL | Group |
|---|--:|--:|
| The checkout takes no lock, as pretix's | 5 | 13 |
| It takes the lock | 0 | 0 |

So the race is the program's, and came more often on a group. Nothing can prove that the first run took it.

**K84, a double booking by a function that unlocks before its commit.** Three clients called such a function at once, for 150 seats. PostgreSQL sold 149 of them more than once, and the group 135. With the unlock after the commit, neither sold any twice.
The interleavings of session locks with other advisory locks, 162 in nine pairs, had none wrong, hung or unrepeated. The two other outcomes of `a68a482` are not named in its record, and were not tried.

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
