# A member that had removed itself reported a timeout

**State:** mended

**Scripts:** none

**Found by** the work on [removals](removal-fails-open-commits.md), whose test allowed for it.

**How it showed.** `interlock member remove`, given to the member that was to go, could fail after 20 s although that member was removed.

**Cause.** The member waited for its own log to show the change. The leader tells a removed member of that commit once, and then closes its connections.

**Fix.** The others turn it away with "this member was removed", which they say only of a committed change. It now takes that as the answer, also if the command is repeated.

**Tests.** `a_member_that_misses_the_commit_of_its_own_removal_reports_it_all_the_same` among those of `peer`. `operations::changes::a_member_finishes_its_transactions_before_it_is_removed` no longer allows the failure.

**Cost.** None.

**A wrong guess beside it.** A late request for a new address is a request to add the member, and was thought to bring a removed one back. By reading it cannot: [the leader drops every such request](stale-member-adds-a-removed-id.md)
for a removed id, and logs no change while another is uncommitted.
