# After the clock was set back, a crash discarded a sound database

**State:** mended

**Scripts:** `clock-set-back-then-crash-stops-the-group.py`, from the stress test of `de37ec2`.

**How it showed.** Each member that crashed took its database for a torn copy. If all did, nothing was sold until an operator ran `accept-copy`.

**Cause.** A member tells a tool's writes from PostgreSQL's by the order of files' times. The script met one such comparison. Reading all of them found four more.

| Comparison | What a step back did | Now |
|---|---|---|
| A file born after its last write was put there by a tool | So is any that was made before the step and written after it | Its `ctime` must be late too. A write takes that back, and no tool can. |
| The same, for a recycled segment of the WAL | The rename makes its `ctime` late as well | A segment whose first page lies before its name holds nothing, and is left out. Lost WAL has its own check. |
| A file written after the last heartbeat | So are all from just before the step. Only the inventory excused them, which lags by a second and is not flushed. | The heartbeat goes back only once those files' times are flushed, in `times-ahead`. |
| A power cut may have lost heartbeats, up to the next boot | A clock that lost time with its power put that boot first | After a reboot, such a time allows the whole minute. |
| Only a file written after the last checkpoint can be ahead of the WAL | Files written after the step were not read, so **lost WAL could go unnoticed** | The check for lost WAL uses no time at all. See below. |

**Rejected.** *A heartbeat that never goes back* is simpler, but would excuse whatever a tool writes until the clock has caught up.

**What stays.** These still cost a transfer, and lose nothing: a `chown -R` after a crash, if some file was born before a step back and last written after it; and a crash within half a second of a step *forward*.
[Both are open](clock-step-passes-for-a-tools-write.md).

**Mended later (K79).** Once the clock had passed the last checkpoint's time again, that time counted, and files written in between were not searched for lost WAL. `times-ahead` now also holds the times of the checkpoint and of the note of a flush, and a time
that is there never counts. `wal_that_is_lost_is_noticed_after_a_clock_that_was_set_back_has_caught_up` failed before.

**Lost WAL, mended twice.** The first fix let the time of a checkpoint, or of the note of a flush, count only if it was not ahead of PostgreSQL's end. We forgot the note at first, which the test showed in 3 runs of 30.
But once the clock had passed the checkpoint's time again, that time counted, and files last written in between were not searched. A second comparison had the same hole: WAL that goes on past a bad record counted as damage
only if a file of `pg_xact` was newer than the checkpoint. Now every file is searched, and `pg_xact` is judged by what it says: it must have no commit that the WAL lacks.
`wal_that_is_lost_after_a_clock_that_was_set_back_has_caught_up_…` and `a_commit_past_a_bad_record_…` failed before. The price is that the search after a power cut also reads tables that nobody writes.
Noting each step of the clock was rejected: one that goes back and forth between two heartbeats would be missed, and the disk that drops the WAL can drop the note.

**Cost.** One `stat` for each heartbeat. `times-ahead` has the inventory's encoding, and a directory without it opens as before.

**Tests.** `faults::clocks`. They step a member's clock with `interlock dev clock`, a preloaded library, since a test may not set the machine's. No real step was tried.
