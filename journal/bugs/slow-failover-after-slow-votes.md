# After a slow election, a dead leader's locks stood for many seconds

**State:** mended

**How it showed.** The simulation's check that a dead member's locks fall within a second failed, and had been loosened to allow 31 s.

**Cause.** Late votes stretch the timeouts, and a follower's wait for a silent leader stayed stretched for four of them.

**Fix.** That wait is short again after 2 s of regular heartbeats. It comes from `b1fc1ab`.

**Tests.** The check, with no excuse, and `regular_heartbeats_shorten_the_wait_for_a_leader_but_not_for_votes`.

**Cost.** None that we know of.

**Independent attack.** By reading only. The simulation's check now has no excuse and the same limit, so it is stricter.
