# `init --from` said that a sound server may not be whole

**State:** mended

**Scripts:** `init-calls-a-sound-server-cut-short.py`.

**Found by** an independent test of the operator's tools. It came with [the check of a plain server's files](import-takes-a-short-copy-of-a-server.md), and 0.2.0 does not have it.

**How it showed.** A load job had run `TRUNCATE`, `INSERT`, `ANALYZE` and `TRUNCATE` in one transaction. The import refused, and named only the first such table, so `accept-copy` would have hidden real damage too.

**Cause.** `relpages` was taken for the least length of a file. But the second `TRUNCATE` works in place and keeps it, and on 18 a dump's statistics bring another server's.

**Fix.** A table that is shorter than `relpages` is whole if it has exactly the rows that the server's cumulative statistics have counted, which do follow a `TRUNCATE`. A doubt names every relation, and says that `ANALYZE` on the original server ends a false one.

**Test.** `operations::incomplete_copies::a_plain_server_is_not_doubted_for_statistics_that_outlast_a_truncate`. Statistics restored on 18 were not tried.

**Cost.** An import reads each such table once.

**Limit.** A sound relation is still doubted, until it is analyzed, if those counts were lost since, as by a crash, or if it is an index with restored statistics.
