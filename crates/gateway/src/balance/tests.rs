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
    /// Times that a client was refused by all its hosts.
    failed_connects: usize,
    random: SmallRng,
}

impl World {
    fn new(hosts: Hosts, preference: Preference) -> Self {
        let mut world = Self {
            now: Duration::from_secs(100),
            balancers: (1..=MEMBERS as u64).map(|id| Balancer::new(MemberId(id))).collect(),
            is_up: [true; MEMBERS],
            logins: [0; MEMBERS],
            clients: Vec::new(),
            hosts,
            preference,
            closes: 0,
            failed_connects: 0,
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
        let tries = if matches!(self.hosts, Hosts::OnlyOne) { 1 } else { MEMBERS };
        loop {
            for member in (first..first + tries).map(|it| it % MEMBERS) {
                if self.is_up[member] && !self.balancers[member].redirects(self.preference) {
                    self.logins[member] += 1;
                    return Client { member, logged_in_at: self.now };
                }
            }
            self.failed_connects += 1;
        }
    }

    fn reconnect(&mut self, number: usize) {
        let member = self.clients[number].member;
        self.clients[number] = self.connect(match self.hosts {
            Hosts::FromTheFirst => 0,
            Hosts::FromTheNext => member + 1,
            Hosts::OnlyOne => member,
        });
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
    for hosts in [Hosts::FromTheFirst, Hosts::FromTheNext] {
        let mut world = World::new(hosts, Preference::Auto);
        world.balancers[0].note_fault(world.now);
        world.fill(|_| 0);
        world.run(20);
        world.assert_nobody_queues();
        world.run(20);
        let closes = world.closes;
        world.run(100);
        assert_eq!((world.closes, world.failed_connects), (closes, 0));
        assert!(closes < CLIENTS, "{closes} sessions were closed");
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
    assert_eq!(world.failed_connects, 0);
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
fn clients_with_one_host_are_soon_left_alone_and_refused_at_most_once_for_each_close() {
    for crowded in [1, 2] {
        let mut world = World::new(Hosts::OnlyOne, Preference::Auto);
        world.balancers.iter_mut().for_each(|it| it.note_fault(world.now));
        world.fill(|number| number % crowded);
        world.run(10);
        let closes = world.closes;
        world.run(100);
        assert_eq!(world.closes, closes);
        assert!(closes < CLIENTS / 2 && world.failed_connects <= crowded * closes);
    }
}

#[test]
fn closing_comes_to_an_end_even_if_strangers_keep_logging_in_elsewhere() {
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
    assert_eq!(closes_after(150), closes_after(100));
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
fn clients_that_opt_in_are_dealt_out_evenly_among_the_members_that_are_up() {
    let mut world = World::new(Hosts::FromTheFirst, Preference::On);
    world.fill(|_| 0);
    assert_eq!(world.counts(), [100; MEMBERS]);
    world.is_up[4] = false;
    world.clients.clear();
    world.run(1);
    world.fill(|_| 0);
    assert_eq!((world.counts(), world.failed_connects), ([125, 125, 125, 125, 0], 0));
}
