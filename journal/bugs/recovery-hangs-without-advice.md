# A forced recovery hung, and status pointed away from the only database

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** Of two survivors, one had the longer log and no database, and the other a database from before that log. Both waited, and each said that the other "has no working database". An operator might have wiped the last one.

**Cause.** A member that is behind the log gives the same answer as one without a database, and its status named no way out.

**Fix.** The answer is put in words that are true of both. The member that is behind says that its database may be the best that is left, and how to go on from it. That gives up commits, so it stays an operator's order.

**Test.** `faults::state_transfer::a_member_that_is_behind_the_log_and_has_the_last_database_…`.

**Cost.** None.

**Independent attack.** With the other two members' PostgreSQL frozen, a member that was behind the log gave the advice, and following it gave a group that took writes and had that member's old data. That was one run. The advice also appears while the others are only hung, so its "if" matters.
