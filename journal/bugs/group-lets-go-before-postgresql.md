# The group lets go of a table before PostgreSQL does

**State:** mended

**Found by:** `ddl::online::a_reindex_of_many_tables_does_not_lose_to_another_members_writer`, which failed about once in 240 runs.

**How it showed.** `REINDEX SCHEMA` got `40001`, "needed this transaction's lock". So could a transaction just after it had rolled a `LOCK TABLE` back to a savepoint.

**Cause.** The group's locks and the fence were released in the callback for a commit or a rollback. PostgreSQL releases its own locks a little later. If the backend lost its processor in between,
another member's waiting writer committed, and the applier here found the table locked. It had the backend rolled back, and by then that was in the rest of its statement or transaction.

**Fix.** Both releases are sent once PostgreSQL has released its locks.

**Test.** `ddl::lock_scope::a_rollback_lets_no_other_members_writer_in_before_its_own_lock_has_gone` widens the gap with 5,000 cached plans. It failed 4 runs of 4 before.
The first test passed 200 runs on the old build, so that this was its cause rests on reading.
