# After a power cut a member reads every active table before it votes

**State:** open

**Scripts:** none

**Found by** [the work on starts after a crash](../crash-start.md) (K40).

**How it showed.** By estimate, 8 to 27 minutes at 800 GB. After a cut on all, sales wait for that.

**Cause.** It looks for a page that is newer than the end of the WAL.

**Why it stays.** On a disk that has dropped flushed writes, that one page may be the only evidence, and the power cut has emptied the memory that otherwise rules it out. To serve first could answer wrongly. The one safe design that we know, a check of each page as it is read, is in that entry and was not built.
So a fix is not ruled out. Two cheaper ones do not help. To vote during the scan sells nothing after a cut on all, since a commit needs a majority whose databases are known to be sound.
To compare positions with the others shows nothing: PostgreSQL commits without flushing, so a sound database also comes back behind its log.

**Test.** `open::disks::a_start_after_a_power_cut_does_not_read_a_whole_table`.
