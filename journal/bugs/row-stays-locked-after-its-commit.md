# `SKIP LOCKED` skipped a row whose holder had been told of its commit

**State:** mended

**Scripts:** none

**Found by** an independent tester of the core.

**How it showed.** One client took turns between two followers while the leader's disk was slow. Nobody else was connected, and yet the only seat was skipped, or `NOWAIT` failed.

**Cause.** The followers commit without the leader's flush, so the holder's member had the verdict before the lock manager did. It sent a release, and answered without waiting for that to arrive.

**Fix.** Every commit that holds locks waits for the manager to confirm their release, as one with an advisory lock and every rollback already did.

**Test.** `faults::slow_members::a_row_is_free_once_its_holder_is_told_of_its_commit_though_the_leaders_disk_is_slow`.

**Cost.** One more round trip to the leader before such a commit is answered. The next holder does not wait for it. As for a rollback, the wait ends after a second, so a manager that is slower still can call the row locked.

**Independent attack.** The finder's script passes. Under about 100 faults, half of them on the older build, nothing was lost or wrongly skipped. One handover of the lead took over 6 s on this code, and that did not come again.
