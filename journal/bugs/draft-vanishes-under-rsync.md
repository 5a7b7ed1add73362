# `rsync` of a running member's directory failed just after a checkpoint

**State:** mended

**Scripts:** `copy-put-back-in-place-sells-a-seat-twice.py` could not do its work.

**How it showed.** `rsync` ended with code 24: `extents.new` had vanished.

**Cause.** The [note of each checkpoint](lost-wal-leaves-no-trace.md) was written as a draft, flushed and renamed. That is just when a copy begins, if a checkpoint was made for it.

**Fix.** It is written in place. A torn note fails its checksum and is ignored, as the note of the checkpoint before would have been.

**Test.** `faults::damaged_databases::the_note_of_a_checkpoint_is_written_without_a_draft`.

**Cost.** None.

**Limits.** Other files still come and go in a running member's directory, PostgreSQL's among them. On a busy machine the drafts of `generations` and `inventory` were there for about a thousandth of the time.
