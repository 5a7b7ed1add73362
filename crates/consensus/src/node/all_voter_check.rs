//! The all-voter check: a heartbeat that every voter must answer. Once all have, the leader counts
//! their acknowledgements even if they are suspects. It matters when too few members are trusted,
//! as after a power cut on all of them.
//!
//! The leader could instead wait for every voter to hold an entry. But one that is far behind would
//! then keep the group down while it catches up, and for ever if it needs a database that only a
//! working group can give. README.md, "The all-voter check", says why an answer is enough.

use super::Node;
use crate::{Trust, is_quorum};

/// The state of a leader's all-voter check.
#[derive(Default)]
pub struct AllVoterCheck {
    /// The heartbeat that every voter must answer. It was sent after each of their present
    /// incarnations was first heard. `None` if a new one has been heard since.
    pub read_seq: Option<u64>,
    /// Whether one has ever been completed in this term, which vouches for the leader itself.
    pub passed: bool,
}

impl Node {
    /// Starts a check unless one is under way or done. The next heartbeats carry it.
    pub(super) fn start_all_voter_check(&mut self) {
        if let Some(leading) = &mut self.leading
            && leading.all_voter_check.read_seq.is_none()
        {
            leading.reads.read_seq += 1;
            leading.all_voter_check.read_seq = Some(leading.reads.read_seq);
        }
    }

    /// If every voter has answered the check, makes their acknowledgements count from now on.
    pub(super) fn finish_all_voter_check(&mut self) {
        let own_trust = self.trust();
        let Some(leading) = &mut self.leading else { return };
        let Some(read_seq) = leading.all_voter_check.read_seq else { return };
        let voters = &self.membership.voters;
        let answers = voters.iter().filter_map(|voter| leading.followers.get(voter));
        let present = answers.filter(|follower| follower.read_seq >= read_seq).map(|it| it.trust);
        // Capped, because a trusted majority says nothing of the votes that the others forgot.
        let present = present.chain([own_trust]).map(|trust| trust.min(Trust::Suspect));
        if is_quorum(voters.len(), present) {
            leading.all_voter_check.passed = true;
            for (_, follower) in leading.followers.iter_mut().filter(|(id, _)| voters.contains(id))
            {
                follower.passed_all_voter_check = true;
            }
        }
    }
}
