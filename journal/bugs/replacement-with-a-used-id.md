# `member replace` with an id that had been used removed the old member, and then failed

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** The group was left with one member fewer.

**Cause.** Whether the new id had been removed was looked at only after the removal.

**Fix.** The command first asks whether the id is unused. A second tester got the same with the id 0, and by running the command on the member that is to go. Both are refused too.

**Test.** The end of `operations::operator::a_group_is_set_up_from_nothing_and_a_dead_member_is_replaced`.

**Cost.** One more administrative call.

**Independent attack.** A removed, a living and a pending id, a bad address and an unknown old member were all refused with the group unchanged. The command still removes the old member and then fails if the new id is 0, or if it is run on the member that it replaces (b3 and b4). It accepts the address of a living member.

**Independent attack.** The second finder's script passes, and the changed test keeps both old cases. Nothing new was tried.
