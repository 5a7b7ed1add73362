//! Noticing that the leader is gone, campaigning, and counting votes.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use interlock_writeset::MemberId;
use raft::StateRole;
use raft::eraftpb::MessageType as Kind;

use super::Node;
use super::translate::raft_message;
use crate::{Index, MessageBody, Term, Timing, Trust, is_quorum};

/// Members that lose their leader campaign one after another, this far apart, so that the first
/// has usually won before the second starts.
const STAGGER: Duration = Duration::from_millis(20);

/// This member's election timer, and the votes that it has received.
pub struct Election {
    /// When to campaign, if there is no leader by then.
    campaign_at: Duration,
    /// Terms entered since there was a leader. Waiting grows with it, so that slow disks can vote.
    attempts: u32,
    /// The term and kind of vote that `votes` are for.
    votes_for: (Term, bool),
    votes: BTreeMap<MemberId, Trust>,
    /// The highest commit index that another candidate has shown.
    rival_commit: Index,
    random: u64,
}

impl Election {
    /// Sets the first election timeout. `seed` randomizes the timeouts.
    pub fn new(seed: u64, timing: Timing, is_alone: bool) -> Self {
        let mut election = Self {
            campaign_at: Duration::ZERO,
            attempts: 0,
            votes_for: (0, true),
            votes: BTreeMap::new(),
            rival_commit: 0,
            random: seed,
        };
        // Long enough for a leader, if there is one, to find this member first.
        // A sole voter waits for other candidates too: its disk may date from before they joined.
        let wait = timing.leader_timeout * if is_alone { 2 } else { 1 };
        election.campaign_at = wait + election.up_to(timing.heartbeat);
        election
    }

    /// Resets the backoff, now that there is a leader.
    pub fn leader_found(&mut self) {
        self.attempts = 0;
        self.rival_commit = 0;
    }

    fn up_to(&mut self, limit: Duration) -> Duration {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        limit * (self.random >> 54) as u32 / 1024
    }
}

impl Node {
    /// Records that the connection from `member` has closed. If that was the leader, this member
    /// campaigns without waiting for the timeout. Should the leader be alive after all, the others
    /// ignore the pre-vote.
    pub fn disconnected(&mut self, member: MemberId) {
        if member != self.id && self.leader() == Some(member) {
            self.raft.leader_id = raft::INVALID_ID;
            let rank = |voter: MemberId| voter.0.wrapping_sub(member.0);
            let ahead = self.membership.voters.iter().filter(|&&voter| rank(voter) < rank(self.id));
            self.election.campaign_at = self.now + STAGGER * ahead.count().max(1) as u32;
        }
    }

    /// When the election timeout expires. `None` on the leader.
    pub(super) fn election_due(&self) -> Option<Duration> {
        let due = match self.leader() {
            Some(leader) if leader == self.id => return None,
            Some(_) => {
                self.following.heard_at
                    + self.timing.leader_timeout.max(self.adaptive_timeout.leader_timeout_min())
            }
            None => self.election.campaign_at,
        };
        Some(due.max(self.grace_until))
    }

    /// If the election timeout has expired, gives up on the leader or starts a pre-vote.
    pub(super) fn check_election_timeout(&mut self) {
        if self.election_due().is_none_or(|due| self.now < due) {
            return;
        }
        if let Some(leader) = self.leader() {
            return self.disconnected(leader);
        }
        self.postpone_campaign();
        if self.may_campaign() && self.disk.pending.is_empty() {
            self.election.votes.clear();
            self.step(raft_message(Kind::MsgHup, self.id, 0));
        } else if !self.may_campaign() && self.membership.voters.contains(&self.id) {
            // Voters that do not campaign would otherwise say nothing, and report one another absent.
            let term = self.term();
            for member in self.others() {
                self.send(member, MessageBody::SteppedDown { term });
            }
        }
    }

    /// Whether this member is a voter whose log has every commit that it has heard of. A log that
    /// lacks one could win only among the voters of a membership that is long gone.
    fn may_campaign(&self) -> bool {
        let is_behind = self.last_index() < self.election.rival_commit.max(self.commit_index());
        self.membership.voters.contains(&self.id) && (!is_behind || self.survivors.is_some())
    }

    /// How long a leader goes without a quorum before it gives up.
    pub(super) fn quorum_timeout(&self) -> Duration {
        self.timing.leader_timeout.max(self.adaptive_timeout.timeout())
    }

    /// The least time that this member gives an election before it campaigns itself, or again.
    fn election_timeout(&self) -> Duration {
        let backoff = self.timing.heartbeat * (1 << self.election.attempts.min(4));
        backoff.max(self.adaptive_timeout.timeout())
    }

    /// Restarts the election timer, with a random timeout.
    pub(super) fn postpone_campaign(&mut self) {
        let wait = self.election_timeout();
        self.election.campaign_at = self.now + wait + self.election.up_to(wait);
    }

    /// After granting a pre-vote, delays this member's own campaign so that the other can finish.
    pub(super) fn give_candidate_time(&mut self, pre_vote: bool) {
        if pre_vote {
            self.election.campaign_at = self.election.campaign_at.max(self.now + STAGGER);
        }
    }

    /// Handles a request for a vote, an answer to one, or `TimeoutNow`.
    pub(super) fn handle_election_message(
        &mut self,
        from: MemberId,
        trust: Trust,
        body: MessageBody,
    ) {
        let term_before = self.term();
        if let MessageBody::RequestVote { commit, .. } = body {
            self.election.rival_commit = self.election.rival_commit.max(commit.0);
        }
        if let MessageBody::VoteGranted { term, pre_vote: false, .. }
        | MessageBody::VoteRejected { term, pre_vote: false, .. } = body
        {
            self.adaptive_timeout.answered(term, self.now);
        }
        match body {
            // raft-rs would vote for the same member twice in a term. But that member may have
            // forgotten that it won, and would then fill one term with two different logs.
            MessageBody::RequestVote { term, pre_vote, .. }
                if term == self.term() && self.raft.vote == from.0 =>
            {
                if pre_vote {
                    // It learns from this that it has used the term already.
                    self.send(from, MessageBody::VoteRejected { term, pre_vote, commit: (0, 0) });
                }
            }
            MessageBody::VoteGranted { term, pre_vote, candidate } => {
                if candidate == self.incarnation {
                    self.count_vote(from, trust, term, pre_vote);
                }
            }
            // A sole voter would win on the spot, and may not lead with unflushed entries.
            MessageBody::TimeoutNow { .. } if self.membership.voters.len() < 2 => {}
            _ => self.step_raft(from, body),
        }
        if self.term() != term_before {
            self.election.attempts += 1;
            self.postpone_campaign();
            if self.raft.state == StateRole::Candidate {
                self.adaptive_timeout.campaign_started(
                    self.term(),
                    self.now,
                    self.election_timeout(),
                );
            }
        }
    }

    /// Counts a granted vote. raft-rs is shown none until together they make a quorum, since it
    /// would count suspects.
    fn count_vote(&mut self, from: MemberId, trust: Trust, term: Term, pre_vote: bool) {
        let votes_for = match self.raft.state {
            StateRole::PreCandidate => (self.term() + 1, true),
            StateRole::Candidate => (self.term(), false),
            StateRole::Follower | StateRole::Leader => return,
        };
        if mem::replace(&mut self.election.votes_for, votes_for) != votes_for {
            self.election.votes.clear();
        }
        // Votes gathered over a long time could come from more than a minority of old disks.
        let is_late = !pre_vote && self.now > self.election.campaign_at;
        if (term, pre_vote) != votes_for
            || is_late
            || self.raft.raft_log.persisted < self.last_index()
        {
            return;
        }
        let own_trust = self.trust();
        self.election.votes.extend([(from, trust), (self.id, own_trust)]);
        let voters = &self.membership.voters;
        let present = voters.iter().filter_map(|voter| self.election.votes.get(voter));
        // A forced recovery hears every survivor, so that the longest log among them wins.
        let ceiling = if self.survivors.is_some() { Trust::Suspect } else { Trust::Trusted };
        if is_quorum(voters.len(), present.map(|&trust| trust.min(ceiling))) {
            for voter in mem::take(&mut self.election.votes).into_keys() {
                self.step_raft(
                    voter,
                    MessageBody::VoteGranted { term, pre_vote, candidate: self.incarnation },
                );
            }
        }
    }
}
