//! Changes of membership, state transfer, and what an operator can order.
//!
//! Requests are best effort: the caller repeats one until it sees the effect.

use interlock_logstore::{LogMetadata, Write};
use interlock_writeset::MemberId;
use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

use super::election::MINORITY_MAX;
use super::forks::Vouched;
use super::{Node, Waiting};
use crate::store::Store;
use crate::transfer::View;
use crate::{Body, Change, Index, LogBase, Membership, Trust};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InstallError {
    #[error("the state stands at log entry {state}, but the log begins after entry {base}")]
    TooOld { state: Index, base: Index },
    #[error("the state does not come from this group's log")]
    Foreign,
}

/// Why vouching cannot make the group resume.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VouchError {
    #[error(
        "this member's disk is empty; vouch on one that has data, or if a majority has none, run \
         `interlock recover` there"
    )]
    Empty,
    #[error(
        "a majority has empty disks, so commits may be lost with them, and only `interlock \
         recover` goes on without those"
    )]
    MajorityEmpty,
    /// The order stands, and others may complete it.
    #[error(
        "this member now counts, but too few with sound disks are in touch; start the others, or \
         if they are gone for good, run `interlock recover`"
    )]
    TooFew,
    #[error(
        "member {0} may have commits that this one lacks, but reaches too few to be elected; mend \
         its links, or stop it to go on without those commits"
    )]
    LongerLog(MemberId),
    #[error("this member is a replica, and its disk counts for nothing; vouch on a voter")]
    Replica,
}

impl Node {
    pub fn change(&mut self, change: Change) {
        match self.leader() {
            Some(leader) if leader != self.id => self.send(leader, Body::Change(change)),
            _ => self.log_change(&change),
        }
    }

    /// Asks the leader to hand over to `to`, or to whichever voter is furthest along.
    pub fn hand_over(&mut self, to: Option<MemberId>) {
        match self.leader() {
            Some(leader) if leader != self.id => {
                self.send(leader, Body::HandOver { term: self.term(), to });
            }
            _ => self.start_hand_over(to),
        }
    }

    /// An operator says that neither this disk nor that of any member in touch is an old copy.
    pub fn vouch(&mut self) -> Result<(), VouchError> {
        let has_quorum = self.status().has_quorum;
        let lacks_only_this = (self.may_have_been_joined() || self.membership.is_forming())
            && self.recovery.is_none()
            && self.known_trust().count() == self.membership.voters.len();
        match self.trust() {
            _ if self.is_replica() => return Err(VouchError::Replica),
            Trust::Blank => return Err(VouchError::Empty),
            _ if !has_quorum && matches!(self.waiting(), Waiting::Recovery { .. }) => {
                return Err(VouchError::MajorityEmpty);
            }
            Trust::Incomplete | Trust::Suspect => self.trust_on_order(),
            Trust::Trusted => {}
        }
        self.accept_word_of_no_growth();
        for (member, contact) in self.contacts.clone() {
            self.send(member, Body::Vouch { incarnation: contact.incarnation });
        }
        let counts = |voter: &&MemberId| {
            **voter == self.id
                || self.contacts.get(voter).is_some_and(|it| it.trust >= Trust::Suspect)
        };
        let voters = &self.membership.voters;
        // Two voters need only one sound disk between them, if the other is in touch.
        let is_pair = voters.len() == 2 && voters.iter().any(|it| self.contacts.contains_key(it));
        let suffices = has_quorum
            || is_pair
            || lacks_only_this
            || 2 * voters.iter().filter(counts).count() > voters.len();
        if suffices { Ok(()) } else { Err(VouchError::TooFew) }
    }

    /// Whether there is no leader, or this member has caught up and too few have stored that it runs here.
    pub fn has_use_for_a_vouch(&self) -> bool {
        self.leader().is_none() || self.awaits_the_uninformed()
    }

    /// Why nobody has been elected since a `vouch`.
    pub fn vouch_obstacle(&self) -> VouchError {
        self.voter_ahead_of(self.lasting_end()).map_or(VouchError::TooFew, VouchError::LongerLog)
    }

    /// An operator says that the copy here is the best that any member will have. So it does not date from
    /// before others joined. This member stays a suspect, and an election still takes everyone.
    pub fn accept_copy(&mut self) {
        // Whatever the others' disks show now, a reboot may yet leave them as incomplete as this one.
        let is_small = (2..=MINORITY_MAX).contains(&self.membership.voters.len());
        if !self.trusted && self.is_incomplete && is_small && !self.is_replica() {
            (self.is_incomplete, self.counts_on_order) = (false, true);
        }
    }

    fn trust_on_order(&mut self) {
        self.count_on_order();
        (self.trusted, self.vouched) = (true, Vouched::BeforeElection);
    }

    /// Takes the word of an operator on another member, unless this one knows better. A replica would
    /// only depose the next leader, by the terms that it skips.
    pub(super) fn accept_vouch(&mut self) {
        if self.trust() == Trust::Suspect && !self.is_replica() {
            self.trust_on_order();
        }
        // The word gives up a replica's commits, and this log may be the only one that can win.
        if self.replica_ahead().is_some() && !self.is_replica() {
            self.count_on_order();
        }
        self.accept_word_of_no_growth();
    }

    /// Forgets what an operator has said once the group works without it, and this member has every commit.
    pub(super) fn spend_orders(&mut self) {
        let trusted = self.known_trust().filter(|&trust| trust == Trust::Trusted).count();
        if 2 * trusted > self.membership.voters.len()
            && self.recovery.is_none()
            && self.leader().is_some()
            && self.is_of_this_term(self.commit())
        {
            (self.counts_on_order, self.is_told_of_no_growth) = (false, false);
        }
    }

    /// What the decisions of state transfer go by. The shell says which members are `connected`.
    pub fn transfer_view(&self, connected: impl IntoIterator<Item = MemberId>) -> View {
        View {
            id: self.id,
            leader: self.leader(),
            voters: self.membership.voters.clone(),
            replicas: self.membership.replicas.clone(),
            others: self.others().into_iter().chain(connected).collect(),
            needs_state: self.status().needs_state,
            base: self.base(),
            readable: self.readable(),
            commit: self.commit_index(),
            disputed_term: self.disputed_term(),
        }
    }

    /// What a member needs to go on from a copy of the state at the committed entry `index`.
    pub fn base_at(&self, index: Index) -> Option<LogBase> {
        // After a restart the state may be ahead of the commit index that was flushed, and the
        // group may need this very transfer to commit again. A leader's log has all commits.
        let is_sure = self.leading.is_some() || index <= self.commit().max(self.following.matched);
        let term = self.outline().term(index).filter(|_| is_sure)?;
        Some(LogBase { index, term, membership: self.outline().pin(index)?.clone() })
    }

    /// Makes the log go on after `base`. Entries after it that this member holds are kept.
    pub fn install(&mut self, base: LogBase) -> Result<(), InstallError> {
        let LogBase { index, term, membership } = base;
        if index < self.outline().base() {
            return Err(InstallError::TooOld { state: index, base: self.outline().base() });
        }
        let is_held = self.outline().term(index) == Some(term);
        let is_sound = (1..=index).contains(&membership.0) && term > 0;
        if !is_sound
            || Membership::decode(&membership.1).is_none()
            || !is_held && index <= self.commit()
        {
            return Err(InstallError::Foreign);
        }
        if self.raft.state != StateRole::Follower && index > self.commit() || term > self.term() {
            self.raft.become_follower(term.max(self.term()), raft::INVALID_ID);
            self.postpone_standing();
        }
        if is_held {
            self.raft.raft_log.commit_to(index);
        } else {
            self.proposer.truncated(0);
            self.disk.truncated(0);
            let outline = LogMetadata::after(index, term, membership, self.term_and_vote());
            *self.raft.mut_store() = Store::new(outline.clone());
            let log = &mut self.raft.raft_log;
            (log.unstable.offset, log.committed) = (index + 1, index);
            log.persisted = 0;
            self.start_write(Write::Restart(outline), 0);
        }
        (self.following.stranded_since, self.full_since) = (None, None);
        self.settle();
        Ok(())
    }

    pub(super) fn log_change(&mut self, change: &Change) {
        let next = self.membership.with(change);
        if matches!(*change, Change::Remove(member) | Change::Demote(member) if member == self.id) {
            self.start_hand_over(None);
        } else if next != self.membership && self.could_work(change, &next) {
            self.log_membership(next);
        }
    }

    /// Removing a working voter while others are down could leave the group without a quorum.
    /// An operator who moves votes between replicas and voters means far members too.
    fn could_work(&self, change: &Change, next: &Membership) -> bool {
        let works = |voter| match change {
            _ if voter == self.id => true,
            Change::Promote(_) | Change::Demote(_) => self.keeps_up_from_afar(voter),
            _ => self.keeps_up(voter),
        };
        next.is_valid()
            && next.voters.difference(&self.membership.voters).all(|&voter| works(voter))
            && 2 * next.voters.iter().filter(|&&voter| works(voter)).count() > next.voters.len()
    }

    /// Says whether this member's database works. It may have all the files, and yet never start.
    pub fn set_serves(&mut self, serves: bool) {
        self.serves = serves;
    }

    pub(super) fn tick_learner(&mut self) {
        if let Some(leader) = self.leader()
            && self.serves
            && !self.membership.voters.contains(&self.id)
            && !self.is_replica()
        {
            self.send(leader, Body::Serving);
        }
    }

    pub(super) fn promote_learner(&mut self) {
        let serves = |id| self.served_at.get(&id).is_some_and(|&at| self.now < at + self.silence());
        let ready = self.membership.learners().find(|&it| serves(it) && self.keeps_up(it));
        if let Some(learner) = ready {
            let mut next = self.membership.clone();
            next.voters.insert(learner);
            self.log_membership(next);
        }
    }

    /// One change at a time, and only once this leader has committed: then the majorities of any
    /// two memberships that can be in force at once overlap.
    pub(super) fn log_membership(&mut self, next: Membership) {
        if self.leading.is_some()
            && self.raft.lead_transferee.is_none()
            && !self.has_pending_change()
            && self.is_of_this_term(self.commit())
        {
            self.append(vec![next.entry()]);
        }
    }

    /// Whether the log holds a membership that is not known to be committed.
    pub(super) fn has_pending_change(&self) -> bool {
        self.outline().pin(Index::MAX).is_none_or(|pin| pin.0 > self.commit())
    }

    /// Puts the last committed membership in force, and says whether that was news.
    pub(super) fn apply_membership(&mut self) -> bool {
        let index = self.outline().pin(self.commit()).map_or(0, |pin| pin.0);
        if index == self.membership_index {
            return false;
        }
        let next = self.override_by_orders(Membership::committed_in(self.outline()));
        self.disk.commit_matters |= self.membership_index != 0 || index > self.disk.flushed_commit;
        self.membership_index = index;

        let leaving: Vec<MemberId> = (self.membership.addresses.keys().copied())
            .filter(|member| !next.addresses.contains_key(member))
            .collect();
        if self.leading.is_some() {
            // Their last chance to learn that they are out.
            let (term, commit) = (self.term(), self.commit());
            leaving.iter().for_each(|&member| self.send(member, Body::Commit { term, commit }));
            if !next.voters.contains(&self.id) {
                self.resign();
            }
        } else if self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }

        let steps = (next.voters.iter().map(|&voter| (ConfChangeType::AddNode, voter)))
            .chain(next.non_voters().map(|member| (ConfChangeType::AddLearnerNode, member)))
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
