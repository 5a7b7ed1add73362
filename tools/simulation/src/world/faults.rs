//! What can be done to a member, its disk and its links.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use interlock_consensus::transfer::Recipient;
use interlock_consensus::{Node, RecoveryOrder, Timing};
use interlock_logstore::{Continuity, Evidence, Log, LogError, Opened, Repair};
use interlock_writeset::MemberId;

use super::events::{Event, Local};
use super::transfer::Database;
use super::{GROUP, LastLife, Machine, World};
use crate::ledger::Ledger;
use crate::memory::Memory;
use crate::process::Process;
use crate::{Bug, MemoryDisk};

/// A copy of all that a member stores. The default is an empty disk.
#[derive(Default)]
pub struct Backup {
    disk: MemoryDisk,
    checkpoint: Ledger,
    database: Database,
    /// Only for [`Bug::WitnessOnDisk`].
    memory: Memory,
}

impl World {
    /// Starts `id` unless it runs. A member that was never seen has an empty disk.
    pub fn start(&mut self, id: u64) {
        let machine = self.machines.entry(id).or_default();
        if machine.process.is_some() {
            return;
        }
        let disk = Arc::new(machine.disk.clone());
        let evidence = Evidence {
            member: Some(MemberId(id)),
            witness: Some(Box::new(machine.memory.clone())),
            state: machine.files().own_checkpoint(),
            never_rolled_back: self.never_rolled_back && machine.database != Database::Missing,
            ..Evidence::none()
        };
        let opened = Log::open_with(disk, GROUP, self.weather.limits, evidence, |_| true);
        let Opened { log, repair, mut continuity, .. } = match opened {
            Err(LogError::Io(_)) => return machine.disk.fail_after(None),
            opened => opened.expect("a log opens after any crash"),
        };
        if matches!(repair, Some(Repair::Corruption { .. })) {
            assert!(machine.disk.was_tampered_with(), "a crash of {id} was taken for corruption");
        }
        let incarnation = self.dice.roll();
        let outline = log.segment_set().outline();
        let is_fooled = machine.last_life.is_some_and(|last| match self.bug {
            Some(Bug::WitnessIgnoresLog) => {
                !last.was_suspect && last.term_and_vote == outline.term_and_vote
            }
            Some(Bug::SuspectResumes) => !last.is_disk_swapped && outline.last() > 0,
            _ => false,
        });
        if is_fooled || self.bug == Some(Bug::NoSuspects) && outline.last() > 0 {
            continuity = Continuity::Current;
        }
        let mut node = Node::new(MemberId(id), incarnation, outline, continuity, Timing::default());
        machine.disputed.into_iter().for_each(|commit| node.recall_dispute(commit));
        let mut ledger = machine.checkpoint.clone();
        if self.bug == Some(Bug::HistoryNotSaved) {
            ledger.forget_history();
        }
        let was_suspect = node.status().suspect;
        machine.process = Some(Process {
            id,
            incarnation,
            node,
            log,
            ledger,
            recipient: Recipient::new(incarnation),
            is_applying: false,
            search: 0,
            hoped_at: self.now,
            giving_until: Duration::ZERO,
            stuck_until: Duration::ZERO,
            unanswered_until: Duration::ZERO,
            was_suspect,
            started_at: self.now,
            paused_until: Duration::ZERO,
            wake_at: self.now,
            writes: Vec::new(),
            flushing: Vec::new(),
            proposed: 0,
            reads: VecDeque::new(),
        });
        self.note("starts", id);
        self.begin_search(id);
        self.tally.add("starts with a current disk", u64::from(continuity == Continuity::Current));
        self.tally.add("torn tails repaired", u64::from(repair == Some(Repair::TornTail)));
        self.schedule_local(Duration::ZERO, id, Local::Timer);
        self.schedule_local(Duration::ZERO, id, Local::Chores);
    }

    /// The process dies, perhaps in the middle of a write, and its connections close.
    pub fn kill(&mut self, id: u64) {
        if self.halt(id) {
            self.note("kills", id);
            for other in self.running() {
                if !self.cuts.contains(&(id, other)) {
                    self.schedule(self.weather.latency, other, Event::Disconnected { from: id });
                }
            }
        }
    }

    /// The machine dies without a word, and its disk keeps only what was flushed.
    pub fn cut_power(&mut self, id: u64) {
        self.halt(id);
        self.note("power cuts", id);
        let machine = self.machines.entry(id).or_default();
        machine.disk.cut_power(&mut self.dice);
        machine.memory = Memory::default();
        machine.last_life = None;
    }

    fn halt(&mut self, id: u64) -> bool {
        let Machine { disk, memory, last_life, process, .. } = self.machines.entry(id).or_default();
        let Some(mut process) = process.take() else { return false };
        if !disk.is_failing() {
            disk.fail_after(Some(self.dice.within(0..=6)));
            memory.die_with(Some(disk.clone()));
            let _ = process.log.write(mem::take(&mut process.flushing));
            memory.die_with(None);
        }
        let (term_and_vote, was_suspect) =
            (process.log.segment_set().outline().term_and_vote, process.node.status().suspect);
        *last_life = Some(LastLife { term_and_vote, was_suspect, is_disk_swapped: false });
        disk.fail_after(None);
        true
    }

    pub fn pause(&mut self, id: u64, duration: Duration) {
        let until = self.now + duration;
        self.process_mut(id).into_iter().for_each(|process| process.paused_until = until);
        self.note("pauses", id);
    }

    pub fn back_up(&mut self, id: u64) -> Backup {
        let machine = self.machines.entry(id).or_default();
        Backup {
            disk: machine.disk.copy(),
            checkpoint: machine.checkpoint.clone(),
            database: machine.database,
            memory: machine.memory.copy(),
        }
    }

    /// Kills `id` and puts an old or empty disk in place of its own. Its machine stays up.
    pub fn restore(&mut self, id: u64, backup: &Backup) {
        self.kill(id);
        self.note(if backup.disk.segments().is_empty() { "wipes" } else { "disk rollbacks" }, id);
        let machine = self.machines.entry(id).or_default();
        machine.disk = backup.disk.copy();
        machine.disk.fail_after(None);
        machine.checkpoint = backup.checkpoint.clone();
        machine.database = backup.database;
        machine.flush = None;
        machine.forgetful = true;
        machine.last_life.iter_mut().for_each(|last| last.is_disk_swapped = true);
        if self.bug == Some(Bug::WitnessOnDisk) {
            machine.memory = backup.memory.copy();
        }
    }

    /// Kills `id` and flips a bit in one of its segments.
    pub fn corrupt(&mut self, id: u64) {
        self.kill(id);
        let machine = self.machines.entry(id).or_default();
        let segments = machine.disk.segments();
        let Some(name) = segments.get(self.dice.below(segments.len().max(1))) else { return };
        machine.forgetful = true;
        machine.disk.tamper(name, |bytes| {
            let at = self.dice.below(bytes.len());
            bytes[at] ^= 1;
        });
        self.note("bits flipped", id);
    }

    /// Whether `id` may lose flushed data now, with no more members forgetful than are tolerated.
    pub fn may_forget(&self, id: u64) -> bool {
        let others = self.machines.iter().filter(|&(&other, m)| other != id && m.forgetful);
        others.count() < self.forgetful_max
    }

    pub fn fail_disk_soon(&mut self, id: u64) {
        let operations = self.dice.within(0..=12);
        self.machines.entry(id).or_default().disk.fail_after(Some(operations));
    }

    pub fn mend_disk(&mut self, id: u64) {
        self.machines.entry(id).or_default().disk.fail_after(None);
    }

    pub fn set_flush(&mut self, id: u64, flush: Option<Duration>) {
        self.machines.entry(id).or_default().flush = flush;
    }

    /// Delays every message to or from `id`.
    pub fn set_delay(&mut self, id: u64, delay: Duration) {
        self.machines.entry(id).or_default().delay = delay;
    }

    /// Loses what any of `from` sends to any of `to`.
    pub fn cut(&mut self, from: &[u64], to: &[u64]) {
        self.cuts.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
        if self.trace {
            println!("{:>12.6?} == cut {from:?} -> {to:?}", self.now);
        }
    }

    /// Loses the large packets that any of `from` sends to any of `to`.
    pub fn lose_large_packets(&mut self, from: &[u64], to: &[u64]) {
        let links = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        self.narrows.extend(links.map(|link| (link, false)));
    }

    pub fn partition(&mut self, side: &[u64], other_side: &[u64]) {
        self.tally.add("partitions", 1);
        self.cut(side, other_side);
        self.cut(other_side, side);
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        self.narrows.clear();
        self.note("heals", 0);
    }

    /// Expects what was committed after `index` to be lost, as it is when too many disks go back.
    pub fn give_up_after(&mut self, index: u64) {
        self.oracle.forget_after(index);
    }

    /// Expects two histories from now on, as there are once the voters of an earlier membership have gone back.
    pub fn stop_comparing_histories(&mut self) {
        self.oracle.is_split = true;
    }

    /// What an operator does when `present` wait for the others. It gives up what they lack.
    pub fn vouch(&mut self, present: &[u64]) {
        let longest = present.iter().map(|&id| self.node(id).last_index()).max();
        self.oracle.forget_after(longest.unwrap_or(0));
        self.order(present[0], |node| node.vouch().expect("they are enough"));
    }

    /// What an operator does when all but `survivors` are gone for good.
    pub fn force_recovery(&mut self, survivors: &[u64]) {
        let longest = survivors.iter().map(|&id| self.node(id).last_index()).max();
        self.oracle.forget_after(longest.unwrap_or(0));
        self.kill(survivors[0]);
        self.start(survivors[0]);
        let members: BTreeSet<MemberId> = survivors.iter().copied().map(MemberId).collect();
        self.order(survivors[0], |node| {
            node.recover(RecoveryOrder::new(members, node.membership()), Duration::ZERO)
        });
    }
}
