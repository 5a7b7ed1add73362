# A member behind a very slow link called itself online, and served reads past the staleness bound

**State:** mended

**Scripts:** none. The attack on [far-member-is-noticed-late](far-member-is-noticed-late.md) saw the first half.

**How it showed.** With 2.5 s added each way, a follower was online again after 14 s. Its reads missed commits that had been acknowledged 3.1 s before, under a bound of 1 s.

**Cause.** Gossip was dated by its arrival. Such a member hears of the others' progress as late as of the commits, so it never seemed behind. Being far made it step aside only in a busy group.

**Fix.** Gossip carries its sender's time, and echoes that of the others. So a member knows by its own clock how old each report can be, and counts that towards staleness. One whose round trip to most others
is over 2 s, and over twice the bound, lags for as long as most others are at ease. In three runs it lagged from 8 s on, was online 3 s after the link was mended, and no read was more than 0.9 s stale.

**Tests.** In `flow/simulation.rs`: `a_member_whose_news_is_older_than_the_staleness_bound_is_never_fresh`, `a_remote_member_stays_aside_until_its_link_is_mended` and `nobody_steps_aside_if_all_are_remote`.

**Cost.** The members' protocol has a new version. The whole round trip is counted, since one way cannot be measured, so a member that is half the bound away waits for a barrier in most transactions.

**Independent attack.** Three members shared two cores with 24 busy loops, were frozen together and alone for 0.3 to 4 s, and had a PostgreSQL killed four times. Nobody lagged, and about as many reads were answered and refused as without the fix.
By reading, only differences of monotonic clocks are used, so a clock that is set changes nothing, and a member that is not fresh waits for a barrier and refuses nothing. The older tests of `flow/simulation.rs` assert what they did, and their gossip still arrives at once.
