# An import or a restore lost rows that its source had

**State:** mended

**Scripts:** `import-takes-a-tar-backups-tablespace.py`, `import-of-a-standby-drops-sales-after-a-failover.py`, `restore-takes-a-backup-without-its-label.py`

**Found by** an independent test of the operator's tools.

**How it showed.** On an unpacked tar backup, the founder wrote into the source's tablespace, and no other member got those tables. A standby that had just followed a failover came without the later sales. A backup without its `backup_label` was restored torn.

**Cause.** Only `pg_tblspc` was looked at, and not `tablespace_map`. A standby was recovered as after a crash, which keeps to one timeline. A `backup_label.old` made a backup pass for a server that was shut down.

**Fix.** The map is refused, and so is a table whose tablespace is gone. A standby is recovered as from an archive, to its latest timeline. Any other source needs a label, or a control file which says that it was shut down. That also refuses a hot copy without its `postmaster.pid`.

**Options.** We first checked the manifest of every source that was not shut down. That refused a sound standby, which keeps the manifest of the backup that it began as.

**Test.** In `operations::import_settings`: `a_copy_with_a_map_of_tablespaces_is_refused`, `a_standby_is_imported_with_the_commits_that_followed_a_failover` and `a_backup_without_its_label_is_not_restored`.

**Cost.** A primary that was stopped in the immediate mode must be started and shut down first. A group that an earlier build founded on such a tablespace is not mended: dump it through its founder.
