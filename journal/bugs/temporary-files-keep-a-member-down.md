# A query's temporary files kept members down for good

**State:** mended

**Scripts:** `temporary-files-keep-members-down-for-good.py`, from the stress test of `de37ec2`.

**How it showed.** A report filled a disk with temporary files, a sale met the full disk, and PostgreSQL was ended at once. The report's client went on to the next member, and stopped that too.

**Cause.** The member waits for 64 MB of room before it starts PostgreSQL, which alone would have deleted those files.

**Fix.** After any failed attempt the member empties all that PostgreSQL would delete as it starts: spilled queries, spools, temporary tables, and the files of dynamic shared memory (`postgres/temporary_files.rs`).
The inventory no longer lists any of those.

**Rejected.**

- *Deleting them.* A temporary table lies among the others, so its directory would get a time after the last heartbeat, and the member would take that for a tool's work and fetch the database.
- *Starting PostgreSQL on the full disk.* The log is opened first, and may need room too.
- *A default `temp_file_limit`.* It counts for each process and not for temporary tables, and would refuse queries that fit.

**What stays.** The files of a table that an unfinished transaction had created are [deleted once PostgreSQL has started](crash-leaves-the-files-of-a-new-table.md). If they fill the disk, an operator must make room.

**Tests.** `faults::small_disks::a_member_that_restarts_frees_a_disk_that_a_querys_temporary_files_have_filled` and the one after it fill a real file system, where the user may mount one.
