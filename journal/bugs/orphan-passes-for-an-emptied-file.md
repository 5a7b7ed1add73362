# After a crash, a member took its own deletion of a file for a tool's, and discarded its database

**State:** mended

**Found by:** a whole run of the tests on PostgreSQL 18 on an overloaded machine. Nothing in the cause is particular to 18.

**How it showed.** After a crash the member stopped with `"base/5/16408" was put back while PostgreSQL ran`, and asked for a copy of the database. A group of one waited for an operator.

**Cause.** The crash had lost the WAL of a `CREATE TABLE`, and left its files as orphans. The member began to watch all files as soon as PostgreSQL had recovered, and deleted the orphans a moment later.
The replay of that commit gave the table the same file again. So a file that the catalog names had been emptied, and the WAL had no truncation of it.

**Fix.** The watch begins once the orphans are gone. PostgreSQL has no clients before that.

**Rejected.** To excuse every file that the WAL shows as created since the last checkpoint would also excuse a tool that empties a new table.

**Test.** None forces that order. Without the fix, `faults::voiding::a_commit_that_crashes_postgres_only_after_it_was_acknowledged_waits_for_an_order` failed in 7 of 14 runs under load.
