# `member remove` left a group that could not work

**State:** mended

**Scripts:** `member-remove-leaves-too-few-databases-for-large-commits.py` (K197); none for links that are down (K87)

**Found by** an independent test of the operator's tools.

**How it showed.** While one of three was `stopped`, a healthy one could be removed. Schema changes and large inserts then got no answer. By reading, a member through which the others reached each other could be removed too.

**Cause.** The command asked only for one other member that was online, and the leader counted logs.

**Fix.** It shares the count of `can-stop`, over the voters that would remain, before the drain and after it (`member/src/can_stop.rs`).

**Options.** To ask that of every removal would keep a group from dropping a dead member while another is unwell. So one that is out of reach, `stopped` or `transferring` can still go.

**Test.** `operations::changes::a_member_is_not_removed_while_too_few_others_have_a_working_database` and `a_member_is_not_removed_while_the_others_reach_each_other_only_through_it`.

**Cost.** A refusal takes 10 s, in which a member that lags may return.
