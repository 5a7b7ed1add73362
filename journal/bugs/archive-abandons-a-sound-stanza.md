# The archive abandoned a sound stanza if a backup's WAL still waited

**State:** mended

**Scripts:** `archive-abandons-its-stanza-if-a-backups-wal-still-waits.py`

**Found by** an independent test of the operator's tools.

**How it showed.** A push failed, or the member restarted, between the end of a backup and the archiving of its last segment. The member began a new stanza, and no moment from there to the end of a new full backup could be restored.

**Cause.** A backup that ended beyond the stanza's WAL was taken for one of a future that an old disk had undone. Every backup is so until its WAL has been pushed.

**Fix.** The archiver looks in its own WAL for the record with which that backup ended.

**Test.** `operations::archive_ends::a_stanza_is_continued_though_the_wal_of_its_last_backup_still_waits`.

**Cost.** None.

**Rejected.** Noting each backup beside the database. A note after the backup can be lost in a crash, and one before it can be in a snapshot.
