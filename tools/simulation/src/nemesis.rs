//! One seed: a group under load and random faults, then calm, in which it must come right.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use interlock_consensus::Change;
use interlock_writeset::MemberId;

use crate::draws::{DrawBug, Drawing};
use crate::locks::{LockBug, Locking};
use crate::{Backup, Bug, Dice, Tally, Weather, World};

const FAULTS: usize = 30;

/// Time enough for the longest backoff, stragglers, and a state transfer or two.
const RECOVERY_MAX: Duration = Duration::from_secs(60);

/// A group with slow members is given this many of their delays as well. The timeouts take a few
/// elections to grow, and each election, roll call and commit takes a few round trips.
const SLOW_RECOVERY_DELAYS_MAX: u32 = 200;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Fault {
    Kill,
    PowerCut,
    PowerCutEverywhere,
    Restart,
    /// Processes die and start again on machines that stay up.
    Crashes,
    Pause,
    Partition,
    OneWay,
    Links,
    Rollback,
    /// A rollback that is put where it hurts: the member comes back on the side that was behind.
    RollbackAcross,
    /// The leader commits with a bare majority, and is left alone by one of them, who comes back with
    /// a copy of its disk from moments ago.
    Amnesia,
    /// The leader sleeps through its own replacement, and wakes among old disks.
    Deposed,
    /// A copy that was taken file by file is put back, often behind a link that lets the log through
    /// but no transfer.
    TornCopy,
    DatabaseFailure,
    StuckDonor,
    Wipe,
    Corrupt,
    DiskFailure,
    SlowDisk,
    Membership,
    HandOver,
}

struct Nemesis {
    world: World,
    /// Every member there may ever be.
    machines: Vec<u64>,
    /// Those that may be added and removed. The others keep the group from getting too small for
    /// the number of disks that go back in time.
    transient: Vec<u64>,
    backups: BTreeMap<u64, Backup>,
    /// The two sides of the last partition.
    sides: (Vec<u64>, Vec<u64>),
    request_gap: Duration,
    large_percent: u64,
    /// The share of the changes of membership that make or unmake a replica.
    replica_percent: u64,
    /// Set if clients take locks too.
    locking: Option<Locking>,
    /// Set if they draw from a sequence instead.
    drawing: Option<Drawing>,
}

/// Panics if a promise is broken.
pub fn simulate(seed: u64, bug: Option<Bug>, trace: bool) -> Tally {
    let mut dice = Dice::new(!seed);
    let weather = Weather::draw(&mut dice);
    let mut nemesis = Nemesis::new(seed, weather, bug);
    nemesis.world.trace = trace;
    nemesis.rage();
    nemesis.relent();
    if nemesis.world.dice.percent(25) {
        nemesis.restart_among_slow_members();
        return nemesis.into_tally();
    }
    match nemesis.world.dice.within(0..=9) {
        0 | 1 => nemesis.lean_on_those_far_behind(),
        2 => nemesis.replace_all_but_one(),
        _ => {}
    }
    nemesis.into_tally()
}

/// The same faults, while clients take locks. In the calm after them each client must commit, also
/// once a member has died for good, and no lock may be left over.
pub fn simulate_locks(seed: u64, bug: Option<LockBug>) -> Tally {
    let mut nemesis = Nemesis::new(seed, Weather::draw(&mut Dice::new(!seed)), None);
    nemesis.locking = Some(Locking::new(&mut nemesis.world, bug));
    nemesis.rage();
    nemesis.relent();
    let mut voters = nemesis.calm_voters();
    let (mut locking, victim) = (nemesis.locking.take().expect("it was set"), nemesis.victim());
    let world = &mut nemesis.world;
    locking.expect_progress(world, &voters, RECOVERY_MAX);
    if voters.len() >= 3 && voters.contains(&victim) {
        voters.retain(|&voter| voter != victim);
        locking.expect_eviction(world, victim, Duration::from_secs(1));
        locking.expect_progress(world, &voters, RECOVERY_MAX);
    }
    locking.expect_no_leak(world, voters[0]);
    nemesis.world.tally
}

/// The same faults, while clients draw from a sequence. In the calm after them each client must draw,
/// also once a member has died for good.
pub fn simulate_draws(seed: u64, bug: Option<DrawBug>) -> Tally {
    let mut nemesis = Nemesis::new(seed, Weather::draw(&mut Dice::new(!seed)), None);
    nemesis.drawing = Some(Drawing::new(bug));
    nemesis.rage();
    nemesis.relent();
    let mut voters = nemesis.calm_voters();
    let (mut drawing, victim) = (nemesis.drawing.take().expect("it was set"), nemesis.victim());
    let world = &mut nemesis.world;
    drawing.expect_progress(world, &voters, RECOVERY_MAX);
    if voters.len() >= 3 && voters.contains(&victim) {
        voters.retain(|&voter| voter != victim);
        world.cut_power(victim);
        drawing.expect_progress(world, &voters, Duration::from_secs(2));
        world.tally.add("deaths that draws outlived in time", 1);
    }
    nemesis.world.tally
}

/// Only the faults, under the given weather.
pub(crate) fn storm(seed: u64, weather: Weather) -> Tally {
    let mut nemesis = Nemesis::new(seed, weather, None);
    nemesis.rage();
    nemesis.world.tally
}

impl Nemesis {
    fn new(seed: u64, weather: Weather, bug: Option<Bug>) -> Self {
        let mut dice = Dice::new(seed.rotate_left(32) ^ 1);
        let founders = dice.pick(&[1, 2, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5, 7, 9]);
        let machines: Vec<u64> = (1..=(founders + dice.pick(&[0, 0, 2, 4])).min(9)).collect();
        let permanent = if dice.percent(70) { founders } else { dice.within(1..=founders) };
        let mut world = World::of_size(seed, founders, permanent as usize, weather, bug);
        world.forgetful_max = (permanent as usize - 1) / 2;
        world.never_rolled_back = world.dice.percent(10);
        Self {
            world,
            transient: machines[permanent as usize..].to_vec(),
            machines,
            backups: BTreeMap::new(),
            sides: Default::default(),
            request_gap: Duration::from_millis(dice.pick(&[30, 100, 400])),
            large_percent: u64::from(dice.percent(2)),
            replica_percent: dice.pick(&[0, 60]),
            locking: None,
            drawing: None,
        }
    }

    fn rage(&mut self) {
        // Each run leaves some faults out, so that the others get to go deep.
        let dice = &mut self.world.dice;
        let mut faults: Vec<Fault> =
            Fault::value_variants().iter().copied().filter(|_| dice.percent(50)).collect();
        faults.push(Fault::Partition);
        let (gap, mend_percent) = (dice.pick(&[300, 1000, 2500]), dice.pick(&[20, 50]));
        self.work_for(Duration::from_secs(1));
        for _ in 0..FAULTS {
            let member = self.world.dice.pick(&self.machines);
            if !self.backups.contains_key(&member) || self.world.dice.percent(50) {
                self.backups.insert(member, self.world.back_up(member));
            }
            if self.world.dice.percent(mend_percent) {
                self.mend();
            }
            let fault = self.world.dice.pick(&faults);
            self.inflict(fault);
            let gap = self.world.dice.up_to(Duration::from_millis(gap));
            self.work_for(gap);
        }
    }

    fn work_for(&mut self, duration: Duration) {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            let world = &mut self.world;
            let member = world.dice.pick(&self.machines);
            for _ in 0..world.dice.pick(&[1, 1, 1, 2, 14]) {
                let is_large = world.dice.percent(self.large_percent) && world.dice.percent(20);
                world.write(member, if is_large { 1100 << 10 } else { 0 });
            }
            let reader = world.dice.pick(&self.machines);
            world.read(reader);
            let gap = world.dice.up_to(self.request_gap);
            match (&mut self.locking, &mut self.drawing) {
                (Some(locking), _) => locking.run_for(world, gap),
                (_, Some(drawing)) => drawing.run_for(world, gap),
                _ => world.run_for(gap),
            }
        }
    }

    fn mend(&mut self) {
        self.world.heal();
        for &member in &self.machines {
            self.world.set_flush(member, None);
            self.world.start(member);
        }
    }

    /// The leader more often than others.
    fn victim(&mut self) -> u64 {
        let (anyone, leader) = (self.world.dice.pick(&self.machines), self.world.leader());
        leader.filter(|_| self.world.dice.percent(40)).unwrap_or(anyone)
    }

    fn split(&mut self, victim: u64) -> (Vec<u64>, Vec<u64>) {
        let mut others: Vec<u64> = self.machines.iter().copied().filter(|&m| m != victim).collect();
        self.world.dice.shuffle(&mut others);
        let size = self.world.dice.within(0..=others.len() as u64 / 2) as usize;
        let side = others.drain(..size).chain([victim]).collect();
        (side, others)
    }

    fn inflict(&mut self, fault: Fault) {
        let victim = self.victim();
        let (side, rest) = self.split(victim);
        let world = &mut self.world;
        match fault {
            Fault::Kill => world.kill(victim),
            Fault::PowerCut => world.cut_power(victim),
            Fault::PowerCutEverywhere => {
                self.machines.iter().for_each(|&member| world.cut_power(member));
                self.machines.iter().for_each(|&member| world.start(member));
            }
            Fault::Restart => {
                world.cut_power(victim);
                world.start(victim);
            }
            Fault::Crashes => {
                let crashing = if world.dice.percent(30) { &self.machines } else { &side };
                crashing.iter().for_each(|&member| world.kill(member));
                crashing.iter().for_each(|&member| world.start(member));
            }
            Fault::Pause => {
                let duration = world.dice.up_to(Duration::from_secs(3));
                world.pause(victim, duration);
            }
            Fault::Partition => {
                world.heal();
                world.partition(&side, &rest);
                self.sides = (side, rest);
            }
            Fault::OneWay if world.dice.percent(50) => world.cut(&side, &rest),
            Fault::OneWay => world.cut(&rest, &side),
            Fault::Links => world.partition(&[victim], &side),
            Fault::Rollback | Fault::Wipe => self.roll_back(victim, fault == Fault::Wipe),
            Fault::TornCopy if world.may_forget(victim) => {
                let backup = world.back_up(victim);
                world.restore(victim, self.backups.get(&victim).unwrap_or(&backup));
                world.copy_database(victim, true);
                world.start(victim);
                let duration = world.dice.up_to(Duration::from_secs(8));
                world.delay_answers(victim, duration);
            }
            Fault::DatabaseFailure if world.may_forget(victim) => world.fail_database(victim),
            Fault::TornCopy | Fault::DatabaseFailure => {}
            Fault::StuckDonor => {
                let duration = world.dice.up_to(Duration::from_secs(20));
                world.stick(victim, duration);
            }
            Fault::RollbackAcross => self.roll_back_across(),
            Fault::Amnesia => self.forget_latest_commits(),
            Fault::Deposed => self.depose(),
            // Damage to the last frame looks like a torn write, and so is a rollback too.
            Fault::Corrupt if world.may_forget(victim) && !world.never_rolled_back => {
                world.corrupt(victim);
                world.start(victim);
            }
            Fault::Corrupt => {}
            Fault::DiskFailure => world.fail_disk_soon(victim),
            Fault::SlowDisk => world.set_flush(victim, Some(Duration::from_millis(700))),
            Fault::Membership if self.transient.is_empty() => {}
            Fault::Membership => self.change_membership(victim),
            Fault::HandOver => world.order(victim, |node| node.hand_over(None)),
        }
    }

    fn roll_back(&mut self, victim: u64, wipe: bool) {
        if self.world.may_forget(victim) {
            let (world, empty) = (&mut self.world, Backup::default());
            let old = self.backups.get(&victim).filter(|_| !wipe && !world.never_rolled_back);
            if world.dice.percent(50) {
                world.cut_power(victim);
            }
            world.restore(victim, old.unwrap_or(&empty));
            world.start(victim);
            // A second start must not make it any less of a suspect.
            if world.dice.percent(30) {
                world.kill(victim);
                world.start(victim);
            }
        }
    }

    fn roll_back_across(&mut self) {
        let (mut side, mut rest) = std::mem::take(&mut self.sides);
        while side.len() <= rest.len()
            && let Some(victim) = rest.pop()
        {
            self.roll_back(victim, false);
            side.push(victim);
        }
        self.world.heal();
        self.world.partition(&side, &rest);
    }

    fn forget_latest_commits(&mut self) {
        let Some(leader) = self.world.leader() else { return };
        let mut uninformed: Vec<u64> =
            members(&self.world).into_iter().filter(|&member| member != leader).collect();
        self.world.dice.shuffle(&mut uninformed);
        let mut informed = uninformed.split_off(uninformed.len() / 2);
        informed.insert(0, leader);
        for &member in &informed {
            self.backups.insert(member, self.world.back_up(member));
        }
        self.world.heal();
        self.world.partition(&informed, &uninformed);
        self.work_for(Duration::from_millis(400));
        self.sides = (uninformed, informed);
        self.roll_back_across();
    }

    fn depose(&mut self) {
        let Some(leader) = self.world.leader() else { return };
        for &member in &self.machines {
            self.backups.insert(member, self.world.back_up(member));
        }
        self.sides = self.split(leader);
        self.world.heal();
        self.world.partition(&self.sides.0, &self.sides.1);
        let sleep = Duration::from_millis(1500);
        self.world.pause(leader, sleep);
        self.work_for(sleep * 2 / 3);
        self.roll_back_across();
    }

    /// Asks for two changes in quick succession, since they are only safe one at a time.
    fn change_membership(&mut self, through: u64) {
        for _ in 0..2 {
            let member = MemberId(self.world.dice.pick(&self.transient));
            self.world.start(member.0);
            let is_about_replica = self.world.dice.percent(self.replica_percent);
            self.world.order(through, |node| {
                let is_member = node.membership().addresses.contains_key(&member);
                node.change(match (is_member, is_about_replica) {
                    (true, true) if node.membership().replicas.contains(&member) => {
                        Change::Promote(member)
                    }
                    (true, true) => Change::Demote(member),
                    (true, false) => Change::Remove(member),
                    (false, true) => Change::AddReplica(member, String::new()),
                    (false, false) => Change::Add(member, String::new()),
                });
            });
            let gap = self.world.dice.up_to(self.request_gap);
            self.world.run_for(gap);
        }
    }

    fn relent(&mut self) {
        self.world.weather = Weather { limits: self.world.weather.limits, ..Weather::calm() };
        let is_over =
            |world: &World| !members(world).is_empty() && world.is_settled(&members(world));
        let end = self.world.now() + RECOVERY_MAX;
        // Twice, so that a group that only looks settled has to do some work too.
        for _ in 0..2 {
            self.work_for(self.request_gap);
            while !is_over(&self.world) {
                assert!(self.world.now() < end, "the group is stuck:{}", self.world.describe());
                self.mend();
                self.world.run_for(Duration::from_millis(200));
            }
        }
    }

    /// Slows some links and disks for good, and restarts the leader and some others. The group must
    /// elect, clear its suspects and answer every member's clients while they stay slow.
    fn restart_among_slow_members(&mut self) {
        // A group can settle so soon after a partition that nothing has had to lift it.
        self.mend();
        let world = &mut self.world;
        let (members, leader) = (members(world), world.leader());
        let slowest = Duration::from_millis(world.dice.pick(&[300, 300, 1000, 3000, 8000]));
        let slow_percent = world.dice.pick(&[0, 0, 30, 100]);
        let surely_slow = world.dice.pick(&members);
        for &member in &members {
            if member == surely_slow || world.dice.percent(slow_percent) {
                let delay = if member == surely_slow { slowest } else { world.dice.up_to(slowest) };
                match world.dice.percent(60) {
                    true => world.set_delay(member, delay),
                    false => world.set_flush(member, Some(delay)),
                }
            }
        }
        for &member in &members {
            if Some(member) == leader || world.dice.percent(50) {
                world.cut_power(member);
                world.start(member);
            }
            world.write(member, 0);
            world.read(member);
        }
        world.tally.add("restarts among slow members", 1);
        let end = world.now() + RECOVERY_MAX + slowest * SLOW_RECOVERY_DELAYS_MAX;
        while !(world.is_settled(&members) && world.leader().is_some()) {
            assert!(world.now() < end, "stuck at a delay of {slowest:?}:{}", world.describe());
            members.iter().for_each(|&member| world.start(member));
            world.run_for(Duration::from_millis(200));
        }
    }

    /// Keeps a minority away while the log moves on, and then swaps it for another minority that
    /// stays dead. The group can commit only once those that came back have been given a database.
    fn lean_on_those_far_behind(&mut self) {
        let mut members = self.calm_voters();
        self.world.dice.shuffle(&mut members);
        let minority = (members.len() - 1) / 2;
        let (away, dead) = (&members[..minority], &members[members.len() - minority..]);
        away.iter().for_each(|&member| self.world.kill(member));
        self.outrun_log(&members[minority..]);
        dead.iter().for_each(|&member| self.world.kill(member));
        self.world.run_for(Duration::from_secs(3));
        away.iter().for_each(|&member| self.world.start(member));
        self.world.tally.add("majorities that were far behind", 1);
        self.commit_on(&members[..members.len() - minority]);
    }

    /// Keeps one member away while all others are replaced and the log moves on.
    fn replace_all_but_one(&mut self) {
        let mut members = self.calm_voters();
        let Some(away) = members.pop().filter(|_| members.len() >= 2) else { return };
        self.world.kill(away);
        for member in &mut members {
            let (old, new) = (*member, *member + 100);
            self.world.start(new);
            self.change(Change::Add(MemberId(new), String::new()), new, true);
            self.change(Change::Remove(MemberId(old)), old, false);
            self.world.kill(old);
            *member = new;
        }
        self.outrun_log(&members);
        self.world.start(away);
        members.push(away);
        self.world.tally.add("returns among strangers", 1);
        self.commit_on(&members);
    }

    /// The voters, once no learner is left and all members have a disk that works.
    fn calm_voters(&mut self) -> Vec<u64> {
        for &member in &self.machines {
            self.world.mend_disk(member);
        }
        self.mend();
        let all_vote = |world: &World| {
            let leader = world.leader().map(|leader| world.node(leader));
            leader.is_some_and(|it| it.membership().learners().next().is_none())
                && world.is_settled(&members(world))
        };
        self.expect("not all vote", all_vote);
        self.world.run_for(Duration::from_secs(5));
        self.expect("not all vote", all_vote);
        let leader = self.world.leader().expect("a settled group has a leader");
        self.world.node(leader).membership().voters.iter().map(|voter| voter.0).collect()
    }

    /// Repeats a request until `member` does or does not vote.
    fn change(&mut self, change: Change, member: u64, votes: bool) {
        let end = self.world.now() + RECOVERY_MAX;
        loop {
            assert!(self.world.now() < end, "no {change:?}:{}", self.world.describe());
            if let Some(leader) = self.world.leader() {
                if self.world.node(leader).membership().voters.contains(&MemberId(member)) == votes
                {
                    return;
                }
                self.world.order(leader, |node| node.change(change.clone()));
            }
            self.world.run_for(Duration::from_millis(200));
        }
    }

    /// Writes more than the smaller of the weathers' logs retain, and leaves time to trim.
    fn outrun_log(&mut self, members: &[u64]) {
        for _ in 0..12 {
            self.world.write(members[0], 4096);
            self.commit_on(members);
        }
        self.world.run_for(Duration::from_secs(2));
    }

    fn commit_on(&mut self, members: &[u64]) {
        members.iter().for_each(|&member| self.world.write(member, 0));
        self.expect("no commit", |world| world.is_settled(members) && world.leader().is_some());
    }

    fn expect(&mut self, complaint: &str, is_done: impl Fn(&World) -> bool) {
        let end = self.world.now() + RECOVERY_MAX;
        while !is_done(&self.world) {
            assert!(self.world.now() < end, "{complaint}:{}", self.world.describe());
            self.world.run_for(Duration::from_millis(20));
        }
    }

    fn into_tally(self) -> Tally {
        let mut world = self.world;
        let leader = world.leader().expect("a settled group has a leader");
        let counts = [
            ("entries committed", world.acknowledged()),
            ("transactions committed", world.commits(leader)),
            ("leaders elected", world.elections()),
            ("seconds simulated", world.now().as_secs()),
            ("membership changes", world.memberships()),
        ];
        counts.into_iter().for_each(|(what, count)| world.tally.add(what, count));
        world.tally
    }
}

/// The members as the leader knows them, and none if there is no leader.
fn members(world: &World) -> Vec<u64> {
    let membership = world.leader().map(|leader| world.node(leader).membership());
    membership.iter().flat_map(|it| it.addresses.keys()).map(|member| member.0).collect()
}
