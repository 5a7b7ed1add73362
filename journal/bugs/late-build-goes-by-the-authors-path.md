# A member's late build can give a row another entry than the others have

**State:** open

**Scripts:** none. It is what remains of [member-builds-an-index-by-its-own-path](member-builds-an-index-by-its-own-path.md).

**Found by** an independent tester of the fix of [rows-that-were-not-compared](rows-that-were-not-compared.md).

**How it shows.** The predicate of a non-unique `CREATE INDEX CONCURRENTLY` calls a function that depends on the search path. A `SECURITY DEFINER` function with another path than the author's then writes a row,
which rightly gets no entry. A member that builds the index after that gives it one, so a query through that member finds a sold seat among the free ones. A unique index is built in the log's order, and is not affected.

A late build also follows changes to the author's schemas that [the check at its start](late-build-runs-a-strangers-code.md) does not see, such as a new type, a dropped function, or a function that is
created while it runs. So whoever can create in one of them may still get code run as the table's owner, in the sandbox. A tester showed that with a domain, and with a function that an `ALTER INDEX` had hidden; queries then missed a row.
That half came with the fix that keeps the author's path. Without it, every late build of a function that depends on the path could miss rows.

**Cause.** A first build takes every row without an entry for one that is older than the index, and computes it by the author's path as that is then.

**Tried.** `36a0d18` refused every schema in which a stranger can create, and spared keys that look no name up. It was undone: a stranger got past it by revoking its own right, a domain's constraint
escaped it, and ordinary indexes stayed invalid on all members but their origin. For the definer's row no fix was written. Comparing with the members' path does not help, since here that is the author's. Leaving the index invalid wherever a row is newer than it would fail ordinary builds on any busy table.

**Not tried.** Telling older rows from later ones by their transactions, which must outlast freezing and updates that need no entry.

**Test.** `open::divergence::a_late_build_adds_a_row_that_its_writers_path_had_left_out_of_the_index`.

## What to avoid

Give an index's function a `SET search_path` clause of schemas that you trust, or qualify its names and operators.
