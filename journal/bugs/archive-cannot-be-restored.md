# An archive that takes backups cannot be restored

**State:** mended

**Found by** a reading of the archive's code against pgBackRest's source.

**How it showed.** With `archive-async=y` and a spool directory that the member's user could not write, backups succeeded and the restore failed.
With the repository named in `PGBACKREST_REPO1_PATH`, `archive list` worked and the restore failed.

**Cause.** Our own calls turn asynchronous archiving off, but the `restore_command` that pgBackRest generates does not. And programs that run as PostgreSQL's user get an empty environment,
while those that only read the repository inherit ours.

**Fix.** Every call of pgBackRest gets our `PGBACKREST_*` variables, and so does the PostgreSQL that replays the WAL. That one also gets `PGBACKREST_ARCHIVE_ASYNC=n`, which outweighs the file.

**Test.** `operations::archive::a_restore_needs_no_spool_directory_although_archiving_is_asynchronous` and `a_repository_that_is_named_in_the_environment_takes_backups_and_is_restored`.
