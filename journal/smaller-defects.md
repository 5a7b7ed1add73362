# Smaller defects, at release 0.2.0

Everything that was known to be wrong or slow at `ff31651c`, worst first, with its measurements. The README's
[known issues](../README.md#known-issues) and [the manual's page](../docs/known-defects.md) have what users need to know, and
[observed-defects](observed-defects.md) has an earlier list.

## Wrong answers

The worst are among the README's [known issues](../README.md#known-issues). These are the rest:

- A member of format 5 that is down through two upgrades [may get other rights](bugs/upgraded-member-replays-by-new-rules.md) on two of our functions, if one `GRANT` or `REVOKE ... ON ALL` of format 6 or 7 changed them and dozens in another schema. `interlock check` shows it. Repeat the `GRANT` or `REVOKE`.

## Shared lanes

`clients.shared_lane = false` avoids this.

- A statement that has changed or referred to over 8,192 rows can [rarely get `40001`](bugs/bulk-statement-loses-to-a-lanes-holder.md) when a transaction that it waits for leaves a lane on the same member.

## Outages

- After a power cut on all, [one dead server](bugs/one-dead-server-after-a-power-cut.md) keeps sales stopped until an operator vouches.
- If the majority needs a member that is behind the log, no write commits until [its state transfer is whole](bugs/majority-waits-for-a-transfer.md).
- A statement that holds a row and does not look for interrupts [takes its member out of service](bugs/stubborn-statement-takes-its-member-out.md), once a commit from elsewhere needs that row. A long JSON parse
  does, and so does a PL/Python function that waits. The others go on, and it restarts its PostgreSQL after two minutes at most. If it happens on all members at once, writes wait until one restarts its PostgreSQL, after 10 s.
- A commit that no member can apply [waits for an operator](../docs/troubleshooting.md#no-member-can-apply-a-commit) if a client may have seen it, as when [a member is dead](bugs/failing-commit-waits-for-a-dead-member.md).
- A member that [loses its trial](bugs/lost-trial-holds-up-sales.md) just as a job commits is out of service until it has done the job again. If all do, all writes wait.
- A job [keeps its tables](bugs/unfinished-job-keeps-its-tables.md) for a minute or more if too few members finish trying it. A `statement_timeout` ends that wait sooner.
- A transaction with over 4 million claims keeps other writers off its largest tables while it commits. We saw 12 to 25 s. Unless it is optimistic, it does so from its 4 millionth lock on.
- One connection was closed without a reason during very deeply nested DDL. It did not happen again, with nesting up to 30,000 deep.

## Errors that PostgreSQL would not give

- A long optimistic transaction gets `40001` at `FOR UPDATE` once over 131,072 other locks have been released.
- Two writers that each try a duplicate under a unique `tsvector` can deadlock.
- With one snapshot, a function that sets a sequence back to a computed value gets `40001` while a table that its calling statement reads is busy. Call it without `FROM`, or use the default mode.
- [Two kinds of statement](bugs/rows-without-a-key-wait-needlessly.md) wait where PostgreSQL's would not, and can so deadlock.
  In a table without any unique index, an `UPDATE` waits for `FOR KEY SHARE`, and equal rows wait for one another unless they are taken with `SKIP LOCKED`.
- [Some unique values](bugs/unique-values-wait-needlessly.md) are waited for where PostgreSQL would not wait: those of some deferred constraints, those of a type like `tsvector`, and those that an `UPDATE` would have changed if another had not changed its row while it waited.
- `ALTER DOMAIN ... ADD CHECK` [is refused](bugs/voters-agree-on-an-oid-by-chance.md) if its function keeps a `regconfig` or the like in a variable.
- A transaction gets [a needless `40001`](bugs/rekeyed-table-fails-an-innocent-write.md) for an insert into a table that has lost a row since it began, and then got another name or primary key.
  So does its update or delete if the table was rewritten, or if it got another name or key and somebody has locked a row without writing it. Without a primary key, any change of the table's indexes counts for that. So can any write after a rename of the table's schema.
- A transaction that waits for a row keeps its backend. If that fills a member's pool, a client that runs a statement while it keeps other connections idle in their
  transactions stalls until those are evicted with `40001`. Raise `clients.backends_max` to the number of such clients.
- Real schemas meet these refusals: `intarray`'s default GiST index, and the `timerange` of PostgreSQL's manual, whose `subtype_diff` is written in SQL.
- **An optimistic or REPEATABLE READ transaction that uses a busy table, takes a table lock, and then uses a busy table again gets `40001`.** Its third try on one connection commits, but
  only if it reaches its lock within two seconds. So "copy, lock, catch up" on a large table must commit the copy first, or run in the default mode.
- The group's first replication slot [fails the `COMMIT` of a few open transactions](../docs/change-feed.md#what-differs-from-postgresql), where PostgreSQL would wait for them.
- `REINDEX CONCURRENTLY` beside readers that always overlap rolls the youngest of them back.

## Slowness

- **Under four times the peak, with kiosks, a hot train and a killed leader, [sales fall to half of the peak or less](../docs/performance.md#replicas-and-overload),** if the clients share the members' cores. Earlier clients fall behind, some refusals take 10 s, and the hot train sells under 40 seats a second.
- With `interlock.locking` on, whole sales that [work for a few milliseconds before their hot row](bugs/convoy-serializes-slow-sales.md) do that one at a time. Sales of 3 ms lost two fifths of their rate on a busy machine. Do such work in an earlier statement.
- A crowd at one row can hold up other sales if no value in their first statement tells them apart. Name the train there.
- **Each insert of a loop or a pipeline pays a round trip for its barrier.** 10,000 into a table without a key took 4.2 s on a busy machine, against 0.08 s without barriers.
- **A loop of small inserts pays a round trip for the locks of each.** So does each row of a load that enters an `EXCEPTION` block, or whose trigger reads a table and is not `STABLE`. Use one `INSERT`, `COPY`, or `interlock.optimistic`.
- **Some statements of under about 10,000 rows pay a round trip to the leader for each row,** since they [cannot lock in batches](../crates/extension/src/locks/README.md#batches). Above all those that call a volatile function or a user's,
  write to a table with a `BEFORE` trigger, or insert through a partitioned table. `nextval` counts, if another column is unique too. Each row that a foreign key's check locks costs one as well. Others wait for those rows meanwhile.
- At `a0469fa8`, before rows were locked in batches, a large `COPY` or `UPDATE` in the default mode was [slower than at `b3742c03`](cost-of-taking-every-lock.md#again-at-a0469fa8), most of all an update of a unique column.
- **A hot row takes one commit at a time from transactions that come step by step,** and buyers beyond [that rate](../docs/applications.md#hot-rows) wait for seconds. Send each transaction whole.
- **Whole sales that also insert get [1,750 to 2,200 commits a second](../docs/performance.md) from one hot row,** where the goal is 2,500.
- [Clients that always try their hosts in one order](bugs/logins-refused-for-balance.md), as with libpq before 16, all stay on the first member that is up until it is overloaded.
- **The default mode sells [0.63 times as many seats](../docs/performance.md) as `interlock.optimistic`.** From a contended quota it sold half as many, at `e8d02702`.
- **With `interlock.locking` on, contended workloads ran at a quarter to three quarters of quorum PostgreSQL's rate** at `01c9ebf`, and a plain sale at about the default mode's rate at `e8d02702`.
  [The figures](../docs/performance.md). On a row that moves with every commit, 60 clients committed two thirds of what two did, and [30 to 54% on a busy machine](final-check-of-0.2.0.md#reproductions).
- **Four members at 24,000 sales a second had spells with a p99 of up to 6 s,** during [an hour's outage](separate-machine-runs.md) of the fifth. [The cause is not proved](bugs/slow-commit-delays-later-ones.md).
- With data four times memory, the rate within 50 ms is 0.52 to 0.62 of what it is in memory, and a backlog is applied at 35 to 40% of its rate.
- Beside an old snapshot, one member's rate still halved within 140 s on a busy machine, though sales no longer visit old versions. The cause is not known.
- Beside an old snapshot, a busy row's versions are skipped only in a search by a whole unique key. A range, an index-only scan, a transaction's second visit to
  a row that it has updated, and an optimistic or REPEATABLE READ writer still visit them all, as in PostgreSQL.
- A state transfer sends nearly everything to a member that has the same rows but wrote them itself, or whose donor has frozen them since.
- A member that is granted a lock holds it while it applies the last holder's commit. So one that applies slowly slows every queue that
  its clients stand in, for the few seconds until it counts as lagging, or for good if the others are not much faster.
- For a minute after most members have been troubled, as by a pause of each in turn, one steps aside for being often late only after 8 s on end, or 5 s if its link is to blame. That keeps an overloaded group from putting all its members out of service.
- Among optimistic transactions, a crowd whose row changes with every commit still wastes work: 60 clients committed two thirds of what two did, and writers of another table kept half their rate.
- When the leader freezes or is cut off, nobody is granted a row or an advisory lock for about 0.7 s.
- Clients of one login role that differ in `TimeZone`, `DateStyle` or the like make a backend plan its statements again whenever it passes from one
  to another, and so does each transaction that sets one with `SET LOCAL`. Two such crowds lost about a fifth of their rate on a query by key.
- A backend plans its statements again whenever a transaction takes or leaves another role.
- A backend plans its statements again after any change to a table's row in `pg_class`, as by a temporary table or a vacuum, and after each transaction whose plans
  folded in a call of a user's `IMMUTABLE` function.
- **Whatever is slow to apply delays all later commits on that member,** whichever table they write. Pauses of 1 to 6 s were seen from
  floods of medium-sized commits or of notifications, and from a GiST reader that holds a page while it tests a large polygon.
- Beside work on 20 million rows, with one disk for five members, the 99th percentile of sales was 58 to 110 ms in [three steps of 18](scenario-runs.md).
  A client's own statements, parallel workers and `CONCURRENTLY` builds are not paced.
- At `ce8df0db`, in the former default mode, which was optimistic, loads took two to three times as long as on PostgreSQL with synchronous standbys, and a large `DELETE` six to seven times.
  [Where the time goes](pacing-jobs.md#with-no-sales).
- In a table without a key, `SELECT ... FOR` of equal rows [takes the square of their number](bugs/row-locks-are-silently-not-taken.md): 3 to 4 s for 20,000 and 31 s for 100,000, on a busy machine. It was under a second for 50,000. So does `SKIP LOCKED` past equal rows that are held.
- A schema change takes longer the larger the catalogs are. Small ones take up to 2.5 times as long as before they could run side by side.
- When dozens of roles each run slow statements, another can wait seconds for a backend.

## Operations

- Types that an older build created [have different OIDs on each member](bugs/type-oids-differ-between-members.md), until the group is founded anew from a backup.
- A thousand logins at once cost their host about ten seconds of processor time in libpq, for SCRAM, so the last can take over 2 s. One that takes 10 s is closed, where PostgreSQL allows 60 s.
- An index can be invalid on some members only. That changes plans and not answers, and `interlock check` names it without failing.

## Suspected, and not shown

These come of reading the code, or of a run that was not followed up. None has a test.

- Once, under `interlock fuzz` with a slot, a member that was catching up [found a table to differ](change-feed.md#a-replay-that-failed-once) after a schema change, and stopped. One possible cause is mended.
- A table lock passes a commit that has waited half a second for its verdict. If a fault has kept that commit from the log until then, it may get `40001`.
- A member that was away [can still fail to replay](bugs/voters-agree-on-an-oid-by-chance.md) a change whose function computes with OIDs. It then fetches the database.

## Checks that are weaker than they should be

- After a crash PostgreSQL flushes about a thousand files, one by one. So tests that crash it often can time out on a disk whose flushes take tens of milliseconds.
- On a busy machine, `interlock verify` finds [a cause](../tools/verify/README.md#what-explains-an-error) for nearly any refusal. Its tests allow pauses of a minute.
- The 976 tests of groups passed on two busy cores at `a269bf9`, in 101 minutes. Later ones have not been run so. [strict-checks.md](strict-checks.md) says which checks are still too tolerant.
