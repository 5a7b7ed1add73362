//! The faults: how each is caused and lifted, and who must or must not commit meanwhile.

use std::fmt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use interlock_dev::{DevGroup, Disk, Link, MemberId, map_in_parallel};
use nix::sys::signal::Signal;
use rand::Rng;

use crate::connection::{Connection, Endpoint};
use crate::history::{Member, ServerError};
use crate::trial::{PATIENCE, wait};
use crate::{disk, shortages};

/// Longer than an election timeout, so that a flapping member has time to want one.
const FLAP_DOWN_TIME: Duration = Duration::from_millis(800);
const FLAP_UP_TIME: Duration = Duration::from_millis(150);
const FLAPS: usize = 3;
/// Time for an election and some commits.
const AMNESIA_STEP_TIME: Duration = Duration::from_millis(1500);
/// Time for a read to reach a frozen member, and for that member to answer it once it is awake.
const OUST_STEP_TIME: Duration = Duration::from_millis(150);
/// Longer than a member waits before it takes a proposal for lost.
const RESEND_TIME: Duration = Duration::from_millis(800);
const STUTTER_TIME: Duration = Duration::from_secs(3);
/// Long enough for a commit from elsewhere to be applied while a backend stands still.
const STUTTER_STOP_MICROS_MAX: u64 = 8000;
/// Transactions a second; far below any load that `verify` offers.
const SLOW_APPLY_RATE: u64 = 20;

#[derive(Clone, Debug)]
pub enum Fault {
    /// SIGKILL and a reboot, as in a power cut. The members come back as suspects.
    Kill(Vec<Member>),
    /// SIGKILL on machines that stay up. The members can show that their disks are current.
    Crash(Vec<Member>),
    /// SIGTERM.
    Stop(Vec<Member>),
    Pause(Vec<Member>),
    /// Cuts these members from the rest, but not from each other.
    Partition(Vec<Member>),
    /// Nobody hears this member.
    Mute(Member),
    /// This member hears nobody.
    Deafen(Member),
    /// Cuts the links between two sets, which need not cover the group.
    Sever(Vec<Member>, Vec<Member>),
    /// Leaves only this member's links.
    Star(Member),
    Flap(Member),
    /// Freezes this member until the others have moved on, and wakes it out of their reach. If it
    /// led, it believes for a moment that it still does.
    Oust(Member),
    /// This member hears nobody for so long that it sends again what has already arrived.
    LoseAnswers(Member),
    KillPostgres(Member),
    /// Kills one of PostgreSQL's child processes.
    KillBackend(Member),
    FreezePostgres(Member),
    /// On every member, PostgreSQL's processes are stopped for some milliseconds at a time, as by a
    /// scheduler with too few cores. A race whose window is a few instructions wide is then lost.
    Stutter,
    Slow(Member),
    /// No flush by this member or its PostgreSQL ends.
    HangDisk(Member),
    /// This member's link carries only small packets.
    LoseLargePackets(Member),
    /// A query's temporary files fill this member's disk, and its PostgreSQL dies.
    FillDisk(Member),
    /// This member has little memory, and is sent a query and a value that do not fit.
    ExhaustMemory(Member),
    /// This member's process stands still while its PostgreSQL writes, and both are then killed.
    Stall(Member),
    /// The members' clocks are set back by so many seconds. They write a checkpoint, and lose power.
    /// The clocks are set right once they are back.
    SetClocksBack(Vec<Member>, u32),
    Wipe(Member),
    /// Pauses the members and copies their disks, as a snapshot of a virtual machine does.
    CopyDisk(Vec<Member>),
    /// Cuts the members' power and puts back the last copies of their disks.
    OldDisk(Vec<Member>),
    /// The same as a snapshot of the device does it, so that a member cannot tell.
    RollBack(Vec<Member>),
    /// The same on machines that stay up, so that only a member's witness can tell.
    RollBackWithoutReboot(Vec<Member>),
    /// The keepers and one more commit without the rest. Then the keepers freeze, and that one
    /// comes back with an old disk and meets the rest: a majority that knows nothing of it.
    Amnesia {
        keepers: Vec<Member>,
        forgetful: Member,
    },
    /// Changes the schema of the busiest tables through this member.
    Migrate(Member),
    /// Makes these members the voters, and all others replicas. It is never lifted.
    Switch(Vec<Member>),
    /// Faults that are each lifted at once, and followed by the next before the group has
    /// recovered. The time is how long each lasts, and how long the calm after it does.
    Storm(Vec<(Fault, Duration)>),
    /// Both, in this order; they are lifted in the other.
    Both(Box<Fault>, Box<Fault>),
}

impl Fault {
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self::Both(Box::new(self), Box::new(other))
    }

    pub fn strike(&self, group: &DevGroup) -> Result<()> {
        match self {
            Self::Kill(members) => each(members, |id| group.cut_power(id)),
            Self::Crash(members) => each(members, |id| group.kill(id)),
            Self::Stop(members) => each(members, |id| group.stop(id)),
            Self::Pause(members) => each(members, |id| group.pause(id)),
            Self::Partition(_)
            | Self::Mute(_)
            | Self::Deafen(_)
            | Self::Sever(..)
            | Self::Star(_) => {
                let links = self.lost_links(&members_of(group));
                group.cut_one_way(
                    &links.iter().map(|&(a, b)| (MemberId(a), MemberId(b))).collect::<Vec<_>>(),
                )
            }
            Self::Flap(member) => (0..FLAPS).try_for_each(|_| {
                group.partition(&[MemberId(*member)])?;
                sleep(FLAP_DOWN_TIME);
                group.heal().map(|()| sleep(FLAP_UP_TIME))
            }),
            Self::Oust(member) => {
                Self::Partition(vec![*member]).and(Self::Pause(vec![*member])).strike(group)
            }
            Self::LoseAnswers(member) => {
                Self::Deafen(*member).strike(group).map(|()| sleep(RESEND_TIME))
            }
            Self::KillPostgres(member) => group.kill_postgres(MemberId(*member)),
            Self::KillBackend(member) => {
                // One that has just ended by itself is no loss; take the next.
                let processes = group.postgres_processes(MemberId(*member))?;
                let newest = processes[1..].iter().rfind(|it| it.is_alive());
                newest.inspect(|it| it.signal(Signal::SIGKILL));
                Ok(())
            }
            Self::FreezePostgres(member) => signal_postgres(group, *member, Signal::SIGSTOP),
            Self::Stutter => each(&members_of(group), |id| stutter(group, id.0)),
            Self::Slow(member) => group.slow(MemberId(*member), SLOW_APPLY_RATE),
            Self::HangDisk(member) => group.set_disk(MemberId(*member), Disk::HUNG),
            Self::LoseLargePackets(member) => group.set_link(MemberId(*member), Link::WRONG_MTU),
            Self::FillDisk(member) => shortages::fill_disk(group, MemberId(*member)),
            Self::ExhaustMemory(member) => shortages::exhaust_memory(group, MemberId(*member)),
            Self::Stall(member) => shortages::stall_and_kill(group, MemberId(*member)),
            Self::SetClocksBack(members, seconds) => {
                each(members, |id| group.set_clock(id, -i64::from(*seconds)))?;
                each(members, |id| shortages::insist(group, id, "CHECKPOINT").map(drop))?;
                each(members, |id| group.cut_power(id))
            }
            Self::Wipe(member) => group.wipe(MemberId(*member)),
            Self::CopyDisk(members) => {
                each(members, |id| group.pause(id))?;
                each(members, |id| disk::copy_aside(&group.data_dir(id)))
            }
            Self::OldDisk(members) => {
                each(members, |id| group.cut_power(id))?;
                each(members, |id| disk::put_back(&group.data_dir(id)))
            }
            Self::RollBack(members) => {
                each(members, |id| group.cut_power(id))?;
                each(members, |id| disk::roll_back(&group.data_dir(id)))
            }
            Self::RollBackWithoutReboot(members) => {
                each(members, |id| group.kill(id))?;
                each(members, |id| disk::roll_back(&group.data_dir(id)))
            }
            Self::Amnesia { keepers, forgetful } => {
                Self::Partition([&keepers[..], &[*forgetful]].concat()).strike(group)?;
                sleep(AMNESIA_STEP_TIME);
                Self::Pause(keepers.clone()).and(Self::RollBack(vec![*forgetful])).strike(group)?;
                group.heal()?;
                group.start(MemberId(*forgetful)).map(|()| sleep(AMNESIA_STEP_TIME))
            }
            Self::Migrate(member) => migrate(group, *member),
            // It refuses while a member lags.
            Self::Switch(voters) => {
                let voters = Vec::from_iter(voters.iter().copied().map(MemberId));
                wait(|| group.switch(&voters).err().map(|error| format!("no switch ({error:#})")))
            }
            Self::Storm(faults) => faults.iter().try_for_each(|(fault, time)| {
                fault.strike(group).map(|()| sleep(*time))?;
                fault.lift(group).map(|()| sleep(*time))
            }),
            Self::Both(first, second) => first.strike(group).and_then(|()| second.strike(group)),
        }
    }

    pub fn lift(&self, group: &DevGroup) -> Result<()> {
        match self {
            Self::Kill(members)
            | Self::Crash(members)
            | Self::Stop(members)
            | Self::OldDisk(members)
            | Self::RollBack(members)
            | Self::RollBackWithoutReboot(members) => each(members, |id| group.start(id)),
            Self::Wipe(member) | Self::Stall(member) => group.start(MemberId(*member)),
            Self::FillDisk(member) => shortages::await_room(group, MemberId(*member)),
            Self::ExhaustMemory(member) => {
                group.stop(MemberId(*member)).and_then(|()| group.start(MemberId(*member)))
            }
            Self::SetClocksBack(members, _) => {
                each(members, |id| group.start(id))?;
                group.wait_online(&group.members(), PATIENCE)?;
                each(members, |id| group.set_clock(id, 0))
            }
            Self::Pause(members)
            | Self::CopyDisk(members)
            | Self::Amnesia { keepers: members, .. } => each(members, |id| group.resume(id)),
            Self::Partition(_)
            | Self::Mute(_)
            | Self::Deafen(_)
            | Self::Sever(..)
            | Self::Star(_)
            | Self::LoseAnswers(_) => group.heal(),
            Self::Oust(member) => {
                sleep(OUST_STEP_TIME);
                group.resume(MemberId(*member)).map(|()| sleep(OUST_STEP_TIME))?;
                group.heal()
            }
            Self::FreezePostgres(member) => {
                // The member may have replaced its PostgreSQL already, or be about to.
                let _ = signal_postgres(group, *member, Signal::SIGCONT);
                Ok(())
            }
            Self::Slow(member) => group.slow(MemberId(*member), 0),
            Self::HangDisk(member) => group.set_disk(MemberId(*member), Disk::default()),
            Self::LoseLargePackets(member) => group.set_link(MemberId(*member), Link::default()),
            Self::Flap(_)
            | Self::KillPostgres(_)
            | Self::KillBackend(_)
            | Self::Stutter
            | Self::Migrate(_)
            | Self::Switch(_)
            | Self::Storm(_) => Ok(()),
            Self::Both(first, second) => second.lift(group).and_then(|()| first.lift(group)),
        }
    }

    /// Whether it tempts a member to distrust a database that is sound.
    pub fn must_keep_databases(&self) -> bool {
        matches!(self, Self::FillDisk(_) | Self::Stall(_) | Self::SetClocksBack(..))
    }

    /// The members that have no path to a majority and back, and so must not commit.
    pub fn cut_off(&self, all: &[Member]) -> Vec<Member> {
        let reaches = self.reach(all);
        let has_majority = |a: Member| {
            let mut side = vec![a];
            while let Some(&b) =
                all.iter().find(|b| !side.contains(b) && side.iter().any(|&a| reaches(a, **b)))
            {
                side.push(b);
            }
            side.len() > all.len() / 2
        };
        all.iter().copied().filter(|&a| !has_majority(a)).collect()
    }

    /// The members that must go on committing: they are sound, and in direct touch with a
    /// majority that includes every possible leader.
    pub fn spared(&self, all: &[Member]) -> Vec<Member> {
        let (reaches, ailing) = (self.reach(all), self.ailing());
        let can_lead = |a: Member| all.iter().filter(|&&b| reaches(a, b)).count() > all.len() / 2;
        let is_spared = |&a: &Member| {
            can_lead(a)
                && !ailing.contains(&a)
                && all.iter().all(|&b| !can_lead(b) || reaches(a, b))
        };
        all.iter().copied().filter(is_spared).collect()
    }

    /// Whether two members run and hear each other.
    fn reach(&self, all: &[Member]) -> impl Fn(Member, Member) -> bool {
        let (down, lost) = (self.down(), self.lost_links(all));
        move |a, b| {
            [(a, b), (b, a)].iter().all(|link| !down.contains(&link.0) && !lost.contains(link))
        }
    }

    fn down(&self) -> Vec<Member> {
        match self {
            Self::Kill(members)
            | Self::Crash(members)
            | Self::Stop(members)
            | Self::Pause(members)
            | Self::CopyDisk(members)
            | Self::OldDisk(members)
            | Self::RollBack(members)
            | Self::SetClocksBack(members, _)
            | Self::RollBackWithoutReboot(members) => members.clone(),
            Self::Wipe(member) | Self::Stall(member) | Self::Oust(member) => vec![*member],
            // Until it has caught up, the forgetful one must count for nothing.
            Self::Amnesia { keepers, forgetful } => [&keepers[..], &[*forgetful]].concat(),
            Self::Both(first, second) => [first.down(), second.down()].concat(),
            _ => Vec::new(),
        }
    }

    /// Members that go on voting, but may stop serving.
    fn ailing(&self) -> Vec<Member> {
        match self {
            Self::KillPostgres(member)
            | Self::KillBackend(member)
            | Self::FreezePostgres(member)
            | Self::HangDisk(member)
            | Self::FillDisk(member)
            | Self::LoseLargePackets(member)
            | Self::Slow(member) => vec![*member],
            Self::Both(first, second) => [first.ailing(), second.ailing()].concat(),
            _ => Vec::new(),
        }
    }

    /// Each sender and receiver between which nothing arrives.
    fn lost_links(&self, all: &[Member]) -> Vec<(Member, Member)> {
        let links = all.iter().flat_map(|&from| all.iter().map(move |&to| (from, to)));
        links.filter(|&(from, to)| from != to && self.drops(from, to)).collect()
    }

    fn drops(&self, from: Member, to: Member) -> bool {
        match self {
            Self::Partition(side) => side.contains(&from) != side.contains(&to),
            Self::Mute(member) => from == *member,
            Self::Deafen(member) | Self::LoseAnswers(member) => to == *member,
            Self::Sever(a, b) => {
                a.contains(&from) && b.contains(&to) || b.contains(&from) && a.contains(&to)
            }
            Self::Star(hub) => from != *hub && to != *hub,
            Self::Both(first, second) => first.drops(from, to) || second.drops(from, to),
            _ => false,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |ids: &[Member]| ids.iter().map(Member::to_string).collect::<Vec<_>>().join(",");
        match self {
            Self::Kill(members) => write!(f, "kill {}", list(members)),
            Self::Crash(members) => write!(f, "crash {}", list(members)),
            Self::Stop(members) => write!(f, "stop {}", list(members)),
            Self::Pause(members) => write!(f, "pause {}", list(members)),
            Self::Partition(members) => write!(f, "partition {}", list(members)),
            Self::Mute(member) => write!(f, "drop all from {member}"),
            Self::Deafen(member) => write!(f, "drop all to {member}"),
            Self::Sever(a, b) => write!(f, "cut {} from {}", list(a), list(b)),
            Self::Star(hub) => write!(f, "cut all links but those of {hub}"),
            Self::Flap(member) => write!(f, "flap {member}"),
            Self::Oust(member) => write!(f, "pause {member} and wake it cut off"),
            Self::LoseAnswers(member) => write!(f, "drop all answers to {member}"),
            Self::KillPostgres(member) => write!(f, "kill PostgreSQL of {member}"),
            Self::KillBackend(member) => write!(f, "kill a backend of {member}"),
            Self::FreezePostgres(member) => write!(f, "freeze PostgreSQL of {member}"),
            Self::Stutter => write!(f, "stop and go in every PostgreSQL"),
            Self::Slow(member) => write!(f, "slow apply on {member}"),
            Self::HangDisk(member) => write!(f, "hang disk of {member}"),
            Self::LoseLargePackets(member) => write!(f, "lose large packets of {member}"),
            Self::FillDisk(member) => write!(f, "fill disk of {member} with temporary files"),
            Self::ExhaustMemory(member) => write!(f, "exhaust memory of {member}"),
            Self::Stall(member) => write!(f, "stall and kill {member}"),
            Self::SetClocksBack(members, seconds) => {
                write!(f, "set clock of {} back by {seconds} s, and kill", list(members))
            }
            Self::Wipe(member) => write!(f, "wipe {member}"),
            Self::CopyDisk(members) => write!(f, "pause and copy disk of {}", list(members)),
            Self::OldDisk(members) => write!(f, "put back old disk of {}", list(members)),
            Self::RollBack(members) => write!(f, "roll back disk of {}", list(members)),
            Self::RollBackWithoutReboot(members) => {
                write!(f, "roll back disk of {} without a reboot", list(members))
            }
            Self::Amnesia { keepers, forgetful } => {
                write!(f, "old disk of {forgetful} while only {} remember, frozen", list(keepers))
            }
            Self::Migrate(member) => write!(f, "change schema through {member}"),
            Self::Switch(voters) => write!(f, "switch to {}", list(voters)),
            Self::Storm(faults) => {
                let names: Vec<_> = faults.iter().map(|(fault, _)| fault.to_string()).collect();
                write!(f, "in quick succession: {}", names.join("; "))
            }
            Self::Both(first, second) => write!(f, "{first}, {second}"),
        }
    }
}

pub fn members_of(group: &DevGroup) -> Vec<Member> {
    group.members().iter().map(|id| id.0).collect()
}

pub fn replicas_of(group: &DevGroup) -> Result<Vec<Member>> {
    Ok(group.replicas()?.iter().map(|id| id.0).collect())
}

pub fn leader_of(group: &DevGroup) -> Option<Member> {
    Some(group.leader().ok()??.0)
}

/// All at once, so that the last to be killed has no time to notice the first.
fn each(members: &[Member], act: impl Fn(MemberId) -> Result<()> + Sync) -> Result<()> {
    map_in_parallel(members, members.len(), |&member| act(MemberId(member))).into_iter().collect()
}

fn stutter(group: &DevGroup, member: Member) -> Result<()> {
    /// Listing the processes takes as long as several stops.
    const STOPS_PER_LISTING: usize = 50;
    let (mut rng, start) = (rand::rng(), Instant::now());
    while start.elapsed() < STUTTER_TIME {
        let processes = group.postgres_processes(MemberId(member))?;
        for _ in 0..STOPS_PER_LISTING {
            let some: Vec<_> = processes[1..].iter().filter(|_| rng.random_bool(0.3)).collect();
            // A process that has ended by itself cannot be signalled, which is no loss.
            some.iter().for_each(|it| it.signal(Signal::SIGSTOP));
            sleep(Duration::from_micros(rng.random_range(0..STUTTER_STOP_MICROS_MAX)));
            some.iter().for_each(|it| it.signal(Signal::SIGCONT));
        }
    }
    Ok(())
}

fn signal_postgres(group: &DevGroup, member: Member, signal: Signal) -> Result<()> {
    // The postmaster is signalled before its children are listed, so that it cannot add one.
    group.postgres_processes(MemberId(member))?[0].signal(signal);
    group.postgres_processes(MemberId(member))?.iter().for_each(|it| it.signal(signal));
    Ok(())
}

fn migrate(group: &DevGroup, member: Member) -> Result<()> {
    /// A schema change may lose to a writer, but must not starve.
    const ATTEMPTS_MAX: usize = 10;
    let endpoint = Endpoint::new(member, &group.url(MemberId(member))?)?;
    let mut connection = Connection::open(&endpoint, "", PATIENCE)?;
    for statement in [
        "ALTER TABLE verify.cells ADD COLUMN note text NOT NULL DEFAULT 'new'",
        "CREATE INDEX by_writer ON verify.cells (writer)",
        "ALTER TABLE verify.cells DROP COLUMN note",
        "DROP INDEX verify.by_writer",
        "VACUUM ANALYZE verify.cells",
    ] {
        let has_lost = |result: &Result<_>| {
            let error = result.as_ref().err().and_then(|e| e.downcast_ref::<ServerError>());
            error.is_some_and(|error| error.code == "40001")
        };
        let result = (0..ATTEMPTS_MAX).map(|_| connection.query(statement)).find(|r| !has_lost(r));
        result.with_context(|| format!("{statement} starved"))?.context(statement)?;
    }
    Ok(())
}
