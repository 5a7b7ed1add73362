# A move skipped commits after a restart, and passed over a gap

**State:** mended

**Scripts:** `move-in-skips-commits-after-a-restart.sh`, `move-in-completes-over-a-gap.sh`, `move-in-is-stuck-after-losing-its-slot.sh`

**Found by** an independent trial of `move-in`.

**How it showed.** After a commit of exactly 2,000 rows and a restart of the command, the next ten rows never arrived. Nor did those that were written before a lost slot was made anew. Both moves ended as complete.

**Cause.** PostgreSQL starts at the later of the requested address and the confirmed one. The command confirmed addresses that it had not stored. So its count of changes to skip could be applied to a later commit, and a slot that was ahead of the stored address looked normal.

**Fix.** Only a stored address is confirmed. So every run starts exactly there, and a slot that is further on has a gap, which is refused. `--start-over` copies again.

**Test.** `feed::moving_in::a_restart_after_a_commit_that_fills_a_step_skips_nothing`, `feed::moving_in::a_lost_slot_stops_the_move_until_it_starts_over`.

**Cost.** Up to one commit a second in the group, while the old server writes WAL that changes no moved row.

**Not taken.** Starting over unasked. A restarted command with a wrong URL, or one whose application had switched already, would empty tables that nobody can fill again.
