# A member that lost its vote kept a table lock for good

**State:** mended

**Found by** an independent test of the standby site.

**How it showed.** After a switch during `CREATE INDEX CONCURRENTLY`, later indexes stayed invalid on an old voter.

**Cause.** A member keeps its list of the group's table locks while it is not registered, until the next manager corrects it. A replica never registers again.

**Fix.** A replica's deputy takes that list for empty.

**Test.** `operations::standby::a_member_that_loses_its_vote_lets_go_of_the_groups_table_locks`.
