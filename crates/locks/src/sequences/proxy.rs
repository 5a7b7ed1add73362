//! One member's side of the counters. It passes its backends' draws on, many in one note, asks a
//! new manager again, and holds each answer back until its ceiling is visible.

use std::collections::BTreeMap;

use interlock_certifier::Epoch;
use interlock_link::{Draw, Drawn};
use interlock_writeset::{MemberId, Position, Registration};

use super::protocol::{Answer, Body, Note, ToManager};
use crate::channel::Channel;

/// `W` stands for whoever waits for an answer.
pub struct Proxy<W> {
    address: Option<(Epoch, Registration)>,
    channel: Channel<ToManager>,
    /// The requests that the manager has not answered, by their numbers.
    open: BTreeMap<u64, (Draw, W)>,
    last_number: u64,
    answered: Vec<(W, Answer)>,
    applied: Position,
    /// What the manager has been told of that.
    reported: Position,
    voided_at: Position,
}

impl<W> Default for Proxy<W> {
    fn default() -> Self {
        Self {
            address: None,
            channel: Channel::default(),
            open: BTreeMap::new(),
            last_number: 0,
            answered: Vec::new(),
            applied: Position::default(),
            reported: Position::default(),
            voided_at: Position::default(),
        }
    }
}

impl<W> Proxy<W> {
    /// Takes in the roster's epoch, and this member's registration in it.
    pub fn follow(&mut self, epoch: Option<Epoch>, registration: Option<Registration>) {
        let address = epoch.zip(registration);
        if std::mem::replace(&mut self.address, address) != address {
            (self.channel, self.reported) = (Channel::default(), Position::default());
            for (&number, (draw, _)) in &self.open {
                self.channel.send(ToManager::Draw(number, draw.clone()));
            }
        }
    }

    pub fn draw(&mut self, draw: Draw, waiter: W) {
        self.last_number += 1;
        if self.address.is_some() {
            self.channel.send(ToManager::Draw(self.last_number, draw.clone()));
        }
        self.open.insert(self.last_number, (draw, waiter));
    }

    pub fn hear(&mut self, note: Note) {
        let Body::ToProxy(packet) = note.body else { return };
        if self.address.map(|it| (it.0.began_at, it.1)) != Some((note.epoch, note.registration)) {
            return;
        }
        for answer in self.channel.receive(packet) {
            let waiter = self.open.remove(&answer.number).map(|it| it.1);
            self.answered.extend(waiter.map(|it| (it, answer)));
        }
    }

    /// Commits have been voided at this position. An answer from before may rest on a ceiling among them.
    pub fn note_void(&mut self, at: Position) {
        self.voided_at = at;
    }

    /// Forgets the requests that nobody waits for, and tells a manager that keeps others waiting how
    /// much is applied here, since its own member may be behind.
    pub fn tick(&mut self, is_waiting: impl Fn(&W) -> bool) {
        self.channel.tick();
        self.open.retain(|_, (_, waiter)| is_waiting(waiter));
        if !self.open.is_empty() && self.address.is_some() && self.reported < self.applied {
            self.reported = self.applied;
            self.channel.send(ToManager::Applied(self.applied));
        }
    }

    /// The next note that is due, and whom it is for.
    pub fn next_note(&mut self) -> Option<(MemberId, Note)> {
        let (epoch, registration) = self.address?;
        let body = Body::ToManager(self.channel.next_packet()?);
        Some((epoch.manager, Note { epoch: epoch.began_at, registration, body }))
    }

    /// The answers that are due, now that every commit up to `applied` is visible.
    pub fn take_answers(&mut self, applied: Position) -> impl Iterator<Item = (W, Drawn)> {
        self.applied = applied;
        let voided_at = self.voided_at;
        let due = self.answered.extract_if(.., move |(_, it)| it.after <= applied);
        due.map(move |(waiter, it)| {
            (waiter, if it.certified < voided_at { Drawn::Stale } else { it.drawn })
        })
    }
}
