# A disk that drops flushed writes can hide that it has

**State:** open

**Scripts:** none

**Found by** the author of [the checks for lost WAL](lost-wal-leaves-no-trace.md) (K80).

**How it showed.** The disk keeps a shortened file, and loses both the WAL of that and the note of the last checkpoint. The member serves without those rows.

**Cause.** Nothing else on the disk says how long the file was.

**Why it stays.** A sound disk also lacks the note if the power fails just after a checkpoint, so its absence cannot condemn a database. Any further note can be dropped as well. An older note could be kept, but the WAL that would excuse a truncation since then is gone. `interlock check` finds the difference.

**Mended in part,** after a second reader had pointed to the indexes. A vacuum takes rows out of those before it shortens the table. So either an index has pages from after the WAL's end, which was noticed already, or it points past the table's end.
A member that lacks the note after a power cut now reads one B-tree of each table that was written since the checkpoint (`index_reach.rs`). That costs the read, and only then.

A table with only partial B-trees is judged by the largest of them. A vacuum cleans those too, so the same argument holds.

**A truncation by a vacuum is never served,** with or without an index, as another second reader found. The open test had deleted its rows behind the group's back. In truth a commit has deleted them.
If its WAL is kept, nothing was lost. If not, the log brings that commit again, the applier misses its rows, and the member stops as stuck. Only a `local` reader could come in between.

**Mended for a rewrite.** What no commit explains is a member's own `VACUUM FULL` or `CLUSTER`: its commit empties the old files, and the disk may keep only that.
But no index of PostgreSQL's own kinds lacks its first page. So a member without the note also looks at that page of each index that was written since the checkpoint. The index of a table's long values counts.

**What stays.** The rewrite of a table that has no index and only columns of fixed width, if the disk drops its WAL, its new file and the note, and keeps that the old file is empty.
An empty table looks the same. That reader would not build the comparison with a peer for it: every power cut just after a checkpoint would cost a read of all such tables on two members, and `interlock check` does that on demand.

**Rejected.** Fetching the database whenever the note is missing would cost a sound member a whole transfer, whenever the power fails just after a checkpoint. To compare with a peer takes a commit, and after a power cut on all that may need this member.

Three other witnesses were thought through, and not built:

- `relpages` can exceed the file on a sound disk: a vacuum records it only after it has shortened the table, and may be cancelled between. That would condemn sound databases.
- The visibility map knows only pages that a vacuum has found all visible, and the delete that precedes a truncation clears their bits.
- A comparison with a peer once the group serves comes after the member has answered, and a lone member has none. It would shorten the time until `interlock check` finds the loss.

**Test.** `open::unnoticed::a_disk_that_loses_the_note_and_the_rewrite_of_a_table_without_an_index_is_noticed`. In `faults::damaged_databases` are
`a_disk_that_loses_the_wal_of_a_truncation_and_the_note_…`, the same for a table `…_with_only_a_partial_index_…`, `a_member_that_has_lost_the_note_and_a_truncation_without_an_index_answers_no_read`,
`a_disk_that_loses_the_note_and_the_commit_of_a_rewrite_is_noticed`, and against false alarms the two of `a_power_cut_that_loses_only_the_note_…`.
