# The disk that stayed behind when a member moved voted at once, and a sale was lost

**State:** mended

**Scripts:** none.

**How it showed.** A member moves to another machine, and acknowledges a sale with one other member. The old machine, which has stayed up, is started again while that other is down.

**Cause.** The old disk matches the old witness. This was thought to be beyond cure, but the member started as a suspect in its new place, and the others saw that.

**Fix.** Each start as a suspect begins a higher generation. Members store the highest that they know of each other, and pass them on in every greeting. One that
hears of a higher generation of itself listens to nothing from that caller, marks its log as incomplete, and opens it again.

**Test.** `faults::forks::a_disk_that_stayed_behind_when_its_member_moved_does_not_vote`.

**Cost.** The protocol between members is of version 8. A small file, `generations`, is flushed whenever a member has started as a suspect.

**Mended later (K10).** It took one member of the old disk's quorum that had been greeted since the move. With one link down, the moved member was cleared and sold a seat while the third knew nothing, until the leader next called it. That is normally within half a second. Now a suspect is cleared only once
most other voters have said that they have stored its generation (`peer/src/arrival.rs`), and every majority with the old disk has one of those. The leader passes the question on, so a link that is down delays nobody.
The peers' test `a_member_that_has_moved_counts_only_once_…` failed before. Its twin with whole members, in `faults::forks`, did not, since a rehearsed cut lets greetings through. It costs a note of format 9, and up to 100 ms and a flush before a suspect is cleared.

**Limit.** A `vouch` for the moved member does without that, as it does without the absent members' commits.

**Independent attack.** By reading only: a missing file, a clock that is behind, and a caller that hears only its own connections. Nothing was found beyond the limit above.

**Second attack.** The wait for those voters kept a rebooted member out while another's data volume was full (`full-disk-keeps-another-member-a-suspect.py`). The file is now written in place if there is no room for a draft: `a_member_that_has_rebooted_is_cleared_though_anothers_data_volume_is_full`. A data volume that hangs, or a full one that copies on write, still has that effect in a group of three. `vouch` did nothing there, since the group had a leader, and now ends that wait: `a_vouch_clears_a_member_whose_start_another_cannot_store`.
