# A member's late build ran a stranger's function as the table's owner

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [rows-that-were-not-compared](rows-that-were-not-compared.md).

**How it showed.** The author of a `CREATE INDEX CONCURRENTLY` had a schema on its path that another role could fill. After the statement had returned, that role created `lower(varchar)` there.
A member that had been stopped then built the index with that function, and its queries missed a row.

**Cause.** The member looked names up in [the author's schemas](member-builds-an-index-by-its-own-path.md) as they were by then.

**Fix.** A member does not start such a build if those schemas have since got an operator, or a function with another's name, whose owner lacks the rights of the table's (`author_path::has_newcomer`).

That was not enough: a tester got past it with a domain, and with `ALTER INDEX`. So a member now also starts no such build if a stranger can create in one of the author's schemas at all, other than `public` and the table's, which
are on a member's own path (`is_open_to_strangers`). An index whose keys look no name up is built by the member's own path, and meets neither check.

**Test.** `rights::paths::a_late_build_calls_no_function_that_a_stranger_has_added_to_the_authors_path`, which failed before, and `a_late_build_trusts_no_schema_of_a_strangers_…`, which failed with the first fix alone. The first now has its stranger in `public`, since any other schema is refused outright.

**Cost.** The index then stays invalid on that member until a client runs `REINDEX` through it, even if the stranger has done no harm. Its log says so.

**Limit.** If strangers can create in `public` or the table's schema, or could in another until lately, their other changes there, and a function that is created while the build runs, [are not noticed](late-build-goes-by-the-authors-path.md).

**Independent attack.** On real groups with a stopped or busy member, a stranger's `lower(varchar)` (created, renamed into place, made in a savepoint, or frozen) was no longer called, and overloads or extensions added by the owner, a member of its role or a superuser left no index invalid. But an `ALTER INDEX ... SET STATISTICS` on the first column before the late build hides the stranger's function, which then runs; and an index also stays invalid, needlessly, if its function has a `SET search_path` clause or a `RETURN` body, or after a mere `GRANT` on or replacement of another role's older overload.
The second part of the fix came of that, and the tester's scripts pass with it.
