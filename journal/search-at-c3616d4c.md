# The search at `c3616d4c`, and its fixes

Three independent tests found twelve bugs. Six are mended, three have expected failures, and three are only in [known-defects.md](smaller-defects.md#wrong-answers).

## The test of the fixes

It was given `c3616d4c`, `322ad2ce`, `9cd345d5`, `55193a60` and `f5f17ce8`, and was cut short: it ran only the last, and half of `9cd345d5`. It found two regressions:

- `9cd345d5` [let a refill overwrite a sale](bugs/refill-under-other-keys-overwrites-a-sale.md). That is mended.
- With `f5f17ce8`, a `statement_timeout` at the gateway's barrier failed the `COMMIT` of `COMMIT; SELECT ...` while two members paused. That commit is undone, so the timeout again does not cover that wait.

`8c7e014b` mended [the later statement of a query string](bugs/later-statement-misses-a-new-name.md), and passed all tests. It is undone too: it touches every such string, and nobody else had tried it.

**No independent test has had** `99f0bd7c`, `037ad76c`, `1cb1424f`, `f08efd17`, `ab849ce2` or `a7024b3f`. They are kept because they mend lost data, outages and failed commits. What these fixes cost was not measured.

Mends for the rare failed `COMMIT`s of known-defects.md, and for temporary objects, were begun and not finished.

## A hang of the schema fuzzer

`ddl::schema_fuzz` failed in two whole runs of four at `99f0bd7c`, at a load of about 90. Six whole runs from `7ce0a2f1` to `f5f17ce8` had passed, and so did three at `8c7e014b` and `1cb1424f`. Alone on a busy machine, the test passed 40 times of 40. With 20 copies at once, at `037ad76c`, it hung in 16 runs of 243, and only four of those logs name a fence. No earlier build was tried that way.

With no fault, most clients got no answer for 120 s. Members logged that a transaction "has fenced off what writers need", once on one member and once on two. It ended when the clients left, so it looks like a cycle through a fence that the search for deadlocks does not see.

**The cause is not known.** By reading, `9cd345d5` adds no claim or wait, and `99f0bd7c` changes jobs only if a log is short. But neither is ruled out. The test is unchanged.

It was [found later](bugs/unseen-waits-hang-migrations.md), and was no fence.

## The core

### Found

Six bugs, all also in `b3742c03`. Each has a script that fails, and passes without its trigger. Only the last needs a fault.
- `CREATE UNIQUE INDEX CONCURRENTLY` fails the `COMMIT` of every open sale that refers to its table: 45 of 130 beside five builds. knex, which was not run, would confirm them.
- A migration that changes an enum, a domain or an index's function, and writes the dependent table, fails at `COMMIT` after an unrelated sale.
- A sale rolls back an open `ALTER INDEX ... SET (fastupdate = off)`, and a rename of a composite type or field that is not yet cached.
- A swap of two tables' names fails at `COMMIT` if the old table was locked or indexed meanwhile.
- `LOCK TABLE` or `TRUNCATE` that waits behind such a swap gets a false `40P01`.
- Over a slow link, `pg_sequence_last_value()` is stale in a later statement of a query string.

### Tried, and held

No acknowledged commit was lost, and members never differed. The machine was overloaded, so rates were low.
- A new recorded load on eight shapes of table, beside migrations: five runs on three, seven and nine members, in all modes, one with a full pool and one with lowered thresholds. 103,127 transactions and 73 faults, drawn from one-way cuts, flapping, pauses, kills and wipes. It checked fates, chains of versions, reads and sequences. Failed `COMMIT`s were read only in the three runs without faults.
- The earlier checker on nine members, with overload: 42,759 transactions, 35 faults, and only the known bug of deferred triggers.
- About 2,200 random interleavings, compared with PostgreSQL. They gave no wrong row. Their needless waits and `40001`s were only partly read.
- 14 lasting one-way cuts on seven members: sales went on, but a member that needed a relay or a new leader took 6 to 12 s, and some were not back when the cut ended at 12 s.
- Four open transactions of 120,000 to 200,000 rows kept their locks through the leader's death, and committed.
- 28 other forms of later statement passed their barriers. 28 holders of an advisory lock that left during a slow commit misled no next holder.

### Leads

- The fence that stayed up, by reading: a member lifts its earlier life's fences only in the tick that goes straight from `Recovering` to `Online` (`flow/mod.rs`), and by default no fence expires.
- `CREATE TABLE ... PARTITION OF` in an open transaction once gave a sale `40P01`, where PostgreSQL gave none.
- Renaming an index with an expression, or a function that it calls, holds up the inserts of child tables.
- At REPEATABLE READ, an advisory lock that a savepoint had released once failed a `COMMIT`, over table "pg_locks".
- Not tried: real disks, voided commits, and transactions past 4 million claims.

## Clients

### Found

No lost data and no leak of rights. Three minor differences from PostgreSQL, each with a script:
- A setting made under `GRANT SET ON PARAMETER` is silently dropped on another backend once that right is revoked.
- An ordinary `26000` ahead of `COMMIT; BEGIN` arms the guard for lost chains, so the next statement gets `40001`.
- Unnamed cursors are numbered by the backend, so `FETCH ALL IN "<unnamed portal 1>"` fails on a new connection.

### Tried, and held

- About 96,000 sales in 16 shapes (steps, knex's texts, pipelines, COPY, procedures, temporary tables) under row security, with cancels, timeouts and schema changes. One run had kills, stops, pauses and cuts, and one a pool of eight. All 37,562 confirmed ones were stored, no denied one was, and members agreed.
- Random protocol scripts of three clients beside PostgreSQL, also through a far member; a sweep of most settable parameters; roles, encodings and `COPY FREEZE`.
- Parts of the own suites of Django 5.2 (1,412 tests, 2 failed), Alembic (478 passed, 6 failed), SQLAlchemy on asyncpg (9,331 passed, 5 not), asyncpg (173 passed, 19 not), psycopg2 (276 passed, 9 failed) and psycopg 3 (about 50 of 1,600 failed). `interlock check` agreed afterwards.
- Most of those failures are listed differences, or come of the set-up. The suites were not run on plain PostgreSQL.

### Leads

- Failures that were not traced: one error of SQLAlchemy's; psycopg's `test_stop_after`; asyncpg's `test_executemany_server_failure_during_writes`; Alembic's six (probably it reflects the `interlock` schema, and proposes to drop its tables).
- Seen once: `SET SESSION AUTHORIZATION a; SET LOCAL SESSION AUTHORIZATION DEFAULT; SET ROLE b` and a write closes the session.
- In an open block on a far member, a replaced function and a revoked right were each once still the old one, and a `42501` came as `40001`. PostgreSQL was also stale in other such runs.
- Describe of a prepared `EXECUTE q` succeeds after `q` is deallocated, where PostgreSQL says `26000`.
- By reading: the clean-up after uncaught errors hangs on `emit_log_hook`, which `log_min_messages = fatal` silences. A role's `tcp_keepalives_*` do not reach the gateway's socket.
- Not tried: real JDBC, Node's libraries, knex's and Prisma's migrations, TLS, drivers' lists of hosts, and sessions moved for balance.

## The operator's tools

### Found (at c3616d4c; each repeated, and passes without its trigger)

- `init --from` takes a copy of a stopped member in which a table's file is cut short, with no note: 2,960 of 10,000 sales were left. `run` refuses the same copy.
- A member that is stopped under sales is refused as a source, and the advised "copy `pg` elsewhere" silently drops its time zone, date style and mode.
- A member that replays an older build's double `ADD IF NOT EXISTS` of one column after an upgrade gets another default than the others.

### Tried, and held

Mostly three members, on tmpfs, so no power cut was real. Runs under load compared confirmed and refused sales, loads, sequences and new tables with the data.
- Seven minutes of backups with restores, wipes, interrupted transfers, moves, replacements, `recover` and `vouch`, beside kills and pauses.
- Ten minutes of full data and log volumes and exhausted inodes, on one to three members, also during transfers.
- Fourteen stuck groups, voided after a backup, a wipe, an addition, a restart without witnesses or a recovery.
- Eight upgrades from b3742c03 and de37ec2: killed under load, with one member behind, and mostly killed again meanwhile. Their old backups restored.
- 200 s of additions, removals, replacements and restarts without faults: 5,808 sales, no failed `COMMIT`, and no number sold twice.
- Recovery with open jobs and locks, and with a survivor that was a learner, wiped, torn, moved or far behind. A return after both others were replaced.
- An import with OIDs past 2^31 and leftover temporary objects, compared with PostgreSQL over 50 statements.
- Five minutes of crashes beside truncations, rewrites and seven kinds of index cost no member its database.

### Leads

- Seen once: a full `runtime_dir` keeps a member `stopped`, and its reason blames the log.
- Seen once: an imported table in `information_schema` takes no writes (`0A000`), and `init` does not say so.
- By reading: a backup that has lost its manifest is restored unverified.
- Not tried: an import from another C library, cut links during changes of membership, `accept-copy`, and disks that drop writes.
- Not ours: two `TRUNCATE`s with inserts in one transaction give `XX001` under SP-GiST, on PostgreSQL too.
