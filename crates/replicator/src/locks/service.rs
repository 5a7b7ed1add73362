//! Drives the proxy from the log and the clock, and runs the lock manager if the log names this member.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use interlock_certifier::Roster;
use interlock_link::LockRelease;
use interlock_locks::{Manager, Note, Proxy, ProxyObservation};
use interlock_peer::Index;
use interlock_writeset::{MemberId, Position, Registration, codec};

use super::NoteInbox;
use crate::ServiceState;
use crate::command::LogCommand;
use crate::state::ReplicatorState;
use crate::state_machine::StateMachine;

/// A member whose connections have been closed for this many ticks has probably exited. It need
/// not be waited for as long as one that is silent.
const DISCONNECTED_TICKS_MAX: u32 = 5;

/// Passes the log and the notes to the proxy, and to the manager if that is here. It runs on the
/// thread that reads the log, because a grant needs the certifier.
pub struct LockService {
    shared: Arc<ReplicatorState>,
    inbox: NoteInbox,
    manager: Option<Manager>,
    /// The read index that the manager has asked for, while it is on its way and once it is known.
    reading: Option<Pin<Box<dyn Future<Output = Index> + Send + Sync>>>,
    read_index: Option<Index>,
    /// For how many ticks each member has had no connection to this one.
    disconnected_ticks: BTreeMap<MemberId, u32>,
}

impl LockService {
    /// Starts from the roster of the checkpoint.
    pub fn new(shared: Arc<ReplicatorState>, inbox: NoteInbox, roster: &Roster) -> Self {
        shared.peer.serve_direct_lane();
        let mut service = Self {
            shared,
            inbox,
            manager: None,
            reading: None,
            read_index: None,
            disconnected_ticks: BTreeMap::new(),
        };
        service.follow(roster);
        service
    }

    /// Takes in a change of the roster.
    pub fn follow(&mut self, roster: &Roster) {
        let managed = self.shared.locks.with(|proxy| {
            proxy.follow(roster);
            proxy.managed_epoch()
        });
        match &mut self.manager {
            Some(manager) if Some(manager.epoch()) == managed => manager.follow(roster),
            manager => {
                *manager = managed.map(|epoch| Manager::new(epoch, roster));
                self.reading = None;
                self.read_index = None;
            }
        }
    }

    /// Takes in a release that the log holds.
    pub fn release(&mut self, registration: Registration, release: &LockRelease) {
        if let Some(manager) = &mut self.manager {
            manager.release(registration, release);
        }
    }

    /// Waits for a note or a read index, and takes it in. Canceling it loses none.
    pub async fn hear(&mut self) {
        let me = self.shared.config.member;
        let reading = self.reading.as_mut();
        tokio::select! {
            Some(index) = async { Some(reading?.await) } => {
                self.reading = None;
                self.read_index = Some(index);
            }
            Some(note) = self.inbox.own.recv() => self.take(me, Ok(note)),
            Some((from, bytes)) = self.inbox.others.recv() => self.take(from, codec::decode(&bytes)),
        }
    }

    /// Takes in the notes that have arrived, so that a busy log cannot starve them.
    pub fn take_notes(&mut self) {
        let me = self.shared.config.member;
        for _ in 0..self.inbox.own.len() {
            let Ok(note) = self.inbox.own.try_recv() else { break };
            self.take(me, Ok(note));
        }
        for _ in 0..self.inbox.others.len() {
            let Ok((from, bytes)) = self.inbox.others.try_recv() else { break };
            self.take(from, codec::decode(&bytes));
        }
    }

    fn take(&mut self, from: MemberId, note: Result<Note, codec::Malformed>) {
        match (note, &mut self.manager) {
            (Ok(note), _) if !note.is_for_manager() => self.shared.locks.with(|it| it.hear(note)),
            (Ok(note), Some(manager)) => manager.hear(from, note),
            _ => {}
        }
    }

    /// Lets one [`TICK`](interlock_locks::TICK) pass, and proposes any registration, takeover or
    /// eviction that is due.
    pub fn tick(&mut self) {
        let shared = &*self.shared;
        let me = shared.config.member;
        shared.hear_gossip();
        let members: Vec<_> = shared.peer.status().borrow().addresses.keys().copied().collect();
        let ticks = |member| self.disconnected_ticks.get(&member).map_or(1, |ticks| ticks + 1);
        let disconnected = members.into_iter().filter(|&it| !shared.peer.is_connected(it));
        self.disconnected_ticks = disconnected.map(|member| (member, ticks(member))).collect();
        let is_up = |member| {
            let is_connected = self.disconnected_ticks.get(&member) < Some(&DISCONNECTED_TICKS_MAX);
            let service_state = || shared.monitor.lock().service_state_of(shared.now(), member);
            member == me
                || is_connected
                    && matches!(service_state(), Some(ServiceState::Online | ServiceState::Lagging))
        };
        let manager = shared.locks.proxy.lock().manager();
        let seen = ProxyObservation {
            is_online: shared.service_state() == ServiceState::Online,
            is_leader: shared.peer.status().borrow().leader == Some(me),
            is_manager_up: manager.is_some_and(is_up),
        };
        if shared.service_state() == ServiceState::Lagging {
            shared.locks.with(Proxy::give_up_row_locks);
        }
        let own = shared.locks.with(|proxy| proxy.tick(seen));
        // A manager that is cut off hears nobody. Its proposals would land when it is back.
        let is_in_touch = shared.has_leader.load(Relaxed);
        let evictions = self.manager.as_mut().filter(|_| is_in_touch).map(|it| it.tick(is_up));
        for command in own.into_iter().chain(evictions.into_iter().flatten()) {
            shared.propose_unanswered(LogCommand::Roster(command));
        }
    }

    /// Sends the manager's notes, and answers the grants that waited for `applied`.
    pub fn flush(&mut self, machine: &StateMachine, applied: Position) {
        let locks = &self.shared.locks;
        if let Some(manager) = &mut self.manager {
            if self.read_index.take_if(|index| *index <= machine.index).is_some() {
                manager.date_releases(machine.stored);
            }
            if manager.wants_read_index() {
                let peer = self.shared.peer.clone();
                self.reading = Some(Box::pin(async move { peer.read_index().await }));
            }
            manager.flush(&machine.certifier, |to, note| match to == locks.member {
                true => locks.with(|proxy| proxy.hear(note)),
                false => locks.tell(to, &note),
            });
        }
        locks.with(|proxy| proxy.set_applied(applied));
    }
}
