# The `vouch` that the status asked for failed, and advised `recover`

**State:** mended

**Scripts:** `vouch-that-status-asks-for-fails-and-advises-recover.py`.

**Found by** an independent test of the operator's tools. It came with [the wait for a replica's commits](voters-that-go-back-overwrite-the-others.md), and 0.2.0 does not have it.

**How it showed.** All voters went back to snapshots while a replica had later commits. On a voter whose log was not the longest, `vouch` waited 20 s, and said that too few were in touch.

**Cause.** A voter that knows its disk to be a copy takes no trust from another member's `vouch`. So it still waited for the replica and did not stand, and it refused the shorter log its vote.

**Fix.** A voter that waits for a replica takes that word as an order to go on. It stays a suspect, and leaves the gap in the terms by which the replica gives way.

**Test.** In the simulation, `a_vouch_on_the_shortest_log_gives_up_a_replicas_commits_though_all_disks_are_known_copies`, with three voters and five.

**Cost.** None.

**Limit.** The word is sent once. If the voter with the longest log misses it, the command fails as before, and has to be repeated.
