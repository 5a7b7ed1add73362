# Changing the tables that are being sold from

Jobs let other tables sell during a schema change. The changed table itself still stopped: `CONCURRENTLY` was
ignored for a unique index, `DROP INDEX` and `DETACH PARTITION`, and `REINDEX CONCURRENTLY` was refused. So the
usual way from `int` to `bigint` could not be taken. [The README](../crates/extension/src/schema/online/README.md) has the design.

## What it costs the sales

Three members, 3 million bookings, and six clients that offer 600 sales a second. Each sale inserts and updates a
booking. This is one run of a debug build on a busy machine (a load of about 70 on 32 cores). Six clients cannot keep
their rate when latency passes 10 ms, so the rates say little. "Retried" counts the sales that got `40001`.

| Statement | Took | Longest gap | Slowest sale | Sales a second | Retried |
|---|---|---|---|---|---|
| Nothing | 10 s | 51 ms | 57 ms | 614 | 0 |
| `CREATE UNIQUE INDEX`, which stops writers as `CONCURRENTLY` used to | 8.8 s | 8,771 ms | 8,878 ms | 37 | 16 |
| `CREATE UNIQUE INDEX CONCURRENTLY` | 19.5 s | 92 ms | 183 ms | 389 | 10 |
| `CREATE INDEX CONCURRENTLY` | 7.3 s | 100 ms | 147 ms | 326 | 8 |
| `REINDEX INDEX CONCURRENTLY` | 5.9 s | 60 ms | 173 ms | 415 | 0 |
| `ADD CONSTRAINT ... USING INDEX` | 0.14 s | 26 ms | 47 ms | 717 | 6 |
| `ADD CHECK ... NOT VALID` | 0.14 s | 41 ms | 63 ms | 679 | 10 |
| `VALIDATE` of it | 0.6 s | 40 ms | 51 ms | 601 | 0 |
| `SET NOT NULL`, proved by it | 0.22 s | 33 ms | 70 ms | 617 | 9 |
| `ADD FOREIGN KEY ... NOT VALID` | 0.10 s | 27 ms | 39 ms | 688 | 11 |
| `VALIDATE` of it | 0.9 s | 23 ms | 42 ms | 654 | 0 |
| `DROP INDEX CONCURRENTLY`, behind a reader of 5 s | 4.8 s | 143 ms | 151 ms | 648 | 0 |
| `DETACH PARTITION CONCURRENTLY`, behind the same | 4.7 s | 30 ms | 125 ms | 627 | 0 |

`VALIDATE` and `SET NOT NULL` needed no change, and now have a test. When no index is being built, a sale pays one
comparison for each index of each table that it writes, and one test against its snapshot for each unique index that was built this way.

## Decisions

**Filling is a job, so no member has to refuse writes.** The plan had each member fill the index by itself, and refuse
writes if *enforce* arrived first. A job already waits for every member's vote, shows in status, and can be cancelled. A
member that missed it does the work before it passes that position. An index that is not unique keeps its local
worker. A member can do without such an index, and the worker is needed anyway for indexes that are set aside.

**Enforcing aborts only writers that need it.** Claiming the table would abort all its writers in flight a second time.
Instead, writers whose snapshots predate the fill share a key of their own, and members wait for them first. One moment
is left, when the index is created. Avoiding it needs a claim that is recorded at an earlier position than its commit,
so that it stops only stragglers. The certifier has no such thing yet.

**The index is unique from the start.** Making it unique only at *enforce* would spare updates of duplicate rows a `23505`
meanwhile. But an abandoned build that a rewrite then made valid would silently enforce nothing.

**Entries are inserted in key order.** With random keys the build took 34.8 s in the table's order, and 19.5 s in key order,
of which two searches for duplicates are part. Where writers have left keys ahead of the fill, pages split in the middle, so the
index should come out larger than PostgreSQL's. We have not measured that. `REINDEX CONCURRENTLY` packs it.

## What went wrong

**`REINDEX CONCURRENTLY` made members differ.** We first let PostgreSQL run it, on the assumption that nothing replicated
depends on an OID. But the *order* of OIDs decides which name `LIKE` gives to which index, and which index a foreign key rests
on. After one member had reindexed, a unique index admitted a duplicate. Our tests reindexed whole tables, which keeps
the order. The index now keeps its OID and takes the copy's file. That needs an exclusive lock for a moment, which PostgreSQL's does not.

**A rehearsal of the drop locked the index.** `PERFORM_DELETION_CONCURRENT_LOCK` spares the table, and not the index. Under load
an applier pre-empted the statement. The test had its reader only on another member, and now has one on the origin too.

**A member stood still for two seconds, once, just as a drop committed.** The likely cause is that PostgreSQL deletes files within
`COMMIT`, and no batch could follow a job until that returned. Truncating a file took 0.2 s a gigabyte here, which would be 40 s
for 200 GB. A worker now reports its commit once its locks are released. We did not reproduce the stall, so the cause is not proved.

**A writer that had been waited for was still aborted.** It releases its lock as it hands off, so the member's vote could reach the log
first. The member now pauses for 250 ms after such a wait. That is a courtesy: safety rests on the claim.

## The tests can fail

Without the claim of *enforce*, a duplicate commits under a valid index. Tests also failed without the guard on `REINDEX`, without the dropping of
spares before `LIKE`, and with `FINALIZE`'s own wait for snapshots.
