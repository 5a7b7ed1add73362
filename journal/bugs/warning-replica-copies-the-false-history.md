# A replica that had warned of voters that went back later copied their data

**State:** mended

**Scripts:** `warning-replica-wipes-itself-when-the-lead-moves.py`, which was not kept. The tests tell its story.

**Found by** an independent test of [an earlier fix](voters-that-go-back-overwrite-the-others.md).

**How it showed.** The replica alone had the later commits, and warned. The voters' log was then trimmed past its own, and the lead moved. It took the new leader for its own, and copied the database.

**Cause.** It remembered one incarnation of one leader, in memory. A log that begins after its own ends contradicts nothing.

**Fix.** A member that refuses a leader marks its own last commit as *disputed*, in the file `disputed` beside its log (`consensus/src/node/rollbacks.rs`). While that is its last commit, it refuses every leader whose log begins too late to be compared. It also takes no database of another term, so a failure of its own does not lead to a copy either. A gap in the terms overrides both, as before. A further commit ends the dispute, so the voters of the true history go on unhindered.

**Test.** `operations::lost_sites::a_replica_that_has_warned_keeps_its_bookings_once_the_voters_log_has_passed_it`, and the simulation's `a_replica_that_has_met_another_history_never_copies_it_without_an_order`.

**Cost.** A member of the true history that meets the false one, and then falls behind its own group's log before one more commit, must be wiped by hand. 0.2.0 ignores the file.

**Not covered.** The file is written in the background, so a crash in that moment forgets the meeting. A replica that first meets the voters after their log has passed it never sees a contradiction, and copies.
