# A migration lost to its own `ANALYZE`

**State:** mended

**Scripts:** `migration-loses-to-its-own-analyze.py` (K177)

**Found by** an independent test of other systems' reported bugs.

**How it showed.** A transaction ran `ANALYZE` or `REINDEX`, wrote a row, altered a table, and got `40001` from an `UPDATE` of that table, on every try.

**Cause.** The advice to the other members was recorded as a schema change. A transaction that has written does not move its start past one.

**Fix.** Advice only wakes the worker (`schema/replay/at_commit.rs`).

**Rejected.** Keeping the advice until the commit. Anybody else's `VACUUM` did the same harm.

**Cost.** None.

**Test.** `ddl::migrations::a_migration_does_not_lose_to_maintenance`.
