//! How a leader gets suspects to count when too few members are trusted.
//!
//! It could wait for every voter to hold an entry. But one that is far behind would then keep the
//! group down while it catches up, and for ever if it needs state that only a working group can
//! give. So it is enough that every voter answers. README.md, "The roll call", has the argument.

use super::Node;
use crate::{Trust, is_quorum};

#[derive(Default)]
pub struct RollCall {
    /// The heartbeat that every voter must answer. It was sent after each of their present
    /// incarnations was first heard. `None` if a new one has been heard since.
    pub read_seq: Option<u64>,
    /// Whether one has ever been completed in this term, which vouches for the leader itself.
    pub passed: bool,
}

impl Node {
    /// Call before sending heartbeats.
    pub(super) fn start_roll_call(&mut self) {
        if let Some(leading) = &mut self.leading
            && leading.roll_call.read_seq.is_none()
        {
            leading.reads.read_seq += 1;
            leading.roll_call.read_seq = Some(leading.reads.read_seq);
        }
    }

    pub(super) fn finish_roll_call(&mut self) {
        let Some(leading) = &self.leading else { return };
        let Some(read_seq) = leading.roll_call.read_seq else { return };
        let voters = &self.membership.voters;
        let answers = voters.iter().filter_map(|voter| leading.followers.get(voter));
        let present = answers.filter(|follower| follower.read_seq >= read_seq).map(|it| it.trust);
        let present = present.chain([self.trust()]);
        // Capped, because a trusted majority says nothing of the votes that the others forgot.
        if is_quorum(voters.len(), present.clone().map(|trust| trust.min(Trust::Suspect)))
            && self.may_act(present)
            && let Some(leading) = &mut self.leading
        {
            leading.roll_call.passed = true;
            for (_, follower) in leading.followers.iter_mut().filter(|(id, _)| voters.contains(id))
            {
                follower.answered_roll = true;
            }
        }
    }
}
