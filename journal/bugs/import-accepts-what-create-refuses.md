# An imported database sold a seat twice, and repeated ticket numbers

**State:** mended

**Scripts:** `imported-hash-partitions-break-a-primary-key.py`, `imported-unlogged-sequence-repeats-numbers.py`

**How it showed.** `init --from` accepted partitions by the hash of an enum, and an unlogged sequence.

**Cause.** The refusals ran only on new objects.

**Fix.** Every imported index and partitioned table passes the very checks that `CREATE` runs (`schema/imported.rs`). The survey names the rest: unlogged sequences, other table access methods,
event triggers that fire on replicas, reserved names of triggers, a `subtype_diff` in SQL, aliases of the functions that we replace, settings that a group refuses, and invalid indexes.

**Test.** `operations::import::what_a_group_would_not_create_is_not_imported`.

**Cost.** Such a database must be changed before it is imported. `init` reads each table that has an index with a limit on its values.

**Independent attack.** The scripts pass. It found [more that was accepted](imported-foreign-table-is-written-twice.md), and [guards that an import lacked](imported-database-is-less-guarded.md).
A pending detach, a base backup with temporary objects, a `pg_wal` that is a link, a publication, large objects and a founder that is no superuser any more all held.
So did a standby, its backup, a promoted one, ICU, and nearly all of contrib with PostGIS. [Large segments of WAL](import-fails-on-large-wal-segments.md) did not.
