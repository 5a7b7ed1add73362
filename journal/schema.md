# Schema changes

**The problem.** A member never skips an entry, so a statement that certifies and then fails to apply
stops the whole group. `crates/extension/src/schema/README.md` has the design; this is how it came about.

## Choices

- **Ship text, not trees or catalog rows.** PostgreSQL 15 cannot read back the trees of utility
  statements, and catalog rows hold OIDs. Both were rejected on paper. Parsing the text again and
  comparing trees is what makes text safe.
- **Observe, do not predict.** Claims come from the locks a statement really took, and impurity from the
  functions it really evaluated. Only the fence is a guess, and a wrong guess costs a retry.
- **`CREATE INDEX CONCURRENTLY` is one entry, not a start and an end** as first planned. An applier
  waiting at the end entry would deadlock with a native build, which waits for old snapshots (on paper).
  An index that is maintained from the start, but empty, needs neither that nor a special check in
  writers. The price is a build by insertion instead of by sorting.
- **Statistics are advice.** Repeating `ANALYZE` in the applier would pause all writes, so a worker does it.

## Measured

Five members on one 32-core machine that other work kept busy (load average about 100), release build,
200 pgbench clients inserting into a table of 1.7 million rows or more. One run, so only the orders of
magnitude count. The gap is the longest time without a commit anywhere.

| Statement | Took | Longest gap | Commits/s around it |
|---|---|---|---|
| none | | 20 ms | 33,900 |
| `ADD COLUMN` | 0.09 s | 11 ms | 35,600 |
| `ADD COLUMN ... NOT NULL DEFAULT now()` | 0.08 s | 6 ms | 35,500 |
| `CREATE INDEX CONCURRENTLY` | 4.4 s | 19 ms | 26,600 |
| `CREATE INDEX` | 1.5 s | 1,291 ms | 11,800 |

PostgreSQL 15's regression files (216, after `test_setup`) ran one after another through one member of
three, as a superuser. No member stopped, and `interlock check` agreed after every file. 133 matched the
stock expected output exactly; that output assumes `READ COMMITTED` and a database named `regression`,
and the others were sampled, not all explained. This was before the fixes from the random test below.

## Bugs, and what caught them

- **A rewrite showed older snapshots an empty table.** A writer's `UPDATE` found no row, so it claimed
  nothing, and only a foreign key kept its receipt out. This is PostgreSQL's documented behaviour under
  `REPEATABLE READ`, but here it reaches applications written for `READ COMMITTED`. Caught by the test
  that alters busy tables. Such statements now get `40001`.
- **Members named one index differently.** We assumed generated names depend on the committed catalogs.
  `ChooseRelationName` reads with a dirty snapshot, so an open transaction beside the applier changed the
  name. Caught by comparing members after a race; see `naming.rs`.
- **`VALIDATE CONSTRAINT` could have stopped every member**: its replay would have checked newer rows
  against an older clock. Found by reading; appliers now take over the result.
- **Errors lost their position, context, constraint name and custom SQLSTATE** in every statement that
  passes through a hook, because pgrx keeps only part of an error. Caught by PostgreSQL's regression
  suite; see `passage.rs`. The same run showed `CREATE INDEX CONCURRENTLY` folding an owner's function
  as the superuser who ran it.
- **`pg_restore --jobs` failed**, since all schema changes conflicted. Named indexes and constraints now
  share the DDL key, and `TRUNCATE` does not claim it.
- **It still failed now and then**, once in our full runs of the tests. It truncates a table before loading it, and for a
  table with a composite column the truncation claimed the whole schema, for rows that it did not send.
- **A session in `CREATE INDEX CONCURRENTLY` was terminated**, once, under `schema_fuzz.rs`. By the log and by reading, it
  waited for its verdict with a snapshot open, while an earlier replay waited for all snapshots to end. It now commits first.
  We have no test that forces that order.
- **`ADD FOREIGN KEY` deadlocked with writers that the fence had already doomed**, and **`VACUUM` lost
  its lock to an applier** while shrinking a file. Both caught by the test that alters busy tables.
- **Writers of one table could starve every schema change.** Those whose rows depend on the catalogs
  shared the DDL key. Caught by a `CREATE EXTENSION` under load; they now have a key of their own.
- Random schema changes through three members (`schema_fuzz.rs`) found a failed
  `CREATE INDEX CONCURRENTLY` leaving its subtransaction open; a fenced sequence stalling a `DROP` for
  10 s at a time, in a cycle that no deadlock check can see; and `ALTER COLUMN TYPE` reading constraints
  with the transaction's snapshot.
- One run of it hung, and left no evidence. Reading found that a wait for a lock swallows the worker's
  wake-up, leaving an index invalid, and a test of just that hung before the fix. That it was the same
  hang is likely, not proven.
- That test's first rule, "never `08007`", was wrong: a session ended for its temporary view may be in
  mid-commit. It now allows that for such sessions only, and forbids ending any other. The new rule
  caught sessions being ended for an old snapshot, which now get `40001` instead.
