# The search at `b3742c03`

Three independent tests had 45 minutes each on the release build, and found 24 new bugs. Those that are mended have their files in `bugs/`, and the rest are in `docs/known-defects.md` or the README.

## The core

No confirmed data was lost, and members never differed. Each script exits 1 (at least twice), and 0 with `CONTROL=1`.

| Find | Class | Promises |
|---|---|---|
| `half-sent-load-stops-sales-for-good` | Outage, from one bad link | B17, D52, D54, D177 |
| `end-of-copy-misses-a-commit` | Wrong answer, on a member that is a little behind | D4, D10, B8 |
| `parallel-worker-stores-a-wal-position` | Wrong answer, minor | D123, D9 |
| `advisory-lock-in-a-parallel-plan-gives-40001` | Needless `40001` | D10 |
| `copy-out-after-a-table-lock-is-empty` | Wrong answer, as on plain PostgreSQL | D96, D7 |

### What ran, and held
`cutproxy.rs` makes one-way cuts, also of one lane, per connection and not per packet.

- **The shared recorder, with a fault `oneway` added:** 6 runs, 196,219 transactions, 172 faults. Its only violations were labeled K1, K3, K16 and K17.
  7 members with one-way cuts; 9 with the standard faults; 9 mixed with one-way cuts; 5 with 12 backends and overload; 3 with `force_parallel_mode`; 3 with hazards and settings for parallel index builds.
- **`bulk.py`, my own recorder and checker:** COPYs of up to 36,000 rows with savepoints, partitions, foreign keys and rivals, in three modes, with readers set for parallel plans.
  4 runs on 3, 5 and 7 members: 3,931 transactions, 247 large commits, 898 reads, 48 faults and 59 orders to move the lead. No violation. I did not try this checker on doctored records.
- **`topo.py`:** 50 lasting one-way cuts on 5 and 7 members. A majority always went on selling.
- **Once each:** 60 COPYs at a time; cancels and terminations in a full pool (only K52 showed); 22 schema and maintenance commands beside sales, and one round of `interlock fuzz`, with parallel settings. A second round of that ran out of my time.

### Leads
- After repeated one-way cuts, a member with no lag stayed `lagging` and refused logins for over 30 s (two runs). Most likely that is its probation, which doubles up to 32 s. Two-way cuts in turn did not stop sales.
- With cuts that included the leader's control lane alone, a member that reached a majority stayed `minority` for 38 s (D180, once). One guessed pattern of whole one-way cuts healed by itself.
- With 1.2 million row locks held by open COPYs, each move of the lead paused an unrelated sale for 3 s (3 of 3, on a busy machine).
- `--small` gives `maintenance_work_mem` 16 MB, too little for a parallel index build, so most test groups never run one.
- Not tried: `interlock.locking`, real disks, loads past 4 million claims under faults, a frozen parallel worker.

## Clients and connectors

Nine finds; none loses a commit that the server confirmed. Each script exited 1 at least twice, 0 with `CONTROL=1`, and 0 on plain PostgreSQL 15 (`PLAIN=url`). Causes come of reading.

| Class | Find |
|---|---|
| Wrong answer, stored | portal-that-is-taken-up-again-reads-stale; function-uses-another-clients-time-zone; new-connection-stores-the-wrong-enum-label |
| Wrong answer | held-cursor-shows-a-booking-that-never-committed; end-of-copy-checks-against-stale-data |
| Failed COMMIT | cancel-under-a-savepoint-fails-the-commit |
| Minor | analyze-in-a-pipeline-is-thrown-away; block-has-not-begun-after-begin; login-swaps-day-and-month |

### What held
- `stress.py`: 14,037 attempted sales (8,931 stored) in 11 forms of COPY, pipeline, string, temporary table and held cursor, of 1 to 2,100 rows, with cancels; 21 kills, stops, pauses and cuts; evictions; 17 or more moved sessions.
  Every answer matched what was stored, members agreed, and listeners heard each notification once and in order. Two earlier runs were discarded: my client sent a Sync too many.
- `fuzz.py`, `fuzz2.py`: 543 random scripts against PostgreSQL. Two differed, only in which error `REINDEX CONCURRENTLY` gives first (`42501` for `25001`).
- 96 connections reset during `COMMIT`, with slow disks: no next holder of a lock missed the commit.
- 3,000 equal notifications through a cut and a pause: all heard on all members.
- pg-boss 10, graphile-worker 0.16, knex migrations, Sequelize 6, TypeORM 0.3: no job lost or doubled, and migrations as on PostgreSQL.
- TLS 1.2 and 1.3 with channel binding, binary COPY, cancel, unusual names, expired passwords.

### Seen, not written up
- One of three graphile-workers that first started together got `40001` on the schema (probably K6). Two of three concurrent pg-boss `createQueue` calls got `40P01`; PostgreSQL deadlocked only in later ones.
- A type that the transaction created gives `XX000` afterwards in a procedure's variable or a SQL `PREPARE` (K29).
- A listener on a member that is cut off is told nothing meanwhile. `inet_server_addr()` and `inet_server_port()` are null, which is not listed.
- 16 connections in the crowded run closed without an error that I recorded. Probably my side query took their `57P01`; not checked.

### Not tested
Flyway, Liquibase and Hibernate; Prisma migrations; the cancel find through knex; an early-bound `CALL` on a member that has lost its locks (D101);
listeners through a state transfer; certificate renewal under load; TLS under faults; `interlock.locking`.

## The operator's tools

Eleven finds. Each failed in at least two runs and passed once with `CONTROL=1`. Causes come of reading, and no mend was built.

| Class | Find (`.md`, `.py`) | Takes |
|---|---|---|
| Lost data | import-takes-a-tar-backups-tablespace | Plain use |
| Lost data | unfinished-recovery-beats-the-longest-log | A lost majority, two orders |
| Lost data | earlier-recover-order-overrides-a-later | A lost majority, two orders |
| Lost data | import-of-a-standby-drops-sales-after-a-failover | A failover, then an immediate stop |
| Lost data | restore-takes-a-backup-without-its-label | Operator's mistake |
| Wrong answer | member-without-the-imported-locale-misreads-fares | Plain use |
| Wrong answer | import-reads-another-servers-settings | Plain use |
| Wrong answer | import-swaps-day-and-month | Plain use |
| Wrong answer | import-changes-the-search-language | Plain use |
| Other | backup-that-cannot-be-restored | A superuser; contrived |
| Other | refused-import-cannot-be-repeated-on-a-volume | Plain use |

In both `recover` finds, the second order names a member of which the first had said "never start those again".

### What held
`harness/torture.py` runs five members on loop ext4, with three sellers and schema changes, and with kills, power cuts (file system shutdown) and full disks.
After each event it checks on every member: confirmed sales present, refused ones absent, balances, sequence values, and `interlock check`. After a `recover`,
it excuses recent sales that a lost member confirmed. The load was light, some tens of sales a second.

72 events passed in ten runs: 17 `recover` (two or three survivors: stale, wiped, new, in a transfer), 7 `accept-copy`, 7 of both together, 11 `vouch`, 8 `replace`,
9 interrupted transfers, 7 backups (one interrupted one failed, and its restore was refused), and 6 upgrades from `de37ec2` after a power cut. One run was on an import
that crossed the wrap of transaction ids, with OIDs over 2^31. One had `log_dir`, CRLF settings and unequal PostgreSQL settings.

Six runs ended on faults of my harness, which I then mended: a power cut on a copy that I had not flushed (1), a filler file that the cut removed (3), and a `check` with members down on purpose (2).

Also held: 283 `check`s beside schema changes named no false difference; `inspect` refused 17 writes; `member add` refuses a used id; an order with fewer survivors took effect (4 of 4);
28 variants of `interlock.toml` were accepted or clearly refused. Of 26 of `postgresql.conf`, only bare CR line ends were silently misread.

### Leads
- Not run: `void`, `member remove` alone, formats 4 and 6, a full disk under a backup's target, partitions.
- By reading: one order may lose a survivor's commits if another survivor has an uncommitted entry of a later term (Raft's figure 8).
- By reading: a running member holds an order for ever, and hands it on whenever a named survivor has no leader.
- By reading: `accept-copy` neither flushes the copy nor warns of loss (D164). An import takes a hot copy that lacks `postmaster.pid`. An imported `timezone = 'localtime'` differs by machine.
- Seen once: octal escapes in imported settings are garbled; an imported table in `information_schema` takes no writes; under many legacy settings an `ADD COLUMN ... DEFAULT` was refused as differing between members.
