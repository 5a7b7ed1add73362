//! The simulated shell: it delivers events to members and carries out what their cores ask for.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use interlock_consensus::{Body, Index, Membership, Message, Output, Trust};
use interlock_logstore::LogError;
use interlock_writeset::MemberId;

use super::World;
use super::transfer::{Database, Progress};
use crate::process::Process;
use crate::{Bug, fuzz};

const CHORES_EVERY: Duration = Duration::from_millis(600);
const STRAGGLER_DELAY: Duration = Duration::from_secs(4);

/// What passes a link that loses large packets.
const PACKET_BYTES_MAX: usize = 1400;

/// Far more than a sound group ever has under way. Members that have diverged can get there.
const EVENTS_MAX: usize = 200_000;

pub enum Event {
    /// For whichever process runs there by then.
    Message {
        from: u64,
        bytes: Bytes,
    },
    Disconnected {
        from: u64,
    },
    /// For one incarnation only.
    Local(u64, Local),
}

pub enum Local {
    Timer,
    Flushed,
    Fetched(Index),
    Chores,
    /// Requests from clients who called while the member was paused.
    Write(usize),
    Read,
    /// For one search for a database only.
    Transfer(u64, Progress),
}

impl World {
    pub(super) fn schedule(&mut self, delay: Duration, id: u64, event: Event) {
        assert!(self.events.len() < EVENTS_MAX, "messages multiply without end");
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), (id, event));
    }

    pub(super) fn schedule_local(&mut self, delay: Duration, id: u64, local: Local) {
        if let Some(process) = self.process(id) {
            self.schedule(delay, id, Event::Local(process.incarnation, local));
        }
    }

    pub(super) fn happen(&mut self, id: u64, event: Event) {
        let Some(process) = self.process(id) else { return };
        if process.paused_until > self.now {
            return self.schedule(process.paused_until - self.now, id, event);
        }
        match event {
            Event::Message { from, bytes } => {
                let Some(message) = Message::decode(&bytes) else { return };
                if self.trace {
                    let text = format!("{:?} {:?}", message.trust, message.body);
                    println!("{:>12.6?} {id} <- {from} {text:.160}", self.now);
                }
                self.order(id, |node| node.receive(MemberId(from), message));
            }
            Event::Disconnected { from } => {
                self.order(id, |node| node.disconnected(MemberId(from)))
            }
            Event::Local(incarnation, _) if incarnation != process.incarnation => {}
            Event::Local(_, Local::Timer) if process.wake_at > self.now => {}
            Event::Local(_, Local::Timer) => {
                self.act(id, |process| process.wake_at = Duration::MAX)
            }
            Event::Local(_, Local::Flushed) => self.flush(id),
            Event::Local(_, Local::Fetched(from)) => {
                let read = process.log.segment_set().read(from, 2048);
                self.tally.add("reads from disk for followers", 1);
                let entries = self.unless_damaged(id, from, read).unwrap_or_default();
                self.order(id, |node| node.fetched(entries));
            }
            Event::Local(_, Local::Chores) => self.do_chores(id),
            Event::Local(_, Local::Write(padding_bytes)) => self.write(id, padding_bytes),
            Event::Local(_, Local::Read) => self.read(id),
            Event::Local(_, Local::Transfer(search, _)) if search != process.search => {}
            Event::Local(_, Local::Transfer(_, progress)) => self.go_on_searching(id, progress),
        }
    }

    pub(super) fn act(&mut self, id: u64, action: impl FnOnce(&mut Process)) {
        let now = self.now;
        let machine = self.machines.get_mut(&id);
        let Some(machine) =
            machine.filter(|m| m.process.as_ref().is_some_and(|p| p.paused_until <= now))
        else {
            return;
        };
        let process = machine.process.as_mut().expect("it was just seen to run");
        process.node.advance(now - process.started_at);
        let (commit, voters) =
            (process.node.commit_index(), process.node.membership().voters.clone());
        action(process);
        let counts_copy = self.bug == Some(Bug::CopyCounts) && machine.database == Database::Torn;
        process.node.set_holds_state(process.recipient.holds_state() || counts_copy);
        let Output { messages, writes, fetch, committed, read, disputed } = process.node.poll();
        machine.disputed = disputed.or(machine.disputed);
        process.writes.extend(writes);
        let status = process.node.status();
        machine.forgetful &= status.suspect || !process.recipient.holds_state();
        let is_cleared = mem::replace(&mut process.was_suspect, status.suspect) && !status.suspect;
        let is_whole = !matches!(machine.database, Database::Missing | Database::Torn)
            && machine.checkpoint.index >= process.node.base();

        let mut applied = Ok(());
        if self.weather.garble_percent == 0 {
            assert!(is_whole || !is_cleared, "member {id} is counted without a database");
            // A sole voter leads before its term is flushed, but tells nobody until it is.
            if status.leader == Some(MemberId(id)) && process.node.membership().voters.len() > 1 {
                self.oracle.leads(status.term, process.incarnation);
            }
            read.into_iter().for_each(|(ticket, index)| process.finish_reads(ticket, index));
            applied =
                process.apply(committed, &mut self.oracle, self.bug != Some(Bug::NoRepeatCheck));
        }
        let has_committed = status.leader == Some(MemberId(id))
            && process.node.commit_index() > commit
            && self.weather.garble_percent == 0;
        machine.logged = process.node.last_index();
        let unapplied = process.ledger.index + 1;

        let flush = machine.flush.unwrap_or(self.weather.flush);
        let starts_flush = process.flushing.is_empty() && !process.writes.is_empty();
        if starts_flush {
            process.flushing = mem::take(&mut process.writes);
        }
        // Timers are never quite punctual, which also keeps one from firing twice at one instant.
        let deadline =
            (process.started_at + process.node.deadline()).max(now) + Duration::from_micros(20);
        if deadline < process.wake_at {
            process.wake_at = deadline;
            self.schedule_local(deadline - now, id, Local::Timer);
        }
        for local in
            starts_flush.then_some(Local::Flushed).into_iter().chain(fetch.map(Local::Fetched))
        {
            let delay = self.dice.up_to(flush);
            self.schedule_local(delay, id, local);
        }
        messages.into_iter().for_each(|(to, message)| self.transmit(id, to.0, message));
        if has_committed {
            self.check_copies(id, &voters);
        }
        self.unless_damaged(id, unapplied, applied);
    }

    fn transmit(&mut self, from: u64, to: u64, mut message: Message) {
        self.tally.add("messages", 1);
        self.tally.add("questions for a term", matches!(message.body, Body::AskTerm { .. }).into());
        if self.cuts.contains(&(from, to)) || self.dice.percent(self.weather.loss_percent) {
            return;
        }
        if let (Some(Bug::SuspectsVote), Body::VoteGranted { .. })
        | (Some(Bug::SuspectsConfirm), Body::InTerm(_))
        | (Some(Bug::SuspectsAcknowledge), Body::Appended { .. }) = (self.bug, &message.body)
        {
            message.trust = Trust::Trusted;
        }
        if let (Some(Bug::LogAloneCounts), Body::Appended { holds_state, .. }) =
            (self.bug, &mut message.body)
        {
            *holds_state = true;
        }
        let is_bulk = message.lane() == interlock_consensus::Lane::Bulk;
        let mut bytes = message.encode().concat();
        if let Some(is_jammed) = self.narrows.get_mut(&(from, to)).filter(|_| is_bulk) {
            *is_jammed |= bytes.len() > PACKET_BYTES_MAX;
            if *is_jammed {
                self.tally.add("large messages lost", (bytes.len() > PACKET_BYTES_MAX).into());
                return;
            }
        }
        if self.dice.percent(self.weather.garble_percent) {
            self.tally.add("garbled messages", 1);
            fuzz::garble(&mut bytes, &mut self.dice);
        }
        let bytes = Bytes::from(bytes);
        let ends = [from, to].into_iter().filter_map(|id| self.machines.get(&id));
        let links: Duration = ends.map(|machine| machine.delay).sum();
        for _ in 0..=u8::from(self.dice.percent(self.weather.repeat_percent)) {
            let straggles = self.dice.percent(self.weather.straggler_percent);
            let delay =
                self.dice.up_to(if straggles { STRAGGLER_DELAY } else { self.weather.latency });
            self.schedule(delay + links, to, Event::Message { from, bytes: bytes.clone() });
        }
    }

    /// When each copy of a note arrives. It may be lost, repeated or late, like a message.
    pub(crate) fn delays_of_note(&mut self, from: u64, to: u64) -> Vec<Duration> {
        if self.cuts.contains(&(from, to)) || self.dice.percent(self.weather.loss_percent) {
            return Vec::new();
        }
        let copies = 0..=u8::from(self.dice.percent(self.weather.repeat_percent));
        let delay = |_| {
            let straggles = self.dice.percent(self.weather.straggler_percent);
            self.dice.up_to(if straggles { STRAGGLER_DELAY } else { self.weather.latency })
        };
        copies.map(delay).collect()
    }

    fn flush(&mut self, id: u64) {
        let Some(process) = self.process_mut(id) else { return };
        let writes = mem::take(&mut process.flushing);
        let count = writes.len();
        if process.log.write(writes).is_err() {
            return self.stop_for_disk(id);
        }
        self.tally.add("flushes", 1);
        self.order(id, |node| node.flushed(count));
    }

    fn stop_for_disk(&mut self, id: u64) {
        self.note("stops for a failed disk", id);
        self.kill(id);
    }

    /// Does with a failed read what the real shell does.
    fn unless_damaged<T>(&mut self, id: u64, index: Index, read: Result<T, LogError>) -> Option<T> {
        if let Ok(_) | Err(LogError::Trimmed(_)) = read {
            return read.ok();
        }
        let machine = self.machines.get_mut(&id)?;
        assert!(
            machine.disk.was_tampered_with(),
            "member {id} cannot read {index}: {:?}",
            read.err()
        );
        let segment_set = machine.process.as_ref()?.log.segment_set().clone();
        if segment_set.trim_damage(index, machine.checkpoint.index).is_ok_and(|is_gone| is_gone) {
            self.note("corrupt segments trimmed", id);
            self.order(id, |node| node.trimmed(segment_set.base()));
        } else {
            // Healing turns the log into an old copy, which takes room in the budget for those.
            let has_others = Membership::committed_in(&segment_set.outline()).voters.len() > 1;
            if has_others && self.may_forget(id) {
                self.machines.get_mut(&id)?.forgetful = true;
                self.note("corrupt segments abandoned", id);
                let _ = segment_set.abandon_from(index);
            }
            self.kill(id);
        }
        None
    }

    /// Takes a checkpoint, trims the log, and looks whether the database still follows the log.
    fn do_chores(&mut self, id: u64) {
        let delay = self.dice.up_to(CHORES_EVERY);
        self.schedule_local(delay, id, Local::Chores);
        let Some(machine) = self.machines.get_mut(&id) else { return };
        let Some(process) = &machine.process else { return };
        if process.is_applying {
            machine.checkpoint = process.ledger.clone();
        }
        let segment_set = process.log.segment_set().clone();
        let is_stranded = process.is_applying && process.node.status().needs_state;
        loop {
            match segment_set.tend(machine.checkpoint.index) {
                Ok(true) => {}
                Ok(false) => break,
                Err(_) => return self.stop_for_disk(id),
            }
        }
        self.order(id, |node| node.trimmed(segment_set.base()));
        if is_stranded {
            self.begin_search(id);
        }
    }
}
