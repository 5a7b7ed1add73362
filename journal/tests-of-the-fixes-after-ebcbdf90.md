# Independent tests of the fixes after `ebcbdf90`

Each had up to half an hour on a saturated machine, with a build that has debug assertions. Their accounts are as they wrote them. A find has a paragraph in its bug's file, which says whether it is mended.

## An independent test of six fixes around rows, at `dbbc4ef4`

The fixes are `6b077590`, `c7a7bd53`, `74bbfefe`, `9a49d50d`, `2e272794` and `dbbc4ef4`.

### Finds

Each script failed twice, and passed with its control.

| Find | Before the fixes | `b3742c03` |
|---|---|---|
| `parallel-dump-misses-a-swap-of-schemas` | has it | has it |
| `concurrent-drop-of-an-index-hides-a-locker` | has it | has it |
| `locker-of-another-row-fails-a-commit` | passes | has it |
| `job-cannot-reset-its-own-counter` | passes | passes |
| `view-of-public-columns-hides-a-role-from-the-owner` | passes | passes |
| `released-advisory-lock-still-fails-a-job` | has it | has it |

### What held

- A member caught up twice on 2,000 writes to 17 shapes of table, and matched the client's model. The earlier build differed both times, under `interval` and `jsonb` keys.
- 42,870 transactions on those shapes, compressed keys among them, while a member was paused or restarted: no error, difference or failed assertion. The earlier build passed this too, so it shows only that nothing broke.
- Lockers across 11 other changes of keys, jobs among them, in three modes.
- 28 schema changes and locks beside an imported snapshot whose exporter held its locks: no new refusal.
- Stable functions kept one snapshot in `DO`, `CALL`, `EXECUTE`, `CREATE TABLE AS` and `COPY`.
- A job under an advisory lock whose client closed, was reset, terminated or canceled, or whose member was killed: no two overlapping holders committed. One timing each.

### Changed tests

- The six open tests that were removed each have a successor that asserts the right answer. Those of rights and of key names only gained cases.
- The open test of the old maximum was narrowed to the case that is left, and the mended case has its own.
- The schedule's tests are as strict. They model all early write sets before all late ones, which an applier no longer always does.
- `dbbc4ef4` took `ON CONFLICT DO NOTHING` out of `no_stale_save_brings_back_...`, and does not say so. That test no longer covers the upsert of its report. Both forms of upsert got `40001` in all three modes here, so add them.
- The new test of a concurrent build and those of the barriers were not run.

### Leads

- `74bbfefe` was read, and ran under load, but its race was not staged.
- A session's advisory lock is freed when its client is reset during a job. Whether that can overtake the job's withdrawal needs a sweep of timings.
- An older member beside a newer one was not tried with the new stream without rows.

## A test of fourteen fixes of the gateway

No confirmed sale was lost, and no two rivals both committed.

### Finds

All three are regressions. Each has a script, which needs `lib.py` beside it, and passes with `CONTROL=1`.

| Find | From | What shows |
|---|---|---|
| abandoned-commit-lands-after-the-cut | 48f9b7b4 | A `COMMIT;` that waits in its backend ignores its client's leaving, and commits at the heal. A client that looked and sold again has two sales. D11 allows it, but the journal and docs/applications.md say otherwise. |
| rerun-times-out-a-batchs-commit | f91d604a | After one rival, slow deferred checks give a batch's `COMMIT` `57014`. |
| synchronized-function-ends-local-reads | 5865997c | After one synchronized function, a block's `local` reads get `57P03` on a member that is cut off. |

### What held

- 700 `COMMIT;`s across a cut, in all four modes, with ten pairs of holder and rival and seven kinds of work at the commit. None of the 630 with a rival committed. All 70 without one did, once.
- 12,872 stored sales under 59 faults (cuts, pauses, flapping): none lost, doubled, or stored after an error. The members' histories agreed, and no lock was left.
- 56 writers of 19 kinds, cut off or paused during a table lock that was rolled back: all got `40001`. A change of leader failed none of four healthy ones.
- 21 cuts with loads, schema changes or cancels beside waiting commits: no hang. `aborted` from `interlock.outcome` stayed final (2 of 2).
- Random sequences of consistency settings: 0 of 789 synchronized reads were stale, where 435 of 725 others were.
- 24 reads pipelined behind resets or settings on a member that was cut off: all were refused.
- The idle timer still fired after each of 11 kinds of message. Eight histories of prepared names were answered as before.
- Tags are withdrawn before a failed Sync. psycopg's `executemany` now survives a deferred violation.

### Changed tests

None is less strict. The open test of a rolled-back table lock became a real one, with three writers and an innocent one. The test of a lagging member keeps its check of seat 1. The test of a failed block has more names.

Gaps: the lagging member's second sale is never checked to be stored. The new test of a cut passes with no commit at all if the manager has moved, where `commits_under_one_manager` would try again.

### Leads

- An optimistic `COMMIT;` across a cut now gets `40001` if `REINDEX CONCURRENTLY` ran meanwhile. It committed before. One run each.
- A backend that cannot take its locks again reports its old `25006` after the heal, and not `40001`.
- Waiting commits can fill the pool. A `local` read then waited 5 s, and cost one of them `40001`. The journal names the eviction, but not the wait.
- psycopg's `executemany(returning=True)` loses its connection at a deferred violation, as before. Not compared with PostgreSQL.
- Only read: ba127c1d, aeca0b72, 7a014d56, and a role's limit in 2ba934e2. A database's limit is refused with `0A000`. 24d4c9e2 had one simple run, which the earlier build passes too.
- The load drew no kill. Not tried: a cut of over a minute, and a member that lags.

## A test of five fixes: recover, full logs, voids, accept-copy and the checks of files

### Found

A load fills one log, and one dead member then stops all sales. It is a regression of be4a1508, and showed in both runs in which the member stayed dead.
The build before passed twice. It also passes without the load, and without the death.

### Held

- Six simulated power cuts on all three members (a kill, with the witnesses and the note of the files removed; no unflushed write was dropped). Beside them 338 loads, vacuums, truncations, rewrites and other statements succeeded, with six kinds of index. No member was taken for damaged.
- Loads that two short followers could not hold got `53100`, and sales went on (six seen).
- With a full log on one member, sales resumed after another came back from a power cut (twice) or with an empty disk (once).
- A log volume that was nearly full for half a second cost no database.

### Only read

357d7f45, 655bfad2 and 4ed31619 were not run. Reading showed no false `outcome()` within the promises. No history was recorded, and no upgrade was tried.

### Changed tests

- be4a1508 reversed `a_load_that_would_fill_a_members_log_fails_and_leaves_it_in_service`. **It is less strict:** the member need only come back. The new test stops member 2 before the load, never during it, and so misses the find.
- Its former open test for a missed load is as strict, and now compares the members.
- 4cc06f6c keeps both former open cases as passing tests, and has narrower open ones. The idle page's test now waits for inventories before it writes, which is a little easier. The journal admits that unreached pages are missed.
- The changes to existing tests in 357d7f45 and 655bfad2 add a check or only name constants. 4ed31619 changed none.

### Leads

- After one load, a member with a short log fetched a database, and overflowed again a second later.
- The room is measured again only when the log's upkeep wakes, which may take 10 s. A member asks for a database after 5 s. In two of six runs, half a second of a full volume kept the log closed to entries for 6.6 s. No transfer followed.
- `set_witnessed` also clears "incomplete" for a log whose older entries are unreadable: `is_witnessed` is decided before that check.
- `recover` no longer leaves out removed members that another's list names, so one that still runs may make it refuse.
- With under 28 MB free a log keeps nothing for others, which may cost an absent member a transfer.

## A test of the fixes to builds and table locks, at 27928fea

### Finds

| Find | Before the fixes |
|---|---|
| `schema-change-behind-a-wraparound-vacuum-closes-its-table-everywhere`: sales hang on all members until the change times out | Regression. It got `40P01`, and sales waited 0.5 s |
| `schema-change-behind-a-build-closes-its-table-everywhere`: the same for 18 s behind a long concurrent build, also with `DROP INDEX` | Regression. The same |
| `concurrent-reindex-rolls-back-a-lone-reader-with-savepoints`: `40001`, also at `COMMIT` | Regression. It committed |
| `compressible-copy-outruns-the-reserve`: `VACUUM FULL` still fills the disk and takes its member down | It did so too |

No confirmed data was seen lost, and no wrong answer. No recorded load with kills or cuts was run.

### What held

- Stored data opened whole from de37ec2, from b3742c03 and from the build before the fixes, once each.
- Errors of plain builds keep their code, names and context, also from a parallel worker and when caught twelve times. Timeouts end builds, `VACUUM FULL` and `CLUSTER`. All six access methods build.
- A writer that keeps rolling back to a savepoint committed beside eight kinds of lock and schema change, in two modes: 16 of 16.
- Long builds finished in their own process, and gave way to a `DROP TABLE`.

### The changed tests, by reading

- e39271f9: `an_index_is_built_though_another_members_disk_has_no_room_for_it` was split into a helper and keeps its assertions. The new test of `VACUUM FULL` misses the fourth find.
- b2e0a5ca: the expected failure that was removed has a stricter successor, with three cases and a check that the wait outlasts an inner rollback.
- f1adc02a and 49d6f615 change no existing test.
- 27928fea: both tests keep their assertions.
- 2dd6a95a: the tests of knex, of `Ordeal` and of the new partition are stricter. Two of the four tests of knex still accept any error in a run that is staged again, but must end in a commit.
  Three tests of power cuts keep their assertions but lose timed checkpoints: they are narrower, and surer to meet their case.

### Leads

- Two transactions on one member each lock a table and read the other's: both got `40P01`, where PostgreSQL fails one. Seen once on each build.
- `CREATE INDEX CONCURRENTLY` turns a function's own SQLSTATE into `XX000` and drops its context. Both builds.
- `LOCK`, `ALTER TABLE`, `TRUNCATE` and `DROP INDEX` through a member that is building wait for the whole turn. `LOCK` did so before too.
- By reading: the room at which a long build is tried again is measured up to a second or more after it failed. If room came back in between, the index stays invalid until yet another 96 MB is freed.
- Not tried: a restart or a crash during a long build, no free worker process, and `interlock check` as the holder in the first two finds.

## An independent test of 19784d4c, 95f7d67c, 300d5f3b and f2d8697d

### Finds
All four are regressions of 19784d4c. Each script fails on the new build, and passes with its control and on the earlier build.
1. `procedures-argument-is-freed-at-its-commit`: a wrong value is committed, or PostgreSQL crashes.
2. `unused-row-variable-stops-a-migration-halfway`: XX000 after the commit.
3. `renumbered-domain-crashes-postgres`.
4. `rebuilt-index-hides-a-views-rows`: 0 rows in place of 100.

### What held
About 50 programs ran on both builds, with three members and no faults: loops over catalogs and odd types past a COMMIT, scrolling cursors, enums, dropped types,
kept queries under EXPLAIN and parallel plans, made-up names within one session, and rows encoded twice across partitions. Nothing else was worse, but for these documented costs:
- A row that its transaction would delete or shorten again is refused.
- A migration loses its COMMIT to a REVOKE of a membership, even one that it never used. Before, the REVOKE waited and both committed.
- 100,000 rows in a block under an index on a SQL function took 6.2 s against 2.5 s. That is one run, with debug assertions, on a shared machine.

### Changed tests, by reading
- `data::rows`: as strict. The lone INSERT still covers the refusal at the commit.
- The three removed from `open::schema` each have a stricter successor in `ddl::commits`. The REVOKE's timeout grew from 200 ms to 20 s, but its idler never ends, so a wait still fails.
- `open::local_numbers` (33c9551d): narrowed to what is still open. `ddl::procedures` asserts the former case.

### Only read, or not tried
95f7d67c, 300d5f3b and f2d8697d were only read, and no fault was seen. Retried jobs, a partition that arrives during a query, and races for made-up names were not run. Nor was a load with faults.
Leads: CLUSTER in place of REINDEX in find 4; array elements and whole records as arguments in find 1; a retried `Schema::Lock` seizes the strongest lock and keeps it.

## A short test of a0469fa8
Each probe ran once (`probes.py sql|ops`; it prints, and has no exit code or CONTROL). Nothing was repeated.

- **Regression, probably 2b2115ab.** A table has no primary key. A block begins, another transaction locks row 1 and commits, and `COMMENT ON TABLE` or `SET (fillfactor)` follows. The block's update of row 2 gets `40001`. It passes without that change, and on the build from before these fixes. Cause: `is_rekeyed_by_another` in `locks/first_writer.rs` counts any alteration. Mend: count only changes of unique indexes.
- **Stale read, on both builds (B8).** A `local` block begins with `SELECT set_config('interlock.consistency','synchronized',true), sold()`, where `sold` has its own `SET` of that level. Its member is cut off, and another confirms a sale. The block counts 0 and reports `synchronized`. Without `sold()` it gets `25001`. Likely cause: the function's barrier clears `BARRIER_DUE` (`session/consistency.rs`).
- **Held.** Three restores of a stopped member were accepted and noted the time zone; none was started. `recover` refused beside running members, and accepted beside a dead one behind a relay and an empty one; the data was not read back. A concurrent unique index became valid on three members under four table locks, of which the first waited 5.7 s (5.5 s before).
- **Not run.** Load with faults, 2f0ca608, a0469fa8's changes, restores after a void or of an older format, b3742c03.
