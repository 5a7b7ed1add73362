# One `CREATE INDEX CONCURRENTLY` crashed every member after every start

**State:** mended

**Scripts:** none. The fix is carried over from [the work that was set aside](../set-aside-work.md).

**How it showed.** PostGIS 3.3.2 crashes on a NaN under `spgist_geometry_ops_nd`, in plain PostgreSQL too. A concurrent build over such a row took the whole group down for good.

**Cause.** Every member's maintenance worker adds the older rows to such an index, and takes up an unfinished one whenever it starts.

**Fix.** The worker notes each attempt in a file, and gives the index up after three that never ended. It flushes the WAL first, or a crash would undo the index, which would come back under another OID.

**Test.** `data::unfit_entries::a_concurrent_build_that_crashes_postgresql_is_given_up_and_the_group_comes_back`.

**Cost.** Such a statement still crashes each member three times, where one PostgreSQL crashes once. A member that is killed three times during one sound build leaves that index
invalid there until a `REINDEX`. `interlock check` reports it.

**Independent attack.** Read, and nothing found. The sibling in which a build never ends is [mended](endless-function-holds-the-worker.md).
