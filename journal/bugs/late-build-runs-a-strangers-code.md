# A member's late build ran a stranger's function as the table's owner

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [rows-that-were-not-compared](rows-that-were-not-compared.md).

**How it showed.** The author of a `CREATE INDEX CONCURRENTLY` had a schema on its path that another role could fill. After the statement had returned, that role created `lower(varchar)` there.
A member that had been stopped then built the index with that function, and its queries missed a row.

**Cause.** The member looked names up in [the author's schemas](member-builds-an-index-by-its-own-path.md) as they were by then.

**Fix.** A member does not start such a build if those schemas have since got an operator, or a function with another's name, whose owner lacks the rights of the table's.
That check has since gone: [no worker builds such an index](late-build-goes-by-the-authors-path.md) any more, so the cost and the limit below are history.

**Test.** `rights::paths::a_worker_runs_nothing_that_a_stranger_has_added_to_the_authors_path` has its case.

**Cost.** The index then stays invalid on that member until a client runs `REINDEX` through it, even if the new function is harmless. Its log says so.

**Limit.** Other changes to those schemas, and a function that is created while the build runs, [are not noticed](late-build-goes-by-the-authors-path.md).

**Independent attack.** A stranger's function was no longer called if it was created, renamed into place, made in a savepoint or frozen. But a domain gets past the check, and so does a function once the owner has run `ALTER INDEX ... SET STATISTICS`.
Both are in [the later entry](late-build-goes-by-the-authors-path.md). An index also stays invalid needlessly if its function has a `SET search_path` clause or a `RETURN` body, or after a mere `GRANT` on another role's older overload.
