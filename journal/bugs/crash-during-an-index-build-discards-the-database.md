# After a crash during `CREATE INDEX`, a sound database passed for a torn copy

**State:** mended

**Scripts:** none. The second fix for [a damaged WAL](damaged-wal.md), `41acdbe`, made it likely.

**How it showed.** A member that was killed while it built an index said that its "WAL cannot be read past" some point, and would not use its database. A group of one stayed down.
All members build an index at once, so a power cut on all could do that to any group.

**Cause.** Any page that was newer than the end of the WAL was taken for proof of lost WAL. But PostgreSQL writes a new B-tree, a sorted GiST index and the last page of
a hash index's new buckets past its buffers, without flushing their WAL first.

**Fix.** Pages of those three kinds of index prove nothing if the index's first page, which a build writes last, is blank or no older than they are. Neither does an unused page of a hash index.

**Test.** `a_power_cut_while_an_index_is_built_makes_no_copy`, which failed before. The three tests of a damaged WAL are unchanged.

**Cost.** WAL that a disk loses after the last note goes unnoticed if only such an index was written from it, with its first page.

**Sibling.** [`CLUSTER` and `VACUUM FULL`](crash-during-a-rewrite-discards-the-database.md) write tables in the same way.

**Independent attack.** It held under [kills and power cuts](crash-during-a-rewrite-discards-the-database.md) during builds of B-tree, hash, GiST, SP-GiST, GIN and BRIN indexes, and `REINDEX CONCURRENTLY`.
