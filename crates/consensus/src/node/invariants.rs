//! What must always be true of a [`Node`]. These are asserted in release builds too, because a
//! member that stops costs only time, and one that goes on from a wrong state can lose commits.
//!
//! Each is a property of this member's own state that holds whatever the others send and however
//! old its disk is. Input is validated before it gets here, by `MessageBody::is_well_formed`,
//! [`Node::install`] and the log store. Properties of the whole group, such as one leader for each
//! term, depend on the other members, and are checked by the simulation instead.

use raft::StateRole;

use super::Node;
use crate::{Index, MessageBody};

impl Node {
    /// Checks that this node and raft-rs agree on the log and the role. Call it at the end of
    /// [`Node::sync_with_raft`].
    pub(super) fn assert_state(&self) {
        let (base, commit, last) = (self.base(), self.commit(), self.last_index());
        let log = &self.raft.raft_log;
        assert!(base <= commit && commit <= last, "commit {commit} is not in {base}..={last}");
        assert_eq!(log.committed, commit, "raft-rs has another commit index");
        assert_eq!(log.last_index(), last, "raft-rs has another end of the log");
        assert!(log.persisted <= last, "entry {} is flushed, but not in the log", log.persisted);
        if self.disk.pending.is_empty() {
            assert_eq!(log.persisted, last, "an entry is neither flushed nor being written");
        }

        let is_leader = self.raft.state == StateRole::Leader;
        assert_eq!(self.leading.is_some(), is_leader, "raft-rs has another role");
        if is_leader {
            assert!(self.membership.voters.contains(&self.id), "the leader is not a voter");
            assert!(self.is_of_this_term(last), "the leader's log ends in an earlier term");
        }
    }

    /// Checks a new commit index before it is taken over from raft-rs.
    pub(super) fn assert_may_commit(&self, commit: Index) {
        assert!(
            commit >= self.commit(),
            "the commit index fell from {} to {commit}",
            self.commit()
        );
        if self.raft.state == StateRole::Leader && commit > self.commit() {
            // Section 5.4.2 of the Raft paper.
            assert!(self.is_of_this_term(commit), "entry {commit} of an earlier term was counted");
        }
    }

    /// Checks, before the hard state is written, that the term has not fallen and that no vote has
    /// been changed or withdrawn.
    pub(super) fn assert_hard_state_advances(&self) {
        let (old, new) = (self.disk.hard_state, self.hard_state());
        let keeps_vote = old.vote == raft::INVALID_ID || old.vote == new.vote;
        assert!(
            new.term > old.term || new.term == old.term && keeps_vote,
            "the hard state went from {old:?} to {new:?}"
        );
    }

    /// Checks the output before the shell gets it: nothing in it may promise more than is flushed.
    pub(super) fn assert_output_is_durable(&self) {
        let is_vote_of_this_term = |body: &MessageBody| match *body {
            MessageBody::VoteGranted { term, pre_vote, .. } => !pre_vote && term == self.term(),
            _ => false,
        };
        if self.output.messages.iter().any(|(_, message)| is_vote_of_this_term(&message.body)) {
            assert!(self.disk.is_hard_state_flushed(), "a vote is sent before it is flushed");
        }
        if let Some(entry) = self.output.committed.last() {
            assert!(entry.index <= self.readable(), "entry {} is delivered early", entry.index);
        }
    }
}
