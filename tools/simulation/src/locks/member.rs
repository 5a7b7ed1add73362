//! One life of a member: the real proxy, manager and certifier, and a stand-in for their shell.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlock_certifier::{
    Certifier, RosterCommand, Screening, ScreeningState, ScreeningSwitch, Stamp,
};
use interlock_link::{LockAnswer, LockListing, LockRelease};
use interlock_locks::{
    EntryId, Health, LocalWait, Log, Manager, Note, Proxy, Screen, Surroundings, TICK,
};
use interlock_writeset::{MemberId, Position, Verdict, WriteSet, codec};
use serde::{Deserialize, Serialize};

use super::client::{Client, Increments, ROWS, Surface};
use super::screen::SharedScreen;
use super::{LockBug, Network, Rules};
use crate::World;
use crate::ledger::LockCommand;

/// The last takes no locks for its writes.
const CLIENTS: usize = 4;

/// A member that has not been heard for this many ticks is taken to be down, as by flow control.
const SILENT_TICKS: u32 = 14;

#[derive(Serialize, Deserialize)]
pub enum Command<'a> {
    Roster(RosterCommand),
    Write(#[serde(borrow)] Box<WriteSet<'a>>),
    UnlockedWrite(#[serde(borrow)] Box<WriteSet<'a>>),
    Screening(ScreeningSwitch),
}

/// A client by its index, and its request's number. Nothing stands for a listing.
pub type Waiter = Option<(usize, u64)>;

/// A transaction's name, and its verdict.
pub type Decided = (u64, Verdict);

pub struct Member {
    id: u64,
    pub life: u64,
    pub inbox: Vec<(u64, Option<Note>)>,
    pub certifier: Certifier,
    proxy: Proxy<Waiter>,
    manager: Option<Manager>,
    screen: Arc<SharedScreen>,
    screening: Screening,
    /// The manager's read index: how many commands some member had read when it was taken.
    read_index: Option<Position>,
    pub clients: Vec<Client>,
    /// The client that has this member's one local lock.
    local_holder: Option<usize>,
    /// The counters as certified, and as visible.
    certified_rows: [u64; ROWS],
    visible_rows: [u64; ROWS],
    visible: Position,
    /// Commands that are certified, each with when it is visible and what that brings.
    applying: VecDeque<(Duration, Position, [u64; ROWS], Option<Decided>)>,
    apply_time: Duration,
    /// The transactions whose verdicts the last step has read.
    pub decided: Vec<u64>,
    next_tick: Duration,
    silent_ticks: BTreeMap<u64, u32>,
    pub listing: Option<Vec<LockListing>>,
}

impl Member {
    pub fn new(world: &mut World, id: u64, life: u64, bug: Option<LockBug>) -> Self {
        let screen = Arc::new(SharedScreen { screen: <_>::default(), bug });
        world.set_stamper(id, screen.clone());
        Self {
            id,
            life,
            inbox: Vec::new(),
            certifier: Certifier::default(),
            proxy: Proxy::new(MemberId(id), life),
            manager: None,
            screen,
            screening: Screening::default(),
            read_index: None,
            clients: (0..CLIENTS).map(|index| Client::new(index, index + 1 < CLIENTS)).collect(),
            local_holder: None,
            certified_rows: [0; ROWS],
            visible_rows: [0; ROWS],
            visible: Position::default(),
            applying: VecDeque::new(),
            apply_time: Duration::from_millis(world.dice.pick(&[0, 4, 30])),
            decided: Vec::new(),
            next_tick: world.now(),
            silent_ticks: BTreeMap::new(),
            listing: None,
        }
    }

    /// Says whether a client was granted a lock.
    pub fn step(&mut self, world: &mut World, network: &mut Network, rules: Rules) -> bool {
        self.read_log(world, rules);
        for (from, note) in std::mem::take(&mut self.inbox) {
            match (note, &mut self.manager) {
                (None, _) => drop(self.silent_ticks.insert(from, 0)),
                (Some(note), _) if !note.is_for_manager() => self.proxy.hear(note),
                (Some(note), Some(manager)) => manager.hear(MemberId(from), note),
                (Some(_), None) => {}
            }
        }
        if world.now() >= self.next_tick {
            self.next_tick = world.now() + TICK;
            self.tick(world, network, rules);
        }
        self.apply(world, rules);
        let has_granted = self.serve_clients(world, rules);

        let mut notes: Vec<_> = std::iter::from_fn(|| self.proxy.next_note()).collect();
        if let Some(manager) = &mut self.manager {
            if self.read_index.take_if(|index| *index <= self.certifier.position()).is_some() {
                manager.date_releases(self.certifier.position());
            }
            if manager.wants_read_index() {
                let read = world.running().into_iter().map(|id| world.lock_commands(id).len());
                self.read_index = Some(Position(read.max().unwrap_or(0) as u64));
            }
            let last_entry = match rules.bug {
                Some(LockBug::NoPendingWrites) => EntryId { term: u64::MAX, index: 0 },
                _ => world.last_entry(self.id),
            };
            let (certifier, screening) = (&self.certifier, self.screening);
            let log = Log { certifier, screening, last_entry, jobs_behind_readers: &[] };
            let screen = || self.screen.screen.lock();
            if let Some(switch) = manager.flush(&log, screen, |to, note| notes.push((to, note))) {
                let what = if switch.to == ScreeningState::On {
                    "starts of screening"
                } else {
                    "ends of screening"
                };
                world.tally.add(what, 1);
                world.propose_lock_command(self.id, &codec::encode(&Command::Screening(switch)));
            }
        }
        for (to, note) in notes {
            match to.0 == self.id {
                true => self.inbox.push((self.id, Some(note))),
                false => network.send(world, self.id, to.0, Some(note)),
            }
        }
        has_granted
    }

    fn read_log(&mut self, world: &World, rules: Rules) {
        self.decided.clear();
        let unread = world.lock_commands(self.id).get(self.certifier.position().0 as usize..);
        for LockCommand { proposer, bytes, number, stamp } in unread.unwrap_or_default() {
            let outcome = match codec::decode(bytes).expect("a command arrives as it was sent") {
                Command::Roster(command) => {
                    self.certifier.change_roster(*proposer, command);
                    self.follow_roster();
                    None
                }
                Command::Write(set) => {
                    let (name, verdict) = self.certify(&set, None);
                    self.check_holder(verdict);
                    Some((name, verdict))
                }
                Command::UnlockedWrite(set) => {
                    let stamp = stamp
                        .as_deref()
                        .map(|it| codec::decode::<Stamp>(it).expect("it is well-formed"));
                    let objection = self.screening.objection(
                        self.certifier.roster(),
                        stamp.as_ref(),
                        *number,
                        None,
                    );
                    let is_planted = rules.bug == Some(LockBug::NoStampNeeded);
                    let objection =
                        objection.filter(|&it| !is_planted || it != Verdict::Unscreened);
                    Some(self.certify(&set, objection))
                }
                Command::Screening(switch) => {
                    let position = self.certifier.advance();
                    self.screening.switch(self.certifier.roster(), switch, position);
                    None
                }
            };
            let (due, position) = (world.now() + self.apply_time, self.certifier.position());
            self.applying.push_back((due, position, self.certified_rows, outcome));
        }
    }

    fn follow_roster(&mut self) {
        let roster = self.certifier.roster();
        self.proxy.follow(roster);
        match (&mut self.manager, self.proxy.managed_epoch()) {
            (Some(manager), Some(epoch)) if manager.epoch() == epoch => manager.follow(roster),
            (manager, epoch) => {
                (*manager, self.read_index) = (epoch.map(|it| Manager::new(it, roster)), None);
                *self.screen.screen.lock() = Screen::default();
            }
        }
    }

    /// A holder loses to nobody.
    fn check_holder(&self, verdict: Verdict) {
        let is_right = matches!(verdict, Verdict::Commit | Verdict::LocksLost);
        assert!(is_right, "a holder got {verdict:?}");
    }

    fn certify(&mut self, set: &WriteSet, objection: Option<Verdict>) -> Decided {
        let (name, increments): Increments = codec::decode(set.changes).expect("it is well-formed");
        let verdict = self.certifier.certify_unless(objection, set).verdict;
        if verdict == Verdict::Unscreened {
            return (name, verdict);
        }
        for (row, seen) in increments.into_iter().filter(|_| verdict == Verdict::Commit) {
            assert_eq!(self.certified_rows[row], seen, "an increment was lost");
            self.certified_rows[row] += 1;
        }
        if let (Some(manager), Some(held)) = (&mut self.manager, &set.locks) {
            let release = LockRelease::of_write_set(held, verdict == Verdict::Commit);
            manager.release(held.registration, &release);
        }
        if let Some(held) = &set.locks {
            self.proxy.follow_release(held.registration, &LockRelease::of_write_set(held, true));
        }
        self.decided.push(name);
        (name, verdict)
    }

    pub fn note_decided(&mut self, names: &[u64]) {
        self.clients.iter_mut().for_each(|client| client.note_decided(names));
    }

    fn tick(&mut self, world: &mut World, network: &mut Network, rules: Rules) {
        let status = world.status(self.id);
        let is_online = status.has_quorum && !status.suspect;
        for other in world.running().into_iter().filter(|&other| other != self.id && is_online) {
            network.send(world, self.id, other, None);
        }
        for (member, _) in self.certifier.roster().registrations() {
            let ticks = self.silent_ticks.entry(member.0).or_default();
            *ticks = if is_online { *ticks + 1 } else { 0 };
        }
        let is_up = |member: MemberId| {
            member.0 == self.id || self.silent_ticks.get(&member.0) < Some(&SILENT_TICKS)
        };
        let own = self.proxy.tick(Surroundings {
            is_online,
            is_leader: status.leader == Some(MemberId(self.id)),
            is_manager_up: self.proxy.manager().is_some_and(is_up),
        });
        let health = |member| if is_up(member) { Health::Up } else { Health::Down };
        let voters = &world.node(self.id).membership().voters;
        let is_heard = |voter: &&MemberId| {
            voter.0 == self.id
                || self.silent_ticks.get(&voter.0).is_some_and(|&it| it < SILENT_TICKS / 2)
        };
        let hears_majority = 2 * voters.iter().filter(is_heard).count() > voters.len();
        let manager = self.manager.as_mut().filter(|_| is_online && status.leader.is_some());
        let evictions = manager.map(|manager| {
            let is_leader = status.leader == Some(MemberId(self.id));
            manager.see_lead(is_leader);
            manager.tick(health, hears_majority)
        });
        let evictions = evictions.unwrap_or_default();
        let evictions = evictions.into_iter().filter(|_| rules.bug != Some(LockBug::NoEviction));
        for command in own.into_iter().chain(evictions) {
            let what = match command {
                RosterCommand::Register { .. } => "registrations",
                RosterCommand::Evict { .. } | RosterCommand::EvictUnchecked(_) => "evictions",
                RosterCommand::TakeOver { .. } => "changes of lock manager",
            };
            world.tally.add(what, 1);
            world.propose_lock_command(self.id, &codec::encode(&Command::Roster(command)));
        }
    }

    fn apply(&mut self, world: &mut World, rules: Rules) {
        let now = world.now();
        while let Some((_, position, rows, outcome)) = self.applying.pop_front_if(|it| it.0 <= now)
        {
            (self.visible_rows, self.visible) = (rows, position);
            self.proxy.set_applied(position);
            for (client, outcome) in self.clients.iter_mut().filter_map(|it| Some((it, outcome?))) {
                client.hear_verdict(world, self.id, &mut self.proxy, outcome);
            }
        }
        if rules.bug == Some(LockBug::EarlyGrant) {
            self.proxy.set_applied(self.certifier.position());
        }
    }

    fn serve_clients(&mut self, world: &mut World, rules: Rules) -> bool {
        if let Some(probe) =
            self.proxy.take_probe().filter(|_| rules.bug != Some(LockBug::NoLocalWaits))
        {
            let blocker = self.local_holder.map(|holder| self.clients[holder].pid());
            let waiters = self.clients.iter().filter(|it| it.wants_local_lock()).map(Client::pid);
            let wait = |waiter| Some(LocalWait::Backend { waiter, blocker: blocker? });
            self.proxy.report_waits(probe, &waiters.filter_map(wait).collect::<Vec<_>>(), &[]);
        }
        let answers = self.proxy.take_answers();
        let has_granted = answers.iter().any(|it| matches!(it.1, LockAnswer::Granted(_)));
        let mut surface = Surface {
            world,
            member: self.id,
            proxy: &mut self.proxy,
            local_holder: &mut self.local_holder,
            rows: &self.visible_rows,
            visible: self.visible,
            rules,
        };
        for answer in answers {
            match answer {
                (Some((index, number)), answer) => {
                    self.clients[index].hear(&mut surface, number, answer)
                }
                (None, LockAnswer::Listing(rows)) => self.listing = Some(rows),
                (None, answer) => panic!("a listing was answered with {answer:?}"),
            }
        }
        self.clients.iter_mut().for_each(|client| client.step(&mut surface));
        has_granted
    }

    pub fn list(&mut self) {
        self.proxy.list(None);
    }
}
