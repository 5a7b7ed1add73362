# A seat was sold twice under an index whose function needs the search path

**State:** mended

**Scripts:** none. It was found beside [another-clients-function-in-a-key](another-clients-function-in-a-key.md).

**How it showed.** All clients had one `search_path`, with `citext` in a schema of its own. An index's function compared two such values. The same row could be inserted any number of times past a unique index, and lookups found none.
So it was whenever a schema on the path hid a function of `public`.

**Cause.** PostgreSQL checks and looks up a key by the session's path. The entry that is stored is [computed by another](insert-only-role-becomes-superuser.md), on which `=` meant that of `text`.

**Fix.** If the two paths have other schemas, the keys are computed under each, and a difference is refused with `0A000` (`table/two_paths.rs`). That is done for the rows that a transaction writes, for those that a schema change sends again,
and for a table's rows before `CREATE INDEX CONCURRENTLY`. Few will meet it: a name that is simply missing from the shorter path was an error already.

**Test.** `rights::functions::a_row_whose_key_depends_on_the_search_path_is_not_stored_under_another`.

**Cost.** That refusal, which a `SET search_path` clause on the function ends. With a longer path, such an index's function is called twice more for each row, and `CREATE INDEX CONCURRENTLY` first reads the table twice.

**Independent attack.** Three kinds of row were not compared, and got into an index under the wrong key or not at all. Each has a test in `rights::paths`, which failed before.

- Those of a definer or a cascade, if its path has a schema that the caller can fill or that a third role owns. They are now compared as they are written, and only if PostgreSQL is about to call the function with that role and path anyway.
  Such a row costs two more calls, each of which compiles a PL/pgSQL function anew. That was not measured.
- Those that committed between the reading of the table and a concurrent index. The table is now read again once the index exists. After a difference a unique index stays invalid, and another is dropped.
- All older rows, if the client's path lacked the table's schema or `public`. Members have both, and their path is now compared too.

So a concurrent build on a user's function first reads the table up to four times, or six with three paths, unless the client's path is just the members'. [What remained](member-builds-an-index-by-its-own-path.md) is mended.
Indexes on `citext`, `pg_trgm`, `unaccent`, `cube`, `hstore` and `ltree` in a schema of their own were not refused, with or without a definer: `ordinary_uses_of_extensions_in_a_schema_of_their_own_are_not_refused`. PostGIS was not tried.

**Second independent attack,** on the mended code. It found four more ways, each with a test in `rights::paths` that failed before.

- *A client's own row was not compared if a definer wrote the table after it* in that transaction, and the client could fill a schema of its path. The commit must leave that schema out. The row was stored under the wrong key.
  Such a client's rows are now compared as they are written.
- *A definer's update of another column took an older row out of a unique index, and its seat was sold twice.* PostgreSQL needed no entry, so nothing was compared, but the applier needed one.
  That row is now compared under those of the definer's schemas by which [the index was built](member-builds-an-index-by-its-own-path.md).
  So whoever can create in a schema on an index's author's path must be trusted by a definer that has it too, as for `public`. Any update that needs an entry showed them the row already.
- *`CREATE UNIQUE INDEX CONCURRENTLY` took `"$user"` for its author,* where PostgreSQL builds as the table's owner. Both are now compared.
- *A transaction that wrote one table under more than eight paths had only the last eight compared.* The further ones are now compared as it writes.

That costs two more calls for each row of a client which has a further schema on its path that it can fill, or that a role other than a superuser or the table's owner owns. Inserting 20,000 such rows took 2.1 s in a debug build, and 0.75 s in the release build before.
Comparing under the author's schemas at the commit was tried and dropped: a caller's function would have run with the rights of a definer that had pinned its path. `the_authors_path_shows_a_caller_no_row_of_a_definer_that_has_its_own` guards that.

A third attack found [more such rows](rows-that-were-not-compared.md). The limit of eight paths has gone, and rows are now compared [in batches](load-keeps-memory-for-each-row.md), not each as it is written.
It reproduced all three gaps that had been seen by reading, each with a control and against plain PostgreSQL. `COPY`, upserts, `MERGE` and updates were not refused falsely.
