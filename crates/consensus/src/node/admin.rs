//! Changes of membership, state transfer, and what an operator can order.
//!
//! Requests are best effort: the caller repeats one until it sees the effect.

use std::collections::BTreeSet;

use interlock_logstore::{LogMetadata, LogWrite};
use interlock_writeset::{FormatVersion, MemberId};
use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

use super::Node;
use crate::store::RaftStorage;
use crate::transfer::TransferView;
use crate::{Index, LogBase, Membership, MembershipChange, MessageBody, Trust};

/// Why [`Node::install`] refused the base of a state transfer.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InstallError {
    #[error("the state stands at log entry {state}, but the log begins after entry {base}")]
    TooOld { state: Index, base: Index },
    #[error("the state does not come from this group's log")]
    Foreign,
}

impl Node {
    /// Says which is the newest format that this member's build supports. Call it at the start.
    pub fn set_newest_format(&mut self, format: FormatVersion) {
        self.newest_format = format;
    }

    /// Asks the leader to log a change of membership.
    pub fn change(&mut self, change: MembershipChange) {
        match self.leader() {
            Some(leader) if leader != self.id => {
                self.send(leader, MessageBody::ChangeMembership(change))
            }
            _ => self.log_change(&change),
        }
    }

    /// Asks the leader to transfer its leadership to `to`, or to whichever voter is furthest along.
    pub fn transfer_leadership(&mut self, to: Option<MemberId>) {
        match self.leader() {
            Some(leader) if leader != self.id => {
                self.send(leader, MessageBody::TransferLeadership { term: self.term(), to });
            }
            _ => self.start_leadership_transfer(to),
        }
    }

    /// Ends the suspicion of this member and of those in touch with it, on an operator's word that
    /// none of their disks is an old copy.
    pub fn vouch(&mut self) {
        if matches!(self.trust(), Trust::Incomplete | Trust::Suspect) {
            self.become_trusted();
        }
        for (member, contact) in self.contacts.clone() {
            self.send(member, MessageBody::Vouch { incarnation: contact.incarnation });
        }
    }

    /// Ends this member's suspicion on an operator's word from another member, unless it is known
    /// to have lost data.
    pub(super) fn accept_vouch(&mut self) {
        if self.trust() == Trust::Suspect {
            self.become_trusted();
        }
    }

    /// Starts a forced recovery, on an operator's word that all members but `survivors` are gone
    /// for good. The survivors are told, elect the one with the longest log, and log a membership
    /// without the others.
    pub fn recover(&mut self, survivors: BTreeSet<MemberId>) {
        let is_needed = !self.membership.voters.is_subset(&survivors);
        if is_needed && survivors.contains(&self.id) && self.leader().is_none() {
            self.survivors = Some(survivors);
            self.membership_index = 0;
            self.sync_with_raft();
        }
    }

    /// Tells the other survivors of a forced recovery again, until it is logged.
    pub(super) fn tick_recovery(&mut self) {
        let Some(survivors) = self.survivors.clone() else { return };
        for member in self.others() {
            self.send(member, MessageBody::Recover { survivors: survivors.clone() });
        }
    }

    /// Makes a forced recovery part of the log, as soon as a survivor leads.
    pub(super) fn log_recovery(&mut self) {
        if self.survivors.is_some() {
            self.log_membership(self.membership.clone());
        }
    }

    /// The facts that the decisions of state transfer need. The shell says which members are
    /// `connected`.
    pub fn transfer_view(&self, connected: impl IntoIterator<Item = MemberId>) -> TransferView {
        TransferView {
            id: self.id,
            leader: self.leader(),
            voters: self.membership.voters.clone(),
            others: self.others().into_iter().chain(connected).collect(),
            needs_state: self.status().needs_state,
            base: self.base(),
            readable: self.readable(),
            commit: self.commit_index(),
        }
    }

    /// Describes the log at the committed entry `index`, for a member that will go on from a copy
    /// of the database as of that entry.
    pub fn base_at(&self, index: Index) -> Option<LogBase> {
        // After a restart the state may be ahead of the commit index that was flushed, and the
        // group may need this very transfer to commit again. A leader's log has all commits.
        let is_sure = self.leading.is_some() || index <= self.commit().max(self.following.matched);
        let term = self.metadata().term(index).filter(|_| is_sure)?;
        Some(LogBase { index, term, membership: self.metadata().pin(index)?.clone() })
    }

    /// Makes the log go on after `base`. Entries after it that this member holds are kept.
    pub fn install(&mut self, base: LogBase) -> Result<(), InstallError> {
        let LogBase { index, term, membership } = base;
        if index < self.metadata().base() {
            return Err(InstallError::TooOld { state: index, base: self.metadata().base() });
        }
        let is_held = self.metadata().term(index) == Some(term);
        let is_sound = (1..=index).contains(&membership.0) && term > 0;
        if !is_sound
            || Membership::decode(&membership.1).is_none()
            || !is_held && index <= self.commit()
        {
            return Err(InstallError::Foreign);
        }
        if self.raft.state != StateRole::Follower && index > self.commit() || term > self.term() {
            self.raft.become_follower(term.max(self.term()), raft::INVALID_ID);
            self.postpone_campaign();
        }
        if is_held {
            self.raft.raft_log.commit_to(index);
        } else {
            self.proposer.truncated(0);
            self.disk.truncated(0);
            let metadata = LogMetadata::after(index, term, membership, self.hard_state());
            *self.raft.mut_store() = RaftStorage::new(metadata.clone());
            let log = &mut self.raft.raft_log;
            log.unstable.offset = index + 1;
            log.committed = index;
            log.persisted = 0;
            self.start_write(LogWrite::Restart(metadata), 0);
        }
        self.following.behind_base_since = None;
        self.sync_with_raft();
        Ok(())
    }

    /// On the leader, logs `change` if it is safe. To remove itself, it first transfers its
    /// leadership.
    pub(super) fn log_change(&mut self, change: &MembershipChange) {
        let next = self.membership.with(change);
        let is_supported = next.format == self.membership.format
            || self.membership.may_raise(next.format, |member| self.running_format(member));
        if *change == MembershipChange::Remove(self.id) {
            self.start_leadership_transfer(None);
        } else if next != self.membership && self.could_work(&next) && is_supported {
            self.log_membership(next);
        }
    }

    /// On the leader, logs which formats the members' builds support, if that has changed.
    pub(super) fn record_support(&mut self) {
        if let Some(next) = self.membership.with_support(|member| self.running_format(member)) {
            self.log_membership(next);
        }
    }

    /// The newest format of the build that `member` runs, if this leader is in touch with it.
    fn running_format(&self, member: MemberId) -> Option<FormatVersion> {
        if member == self.id {
            return Some(self.newest_format);
        }
        let contact = self.contacts.get(&member)?;
        self.hears(member).then_some(contact.newest_format)
    }

    /// Removing a working voter while others are down could leave the group without a quorum.
    fn could_work(&self, next: &Membership) -> bool {
        let working = next.voters.iter().filter(|&&voter| voter == self.id || self.keeps_up(voter));
        next.is_valid() && 2 * working.count() > next.voters.len()
    }

    /// On the leader, makes a voter of one learner that has caught up.
    pub(super) fn promote_learner(&mut self) {
        let ready = self.membership.learners().find(|&learner| self.keeps_up(learner));
        if let Some(learner) = ready {
            let mut next = self.membership.clone();
            next.voters.insert(learner);
            self.log_membership(next);
        }
    }

    /// One change at a time, and only once this leader has committed: then the majorities of any
    /// two memberships that can be in force at once overlap.
    fn log_membership(&mut self, next: Membership) {
        let is_all_committed =
            self.metadata().pin(Index::MAX).is_some_and(|pin| pin.0 <= self.commit());
        if self.leading.is_some()
            && self.raft.lead_transferee.is_none()
            && is_all_committed
            && self.is_of_this_term(self.commit())
        {
            self.append(vec![next.entry()]);
        }
    }

    /// Puts the last committed membership in force, and says whether that was news.
    pub(super) fn apply_membership(&mut self) -> bool {
        let index = self.metadata().pin(self.commit()).map_or(0, |pin| pin.0);
        if index == self.membership_index {
            return false;
        }
        let mut next = Membership::committed_in(self.metadata());
        self.survivors.take_if(|survivors| next.voters.is_subset(survivors));
        if let Some(survivors) = &self.survivors {
            next = next.reduced_to(survivors);
        }
        if self.membership_index != 0 {
            self.disk.commit_matters = true;
        }
        self.membership_index = index;

        let leaving: Vec<MemberId> = (self.membership.addresses.keys().copied())
            .filter(|member| !next.addresses.contains_key(member))
            .collect();
        if self.leading.is_some() {
            // Their last chance to learn that they are out.
            let (term, commit) = (self.term(), self.commit());
            leaving
                .iter()
                .for_each(|&member| self.send(member, MessageBody::Commit { term, commit }));
            if !next.voters.contains(&self.id) {
                self.step_down();
            }
        } else if self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }

        let steps = (next.voters.iter().map(|&voter| (ConfChangeType::AddNode, voter)))
            .chain(next.learners().map(|learner| (ConfChangeType::AddLearnerNode, learner)))
            .chain(leaving.iter().map(|&member| (ConfChangeType::RemoveNode, member)));
        for (change_type, member) in steps {
            let step = ConfChangeSingle { change_type, node_id: member.0, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![step].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("voters are added before any is removed");
        }
        if let Some(leading) = &mut self.leading {
            leading.followers.retain(|member, _| next.addresses.contains_key(member));
        }
        self.membership = next;
        true
    }
}
