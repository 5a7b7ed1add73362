# The search at `ebcbdf90`

Four independent tests found 21 bugs. Their accounts are as they wrote them. Each find has a file or a paragraph in `bugs/`, which says whether it is mended.

## A test of the core at `ebcbdf90`

Seven finds, all from reading the code, and all shown on unchanged programs. None needs a fault. Each has a script that exits 1, and 0 with `CONTROL=1`. Random load found nothing new.

### Finds, worst first

| Find | Breaks | At `b3742c03` |
|---|---|---|
| An applier deletes the new sale, if the primary key has an `interval` or a `jsonb`. **Confirmed rows vanish on one member, which stays online:** 6 of 1,200 under plain load, and 286 of 1,200 after a restart. | B2, B6, B7 | Not shown |
| An insert is refused a seat whose cancellation is committing. Up to 5% of close races, on ordinary tables. | D73, D4 | Yes |
| A stale save brings back a deleted row under an `interval` key, at REPEATABLE READ or in the optimistic mode. | B3, D70 | Yes |
| A row that grows past 2 kB fails the `COMMIT` of a sale that refers to it. | D72, D73 | Yes |
| An advisory lock that was released fails another holder's `COMMIT`, beside a job. | D72 | Yes |
| A dozen batches fail an unrelated long transaction's `COMMIT`. | D72 | Yes |
| An optimistic reordering fails the `COMMIT` of a row's holder. | D78, D72 | Yes |

Six have one pattern. Claims also order the appliers and date the grants, so a claim that certification can do without may still be needed. And a claim without a lock fails a `COMMIT`.

### What ran

The machine was overloaded, with a load of over 100 on 32 cores at times, so rates were low.

**The recorded check:** six runs on five and seven members, four in the default mode, one mixed and one with locking on. They had 302,958 transactions and 138 faults. Four runs reported no violation. The two with `--hazards` had only known bugs:
a deferred trigger failed a `COMMIT` 77 times, three outcomes were `unknown` after an operator's order, and one writer passed a locker across a rename.

**A new load, with its own check:** seven runs on three, five and seven members, with 64,772 transactions, 144 faults and no violation. Members agreed after each.

- Clients read and wrote back rows of eight kinds of table, by update, upsert, `MERGE`, cursor, delete and insert, and in bulk, with savepoints. Beside them ran cascades, exclusion constraints, `SKIP LOCKED` queues, advisory and table locks, and migrations.
- It checked each transaction's fate, lost updates, stale reads, constraints in snapshots, the order of a sequence, and 143 answers of `outcome()`.
- The faults were kills of some and of all, stops, freezes, partitions, packets dropped one way, leader moves, slow appliers and links, and signals to backends.
- Three runs had lowered thresholds. One had tables of 12,000 rows at the real thresholds, but only seven of its bulk transactions committed.

**Churn of keys** in 21 kinds of table, with one member frozen again and again: about 45,000 commits, after which members agreed. That says little, since it had an `interval` key and missed the first find.

Not covered: power cuts on real disks, security, backups and upgrades. knex and Lucid were not run.

### Leads, by reading only

- The first find with a late update in place of the delete, and with key types whose comparison is unknown. Also whether a member that differs passes its rows on, as a donor or in a backup.
- The second find for deferrable constraints, whose barrier is passed once in a message, and for partial indexes without a primary key.
- Two partial or expression indexes with the same column numbers share their keys, so unrelated values may wait for each other.
- The second run of a `SELECT ... FOR` takes heap locks without comparing their strength with the first run's.
- An applier that changes over 256 equal rows takes those that clients hold.
- Folds across a change of leader, and jobs of over 4 million claims, were not run at their real sizes.

## Can members differ, or a constraint break, in silence? (`ebcbdf90`)

Members were never seen to differ. One constraint was broken, and one commit could not be applied.

### Finds

1. **A deferred trigger dates an earlier write's claim later, and a foreign key is broken** on every member (D6, D80). The parent's writer is at REPEATABLE READ, or large.
   The child's writer passes its lock: with `interlock.yield_to_locks` off, or as an optimistic job whose `REINDEX` waits for a reader. `b3742c03` has it too (only the first way was run there).
2. **A reference to an object that has just been dropped makes a commit that no member can apply** (D9, B17, D60). With one member down, the others turn away all logins.
   `b3742c03` refuses that transaction with `0A000`.

### What held

Random transactions ran on three members and 23 kinds of table: no key, equal rows, nullable unique columns, `NULLS NOT DISTINCT`, deferrable primary and unique keys, `citext`, an ICU collation,
floats, arrays, `jsonb`, `interval`, `tsvector`, exclusion constraints, a partial index and partitions. All had TOASTed values, and seven were the parents of foreign keys. There were savepoints, caught errors and cuts.
A trigger kept a ledger of row hashes. Each member's snapshots were checked against it and against the constraints, and the members were compared at the end.

| Modes | Faults | Transactions that committed | Checks |
|---|---|--:|--:|
| Default, optimistic and REPEATABLE READ, mixed | None | 11,533 | 17,840 |
| The same, with thresholds halved 12 times | Pauses and kills | 6,760 | 15,550 |
| `interlock.locking` | Pauses and kills | 22,194 | 31,199 |
| Mixed, with thresholds halved 11 times and no yielding | Pauses and kills | 35,492 | 46,260 |

The first run reported orphans under two nullable keys. Its check counted a child's null as an orphan. With that mended, the other three reported none.
The machine was overloaded, so rates were low. How often batches really overlapped was not measured.

17 renames, drops and rebuilds were run beside a writer of `reg*` values, in two modes and two orders. Only the second find came of that.

### Leads

- By reading: the known bug of `interval` and `jsonb` primary keys should hold for every type whose comparison is unknown, such as `tsvector`, `isbn` and `cube`.
- By reading: after a cut, a change to one's own row without a key only shares its set (`lock_own`). With over 256 such rows, two appliers may pick the same older equal rows. That should cost a stall, and no wrong row.
- An optimistic job that reserves whole tables may be a third way to the first find. A try with folded locks timed out; by reading, a fold keeps the child out.
- Not tried: inheritance, state transfer, and more than three members.

## A test of clients and connectors, at ebcbdf90

### Finds

Each has a script that fails on an unchanged group of three, and passes without its trigger.

| Class | Find | At b3742c03 |
|---|---|---|
| Lost sale | cancel-at-a-commit-follows-its-tag: Postgres.js 3.4.7 confirmed 158 writes beside cancels, and 56 were not stored. PostgreSQL lost none. | Yes |
| Lost sale | timeout-at-a-commit-follows-its-tag: the same cause, by a `statement_timeout` beside a migration. 7 of 156. | No |
| Lost sale | index-right-fails-a-commit-that-is-confirmed: a missing right to an index's function fails the commit and not the statement. knex and Postgres.js confirm it. | Yes |
| Stale read | set-config-synchronized-reads-stale: 69 of 300 synchronized reads missed a sale, with no fault. | No |
| Stale read | literal-hides-a-read-behind-a-set: `; --` in a literal lets a member that is cut off answer. | Yes |
| Wrong answer | open-session-falls-back-to-sql-ascii | Yes |
| Needless error | unrelated-drops-conflict | No |
| Needless error | function-with-own-consistency-fails-the-next-query | In part |
| Needless error | lower-connection-limit-closes-open-sessions | Yes |
| Needless error | barrier-counts-as-idle-time | Yes |

### What ran and held

- About 22,000 transactions from 18 clients on small pools, in ten forms (steps, query strings, pipelines, `COPY`, procedures, chains, savepoints), some with
  2,500 rows or temporary tables, under cancels, timeouts and terminations. For 260 of the 310 s, members were stopped, killed, paused and cut off.
  Judged at ReadyForQuery, every confirmed one was on all three members and no denied one was. Settings and temporary rows matched the outcomes.
- Listeners on three members heard 5,295 notifications under those faults, with no gap, repeat or difference of order, and none before its row was visible.
- About 12,900 random steps of session state, compared with PostgreSQL 15: temporary tables, settings, roles, held cursors, `LISTEN`, procedures and schema changes.
  A run ended at its first `0A000`. They showed the conflict of drops, and the first two leads below.
- 132 values of settings, each through small, large, in-place and schema commits on changing backends. Three differed: two as documented, and the third lead.
- Eleven stories of large `COPY`, pipelines, portals with row limits and cursors gave PostgreSQL's replies, in the default and the optimistic mode.

### Not run

JDBC, psycopg 2, asyncpg, SQLAlchemy, Alembic and Django; TLS, whose code was only read; failover by a driver's list of hosts; overload as far as `53000`; row security.

### Leads

- A custom setting that a failed block had named was null and not empty, twice. `placeholders::are_new` compares counts, which a library that loads in that transaction can offset.
- A Parse of `EXECUTE` fails if its table is gone, where PostgreSQL fails the Execute.
- A library's setting shows `true` for `on` on a backend that has not loaded it. By reading, one that was never set is unknown there.
- Once, under faults, a `ROLLBACK` got `57014` "due to user request" after any cancel request had ended. It may have been a timeout, and was not repeated.
- By reading, the gateway is not told when a `local` session sets `auto` within a block. With locking on, its reads would be stale.
- By reading, an eviction while the client's output is full can deny a commit of temporary rows that the backend has already made.

## An independent test of the operator's tools, at ebcbdf90

The machine was badly overloaded, so much was only read.

### Finds

| Name | Class | What it takes |
|---|---|---|
| parallel-dump-succeeds-without-its-sales | Lost data, in a dump that exits with 0 | `pg_dump --jobs`, a short cut of its member, and a migration that rotates a table |
| restore-of-a-stopped-member-drops-its-settings | Wrong answers | The guide's `cp -a` backup of a member without a majority, restored from its `pg` |

### What ran and held

- An import with OIDs from 3,000,000,000, a transaction epoch of 5, timeline 11 and a WAL position of 11 TB, grown to three members. 25 files of PostgreSQL's regression
  tests gave the errors that an ordinary import gives, but for which of two indexes two refusals name. `check` agreed on 207 tables.
- An import with a second database that has unlogged tables. All three members were killed, and came back.
- A backup beside open temporary views, tables and a temporary child. The restored group had none of them, and five changes to what they had used went through.
- `pg_restore -j6` of 278 tables from 26 regression files into two members, and again with `--clean`. A dump of the group lacked 56 distinct lines of plain PostgreSQL's, and had no others.
  The objects missing were the unlogged ones, which are refused. There was no `40001`, and `check` agreed.
- Without a fault, a rewrite and a rename, also an optimistic one, wait for a parallel dump, which is whole.

### Leads

- A full pool also lets a migration pass a parallel dump (three times). Each time a worker behind our slow link was rolled back too, so the dump failed honestly.
  With workers that never wait for their client, the first find may need no fault.
- By reading: `init --from` on a member's `pg` ignores the log beside it, and so any acknowledged commit that was not yet applied.
- By reading: an import does not carry a server's `client_encoding`, and a backup does not carry `interlock.portable_types`.
- By reading: an imported publication cannot be dropped, and its rules on replica identity go on.

### Not run

Upgrades, backups under sales, interrupted transfers, full disks, `remove`, `replace`, certificates, and groups of seven and nine.
