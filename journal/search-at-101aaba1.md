# The search at `101aaba1`

Four independent tests found 23 bugs; the last of them ran at `dd7e79ec`. Their accounts are as they wrote them. Each find has a file or a paragraph in `bugs/`, which says whether it is mended.

## An independent test of the core, at 101aaba1

Row and table locks, folds, barriers, owed locks, reruns, constraints and triggers, in all four modes. No confirmed commit was lost, and no members differed.

### Finds

Each has a script that failed twice on the unchanged build, and passed without its trigger. Worst first.

| Find | Takes | At b3742c03 |
|---|---|---|
| `waiter-is-not-rechecked-after-an-update-that-changed-nothing`: such an update makes no version, so a waiter's `WHERE` is not evaluated again. A seat is sold twice. | Plain use; a volatile function in the `WHERE` | Too |
| `deferred-lock-at-repeatable-read-misses-an-update-that-changed-nothing`: a deferred trigger's `FOR UPDATE` passes such an update. A seat is sold twice. | Plain use | Too |
| `later-statement-misses-the-rows-of-a-new-partition`: a function's statement is planned before its barrier, sees half of a confirmed transaction, and sells a seat again. | `ATTACH PARTITION`, and a slow link | Passes |
| `later-insert-misses-a-confirmed-commit`: it passes no barrier. A canceled seat gets `23505`, and a `STABLE` trigger or a rule stores an old fare. | A member a little behind | Too |
| `insert-is-refused-a-seat-that-a-bulk-statement-is-freeing`: past 8,192 rows, values that are given up are never locked. | Plain use | Too |
| `second-run-raises-an-error-of-a-state-that-never-was`: the hidden second run of `SELECT ... FOR` passes over a row, and its error reaches the client. | Plain use | Passes |
| `table-lock-waits-for-a-user-that-has-rolled-back-to-a-savepoint`: on one member, with a false `40P01`. | Plain use | Too |

Applying updates that change nothing should mend the first two. The third and fourth are wider cases of listed defects of later statements. No mend was tried.

### What ran and held

- **The earlier recorder and checker,** seven runs of 120 s in the default, mixed, locking and optimistic modes: 176 faults and 256,727 transactions. Four passed. Two with `--hazards` showed only the known
  failed `COMMIT` of a deferred trigger (45 and 29 times). One has no verdict: all disks were replaced by copies, and the member whose copy had just been accepted was wiped a second later.
  That is beyond the promises, and the status asked for `accept-copy`. Real disks and power cuts on them were not run, and the dice never chose a reboot of all with one dead.
- **A new load and checker** of write-backs, bulk statements, `COPY`, savepoints, equal rows, partitions, and unique, deferred, exclusion and foreign key constraints. Six of its seven runs had the thresholds halved 9 to 13 times, to reach
  owed locks and folds. 11,335 commits, 1,852 audits of twelve invariants, and 59 kills, stops, pauses, cuts and slowdowns, most aimed at the leader. No invariant broke, no two holders overlapped, every known outcome was true, and no lock was left.
- **Random schedules of three sessions against stock PostgreSQL 15,** on random schemas with triggers and constraints: about 3,500, and two runs that ended early on a fault of the test's own set-up. They found the table lock above.
  The other differences that were read fit documented behaviour, or another choice of a deadlock's victim, but for the first three leads.

### Leads

- At REPEATABLE READ, a write of a row that has changed since the snapshot first waits for its present holder, where PostgreSQL gives `40001` at once.
- At REPEATABLE READ, `ON CONFLICT DO NOTHING` passes an update that changed nothing, where PostgreSQL gives `40001`. Seen once.
- With thresholds halved 15 times, a deferred trigger's lock failed a `COMMIT` after a rival that held the row only `FOR SHARE`. Seen once, and not tried at real sizes.
- A read in a savepoint that is rolled back, then a rival's swap of tables or drop and re-adding of the column, then a write-back: it commits in the default mode (6 of 285 random cases). Whether D69 covers that is doubtful.
- By reading only: no barrier precedes the queries of a `BEFORE` trigger that a foreign key's cascade fires, nor a second draw from a `CACHE` sequence in one message, nor always the deferred checks at a procedure's `COMMIT`.
  A fast-path call counts as a deferred trigger.
- Convoys and sequences were read, and run only under the recorder and the load. Folds were not run at their real sizes.

## An independent test of clients and connectors, at `101aaba1`

The release build, with three `--small` members, on a machine whose load average was up to 190.

### Finds

Each has a script that failed twice and passed with its trigger left out, and a note with the cause.

| Find | It takes | At `b3742c03` |
|---|---|---|
| `cancel-at-a-deallocate-loses-a-confirmed-sale`: PDO confirms a sale that is not stored | A savepoint and a late cancel. Lost: 11 of 100 with no fault, 5 of 5 on a far member. Plain PostgreSQL: 3 of 300. | **No** |
| `reset-by-extended-protocol-is-refused`: a pool's reset gets `25006` | A member that is cut off | **No** |
| `prepared-statement-keeps-a-revoked-schema-right`: a locked-out role reads and writes | `SET LOCAL ROLE`, prepared statements, no fault | Yes |
| `pipelined-statement-gets-anothers-time-zone`: bookings are stored nine hours off | `SET LOCAL TIME ZONE` in a pipeline, no fault | Yes |
| `write-behind-a-lost-chain-rides-a-convoy`: a write survives its `ROLLBACK` | Optimistic sessions that go on after a failed chain | Yes |
| `stable-trigger-misses-a-confirmed-commit`: a closed train is booked | A later `INSERT` of a message, on a far member | Yes |
| `reset-of-an-auto-session-is-refused`: asyncpg's pool denies a stored sale | `SET interlock.consistency = auto`, and a member that is cut off | Yes |

### The outside checks

They are compared with the journal's run of `0e0450ca`. They were not run again on `b3742c03`, and the applications' control on PostgreSQL was not run.

| Check | Result |
|---|---|
| 17 drivers and pools | Exit 0. Confirmed: 13,127 by default, 15,273 optimistic, 13,079 with locking, 4,487 crowded (15 sessions moved), 14,184 on PostgreSQL. Every column of faults is 0. |
| Interleavings | Exit 0. 227 pairs, 2,117 interleavings, 1,940 with both committed. None wrong, hung, in error or unrepeated. That is a sample of 4 in place of 20, in the default mode only, for lack of time. |
| procrastinate, dbt, extensions | Pass |
| Django | Exit 1. `update_or_create` fails 55 of 1,200, and the test runner needs a second database. The rest passes. |
| Redmine | Exit 1. 10 of 20 concurrent project creations get `40001`. The rest passes. |
| Day one | Exit 1. Eight stages need another database or logical decoding, and pgbench with twelve clients fails 43%. The rest passes. |
| pretix | Exit 1. 6 of 180 API orders fail. **It sold 21 of its last 20 tickets,** in the default mode. The rest passes. |

The journal has that oversale with locking on, and shows that pretix can do it on plain PostgreSQL. This run was not traced.

### What else held

- A load with its own checker: savepoints, cancels, chains, pipelines, procedures, temporary tables and tenants' settings. Two runs, one on six backends, met 49 kills, stops, pauses and partitions.
  Of 23,316 confirmed sales none was lost, stored in part or stored under another's setting, no denied one was stored, and 4,240 reads were fresh and whole. An earlier run without faults found the lost chain, whose trigger these left out.
- 9,300 random steps of three clients gave PostgreSQL's answers: settings, roles, rights, cursors, temporary objects and migrations, by both protocols, some with forced reruns.
- 23 ways to read two tables within one statement kept one snapshot, in about 1,700 reads beside 4,900 transfers.
- Django 5.1's own tests of schemas, migrations, indexes, constraints, transactions and locks: 641 ran, 31 were skipped, none failed.
- SQLAlchemy 2.0's tests of its dialect, with asyncpg: 1,946 passed. The 11 that failed ask for `SERIALIZABLE`.
- Private backends: 1,128 calls of PL/Python by six clients at their role's connection limit gave no error and no other client's state. Compiling a function 6,000 times hardly grew the backend.

### Leads

- A whole transaction that has caused a notice and then waits 50 ms for a rival gets `40001`, and is not run again. The gateway means to show a long statement's notices, but D82 names no such exception.
- By reading: a chain that fails with `53100`, `54000`, `0A000`, `58000` or `40P01` gets no guard from `lost_chain.rs`.
- By reading: a `BEFORE` trigger that a foreign key's cascade fires counts as that key's check, and passes no barrier.
- By reading: a login of a role with a connection limit can now wait two seconds for a slow member, which is the `connect_timeout` that the manual suggests.
- By reading: a session that is ended during a reset by the extended protocol gets `57P01` and not `08007`.

## An independent test of the operator's tools, at 101aaba1

### Finds

Each has a script, which passes with its trigger left out.

| Find | It takes | In b3742c03 |
|---|---|---|
| A returning member chases a lagging member's log, and never fetches a database | One slow member, and one that returns | **No** |
| A corrected recovery expels the survivor that it names. Its sales are lost, or the group stays down | A forced recovery, a crash within one flush, and a corrected order | Yes |
| An import takes a torn copy of a standby, and lacks sales | An operator's mistake | Yes |
| A member exits if its starting PostgreSQL is shut down | A stray signal | Yes |
| An import misses three rare settings | Plain use | Yes |

Of the 250 earlier scripts 213 pass, and [earlier-findings](earlier-findings.md) as far as the rest can tell.

### What held

- **42 operations under load,** on five members and on three: replacing, removing, interrupted removals, new addresses, wipes, backups with restores, renewals, checks, forced recoveries, and the death of all followed by `vouch`.
  Seven ran beside pauses, signals to PostgreSQL and large transactions. Of about 24,700 sales none was lost, and no refused one appeared.
- **22 forced recoveries** of five or seven members, with survivors killed and the same order repeated at random.
- **10 upgrades after a kill under load,** half from each older build, with jobs, concurrent index builds, a member that was down, and a kill of each member during the upgrade.
- **6 upgrades in which a member replayed the old build's log** of up to 14 files of PostgreSQL's regression tests. None fetched a database, and `check` agreed.
- Upgrades of a stuck group followed by `void`, of keys that need mending, and of a database with 13 odd settings.
- `init` killed at each of its 9 renames, and `join` at each of its 6, and then repeated.
- A removal that met Ctrl-C, a cancel, another member's death or another's wipe during its drain.
- A restore carried 11 settings. None of some 20 statements could put into a group what a restore would refuse.

### Seen, and not followed up

- A `certificate renew` that fails between a key and its certificate leaves a member that cannot start, with "KeyMismatch". Repeating it mends that.
- An import of a standby whose last WAL has a finished two-phase commit fails with "maximum number of prepared transactions reached".

### Leads, and what was not tried

- No power cut here dropped unflushed writes: each was a kill and the loss of the witness. No disk was really full, but in the earlier scripts. `no_room` and `accept-copy` got no new test.
- A late request for a new address (`ask_to_move`) is a `Change::Add`, and so might bring back a member that has just been removed.
- A member that has drained for a removal which then fails stays `draining` until it reaches a quorum. If that quorum needs its database, both may wait for good.
- A `vouch` that fails still counts, and does not print its warning of loss.
- A leader that hands over for being far, or for a cut link, should give the same cycle as the first find.

## Rows, tuning, convoys, sequences and notifications, at dd7e79ec
No lost commit and no difference between members was found.

### Finds
Each script exits 1, and 0 with its control. b3742c03 has all four.

| Find | Class |
|---|---|
| `others-savepoints-crash-postgres`: with one open transaction under a savepoint and another under over 64, a third client's `SELECT 1` crashes PostgreSQL | Crash, plain use |
| `procedure-stores-a-wrong-name-after-its-commit`: a loop keeps stale OIDs of new objects, and stores `9999` or gets `XX000` | Wrong answer, partly documented |
| `index-after-a-refresh-fails-the-commit`: an index is built over rows that a refresh discarded | Failed `COMMIT`, minor |
| `waiting-upsert-holds-its-other-key`: a needless `40P01` | Minor, near a known issue |

### What ran and held
The first four were compared with plain PostgreSQL 15, statement by statement, and then by the rows on three members.
- 100 random stories of six transactions: savepoints, truncation, schema changes, triggers, deferrable or no keys, partitions, `MERGE`, refreshes, commits in procedures, loads of up to 10 MB.
  98 were equal. In two, both refuse a `CLUSTER`, with different codes. The crash cut other stories short.
- 283 random schedules of three clients in the default mode, with `MERGE`, upserts, cursors and foreign keys. 143 were equal, and 136 were equal up to a `40001` at a statement.
  Three differed in who waits, and one met the crash.
- 329 such schedules with locking on. 318 were equal. Ten differed in who waits or goes first, one with a `40P01`. In one, a caught `40001` failed the `COMMIT`, as documented.
- About 20 written stories on materialized views, held and scrolling cursors, sequences, row security with prepared statements, and procedures. Apart from the finds, they met two refusals,
  and three differences around views, none of them harmful. An old snapshot, for one, sees the old rows after a plain refresh.
- Eight listeners that themselves wrote one contended row each heard all 1,418 notifications, once and in order. `tcn` on a hot row gave 480 for 480 optimistic updates.
- Reading kept executors, busy rows, netting, the applier, convoys and the sequences' counter gave no lead that held.

### Not done, and leads
- No member was killed, paused or cut off on purpose. Convoys and sequences had no load with a checker.
- The crash came of a load with over 64 subtransactions beside other clients. Other code that reads snapshots deserves such a load too.
- `ON CONFLICT DO NOTHING` without a target skips a row at once if one of its values is taken, where PostgreSQL first waits for another's open insert of its other value. The answers were equal.
- A statement trigger that refreshes a view is refused whenever its `DELETE` cascades. The documented refusal covers that, but it is a common pattern.
- `REFRESH ... WITH NO DATA` only deletes the rows, by reading, and so would free no space until a vacuum.
