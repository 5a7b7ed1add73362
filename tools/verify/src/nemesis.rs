//! Draws faults from a seed. The seed fixes each fault's kind, length and whether it strikes
//! the leader; who leads at the time is up to the group.

use std::time::Duration;

use clap::ValueEnum;
use interlock_dev::Rig;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::fault::Fault;
use crate::history::Member;

const STORM_FAULTS: usize = 6;

/// How long a fault lasts that a member must be judged for, and one that nobody mends.
const JUDGMENT_TIME: Duration = Duration::from_secs(12);
const LASTING_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Kill,
    KillMajority,
    KillAll,
    Stop,
    Pause,
    Partition,
    OneWay,
    Partial,
    Flap,
    /// A partition, and a crash on its minority side
    CutAndKill,
    PostgresCrash,
    PostgresHang,
    Slow,
    Wipe,
    OldDisk,
    /// An old disk that alone links the old majority to a new one
    Amnesia,
    Migrate,
    /// Faults that strike while the group is still recovering from the last
    Storm,
    /// The leader sleeps through its replacement, and is asked for a read as it wakes
    Oust,
    /// A follower's proposals arrive, and it does not learn of that
    LostAnswers,
    /// PostgreSQL's processes stop and go at random, which widens every race between them
    Stutter,
    /// Members are killed on machines that stay up, so that their witnesses outlast them
    Crash,
    /// All crash in that way, and a minority comes back with old disks
    CrashAndRollBack,
    /// A member's link carries only small packets
    LargePackets,
    HungDisk,
    /// Two followers cannot hear each other
    CutFollowers,
    /// One of those three, slow apply or a frozen PostgreSQL, for a minute
    Lasting,
    /// A query's temporary files fill a disk, and outlast their PostgreSQL
    FullDisk,
    /// A member with little memory is sent more than fits
    OutOfMemory,
    /// A member's process stands still while its PostgreSQL writes, and is then killed
    Stall,
    /// Clocks are set back before a power cut
    Clock,
    /// All replicas die, hang or fall behind at once
    Replicas,
    /// The replicas become voters, and as many voters replicas
    Switch,
}

impl Kind {
    pub fn rigs(self) -> &'static [Rig] {
        match self {
            Self::LargePackets => &[Rig::Links],
            Self::HungDisk | Self::FullDisk => &[Rig::Disks],
            Self::Clock => &[Rig::Clocks],
            Self::Lasting => &[Rig::Disks, Rig::Links],
            _ => &[],
        }
    }

    pub fn needs_replicas(self) -> bool {
        matches!(self, Self::Replicas | Self::Switch)
    }

    pub fn needs_disk_copies(self) -> bool {
        matches!(
            self,
            Self::CrashAndRollBack | Self::KillAll | Self::OldDisk | Self::Amnesia | Self::Storm
        )
    }
}

pub struct Nemesis {
    rng: StdRng,
    kinds: Vec<Kind>,
    /// Kinds are dealt like cards, so that a short run repeats none and a long one has all.
    deck: Vec<Kind>,
}

impl Nemesis {
    pub fn new(seed: u64, kinds: Vec<Kind>) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), kinds, deck: Vec::new() }
    }

    /// The next fault, and how long it should last at least.
    pub fn draw(
        &mut self,
        voters: &[Member],
        replicas: &[Member],
        leader: Option<Member>,
    ) -> Option<(Fault, Duration)> {
        if self.deck.is_empty() {
            self.deck.clone_from(&self.kinds);
            self.deck.shuffle(&mut self.rng);
        }
        let kind = self.deck.pop()?;
        let rng = &mut self.rng;

        let mut victims = voters.to_vec();
        victims.shuffle(rng);
        if rng.random_bool(0.7) {
            victims.sort_by_key(|&member| Some(member) != leader);
        }
        let (first, minority_max) = (victims[0], (victims.len() - 1) / 2);
        let minority = victims[..rng.random_range(1..=minority_max)].to_vec();

        let mut followers = victims.iter().copied().filter(|&member| Some(member) != leader);
        let cut_followers =
            Fault::Sever(Vec::from_iter(followers.next()), Vec::from_iter(followers.next()));

        let fault = match (kind, rng.random_range(0..6)) {
            (Kind::Kill, _) => Fault::Kill(minority),
            (Kind::KillMajority, _) => Fault::Kill(victims[..victims.len() / 2 + 1].to_vec()),
            (Kind::KillAll, 0..4) => Fault::Kill(victims),
            (Kind::KillAll, _) => {
                Fault::Kill(victims[minority.len()..].to_vec()).and(Fault::RollBack(minority))
            }
            (Kind::Crash, 0..2) => Fault::Crash(minority),
            (Kind::Crash, 2..4) => Fault::Crash(victims[..victims.len() / 2 + 1].to_vec()),
            (Kind::Crash, _) => Fault::Crash(victims),
            (Kind::CrashAndRollBack, _) => Fault::Crash(victims[minority.len()..].to_vec())
                .and(Fault::RollBackWithoutReboot(minority)),
            (Kind::Stop, _) => Fault::Stop(minority),
            (Kind::Pause, 0..4) => Fault::Pause(minority),
            (Kind::Pause, _) => Fault::CopyDisk(minority),
            (Kind::Partition, _) => Fault::Partition(minority),
            (Kind::OneWay, 0..3) => Fault::Mute(first),
            (Kind::OneWay, _) => Fault::Deafen(first),
            (Kind::Partial, 0..2) => {
                Fault::Sever(vec![first], victims[rng.random_range(2..victims.len())..].to_vec())
            }
            (Kind::Partial, 2..4) => {
                Fault::Sever(victims[..minority_max].to_vec(), victims[minority_max + 1..].to_vec())
            }
            (Kind::Partial, _) => Fault::Star(victims[1]),
            (Kind::Flap, _) => Fault::Flap(first),
            (Kind::CutAndKill, _) => Fault::Partition(minority).and(Fault::Kill(vec![first])),
            (Kind::PostgresCrash, 0..3) => Fault::KillPostgres(first),
            (Kind::PostgresCrash, _) => Fault::KillBackend(first),
            (Kind::PostgresHang, _) => Fault::FreezePostgres(first),
            (Kind::Slow, _) => Fault::Slow(first),
            (Kind::FullDisk, _) => Fault::FillDisk(first),
            (Kind::OutOfMemory, _) => Fault::ExhaustMemory(first),
            (Kind::Stall, _) => Fault::Stall(first),
            (Kind::Clock, 0..2) => Fault::SetClocksBack(minority, 60),
            (Kind::Clock, _) => Fault::SetClocksBack(victims, 3600),
            (Kind::Wipe, _) => Fault::Wipe(first),
            (Kind::OldDisk, 0..2) => Fault::OldDisk(minority),
            (Kind::OldDisk, _) => Fault::RollBack(minority),
            (Kind::Amnesia, _) => Fault::Amnesia {
                keepers: victims[1..=victims.len() / 2].to_vec(),
                forgetful: first,
            },
            (Kind::Migrate, _) => Fault::Migrate(first),
            // Asleep for any longer, it would know on waking that it has lost touch.
            (Kind::Oust, _) => return Some((Fault::Oust(leader.unwrap_or(first)), Duration::ZERO)),
            (Kind::LostAnswers, _) => {
                Fault::LoseAnswers(victims[usize::from(Some(first) == leader)])
            }
            (Kind::Stutter, _) => return Some((Fault::Stutter, Duration::ZERO)),
            (Kind::LargePackets, _) => {
                return Some((Fault::LoseLargePackets(first), JUDGMENT_TIME));
            }
            (Kind::HungDisk, _) => return Some((Fault::HangDisk(first), JUDGMENT_TIME)),
            (Kind::CutFollowers, _) => return Some((cut_followers, JUDGMENT_TIME)),
            (Kind::Lasting, roll) => {
                let fault = match roll {
                    0 => Fault::LoseLargePackets(first),
                    1 => cut_followers,
                    2 => Fault::Slow(first),
                    3 => Fault::FreezePostgres(first),
                    _ => Fault::HangDisk(first),
                };
                return Some((fault, LASTING_TIME));
            }
            (Kind::Replicas, roll) => {
                let each = replicas.iter().map(|&replica| match roll {
                    0 => Fault::Kill(vec![replica]),
                    1 => Fault::Pause(vec![replica]),
                    2 => Fault::Partition(vec![replica]),
                    3 => Fault::FreezePostgres(replica),
                    4 => Fault::Slow(replica),
                    _ => Fault::Wipe(replica),
                });
                each.reduce(Fault::and)?
            }
            (Kind::Switch, _) => {
                let candidates = replicas.iter().chain(victims.iter().rev());
                Fault::Switch(candidates.copied().take(voters.len()).collect())
            }
            (Kind::Storm, _) => {
                Fault::Storm((0..STORM_FAULTS).map(|_| gust(rng, &victims)).collect())
            }
        };
        Some((fault, Duration::from_millis(rng.random_range(0..2500))))
    }
}

/// One fault of a storm. Only the first minority of `victims` ever loses a disk, since nothing is
/// promised once a majority has forgotten.
fn gust(rng: &mut StdRng, victims: &[Member]) -> (Fault, Duration) {
    let forgetful = victims[rng.random_range(0..(victims.len() - 1) / 2)];
    let mut some = victims.to_vec();
    some.shuffle(rng);
    some.truncate(rng.random_range(1..=victims.len()));
    let fault = match rng.random_range(0..10) {
        0..2 => Fault::Wipe(forgetful),
        2 => Fault::RollBack(vec![forgetful]),
        3 => Fault::Kill(vec![forgetful]),
        4 => Fault::Kill(some),
        5 => Fault::Pause(some),
        6 => Fault::Partition(some),
        7 => Fault::Mute(some[0]),
        8 => Fault::Deafen(some[0]),
        _ => Fault::KillPostgres(some[0]),
    };
    (fault, Duration::from_millis(rng.random_range(0..700)))
}
