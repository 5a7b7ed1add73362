//! The leader's work: it tracks the followers, works out the commit index, sends heartbeats, and
//! steps down or transfers its leadership.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_writeset::MemberId;
use raft::eraftpb::MessageType as Kind;
use raft::{Progress, ProgressState};

use super::all_voter_check::AllVoterCheck;
use super::batching::Batcher;
use super::reads::ReadConfirmations;
use super::translate::raft_message;
use super::{APPEND_BYTES_MAX, Node};
use crate::quorum::reached;
use crate::{Heartbeat, Index, MessageBody, Trust};

/// A leader whose disk trails the group's commits by this much delays its own clients, who would
/// be better served if it could refuse them and follow.
const DISK_LAG_MAX: Duration = Duration::from_millis(30);

/// How many more heartbeats must find the disk trailing than not, before the leader transfers
/// its leadership.
const SLOW_DISK_STRIKES_MAX: u32 = 8;

/// What the leader knows of one incarnation of a follower, from this term alone.
#[derive(Clone, Copy)]
pub struct FollowerState {
    pub trust: Trust,
    pub heard_at: Option<Duration>,
    pub read_seq: u64,
    /// Its acknowledgements count although it may still be a suspect.
    pub passed_all_voter_check: bool,
    /// Whether it last said that it has a database, and how far it has acknowledged while it had one.
    holds_state: bool,
    held: Index,
    advanced_at: Duration,
}

impl Default for FollowerState {
    fn default() -> Self {
        Self {
            trust: Trust::Blank,
            heard_at: None,
            read_seq: 0,
            passed_all_voter_check: false,
            holds_state: false,
            held: 0,
            advanced_at: Duration::ZERO,
        }
    }
}

/// The state that a member has only while it leads.
#[derive(Default)]
pub struct Leading {
    pub followers: BTreeMap<MemberId, FollowerState>,
    pub batcher: Batcher,
    pub reads: ReadConfirmations,
    pub all_voter_check: AllVoterCheck,
    since: Duration,
    transfer_started_at: Duration,
    slow_disk_strikes: u32,
    /// The commit index at the last heartbeat. A follower that has reached it is keeping up.
    commit_at_tick: Index,
}

impl Node {
    /// Sets up the leader's state, and makes the first heartbeats due at once.
    pub(super) fn start_leading(&mut self) {
        self.leading = Some(Leading { since: self.now, ..Leading::default() });
        self.election.leader_found();
        self.following.leader_commit = (self.term(), 0);
        self.tick_at = self.now;
    }

    fn follower(&self, member: MemberId) -> FollowerState {
        let known = self.leading.as_ref().and_then(|leading| leading.followers.get(&member));
        known.copied().unwrap_or_default()
    }

    fn matched(&self, member: MemberId) -> Index {
        self.raft.prs().get(member.0).map_or(0, |progress| progress.matched)
    }

    /// The highest value that a quorum has reached, if this member has reached `own`.
    pub(super) fn on_quorum<T: Ord + Copy>(
        &self,
        own: T,
        of: impl Fn(MemberId, FollowerState) -> T,
    ) -> Option<T> {
        let passed = self.leading.as_ref().is_some_and(|leading| leading.all_voter_check.passed);
        let raised = |trust, passed_all_voter_check| {
            if passed_all_voter_check { Trust::Trusted } else { trust }
        };
        let progress_of = |&voter: &MemberId| {
            if voter == self.id {
                return (own, raised(self.trust(), passed));
            }
            let follower = self.follower(voter);
            (of(voter, follower), raised(follower.trust, follower.passed_all_voter_check))
        };
        reached(self.membership.voters.iter().map(progress_of).collect())
    }

    /// The highest index that may be committed. An entry is committed once it is on a quorum, and
    /// on a majority that have a database too. A log without a database is no copy of the data. If
    /// it counted, the log could move on and be trimmed while one disk held the only database that
    /// it goes on from.
    pub(super) fn index_on_quorum(&self) -> Index {
        let own = self.raft.raft_log.persisted;
        let held = |&voter: &MemberId| match voter == self.id {
            true => (if self.holds_state { own } else { 0 }, Trust::Trusted),
            false => (self.follower(voter).held.min(self.matched(voter)), Trust::Trusted),
        };
        let with_state = reached(self.membership.voters.iter().map(held).collect());
        self.on_quorum(own, |voter, _| self.matched(voter)).min(with_state).unwrap_or(0)
    }

    /// The voters in touch that have no database, if this leader cannot commit until they do.
    pub(super) fn awaited_databases(&self) -> Vec<MemberId> {
        let voters = &self.membership.voters;
        let present =
            voters.iter().filter(|&&it| it == self.id || self.is_heard(self.follower(it)));
        let (holding, lacking): (Vec<_>, Vec<_>) = present.partition(|&&voter| {
            if voter == self.id { self.holds_state } else { self.follower(voter).holds_state }
        });
        if self.leading.is_none() || 2 * holding.len() > voters.len() {
            Vec::new()
        } else {
            lacking
        }
    }

    fn can_commit(&self) -> bool {
        self.is_of_this_term(self.commit()) && self.awaited_databases().is_empty()
    }

    /// Resets what the leader knows of `member`, which has restarted and may no longer hold what it
    /// acknowledged.
    pub(super) fn forget_progress(&mut self, member: MemberId) {
        let Some(leading) = &mut self.leading else { return };
        leading.followers.remove(&member);
        let next = self.last_index() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(member.0) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
    }

    /// Handles a follower's answer to an append or a heartbeat.
    pub(super) fn handle_follower_response(
        &mut self,
        from: MemberId,
        trust: Trust,
        body: MessageBody,
    ) {
        let (term, index) = match body {
            MessageBody::AppendAccepted { term, index, .. }
            | MessageBody::AppendRejected { term, index, .. } => (term, index),
            MessageBody::HeartbeatResponse { term, .. } => (term, 0),
            _ => return,
        };
        if term > self.term() {
            self.step_raft(from, body);
            return self.postpone_campaign();
        }
        let is_current = term == self.term() && index <= self.last_index();
        let matched = self.matched(from);
        let Some(leading) = self.leading.as_mut().filter(|_| is_current) else { return };
        if !self.membership.addresses.contains_key(&from) {
            return;
        }
        if !leading.followers.contains_key(&from) {
            leading.all_voter_check.read_seq = None;
        }
        let follower = leading.followers.entry(from).or_default();
        follower.trust = follower.trust.max(trust);
        follower.heard_at = Some(self.now);
        match body {
            MessageBody::HeartbeatResponse { read_seq, needs_state, held, .. } => {
                follower.holds_state = held.is_some();
                follower.held = follower.held.max(held.unwrap_or(0));
                follower.read_seq = follower.read_seq.max(read_seq);
                if !needs_state && self.now >= follower.advanced_at + self.timing.heartbeat {
                    follower.advanced_at = self.now;
                    self.probe_stalled_follower(from, body);
                }
                self.finish_all_voter_check();
            }
            MessageBody::AppendAccepted { holds_state, .. } => {
                follower.holds_state = holds_state;
                follower.held = follower.held.max(if holds_state { index } else { 0 });
                if index > matched {
                    follower.advanced_at = self.now;
                }
                self.step_raft(from, body);
                self.finish_probe(from, index);
            }
            // An append overtook the one before it, which has arrived since. raft-rs takes that
            // for old news, and would leave the follower waiting for the next append.
            _ if index == matched && matched > 0 => {
                self.raft
                    .mut_prs()
                    .get_mut(from.0)
                    .into_iter()
                    .for_each(Progress::become_replicate);
                self.send_backlog(from);
            }
            _ => self.step_raft(from, body),
        }
    }

    /// Finds out whether appends to a follower that makes no progress were lost.
    fn probe_stalled_follower(&mut self, member: MemberId, response: MessageBody) {
        let base = self.metadata().base();
        if let Some(progress) = self.raft.mut_prs().get_mut(member.0)
            && progress.next_idx <= base
        {
            // It does not ask for state, so it has been given some.
            progress.become_probe();
            progress.next_idx = base + 1;
        }
        self.step_raft(member, response);
    }

    /// Goes back to pipelining appends once a probe is accepted. raft-rs ends a probe only on
    /// progress, which a probe without entries need not bring.
    fn finish_probe(&mut self, member: MemberId, index: Index) {
        if let Some(progress) = self.raft.mut_prs().get_mut(member.0)
            && progress.state == ProgressState::Probe
            && index + 1 >= progress.next_idx
        {
            progress.become_replicate();
            self.send_backlog(member);
        }
    }

    /// Sends what `member` lacks, as far as its window and the entries in memory go.
    pub(super) fn send_backlog(&mut self, member: MemberId) {
        let next = |node: &Self| node.raft.prs().get(member.0).map(|progress| progress.next_idx);
        while let Some(before) = next(self).filter(|&next| next <= self.last_index()) {
            self.raft.send_append(member.0);
            self.sync_with_raft();
            if next(self) == Some(before) {
                break;
            }
        }
    }

    /// Whether `member` has lately answered this leader.
    pub(super) fn hears(&self, member: MemberId) -> bool {
        self.is_heard(self.follower(member))
    }

    fn is_heard(&self, follower: FollowerState) -> bool {
        follower.heard_at.is_some_and(|at| self.now < at + self.quorum_timeout())
    }

    /// On the leader, sends a heartbeat to every other member.
    pub(super) fn send_heartbeats(&mut self) {
        let Some(read_seq) = self.leading.as_ref().map(|leading| leading.reads.read_seq) else {
            return;
        };
        let term = self.term();
        let commit = self.commit();
        let base = self.metadata().base();
        let base = (base, self.metadata().term(base).unwrap_or(0));
        let can_commit = self.can_commit();
        for member in self.others() {
            let working = can_commit && self.is_heard(self.follower(member));
            self.send(
                member,
                MessageBody::Heartbeat(Heartbeat { term, commit, base, read_seq, working }),
            );
        }
    }

    /// The leader's periodic work: it steps down if no quorum answers, sends heartbeats, checks its
    /// own disk and promotes a learner.
    pub(super) fn tick_leader(&mut self) {
        let wanted: Vec<Index> = self.raft.prs().iter().map(|(_, peer)| peer.next_idx).collect();
        let is_leader = self.leading.is_some();
        let is_wanted = |first, last| wanted.iter().any(|next| (first..=last).contains(next));
        self.raft.mut_store().retain_fetched(|first, last| is_leader && is_wanted(first, last));
        let Some(leading) = &self.leading else { return };

        let heard_at = self.on_quorum(Some(self.now), |_, follower| follower.heard_at).flatten();
        let silent_at = heard_at.unwrap_or(leading.since) + self.quorum_timeout();
        if self.now >= silent_at.max(self.grace_until) {
            return self.step_down();
        }
        if self.now >= leading.transfer_started_at + self.timing.leader_timeout {
            self.raft.abort_leader_transfer();
        }
        if self.can_commit() {
            self.working_at = self.working_at.max(heard_at);
            self.adaptive_timeout.leader_works(self.now);
        }
        self.start_all_voter_check();
        self.send_heartbeats();
        self.check_own_disk();
        self.promote_learner();
        self.record_support();
        let commit = self.commit();
        self.leading.iter_mut().for_each(|leading| leading.commit_at_tick = commit);
    }

    /// Becomes a follower, and tells the others, who may still hear this member although it does
    /// not hear them.
    pub(super) fn step_down(&mut self) {
        let term = self.term();
        self.others()
            .into_iter()
            .for_each(|member| self.send(member, MessageBody::SteppedDown { term }));
        self.raft.become_follower(term, raft::INVALID_ID);
        self.leading = None;
        self.postpone_campaign();
    }

    fn check_own_disk(&mut self) {
        let is_slow = self.disk.pending.front().is_some_and(|write| {
            // One huge entry is slow to flush on any disk.
            write.bytes <= 8 * APPEND_BYTES_MAX
                && write.overtaken_at.is_some_and(|at| self.now >= at + DISK_LAG_MAX)
        });
        let Some(Leading { slow_disk_strikes: strikes, .. }) = &mut self.leading else { return };
        *strikes = if is_slow { *strikes + 1 } else { strikes.saturating_sub(1) };
        if *strikes >= SLOW_DISK_STRIKES_MAX {
            *strikes = 0;
            self.start_leadership_transfer(None);
        }
    }

    /// Whether `member` could vote or lead without holding anyone up.
    pub(super) fn keeps_up(&self, member: MemberId) -> bool {
        let follower = self.follower(member);
        let recent = self.leading.as_ref().map_or(Index::MAX, |leading| leading.commit_at_tick);
        follower.trust == Trust::Trusted
            && follower.holds_state
            && self.is_heard(follower)
            && self.matched(member) >= recent
    }

    /// On the leader, starts a transfer to `to`, or to the voter that is furthest along. Does
    /// nothing unless that voter keeps up.
    pub(super) fn start_leadership_transfer(&mut self, to: Option<MemberId>) {
        let successor = (self.membership.voters.iter().copied())
            .filter(|&voter| to.is_none_or(|to| to == voter) && self.keeps_up(voter))
            .max_by_key(|&voter| (self.matched(voter), self.follower(voter).heard_at));
        if let (Some(successor), Some(leading)) = (successor, &mut self.leading)
            && self.raft.lead_transferee.is_none()
        {
            leading.transfer_started_at = self.now;
            self.step(raft_message(Kind::MsgTransferLeader, successor, 0));
        }
    }
}
