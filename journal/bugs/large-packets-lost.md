# A link that lost large packets stopped all sales, or those of a locked row

**State:** mended

**Scripts:** `leader-that-loses-large-packets-stops-all-sales.py`, `leader-that-loses-large-packets-stops-sales.py`,
`follower-that-loses-large-packets-stops-sales-of-a-locked-row.py`

**How it showed.** With a wrong MTU on the leader nothing committed, for good. On a follower, one sale kept its row's lock for good. All stayed `online`.

**Cause.** Members were judged by heartbeats, which are small and have a connection of their own.

**Fix.** A follower counts the heartbeats that arrive without the entries, or its own proposal, that were sent before them
([consensus](../../crates/consensus/README.md#progress)). The leader resigns if that costs it its quorum, or if a follower complains. A follower whose proposal the next leader
misses too, or that lacks entries which a quorum has, steps aside, says so, and is evicted if its locks are wanted. The scripts' longest pauses are now 1.7 and 3.5 s.

**Tests.** `a_leader_that_loses_large_packets_*` and `a_follower_that_loses_large_packets_*`, in the simulation and on real groups.
`a_leader_stays_if_all_disks_are_slow` guards the other side.

**Cost.** Heartbeats have new fields, so the protocol's version is raised. A follower's bad link costs one election, and so may a link that carries a large
proposal at under 10 MB a second. A member with such a link is `online` until something large fails to pass.

**Rejected.** A timer on the commit index, which slow disks and busy cores would set off. Padded probes, which load a link that is already narrow.

**Independent attack.** Links of 1 MB a second under a 5 MB transaction caused no election. They showed [an older bug](copies-choke-a-narrow-link.md), now mended, as is
[a cut from the leader alone](cut-from-the-leader-alone.md). Single entries of tens of megabytes over such links were not tried.
