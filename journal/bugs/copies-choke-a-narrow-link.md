# One large transaction over a narrow link stopped all sales for minutes

**State:** mended

**How it showed.** On three members with links of 1 MB a second, 5 MB were inserted through a follower. After 150 s that had not committed, and the pauses between any two commits
had grown past 30 s. Through the leader it took 10 s. It was the same before members were judged by progress.

**Cause.** A follower sent its proposals again if they were not in its own log after half a second. The leader logs each copy, and sends it to all. That made the next proposal later, and so copied more often.

**Fix.** A follower sends nothing again while it lacks entries that the leader's heartbeat tells of. And if the leader hears it, the time that it allows for a proposal's size grows fourfold with each copy.
The same insert now takes 11 s.

**Tests.** In the simulation: `a_proposal_that_the_leader_has_logged_is_not_sent_again` and `a_large_proposal_that_is_late_is_sent_again_ever_more_seldom`.

**Cost.** Within a minute of such copies, a large proposal that is really lost waits up to 30 s for its next one, unless the leader changes.
