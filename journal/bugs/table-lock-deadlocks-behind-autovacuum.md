# A table lock or a schema change got `40P01` behind autovacuum

**State:** mended

**Scripts:** none.

**Found by** `tools::verify::constraints_locks_schema_changes_and_a_restore_hold_under_faults`, which failed once in a whole run at `ebcbdf90`.

**How it showed.** Two migrations that could not deadlock got `40P01` after 0.7 and 0.8 s, with an empty detail. It takes no fault: a lone `LOCK TABLE` got the same whenever autovacuum kept its table on that member for that long.

**Cause.** The deputy took everybody who waited in PostgreSQL for one of its tables to be waiting for itself. So it did with the lock's owner, who had borrowed the deputy's lock, and waited only for autovacuum.
That one's stand-in then waited for the table's holder in the group, which was the same transaction. The next probe found that cycle, before the second after which PostgreSQL cancels autovacuum.

**Fix.** One who has borrowed the deputy's lock on a table gets no stand-in for its wait there. PostgreSQL's own edges still say whom it waits for.

**Options and wrong guesses.** Both errors came during faults, so we first suspected a new lock manager, and then two migrators on one member. Twenty runs of `verify`, with about 5,000 schema changes, never showed it.
The empty detail said that the victim was a stand-in, and reading did the rest. The first run's logs were not kept, so that autovacuum was the holder there is an inference. No test had ever put it in a lock's way.
To know the owner by its process id would be wrong: a job keeps its locks while its backend serves another client.

**Test.** `ddl::autovacuum::a_table_lock_or_a_schema_change_gets_past_autovacuum`. Without the fix it gets the same error.

**Independent attack.** The table then stayed closed on all members behind a vacuum against wraparound, or a long concurrent build, on the owner's member. So the deputy now cancels background processes that a borrower waits for.
The test is `a_table_is_not_kept_closed_for_a_vacuum_that_postgresql_lets_go_on`.

**Cost.** Frequent table locks can keep such a vacuum from finishing on their member, as jobs already could.
