//! One member's part in the agreement.
//!
//! raft-rs keeps terms, votes and log matching, and tracks each follower's progress. It is never
//! ticked: the timers are ours. So is every quorum decision, because it knows nothing of suspects.
//! README.md says which parts of Raft are whose, and where this module reaches into raft-rs.

mod adaptive_timeout;
mod admin;
mod all_voter_check;
mod batching;
mod durability;
mod election;
mod follower;
mod invariants;
mod leader;
mod reads;
mod status;
mod translate;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

pub use admin::InstallError;
use bytes::Bytes;
use interlock_logstore::{Continuity, LogEntry, LogMetadata, LogWrite};
use interlock_writeset::{FormatVersion, MemberId};
use raft::{Raft, StateRole, eraftpb};
pub use status::{NodeStatus, QuorumWait};

use crate::proposer::Proposer;
use crate::store::RaftStorage;
use crate::{COMMAND_BYTES_MAX, Index, Membership, MessageBody, PeerMessage, Term, Timing, Trust};

/// An append carries entries up to this size, or a single larger one.
const APPEND_BYTES_MAX: usize = 1 << 20;

/// Appends that may await one follower's answer. Past it, the leader waits and sends larger ones.
const APPENDS_IN_FLIGHT_MAX: usize = 16;

/// What the shell must do.
#[derive(Debug, Default)]
pub struct NodeOutput {
    /// Send these. Any may be lost, delayed or repeated.
    pub messages: Vec<(MemberId, PeerMessage)>,
    /// Make these durable in order, and call [`Node::flushed`].
    pub writes: Vec<LogWrite>,
    /// Read entries from here on, and call [`Node::fetched`].
    pub fetch: Option<Index>,
    /// Entries newly covered by [`Node::readable`], if they are in memory. The rest are on disk.
    pub committed: Vec<LogEntry>,
    /// Every read with a ticket up to the first may go ahead once it has applied the second.
    pub read: Option<(u64, Index)>,
}

/// The last that was heard from another member.
#[derive(Clone, Copy)]
struct Contact {
    newest_format: FormatVersion,
    trust: Trust,
    incarnation: u64,
    heard_at: Duration,
}

/// One member's consensus core. The shell calls [`Node::advance`], reports what has happened, and
/// then calls [`Node::poll`].
pub struct Node {
    id: MemberId,
    incarnation: u64,
    newest_format: FormatVersion,
    timing: Timing,
    raft: Raft<RaftStorage>,
    trusted: bool,
    /// Whether the disk was known to have lost data when this member started.
    is_incomplete: bool,
    holds_state: bool,
    /// The membership in force, and the index of the entry it came from.
    membership: Membership,
    membership_index: Index,
    /// Set during a forced recovery, which overrides the logged membership.
    survivors: Option<BTreeSet<MemberId>>,
    contacts: BTreeMap<MemberId, Contact>,

    now: Duration,
    tick_at: Duration,
    /// Nobody is taken for silent before this.
    grace_until: Duration,
    /// When this member last knew of a leader that could commit.
    working_at: Option<Duration>,

    following: follower::Following,
    leading: Option<leader::Leading>,
    election: election::Election,
    adaptive_timeout: adaptive_timeout::AdaptiveTimeout,
    proposer: Proposer,
    reads: reads::ReadRequests,
    disk: durability::Durability,
    output: NodeOutput,
}

impl Node {
    /// Starts at time zero, as a suspect unless the log is current. `incarnation` must be fresh and
    /// random.
    pub fn new(
        id: MemberId,
        incarnation: u64,
        metadata: LogMetadata,
        continuity: Continuity,
        timing: Timing,
    ) -> Self {
        let config = raft::Config {
            max_size_per_msg: APPEND_BYTES_MAX as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // Without ticks, this only makes a member that knows a leader ignore candidates.
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::new(id.0)
        };
        let disk = durability::Durability::new(&metadata);
        let is_alone = Membership::committed_in(&metadata).voters.len() == 1;
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, RaftStorage::new(metadata), &logger)
            .expect("member ids count from 1");
        let mut node = Self {
            id,
            incarnation,
            newest_format: FormatVersion::FIRST,
            timing,
            raft,
            trusted: continuity == Continuity::Current,
            is_incomplete: continuity == Continuity::Incomplete,
            holds_state: true,
            membership: Membership::default(),
            membership_index: 0,
            survivors: None,
            contacts: BTreeMap::new(),
            now: Duration::ZERO,
            tick_at: Duration::ZERO,
            grace_until: Duration::ZERO,
            working_at: None,
            following: follower::Following::default(),
            leading: None,
            election: election::Election::new(incarnation, timing, is_alone),
            adaptive_timeout: adaptive_timeout::AdaptiveTimeout::default(),
            proposer: Proposer::new(id, incarnation),
            reads: reads::ReadRequests::default(),
            disk,
            output: NodeOutput::default(),
        };
        node.sync_with_raft();
        node
    }

    /// Tells the time since the start. Call it on waking, before anything else.
    pub fn advance(&mut self, now: Duration) {
        // If this member was stalled, what the others said meanwhile has yet to be read.
        if now > self.tick_at + self.timing.heartbeat && now > self.now + self.timing.heartbeat {
            self.grace_until = now + self.timing.heartbeat;
        }
        self.now = self.now.max(now);
    }

    /// Queues a command. It is sent, in order, until it is committed.
    pub fn propose(&mut self, command: Bytes) {
        assert!(command.len() <= COMMAND_BYTES_MAX, "command of {} bytes", command.len());
        self.proposer.push(command);
    }

    /// Handles a message from another member. One that is malformed is ignored.
    pub fn receive(&mut self, from: MemberId, message: PeerMessage) {
        let PeerMessage { incarnation, trust, newest_format, body } = message;
        let is_ignored = from == self.id || from.0 == 0 || self.membership.expelled.contains(&from);
        if is_ignored || !body.is_well_formed() {
            return;
        }
        let contact = Contact { incarnation, trust, newest_format, heard_at: self.now };
        let previous = self.contacts.insert(from, contact);
        if previous.is_some_and(|previous| previous.incarnation != incarnation) {
            self.forget_progress(from);
        }
        match body {
            MessageBody::Append { .. } | MessageBody::Commit { .. } | MessageBody::Heartbeat(_) => {
                self.handle_leader_message(from, body)
            }
            MessageBody::AppendAccepted { .. }
            | MessageBody::AppendRejected { .. }
            | MessageBody::HeartbeatResponse { .. } => {
                self.handle_follower_response(from, trust, body);
            }
            MessageBody::RequestVote { .. }
            | MessageBody::VoteGranted { .. }
            | MessageBody::VoteRejected { .. }
            | MessageBody::TimeoutNow { .. } => {
                self.handle_election_message(from, trust, body);
            }
            MessageBody::SteppedDown { term } if term == self.raft.term => self.disconnected(from),
            MessageBody::Propose { entries } => self.accept_proposals(from, entries),
            MessageBody::TermRequest { ticket } => {
                self.send(from, self.term_response(incarnation, ticket))
            }
            MessageBody::TermResponse { .. } => self.handle_term_response(from, trust, body),
            MessageBody::ReadIndex { ticket } => self.accept_read(from, incarnation, ticket),
            MessageBody::ReadIndexResponse { asker, ticket, index }
                if asker == self.incarnation =>
            {
                self.finish_read(ticket, index);
            }
            MessageBody::ChangeMembership(change) => self.log_change(&change),
            MessageBody::TransferLeadership { term, to } if term == self.raft.term => {
                self.start_leadership_transfer(to)
            }
            MessageBody::Vouch { incarnation } if incarnation == self.incarnation => {
                self.accept_vouch()
            }
            // Only a survivor passes such an order on.
            MessageBody::Recover { survivors } if survivors.contains(&from) => {
                self.recover(survivors)
            }
            MessageBody::SteppedDown { .. }
            | MessageBody::ReadIndexResponse { .. }
            | MessageBody::TransferLeadership { .. }
            | MessageBody::Recover { .. }
            | MessageBody::Vouch { .. } => {}
        }
        self.sync_with_raft();
    }

    /// Acts on all that has happened since the last call.
    pub fn poll(&mut self) -> NodeOutput {
        if self.now >= self.tick_at {
            self.tick_at = self.now + self.timing.heartbeat;
            self.tick_leader();
            self.tick_follower();
            self.tick_recovery();
        }
        self.check_election_timeout();
        self.log_recovery();
        self.forward_proposals();
        self.ask_for_read();
        self.append_batch();
        self.confirm_reads();
        self.sync_with_raft();
        self.publish();
        self.assert_output_is_durable();
        mem::take(&mut self.output)
    }

    /// When to call [`Node::poll`] at the latest.
    pub fn deadline(&self) -> Duration {
        let timers =
            [self.election_due(), self.batch_due(), self.forward_due(), self.confirmation_due()];
        timers.into_iter().chain([self.fallback_due()]).flatten().fold(self.tick_at, Duration::min)
    }

    /// Whether commands are being held for a moment to be sent together. If so, a further one
    /// need not wake the shell: it can wait for the next poll.
    pub fn is_gathering(&self) -> bool {
        self.batch_due().is_some() || self.forward_due().is_some()
    }

    /// The membership in force: the last committed one, or that of a forced recovery.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The highest index this member knows to be committed, whether or not it holds it yet.
    pub fn commit_index(&self) -> Index {
        self.commit().max(self.following.leader_commit.1)
    }

    /// The log begins after this entry.
    pub fn base(&self) -> Index {
        self.metadata().base()
    }

    /// The last entry of this member's log, flushed or not.
    pub fn last_index(&self) -> Index {
        self.metadata().last()
    }

    fn metadata(&self) -> &LogMetadata {
        &self.raft.store().metadata
    }

    fn commit(&self) -> Index {
        self.metadata().commit
    }

    fn term(&self) -> Term {
        self.raft.term
    }

    fn leader(&self) -> Option<MemberId> {
        Some(MemberId(self.raft.leader_id)).filter(|leader| leader.0 != raft::INVALID_ID)
    }

    fn is_of_this_term(&self, index: Index) -> bool {
        self.metadata().term(index) == Some(self.term())
    }

    fn trust(&self) -> Trust {
        match (self.trusted, self.last_index()) {
            (true, _) => Trust::Trusted,
            (false, 0) => Trust::Blank,
            (false, _) if self.is_incomplete => Trust::Incomplete,
            (false, _) => Trust::Suspect,
        }
    }

    fn others(&self) -> Vec<MemberId> {
        self.membership.addresses.keys().copied().filter(|&member| member != self.id).collect()
    }

    fn message(&self, body: MessageBody) -> PeerMessage {
        let Self { incarnation, newest_format, .. } = *self;
        PeerMessage { incarnation, trust: self.trust(), newest_format, body }
    }

    fn send(&mut self, to: MemberId, body: MessageBody) {
        let message = self.message(body);
        self.output.messages.push((to, message));
    }

    fn step(&mut self, message: eraftpb::Message) {
        // The only errors are for proposals, which never go this way.
        let _ = self.raft.step(message);
        self.sync_with_raft();
    }

    /// Takes in whatever raft-rs has just done: its role, new entries, the commit index and its
    /// messages. This stands in for raft-rs's `Ready`, and must follow every call that changes
    /// raft-rs.
    fn sync_with_raft(&mut self) {
        self.update_role();
        let entries = self.take_new_entries();
        loop {
            if self.raft.state == StateRole::Leader {
                // raft-rs counts suspects too, so its opinion is overruled before anyone sees it.
                self.raft.raft_log.committed = self.commit();
                let (index, term) = (self.index_on_quorum(), self.term());
                self.raft.raft_log.maybe_commit(index, term);
            }
            let commit = self.raft.raft_log.committed;
            self.assert_may_commit(commit);
            self.raft.raft_log.applied = commit;
            self.raft.mut_store().metadata.commit = commit;
            if !self.apply_membership() {
                break;
            }
            self.update_role();
        }
        self.proposer.committed(self.commit());
        self.write(entries);
        for message in mem::take(&mut self.raft.msgs) {
            self.send_for_raft(message);
        }
        self.clear_suspicion();
        self.assert_state();
    }

    fn update_role(&mut self) {
        if self.following.term != self.term() {
            self.following.start_term(self.raft.term);
            self.proposer.resend();
            self.adaptive_timeout.leader_lost();
            self.leading = None;
        }
        match (self.raft.state == StateRole::Leader, &self.leading) {
            (true, None) => self.start_leading(),
            (false, Some(_)) => self.leading = None,
            _ => {}
        }
    }
}
