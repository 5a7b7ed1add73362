# Independent tests of the fixes after `b3742c03`

Four tests had about half an hour each. Of the 97 reproductions of `b3742c03`, 92 passed at `91e54cb6`. The other five are open bugs: K3, both halves of K21, K22 and K23.
Data that `de37ec2` and `b3742c03` had stored opened whole. A find below that has since been mended has a paragraph in its bug's file, and the others are in the README or `docs/known-defects.md`.
[A fifth](#the-last-mends) had ten minutes for most of those mends.

## Independent test of locks, barriers and reruns

Thirty minutes on `0a42a289`, against `b3742c03`. The subjects were `c8a33579`, `abf3fd4c`, `2c99bdbf`, `f758057b`, `d3166ea0`, `d4888005`, `f9722255` and `ccd81d00`.
`a89f438b` is later than that build and was not run. Each find was shown on the release build, and passes with `CONTROL=1`. Causes and fixes come of reading.

| Script | What happens | Regression |
|---|---|---|
| `stable-function-misses-a-confirmed-commit` | A later statement that reads through a stable function passes no barrier, and stores an old fare (B8). | No: K25 is not wholly mended |
| `function-catches-its-callers-lock-timeout` | An owed lock is waited for inside a function's `EXCEPTION` block. At REPEATABLE READ its fallback is committed (D10). | Yes |
| `second-run-skips-a-free-seat` | A rerun's `SKIP LOCKED` subquery finds no seat though all are free, and holds one (D23). | Yes, in its answer. K144 remains for it |
| `insert-without-a-rival-misses-a-holder` | `40001` with no rival, at a change of leader or the rollback of another table's load (D27). | Yes |
| `lock-timeout-is-ignored-behind-a-fold` | The try after a timeout waits without one (D10). | Yes |
| `two-new-false-errors` | `40P01` for duplicates of a `tsvector`, and `40001` for a second refill after `TRUNCATE`. | Yes |

### What held

These ran on a debug build of the same commit.

- Eight clients read and wrote back ranges of four kinds of table, with savepoints and `threshold_halvings=12`: 20 s without faults, and 60 s with ten kills, pauses and cuts.
  Of 1,184 confirmed commits none was lost, no failed one was stored, and every row's counter matched its ledger on every member. Only optimistic commits got `40001`.
- Thirteen hot-row loads of 18 clients had exact sums.

Equal multi-row `UPDATE`s in autocommit now get `40P01` if their plan goes in heap order: 28 of 1,032, against none of 4,634 before. Plain PostgreSQL had 14 of 418, so that is no bug, but users will notice.

### Changed tests

- Most deleted tests have a successor as strict, or tested only what is gone: lock-skipping, convoys with locks, and the refusal with `53200`. `a89f438b` changes nothing under `tests/`.
- `clients::leftovers::a_procedure_that_waits_for_the_group_…` now reads through a stable function, which is the first find's shape.
- `first_writer::a_locking_query_that_begins_its_transaction_later_…` now expects PostgreSQL's rows and then `40001`. The documents say so.
- `a_large_and_slow_whole_transaction_runs_once_…` lost its slowness, which mattered only to screening.
- `a_very_large_load_that_reads_…` (4 million claims) and the test of 270,000 locks ran at the real sizes. The first is gone, and the second's successor has lowered thresholds.
- `a_statement_that_has_stopped_locking_…` also showed that a load passes an `UPDATE` that has locked all rows. No successor of that half was looked for.

### Leads not followed

- A rerun goes by row version and not by mode, so a self-join with two modes may take a stronger lock in the heap alone.
- The floor of releases rises under steady load, which may starve a long `INSERT ... SELECT`.
- `abf3fd4c`, `f758057b`, `d4888005` and `f9722255` had no test aimed at them. Nor had folds past 4 million keys, or `interlock.locking`.

## An independent test of the mends of sessions, old snapshots, migrations and sequences

About 25 minutes, on a saturated machine. Each script exits 1 on the release build of `0a42a289` and on a build of `b8c851d8`, and 0 with `CONTROL=1` on the former. Each was also run on `b3742c03`.
Causes and fixes come of reading. None was built.

| Find | Class | Regression |
|---|---|---|
| `optimistic-sales-ride-in-no-convoy` | After `SET interlock.optimistic = on`, a hot row takes one commit at a time | Yes |
| `reindex-migration-fails-after-a-vacuum-full` | `XX000` at `COMMIT`, on every try | Yes |
| `stale-copy-in-a-procedure-loses-a-sale` | Lost data, with `auto` reads | No: a rest of K15 |
| `isn-weak-reaches-other-clients` | One client's state reaches another | No |
| `trigger-pays-a-round-trip-for-each-row` | Over 100 times slower | Yes, deliberate |
| `optimistic-lock-of-an-untouched-row-fails` | A needless `40001` | Yes, minor |

### What held, once each, on a debug build of `0a42a289`

- About 30 migrations with `REINDEX` or a column that is dropped and added again, three of them beside writers.
- Held cursors through 11 kinds of commit, a duplicate `DECLARE`, a chain and a failed commit.
- Cancels at a barrier after a savepoint: simple, prepared, pipelined and `COPY`.
- 16,000 calls of a function by two alternating clients leaked no memory. A changed type reached all new clients.
- A late optimistic `FOR UPDATE` fails in a function, a subquery, a CTE and a cursor.
- Sales on a hot row that draw from cached and plain sequences: the counts on all members matched the confirmations.

### The tests that were changed, by reading

- Stricter: `ddl::bystanders` and `transactions::lock_keys` no longer tolerate a `40001`. The deleted open test on news of the catalog has a stricter successor.
- As strict: `ddl::lock_scope`, `clients::leftovers`, the sequence manager's unit tests, and the simulation's planted `NoConfirmation`.
- Weaker: since `e2252883`, the random pipelines send `ROLLBACK` after any failed batch that has a `COMMIT AND CHAIN` and leaves no failed block, even if another statement failed.
  They no longer cover a client that goes on, and could not see a session that is closed wrongly. Take that out again if a lost chain comes to leave a failed block.

### Not done

- No recorded load under kills, pauses and cuts. The only faults were slow links and one orderly stop of the leader.
- Read but not run: lost chains, a procedure's `ctid`s, `0a42a289`'s local settings, `dblink` and PL/Python, `setval` going back, and the races of `62e3e666`.

### Leads

- A PL/Python trigger may cost a new backend for nearly every transaction of a busy member.
- `late_holder::check` needs the last release to grow. An earlier advisory lock with a later date may hide a row's.
- One hung member may now delay each login of a role with a connection limit by 2 s, and one that lags may be left out of the count.
- A member that lacked the TOAST table, and was down for that `REINDEX`, came back. Whether that took a state transfer was not checked.

## An independent test of the late fixes

It covered `eef3781a`, `60d38799`, `83f0a852`, `b8c851d8`, `774a569d`, `03b4b37c` and `f25b1de5`, in a quarter of an hour on a busy machine.
The build was a release build of `b8c851d8` with one more change ("a lost chain now leaves a failed block"), and was compared with `b3742c03`.

**No lost commit, divergence or crash was seen. Five regressions were, all of them waits.** Each repeated, and passes on `b3742c03` and without its trigger. Causes come from reading, and no fix was tried.

| Script | From | What happens |
|---|---|---|
| `change-beside-an-idle-migration-stalls-sales` | `eef3781a` | A change of a view or a domain closes its tables again and again for 14 s, and then fails. Sales stall over 90% of that time. |
| `role-blocks-its-own-lock-out` | `eef3781a` | Any role's open `ALTER ROLE` of itself holds up its lock-out, and changes to other roles. A lone statement's wait at its commit ignores `statement_timeout`. |
| `extension-update-hangs-under-a-migration-lock` | `eef3781a` | A migration that updates an extension waits for its own tool's lock on the table of versions. |
| `dead-members-order-blocks-a-recovery` | `03b4b37c` | A survivor heeds a dead member's earlier order until it is restarted, and nothing says to restart it. |
| `sale-with-a-temporary-table-waits-for-an-idle-grant` | `eef3781a` | A sale whose `regclass` values are encoded early waits for an idle `GRANT`. |

### What held

- Two loads of 70 s, one with kills, pauses and restarts: 25,000 transactions, default and optimistic, with `regclass` values, updates that change nothing, renames, drops and a changing index function. None of 4,609 sales was lost or came of a failed commit, and the members agreed.
- `have_stood_since`: 18 swaps of schemas beside a writer on a paused member lost no row.
- 39 cases of a second writer after a rename or rewrite: none passed that `b3742c03` refused. Counters beside renames gave no number twice.
- Three buyers shared 3,300 equal rows exactly with `SKIP LOCKED`.
- An extension's update beside writers and 8,000 tables took 0.4 s, and failed no sale. `ANALYZE` worked in eight pipelines.
- `init` could be repeated after each of 13 interruptions. An interrupted removal, a leader's removal of itself and a mistyped `peers.advertise` all ended well.
- Eight earlier scripts on recovery, vouch, newcomers, replacement and drain pass.

### Changed tests (read, not run)

- **Weaker:** `bulk::a_sale_overwrites_no_row_of_a_load_that_reserves_its_table` no longer lets the load begin and commit between the sale's read and its write. The sale now waits behind the lock, and the old order is no longer in this test.
- **Narrower:** `bulk::a_large_transaction_that_moves_a_recent_row_breaks_no_exclusion_constraint` now runs its agency with `interlock.locking`, and not in the default mode.
- **Narrower:** eight tests now drop the group's locks to keep their races. They still check the claims, but not the new waits. One is `fences::setting_a_password_or_a_setting_makes_no_migration_fail`, which showed that an administrator wins without waiting: that change hides the second regression.
- **Weaker:** `migrations::a_change_that_waits_for_a_weak_lock_ends_with_its_client` now sends Terminate first, so it does not cover a client that just disappears.
- `dev stop` sends SIGINT after 2 s, so tests that use it no longer show that SIGTERM alone ends a drain.
- **Sound:** the cases of `schema_races` that now commit also check the stored names. The deleted open test was of the mended bug. The changes for `accept-copy` only add the flag and a check.

### Leads not followed

- `weigh_log` may prefer a longer tail from before a `vouch` to a commit after it, if no survivor knows that the latter committed.
- A `vouch` that times out has taken effect, and yet reports too few members.
- A repeated `member replace` that fails deletes the first try's good invitation.
- A migration that holds only row locks waits for an idle one without limit, and sellers wait for its rows.
- A removed member's status says `draining`, and no longer that it was removed (seen once).
- An optimistic `DROP INDEX CONCURRENTLY` beside drops of its table once got `XX000`, "could not open relation". `b3742c03` logged the same message.
- Not tried: cut links, power cuts, and the thresholds of `b8c851d8`, whose assertion is only in debug builds.

## An independent test of the mends of upgrades, imports, full disks and slow leaders

On b8c851d8 with one later change, compared with b3742c03. Each find showed at least twice, and passes with `CONTROL=1`. Causes come of reading, and no mend was built. No confirmed data was lost.

| Find (`.md`, `.py`) | Class | Regression |
|---|---|---|
| rolled-back-load-fills-a-short-members-log | A member stays down | Of 4c7e516c |
| trial-of-a-load-keeps-a-majority-down | Sales stop | No; the rest of K195 |
| polymorphic-helper-is-refused-for-its-callers-types | A false `0A000` | Of 9d0eee6e |
| unused-overload-stops-reads-and-writes-after-an-upgrade | A needless `0A000`, also for reads | Of 9d0eee6e, partly by design |
| member-that-skips-format-7-keeps-other-rights | A harmless difference that fails `check` | New with 9d0eee6e |

### What held
- Six sellers confirmed about 17,700 sales while the leader was killed, paused, starved and cut off, and its postmaster got SIGTERM and SIGINT, beside backups and checks. None was lost, no refused one appeared, and the counters agreed. Each fault healed by itself.
- Eight kinds of source were imported, backed up and restored: base backups of a primary and a standby, with and without `-R`, and standbys that were stopped or promoted.
- A founder starts, restarts and grows, also after a first start on a busy port. K193's script passes.
- Of 40 index functions, each in SQL and PL/pgSQL beside ten extensions, 36 answer as before. The other four are two of the finds.
- A member that was down for the upgrade applied a row of an index that is now refused. `pg_dump` shows none of our objects or labels.

### Costs that were seen
- An insert of one row under an index on an SQL function took 120 µs, where it took 37. Without the index it took 6 and 9. These are the best of eight, on a busy machine. The check of overloads is the likely cause.
- A server that ran with `-c config_file=...`, as in a container, is refused if its unused `postgresql.conf` differs. That is by design, and the error gives the cure.

### Format 6's script
Keep the edit. The reasons and its one flaw are in `member-that-skips-format-7-keeps-other-rights.md`.

### Changed tests
- **Stricter:** the simulation's `check_holder`, and the missed wide row, which is no longer an expected failure. The tests of small disks moved whole, and no longer pass without a mount, though `scripts/test` then skips them with a warning.
- **Looser, with reason:** the load in the full-disk test now accepts `53100` on the full member only.
- **Looser:** the golden test of the SQL scripts is given format 6's old digest by hand.
- **Too kind:** both new tests of `NoRoom` enlarge the disk before they look at the member. One keeps its load smaller than the volume, and the other gives the WAL room. So they miss the first two finds.

### Leads
- Not run: ae6f06fa's move of the lead, `check` beside a migration, PL/Python's errors, a lack of memory, and five members.
- By reading: `signal_backend` still signals if `/proc/PID` is missing, since it takes every error for "cannot look".
- By reading: `may_prefer` goes by the order of OIDs, which can differ between members after they wrap.
- By reading: systemd's `RemoveIPC` deletes the founder's token if the ordinary user who ran `init` logs out.
- Seen once each: an open sale got `0A000` after another client's `GRANT` made an overload trusted, and after another client created an overload.
- Loads of 100 MB got `08007` on both builds, on a saturated machine. That was not followed up.

## The last mends

On a debug build of `77a9bb44`. It saw no lost data. None of its five finds is mended.

| Find | Cause, by reading |
|---|---|
| `REINDEX TABLE interlock.applied` stalls its member for 16 s. A regression. | Since `0040b9f9` appliers wait for that rebuild. |
| 2,000 rows through an inlined immutable function took 25 s on a link of 1 ms, against 0.11 s. A regression. | `owed::may_follow` counts every function, and not only those that can catch an error. |
| A `CHECK`'s stable function misses a confirmed fare. | Constraints are not among a plan's dependencies. |
| A `CHECK`'s function catches its caller's `lock_timeout`. | The same |
| A second `AND CHAIN` disarms the guard behind a lost chain. | `Chain::admits` takes any ending for awareness. |

`7a8c1e15` has had no independent test. `094a04ad`, which is in the history but not in the tree, is an unbuilt draft of a mend of the role that holds off its lock-out and of the stall beside an idle migration.
