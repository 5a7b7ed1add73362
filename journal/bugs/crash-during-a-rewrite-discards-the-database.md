# After a crash during `CLUSTER` or `VACUUM FULL`, a sound database passed for a torn copy

**State:** mended

**How it showed.** The member said that its "WAL cannot be read past" some point, and fetched the database. If no member had another, as in a group of one or if all
crashed in the rewrite, sales waited for an operator.

**Cause.** As [with an index](crash-during-an-index-build-discards-the-database.md), PostgreSQL writes the new file without flushing its WAL first, and [the check for lost WAL](damaged-wal.md) found pages past the end.

**Fix.** The extension marks the new file on disk before its first page (`rewrites.rs`). After the last it flushes the WAL and removes the mark, all before the commit. The check
passes over marked files. So it excuses no file that recovery would use, and WAL that is lost after the rewrite still shows.

**Test.** `faults::damaged_databases`: `a_power_cut_after_a_table_was_clustered_…` and `a_power_cut_in_the_middle_of_a_rewrite_…` failed before.
`a_wal_that_has_lost_a_finished_rewrite_is_noticed` guards the other side.

**Cost.** Four small flushes for each table that is rewritten.

**Rejected.** Excusing every file whose transaction has no commit in the WAL. That commit may be the very thing that was lost, and it has emptied the old file.

**Independent attack.** Groups of three sold seats beside rewrites, truncations, drops and builds of every kind of index, while PostgreSQL, one member or all were killed, paused or wiped (48 times), and while their ext4 was
shut down without a flush (36 times). No member distrusted its database or its log, and no sale was lost. `SET TABLESPACE` writes past the buffers too, but a group has no second tablespace.
