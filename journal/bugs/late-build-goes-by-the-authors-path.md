# A member's late build gave a row another entry than the others had, and ran a stranger's code

**State:** mended

**Scripts:** none. It is what remained of [member-builds-an-index-by-its-own-path](member-builds-an-index-by-its-own-path.md).

**Found by** an independent tester of the fix of [rows-that-were-not-compared](rows-that-were-not-compared.md).

**How it showed.** The predicate of a non-unique `CREATE INDEX CONCURRENTLY` called a function that depends on the search path. After the statement had returned, a `SECURITY DEFINER` function with another path wrote a row,
which rightly got no entry. A member that built the index after that gave it one, so a query through that member found a sold seat among the free ones.

A late build also followed changes to the author's schemas that [the check at its start](late-build-runs-a-strangers-code.md) did not see, such as a new domain. So whoever could create in one of them
got code run as the table's owner, in the sandbox, and queries then missed a row. That half came with the fix that keeps the author's path.

**Cause.** A member's worker looked names up at a time of its own choosing, long after the statement. Nothing told it what they had meant to the author, or to the writer of a row.

**Fix.** No worker builds an index that may look a name up by its builder's path (`lookups::build_may_follow_path`). A cast to a domain counts, since its constraints may.

- `CREATE INDEX CONCURRENTLY` fills such an index by a step of the log, as it does a unique one. So every member computes the keys while the statement lasts, or at that position.
  A partial index, unique or not, has its keys compared once more afterwards.
- A replay that had to leave indexes empty [fills them before it ends](replayed-index-is-left-to-the-worker.md), by its statement's path.
- If a member still has one invalid, it waits for a client's `REINDEX`.
- A worker builds any other index on a user's function with only `pg_catalog` on its path. Should it look a name up after all, it finds nobody's code.

**Test.** In `rights::paths`: `a_member_that_comes_late_adds_no_row_that_its_writer_left_out_of_an_index`, `a_member_that_comes_late_runs_nothing_that_a_stranger_has_added_to_the_authors_path`,
`a_worker_runs_nothing_that_a_stranger_has_added_to_the_authors_path`, `no_member_builds_a_concurrent_index_before_its_keys_are_compared` and
`an_index_that_was_set_aside_comes_back_by_itself_only_if_it_looks_no_name_up`. Each failed before. The last three replace tests that expected a worker to build such an index.
Four tests of the worker now give their function a `SET search_path` clause, so that the worker still builds it.

**Cost.** It falls on indexes that call a function in PL/pgSQL, or in SQL with a string for its body, without a `SET search_path` clause that lacks `"$user"`; on those that call a user's function with default arguments; and on casts to domains.

- The statement waits for every member that is in service, and its own member computes the keys once more. A member that was away fills the index before it applies later commits.
- After a cancel or an error the index stays invalid on all members, as in PostgreSQL. `REINDEX INDEX` resumes it, and a wider `REINDEX` is refused until then.
- A member that has set one aside needs a `REINDEX` through that member. If the index is unique, it takes no rows for the table until then. So does a member that was still building one when it was upgraded.

**Tried and failed.** `36a0d18` refused a late build if a stranger could create in one of the author's schemas. It was undone: a stranger got past it by revoking its own right, a domain's constraint
escaped it, and ordinary indexes stayed invalid on all members but their origin.

**Limit.** A row that is written [while the statement runs](row-written-during-a-concurrent-build.md) can still get an entry on some members only.

**Independent attack.** 45 mixtures of index and path, 12 sequences after a failed build and about 20 builds under load and faults gave no wrong answer, and no members that differed. A rival `TRUNCATE` or rewrite can now give the builder `55000`. The tester also found [a crash](concurrent-build-crashes-its-member.md) that was older.
