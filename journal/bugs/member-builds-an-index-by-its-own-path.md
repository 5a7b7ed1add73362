# A query missed a row in an index whose function needs the search path

**State:** mended

**Scripts:** none. It is what remained of [key-depends-on-the-search-path](key-depends-on-the-search-path.md).

**Found by** an independent tester of that fix.

**How it showed.** An index's function meant something else under the clients' `search_path` than under a member's, which is the table's schema and `public`. There were two ways.

1. The first row for which that matters committed just as a `CREATE INDEX CONCURRENTLY` began. A member finished the index before the statement found that row, and its queries missed the row.
   So did those of a member that was away during a rewrite, and left the build to its worker.
2. A plain `CREATE INDEX` built by its author's path, as in PostgreSQL. A member that set the index aside built it again by its own, and then sold a seat twice.
   A transaction that added a field to a type which the index holds had every member do so.

**Cause.** A member built such an index by itself, and knew no client's path.

**Fix.** The replay keeps the schemas of the author's path with each index that calls a user's function (`table/author_path.rs`).

- A first build goes by that path, as PostgreSQL's would.
- An index that was set aside has older rows, whose keys are the author's, and later ones, whose keys are their writers'. So the member computes all keys under both paths, and leaves the index invalid if they differ.
- The rebuild for a new field [is refused](new-field-rebuilds-by-another-path.md).
- A build no longer uses expressions that its backend inlined earlier, under another path.

The first two points [have since been replaced](late-build-goes-by-the-authors-path.md): a worker builds no index that looks names up, and the cost below has changed with that.

**Test.** In `rights::paths`: `no_member_builds_a_concurrent_index_before_its_keys_are_compared`, `a_member_that_missed_a_rewrite_builds_its_indexes_by_the_path_that_the_others_did`,
`an_index_that_was_set_aside_comes_back_by_itself_only_if_it_looks_no_name_up` and `a_new_field_does_not_have_an_index_rebuilt_by_the_members_path`.

**Cost.** Before a member builds such an index again, it reads the table twice more, unless the author's path was just the members'. If the keys differ, the function fails under either path,
or no path was kept, the index stays invalid there until a client runs `REINDEX` through that member, whose log says so. If it is unique, that member takes no rows for the table until then.
No path is kept for an index that was imported, or made by an earlier build. The path shows in `pg_attribute.attfdwoptions` of the index.

**Tried and failed.** A second reading of the table closed the first way only for `CREATE UNIQUE INDEX CONCURRENTLY`. Building by the author's path alone was rejected: a restore creates its indexes with an empty path,
which is not the one that later rows were written with.

**Limit.** A client's `REINDEX` goes by that client's path, as in PostgreSQL, and does not change the one that is kept.

**Independent attack.** On real groups, some 35 schema changes on such indexes (partitions, `LIKE`, concurrent builds, `REINDEX`, rewrites, dropped and renamed schemas), a member that was stopped during a rewrite,
a joiner, and the older build's data directories and backup gave no wrong answer. An index that was still being built at the upgrade stayed invalid, since it has no author's path.
It found [new-field-rebuilds-by-another-path](new-field-rebuilds-by-another-path.md), [rows-that-were-not-compared](rows-that-were-not-compared.md),
[load-keeps-memory-for-each-row](load-keeps-memory-for-each-row.md) and [worker-ends-at-a-refusal](worker-ends-at-a-refusal.md). All are mended.
