# A member behind a slow link stayed online for a minute after most had been troubled

**State:** mended

**Scripts:** none (K48).

**Found by** its authors, who listed it in the known defects.

**How it showed.** After a pause of each member in turn, a follower with 300 ms added to its link held three hot rows to 5 commits a second, from 65.

**Cause.** While most members are troubled, none steps aside for being often late.

**Fix.** That excuse ends for a member that the leader has found far for 5 s on end. A majority must still be at ease.

**Rejected.** Always letting the worst member step aside. In an overloaded group they would take turns.

**Test.** `flow::simulation::a_member_that_stays_far_steps_aside_although_most_have_lately_been_troubled`. The rate was not measured again.

**Cost.** None. A member that is late for any other reason keeps that excuse.

**Lateness of any other cause** still kept a member online for that minute. One that has been too often late for 8 s on end, while the majority was at ease, now steps aside too
(`a_member_that_stays_late_steps_aside_although_most_have_lately_been_troubled`, in the simulation of flow control).
