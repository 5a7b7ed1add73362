# A starved leader kept the lead, and all sales crawled

**State:** mended

**Scripts:** `starved-leader-keeps-the-lead-and-stalls-all-sales.py` (K194).

**Found by** an independent test of faults under load.

**How it showed.** The leader ran for 10 ms in every 410. Sales through four healthy members fell from 400 a second to 10 for as long as that lasted.

**Cause.** Its pauses were too short for an election. Late ticks count only at 500 commits a second, which it prevented. It pings only while it runs, so its round trips looked short.

**Fix.** While there are commits, each follower pings all members at random moments (`flow/slow_leader.rs`). It complains once the leader has been late twelve more times than not: over 20 ms, and four times the follower's round trip to a majority. A leader of which a majority complains hands over to one of those.

**Rejected.** Counting a leader's late ticks at any rate. It would then lag, and so refuse writes and give up its row locks, whenever its machine is merely busy. A needless hand-over fails nothing.

**Test.** `faults::slow_members::a_leader_that_is_starved_of_its_processor_is_replaced`, and the module's own tests for leaders that must stay.

**Cost.** Up to five small pings a second from each follower to each member, on a new channel. Sales still crawl for the first five to ten seconds.
