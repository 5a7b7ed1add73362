//! Leading: keeping track of the followers, and knowing when to stop.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_writeset::MemberId;
use raft::eraftpb::MessageType as Kind;
use raft::{Progress, ProgressState};

use super::all_voter_check::RollCall;
use super::batching::Rounds;
use super::reads::Confirming;
use super::translate::raft_message;
use super::{APPEND_BYTES_MAX, Node};
use crate::quorum::reached;
use crate::{Body, Heartbeat, Index, Trust};

/// A leader whose disk trails the group's commits by this much delays its own clients, who would
/// be better served if it could refuse them and follow.
const DISK_LAG_MAX: Duration = Duration::from_millis(30);

/// How many more heartbeats must find the disk trailing than not, before the leader hands over.
const SLOW_DISK_STRIKES_MAX: u32 = 8;

/// Nothing is appended during a hand-over, so it is soon given up. But a slow leader's takes longer, so
/// each that follows a failed one at once gets twice the time, up to this many times.
const HAND_OVER_DOUBLINGS_MAX: u32 = 3;

/// A member that is far away keeps up if it has what was committed this many heartbeats ago.
const FAR_TICKS: usize = 10;

/// What the leader knows of one incarnation of a follower, from this term alone.
#[derive(Clone, Copy)]
pub struct Follower {
    pub trust: Trust,
    pub heard_at: Option<Duration>,
    pub read_seq: u64,
    /// Its acknowledgements count although it may still be a suspect.
    pub answered_roll: bool,
    /// Whether it last said that it has a database, and how far it has acknowledged while it had one.
    holds_state: bool,
    held: Index,
    advanced_at: Duration,
    /// As it last said in `HeartbeatResponse`, and how often in a row it has complained there.
    pub starved_ticks: u32,
    awaited: Option<u64>,
    pub complaints: u32,
}

impl Default for Follower {
    fn default() -> Self {
        Self {
            trust: Trust::Blank,
            heard_at: None,
            read_seq: 0,
            answered_roll: false,
            holds_state: false,
            held: 0,
            advanced_at: Duration::ZERO,
            starved_ticks: 0,
            awaited: None,
            complaints: 0,
        }
    }
}

#[derive(Default)]
pub struct Leading {
    pub followers: BTreeMap<MemberId, Follower>,
    pub rounds: Rounds,
    pub reads: Confirming,
    pub roll_call: RollCall,
    since: Duration,
    /// When the last hand-over is or was to be given up, and how often its time has been doubled.
    hand_over: Option<(Duration, u32)>,
    slow_disk_strikes: u32,
    /// The commit index at the last heartbeat. A follower that has reached it is keeping up.
    commit_at_tick: Index,
    /// The same at the last heartbeats, oldest first.
    earlier_commits: [Index; FAR_TICKS],
}

impl Node {
    pub(super) fn start_leading(&mut self) {
        let earlier_commits = [self.commit(); FAR_TICKS];
        self.leading = Some(Leading { since: self.now, earlier_commits, ..Leading::default() });
        self.election.leader_found();
        self.following.leader_commit = (self.term(), 0);
        self.tick_at = self.now;
        self.note_trust_of_leader(self.trust());
        self.write_first_entry();
    }

    fn follower(&self, member: MemberId) -> Follower {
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
        of: impl Fn(MemberId, Follower) -> T,
    ) -> Option<T> {
        let passed = self.leading.as_ref().is_some_and(|leading| leading.roll_call.passed);
        let raised = |trust, answered_roll| if answered_roll { Trust::Trusted } else { trust };
        let standing = |&voter: &MemberId| {
            if voter == self.id {
                return (own, raised(self.trust(), passed));
            }
            let follower = self.follower(voter);
            (of(voter, follower), raised(follower.trust, follower.answered_roll))
        };
        let standings: Vec<_> = self.membership.voters.iter().map(standing).collect();
        self.may_act(standings.iter().map(|it| it.1)).then(|| reached(standings))?
    }

    /// An entry is committed once it is on a quorum, and on a majority that have a database too. A
    /// log without a database is no copy of the data. If it counted, the log could move on and be
    /// trimmed while one disk held the only database that it goes on from.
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

    /// `member` has restarted, so it may no longer hold what it acknowledged.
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

    pub(super) fn hear_follower(&mut self, from: MemberId, trust: Trust, body: Body) {
        let (term, index) = match body {
            Body::Appended { term, index, .. } | Body::AppendRejected { term, index, .. } => {
                (term, index)
            }
            Body::HeartbeatResponse { term, .. } => (term, 0),
            _ => return,
        };
        if term > self.term() {
            self.deliver(from, body);
            return self.postpone_standing();
        }
        let is_current = term == self.term() && index <= self.last_index();
        let matched = self.matched(from);
        let Some(leading) = self.leading.as_mut().filter(|_| is_current) else { return };
        if !self.membership.addresses.contains_key(&from) {
            return;
        }
        if !leading.followers.contains_key(&from) {
            leading.roll_call.read_seq = None;
        }
        let follower = leading.followers.entry(from).or_default();
        follower.trust = follower.trust.max(trust);
        follower.heard_at = Some(self.now);
        match body {
            Body::HeartbeatResponse {
                read_seq,
                needs_state,
                held,
                starved_ticks,
                awaited,
                complains,
                ..
            } => {
                (follower.starved_ticks, follower.awaited) = (starved_ticks, awaited);
                follower.complaints =
                    if complains { follower.complaints.saturating_add(1) } else { 0 };
                follower.holds_state = held.is_some();
                follower.held = follower.held.max(held.unwrap_or(0));
                follower.read_seq = follower.read_seq.max(read_seq);
                if !needs_state && self.now >= follower.advanced_at + self.timing.heartbeat {
                    follower.advanced_at = self.now;
                    self.nudge(from, body);
                }
                self.finish_roll_call();
            }
            Body::Appended { holds_state, .. } => {
                follower.holds_state = holds_state;
                follower.held = follower.held.max(if holds_state { index } else { 0 });
                if index > matched {
                    follower.advanced_at = self.now;
                }
                self.deliver(from, body);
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
            _ => self.deliver(from, body),
        }
    }

    /// Finds out whether appends to a follower that makes no progress were lost.
    fn nudge(&mut self, member: MemberId, alive: Body) {
        let base = self.outline().base();
        if let Some(progress) = self.raft.mut_prs().get_mut(member.0)
            && progress.next_idx <= base
        {
            // It does not ask for state, so it has been given some.
            progress.become_probe();
            progress.next_idx = base + 1;
        }
        self.deliver(member, alive);
    }

    /// raft-rs ends a probe only on progress, which a probe without entries need not bring.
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
            self.settle();
            if next(self) == Some(before) {
                break;
            }
        }
    }

    pub(super) fn is_heard(&self, follower: Follower) -> bool {
        follower.heard_at.is_some_and(|at| self.now < at + self.silence())
    }

    pub(super) fn send_heartbeats(&mut self) {
        let Some(read_seq) = self.leading.as_ref().map(|leading| leading.reads.read_seq) else {
            return;
        };
        let (term, commit, base) = (self.term(), self.commit(), self.outline().base());
        let base = (base, self.outline().term(base).unwrap_or(0));
        let can_commit = self.can_commit();
        for member in self.others() {
            let working = can_commit && self.is_heard(self.follower(member));
            let (last, awaited) = (self.last_index(), self.follower(member).awaited);
            let heartbeat = Heartbeat { term, commit, base, read_seq, working, last, awaited };
            self.send(member, Body::Heartbeat(heartbeat));
        }
    }

    pub(super) fn tick_leader(&mut self) {
        let wanted: Vec<Index> = self.raft.prs().iter().map(|(_, peer)| peer.next_idx).collect();
        let is_leader = self.leading.is_some();
        let is_wanted = |first, last| wanted.iter().any(|next| (first..=last).contains(next));
        self.raft.mut_store().retain_fetched(|first, last| is_leader && is_wanted(first, last));
        let Some(leading) = &self.leading else { return };

        let heard_at = self.on_quorum(Some(self.now), |_, follower| follower.heard_at).flatten();
        let silent_at = heard_at.unwrap_or(leading.since) + self.silence();
        if self.now >= silent_at.max(self.patient_until) || self.is_full() {
            return self.resign();
        }
        if self.is_in_the_way() {
            return self.make_way();
        }
        let successor = self.raft.lead_transferee.map(|id| self.follower(MemberId(id)));
        if leading.hand_over.is_none_or(|(until, _)| self.now >= until)
            || successor.is_some_and(|it| !self.is_heard(it))
        {
            self.raft.abort_leader_transfer();
        }
        if self.can_commit() {
            self.working_at = self.working_at.max(heard_at);
            self.slowness.leader_works(self.now);
        }
        self.start_roll_call();
        self.send_heartbeats();
        self.watch_own_disk();
        self.promote_learner();
        let commit = self.commit();
        if let Some(leading) = &mut self.leading {
            leading.earlier_commits.rotate_left(1);
            (leading.commit_at_tick, leading.earlier_commits[FAR_TICKS - 1]) = (commit, commit);
        }
    }

    /// Tells the followers, who may still hear this member although it does not hear them.
    pub(super) fn resign(&mut self) {
        let term = self.term();
        self.others().into_iter().for_each(|member| self.send(member, Body::Resign { term }));
        self.raft.become_follower(term, raft::INVALID_ID);
        self.leading = None;
        self.postpone_standing();
    }

    fn watch_own_disk(&mut self) {
        let is_slow = self.disk.pending.front().is_some_and(|write| {
            // One huge entry is slow to flush on any disk.
            write.bytes <= 8 * APPEND_BYTES_MAX
                && write.overtaken_at.is_some_and(|at| self.now >= at + DISK_LAG_MAX)
        });
        let Some(Leading { slow_disk_strikes: strikes, .. }) = &mut self.leading else { return };
        *strikes = if is_slow { *strikes + 1 } else { strikes.saturating_sub(1) };
        if *strikes >= SLOW_DISK_STRIKES_MAX && self.timing.replaces_slow_leader {
            *strikes = 0;
            self.start_hand_over(None);
        }
    }

    /// Whether `member` could vote or lead without holding anyone up.
    pub(super) fn keeps_up(&self, member: MemberId) -> bool {
        self.leading.as_ref().is_some_and(|it| self.has_reached(member, it.commit_at_tick))
    }

    /// The same, but for its distance.
    pub(super) fn keeps_up_from_afar(&self, member: MemberId) -> bool {
        self.leading.as_ref().is_some_and(|it| self.has_reached(member, it.earlier_commits[0]))
    }

    fn has_reached(&self, member: MemberId, index: Index) -> bool {
        let follower = self.follower(member);
        follower.trust == Trust::Trusted
            && follower.holds_state
            && self.is_heard(follower)
            && self.matched(member) >= index
    }

    pub(super) fn start_hand_over(&mut self, to: Option<MemberId>) {
        let successor = (self.membership.voters.iter().copied())
            .filter(|&voter| to.is_none_or(|to| to == voter) && self.keeps_up(voter))
            .max_by_key(|&voter| (self.matched(voter), self.follower(voter).heard_at));
        if let (Some(successor), Some(leading)) = (successor, &mut self.leading)
            && self.raft.lead_transferee.is_none()
        {
            let failed =
                leading.hand_over.filter(|&(until, _)| self.now < until + self.timing.quorum_grace);
            let doublings = failed.map_or(0, |(_, it)| HAND_OVER_DOUBLINGS_MAX.min(it + 1));
            leading.hand_over =
                Some((self.now + self.timing.silence * (1 << doublings), doublings));
            self.step(raft_message(Kind::MsgTransferLeader, successor, 0));
        }
    }
}
