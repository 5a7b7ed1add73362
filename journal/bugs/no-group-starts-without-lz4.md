# No group started on a PostgreSQL that was built without LZ4

**State:** mended

**Scripts:** `no-group-starts-on-postgresql-16.py` (K334)

**Found by** an independent test of the operator's tools.

**How it showed.** With conda-forge's PostgreSQL 16, which `make PG=16` installs, every member stopped at its first migration.

**Cause.** `10-feed.sql` said `COMPRESSION lz4`. The suite ran on 15 and 18, and only compiled 16 and 17.

**Fix.** The script sets that column's compression only where `default_toast_compression` offers LZ4. The result is the same as before wherever it used to work.

**Test.** `versions::choice::a_group_starts_sells_and_feeds_a_slot`, which `make test` now runs on all four versions.

**Cost.** Three more builds of the extension in `make test`. Without LZ4 the feed is compressed by pglz.
