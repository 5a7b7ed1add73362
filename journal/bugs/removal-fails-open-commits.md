# Replacing a running member failed its commits

**State:** mended

**Scripts:** `replacing-a-running-member-fails-its-commits.py` (K158)

**Found by** an independent test of the operator's tools.

**How it showed.** With no fault and no rival, 19 of 20 sales that were open on the member got `40001` at `COMMIT`.

**Cause.** The member was cut off without being asked.

**Fix.** It is asked to drain first (`member/src/removal.rs`). A drain can now be undone, and is, once the asker has gone and the group still answers the member.

**Options.** To shut the member down would have been simpler, but a removal that then failed would have left the group a member short, and systemd may start it again. To refuse while a transaction stays open would let a member veto its removal.

**Test.** `operations::changes::a_member_finishes_its_transactions_before_it_is_removed` and `a_member_serves_again_if_its_removal_is_interrupted`.

**Cost.** A removal takes as long as the longest transaction, up to 90 s, after which the sessions are ended. One more request between members.

**Not mended.** A member that the asker cannot reach, though the leader can, is removed without a drain.
