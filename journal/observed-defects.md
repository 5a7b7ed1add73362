# Defects and slowness, as they were observed

What had been seen or suspected by `1b388a6`, with its measurements. [The manual](../docs/known-defects.md) lists what users need to know today.

## Outages

- After a power cut on all, [one dead server](bugs/one-dead-server-after-a-power-cut.md) keeps sales stopped until an operator vouches.
- If the majority needs a member that is behind the log, no write commits until [its state transfer is whole](bugs/majority-waits-for-a-transfer.md).
- A statement that holds a row and does not look for interrupts [takes its member out of service](bugs/stubborn-statement-takes-its-member-out.md), once a commit from elsewhere needs that row. A long JSON parse
  does, and so does a PL/Python function that waits. The others go on, and it restarts its PostgreSQL after two minutes at most. If it happens on all members at once, writes wait until one restarts its PostgreSQL, after 10 s.
- A commit that no member can apply [waits for an operator](../docs/troubleshooting.md#no-member-can-apply-a-commit) if a client may have seen it, as when [a member has just died](bugs/failing-commit-waits-for-a-dead-member.md).
- A member that [loses its trial](bugs/lost-trial-holds-up-sales.md) just as a job commits is out of service until it has done the job again. If all do, all writes wait.
- A job [keeps its tables](bugs/unfinished-job-keeps-its-tables.md) for a minute or more if too few members finish trying it. A `statement_timeout` ends that wait sooner.
- A transaction with over 4 million claims keeps other writers off its largest tables while it commits. We saw 12 to 25 s.
- A member that crashes while it deletes a large dropped table may leave [the files that it had not come to](bugs/crash-leaves-a-dropped-table.md), as PostgreSQL may. Deleting them slowly makes that likelier.
- One connection was closed without a reason during very deeply nested DDL. It did not happen again, with nesting up to 30,000 deep.

## Errors that PostgreSQL would not give

- **A rival can fail the `COMMIT` of a transaction [past 131,072 locks](../docs/applications.md),** which knex and Lucid would take for success. It takes a rival for one of its further rows.
- Large optimistic loads into one table can deadlock although their rows are disjoint. Five concurrent `INSERT ... SELECT` of 500,000 rows each, through five members, got `deadlock detected` in 3 of 5 tries. The cause is not known. Load one at a time, or retry. [Since mended](bugs/disjoint-loads-deadlock.md).
- An open migration makes a change wait for any object whose name it has spelled, even as a column's. If that change has locked a table already, it gets `40001` at its statement.
- A whole transaction that is run again with locks skips the numbers that it drew the first time, even without a rival. A large `RETURNING` causes that.
- [Two kinds of statement](bugs/rows-without-a-key-wait-needlessly.md) wait where PostgreSQL's would not, and can so deadlock.
- An unnamed portal that has returned all its rows in a lane gives `34000` if it is used again after its transaction has left that lane.
- A schema change can rarely get a needless `40P01`, if a [lane](../docs/applications.md#shared-lanes) is just then in its wait of 1 ms for that table. No test shows this.
- A transaction that leaves its lane [can deadlock](bugs/fallback-deadlocks-with-a-bulk-insert.md) over a unique value of its own, if a bulk `INSERT` on its member has since written that value and waits for its lock.
  In a table without any unique index, an `UPDATE` waits for `FOR KEY SHARE`, and equal rows wait for one another unless they are taken with `SKIP LOCKED`.
- [A schema change that ended before a write](bugs/writer-loses-to-an-earlier-lock.md) rarely gives that write `40001`. Retry. Since mended.
- [Some unique values](bugs/unique-values-wait-needlessly.md) are waited for where PostgreSQL would not wait: those of some deferred constraints, and those of a type like `tsvector`.
- A `TRUNCATE` or a rewrite beside `CREATE INDEX CONCURRENTLY` on a function that looks names up can give the builder `55000`, though the index ends up valid. A `REINDEX TABLE` gets `0A000` meanwhile.
- `ALTER DOMAIN ... ADD CHECK` [is refused](bugs/voters-agree-on-an-oid-by-chance.md) if its function keeps a `regconfig` or the like in a variable.
- A transaction gets a needless `40001` if it writes a table whose schema has been renamed since it began. So does its insert into a table that has since lost a row, and then got another name or primary key.
  So does its update or delete in a table that has since got another name, key or owner, or that has no primary key and was altered. A migration that makes such a change itself is spared, unless a table that it used before has changed.
- A transaction that waits for a row keeps its backend. If that fills a member's pool, a client that runs a statement while it keeps other connections idle in their
  transactions stalls until those are evicted with `40001`. Raise `clients.backends_max` to the number of such clients.
- **Some values are refused for an index whose keys do not grow with them,** with `54000`. The limit goes by the key's declared type. It strikes a year of
  single days in a `datemultirange` under GiST, an array of forty `ltree` paths, and a PostGIS polygon of a few hundred points under SP-GiST or BRIN.
  Small test data passes.
- Real schemas meet these refusals: `DISABLE TRIGGER ALL` on a table with foreign keys;
  `intarray`'s default GiST index; and the `timerange` of PostgreSQL's manual, whose `subtype_diff` is written in SQL.
- **An optimistic or REPEATABLE READ transaction that uses a busy table, takes a table lock, and then uses a busy table again gets `40001`.** Its third try on one connection commits, but
  only if it reaches its lock within two seconds. So "copy, lock, catch up" on a large table must commit the copy first, or run in the default mode.
- `REINDEX CONCURRENTLY` beside readers that always overlap rolls the youngest of them back.
- `REINDEX TABLE CONCURRENTLY` of a table with many rival writers can itself get `40P01`, while it waits for an `ACCESS EXCLUSIVE` lock. We saw that in about 3 of 100 tries in the default mode, and cannot force it. Run it again. [Since mended](bugs/concurrent-reindex-deadlocks.md).
- There is no database `postgres` or `template1`, so `psql -l`, `pg_dumpall` and `vacuumdb --all` cannot log in.

## Slowness

- **Some statements pay a round trip to the leader for each row that they lock or write,** and others wait for those rows meanwhile. That is `ON CONFLICT`, `MERGE`, a cursor, the checks of foreign keys, an insert into a partitioned table,
  and a statement with a `BEFORE` trigger, a `WITH` that writes, a domain, or a volatile or user's function. So it is without a primary key, and for a write to a table with a generated column or a partial, computed or deferrable unique key.
  `SKIP LOCKED` pays for each row that it skips, too, in a cursor, in a subquery that is run more than once, without a primary key, or if its own query has such a function.
- [Clients that always try their hosts in one order](bugs/logins-refused-for-balance.md), as with libpq before 16, all stay on the first member that is up until it is overloaded.
- **The default mode sells [0.42 times as many seats](lane-on-five-members.md) as the former default,** which is now `interlock.optimistic`, and 0.56 times as many from a contended quota.
- **With `interlock.locking` on, contended workloads run at a quarter to three quarters of quorum PostgreSQL's rate,** and a plain sale at about the default mode's rate.
  [The figures](one-machine-runs.md). On a row that moves with every commit, 60 clients commit two thirds of what two do.
- **Four members at 24,000 sales a second had spells with a p99 of up to 6 s,** during [an hour's outage](separate-machine-runs.md#an-hours-outage) of the fifth. The cause is not known.
- With data four times memory, the rate within 50 ms is 0.52 to 0.62 of what it is in memory, and a backlog is applied at 35 to 40% of its rate.
- Beside an old snapshot, one member's rate still halved within 140 s on a busy machine, though sales no longer visit old versions. The cause is not known.
- Beside an old snapshot, a busy row's versions are skipped only in a search by a whole unique key. A range, an index-only scan, a transaction's second visit to
  a row that it has updated, and an optimistic or REPEATABLE READ writer still visit them all, as in PostgreSQL.
- A state transfer sends nearly everything to a member that has the same rows but wrote them itself, or whose donor has frozen them since.
- A member that is granted a lock holds it while it applies the last holder's commit. So one that applies slowly slows every queue that
  its clients stand in, for the few seconds until it counts as lagging, or for good if the others are not much faster.
- For a minute after most members have been troubled, as by a pause of each in turn, none steps aside for being often late. A follower whose link then had 300 ms added stayed online, and with locking on
  three hot rows fell from 65 commits a second to 5. That rule keeps an overloaded group from putting all its members out of service. No test shows this.
- Among optimistic transactions, a crowd whose row changes with every commit still wastes work: 60 clients committed two thirds of what two did, and writers of another table kept half their rate.
- When the leader freezes or is cut off, nobody is granted a row or an advisory lock for about 0.7 s.
- Clients of one login role that differ in `TimeZone`, `DateStyle` or the like make a backend plan its statements again whenever it passes from one
  to another, and so does each transaction that sets one with `SET LOCAL`. Two such crowds lost about a fifth of their rate on a query by key.
- A backend plans its statements again after any change to a table's row in `pg_class`, as by a temporary table or a vacuum, and after each transaction whose plans
  folded in a call of a user's `IMMUTABLE` function.
- **Whatever is slow to apply delays all later commits on that member,** whichever table they write. Pauses of 1 to 6 s were seen from a write that cleans
  a long GIN pending list, from floods of medium-sized commits or of notifications, and from a GiST reader that holds a page while it tests a large polygon.
- Beside work on 20 million rows, with one disk for five members, the 99th percentile of sales was 58 to 110 ms in [three steps of 18](scenario-runs.md#with-jobs-paced).
  A client's own statements, parallel workers and `CONCURRENTLY` builds are not paced.
- Loads take two to three times as long as on PostgreSQL with synchronous standbys, and a large `DELETE` six to seven times.
  [Where the time goes](pacing-jobs.md#with-no-sales).
- In a table without a key, `SELECT ... FOR` of equal rows [takes the square of their number](bugs/row-locks-are-silently-not-taken.md): 3 to 4 s for 20,000 and 31 s for 100,000, on a busy machine. It was under a second for 50,000. `SKIP LOCKED` past 8,000 equal rows that are held took 20 s, in spite of a `statement_timeout`, and ended in `40001`.
- A schema change takes longer the larger the catalogs are. Small ones take up to 2.5 times as long as before they could run side by side.
- When dozens of roles each run slow statements, another can wait seconds for a backend.

## Operations

- Types that an older build created [have different OIDs on each member](bugs/type-oids-differ-between-members.md), until the group is founded anew from a backup.
- A group cannot change its major version of PostgreSQL in place. That takes a dump.
- A backup needs [`interlock eject`](../docs/leaving.md) to become a plain PostgreSQL. `DROP EXTENSION interlock` leaves `nextval` and the advisory locks pointing at our library.
- With bad settings, the systemd unit fails its start, and then tries again for ever.
- An index can be invalid on some members only. That changes plans and not answers, and `interlock check` reports it.

## Suspected, and not shown

These come of reading the code, or of a run that was not followed up. None has a test.

- A burst of logins may have become slower. With 960 at once and a limit of 2 s, one timed out in [11 of 12 runs](lane-on-five-members.md), and in 1 of 3 with `de37ec2`.
- A block that updates an extension may get `40P01` at its `COMMIT`, if a writer waits for one of its rows.
- If an index's function calls another role's by a name without a schema, or by one that it computes, that role's change to it waits for no writer. An error of the new version would fail their `COMMIT`.
- In a database of over 1 GB, [a loss of over 16 GB of flushed WAL](crash-start.md#a-second-reading) in a power cut can go unnoticed, and the member can then answer wrongly. The disk must drop nearly all writes of that time, and keep a late one to a large table. `interlock check` compares the members.
- `member remove` [does not look at links that are down](bugs/can-stop-ignores-cut-links.md). Run `can-stop` on that member first.
- A member that was away [can still fail to replay](bugs/voters-agree-on-an-oid-by-chance.md) a change whose function computes with OIDs. It then fetches the database.
- `REFRESH MATERIALIZED VIEW CONCURRENTLY` finds rows by `ctid`. One that removes rows from over 400,000 pages may get `0A000`, unless `interlock.local_ids` is on.

## Checks that are weaker than they should be

- `a_member_that_lacks_a_file_names_it_…` timed out once on an overloaded machine, while PostgreSQL took 16 s for each start. The cause is not proved.
- The 976 tests of groups passed on two busy cores at `a269bf9`, in 101 minutes. Later ones have not been run so. [strict-checks.md](strict-checks.md) says which checks are still too tolerant.

## What encryption costs, and what was fuzzed

TLS for clients cost [0 to 2.6%](separate-machines.md) of the peak. Between members its cost was
[lost in the noise](following-the-guide.md). Groups from `interlock dev` use neither.

| Fuzzed | Inputs in the longest runs | Guided by coverage |
|---|---|---|
| [The client protocol](gateway-testing.md) | 24,000 damaged logins and conversations, and 30,000 compared with PostgreSQL's replies | no |
| [The peer protocol](simulation.md) | 2,346,535 messages, and 2,000 handshakes in each test run | no |
| [The changes in a write set](capture.md) | 13,688,723 | yes |
| The write set around them | 20,000 in each test run | no |
| [The log reader](simulation.md) | 3,000,000 | no |
