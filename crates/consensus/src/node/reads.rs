//! Read indexes. The leader's commit index is one, if a quorum was still in the leader's term after
//! the read began.
//!
//! A member finds that out in one round trip: it asks the leader, and just enough others to make a
//! quorum with the two of them. If those are slow, it has the leader ask everyone, which takes two.
//! Each side has one batch under way at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use interlock_writeset::MemberId;

use super::Node;
use crate::quorum::is_quorum;
use crate::{Index, MessageBody, Term, Trust};

/// How long after the leader's answer the others' are waited for.
const CONFIRMATION_WAIT_MAX: Duration = Duration::from_millis(2);

/// This member's own requests for a read index. Each has a ticket, and one is under way at a time.
#[derive(Default)]
pub struct ReadRequests {
    /// The ticket of the last question. No later read is ever answered under it.
    asked: u64,
    answered: u64,
    wanted: u64,
    asked_in: Term,
    asked_at: Duration,
    /// Those who have said since then that they are in that term.
    confirmed: BTreeMap<MemberId, Trust>,
    /// The leader's commit index, and its voters.
    offered: Option<(Index, BTreeSet<MemberId>)>,
    /// When to have the leader ask everyone.
    falls_back_at: Option<Duration>,
    /// Chooses whom to ask beside the leader. It moves on whenever they are slow.
    choice: usize,
}

/// Each asker's incarnation and latest ticket.
type Tickets = BTreeMap<MemberId, (u64, u64)>;

/// The reads that the leader is confirming with a round of heartbeats.
#[derive(Default)]
pub struct ReadConfirmations {
    /// Raised for each batch, so that no earlier answer to a heartbeat can confirm it.
    pub read_seq: u64,
    batch: Tickets,
    waiting: Tickets,
    /// The next batch starts no sooner.
    rest_until: Duration,
}

impl Node {
    /// Asks for an index that covers every commit so far. [`super::NodeOutput::read`] answers it,
    /// under the ticket returned or a later one, as soon as there is a quorum.
    pub fn read(&mut self) -> u64 {
        self.reads.wanted = self.reads.asked + 1;
        self.reads.wanted
    }

    /// Starts a request for a read index if one is wanted, or falls back to the leader if the one
    /// under way is slow.
    pub(super) fn ask_for_read(&mut self) {
        let (Some(leader), term) = (self.leader(), self.term()) else { return };
        let reads = &mut self.reads;
        let is_under_way = reads.answered < reads.asked
            && reads.asked_in == term
            && self.now < reads.asked_at + 2 * self.timing.heartbeat;
        if reads.falls_back_at.take_if(|at| *at <= self.now).is_some() && is_under_way {
            reads.choice += 1;
            return self.fall_back(leader);
        }
        if reads.wanted <= reads.answered || is_under_way {
            return;
        }
        let (ticket, choice) = (reads.asked + 1, reads.choice);
        reads.asked = ticket;
        reads.asked_in = term;
        reads.asked_at = self.now;
        reads.offered = None;
        reads.falls_back_at = None;
        reads.confirmed.clear();
        // The leader's confirmation counts however late it comes, so this works at any delay.
        if reads.answered + 1 < ticket {
            return self.fall_back(leader);
        }

        // Each begins with the voters after itself, so that all share the work.
        let voters = &self.membership.voters;
        let ring = voters.range(self.id..).chain(voters.range(..self.id)).copied();
        let (known, others): (Vec<_>, Vec<_>) = ring.partition(|&it| it == self.id || it == leader);
        let lacking = (voters.len() / 2 + 1).saturating_sub(known.len()).min(others.len());
        let chosen = (0..lacking).map(|at| others[(choice + at) % others.len()]);
        for member in (leader != self.id).then_some(leader).into_iter().chain(chosen) {
            self.send(member, MessageBody::TermRequest { ticket });
        }
        self.handle_term_response(
            self.id,
            self.trust(),
            self.term_response(self.incarnation, ticket),
        );
    }

    fn fall_back(&mut self, leader: MemberId) {
        match (leader == self.id, self.reads.asked) {
            (true, ticket) => self.accept_read(leader, self.incarnation, ticket),
            (false, ticket) => self.send(leader, MessageBody::ReadIndex { ticket }),
        }
    }

    /// The answer to a `TermRequest`.
    pub(super) fn term_response(&self, asker: u64, ticket: u64) -> MessageBody {
        // Until it has committed in its own term, a leader may not know all that is committed.
        let knows = self.leading.is_some() && self.is_of_this_term(self.commit());
        let lead = knows.then(|| (self.commit(), self.membership.voters.clone()));
        MessageBody::TermResponse { asker, ticket, term: self.term(), lead }
    }

    /// Counts an answer to this member's `TermRequest`, and finishes the read once there is a
    /// quorum.
    pub(super) fn handle_term_response(&mut self, from: MemberId, trust: Trust, body: MessageBody) {
        let MessageBody::TermResponse { asker, ticket, term, lead } = body else { return };
        let ReadRequests { asked, answered, asked_in, .. } = self.reads;
        if (asker, ticket, term) != (self.incarnation, asked, asked_in) || answered == asked {
            return;
        }
        if let Some((commit, _)) = lead.as_ref().filter(|_| from != self.id) {
            self.handle_leader_message(from, MessageBody::Commit { term, commit: *commit });
        }
        if Some(from) == self.leader() {
            self.reads.falls_back_at = Some(self.now + CONFIRMATION_WAIT_MAX);
        }
        let reads = &mut self.reads;
        reads.confirmed.insert(from, trust);
        reads.offered = lead.or(reads.offered.take());
        let Some((index, voters)) = &reads.offered else { return };
        if is_quorum(voters.len(), voters.iter().filter_map(|it| reads.confirmed.get(it).copied()))
        {
            let index = *index;
            self.finish_read(ticket, index);
        }
    }

    /// When to stop waiting for the others' terms, and have the leader confirm the read.
    pub(super) fn fallback_due(&self) -> Option<Duration> {
        self.reads.falls_back_at.filter(|_| self.leader().is_some())
    }

    /// Outputs `index` as the read index for `ticket` and all before it.
    pub(super) fn finish_read(&mut self, ticket: u64, index: Index) {
        if self.reads.answered < ticket && ticket <= self.reads.asked {
            self.reads.answered = ticket;
            self.reads.falls_back_at.take_if(|_| ticket == self.reads.asked);
            self.output.read = Some((ticket, index));
        }
    }

    /// On the leader, queues a member's read for the next round of heartbeats.
    pub(super) fn accept_read(&mut self, from: MemberId, incarnation: u64, ticket: u64) {
        if let Some(leading) = &mut self.leading
            && self.membership.addresses.contains_key(&from)
        {
            leading.reads.waiting.insert(from, (incarnation, ticket));
        }
    }

    /// When the leader may start to confirm the reads that are queued.
    pub(super) fn confirmation_due(&self) -> Option<Duration> {
        let reads = &self.leading.as_ref()?.reads;
        (reads.batch.is_empty() && !reads.waiting.is_empty()).then_some(reads.rest_until)
    }

    /// On the leader, answers the reads that a quorum has confirmed, and starts on the next batch.
    pub(super) fn confirm_reads(&mut self) {
        self.answer_reads();
        if self.confirmation_due().is_some_and(|due| due <= self.now)
            && let Some(reads) = self.leading.as_mut().map(|leading| &mut leading.reads)
        {
            reads.read_seq += 1;
            reads.batch = mem::take(&mut reads.waiting);
            if reads.batch.len() > 1 {
                reads.rest_until = self.now + self.timing.read_gap;
            }
            self.send_heartbeats();
            // A sole voter needs nobody's answer.
            self.answer_reads();
        }
    }

    fn answer_reads(&mut self) {
        let Some(reads) = self.leading.as_ref().map(|leading| &leading.reads) else { return };
        // Until it has committed in its own term, a leader may not know all that is committed.
        let (index, read_seq) = (self.commit(), reads.read_seq);
        if reads.batch.is_empty()
            || !self.is_of_this_term(index)
            || self.on_quorum(read_seq, |_, follower| follower.read_seq) < Some(read_seq)
        {
            return;
        }
        let batch = self.leading.as_mut().map(|leading| mem::take(&mut leading.reads.batch));
        for (member, (asker, ticket)) in batch.into_iter().flatten() {
            if member == self.id {
                self.finish_read(ticket, index);
                self.ask_for_read();
            } else {
                self.send(member, MessageBody::ReadIndexResponse { asker, ticket, index });
            }
        }
    }
}
