# The rebuild for a new field ran a stranger's code, and took rows out of an index

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [member-builds-an-index-by-its-own-path](member-builds-an-index-by-its-own-path.md).

**How it showed.** One transaction added a field to a type, and wrote a table whose index holds that type and calls a user's function.

1. A role with only `INSERT` put a function in a schema that the index's author had had on its path. It ran as the table's owner, and its error told the role another's row. That fix had brought this.
2. A row that a definer had written, or one under an imported index, left a unique index. Its seat was sold again.
3. Under an index that a restore had created with an empty path, the transaction failed with `42883`. That fix had brought this too.

**Cause.** The index is built again before such a write (`schema/widened.rs`). The replay first computed all rows under the author's path and the members'. Neither need be the one that gave a row its key.

**Fix.** The write is refused with `0A000`, and no function is called. The trial refuses it too, since the statement that writes may itself add the field.
PostgreSQL's users rarely send this: it takes a composite value and a user's function in one index, and both steps in one transaction.

**Test.** The three in `rights::paths` that begin with `a_new_field`. Each failed before. The oldest had expected the write to commit where both paths agree, and now expects the refusal, and that two transactions succeed.

**Cost.** That refusal. The field must be committed first.

**Independent attack.** The finder's three scripts now pass. On three members, a new field and a write in one transaction still commit if the index that holds the type calls no function, and so do `ADD COLUMN` and a backfill under an index on a function of the whole row (one member). The changed test is as strict, given that the write is now refused on purpose.
