# `VACUUM FULL pg_class` beside a schema change stalled its member

**State:** mended

**Scripts:** none. It showed once [the damage](canceled-rewrite-damages-a-catalog.md) was out of the way, and at `ed69019` too.

**How it showed.** The member applied nothing and became `lagging`, until the statement's client gave up.

**Cause.** The statement waited for a trial that had used the catalog, and kept all others from it meanwhile. The trial waited for an applier, and that for the catalog. The member rolls back
whoever is in an applier's way, but its look for them needs the catalog too.

**Fix.** A statement that rebuilds a catalog runs under a `lock_timeout` of at most 5 s (`schema/catalog_rebuilds.rs`).

**Test.** `transactions::cancels::a_rebuild_of_a_catalog_does_not_keep_it_locked_while_it_waits`, which got no answer before.

**Tried.** A timeout only within the build of the index did not help: the statement already waits for the catalog's own lock.

**Cost.** The member can still stall for those 5 s. `VACUUM FULL` or `REINDEX` of the whole database gets `55P03` if it waits that long for any table, where PostgreSQL would wait on.

**Independent attack.** Two faults, both mended. `REINDEX SCHEMA pg_catalog` had no limit, and is now a case of the test. And `REINDEX DATABASE CONCURRENTLY`, which passes over the catalogs, had one, so any
transaction of over 5 s failed it (`a_concurrent_reindex_of_the_database_waits_as_long_as_its_client_allows`, which failed before).
Beside unceasing schema changes, `vacuumdb --full` and `reindexdb --system` mostly ended in `40001` or `55P03`. Their member was once `lagging` for a moment and came back by itself, and one schema change
through another member failed, as its trial deadlocked with them. Sales through the member without such statements got no error.
