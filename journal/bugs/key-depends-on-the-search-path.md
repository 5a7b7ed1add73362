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

**Limits.** Rows that a definer or a cascade has written are never shown to a schema that the caller can fill, so that schema is not compared. Nor are rows that commit between that reading of the table and the new index,
or those that a plain `CREATE INDEX` finds: it builds by its author's path, as PostgreSQL does.
