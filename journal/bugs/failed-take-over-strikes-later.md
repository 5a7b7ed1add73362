# A take-over that had failed expelled the old site later, or kept its own number of skipped values

**State:** mended

**Scripts:** `failed-take-over-expels-the-old-site-later.py` (K323), `repeated-take-over-ignores-its-skip-values.py` (K325).

**Found by** an independent test of replicas and the standby site.

**How it showed.** A take-over failed for want of databases. The old members were started, elected the standby member, and committed their own expulsion, without a confirmed booking. Or the command was repeated with `--skip-values 5000000`, and sequences skipped a million.

**Cause.** The order lapsed, but its leader's entries stayed in the log, 2³² terms ahead. They won the next election, and committed under the next leader.

**Fix.** A recovery's membership is its leader's first entry. While it is not known to be committed, no election counts it, and the winner writes over it (`consensus/src/node/first_entry.rs`). A member applies a membership only once it has flushed that it is committed, so none that was applied is ever replaced. If an earlier try has committed after all, with a smaller number, the command says so and fails.

**Test.** In the simulation, `a_take_over_that_fails_after_its_election_costs_the_old_site_nothing` and `a_take_over_that_is_repeated_…` go through three kinds of failure, with up to two voters in the standby site. On real groups, `operations::lost_sites::the_old_site_goes_on_…` and `a_take_over_that_is_repeated_…`. `an_order_can_be_corrected_while_its_membership_is_logged_…` now looks for the membership one entry earlier.

**Cost.** Each change of membership delays applying by one flush of the log. No new format. A member of 0.2.0 that holds such entries can still win with them.

**Rejected.** To elect nobody until a majority has a database: a donor needs a leader, so such a take-over could never finish, and a member can still die just after the election. To keep such a log from standing: it may be the longest, and nobody else could then win. A commit for each try's membership: the first try's number would still strike, which is wrong when the second is smaller.
