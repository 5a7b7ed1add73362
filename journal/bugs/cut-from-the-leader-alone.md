# A member that was cut off from the leader alone stayed out of service

**State:** mended

**How it showed.** It refused every client for as long as that one link was down, though the other members reached it. A cut between two followers showed only as `silent_for`.

**Cause.** Entries are not relayed, and the leader had its quorum.

**Fix.** Gossip tells who hears whom. After 5 s the leader hands over to a member that is in touch with all, in both directions (`flow/cuts.rs`). A member that serves names each such link of its own in the `warning` of its status.

**Tests.** `a_member_that_is_cut_off_from_the_leader_alone_sells_again`, and those of `flow/cuts.rs`.

**Cost.** One hand-over, and a new field `cut_off_from` in the status.

**What remained.** With [several cuts](several-cuts-leave-a-member-out.md) that leave no member in touch with all, the lead stays. Others now relay.
