# Files that were put back in place lost 900 bookings, and a chmod kept the group down

**State:** mended

**Scripts:** `copy-put-back-in-place-sells-a-seat-twice.py`, `chmod-after-a-power-cut-keeps-the-group-down.py`

**Cause.** The member knew the files' times only from its start. So it could not tell a tool's write from PostgreSQL's, and it excused everything after a `chown`,
and nothing after a `chmod`.

**Fix.** While PostgreSQL runs, the member keeps a heartbeat and an inventory of the files' times. New `ctime`s are excused only if no file is older than
in an inventory taken since the last checkpoint. A file that is newer than the last heartbeat is a tool's: always after a shutdown or two seconds, and
otherwise unless it holds a page that has changed since the last checkpoint began.

**Test.** `faults::damaged_databases`: three tests that put a file back, and `a_change_of_mode_after_a_power_cut_makes_no_copy`. The table of cases moved from
`provenance.rs` to `data_dir.rs`, and grew. `verify`'s imitation of a snapshot now also fits the heartbeat, the seal and the last `ctime` to the files.

**Cost.** Two threads, and a look at every file each second. A member fetches the database needlessly if its own process alone was frozen for seconds
before it died. It also did so if a vacuum had shortened a table in its last 100 ms. That file is now excused if the WAL leaves it at just that size
(`a_power_cut_after_tables_were_shortened_…`, which showed it).

The work that was set aside has a fix for `chown -R` too. It is not carried over, since it misses single files.

**Tried and failed.** Judging by pages after a real power cut too. That keeps a file's time and loses its pages, and three of 30 such cuts made a member
fetch the database. So pages decide only while the file system has stayed mounted.

**Limit.** [A tool that writes while PostgreSQL runs](file-written-while-postgres-runs.md) is not always noticed.

**Independent attack.** A file that was put back with its old time while PostgreSQL ran was excused by the next inventory; that is mended. No member took its database for a copy without
cause in recorded histories with real power cuts, one of which had 37 cuts of one member and 14 of several at once. The table of cases lost none in its move.

The change to `verify` is right. A `cp` that waits 150 ms before it sets one file's owner makes `a_disk_that_was_rolled_back_in_place_…` fail without the fitted `ctime`, and
pass with it. The same imitation serves `only_suspicion_keeps_…`, which had also failed on a starved machine. Neither test's assertions have changed.
