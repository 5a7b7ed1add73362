# Voters whose disks had gone back overwrote the members that had the commits

**State:** mended

**Scripts:** `voters-that-go-back-wipe-the-standby-site.py`, `replica-keeps-an-abandoned-history-after-the-voters-go-back.py`, `old-site-from-snapshots-overwrites-the-voters-after-a-switch.py`.

**Found by** an independent test of the operator's tools.

**How it showed.** All voters booted from snapshots and elected a leader. The running replicas set their logs aside and copied the old database, so 30 confirmed bookings were on no member. After a switch, the old site's snapshots did the same to the real voters. With five voters, a replica took the new history for its own, and answered synchronized reads from the abandoned one.

**Cause.** A member gave up its committed entries for any leader that could commit. Nothing heeded a replica that knew more than all voters. And five suspects used the same terms again, since only up to four drew one at random.

**Fix.** Every election without a trusted majority draws its term. A replica without a leader shows its last commit, and suspects that lack it wait for an operator. A member gives up commits only for a leader past a gap in the terms. Otherwise it refuses that leader, and stops if its own group has resumed among suspects (`consensus/src/node/rollbacks.rs`).

**Test.** The simulation's `rollbacks::`, and `operations::lost_sites::voters_that_have_gone_back_leave_the_replicas_bookings_alone`. The scripts expect every member to serve again with no operator, and so cannot finish now.

**Cost.** Such a group needs an operator: a take-over, a `vouch`, or a wipe of the side that went back. If both sides have resumed among suspects since their processes started, the real one may be the one that stops. After two orders that each gave up the other's commits, the loser must be wiped by hand. No new message: a replica uses a voter's refusal.

**Rejected.** To have the side that went back copy the other's database by itself: it may have confirmed sales meanwhile, and no member can prove which side it is on.

**Not covered.** Voters that resume while every replica is out of reach sell until somebody reads the replica's warning. A majority of incomplete logs beside some sound ones leaves a gap without an order. A member whose log ends before the false leader's begins sees no contradiction, and copies.
**An independent attack** found three holes.

- `rolled-back-old-site-of-five-still-overwrites-the-voters.py`: five voters that were put back without a reboot left a gap with no order. Voters that are all incomplete now wait for `vouch` at every size, if there is a replica.
- `waiting-voters-resume-and-wipe-the-replica-when-it-restarts.py`: the voters forgot a replica's commit after 5 s. They now keep it for as long as they run.
- `warning-replica-wipes-itself-when-the-lead-moves.py`: a replica remembered only one leader of the false history, and only in memory. Once that history's log was trimmed past its own, it copied from the next. [That is mended too](warning-replica-copies-the-false-history.md).
