# A damaged backup was restored without a word

**State:** mended

**Scripts:** none; found by reading

**How it showed.** A backup in which a table had lost its end became a group.

**Cause.** `init --from` deleted `backup_manifest` unread.

**Fix.** It runs `pg_verifybackup` on its copy first, unless a server has run on that backup since.

**Test.** `operations::import::a_damaged_backup_is_not_restored`.

**Cost.** A restore reads the backup once more.

**Independent attack.** By reading, it holds for any backup that has its manifest. The test was run again. A source without one [had no checksums either](imported-database-is-less-guarded.md).
