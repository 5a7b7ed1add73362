# A row that is written during a concurrent build can get an entry on some members only

**State:** mended

**Scripts:** none. It is what remains of [late-build-goes-by-the-authors-path](late-build-goes-by-the-authors-path.md).

**Found by** the author, while mending that.

**How it shows.** The predicate of a `CREATE INDEX CONCURRENTLY` calls a function whose result depends on the search path. While the statement runs, a writer with another path than the author's, such as a `SECURITY DEFINER` function,
writes a row that its own path leaves out and the author's does not. Members that read the table after that give it an entry, and the others do not. A query by the writer's path then finds the row through some members only.

**Cause.** A build takes every row without an entry for one that is older than the index. So does PostgreSQL's, which adds such a row or not, depending on when it was written. Each member reads the table at a moment of its own.

**Tried.** Filling the index by a step of the log has narrowed this to the statement's duration, and the statement is refused if the row's key differs between its author's path and the members'.
These were thought through and not written. Comparing each new row under the members' path would run code from `public` with the rights of a writer who has left that out. Refusing writers by their path alone would stop
harmless sales for as long as the build takes. Telling older rows from later ones by their transactions fails for updates that need no entry.

**Fix.** [An index's function has one search path](../keys-and-names.md), whoever calls it. So a writer and a build agree on each row.

**Test.** `rights::paths::a_row_that_is_written_during_a_concurrent_build_has_the_same_entry_on_every_member`.
