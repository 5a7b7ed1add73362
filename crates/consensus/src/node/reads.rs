//! Read indexes. The leader's commit index is one, if a quorum was still in the leader's term after
//! the read began. README.md, "The barrier", has the argument.
//!
//! A member finds that out in one round trip: it asks the leader, and just enough others to make a
//! majority. If that is not enough it *widens* the question: it asks every voter, and has the leader
//! ask them too. Each side has one batch under way at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use interlock_writeset::MemberId;

use super::Node;
use crate::{Body, Index, Term, TermAnswer, Trust};

/// How long after the leader's answer the others' are waited for, before the question is widened.
/// It is what one batch of reads loses when a member that is being asked stops or slows down.
const CONFIRMATION_WAIT_MAX: Duration = Duration::from_millis(2);

/// This member's own reads.
#[derive(Default)]
pub struct Asking {
    /// The ticket of the last question. No read that begins later is answered under it.
    asked: u64,
    answered: u64,
    wanted: u64,
    question: Question,
    /// Whom to ask beside the leader: the first to confirm the last question, if they were enough.
    quickest: Option<Vec<MemberId>>,
}

/// The last question, and the answers to it so far.
#[derive(Default)]
struct Question {
    term: Term,
    asked_at: Duration,
    is_wide: bool,
    widens_at: Option<Duration>,
    /// The trusted members that have said since that they are in that term, in order of arrival.
    confirmed: Vec<MemberId>,
    lead: Option<(Index, BTreeSet<MemberId>)>,
}

/// Each asker's incarnation and latest ticket.
type Tickets = BTreeMap<MemberId, (u64, u64)>;

/// The reads that the leader confirms for others, with a round of heartbeats.
#[derive(Default)]
pub struct Confirming {
    /// Raised for each batch, so that no earlier answer to a heartbeat can confirm it.
    pub read_seq: u64,
    batch: Tickets,
    waiting: Tickets,
}

impl Node {
    /// Asks for an index that covers every commit so far. [`super::Output::read`] answers it,
    /// under the ticket returned or a later one, as soon as there is a quorum.
    pub fn read(&mut self) -> u64 {
        self.reads.wanted = self.reads.asked + 1;
        self.reads.wanted
    }

    /// Whether a question is under way. If so, a further read need not wake the shell: it can wait for the next poll.
    pub fn is_asking(&self) -> bool {
        self.reads.answered < self.reads.asked
    }

    /// Puts a new question if a read waits for one, or widens the one under way if it is slow.
    pub(super) fn ask_for_read(&mut self) {
        let (Some(leader), term) = (self.leader(), self.term()) else { return };
        let Asking { asked, answered, wanted, question, quickest } = &mut self.reads;
        let is_slow = question.widens_at.take_if(|at| *at <= self.now).is_some();
        let is_under_way = answered < asked
            && question.term == term
            && self.now < question.asked_at + 2 * self.timing.heartbeat;
        if is_under_way && is_slow {
            return self.widen(leader);
        }
        if wanted <= answered || is_under_way {
            return;
        }
        let quickest = quickest.take().filter(|_| question.term == term);
        *question = Question { term, asked_at: self.now, ..Question::default() };
        *asked += 1;
        let ticket = *asked;
        match quickest {
            Some(others) => self.ask_terms(others.into_iter().chain([leader])),
            None => self.widen(leader),
        }
        self.hear_term(self.id, self.trust(), self.term_answer(self.incarnation, ticket));
    }

    fn ask_terms(&mut self, members: impl Iterator<Item = MemberId>) {
        let (id, ticket) = (self.id, self.reads.asked);
        members.filter(|&it| it != id).for_each(|it| self.send(it, Body::AskTerm { ticket }));
    }

    /// The leader's confirmation serves where this member's own cannot: when suspects must count,
    /// when only the leader is in reach, and when answers take longer than a question lasts.
    fn widen(&mut self, leader: MemberId) {
        self.reads.question.is_wide = true;
        self.ask_terms(self.membership.voters.clone().into_iter());
        match (leader == self.id, self.reads.asked) {
            (true, ticket) => self.accept_read(leader, self.incarnation, ticket),
            (false, ticket) => self.send(leader, Body::Read { ticket }),
        }
    }

    /// When the question under way is to be widened.
    pub(super) fn widening_due(&self) -> Option<Duration> {
        self.reads.question.widens_at.filter(|_| self.leader().is_some())
    }

    pub(super) fn tell_term(&mut self, to: MemberId, asker: u64, ticket: u64) {
        if self.membership.addresses.contains_key(&to) {
            self.send(to, Body::InTerm(self.term_answer(asker, ticket)));
        }
    }

    fn term_answer(&self, asker: u64, ticket: u64) -> TermAnswer {
        let lead = self.read_index().map(|index| (index, self.membership.voters.clone()));
        TermAnswer { asker, ticket, term: self.term(), lead }
    }

    /// The commit index of a leader that has committed in its own term. Until then it may not know
    /// all that is committed.
    fn read_index(&self) -> Option<Index> {
        Some(self.commit()).filter(|&index| self.leading.is_some() && self.is_of_this_term(index))
    }

    /// Counts an answer to the question under way.
    pub(super) fn hear_term(&mut self, from: MemberId, trust: Trust, answer: TermAnswer) {
        let TermAnswer { asker, ticket, term, lead } = answer;
        let Asking { asked, answered, question, .. } = &self.reads;
        if (asker, ticket, term) != (self.incarnation, *asked, question.term) || answered == asked {
            return;
        }
        // Otherwise the read would wait for the same news, which comes with the next append.
        if let Some((commit, _)) = lead.as_ref().filter(|_| from != self.id) {
            self.follow(from, Body::Commit { term, commit: *commit });
        }
        let (id, leader) = (self.id, self.leader());
        let question = &mut self.reads.question;
        if Some(from) == leader && !question.is_wide {
            question.widens_at.get_or_insert(self.now + CONFIRMATION_WAIT_MAX);
        }
        if trust == Trust::Trusted && !question.confirmed.contains(&from) {
            question.confirmed.push(from);
        }
        question.lead = lead.or(question.lead.take());

        let Some((index, voters)) = &question.lead else { return };
        let confirmed = question.confirmed.iter().copied().filter(|it| voters.contains(it));
        let (always_asked, mut others): (Vec<_>, Vec<_>) =
            confirmed.partition(|&it| it == id || Some(it) == leader);
        let needed = (voters.len() / 2 + 1).saturating_sub(always_asked.len());
        if others.len() >= needed {
            others.truncate(needed);
            let commit = (*index, term);
            self.reads.quickest = Some(others);
            self.finish_read(ticket, commit);
        }
    }

    /// Answers the reads up to `ticket` with a leader's last commit. A member with another history
    /// may be past that index and yet lack the commit, so it answers nothing.
    pub(super) fn finish_read(&mut self, ticket: u64, commit: (Index, Term)) {
        let Asking { asked, answered, .. } = self.reads;
        if answered < ticket && ticket <= asked && !self.contradicts(commit) {
            self.reads.answered = ticket;
            self.reads.question.widens_at.take_if(|_| ticket == asked);
            self.output.read = Some((ticket, commit.0));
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

    /// On the leader, answers the reads that a quorum has confirmed, and starts on the next batch.
    pub(super) fn confirm_reads(&mut self) {
        self.answer_reads();
        if let Some(reads) = self.leading.as_mut().map(|leading| &mut leading.reads)
            && reads.batch.is_empty()
            && !reads.waiting.is_empty()
        {
            reads.read_seq += 1;
            reads.batch = mem::take(&mut reads.waiting);
            self.send_heartbeats();
            // A sole voter needs nobody's answer.
            self.answer_reads();
        }
    }

    fn answer_reads(&mut self) {
        let Some(reads) = self.leading.as_ref().map(|leading| &leading.reads) else { return };
        let Some(index) = self.read_index().filter(|_| !reads.batch.is_empty()) else { return };
        if self.on_quorum(reads.read_seq, |_, follower| follower.read_seq) < Some(reads.read_seq) {
            return;
        }
        let commit = (index, self.term());
        let batch = self.leading.as_mut().map(|leading| mem::take(&mut leading.reads.batch));
        for (member, (asker, ticket)) in batch.into_iter().flatten() {
            if member == self.id {
                self.finish_read(ticket, commit);
                self.ask_for_read();
            } else {
                self.send(member, Body::ReadAt { asker, ticket, commit });
            }
        }
    }
}
