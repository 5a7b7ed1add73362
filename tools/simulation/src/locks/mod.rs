//! The real lock manager on top of a simulated group. Its commands go through that group's log, its
//! notes through that group's weather, and its members die and pause with that group's processes.

mod client;
mod member;
mod screen;

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_certifier::Roster;
use interlock_locks::{Note, conflicts};
use interlock_writeset::{MemberId, Position};

use self::member::Member;
use crate::World;

/// How often members look for work.
const STEP: Duration = Duration::from_millis(2);

/// Once in so many steps, all clients go without locks for a while.
const STEPS_PER_LULL: usize = 10_000;
const LULL: Duration = Duration::from_secs(7);

/// A fault planted around the lock manager, to show that the simulation would catch its like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LockBug {
    /// A grant is answered once the commits before it are certified, though not yet visible.
    EarlyGrant,
    /// A write set does not name the registration of its locks.
    NoFencing,
    /// A write set's locks are released when it is proposed.
    EarlyRelease,
    /// Members report no waits for their local locks.
    NoLocalWaits,
    /// The manager evicts nobody.
    NoEviction,
    /// The leader marks no write set.
    NoMarks,
    /// A grant overlooks the write sets that are appended and not yet certified.
    NoPendingWrites,
    /// A write set without locks commits although no manager has screened it.
    NoStampNeeded,
}

/// What all members of one run have in common.
#[derive(Clone, Copy)]
struct Rules {
    bug: Option<LockBug>,
    /// Everybody takes locks in one order, so there is no deadlock.
    is_ordered: bool,
    /// Clients begin transactions.
    is_open: bool,
    /// Clients give up waiting now and then, which would also end a deadlock.
    is_impatient: bool,
    /// Until then no transaction that begins takes a lock, so that screening is switched off.
    lockless_until: Duration,
}

/// Notes that are on their way, by time of arrival and order of sending. One without content is
/// gossip, which says that its sender serves.
#[derive(Default)]
struct Network {
    notes: BTreeMap<(Duration, u64), (u64, u64, Option<Note>)>,
    sent: u64,
}

impl Network {
    fn send(&mut self, world: &mut World, from: u64, to: u64, note: Option<Note>) {
        for delay in world.delays_of_note(from, to) {
            self.sent += 1;
            self.notes.insert((world.now() + delay, self.sent), (from, to, note.clone()));
        }
    }
}

pub struct Locking {
    rules: Rules,
    members: BTreeMap<u64, Member>,
    network: Network,
    /// The furthest that any member has read the log, and the roster there.
    front: (Position, Roster),
}

impl Locking {
    pub fn new(world: &mut World, bug: Option<LockBug>) -> Self {
        let is_ordered = world.dice.percent(40);
        Self {
            rules: Rules {
                bug,
                is_ordered,
                is_open: true,
                is_impatient: true,
                lockless_until: Duration::ZERO,
            },
            members: BTreeMap::new(),
            network: Network::default(),
            front: Default::default(),
        }
    }

    pub fn run_for(&mut self, world: &mut World, duration: Duration) {
        let end = world.now() + duration;
        while world.now() < end {
            world.run_for(STEP);
            self.step(world);
        }
    }

    fn step(&mut self, world: &mut World) {
        if self.rules.is_impatient && world.dice.below(STEPS_PER_LULL) == 0 {
            self.rules.lockless_until = world.now() + LULL;
        }
        self.members.retain(|&id, member| world.incarnation(id) == Some(member.life));
        while let Some(next) =
            self.network.notes.first_entry().filter(|it| it.key().0 <= world.now())
        {
            let (from, to, note) = next.remove();
            self.members
                .get_mut(&to)
                .into_iter()
                .for_each(|it| it.inbox.push((from, note.clone())));
        }
        for id in world.running() {
            let Some(life) = world.incarnation(id).filter(|_| !world.is_paused(id)) else {
                continue;
            };
            let member = self
                .members
                .entry(id)
                .or_insert_with(|| Member::new(world, id, life, self.rules.bug));
            let has_granted = member.step(world, &mut self.network, self.rules);
            if member.certifier.position() > self.front.0 {
                self.front = (member.certifier.position(), member.certifier.roster().clone());
                let decided = member.decided.clone();
                self.members.values_mut().for_each(|it| it.note_decided(&decided));
            }
            if has_granted {
                self.check_mutual_exclusion();
            }
        }
    }

    /// No two clients hold conflicting locks, unless the log has ended one's registration.
    fn check_mutual_exclusion(&self) {
        let holders = self.members.values().flat_map(|member| &member.clients);
        let holders: Vec<_> = holders
            .filter(|it| it.holds_under().is_some_and(|it| self.front.1.member_with(it).is_some()))
            .collect();
        for (at, one) in holders.iter().enumerate() {
            for other in &holders[..at] {
                for (a, b) in one.locks().flat_map(|a| other.locks().map(move |b| (a, b))) {
                    assert!(
                        a.key != b.key || !conflicts(a.mode, b.mode),
                        "both {a:?} and {b:?} are held"
                    );
                }
            }
        }
    }

    /// With no more faults and nobody giving up, each client of `members` must commit. That includes
    /// the one of each that takes no locks for its writes.
    pub fn expect_progress(&mut self, world: &mut World, members: &[u64], limit: Duration) {
        (self.rules.is_impatient, self.rules.lockless_until) = (false, Duration::ZERO);
        let commits = |it: &Self| -> Vec<u64> {
            let members = members.iter().filter_map(|id| it.members.get(id));
            members.flat_map(|member| member.clients.iter().map(|it| it.commits)).collect()
        };
        self.run_for(world, Duration::from_millis(100));
        let (before, end) = (commits(self), world.now() + limit);
        while commits(self).iter().zip(&before).any(|(now, before)| now < &(before + 3)) {
            assert!(world.now() < end, "clients are stuck:{}", self.describe());
            self.run_for(world, Duration::from_millis(50));
        }
    }

    /// Cuts the power of a member, whose registration must then end within `limit`.
    pub fn expect_eviction(&mut self, world: &mut World, victim: u64, limit: Duration) {
        world.cut_power(victim);
        self.run_for(world, limit);
        let stands = self.front.1.registrations().any(|(member, _)| member == MemberId(victim));
        assert!(!stands, "the locks of {victim} stand:{}", self.describe());
        world.tally.add("locks of dead members that fell in time", 1);
    }

    /// Once the clients have stopped, the table must be empty.
    pub fn expect_no_leak(&mut self, world: &mut World, asker: u64) {
        self.rules.is_open = false;
        self.run_for(world, Duration::from_secs(10));
        self.members.get_mut(&asker).expect("the member runs").list();
        self.run_for(world, Duration::from_secs(1));
        assert_eq!(self.members[&asker].listing, Some(Vec::new()), "{}", self.describe());
    }

    fn describe(&self) -> String {
        let members = self.members.iter().map(|(id, it)| format!("\n{id}: {:?}", it.clients));
        format!(" {:?}{}", self.front, members.collect::<String>())
    }
}
