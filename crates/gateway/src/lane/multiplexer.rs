//! Shares one lane among a loop's clients: numbers their statements, matches replies with requests,
//! and releases the snapshots that nobody holds.

use std::rc::Rc;
use std::task::Waker;

use interlock_link::lane::{Done, Locking, MESSAGE_TYPE, Reason, Reply, Request, Run, Ticket};
use interlock_wire::backend::{ERROR_RESPONSE, READY_FOR_QUERY};
use interlock_wire::{Frame, Violation, put_message};
use interlock_writeset::codec;
use rustc_hash::FxHashMap;

use super::snapshot::{Ledger, Snapshot};

/// A statement for a lane. The multiplexer fills in the numbers of `run`'s statement and snapshot, and lets a text draw that is known to.
pub struct Question<'a> {
    /// Equal digests mean equal statements.
    pub digest: [u8; 16],
    pub text: &'a [u8],
    /// As in a Parse.
    pub types: &'a [u8],
    pub snapshot: Option<Snapshot>,
    pub run: Run<'a>,
}

/// A statement that a lane is only to parse.
pub struct Parse<'a> {
    pub digest: [u8; 16],
    pub text: &'a [u8],
    pub types: &'a [u8],
    pub locking: Locking,
}

self_cell::self_cell!(
    /// A message, and the reply that it holds.
    struct Received {
        owner: Box<[u8]>,
        #[covariant]
        dependent: Reply,
    }
);

pub struct Answer {
    received: Received,
    /// The one that a statement ran on.
    pub snapshot: Option<Snapshot>,
}

impl Answer {
    pub fn reply(&self) -> &Reply<'_> {
        self.received.borrow_dependent()
    }

    pub fn done(&self) -> Option<&Done<'_>> {
        if let Reply::Done(done) = self.reply() { Some(done) } else { None }
    }
}

struct Defined {
    number: u32,
    last_used: Ticket,
    /// The lane has said that it draws values of sequences.
    draws: bool,
}

struct Pending<W> {
    waiter: W,
    /// A statement keeps its snapshot even if its client has stopped waiting.
    snapshot: Option<Snapshot>,
    is_last: bool,
    digest: [u8; 16],
    may_draw: bool,
}

/// `W` stands for whoever waits for an answer.
pub struct Multiplexer<W> {
    pub outgoing: Vec<u8>,
    /// The start of a message that has not arrived in full.
    incoming: Vec<u8>,
    encoded: Vec<u8>,
    last_ticket: Ticket,
    waiting: FxHashMap<Ticket, Pending<W>>,
    statements: FxHashMap<[u8; 16], Defined>,
    statements_max: usize,
    ledger: Rc<Ledger>,
    is_finding_blockers: bool,
}

impl<W> Multiplexer<W> {
    pub fn new(statements_max: usize) -> Self {
        let (outgoing, incoming, encoded, waiting, statements, ledger) = Default::default();
        Self {
            outgoing,
            incoming,
            encoded,
            last_ticket: 0,
            waiting,
            statements,
            statements_max,
            ledger,
            is_finding_blockers: false,
        }
    }

    pub fn ask(&mut self, question: Question, waiter: W) {
        let Question { digest, text, types, snapshot, run } = question;
        let (statement, draws) = self.define(digest, text, types);
        let id = snapshot.as_ref().map(|it| it.id);
        let may_draw = (draws || run.may_draw) && !run.is_ahead;
        let ticket = self.send(&Request::Run(Run { statement, snapshot: id, may_draw, ..run }));
        self.waiting
            .insert(ticket, Pending { waiter, snapshot, is_last: run.is_last, digest, may_draw });
        self.ledger.wake();
    }

    pub fn describe(&mut self, Parse { digest, text, types, locking }: Parse, waiter: W) {
        let (statement, _) = self.define(digest, text, types);
        let ticket = self.send(&Request::Describe { statement, locking });
        let pending = Pending { waiter, snapshot: None, is_last: true, digest, may_draw: false };
        self.waiting.insert(ticket, pending);
        self.ledger.wake();
    }

    /// Has the transactions that are in an applier's way marked as pre-empted.
    pub fn find_blockers(&mut self) {
        if !std::mem::replace(&mut self.is_finding_blockers, true) {
            self.send(&Request::FindBlockers);
        }
    }

    /// Each with whether its statement may draw, and so must not be given up.
    pub fn waiters(&mut self) -> impl Iterator<Item = (&mut W, bool)> {
        self.waiting.values_mut().map(|it| (&mut it.waiter, it.may_draw))
    }

    pub fn owes_replies(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether closing the lane could fail a transaction.
    pub fn is_in_use(&self) -> bool {
        self.owes_replies() || Rc::strong_count(&self.ledger) > 1
    }

    /// The statement's number, and whether it is known to draw.
    fn define(&mut self, digest: [u8; 16], text: &[u8], types: &[u8]) -> (u32, bool) {
        if let Some(defined) = self.statements.get_mut(&digest) {
            defined.last_used = self.last_ticket;
            return (defined.number, defined.draws);
        }
        let mut statement = self.statements.len() as u32;
        if self.statements.len() >= self.statements_max
            && let Some((&oldest, it)) = self.statements.iter().min_by_key(|it| it.1.last_used)
        {
            statement = it.number;
            self.statements.remove(&oldest);
            self.send(&Request::Forget { statement });
        }
        let oids = types.get(2..).unwrap_or_default().as_chunks().0;
        let parameter_types = oids.iter().copied().map(u32::from_be_bytes).collect();
        let last_used = self.send(&Request::Define { statement, text, parameter_types });
        self.statements.insert(digest, Defined { number: statement, last_used, draws: false });
        (statement, false)
    }

    fn send(&mut self, request: &Request) -> Ticket {
        self.last_ticket += 1;
        self.encoded.clear();
        codec::encode_into(&(self.last_ticket, request), &mut self.encoded);
        put_message(&mut self.outgoing, MESSAGE_TYPE, &[&self.encoded]);
        self.last_ticket
    }

    /// Takes bytes from the lane. Returns whether it has marked a transaction as pre-empted. After an error it is of no more use.
    pub fn receive(
        &mut self,
        bytes: &[u8],
        mut deliver: impl FnMut(W, Answer),
    ) -> Result<bool, Violation> {
        let mut has_preempted = false;
        let (mut incoming, mut taken) = (std::mem::take(&mut self.incoming), 0);
        incoming.extend_from_slice(bytes);
        while let Some(frame) = Frame::first(&incoming[taken..], usize::MAX)? {
            taken += frame.bytes().len();
            match frame.tag() {
                MESSAGE_TYPE => {}
                tag @ (ERROR_RESPONSE | READY_FOR_QUERY) => return Err(Violation::Type(tag)),
                _ => continue,
            }
            let (ticket, body): (Ticket, _) =
                codec::decode_prefix(frame.body()).map_err(|_| Violation::Format)?;
            let received = Received::try_new(body.into(), |body| codec::decode(body));
            let received = received.map_err(|_| Violation::Format)?;
            let reply = received.borrow_dependent();
            if let Reply::Blockers(ids) = reply {
                (self.is_finding_blockers, has_preempted) = (false, !ids.is_empty());
                self.ledger.preempted.replace(ids.clone());
                continue;
            }
            let Pending { waiter, snapshot, is_last, digest, .. } =
                self.waiting.remove(&ticket).ok_or(Violation::Format)?;
            if matches!(reply, Reply::FallBack(Reason::Draws, _)) {
                self.statements.entry(digest).and_modify(|it| it.draws = true);
            }
            let snapshot = match reply {
                Reply::Done(done) if snapshot.is_none() && !is_last => Some(self.ledger.hold(done)),
                _ => snapshot,
            };
            deliver(waiter, Answer { received, snapshot });
        }
        incoming.drain(..taken);
        self.incoming = incoming;
        Ok(has_preempted)
    }

    /// Completes [`Self::outgoing`], and has `waker` woken when there is more.
    /// Releases are not worth a write of their own while the lane is about to reply.
    pub fn prepare_write(&mut self, waker: &Waker) {
        self.ledger.waker.set(Some(waker.clone()));
        let is_due = !self.outgoing.is_empty() || !self.owes_replies();
        if is_due {
            self.release_snapshots();
        }
    }

    pub fn release_snapshots(&mut self) {
        let unused = self.ledger.unused.take();
        if !unused.is_empty() {
            self.send(&Request::Release(unused));
        }
    }
}
