# A member that had drained for a removal kept the only database to itself

**State:** mended

**Scripts:** none

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** One of two members had drained, to be removed. The other lost its disk before the change was made, and came back empty. It waited for a donor for good, and the first stayed `draining`.

**Cause.** [That drain](removal-fails-open-commits.md) ends when the group answers the member, which takes a majority with a database. A member that was `draining` told every recipient to ask later.

**Fix.** A member that drains is spared only while the group commits (`member/src/transfer/donor.rs`).

**Options.** To end the drain after a time would let a member that was removed, and has not heard so, take clients again.

**Test.** `operations::changes::a_member_that_has_drained_for_a_removal_gives_its_database_if_the_group_needs_it`.

**Cost.** None.
