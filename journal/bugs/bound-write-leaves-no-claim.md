# A migration passed a transaction that had bound a write to its table, and never executed it

**State:** open

**Scripts:** none. It is what remains of [this bug](parsed-table-leaves-no-claim.md).

**How it shows.** A client sends a Bind for an `INSERT` that it prepared in an earlier transaction, and no Execute. It writes another table. A migration on another member locks the first table and reads the second.
On PostgreSQL it would wait, and see that write. Here both commit, and it has missed the write.

**Cause.** The Bind locks the statement's tables, and nothing claims them.

**Tried and failed.** Locks are noted when a query is analyzed, planned or started, and after the utility statements that take them. That was run against this case, and misses it: a Bind of a cached plan that writes passes none of
PostgreSQL's hooks, and its portal is gone before the commit's.

**Not tried.** Asking the lock manager at every commit. Its public list takes the locks of all backends, and would also name pruned partitions, and the parents that a backend locks only at its first use of a partition.

**Test.** `open::lock_holders::a_write_that_is_bound_and_never_executed_lets_a_migration_pass`.

**What to avoid.** Do not rely on the lock of a write that you have not executed. Use `LOCK TABLE`.
