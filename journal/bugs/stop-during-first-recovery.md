# A stop just after a state transfer ruined the database that was received

**State:** mended

**Scripts:** `restart-after-a-transfer-ruins-the-database.py`

**Cause.** PostgreSQL renames `backup_label` as its recovery begins. Without `recovery.signal`, a second start never looks for the end of the backup.

**Fix.** The recipient writes `recovery.signal`.

**Test.** `faults::damaged_databases::a_crash_during_the_first_recovery_of_a_received_database_does_not_ruin_it`.

**Cost.** Each transfer starts a new timeline in PostgreSQL. `restore_command`, `recovery_target_timeline` and `hot_standby` can no longer be set.

**Real power cuts.** What those leave of a transfer had only been argued. With this fix, three members ran on ext4 images that were shut down
without a flush. Twelve transfers met five such cuts on the recipient and four on the donor, among other faults. Every one ended, and no promise
was broken. That needs root and loop devices, so `make test` does not repeat it.

**Independent attack.** The fix was read, and taken out for a run. That failed the test.
