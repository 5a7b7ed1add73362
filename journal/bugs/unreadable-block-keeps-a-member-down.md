# One unreadable block of the log or the database kept a member down

**State:** mended

**Scripts:** `unreadable-block-keeps-a-member-down.py` (K333).

**Found by** an independent test of storage.

**How it showed.** After a thin volume had refused writes, the kernel could not read those blocks. The member stayed `stopped`, also after a restart.

**Cause.** The log repaired only what it could read.

**Fix.** A block that fails twice, on a volume that stores and returns another block in between, is read as zeros (`logstore/src/bad_blocks.rs`). The checksums and the receipt then tell a write that never succeeded from lost data.

**Test.** `faults::failing_disks::a_member_fetches_the_part_of_its_log_that_lies_in_a_bad_block`. `a_log_that_cannot_be_read_at_all_for_a_while_is_not_given_up` guards the other side.

**Cost.** A flush for each bad block that is read.

**Rejected.** To set the segment aside at any read error would give up commits if all members' volumes failed for a moment.

**PostgreSQL's files** had the same fault, since the member reads the WAL and the tables after a crash. A block that fails twice there, by the same test of the volume, makes the database count as a torn copy (`member/src/storage/bad_blocks.rs`).
Zeros would not do: they pass for the end of the WAL, or for a new page. It costs a copy of the pages that differ. The tests are `a_member_fetches_the_database_if_its_wal_has_a_bad_block_after_a_crash` and its twin for a table.

**Independent attack,** by reading: the log's small files have no checksums, so only segments are read this way now. The script could not finish here, since ext4 turned read-only at its ninth failure.

**Independent attack.** A read error of 1.5 s on all members passed for a bad block, and kept a group down that 0.2.0 brought back (`passing-read-error-condemns-the-database.py`). A read is now tried ten times, a second apart.
After a longer spell on all members, one must still be restarted. The test is `a_read_that_fails_a_few_times_shows_no_bad_block`.
