//! Feeds the lock manager and this member's proxy with notes and with the log, on the apply loop's thread.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use interlock_certifier::{Roster, RosterCommand};
use interlock_link::LockRelease;
use interlock_locks::{EntryId, Health, Log, Lookout, Manager, Note, Proxy, Surroundings};
use interlock_peer::{Index, Unsent};
use interlock_writeset::{MemberId, Position, Registration};

use super::inbox::{Bypass, Inbox};
use super::screening::SharedScreen;
use crate::Standing;
use crate::command::Command;
use crate::state::Shared;
use crate::state_machine::StateMachine;

/// The part that runs on the thread that reads the log, because a grant needs the certifier.
pub struct LockService {
    shared: Arc<Shared>,
    inbox: Inbox,
    manager: Option<Manager>,
    screen: SharedScreen,
    /// The read index that the manager has asked for, while it is on its way and once it is known.
    reading: Option<Pin<Box<dyn Future<Output = Index> + Send + Sync>>>,
    read_index: Option<Index>,
    lookout: Lookout,
}

impl LockService {
    pub fn new(shared: Arc<Shared>, inbox: Inbox, roster: &Roster) -> Self {
        let mut service = Self {
            screen: SharedScreen::install(&shared.peer),
            shared,
            inbox,
            manager: None,
            reading: None,
            read_index: None,
            lookout: Lookout::default(),
        };
        service.follow(roster);
        service
    }

    /// Takes in a change of the roster.
    pub fn follow(&mut self, roster: &Roster) {
        self.lookout.follow(roster);
        let managed = self.shared.locks.with(|proxy| {
            proxy.follow(roster);
            proxy.managed_epoch()
        });
        match &mut self.manager {
            Some(manager) if Some(manager.epoch()) == managed => manager.follow(roster),
            manager => {
                let thresholds = self.shared.config.thresholds;
                *manager = managed.map(|it| Manager::new(it, roster).with_thresholds(thresholds));
                self.screen.clear();
                (self.reading, self.read_index) = (None, None);
            }
        }
    }

    /// Takes in a release that the log holds.
    pub fn release(&mut self, registration: Registration, release: &LockRelease) {
        self.manager.iter_mut().for_each(|manager| manager.release(registration, release));
        self.shared.locks.proxy.lock().follow_release(registration, release);
    }

    /// Waits for a note or a read index, and takes it in. Canceling it loses none.
    pub async fn hear(&mut self) {
        let reading = self.reading.as_mut();
        tokio::select! {
            Some(index) = async { Some(reading?.await) } => {
                (self.reading, self.read_index) = (None, Some(index));
            }
            () = self.inbox.next(|from, note| take(&self.shared, &mut self.manager, from, note)) => {}
        }
    }

    /// Takes in the notes that have arrived, so that a busy log cannot starve them.
    pub fn take_notes(&mut self) {
        self.inbox.drain(|from, note| take(&self.shared, &mut self.manager, from, note));
    }

    pub fn has_notes(&self) -> bool {
        !self.inbox.is_empty()
    }

    pub fn bypass(&self) -> Arc<Bypass> {
        self.inbox.bypass()
    }

    /// A leader's first entry has been read. If that is this member, it takes over without waiting for
    /// a tick, since write sets without locks may be waiting for that.
    pub fn follow_new_leader(&mut self) {
        let seen = surroundings(&self.shared, true);
        let command = self.shared.locks.with(|proxy| proxy.next_command(seen));
        command.into_iter().for_each(|command| self.shared.announce(Command::Roster(command)));
    }

    pub fn tick(&mut self) {
        let (shared, me) = (&*self.shared, self.shared.config.member);
        shared.hear_gossip();
        let members: Vec<_> = shared.peer.status().borrow().addresses.keys().copied().collect();
        self.lookout.tick(members.into_iter().filter(|&it| !shared.peer.is_connected(it)));
        let health = |member| match member == me {
            true => Health::Up,
            false => self.lookout.health(member, health_by_gossip(shared, member)),
        };
        let manager = shared.locks.proxy.lock().manager();
        let seen = surroundings(shared, manager.is_some_and(|it| health(it) == Health::Up));
        if shared.standing() == Standing::Lagging {
            shared.locks.with(Proxy::give_up_row_locks);
        }
        let own = shared.locks.with(|proxy| proxy.tick(seen));
        // A manager that is cut off hears nobody. Its proposals would land when it is back.
        let is_in_touch = shared.has_leader.load(Relaxed);
        let manager = self.manager.as_mut().filter(|_| is_in_touch);
        let evictions = manager.map(|manager| {
            manager.see_log(shared.peer.commit_index(), shared.peer.last_index());
            let leader = shared.peer.status().borrow().leader;
            let leader_serves = leader.is_some_and(|it| health(it) == Health::Up);
            if manager.see_lead(seen.is_leader)
                && !leader_serves
                && let Some(successor) = online_voter(shared)
            {
                tracing::info!(
                    "asking that member {successor} lead: the leader cannot be the lock manager"
                );
                crate::flow::hand_over(&self.shared, Some(successor));
            }
            manager.tick(health, hears_majority(shared))
        });
        for command in own.into_iter().chain(evictions.into_iter().flatten()) {
            if let RosterCommand::Evict { registration, .. } = command
                && let Some(member) = self.lookout.member_with(registration)
            {
                log_eviction(shared, member);
            }
            shared.announce(Command::Roster(command));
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
            let behind_readers = machine.jobs.open().iter().filter(|job| job.waits_for_reader());
            let log = Log {
                certifier: &machine.certifier,
                screening: machine.screening,
                last_entry: EntryId { term: machine.lineage.term, index: machine.index },
                jobs_behind_readers: &behind_readers.map(|job| job.id()).collect::<Vec<_>>(),
            };
            let mut unsent = Unsent::default();
            let send = |to, note| match to == locks.member {
                true => locks.with(|proxy| proxy.hear(note)),
                false => locks.tell(to, &note, &mut unsent),
            };
            if let Some(switch) = manager.flush(&log, || self.screen.lock(), send) {
                self.shared.announce(Command::Screening(switch));
            }
        }
        locks.with(|proxy| proxy.set_applied(applied));
        locks.followed.raise(machine.index);
    }
}

fn take(shared: &Shared, manager: &mut Option<Manager>, from: MemberId, note: Note) {
    if !note.is_for_manager() {
        shared.locks.with(|proxy| proxy.hear(note));
    } else if let Some(manager) = manager {
        manager.hear(from, note);
    }
}

fn surroundings(shared: &Shared, is_manager_up: bool) -> Surroundings {
    Surroundings {
        is_online: shared.refusal().is_none() && !shared.locks.stays_out(),
        is_leader: shared.peer.status().borrow().leader == Some(shared.config.member),
        is_manager_up,
    }
}

/// A member that could both lead and be the manager: this one, if it can.
fn online_voter(shared: &Shared) -> Option<MemberId> {
    let (me, voters) = (shared.config.member, shared.peer.status().borrow().voters.clone());
    let standing = |voter| match voter == me {
        true => Some(shared.standing()),
        false => shared.monitor.lock().standing_of(shared.now(), voter),
    };
    voters
        .into_iter()
        .filter(|&it| standing(it) == Some(Standing::Online))
        .max_by_key(|&it| it == me)
}

fn log_eviction(shared: &Shared, member: MemberId) {
    let standing = shared.monitor.lock().standing_of(shared.now(), member);
    let reason = match standing {
        _ if shared.peer.status().borrow().replicas.contains(&member) => "is a replica".into(),
        _ if !shared.peer.is_connected(member) => "is not connected".into(),
        None => "is silent".into(),
        Some(Standing::Online) => "does not answer the lock manager".into(),
        // Its own log says at which commit, and raises the alarm.
        Some(Standing::Stuck) => "is stuck".into(),
        Some(standing) => format!("is {standing}"),
    };
    tracing::info!("evicting member {member} from the lock table: it {reason}");
}

fn health_by_gossip(shared: &Shared, member: MemberId) -> Health {
    match shared.monitor.lock().condition_of(shared.now(), member) {
        Some(it) if it.is_stalled => Health::Stalled,
        Some(it) if matches!(it.standing, Standing::Online | Standing::Lagging) => Health::Up,
        _ => Health::Down,
    }
}

fn hears_majority(shared: &Shared) -> bool {
    let voters = shared.peer.status().borrow().voters.clone();
    let is_heard = |&&voter: &&MemberId| {
        voter == shared.config.member
            || shared.peer.is_connected(voter) && shared.monitor.lock().hears(shared.now(), voter)
    };
    2 * voters.iter().filter(is_heard).count() > voters.len()
}
