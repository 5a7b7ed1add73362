# Members stayed online with different bookings after a vouch or a forced recovery

**State:** mended

**Scripts:** `member-added-anew-votes-with-its-old-log.py`, and the last case of `forced-recovery-drops-new-commits.py`

**How it showed.** A member that returned with commits which an operator had given up kept them, voted, and differed for good.

**Cause.** The new history used terms that the old one had used, so an index and a term no longer named one entry. And a follower skipped entries
at indexes that it had committed, without looking at them.

**Fix.** `vouch` and `recover` skip a random number of terms, from 8 to 16 million. A follower compares what a leader shows with its committed entries,
acknowledges nothing if they differ, and starts anew once that leader can commit. `vouch` now says that commits may be lost.

**Test.** `faults::forks`: `a_member_that_is_added_anew_with_its_old_log_starts_anew` and `members_end_identical_after_an_operator_has_vouched_…`.

A returning member's commit index also kept the others from standing, so one from an earlier term is now ignored
(`a_member_with_commits_that_were_given_up_…`).

**Cost.** Terms are large after such an order. The member's log is kept as `*.damaged` until an operator deletes it, and its database is replaced.

**Rejected.** A hash for each entry, which every message and the log's outline would have to carry. Unique terms give the same with no change of protocol.

**Independent attack.** Without the skipped terms or the follower's comparison a test fails, and without the rule on a returning member's commit index its test does not end.
