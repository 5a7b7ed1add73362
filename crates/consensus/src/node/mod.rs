//! One member's part in the agreement.
//!
//! raft-rs keeps terms, votes and log matching, and tracks each follower's progress. It is never
//! ticked: the timers are ours. So is every count of heads, because it knows nothing of suspects.

mod adaptive_timeout;
mod admin;
mod all_voter_check;
mod batching;
mod durability;
mod election;
mod first_entry;
mod follower;
mod forks;
mod forming;
mod leader;
mod progress;
mod reads;
mod recovery;
mod rollbacks;
mod room;
mod status;
mod translate;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

pub use admin::{InstallError, VouchError};
use bytes::Bytes;
pub use forks::TERMS_SKIPPED_AFTER_LOSS;
use interlock_logstore::{Continuity, Entry, LogMetadata, Write};
use interlock_writeset::MemberId;
use raft::{Raft, StateRole, eraftpb};
pub use recovery::SKIPPED_VALUES_DEFAULT;
pub(crate) use rollbacks::is_gap;
pub use room::Room;
pub use status::{Status, Waiting};

use crate::proposer::Proposer;
use crate::store::Store;
use crate::{
    Body, COMMAND_BYTES_MAX, Index, Membership, Message, RecoveryOrder, Stamper, Term, Timing,
    Trust,
};

/// An append carries entries up to this size, or a single larger one.
const APPEND_BYTES_MAX: usize = 1 << 20;

/// Appends that may await one follower's answer. Past it, the leader waits and sends larger ones.
const APPENDS_IN_FLIGHT_MAX: usize = 16;

/// What the shell must do.
#[derive(Debug, Default)]
pub struct Output {
    /// Send these. Any may be lost, delayed or repeated.
    pub messages: Vec<(MemberId, Message)>,
    /// Make these durable in order, and call [`Node::flushed`].
    pub writes: Vec<Write>,
    /// Read entries from here on, and call [`Node::fetched`].
    pub fetch: Option<Index>,
    /// Entries newly covered by [`Node::readable`], if they are in memory. The rest are on disk.
    pub committed: Vec<Entry>,
    /// Every read with a ticket up to the first may go ahead once it has applied the second.
    pub read: Option<(u64, Index)>,
    /// Store this commit, which another history lacks, and pass it to [`Node::recall_dispute`] at each start.
    pub disputed: Option<(Index, Term)>,
}

/// The last that was heard from another member.
#[derive(Clone, Copy)]
struct Contact {
    trust: Trust,
    incarnation: u64,
    heard_at: Duration,
}

pub struct Node {
    id: MemberId,
    incarnation: u64,
    timing: Timing,
    raft: Raft<Store>,
    trusted: bool,
    /// Whether the disk was known to have lost data when this member started.
    is_incomplete: bool,
    holds_state: bool,
    /// The members that have stored that this one runs here now, if the shell tells of that.
    informed: Option<BTreeSet<MemberId>>,
    serves: bool,
    /// When each learner last said that its database works.
    served_at: BTreeMap<MemberId, Duration>,
    /// Whether something outside the disk says that there are other members.
    knows_of_others: bool,
    /// Whether the witness knew this log, so that it is no old one even beside a copied database.
    is_witnessed: bool,
    /// Whether this incarnation has chosen a term at random.
    has_drawn_term: bool,
    /// An operator has said that the group is no larger than this log knows it.
    is_told_of_no_growth: bool,
    /// This member counts on an operator's word, and may lack commits.
    counts_on_order: bool,
    vouched: forks::Vouched,
    /// The last term whose leader showed an entry that differs from one committed here.
    contradicted_in: Term,
    /// The group has gone on without some of what is committed here. This member says no more.
    has_forked: bool,
    rollbacks: rollbacks::Rollbacks,
    /// The membership in force, and the index of the entry it came from.
    membership: Membership,
    membership_index: Index,
    /// Set during a forced recovery, which overrides the logged membership.
    recovery: Option<RecoveryOrder>,
    orders: recovery::Orders,
    /// How many forced recoveries the group had been through, by a member that had expelled this one.
    expelled_by: u64,
    /// How old the order that was given here was, and when.
    own_order_age: (Duration, Duration),
    /// The orders that lapse, by the member on which each was given.
    take_overs: BTreeMap<MemberId, recovery::TakeOver>,
    contacts: BTreeMap<MemberId, Contact>,
    /// Where each member's log ended when it last stood, and when that was.
    shown_logs: BTreeMap<MemberId, ((Index, Term), Duration)>,

    now: Duration,
    tick_at: Duration,
    /// Nobody is taken for silent before this.
    patient_until: Duration,
    /// When this member last knew of a leader that could commit.
    working_at: Option<Duration>,

    following: follower::Following,
    leading: Option<leader::Leading>,
    election: election::Election,
    slowness: adaptive_timeout::Slowness,
    progress: progress::Progress,
    proposer: Proposer,
    stamper: Option<Arc<dyn Stamper>>,
    reads: reads::Asking,
    disk: durability::Durability,
    room: Room,
    full_since: Option<Duration>,
    output: Output,
}

impl Node {
    /// Starts at time zero, as a suspect unless the log is current. `incarnation` must be fresh and
    /// random.
    pub fn new(
        id: MemberId,
        incarnation: u64,
        outline: LogMetadata,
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
        let disk = durability::Durability::new(&outline);
        let is_alone = Membership::committed_in(&outline).voters.len() == 1;
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft =
            Raft::new(&config, Store::new(outline), &logger).expect("member ids count from 1");
        let mut node = Self {
            id,
            incarnation,
            timing,
            raft,
            trusted: continuity == Continuity::Current,
            is_incomplete: continuity == Continuity::Incomplete,
            holds_state: true,
            informed: None,
            serves: true,
            served_at: BTreeMap::new(),
            knows_of_others: false,
            is_witnessed: false,
            has_drawn_term: false,
            is_told_of_no_growth: false,
            counts_on_order: false,
            vouched: forks::Vouched::No,
            contradicted_in: 0,
            has_forked: false,
            rollbacks: rollbacks::Rollbacks::default(),
            membership: Membership::default(),
            membership_index: 0,
            recovery: None,
            orders: BTreeMap::new(),
            expelled_by: 0,
            own_order_age: Default::default(),
            take_overs: BTreeMap::new(),
            contacts: BTreeMap::new(),
            shown_logs: BTreeMap::new(),
            now: Duration::ZERO,
            tick_at: Duration::ZERO,
            patient_until: Duration::ZERO,
            working_at: None,
            following: follower::Following::default(),
            leading: None,
            election: election::Election::new(incarnation, timing, is_alone),
            slowness: adaptive_timeout::Slowness::default(),
            progress: progress::Progress::default(),
            proposer: Proposer::new(id, incarnation),
            stamper: None,
            reads: reads::Asking::default(),
            disk,
            room: Room::UNLIMITED,
            full_since: None,
            output: Output::default(),
        };
        node.settle();
        node
    }

    /// Tells the time since the start. Call it on waking, before anything else.
    pub fn advance(&mut self, now: Duration) {
        // If this member was stalled, what the others said meanwhile has yet to be read.
        if now > self.tick_at + self.timing.heartbeat && now > self.now + self.timing.heartbeat {
            self.patient_until = now + self.timing.heartbeat;
        }
        self.now = self.now.max(now);
    }

    /// Queues a command. It is sent, in order, until it is committed.
    pub fn propose(&mut self, command: Bytes) {
        assert!(command.len() <= COMMAND_BYTES_MAX, "command of {} bytes", command.len());
        self.proposer.push(command);
    }

    pub fn receive(&mut self, from: MemberId, message: Message) {
        let Message { incarnation, trust, body } = message;
        let is_stranger =
            from == self.id || from.0 == 0 || self.membership.expelled.contains(&from);
        let is_out = self.has_forked || self.is_expelled() || self.yields_to_a_rival();
        if is_stranger || is_out || !body.is_well_formed() {
            return;
        }
        let previous =
            self.contacts.insert(from, Contact { incarnation, trust, heard_at: self.now });
        if previous.is_some_and(|previous| previous.incarnation != incarnation) {
            self.forget_progress(from);
            self.served_at.remove(&from);
        }
        if let Body::Recover { order, age_ms } = &body {
            self.supersede_orders(order, Duration::from_millis(*age_ms));
        }
        if let Body::Recover { order, .. } | Body::VoteGranted { order: Some(order), .. } = &body {
            self.take_overs.remove(&from);
            self.hear_order(from, incarnation, order.clone());
        } else if let Body::TakeOver { order, skipped_values } = &body {
            self.note_take_over(from, *skipped_values);
            self.hear_order(from, incarnation, order.clone());
        }
        if self.leaves_out(from) {
            return;
        }
        match body {
            Body::Append { .. } | Body::Commit { .. } | Body::Heartbeat(_) => {
                self.follow(from, body)
            }
            Body::Appended { .. }
            | Body::AppendRejected { .. }
            | Body::HeartbeatResponse { .. } => {
                self.hear_follower(from, trust, body);
            }
            Body::VoteRejected { commit, .. } if !self.membership.voters.contains(&from) => {
                self.hear_of_last_commit(from, commit);
            }
            Body::RequestVote { .. }
            | Body::VoteGranted { .. }
            | Body::VoteRejected { .. }
            | Body::TimeoutNow { .. } => {
                self.hear_election(from, trust, body);
            }
            Body::Resign { term } => self.hear_resignation(from, trust, term),
            Body::Propose { entries } => self.accept_proposals(from, entries),
            Body::Read { ticket } => self.accept_read(from, incarnation, ticket),
            Body::ReadAt { asker, ticket, commit } if asker == self.incarnation => {
                self.finish_read(ticket, commit);
            }
            Body::AskTerm { ticket } => self.tell_term(from, incarnation, ticket),
            Body::InTerm(answer) => self.hear_term(from, trust, answer),
            Body::Change(change) => self.log_change(&change),
            Body::HandOver { term, to } if term == self.raft.term => self.start_hand_over(to),
            Body::Vouch { incarnation } if incarnation == self.incarnation => self.accept_vouch(),
            Body::Serving => _ = self.served_at.insert(from, self.now),
            Body::ReadAt { .. }
            | Body::HandOver { .. }
            | Body::Vouch { .. }
            | Body::Recover { .. }
            | Body::TakeOver { .. } => {}
        }
        self.settle();
    }

    /// Acts on all that has happened since the last call.
    pub fn poll(&mut self) -> Output {
        if self.now >= self.tick_at {
            self.tick_at = self.now + self.timing.heartbeat;
            self.tick_leader();
            self.tick_follower();
            self.tick_learner();
            self.watch_progress();
            self.tick_recovery();
            self.spend_orders();
        }
        self.watch_leader();
        self.forward_proposals();
        self.ask_for_read();
        self.run_round();
        self.confirm_reads();
        self.settle();
        self.publish();
        mem::take(&mut self.output)
    }

    /// When to call [`Node::poll`] at the latest.
    pub fn deadline(&self) -> Duration {
        let timers =
            [self.election_due(), self.round_due(), self.forward_due(), self.widening_due()];
        timers.into_iter().flatten().fold(self.tick_at, Duration::min)
    }

    /// Whether commands are being held for a moment to be sent together. If so, a further one
    /// need not wake the shell: it can wait for the next poll.
    pub fn is_gathering(&self) -> bool {
        self.round_due().is_some() || self.forward_due().is_some()
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The highest index this member knows to be committed, whether or not it holds it yet.
    pub fn commit_index(&self) -> Index {
        self.commit().max(self.following.leader_commit.1)
    }

    /// The log begins after this entry.
    pub fn base(&self) -> Index {
        self.outline().base()
    }

    pub fn last_index(&self) -> Index {
        self.outline().last()
    }

    fn last_entry(&self) -> (Index, Term) {
        (self.last_index(), self.outline().term(self.last_index()).unwrap_or(0))
    }

    fn outline(&self) -> &LogMetadata {
        &self.raft.store().outline
    }

    fn commit(&self) -> Index {
        self.outline().commit
    }

    fn term(&self) -> Term {
        self.raft.term
    }

    fn leader(&self) -> Option<MemberId> {
        Some(MemberId(self.raft.leader_id)).filter(|leader| leader.0 != raft::INVALID_ID)
    }

    fn is_replica(&self) -> bool {
        self.membership.replicas.contains(&self.id)
    }

    fn is_of_this_term(&self, index: Index) -> bool {
        self.outline().term(index) == Some(self.term())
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

    fn message(&self, body: Body) -> Message {
        Message { incarnation: self.incarnation, trust: self.trust(), body }
    }

    fn send(&mut self, to: MemberId, body: Body) {
        let message = self.message(body);
        self.output.messages.push((to, message));
    }

    fn step(&mut self, message: eraftpb::Message) {
        // The only errors are for proposals, which never go this way.
        let _ = self.raft.step(message);
        self.settle();
    }

    /// Takes in whatever raft-rs has just done. Follows every call that changes it.
    fn settle(&mut self) {
        self.note_role();
        let entries = self.take_new_entries();
        loop {
            if self.raft.state == StateRole::Leader {
                // raft-rs counts suspects too, so its opinion is overruled before anyone sees it.
                self.raft.raft_log.committed = self.commit();
                let (index, term) = (self.index_on_quorum(), self.term());
                if !self.lacks_recovery(index) {
                    self.raft.raft_log.maybe_commit(index, term);
                }
            }
            let commit = self.raft.raft_log.committed;
            self.raft.raft_log.applied = commit;
            self.raft.mut_store().outline.commit = commit;
            if !self.apply_membership() {
                break;
            }
            self.note_role();
        }
        self.proposer.committed(self.commit());
        self.end_dispute_if_passed();
        self.write(entries);
        for message in mem::take(&mut self.raft.msgs) {
            self.dispatch(message);
        }
        self.clear_suspicion();
    }

    fn note_role(&mut self) {
        if self.following.term != self.term() {
            self.following.start_term(self.raft.term);
            self.proposer.resend();
            self.slowness.leader_lost();
            self.progress.start_term();
            self.leading = None;
        }
        match (self.raft.state == StateRole::Leader, &self.leading) {
            (true, None) => self.start_leading(),
            (false, Some(_)) => self.leading = None,
            _ => {}
        }
    }
}
