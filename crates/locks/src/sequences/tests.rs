//! Three members' proxies and managers on one log, which each reads at its own pace, over notes that are
//! lost and reordered. Managers are deposed without their knowing, and sequences are set meanwhile.

use std::collections::BTreeSet;

use interlock_certifier::{Certifier, RosterCommand};
use interlock_changes::Change;
use interlock_changes::schema::Name;
use interlock_changes::sequence::{Limits, PageClaims, State};
use interlock_link::{Draw, Drawn, Wish};
use interlock_writeset::{FenceId, MemberId, Position, Verdict, WriteSet, codec};
use proptest::prelude::*;

use super::{Manager, Note, Proxy, Raise};

const MEMBERS: usize = 3;
const LIMITS: Limits = Limits { increment: 1, min: 1, max: i64::MAX, cycle: false };

/// Each `setval` moves the sequence on to a further multiple of this.
const LEAP: i64 = 1 << 32;

fn name() -> Name {
    Name { schema: "public".into(), relation: "number".into() }
}

#[derive(Clone)]
enum Entry {
    Roster(usize, RosterCommand),
    /// Its proposer, the epoch and number of the raise, and the write set.
    Raise(usize, (Position, u64), Vec<u8>),
    Set(i64),
    Fence,
}

/// A backend's call.
#[derive(Clone, Copy)]
struct Call {
    count: u64,
    /// The greatest value that had been returned or set when it began.
    floor: i64,
}

struct Member {
    certifier: Certifier,
    page: State,
    proxy: Proxy<Call>,
    manager: Option<Manager>,
    read_index: Option<Position>,
}

struct World {
    log: Vec<Entry>,
    proposed: Vec<Entry>,
    notes: Vec<(usize, usize, Note)>,
    members: [Member; MEMBERS],
    drawn: BTreeSet<i64>,
    floor: i64,
    open_calls: usize,
    refusals: usize,
    notes_sent: usize,
}

impl World {
    /// Member 0 is the manager.
    fn new() -> Self {
        let member = |_| Member {
            certifier: Certifier::default(),
            page: (1, false),
            proxy: Proxy::default(),
            manager: None,
            read_index: None,
        };
        let register = |id| Entry::Roster(id, RosterCommand::Register { life: 1 });
        let mut world = Self {
            log: (0..MEMBERS).map(register).collect(),
            proposed: Vec::new(),
            notes: Vec::new(),
            members: std::array::from_fn(member),
            drawn: BTreeSet::new(),
            floor: 0,
            open_calls: 0,
            refusals: 0,
            notes_sent: 0,
        };
        world.take_over(0);
        world.settle();
        world
    }

    fn take_over(&mut self, id: usize) {
        self.read(id, usize::MAX);
        let roster = self.members[id].certifier.roster();
        let registration = roster.registration_of(MemberId(id as u64), 1).unwrap();
        let command = RosterCommand::TakeOver { registration, from: roster.epoch() };
        self.log.push(Entry::Roster(id, command));
    }

    fn set(&mut self) {
        let sets = self.log.iter().filter(|it| matches!(it, Entry::Set(_))).count();
        self.floor = (sets as i64 + 1) * LEAP;
        self.log.push(Entry::Set(self.floor));
    }

    /// Has a member certify and apply up to `count` entries.
    fn read(&mut self, id: usize, count: usize) {
        let member = &mut self.members[id];
        for entry in self.log.iter().skip(member.certifier.position().0 as usize).take(count) {
            member.read(id, entry);
        }
    }

    fn call(&mut self, id: usize, count: u64, has_barrier: bool) {
        self.read(id, if has_barrier { usize::MAX } else { 0 });
        self.open_calls += 1;
        self.members[id].ask(Call { count, floor: self.floor }, false);
    }

    /// One turn of a member's loop.
    fn flush(&mut self, id: usize) {
        let (member, sent) = (&mut self.members[id], self.notes.len());
        let applied = member.certifier.position();
        while let Some((to, note)) = member.proxy.next_note() {
            self.notes.push((id, to.0 as usize, note));
        }
        if let Some(manager) = &mut member.manager {
            if member.read_index.take_if(|it| *it <= applied).is_some() {
                manager.confirm_read();
            }
            if manager.wants_read_index() {
                member.read_index = Some(Position(self.log.len() as u64));
            }
            manager.see_applied(applied);
            manager.flush(&member.certifier, |to, note| self.notes.push((id, to.0 as usize, note)));
            for Raise { number, write_set, .. } in manager.take_raises() {
                self.proposed.push(Entry::Raise(id, (manager.epoch(), number), write_set));
            }
        }
        self.notes_sent += self.notes.len() - sent;
        for (call, drawn) in member.proxy.take_answers(applied).collect::<Vec<_>>() {
            self.answer(id, call, drawn);
        }
    }

    fn answer(&mut self, id: usize, call: Call, drawn: Drawn) {
        match drawn {
            Drawn::Stale => return self.members[id].ask(call, true),
            Drawn::Reserved => self.refusals += 1,
            Drawn::Batch(mut batch) => {
                assert!((1..=call.count).contains(&batch.values.count()));
                while let Some(value) = batch.values.pop_front() {
                    assert!(self.drawn.insert(value), "{value} was given twice");
                    assert!(value > call.floor, "{value} came after {}", call.floor);
                    assert!(value <= self.members[id].page.0, "the page is behind {value}");
                    self.floor = self.floor.max(value);
                }
            }
            _ => panic!("a draw was answered with {drawn:?}"),
        }
        self.open_calls -= 1;
    }

    fn deliver(&mut self, (from, to, note): (usize, usize, Note)) {
        match (note.is_for_manager(), &mut self.members[to]) {
            (true, Member { manager: Some(manager), .. }) => {
                manager.hear(MemberId(from as u64), note)
            }
            (_, member) => member.proxy.hear(note),
        }
    }

    fn tick(&mut self, id: usize) {
        self.members[id].proxy.tick(|_| true);
        self.members[id].manager.iter_mut().for_each(Manager::tick);
    }

    /// Runs without faults until every call is answered. Time passes only if they are not soon.
    fn settle(&mut self) {
        for round in 0..1000 {
            self.log.append(&mut self.proposed);
            for id in 0..MEMBERS {
                self.read(id, usize::MAX);
                self.flush(id);
                (round >= 20).then(|| self.tick(id));
            }
            std::mem::take(&mut self.notes).into_iter().for_each(|it| self.deliver(it));
            if self.open_calls == 0 {
                return;
            }
        }
        panic!("{} calls are never answered", self.open_calls);
    }
}

impl Member {
    fn ask(&mut self, call: Call, has_page: bool) {
        let draw = Draw {
            sequence: name(),
            wish: Wish::Values(call.count),
            seen: self.certifier.position(),
            page: has_page.then_some((self.page, LIMITS)),
            unused: None,
        };
        self.proxy.draw(draw, call);
    }

    fn read(&mut self, id: usize, entry: &Entry) {
        match entry {
            &Entry::Roster(proposer, command) => {
                self.certifier.change_roster(MemberId(proposer as u64), command);
                let (roster, me) = (self.certifier.roster(), MemberId(id as u64));
                self.proxy.follow(roster.epoch(), roster.registration_of(me, 1));
                let own = roster.epoch().filter(|it| it.manager == me);
                self.manager = own.map(|it| Manager::new(it.began_at, roster));
                self.read_index = None;
            }
            Entry::Raise(proposer, (epoch, number), bytes) => {
                let set: WriteSet = codec::decode(bytes).unwrap();
                let verdict = self.certifier.certify(&set).verdict;
                let Some(Ok(Change::Sequence(change))) = Change::read_all(set.changes).next()
                else {
                    panic!("a raise changes a sequence");
                };
                if verdict == Verdict::Commit {
                    self.page = (change.last_value, change.is_called);
                }
                let own =
                    self.manager.as_mut().filter(|it| *proposer == id && it.epoch() == *epoch);
                let at = self.certifier.position();
                own.into_iter().for_each(|it| it.decided(&name(), *number, at, verdict));
            }
            &Entry::Set(value) => {
                let late_claims = vec![(Position::FUTURE, PageClaims::of(name().key()).state)];
                self.certifier.certify(&WriteSet { late_claims, ..WriteSet::default() });
                self.page = (value, true);
            }
            Entry::Fence => self.certifier.raise_fence(FenceId(1), MemberId(0), &[name().key()]),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn values_rise_in_the_order_of_the_calls_whatever_is_lost_or_late(
        steps in prop::collection::vec((0..100u8, 0..MEMBERS, 0..64usize), 0..600),
    ) {
        let mut world = World::new();
        for (kind, id, choice) in steps {
            match kind {
                0 => world.take_over(id),
                1 => world.set(),
                2..12 => world.call(id, 1 << (choice % 8), choice < 32),
                12..17 => world.tick(id),
                17..27 if !world.proposed.is_empty() => {
                    world.log.push(world.proposed.remove(choice % world.proposed.len()));
                }
                27..42 => world.read(id, 1 + choice % 3),
                42..72 if !world.notes.is_empty() => {
                    let note = world.notes.remove(choice % world.notes.len().min(3));
                    (kind > 43).then(|| world.deliver(note));
                }
                _ => world.flush(id),
            }
        }
        world.settle();
    }
}

#[test]
fn a_deposed_manager_gives_nothing_from_under_its_ceiling() {
    let mut world = World::new();
    for _ in 0..4 {
        world.call(0, 1, false);
        world.settle();
    }
    assert!(world.members[0].page.0 > world.floor);
    world.take_over(1);
    world.set();
    world.call(0, 1, false);
    for _ in 0..10 {
        world.flush(0);
        std::mem::take(&mut world.notes).into_iter().for_each(|it| world.deliver(it));
    }
    assert_eq!(world.open_calls, 1);
    world.settle();
    assert_eq!(world.floor, LEAP + 1);
}

#[test]
fn draws_that_are_made_together_share_their_notes_and_their_raise() {
    let mut world = World::new();
    (0..50).for_each(|_| world.call(1, 1, true));
    let (entries, notes) = (world.log.len(), world.notes_sent);
    world.settle();
    assert_eq!(world.drawn, (1..=50).collect());
    // One round trip finds that the counter needs the page.
    assert_eq!((world.log.len() - entries, world.notes_sent - notes), (1, 4));
}

#[test]
fn nothing_is_drawn_from_a_sequence_that_is_being_altered() {
    let mut world = World::new();
    world.call(1, 1, true);
    world.settle();
    world.log.push(Entry::Fence);
    world.call(1, 1, true);
    world.settle();
    assert_eq!((world.drawn.len(), world.refusals), (1, 1));
}
