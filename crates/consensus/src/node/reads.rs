//! Read indexes: a member asks the leader, which answers once a quorum has confirmed, after the
//! question arrived, that it still leads. Each side has one batch under way at a time.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use interlock_writeset::MemberId;

use super::Node;
use crate::{Body, Index, Term};

#[derive(Default)]
pub struct Asking {
    /// The ticket of the last question. None is ever sent twice.
    asked: u64,
    answered: u64,
    wanted: u64,
    asked_in: Term,
    asked_at: Duration,
}

/// Each asker's incarnation and latest ticket.
type Questions = BTreeMap<MemberId, (u64, u64)>;

#[derive(Default)]
pub struct Confirming {
    /// Raised for each batch, so that no earlier answer to a heartbeat can confirm it.
    pub pulse: u64,
    batch: Questions,
    waiting: Questions,
    /// The next batch starts no sooner.
    rest_until: Duration,
}

impl Node {
    /// Asks for an index that covers every commit so far. [`super::Output::read`] answers it,
    /// under the ticket returned or a later one, as soon as there is a quorum.
    pub fn read(&mut self) -> u64 {
        self.reads.wanted = self.reads.asked + 1;
        self.reads.wanted
    }

    pub(super) fn ask_for_read(&mut self) {
        let (Some(leader), term) = (self.leader(), self.term()) else { return };
        let reads = &mut self.reads;
        let is_under_way = reads.answered < reads.asked
            && reads.asked_in == term
            && self.now < reads.asked_at + 2 * self.timing.heartbeat;
        if reads.wanted <= reads.answered || is_under_way {
            return;
        }
        reads.asked += 1;
        (reads.asked_in, reads.asked_at) = (term, self.now);
        let ticket = reads.asked;
        if leader == self.id {
            self.accept_read(leader, self.incarnation, ticket);
        } else {
            self.send(leader, Body::Read { ticket });
        }
    }

    pub(super) fn finish_read(&mut self, ticket: u64, index: Index) {
        if self.reads.answered < ticket && ticket <= self.reads.asked {
            self.reads.answered = ticket;
            self.output.read = Some((ticket, index));
        }
    }

    pub(super) fn accept_read(&mut self, from: MemberId, incarnation: u64, ticket: u64) {
        if let Some(leading) = &mut self.leading
            && self.membership.addresses.contains_key(&from)
        {
            leading.reads.waiting.insert(from, (incarnation, ticket));
        }
    }

    pub(super) fn pulse_due(&self) -> Option<Duration> {
        let reads = &self.leading.as_ref()?.reads;
        (reads.batch.is_empty() && !reads.waiting.is_empty()).then_some(reads.rest_until)
    }

    pub(super) fn confirm_reads(&mut self) {
        self.answer_reads();
        if self.pulse_due().is_some_and(|due| due <= self.now)
            && let Some(reads) = self.leading.as_mut().map(|leading| &mut leading.reads)
        {
            reads.pulse += 1;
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
        let (index, pulse) = (self.commit(), reads.pulse);
        if reads.batch.is_empty()
            || !self.is_of_this_term(index)
            || self.on_quorum(pulse, |_, follower| follower.pulse) < Some(pulse)
        {
            return;
        }
        let batch = self.leading.as_mut().map(|leading| mem::take(&mut leading.reads.batch));
        for (member, (asker, ticket)) in batch.into_iter().flatten() {
            if member == self.id {
                self.finish_read(ticket, index);
                self.ask_for_read();
            } else {
                self.send(member, Body::ReadAt { asker, ticket, index });
            }
        }
    }
}
