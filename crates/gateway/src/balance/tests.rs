//! Five balancers, and clients that are always busy.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const MEMBERS: usize = 5;
const CLIENTS: usize = 500;

/// A member with more clients than this queues.
const CAPACITY: usize = 140;

/// The order in which a client tries the hosts when it connects again.
#[derive(Clone, Copy)]
enum Hosts {
    FromTheFirst,
    FromTheNext,
    AtRandom,
    OnlyOne,
}

struct Client {
    member: usize,
    logged_in_at: Duration,
}

struct World {
    now: Duration,
    balancers: Vec<Balancer>,
    is_up: [bool; MEMBERS],
    logins: [u64; MEMBERS],
    clients: Vec<Client>,
    hosts: Hosts,
    preference: Preference,
    closes: usize,
    random: SmallRng,
}

impl World {
    fn new(hosts: Hosts, preference: Preference) -> Self {
        let mut world = Self {
            now: Duration::from_secs(100),
            balancers: (0..MEMBERS).map(|_| Balancer::default()).collect(),
            is_up: [true; MEMBERS],
            logins: [0; MEMBERS],
            clients: Vec::new(),
            hosts,
            preference,
            closes: 0,
            random: SmallRng::seed_from_u64(1),
        };
        world.run(1);
        world
    }

    /// Connects all the clients, each of which tries `first` first.
    fn fill(&mut self, first: impl Fn(usize) -> usize) {
        self.clients = (0..CLIENTS).map(|number| self.connect(first(number))).collect();
    }

    fn connect(&mut self, first: usize) -> Client {
        let member =
            (first..).map(|it| it % MEMBERS).find(|&it| self.is_up[it]).expect("one is up");
        self.logins[member] += 1;
        Client { member, logged_in_at: self.now }
    }

    fn reconnect(&mut self, number: usize) {
        let member = self.clients[number].member;
        let first = match self.hosts {
            Hosts::FromTheFirst => 0,
            Hosts::FromTheNext => member + 1,
            Hosts::AtRandom => self.random.random_range(0..MEMBERS),
            Hosts::OnlyOne => member,
        };
        self.clients[number] = self.connect(first);
    }

    fn counts(&self) -> [usize; MEMBERS] {
        std::array::from_fn(|member| self.clients.iter().filter(|it| it.member == member).count())
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 10 {
            self.now += TICK;
            self.exchange_reports();
            for number in 0..self.clients.len() {
                let Client { member, logged_in_at } = self.clients[number];
                let balancer = &mut self.balancers[member];
                let chance = balancer.close_rate() * TICK.as_secs_f32();
                if !self.is_up[member] {
                    self.reconnect(number);
                } else if self.random.random::<f32>() < chance
                    && balancer.is_movable(self.preference, logged_in_at)
                {
                    balancer.closed(self.now);
                    self.closes += 1;
                    self.reconnect(number);
                }
            }
        }
    }

    fn exchange_reports(&mut self) {
        let counts = self.counts();
        for member in (0..MEMBERS).filter(|&it| self.is_up[it]) {
            let sample = Sample {
                is_online: true,
                load: counts[member] as f32 / 4.0,
                queued: counts[member].saturating_sub(CAPACITY) as f32 / 4.0,
                sessions: counts[member] as u64,
                logins: self.logins[member],
            };
            let report = self.balancers[member].tick(self.now, sample);
            for other in (0..MEMBERS).filter(|&it| it != member) {
                self.balancers[other].hear(self.now, MemberId(member as u64 + 1), report);
            }
        }
    }

    #[track_caller]
    fn assert_nobody_queues(&self) {
        assert!(self.counts().iter().all(|&it| it <= CAPACITY + 4), "{:?}", self.counts());
    }
}

#[test]
fn a_crowd_on_the_first_member_up_is_spread_within_twenty_seconds_and_then_left_alone() {
    // One that goes to the next host is closed once for each member that it passes, so an even
    // spread takes two closes for each client.
    for (hosts, closes_max) in [(Hosts::AtRandom, CLIENTS), (Hosts::FromTheNext, 2 * CLIENTS)] {
        let mut world = World::new(hosts, Preference::Auto);
        world.balancers[0].note_fault(world.now);
        world.fill(|_| 0);
        world.run(20);
        world.assert_nobody_queues();
        world.run(20);
        let closes = world.closes;
        world.run(100);
        assert_eq!(world.closes, closes);
        assert!(closes < closes_max, "{closes} sessions were closed");
        if matches!(hosts, Hosts::FromTheNext) {
            let needed: usize = world.clients.iter().map(|it| it.member).sum();
            assert_eq!(closes, needed, "some clients were sent round in a circle");
        }
    }
}

#[test]
fn the_clients_of_a_dead_member_are_spread_over_the_survivors() {
    let mut world = World::new(Hosts::FromTheNext, Preference::Auto);
    world.fill(|number| number);
    world.run(100);
    world.is_up[2] = false;
    world.run(30);
    world.assert_nobody_queues();
}

#[test]
fn without_a_fault_clients_stay_where_they_chose_to_be() {
    let mut world = World::new(Hosts::FromTheFirst, Preference::Auto);
    world.fill(|_| 0);
    world.run(60);
    world.is_up[4] = false;
    world.run(60);
    assert_eq!(world.closes, 0);
}

#[test]
fn clients_that_come_straight_back_are_soon_left_alone() {
    for (hosts, crowded) in [(Hosts::OnlyOne, 1), (Hosts::OnlyOne, 2), (Hosts::FromTheFirst, 1)] {
        let mut world = World::new(hosts, Preference::Auto);
        world.balancers.iter_mut().for_each(|it| it.note_fault(world.now));
        world.fill(|number| number % crowded);
        world.run(10);
        let closes = world.closes;
        world.run(100);
        assert_eq!(world.closes, closes);
        assert!(closes < CLIENTS / 2);
    }
}

#[test]
fn closing_soon_comes_to_an_end_even_if_strangers_keep_logging_in_elsewhere() {
    let mut world = World::new(Hosts::OnlyOne, Preference::Auto);
    world.balancers.iter_mut().for_each(|it| it.note_fault(world.now));
    world.fill(|number| number % 2);
    let mut closes_after = |seconds| {
        for _ in 0..seconds {
            world.logins[4] += 100;
            world.run(1);
        }
        world.closes
    };
    assert_eq!(closes_after(5), closes_after(100));
}

#[test]
fn clients_that_opt_out_are_never_closed() {
    let mut world = World::new(Hosts::FromTheFirst, Preference::Off);
    world.balancers[0].note_fault(world.now);
    world.fill(|_| 0);
    world.run(30);
    assert_eq!(world.closes, 0);
}

#[test]
fn clients_that_opt_in_are_spread_without_a_fault() {
    let mut world = World::new(Hosts::AtRandom, Preference::On);
    world.fill(|_| 0);
    world.run(20);
    world.assert_nobody_queues();
}

#[test]
fn clients_that_opt_in_and_come_straight_back_are_mostly_left_alone() {
    let mut world = World::new(Hosts::FromTheFirst, Preference::On);
    world.fill(|_| 0);
    world.run(30);
    assert!(world.closes < CLIENTS / 2, "{} sessions were closed", world.closes);
}

#[test]
fn the_clients_that_a_crowd_leaves_behind_are_left_alone() {
    for left in [3, CAPACITY] {
        let mut world = World::new(Hosts::AtRandom, Preference::On);
        world.fill(|_| 0);
        world.run(1);
        assert!(world.balancers[0].close_rate() > 0.0);
        world.clients.retain(|it| it.member == 0);
        world.clients.truncate(left);
        world.run(1);
        assert_eq!(world.balancers[0].close_rate(), 0.0, "with {left} clients");
    }
}
