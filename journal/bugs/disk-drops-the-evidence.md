# A disk that drops flushed writes can hide that it has

**State:** open

**Scripts:** none

**Found by** the author of [the checks for lost WAL](lost-wal-leaves-no-trace.md) (K80).

**How it showed.** The disk keeps a shortened file, and loses both the WAL of that and the note of the last checkpoint. The member serves without those rows.

**Cause.** Nothing else on the disk says how long the file was.

**Why it stays.** A sound disk also lacks the note if the power fails just after a checkpoint, so its absence cannot condemn a database. Any further note can be dropped as well. An older note could be kept, but the WAL that would excuse a truncation since then is gone. `interlock check` finds the difference.

**Test.** `open::unnoticed::a_disk_that_loses_the_wal_of_a_truncation_and_the_note_of_the_files_is_noticed`.
