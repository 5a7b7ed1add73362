//! A group, its network and its clock. Tests and the nemesis act on it; it checks every step.

mod events;
mod faults;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use faults::Backup;
use interlock_consensus::{Change, Index, Membership, Node, Stamper, Status, Term};
use interlock_locks::EntryId;
use interlock_logstore::{Log, TermAndVote};
use interlock_writeset::MemberId;

use self::events::{Event, Local};
use self::transfer::Database;
use crate::ledger::{Ledger, LockCommand, ROWS};
use crate::memory::Memory;
use crate::oracle::Oracle;
use crate::process::Process;
use crate::{Bug, Dice, MemoryDisk, Tally, Weather};

const GROUP: u128 = 1;

/// What outlasts a process.
#[derive(Default)]
struct Machine {
    disk: MemoryDisk,
    checkpoint: Ledger,
    database: Database,
    /// What the node has last asked to store of a dispute.
    disputed: Option<(Index, Term)>,
    /// Lost in a power cut, like `last_life`, but not when the disk is swapped.
    memory: Memory,
    last_life: Option<LastLife>,
    process: Option<Process>,
    /// It has lost flushed data or its database has failed, and it has not been cleared of
    /// suspicion, with a database, since.
    forgetful: bool,
    /// Where its log ended when it last ran.
    logged: Index,
    /// In place of the weather's.
    flush: Option<Duration>,
    /// Added to every message that it sends or receives.
    delay: Duration,
}

/// How the last process ended. Only planted bugs look at it.
#[derive(Clone, Copy)]
struct LastLife {
    term_and_vote: TermAndVote,
    was_suspect: bool,
    is_disk_swapped: bool,
}

pub struct World {
    pub dice: Dice,
    pub weather: Weather,
    pub tally: Tally,
    /// Prints every event.
    pub trace: bool,
    /// Whether members that need state are given any.
    pub transfers: bool,
    /// How many members may have lost flushed data at once: a minority of any membership.
    pub forgetful_max: usize,
    /// Whether members are told at their start that their disks are never rolled back.
    pub never_rolled_back: bool,
    bug: Option<Bug>,
    now: Duration,
    /// By time, and then in the order in which they were scheduled.
    events: BTreeMap<(Duration, u64), (u64, Event)>,
    scheduled: u64,
    machines: BTreeMap<u64, Machine>,
    /// What the first sends to the second is lost.
    cuts: BTreeSet<(u64, u64)>,
    /// The same, for large messages only. As in TCP, the rest of their lane is then lost too.
    narrows: BTreeMap<(u64, u64), bool>,
    oracle: Oracle,
}

impl World {
    /// Founds a group of members 1 to `founders`, and starts them.
    pub fn new(seed: u64, founders: u64, weather: Weather, bug: Option<Bug>) -> Self {
        Self::of_size(seed, founders, founders as usize, weather, bug)
    }

    /// The same for a group that is meant to have `size` voters.
    pub fn of_size(
        seed: u64,
        founders: u64,
        size: usize,
        weather: Weather,
        bug: Option<Bug>,
    ) -> Self {
        let mut world = Self {
            dice: Dice::new(seed),
            weather,
            tally: Tally::default(),
            trace: false,
            transfers: true,
            forgetful_max: (founders as usize - 1) / 2,
            never_rolled_back: false,
            bug,
            now: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            machines: BTreeMap::new(),
            cuts: BTreeSet::new(),
            narrows: BTreeMap::new(),
            oracle: Oracle::default(),
        };
        let members: Vec<_> = (1..=founders).map(|id| (MemberId(id), String::new())).collect();
        let membership = Membership::of_voters(&members).with(&Change::Resize(size));
        for id in 1..=founders {
            let disk =
                if bug == Some(Bug::NoFlush) { MemoryDisk::lying() } else { MemoryDisk::default() };
            let (mut log, _) = Log::open(Arc::new(disk.clone()), GROUP, weather.limits, |_| false)
                .expect("an empty disk opens");
            log.write([membership.founding_write()]).expect("the disk works");
            world
                .machines
                .insert(id, Machine { disk, database: Database::Own, ..Machine::default() });
            world.start(id);
        }
        world
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn running(&self) -> Vec<u64> {
        self.machines.keys().copied().filter(|&id| self.process(id).is_some()).collect()
    }

    fn process(&self, id: u64) -> Option<&Process> {
        self.machines.get(&id)?.process.as_ref()
    }

    fn process_mut(&mut self, id: u64) -> Option<&mut Process> {
        self.machines.get_mut(&id)?.process.as_mut()
    }

    pub fn is_paused(&self, id: u64) -> bool {
        self.process(id).is_some_and(|process| process.paused_until > self.now)
    }

    pub fn node(&self, id: u64) -> &Node {
        &self.process(id).expect("the member runs").node
    }

    pub fn status(&self, id: u64) -> Status {
        self.node(id).status()
    }

    /// The running member that leads in the highest term.
    pub fn leader(&self) -> Option<u64> {
        let leads = |&id: &u64| self.status(id).leader == Some(MemberId(id));
        self.running().into_iter().filter(leads).max_by_key(|&id| self.status(id).term)
    }

    pub fn applied(&self, id: u64) -> Index {
        self.process(id).map_or(0, |process| process.ledger.index)
    }

    pub fn commits(&self, id: u64) -> u64 {
        self.process(id).map_or(0, |process| process.ledger.commits)
    }

    pub fn acknowledged(&self) -> Index {
        self.oracle.acknowledged()
    }

    pub fn elections(&self) -> u64 {
        self.oracle.elections()
    }

    pub fn memberships(&self) -> u64 {
        self.oracle.memberships
    }

    /// Whether every transaction and read on `id` has been answered.
    pub fn is_idle(&self, id: u64) -> bool {
        self.process(id).is_some_and(Process::is_idle)
    }

    /// Whether `members` are trusted, have answered everything and have applied everything.
    pub fn is_settled(&self, members: &[u64]) -> bool {
        members.iter().all(|&id| {
            self.is_idle(id)
                && self.has_database(id)
                && self.status(id).has_quorum
                && !self.status(id).suspect
                && self.applied(id) == self.acknowledged()
        })
    }

    /// Calls the core of `id`, if it is running and awake, and carries out what follows.
    pub fn order(&mut self, id: u64, order: impl FnOnce(&mut Node)) {
        self.act(id, |process| order(&mut process.node));
    }

    /// Starts a transaction on `id`.
    pub fn write(&mut self, id: u64, padding_bytes: usize) {
        if self.is_paused(id) {
            return self.schedule_local(Duration::ZERO, id, Local::Write(padding_bytes));
        }
        let row = self.dice.below(ROWS);
        self.act(id, |process| {
            let Process { ledger, incarnation, proposed, .. } = process;
            process.node.propose(ledger.raise(*incarnation, *proposed, row, padding_bytes));
            *proposed += 1;
        });
    }

    pub(crate) fn incarnation(&self, id: u64) -> Option<u64> {
        self.process(id).map(|process| process.incarnation)
    }

    pub(crate) fn propose_lock_command(&mut self, id: u64, command: &[u8]) {
        self.act(id, |process| {
            process.node.propose(Ledger::wrap(process.incarnation, process.proposed, command));
            process.proposed += 1;
        });
    }

    /// Those that `id` has read from the log.
    pub(crate) fn lock_commands(&self, id: u64) -> &[LockCommand] {
        self.process(id).map_or(&[], |process| &process.ledger.lock_commands)
    }

    /// The last entry that `id` has read.
    pub(crate) fn last_entry(&self, id: u64) -> EntryId {
        let ledger = self.process(id).map(|process| &process.ledger);
        ledger.map(|it| EntryId { term: it.term, index: it.index }).unwrap_or_default()
    }

    pub(crate) fn set_stamper(&mut self, id: u64, stamper: Arc<dyn Stamper>) {
        self.act(id, |process| process.node.set_stamper(stamper));
    }

    /// Starts a synchronized read on `id`.
    pub fn read(&mut self, id: u64) {
        if self.is_paused(id) {
            return self.schedule_local(Duration::ZERO, id, Local::Read);
        }
        let (needed, is_unconfirmed) =
            (self.acknowledged(), self.bug == Some(Bug::UnconfirmedReads));
        self.tally.add("synchronized reads", 1);
        self.act(id, |process| {
            let ticket = process.node.read();
            process.reads.push_back((ticket, needed));
            if is_unconfirmed && process.node.status().leader == Some(MemberId(id)) {
                process.finish_reads(ticket, process.node.commit_index());
            }
        });
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Says whether `is_done` came true within `limit`.
    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return false;
            };
            let ((at, _), (id, event)) = next.remove_entry();
            self.now = at;
            self.happen(id, event);
        }
        true
    }

    /// One line for each running member, for when something has gone wrong.
    pub fn describe(&self) -> String {
        let describe = |id| {
            let node = self.node(id);
            let (applied, readable, last) = (self.applied(id), node.readable(), node.last_index());
            let (idle, voters) = (self.is_idle(id), &node.membership().voters);
            let voters: Vec<u64> = voters.iter().map(|voter| voter.0).collect();
            format!(
                "\n{id}: {applied}/{readable}/{last} idle={idle} {voters:?} {:?} {:?}",
                self.machines[&id].database,
                node.status()
            )
        };
        self.running().into_iter().map(describe).collect()
    }

    fn note(&mut self, what: &'static str, id: u64) {
        self.tally.add(what, 1);
        if self.trace {
            println!("{:>12.6?} {id} == {what}", self.now);
        }
    }
}
