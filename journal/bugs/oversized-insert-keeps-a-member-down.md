# One insert that was larger than the free disk kept its member down

**State:** mended

**Scripts:** `one-oversized-insert-keeps-members-down-for-good.py` (K195).

**Found by** an independent test of faults under load.

**How it showed.** The insert got `53100`, PostgreSQL crashed on its WAL, and the member stayed `stopped`. The client's retry stopped the next member.

**Cause.** The aborted rows held the room. Only PostgreSQL can vacuum them, and the member does not start it with under 64 MB free.

**Fix.** A client's backend looks at the disk after each megabyte that it writes (`capture/disk_reserve.rs`). From its second look, a transaction gets `53100` if less is free than 96 MB and the WAL that its vacuum will need. PostgreSQL stays up, and autovacuum frees the room.

**Rejected.** A ballast file, which leaves the crash, and so fails every other client of that member. A watcher in the member, which a fast writer outruns. A check in the spool, which is written only as the statement ends. Our first version also kept room for the vacuum of a temporary table, which needs none, and so refused one that fitted. An existing test caught that.

**Test.** `faults::small_disks::an_insert_that_is_larger_than_the_disk_fails_and_leaves_its_member_in_service`.

**Cost.** One `statvfs` for each megabyte. A large write needs 96 MB to spare, and its own size again up to `max_wal_size`. Index builds, `CLUSTER`, temporary files and the workers of jobs are not checked, and can still fill a disk.
