//! A sequence's real counter on top of a simulated group. Its ceilings go through that group's log, its
//! notes through that group's weather, and its members die and pause with that group's processes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use interlock_certifier::{Certifier, RosterCommand};
use interlock_changes::Change;
use interlock_changes::schema::Name;
use interlock_changes::sequence::{Limits, PageClaims, State};
use interlock_link::{Draw, Drawn, ValueBatch, Wish};
use interlock_locks::sequences::{Manager, Note, Proxy, Raise};
use interlock_locks::{Surroundings, TICK};
use interlock_writeset::{MemberId, Position, Verdict, WriteSet, codec};
use serde::{Deserialize, Serialize};

use crate::World;
use crate::ledger::LockCommand;

/// How often members look for work.
const STEP: Duration = Duration::from_millis(2);

const CLIENTS: usize = 3;
const LIMITS: Limits = Limits { increment: 1, min: 1, max: i64::MAX, cycle: false };

/// A `setval` moves the sequence on to the next multiple of this.
const LEAP: i64 = 1 << 32;

/// A fault planted around the counter, to show that the simulation would catch its like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DrawBug {
    /// A draw is served without a read index.
    NoConfirmation,
    /// A value is returned once its ceiling is certified, though not yet visible.
    EarlyAnswer,
    /// A `setval` does not claim the sequence's state.
    UnclaimedSetval,
}

#[derive(Serialize, Deserialize)]
enum Command<'a> {
    Roster(RosterCommand),
    /// The epoch and the number of a raise, and its write set.
    Raise(Position, u64, &'a [u8]),
    Setval,
}

/// One `nextval`.
#[derive(Clone, Copy)]
struct Call {
    client: usize,
    /// What must be visible before it is sent, if it passes a barrier.
    barrier: Option<Position>,
    /// The greatest value that had been returned or set when it began.
    floor: i64,
}

#[derive(Clone, Copy, Default)]
struct Client {
    is_busy: bool,
    /// Its call, while that waits for its barrier.
    unsent: Option<Call>,
    unused: Option<ValueBatch>,
    draws: u64,
}

/// What all members have in common.
#[derive(Default)]
struct Group {
    bug: Option<DrawBug>,
    /// Notes on their way, by time of arrival and order of sending, each with its sender and receiver.
    notes: BTreeMap<(Duration, u64), (u64, u64, Note)>,
    sent: u64,
    /// The furthest that any member has read the log.
    front: Position,
    drawn: BTreeSet<i64>,
    floor: i64,
    /// Nobody takes over from a manager that works.
    is_calm: bool,
}

/// One life of a member.
struct Member {
    id: u64,
    life: u64,
    certifier: Certifier,
    /// It only registers, and takes over.
    locks: interlock_locks::Proxy<()>,
    proxy: Proxy<Call>,
    manager: Option<Manager>,
    read_index: Option<Position>,
    /// The sequence's page as certified, and as visible.
    certified_page: State,
    visible: (Position, State),
    /// Commands that are certified, each with when it is visible, and whether it is this member's `setval`.
    applying: VecDeque<(Duration, (Position, State), bool)>,
    apply_time: Duration,
    clients: [Client; CLIENTS],
    next_tick: Duration,
}

pub struct Drawing {
    group: Group,
    members: BTreeMap<u64, Member>,
}

fn name() -> Name {
    Name { schema: "public".into(), relation: "number".into() }
}

impl Drawing {
    pub fn new(bug: Option<DrawBug>) -> Self {
        Self { group: Group { bug, ..Group::default() }, members: BTreeMap::new() }
    }

    pub fn run_for(&mut self, world: &mut World, duration: Duration) {
        let end = world.now() + duration;
        while world.now() < end {
            world.run_for(STEP);
            self.step(world);
        }
    }

    fn step(&mut self, world: &mut World) {
        self.members.retain(|&id, member| world.incarnation(id) == Some(member.life));
        while let Some(next) = self.group.notes.first_entry().filter(|it| it.key().0 <= world.now())
        {
            let (from, to, note) = next.remove();
            self.members.get_mut(&to).into_iter().for_each(|it| it.hear(from, note.clone()));
        }
        for id in world.running() {
            if let Some(life) = world.incarnation(id).filter(|_| !world.is_paused(id)) {
                let member = self.members.entry(id).or_insert_with(|| Member::new(world, id, life));
                member.step(world, &mut self.group);
            }
        }
    }

    /// With no more faults, each client of `members` must draw again within `limit`.
    pub fn expect_progress(&mut self, world: &mut World, members: &[u64], limit: Duration) {
        self.group.is_calm = true;
        let draws = |it: &Self| -> Vec<u64> {
            members.iter().flat_map(|id| it.members[id].clients.map(|it| it.draws)).collect()
        };
        self.step(world);
        let (before, end) = (draws(self), world.now() + limit);
        while draws(self).iter().zip(&before).any(|(now, before)| *now < before + 3) {
            assert!(world.now() < end, "draws are stuck: {before:?}, then {:?}", draws(self));
            self.run_for(world, TICK);
        }
    }
}

impl Member {
    fn new(world: &mut World, id: u64, life: u64) -> Self {
        Self {
            id,
            life,
            certifier: Certifier::default(),
            locks: interlock_locks::Proxy::new(MemberId(id), life),
            proxy: Proxy::default(),
            manager: None,
            read_index: None,
            certified_page: (1, false),
            visible: (Position::default(), (1, false)),
            applying: VecDeque::new(),
            apply_time: Duration::from_millis(world.dice.pick(&[0, 4, 30])),
            clients: Default::default(),
            next_tick: world.now(),
        }
    }

    fn hear(&mut self, from: u64, note: Note) {
        match &mut self.manager {
            Some(manager) if note.is_for_manager() => manager.hear(MemberId(from), note),
            _ => self.proxy.hear(note),
        }
    }

    fn step(&mut self, world: &mut World, group: &mut Group) {
        self.read_log(world, group);
        let now = world.now();
        while let Some((_, visible, is_own_setval)) = self.applying.pop_front_if(|it| it.0 <= now) {
            self.visible = visible;
            if is_own_setval {
                group.floor = group.floor.max(visible.1.0);
            }
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.tick(world, group);
        }
        self.serve_clients(world, group);
        self.flush(world, group);
    }

    fn read_log(&mut self, world: &World, group: &mut Group) {
        let unread = world.lock_commands(self.id).get(self.certifier.position().0 as usize..);
        for LockCommand { proposer, bytes, .. } in unread.unwrap_or_default() {
            let command = codec::decode(bytes).expect("a command arrives as it was sent");
            let is_own_setval = matches!(command, Command::Setval) && proposer.0 == self.id;
            match command {
                Command::Roster(command) => {
                    self.certifier.change_roster(*proposer, command);
                    self.follow_roster();
                }
                Command::Raise(epoch, number, set) => self.certify_raise(epoch, number, set),
                Command::Setval => {
                    let claim = (Position::FUTURE, PageClaims::of(name().key()).state);
                    let claim = (group.bug != Some(DrawBug::UnclaimedSetval)).then_some(claim);
                    let late_claims = claim.into_iter().collect();
                    self.certifier.certify(&WriteSet { late_claims, ..WriteSet::default() });
                    self.certified_page = ((self.certified_page.0 / LEAP + 1) * LEAP, true);
                }
            }
            let visible = (self.certifier.position(), self.certified_page);
            self.applying.push_back((world.now() + self.apply_time, visible, is_own_setval));
        }
        group.front = group.front.max(self.certifier.position());
    }

    fn follow_roster(&mut self) {
        let roster = self.certifier.roster();
        self.locks.follow(roster);
        self.proxy.follow(roster.epoch(), self.locks.registration());
        match (&mut self.manager, self.locks.managed_epoch()) {
            (Some(manager), Some(epoch)) if manager.epoch() == epoch => manager.follow(roster),
            (manager, epoch) => {
                (*manager, self.read_index) = (epoch.map(|it| Manager::new(it, roster)), None);
            }
        }
    }

    fn certify_raise(&mut self, epoch: Position, number: u64, set: &[u8]) {
        let set: WriteSet = codec::decode(set).expect("it is well-formed");
        let verdict = self.certifier.certify(&set).verdict;
        if let Some(Ok(Change::Sequence(change))) = Change::read_all(set.changes).next()
            && verdict == Verdict::Commit
        {
            self.certified_page = (change.last_value, change.is_called);
        }
        if let Some(manager) = self.manager.as_mut().filter(|it| it.epoch() == epoch) {
            manager.decided(&name(), number, self.certifier.position(), verdict);
        }
    }

    fn tick(&mut self, world: &mut World, group: &Group) {
        self.proxy.tick(|_| true);
        self.manager.iter_mut().for_each(Manager::tick);
        let status = world.status(self.id);
        let is_online = status.has_quorum && !status.suspect;
        let is_leader = status.leader == Some(MemberId(self.id));
        let is_manager_up = group.is_calm || world.dice.below(500) > 0;
        if let Some(command) = self.locks.tick(Surroundings { is_online, is_leader, is_manager_up })
        {
            world.propose_lock_command(self.id, &codec::encode(&Command::Roster(command)));
        }
        if is_online && world.dice.below(100) == 0 {
            world.propose_lock_command(self.id, &codec::encode(&Command::Setval));
        }
    }

    fn serve_clients(&mut self, world: &mut World, group: &mut Group) {
        let is_early = group.bug == Some(DrawBug::EarlyAnswer);
        let applied = if is_early { self.certifier.position() } else { self.visible.0 };
        for (call, drawn) in self.proxy.take_answers(applied).collect::<Vec<_>>() {
            match drawn {
                Drawn::Stale => self.ask(world, call, true),
                Drawn::Batch(batch) => self.use_batch(world, group, call, batch),
                _ => panic!("a draw was answered with {drawn:?}"),
            }
        }
        for index in 0..CLIENTS {
            let client = &mut self.clients[index];
            if !client.is_busy && world.dice.percent(10) {
                let barrier = world.dice.percent(50).then_some(group.front);
                client.unsent = Some(Call { client: index, barrier, floor: group.floor });
                client.is_busy = true;
            }
            if let Some(call) = client.unsent.take_if(|it| it.barrier <= Some(self.visible.0)) {
                self.ask(world, call, false);
            }
        }
    }

    fn ask(&mut self, world: &mut World, call: Call, has_page: bool) {
        let draw = Draw {
            sequence: name(),
            wish: Wish::Values(world.dice.pick(&[1, 1, 1, 4, 32])),
            seen: self.visible.0,
            page: has_page.then_some((self.visible.1, LIMITS)),
            unused: self.clients[call.client].unused.take(),
        };
        self.proxy.draw(draw, call);
    }

    /// Uses some of a batch, and keeps the rest to give back.
    fn use_batch(
        &mut self,
        world: &mut World,
        group: &mut Group,
        call: Call,
        mut batch: ValueBatch,
    ) {
        let mut used = batch.values.split_off_front(world.dice.within(1..=batch.values.count()));
        while let Some(value) = used.pop_front() {
            assert!(group.drawn.insert(value), "{value} was given twice");
            assert!(value > call.floor, "{value} came after {}", call.floor);
            assert!(value <= self.visible.1.0, "the page is behind {value}");
            group.floor = group.floor.max(value);
        }
        let draws = self.clients[call.client].draws + 1;
        self.clients[call.client] = Client { unused: Some(batch), draws, ..Client::default() };
        world.tally.add("draws", 1);
    }

    fn flush(&mut self, world: &mut World, group: &mut Group) {
        let mut notes: Vec<_> = std::iter::from_fn(|| self.proxy.next_note()).collect();
        if let Some(manager) = &mut self.manager {
            if self.read_index.take_if(|it| *it <= self.certifier.position()).is_some() {
                manager.confirm_read();
            }
            if manager.wants_read_index() {
                let is_skipped = group.bug == Some(DrawBug::NoConfirmation);
                self.read_index = Some(if is_skipped { Position::default() } else { group.front });
            }
            manager.see_applied(self.visible.0);
            manager.flush(&self.certifier, |to, note| notes.push((to, note)));
            for Raise { number, write_set, .. } in manager.take_raises() {
                let command = Command::Raise(manager.epoch(), number, &write_set);
                world.propose_lock_command(self.id, &codec::encode(&command));
                world.tally.add("raises of a ceiling", 1);
            }
        }
        for (MemberId(to), note) in notes {
            if to == self.id {
                self.hear(to, note);
                continue;
            }
            for delay in world.delays_of_note(self.id, to) {
                group.sent += 1;
                group.notes.insert((world.now() + delay, group.sent), (self.id, to, note.clone()));
            }
        }
    }
}
