# A failed flush left a hole in the archive

**State:** mended

**Scripts:** `failed-flush-leaves-a-hole-in-the-archive.py` (K291)

**Found by** an independent test of disks.

**How it showed.** A member's disk refused writes for a moment. Status then said that all was archived, and a restore failed with "recovery ended before configured recovery target was reached".

**Cause.** Linux keeps the pages of a failed flush in its cache. PostgreSQL recovered from those, the segment was dropped from the cache, and pgBackRest sent what the disk had.

**Fix.** The archiver reads each segment once, checks every page's header and every record's checksum and link, and pushes those very bytes from memory. At damage it begins a new stanza with a full backup. Checking the file and then pushing it would have kept the race.

**Test.** `operations::archive_ends::a_segment_with_a_hole_is_not_archived_and_a_new_stanza_begins` makes the hole before the segment is closed. The unit tests of `postgres/wal_chain.rs` lose each block in turn.

**Cost.** A checksum over all WAL, and up to 80 MB of memory while it is pushed. Moments between the hole and the end of the new backup can be restored only from another member's stanza.
