# A temporary object that uses a new permanent one fails the `COMMIT`

**State:** open

**Scripts:** none

**Found by** an independent test of the clients, with [the rows that were refused late](row-is-refused-at-its-commit.md).

**How it shows.** A transaction creates a type, and a temporary table with a column of it. Its `COMMIT` gets `0A000` at every try.

**Cause.** The type gets another OID when it commits, and the temporary table's catalog rows are kept as they are.

**Weighed, and not built.** A refusal at the statement would break the migrations that drop their staging table before they commit. A whole mend gives those catalog rows the new OIDs, also within stored expressions.
The rows would need it as well: an enum's values are OIDs, and an array or a composite carries that of its type. They could be rewritten only after the verdict, when no error may be raised.
To number the tentative type as its replay will, as an extension's script does, would cover neither an enum's values nor a function.

**A second reader** weighed two more ways, and found both worse than the error, which is the same at every try and so is met in development.
To drop the temporary object and commit would answer success with writes missing. To refuse at the statement unless it says `ON COMMIT DROP` would refuse a migration that drops its table by hand, which works today.

**Mended in part.** An object that the transaction had only altered was refused too, since its catalog row was new: a renamed type, a changed domain, a function after `CREATE OR REPLACE`.
It keeps its OID, so now only those that were created count. `clients::temporary::a_temporary_object_may_use_a_permanent_one_that_its_transaction_has_altered` tests that.

**Test.** `open::schema::a_temporary_table_of_a_new_type_fails_no_commit`.
