# WAL that a disk lost after flushing it could go unnoticed

**State:** mended

**Scripts:** none.

**How it showed.** A disk lost the end of the WAL and [the notes of those flushes](damaged-wal.md), and kept a later write. If that was to `pg_xact`, a transaction counted as
committed, though only a part of it was replayed. It could also be a page of an index or of a visibility map, or a file that had become shorter.

**Cause.** The member looked only for pages of tables that were newer than the WAL's end.

**Fix.** It now looks at each kind of write that PostgreSQL makes only after a flush of the WAL.

- **The status of a transaction.** One that has no end in the WAL must not be committed in `pg_xact`. The WAL shows those that wrote rows since the checkpoint, and the checkpoint's list of
  running transactions names the older ones. That list could also name one that had just committed. So a checkpoint now waits for commits that are under way (`checkpoints.rs` in the extension).
- **A page of an index.** One that looks as if it had just been built is no longer excused for that alone. Its file is marked, and after recovery the catalog must not have it in use.
- **A page of a visibility map** counts as one of a table does.
- **A file that has shrunk.** After each checkpoint the member notes a late page of each file which that checkpoint has flushed (`extents.rs`). If the page is gone or older, and the WAL has no
  truncation, the file is marked in the same way.

**Test.** `faults::damaged_databases`. These failed before: `a_lost_commit_of_a_transaction_from_before_the_checkpoints_segment_…`, which was the open test and has the same steps,
the two of `a_wal_that_ends_before_…`, `a_wal_that_has_lost_a_truncation_…` and `a_wal_that_has_lost_the_commit_which_emptied_a_file_…`. Against false alarms there are the tests `a_power_cut_after_…`.
No test forces a checkpoint into the moment for which it now waits. Groups of three sold seats beside vacuums, rewrites, truncations, builds and
checkpoints, while members were killed, stopped or paused (54 times) and their ext4 was shut down without a flush (102 times). None distrusted its database.

**Cost.** A flag in each commit. After each checkpoint, a few page headers of each file are read, and one small file, `extents`, is flushed. After a crash, at most one query of the catalog.

**Limits.** A shorter file shows only if the disk has kept the note of the last checkpoint, and the noted page is among those that are gone. [That is open](disk-drops-the-evidence.md). At first only 16,384 files were noted (K80). Now all are, at the cost of reading a page header of each after every checkpoint: `every_file_is_noted_however_many_there_are`.
No local check can be whole against a disk that drops any flushed write it likes, since it may drop the evidence too. PostgreSQL clears our flag in a commit that empties a temporary table.
If that backend stood still for a whole checkpoint, just after its commit, a crash in the next seconds would cost that member a needless transfer.

**Rejected.** Letting the log or the peers remember how far the WAL is flushed. Any such note trails the flush, and the write that is kept may come in between.

**Independent attack.** This was of the first fix, which followed only the rows in the WAL. No false alarm came under [kills and power cuts](crash-during-a-rewrite-discards-the-database.md). The reading began at the checkpoint, though the rest of its segment is always
kept. It now begins there: `a_wal_that_has_lost_the_commit_of_a_transaction_from_before_the_checkpoint_is_noticed`.

**Second attack.** No false alarm came in [the runs against the tripwires](file-written-while-postgres-runs.md), which also removed `extents` and put back an older one. Its draft [made `rsync` fail](draft-vanishes-under-rsync.md).
The test that was open has the same steps, and now demands that the member does not serve, which is stricter.
