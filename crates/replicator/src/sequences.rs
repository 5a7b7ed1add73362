//! Connects the sequences' counters to the log, the other members and this member's backends.
//! See `crates/extension/src/sequences/README.md`.

use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use interlock_certifier::Roster;
use interlock_changes::schema::Name;
use interlock_link::{Draw, Drawn, LockAnswer, LockRefusal};
use interlock_locks::sequences::{Manager, Note, Proxy, Raise};
use interlock_peer::Index;
use interlock_writeset::{MemberId, Position, Verdict, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::CommitError;
use crate::command::{Command, Reply, Ticket};
use crate::state::{Shared, next_ticket};
use crate::state_machine::StateMachine;

/// The peer channel that the counters' notes travel on.
const SEQUENCE_CHANNEL: u8 = 7;

/// What this member's backends have asked. Any thread may call it.
#[derive(Default)]
pub struct Sequences {
    proxy: Mutex<Proxy<oneshot::Sender<Drawn>>>,
    has_draws: Notify,
    /// Those who wait until a `setval` has been certified.
    setters: Mutex<FxHashMap<Ticket, oneshot::Sender<Verdict>>>,
}

impl Sequences {
    /// The draw leaves with all others that are made before the replicator's next turn.
    pub async fn draw(&self, draw: Draw) -> LockAnswer {
        let (waiter, answer) = oneshot::channel();
        self.proxy.lock().draw(draw, waiter);
        self.has_draws.notify_one();
        answer.await.map_or(LockAnswer::Refused(LockRefusal::Lost), LockAnswer::Drawn)
    }
}

/// A `setval` that has been certified, and may not be applied yet.
pub struct Proposal(oneshot::Receiver<Reply>);

impl Proposal {
    /// Proposes a write set, and returns its verdict without waiting for any applier.
    pub async fn make(shared: &Shared, write_set: &[u8]) -> Result<(Verdict, Self), CommitError> {
        crate::decode(write_set)?;
        let (ticket, (setter, certified)) = (next_ticket(), oneshot::channel());
        let (command, mut reply) = shared.enroll(ticket, Command::Write(write_set), None).await?;
        shared.sequences.setters.lock().insert(ticket, setter);
        shared.peer.propose(command);
        tokio::select! {
            biased;
            Ok(verdict) = certified => Ok((verdict, Self(reply))),
            _ = &mut reply => Err(CommitError::Unknown),
        }
    }

    /// The verdict, once its position is visible.
    pub async fn applied(self) -> Result<Verdict, CommitError> {
        self.0.await.map_err(|_| CommitError::Unknown)?.into_verdict()
    }
}

/// The part that runs on the thread that reads the log, because a draw needs the certifier.
pub struct SequenceService {
    shared: Arc<Shared>,
    notes: mpsc::Receiver<(MemberId, Bytes)>,
    manager: Option<Manager>,
    /// The manager's raises that have no verdict yet.
    raises: FxHashMap<Ticket, (Name, u64)>,
    /// The read index that the manager has asked for, while it is on its way and once it is known.
    reading: Option<Pin<Box<dyn Future<Output = Index> + Send + Sync>>>,
    read_index: Option<Index>,
}

impl SequenceService {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (notes, raises) = (shared.peer.listen(SEQUENCE_CHANNEL), FxHashMap::default());
        Self { shared, notes, manager: None, raises, reading: None, read_index: None }
    }

    /// Takes in a change of the roster, after the lock service has.
    pub fn follow(&mut self, roster: &Roster) {
        let (epoch, registration) = (roster.epoch(), self.shared.locks.registration());
        self.shared.sequences.proxy.lock().follow(epoch, registration);
        let own = epoch.filter(|it| it.manager == self.shared.config.member);
        let managed = registration.and(own).map(|it| it.began_at);
        match &mut self.manager {
            Some(manager) if Some(manager.epoch()) == managed => manager.follow(roster),
            manager => {
                *manager = managed.map(|epoch| Manager::new(epoch, roster));
                self.raises.clear();
                (self.reading, self.read_index) = (None, None);
            }
        }
    }

    /// Takes in the reply to a command that this process has proposed.
    pub fn certified(&mut self, ticket: Ticket, at: Position, reply: &Reply) {
        let &Reply::Verdict(verdict) = reply else { return };
        if let Some((sequence, number)) = self.raises.remove(&ticket) {
            self.manager.iter_mut().for_each(|it| it.decided(&sequence, number, at, verdict));
        } else if let Some(setter) = self.shared.sequences.setters.lock().remove(&ticket) {
            let _ = setter.send(verdict);
        }
    }

    /// Commits have been voided at this position.
    pub fn note_void(&mut self, at: Position) {
        self.manager.iter_mut().for_each(Manager::forget_counters);
        self.shared.sequences.proxy.lock().note_void(at);
    }

    /// Waits until there is something to [`flush`](Self::flush). Canceling it loses nothing.
    pub async fn hear(&mut self) {
        let reading = self.reading.as_mut();
        tokio::select! {
            Some(index) = async { Some(reading?.await) } => {
                (self.reading, self.read_index) = (None, Some(index));
            }
            () = self.shared.sequences.has_draws.notified() => {}
            Some((from, bytes)) = self.notes.recv() => self.take(from, &bytes),
        }
    }

    fn take(&mut self, from: MemberId, note: &[u8]) {
        match (codec::decode::<Note>(note), &mut self.manager) {
            (Ok(note), _) if !note.is_for_manager() => {
                self.shared.sequences.proxy.lock().hear(note)
            }
            (Ok(note), Some(manager)) => manager.hear(from, note),
            _ => {}
        }
    }

    pub fn tick(&mut self) {
        self.shared.sequences.proxy.lock().tick(|waiter| !waiter.is_closed());
        self.manager.iter_mut().for_each(Manager::tick);
    }

    /// Takes in what has arrived, so that a busy log cannot starve it. Then it sends what is due, and
    /// answers the draws that waited for `applied`.
    pub fn flush(&mut self, machine: &StateMachine, applied: Position) {
        for _ in 0..self.notes.len() {
            let Ok((from, bytes)) = self.notes.try_recv() else { break };
            self.take(from, &bytes);
        }
        let (shared, me) = (&*self.shared, self.shared.config.member);
        let tell = |to, note: Note| {
            shared.peer.tell(Some(to), SEQUENCE_CHANNEL, codec::encode(&note).into());
        };
        let mut proxy = shared.sequences.proxy.lock();
        while let Some((to, note)) = proxy.next_note() {
            match &mut self.manager {
                Some(manager) if to == me => manager.hear(me, note),
                _ => tell(to, note),
            }
        }
        if let Some(manager) = &mut self.manager {
            if self.read_index.take_if(|index| *index <= machine.index).is_some() {
                manager.confirm_read();
            }
            if manager.wants_read_index() {
                let peer = shared.peer.clone();
                self.reading = Some(Box::pin(async move { peer.read_index().await }));
            }
            manager.see_applied(applied);
            let send = |to, note| if to == me { proxy.hear(note) } else { tell(to, note) };
            manager.flush(&machine.certifier, send);
            for Raise { sequence, number, write_set } in manager.take_raises() {
                let ticket = next_ticket();
                self.raises.insert(ticket, (sequence, number));
                shared.peer.propose(Command::Write(&write_set).encode(ticket));
            }
        }
        proxy.take_answers(applied).for_each(|(waiter, drawn)| _ = waiter.send(drawn));
    }
}
