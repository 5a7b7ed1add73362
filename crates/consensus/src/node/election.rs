//! Noticing that the leader is gone, standing for election, and counting votes.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use interlock_writeset::MemberId;
use raft::StateRole;
use raft::eraftpb::MessageType as Kind;

use super::Node;
use super::translate::raft_message;
use crate::{Body, Index, Term, Timing, Trust, is_quorum};

/// Members that lose their leader stand one after another, this far apart, so that the first has
/// usually won before the second starts.
const STAGGER: Duration = Duration::from_millis(20);

pub struct Election {
    /// When to stand, if there is no leader by then.
    stand_at: Duration,
    /// Terms entered since there was a leader. Waiting grows with it, so that slow disks can vote.
    attempts: u32,
    /// The term and kind of vote that `grants` are for.
    round: (Term, bool),
    grants: BTreeMap<MemberId, Trust>,
    /// The highest commit index that another candidate has shown.
    rival_commit: Index,
    /// The last candidate to ask for a vote knew of an order. The vote's `survivors` then hold it to this member's.
    pub is_asked_in_a_recovery: bool,
    random: u64,
}

impl Election {
    pub fn new(seed: u64, timing: Timing, is_alone: bool) -> Self {
        let (round, grants) = ((0, true), BTreeMap::new());
        let mut election = Self {
            stand_at: Duration::ZERO,
            attempts: 0,
            round,
            grants,
            rival_commit: 0,
            is_asked_in_a_recovery: false,
            random: seed,
        };
        // Long enough for a leader, if there is one, to find this member first.
        // A sole voter waits for other candidates too: its disk may date from before they joined.
        let wait = timing.silence * if is_alone { 2 } else { 1 };
        election.stand_at = wait + election.up_to(timing.heartbeat);
        election
    }

    pub fn leader_found(&mut self) {
        (self.attempts, self.rival_commit) = (0, 0);
    }

    fn up_to(&mut self, limit: Duration) -> Duration {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        limit * (self.random >> 54) as u32 / 1024
    }
}

/// The largest minority of the largest group. No more disks than this may go back at once.
pub(super) const MINORITY_MAX: usize = 4;

impl Node {
    /// The connection from `member` has closed. If it was the leader, there is no need to wait for
    /// its silence: should it be alive after all, the others will ignore its requests for votes.
    pub fn disconnected(&mut self, member: MemberId) {
        if member != self.id && self.leader() == Some(member) {
            self.raft.leader_id = raft::INVALID_ID;
            let turn = |voter: MemberId| voter.0.wrapping_sub(member.0);
            let ahead = self.membership.voters.iter().filter(|&&voter| turn(voter) < turn(self.id));
            self.election.stand_at = self.now + STAGGER * ahead.count().max(1) as u32;
        }
    }

    pub(super) fn hear_resignation(&mut self, from: MemberId, trust: Trust, term: Term) {
        if term == self.term() {
            self.disconnected(from);
        }
        // A voter that does not stand would never hear of an empty one, which only answers.
        if self.trust() == Trust::Blank && trust != Trust::Blank {
            self.send(from, Body::Resign { term: self.term() });
        }
    }

    pub(super) fn election_due(&self) -> Option<Duration> {
        let due = match self.leader() {
            Some(leader) if leader == self.id => return None,
            Some(_) => {
                self.following.heard_at + self.timing.silence.max(self.slowness.silence_min())
            }
            None => self.election.stand_at + self.progress.reluctance(self.now),
        };
        Some(due.max(self.patient_until))
    }

    pub(super) fn watch_leader(&mut self) {
        if self.election_due().is_none_or(|due| self.now < due) {
            return;
        }
        if let Some(leader) = self.leader() {
            return self.disconnected(leader);
        }
        self.postpone_standing();
        if self.may_stand() && self.disk.pending.is_empty() {
            self.election.grants.clear();
            if self.membership.voters.len() == 1 && !self.is_witnessed {
                self.draw_term();
            }
            self.step(raft_message(Kind::MsgHup, self.id, 0));
        } else if !self.may_stand() && self.membership.voters.contains(&self.id) {
            // Voters that do not stand would otherwise say nothing, and report one another absent.
            let term = self.term();
            self.others().into_iter().for_each(|member| self.send(member, Body::Resign { term }));
        } else if self.is_replica() {
            self.show_last_commit();
        }
    }

    /// A log that lacks a commit could win only among the voters of a membership that is long gone.
    fn may_stand(&self) -> bool {
        let is_behind = self.lasting_end().0 < self.election.rival_commit.max(self.commit_index());
        // A sole voter wins without a count.
        let may_win = self.membership.voters.len() > 1 || self.may_act([self.trust()]);
        self.membership.voters.contains(&self.id)
            && may_win
            && !self.has_forked
            && !self.is_expelled()
            && !self.yields_to_a_rival()
            && self.replica_ahead().is_none()
            && !self.is_full()
            && (!is_behind && !self.may_have_been_joined() || self.recovery.is_some())
    }

    /// Whether the voters' disks may all date from before others joined, or from before a replica became a voter.
    pub(super) fn may_have_been_joined(&self) -> bool {
        let may_be_current =
            |id| self.contacts.get(id).is_some_and(|it| it.trust >= Trust::Suspect);
        let voters = &self.membership.voters;
        !self.trusted
            && match voters.len() {
                1 => self.is_incomplete || self.knows_of_others,
                count => {
                    (count <= MINORITY_MAX || !self.membership.replicas.is_empty())
                        && self.is_incomplete
                        && !voters.iter().any(may_be_current)
                }
            }
    }

    /// Says that there are other members, or were, whatever the log says.
    pub fn set_knows_of_others(&mut self) {
        self.knows_of_others = true;
    }

    /// Says that this is the log that the member last wrote on this machine.
    pub fn set_witnessed(&mut self) {
        self.is_witnessed = true;
        // Only its database can be a copy, so it lacks no entry that it has acknowledged. One voter or
        // two may be the founders of a group that has left their disks behind, and so they wait.
        self.is_incomplete &= self.membership.voters.len() < 3;
    }

    /// How long a leader goes without a quorum before it gives up.
    pub(super) fn silence(&self) -> Duration {
        self.timing.silence.max(self.slowness.timeout())
    }

    /// The least time that this member gives an election before it stands itself, or again.
    fn election_timeout(&self) -> Duration {
        let backoff = self.timing.heartbeat * (1 << self.election.attempts.min(4));
        backoff.max(self.slowness.timeout())
    }

    pub(super) fn postpone_standing(&mut self) {
        let wait = self.election_timeout();
        self.election.stand_at = self.now + wait + self.election.up_to(wait);
    }

    pub(super) fn give_candidate_time(&mut self, pre_vote: bool) {
        if pre_vote {
            self.election.stand_at = self.election.stand_at.max(self.now + STAGGER);
        }
    }

    pub(super) fn hear_election(&mut self, from: MemberId, trust: Trust, body: Body) {
        if let Body::RequestVote { last, settled, .. } = body {
            self.election.is_asked_in_a_recovery = settled.is_some();
            self.shown_logs.insert(from, (last, self.now));
            if self.voter_ahead_of(last).is_some() {
                return;
            }
        }
        if let Body::RequestVote { term, last, pre_vote, .. } = body
            && self.counts_on_order
        {
            self.skip_terms_unless_past(term, last.1);
            if !pre_vote && term >= self.term() {
                self.note_election();
            }
        }
        let term_before = self.term();
        // A commit of an earlier term than the last one here is further on only in a lost history.
        if let Body::RequestVote { commit, .. } = body
            && Some(commit.1) >= self.outline().term(self.commit())
        {
            self.election.rival_commit = self.election.rival_commit.max(commit.0);
        }
        if let Body::VoteGranted { term, pre_vote: false, .. }
        | Body::VoteRejected { term, pre_vote: false, .. } = body
        {
            self.slowness.answered(term, self.now);
        }
        match body {
            // raft-rs would vote for the same member twice in a term. But that member may have
            // forgotten that it won, and would then fill one term with two different logs.
            Body::RequestVote { term, pre_vote, .. }
                if term == self.term() && self.raft.vote == from.0 =>
            {
                if pre_vote {
                    // It learns from this that it has used the term already.
                    self.send(from, Body::VoteRejected { term, pre_vote, commit: (0, 0) });
                }
            }
            Body::VoteGranted { term, pre_vote, candidate, survivors, .. } => {
                if candidate == self.incarnation && !survivors.iter().any(|&it| self.leaves_out(it))
                {
                    self.count_grant(from, trust, term, pre_vote);
                }
            }
            // A sole voter would win on the spot, and may not lead with unflushed entries.
            Body::TimeoutNow { .. } if self.membership.voters.len() < 2 || self.is_full() => {}
            _ => self.deliver(from, body),
        }
        if self.term() != term_before {
            self.election.attempts += 1;
            self.postpone_standing();
            if self.raft.state == StateRole::Candidate {
                self.slowness.stood(self.term(), self.now, self.election_timeout());
            }
        }
    }

    /// raft-rs is shown no vote until together they make a quorum.
    fn count_grant(&mut self, from: MemberId, trust: Trust, term: Term, pre_vote: bool) {
        let round = match self.raft.state {
            StateRole::PreCandidate => (self.term() + 1, true),
            StateRole::Candidate => (self.term(), false),
            StateRole::Follower | StateRole::Leader => return,
        };
        if mem::replace(&mut self.election.round, round) != round {
            self.election.grants.clear();
        }
        // Votes gathered over a long time could come from more than a minority of old disks.
        let is_late = !pre_vote && self.now > self.election.stand_at;
        if (term, pre_vote) != round || is_late || self.raft.raft_log.persisted < self.last_index()
        {
            return;
        }
        let own_trust = self.trust();
        self.election.grants.extend([(from, trust), (self.id, own_trust)]);
        let voters = &self.membership.voters;
        let present = voters.iter().filter_map(|voter| self.election.grants.get(voter).copied());
        // A forced recovery hears every survivor, so that the longest log among them wins.
        let ceiling = if self.recovery.is_some() { Trust::Suspect } else { Trust::Trusted };
        if !is_quorum(voters.len(), present.clone().map(|trust| trust.min(ceiling)))
            || !self.may_act(present.clone())
            || self.voter_ahead_of(self.lasting_end()).is_some()
        {
            return;
        }
        let trusted = present.clone().filter(|&trust| trust == Trust::Trusted).count();
        let may_have_gone_back = 2 * trusted <= voters.len();
        // A commit is lost if a majority held it, and each of them has lost data.
        let sound = present.filter(|&trust| trust >= Trust::Suspect).count();
        let may_lack_commits = self.counts_on_order || 2 * sound < voters.len();
        if may_lack_commits && self.skip_terms_unless_past(term, self.lasting_end().1) {
            return;
        }
        if !pre_vote {
            self.note_election();
        }
        let term = term + if pre_vote && may_have_gone_back { self.draw_term() } else { 0 };
        for voter in mem::take(&mut self.election.grants).into_keys() {
            self.deliver(
                voter,
                Body::VoteGranted {
                    term,
                    pre_vote,
                    candidate: self.incarnation,
                    order: None,
                    survivors: [].into(),
                },
            );
        }
    }
}
