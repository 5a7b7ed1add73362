# A concurrent build ran a stranger's function from `public`, which its author had left out

**State:** mended

**Scripts:** none.

**Found by** the author, while mending [late-build-goes-by-the-authors-path](late-build-goes-by-the-authors-path.md).

**How it showed.** Another role could create in `public`, so the author of a `CREATE INDEX CONCURRENTLY` had left that off its path. The role's `public.lower(varchar)` still ran on every row, as the table's owner and in the sandbox.

**Cause.** Members filled such an index with the table's schema and `public` on their path, and the statement first computed the keys under that path, to compare them with its own.

**Fix.** Both use those two schemas only as far as the author had them on its path (`author_path::members_part`).

**Test.** `rights::paths::a_concurrent_build_runs_nothing_from_a_schema_that_its_author_has_left_out`, which failed before. `a_concurrent_build_does_not_go_by_a_function_that_only_members_find`
now gets the right keys where it was refused, and is still refused if the author has both schemas in another order.

**Cost.** None.

**Limit.** Appliers still have both schemas on their path where they compute an entry themselves, as for an index that exposes OIDs.
