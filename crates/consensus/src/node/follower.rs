//! Following a leader, and sending it this member's commands.

use std::mem;
use std::time::Duration;

use interlock_writeset::MemberId;

use super::{APPEND_BYTES_MAX, Node};
use crate::{Body, Heartbeat, Index, Term, Trust, WireEntry};

/// How long commands wait for an acknowledgement to travel with, before they go alone.
const FORWARD_WAIT_MAX: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Following {
    pub term: Term,
    /// Up to here, this incarnation has seen its log match that of this term's leader. What the
    /// leader remembers of it may date from another disk.
    pub matched: Index,
    /// A suspect is cleared once it has flushed this far.
    pub clears_at: Option<Index>,
    /// When that was first known.
    pub caught_up_at: Option<Duration>,
    /// The highest commit index heard from the latest leader, after its term.
    pub leader_commit: (Term, Index),
    pub heard_at: Duration,
    /// Since when the leader's log has begun beyond the end of this one.
    pub stranded_since: Option<Duration>,
    /// Since when commands have been waiting to be forwarded.
    gathering_since: Option<Duration>,
}

impl Following {
    pub fn start_term(&mut self, term: Term) {
        (self.term, self.matched, self.clears_at) = (term, 0, None);
    }
}

impl Node {
    pub(super) fn follow(&mut self, from: MemberId, body: Body) {
        if self.notice_fork(from, &body) {
            return;
        }
        let (term, commit, heartbeat) = match body {
            Body::Append { .. } if self.trust() == Trust::Blank || !self.takes_entries() => {
                return;
            }
            Body::Append { term, commit, .. } | Body::Commit { term, commit } => {
                (term, commit, None)
            }
            Body::Heartbeat(heartbeat) => (heartbeat.term, heartbeat.commit, Some(heartbeat)),
            _ => return,
        };
        self.skip_past_earlier_leader(term);
        self.deliver(from, body);
        if term != self.term() || self.leader() != Some(from) {
            return;
        }
        self.following.heard_at = self.now;
        self.election.leader_found();
        self.note_trust_of_leader(self.contacts[&from].trust);
        self.following.leader_commit = self.following.leader_commit.max((term, commit));
        // News of a commit can overtake the entries, which then bring only older news.
        let commit =
            self.following.leader_commit.1.min(self.following.matched).min(self.last_index());
        self.raft.raft_log.commit_to(commit);
        if let Some(heartbeat) = heartbeat {
            self.answer_heartbeat(from, heartbeat);
        }
    }

    /// Whether a log that begins after `base` cannot bring this one up to date.
    pub(super) fn is_stranded_by(&self, (base, term): (Index, Term)) -> bool {
        self.commit() < base && self.outline().term(base) != Some(term)
    }

    fn answer_heartbeat(&mut self, leader: MemberId, heartbeat: Heartbeat) {
        let Heartbeat { term, base, read_seq, working, .. } = heartbeat;
        (self.progress.leader_last, self.progress.echoed) = (heartbeat.last, heartbeat.awaited);
        if working {
            self.working_at = Some(self.now);
            self.slowness.leader_works(self.now);
        }
        let stranded = self.is_stranded_by(base);
        let since = self.following.stranded_since.unwrap_or(self.now);
        self.following.stranded_since = stranded.then_some(since);
        let needs_state = stranded || self.trust() == Trust::Blank || self.is_full();
        let held =
            self.holds_state.then(|| self.following.matched.min(self.raft.raft_log.persisted));
        let starved_ticks = self.progress.starved_ticks();
        let awaited = self.proposer.first_unlogged().map(|(sequence, _)| sequence);
        let awaited = awaited.filter(|_| self.proposer.has_travelling());
        let complains = self.complains_of(leader);
        let alive = Body::HeartbeatResponse {
            term,
            read_seq,
            needs_state,
            held,
            starved_ticks,
            awaited,
            complains,
        };
        self.send(leader, alive);
    }

    pub(super) fn tick_follower(&mut self) {
        // That leader is gone, and this member's database may be the best that is left.
        if self.leader().is_none() && self.now >= self.following.heard_at + self.timing.quorum_grace
        {
            self.following.stranded_since = None;
        }
        // While this log is behind, a proposal may well be in the part that has yet to arrive.
        if self.leading.is_none()
            && self.last_index() >= self.following.leader_commit.1.max(self.progress.leader_last)
            && self.proposer.is_overdue(self.now, self.timing.silence)
        {
            // The leader hears this member, so the proposal is more likely late than lost.
            if self.progress.echoed == self.proposer.first_unlogged().map(|it| it.0) {
                self.proposer.stretch(self.now);
            }
            self.proposer.resend();
        }
    }

    /// Once the log has reached the leader's term, it shows which proposals need sending again. The
    /// leader logs none before it has committed.
    fn forward_target(&self) -> Option<MemberId> {
        let ready = self.proposer.has_unsent() && self.is_of_this_term(self.commit());
        self.leader().filter(|&leader| ready && leader != self.id)
    }

    pub(super) fn forward_due(&self) -> Option<Duration> {
        self.following.gathering_since.map(|since| since + FORWARD_WAIT_MAX)
    }

    /// An idle member sends at once. A busy one sends with its next acknowledgement, which costs
    /// the leader no extra wake-up.
    pub(super) fn forward_proposals(&mut self) {
        let Some(leader) = self.forward_target() else {
            self.following.gathering_since = None;
            return;
        };
        let since = *self.following.gathering_since.get_or_insert(self.now);
        let idle = !self.proposer.has_travelling() && self.disk.pending.is_empty();
        let acknowledging = (self.output.messages.iter())
            .any(|(_, message)| matches!(message.body, Body::Appended { .. }));
        if !idle && !acknowledging && self.now < since + FORWARD_WAIT_MAX {
            return;
        }
        self.following.gathering_since = None;
        // In as few messages as possible: all that follow a lost or late one are wasted.
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in self.proposer.take_unsent(self.now) {
            if bytes > APPEND_BYTES_MAX {
                bytes = 0;
                self.send(leader, Body::Propose { entries: mem::take(&mut entries) });
            }
            bytes += entry.weight_bytes();
            entries.push(WireEntry { term: 0, head: entry.head, body: entry.body });
        }
        self.send(leader, Body::Propose { entries });
    }
}
