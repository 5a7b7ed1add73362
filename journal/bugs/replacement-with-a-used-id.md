# `member replace` with an id that had been used removed the old member, and then failed

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** The group was left with one member fewer. By reading, the id of a living member would have given that one the newcomer's address.

**Cause.** The new id was looked at only after the removal, and adding a member that exists moves it.

**Fix.** The command first asks whether the id is unused.

**Test.** The end of `operations::operator::a_group_is_set_up_from_nothing_and_a_dead_member_is_replaced`.

**Cost.** One more administrative call.
