# A sale got `40001` for a migration that had ended before its transaction began

**State:** mended

**Scripts:** none. It came with the fix of [this bug](sale-planned-before-a-migration.md).

**How it showed.** A table was altered while a backend was idle. A transaction there prepared an insert, and some unrelated table was created before it was executed. The insert got `40001`.

**Cause.** A plan that may have missed news was dated from the end of its backend's last transaction, however long ago that was.

**Fix.** That date moves up with each statement, `BEGIN` included, until the transaction hears its first news of the catalog (`renames::refresh`).

**Test.** `transactions::snapshots::a_backend_that_was_idle_does_not_lose_to_a_migration_from_before_its_transaction`. It failed before.

**Cost.** None. A statement outside a block that hears news before it starts still goes by the old date, and is run again if it loses.
