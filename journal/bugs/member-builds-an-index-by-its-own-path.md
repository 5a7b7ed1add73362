# A query missed a row in an index whose function needs the search path

**State:** open

**Scripts:** none. It is what remains of [key-depends-on-the-search-path](key-depends-on-the-search-path.md).

**How it shows.** An index's function means something else under the clients' `search_path` than under a member's, which is the table's schema and `public`. The first row for which that matters commits
just as a `CREATE INDEX CONCURRENTLY` begins, and the index is not unique. The statement finds that row and drops the index. But a member may have finished it first, and its queries miss the row until the drop.
If the statement is canceled before then, the index stays.

By reading, there is a second way. A plain `CREATE INDEX` builds by its author's path, as in PostgreSQL, and may find such rows. A member that later sets that index aside, and builds it again, does so by its own.
If that index is unique, the member can then take a duplicate.

**Cause.** Each member's worker builds such an index by itself and makes it valid, and knows no client's path.

**Tried.** The second reading of the table, which closes this for `CREATE UNIQUE INDEX CONCURRENTLY`, since only the log makes that index valid. For other indexes it comes too late, as the test shows.

**Not tried.** Taking those indexes through the log's steps too, or keeping the author's path with the index. Reading the table behind the fence would stop its sales for that long.

**Test.** `open::divergence::an_index_that_a_member_has_built_by_its_own_path_is_not_used`.

## What to avoid

Qualify the names and operators in an index's function, or give it a `SET search_path` clause.
