//! The scenarios: who sends what and when. What is done to the members is in `faults`.

use anyhow::Result;
use clap::ValueEnum;
use interlock_dev::{DevGroup, Rig};

use crate::share::IDS_PER_BATCH;
use crate::stage::Stage;
use crate::stream::Stream;
use crate::workload::Workload;
use crate::{faults, surge};

/// Buyers a second that each member's clients send to a hot row, and those clients.
const HOT_RATE_PER_MEMBER: f64 = 500.0;
const HOT_CLIENTS_PER_MEMBER: usize = 60;

/// An interactive transaction holds its row for a round of the group, whatever the group's size.
const HOT_INTERACTIVE_RATE: f64 = 500.0;

/// The sales a second that a group is meant to hold for an hour.
pub const MAIN_RATE: f64 = 30_000.0;

const STAMPEDE_CLIENTS: usize = 14_000;
const IDLE_CLIENTS: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Sales with skewed demand, as fast as they go or at --rate
    Sale,
    /// A short tour: sales go on while the leader is killed and comes back
    Demo,
    /// The leader is killed, and later started again
    KillLeader,
    /// A follower is down for a minute, and catches up from the log
    Rejoin,
    /// A follower loses its disk, and fetches the database again
    Wipe,
    /// A follower can apply only 80% of the load
    SlowMember,
    /// The leader can apply only 80% of the load
    SlowLeader,
    /// A majority can apply only 80% of the load
    SlowMajority,
    /// The leader's disk takes 50 ms to flush, and later 500 ms
    SlowDisk,
    /// The leader's link adds 50 ms each way, and later carries only 80% of the log
    SlowLink,
    /// A follower is frozen half of the time
    Stutter,
    /// One row is incremented by single statements through all members
    Hot,
    /// Whole sales that also increment one row, each sent as one function call
    HotSale,
    /// Interactive transactions increment one row; then five times as many try to
    HotInteractive,
    /// Sales at full speed, joined halfway by a hot row
    HotBesideSales,
    /// A batch reprices the thousand busiest seats again and again during sales
    Reprice,
    /// Loads, index builds and rewrites of big tables during sales, and then of the tables being sold from
    LongWork,
    /// One row is incremented as fast as it goes, during loads, index builds and rewrites of other tables
    HotBesideLongWork,
    /// Sales at full speed, while every member holds a snapshot as it does for a long job
    OldSnapshot,
    /// Three times the peak from a standing start, with 14,000 clients connecting at once
    Overload,
    /// Four times the peak for a minute, with kiosks, a hot train and enquiries, and the leader is killed
    Surge,
    /// Sales at full speed, joined by 20,000 connections that do nothing
    IdleConnections,
    /// Ten reads for each sale, one of them synchronized
    Enquiries,
    /// How fast a member applies a backlog
    Backlog,
    /// Sales on large data while old bookings are deleted, with a member down for an hour and then returning
    LongHaul,
    /// A new timetable goes on sale beside a large history, with a member down and then returning
    Opening,
    /// Dozens of groups take sales, with random faults in several at once
    ManyGroups,
}

/// The rate of a scenario's main stream, unless one is given.
pub enum Pace {
    Closed,
    /// A share of what the group manages in a closed loop, which is measured first.
    OfPeak(f64),
    Fixed(f64),
}

/// The size of a run.
#[derive(Clone, Copy)]
pub struct Shape {
    pub seconds: u64,
    pub members: usize,
    pub clients: usize,
    pub rate: Option<f64>,
    /// What this process's limit on open files allows.
    pub connections_max: usize,
}

impl Scenario {
    pub fn name(self) -> String {
        self.to_possible_value().expect("no scenario is hidden").get_name().to_owned()
    }

    pub fn seconds(self) -> u64 {
        match self {
            Self::Demo => 15,
            Self::Rejoin => 180,
            Self::LongHaul => 4800,
            Self::Opening => 3600,
            // These end with their work.
            Self::LongWork | Self::HotBesideLongWork => 86_400,
            Self::Wipe | Self::SlowMember | Self::SlowLeader | Self::SlowMajority => 90,
            Self::SlowDisk | Self::SlowLink | Self::OldSnapshot | Self::Surge => 90,
            Self::Stutter | Self::IdleConnections | Self::ManyGroups => 60,
            _ => 30,
        }
    }

    pub fn services(self) -> i32 {
        match self {
            Self::ManyGroups => 20,
            Self::Demo => 400,
            _ => 4000,
        }
    }

    pub fn groups(self) -> u64 {
        if self == Self::ManyGroups { 36 } else { 1 }
    }

    pub fn rigs(self) -> Vec<Rig> {
        match self {
            Self::SlowDisk => vec![Rig::Disks],
            Self::SlowLink => vec![Rig::Links],
            _ => Vec::new(),
        }
    }

    pub fn clients(self, members: usize) -> usize {
        match self {
            Self::Hot | Self::HotSale | Self::HotInteractive | Self::HotBesideLongWork => {
                HOT_CLIENTS_PER_MEMBER * members
            }
            Self::ManyGroups => 2 * members,
            Self::LongHaul | Self::Opening => 600,
            _ => 200,
        }
    }

    pub fn pace(self, members: usize) -> Pace {
        match self {
            Self::Sale | Self::HotBesideSales | Self::IdleConnections | Self::Backlog => {
                Pace::Closed
            }
            Self::HotBesideLongWork | Self::OldSnapshot => Pace::Closed,
            Self::Hot | Self::HotSale => Pace::Fixed(HOT_RATE_PER_MEMBER * members as f64),
            Self::HotInteractive => Pace::Fixed(HOT_INTERACTIVE_RATE),
            Self::ManyGroups => Pace::Fixed(200.0),
            Self::LongHaul | Self::Opening => Pace::Fixed(MAIN_RATE),
            Self::Enquiries => Pace::OfPeak(0.2),
            _ => Pace::OfPeak(0.5),
        }
    }

    pub fn streams(self, shape: Shape) -> Vec<Stream> {
        let Shape { seconds, members, clients, rate, connections_max } = shape;
        let (half, third) = (seconds / 2, seconds / 3);
        let times = |factor: f64| rate.map(|rate| rate * factor);
        let whole =
            |name, workload, clients, rate| Stream::new(name, workload, clients, rate, 0..seconds);
        let sales = whole("sales", Workload::Sale, clients, rate);
        let spare_connections = connections_max.saturating_sub(clients).max(1);
        match self {
            Self::Hot | Self::HotBesideLongWork => {
                vec![whole("increments", Workload::Hot, clients, rate)]
            }
            Self::HotSale => vec![whole("hot sales", Workload::HotSale, clients, rate)],
            Self::HotInteractive => vec![
                Stream::new("increments", Workload::HotInteractive, clients, rate, 0..half),
                Stream::new(
                    "in a rush",
                    Workload::HotInteractive,
                    clients,
                    times(5.0),
                    half..seconds,
                ),
            ],
            Self::HotBesideSales => {
                let clients = HOT_CLIENTS_PER_MEMBER * members;
                let rate = Some(HOT_RATE_PER_MEMBER * members as f64);
                vec![sales, Stream::new("increments", Workload::Hot, clients, rate, half..seconds)]
            }
            Self::Reprice => {
                vec![
                    sales,
                    Stream::new("reprices", Workload::Reprice, 1, Some(1.0), third..seconds),
                ]
            }
            Self::Overload => {
                // Sales are at half the peak, so five times as many again make three times the peak.
                let clients = STAMPEDE_CLIENTS.min(spare_connections);
                let surge = Stream::new("stampede", Workload::Sale, clients, times(5.0), 0..half);
                // Buyers who are still waiting when the load falls carry over. They wait because
                // the group was slow to answer, so working them off is part of its recovery.
                vec![sales, Stream { is_stampede: true, ..surge }]
            }
            Self::Surge => surge::streams(sales, shape),
            Self::IdleConnections => {
                // They take the middle third to log in, which leaves the other two to compare.
                let clients = IDLE_CLIENTS.min(spare_connections);
                let rate = Some(clients as f64 / (0.8 * third as f64));
                vec![
                    sales,
                    Stream::new("idle logins", Workload::Idle, clients, rate, third..seconds),
                ]
            }
            Self::Enquiries => vec![
                sales,
                whole("enquiries", Workload::Enquiry, clients, times(9.0)),
                whole("synchronized", Workload::SynchronizedEnquiry, clients, rate),
                whole("pulses", Workload::Pulse, 1, Some(100.0)),
                Stream::new("staleness", Workload::Staleness, members, Some(100.0), 1..seconds),
            ],
            Self::LongHaul => {
                // Half as many again as sales call for, since their retries use up ids too.
                let rate = times(1.5 / IDS_PER_BATCH as f64);
                vec![sales, whole("deletions", Workload::Deletion, clients.div_ceil(30), rate)]
            }
            _ => vec![sales],
        }
    }

    /// Whether it sells beside old bookings, and takes the options of a long haul.
    pub fn has_history(self) -> bool {
        matches!(self, Self::LongHaul | Self::Opening)
    }

    pub fn has_long_work(self) -> bool {
        matches!(self, Self::LongWork | Self::HotBesideLongWork)
    }

    /// Whether it locks the tables that are being sold from, as a rewrite does in PostgreSQL too.
    pub fn pauses_its_load(self) -> bool {
        self == Self::LongWork
    }

    /// Whether it offers more than the group can take, on purpose.
    pub fn overloads(self) -> bool {
        self.pauses_its_load() || matches!(self, Self::Overload | Self::Surge | Self::SlowMajority)
    }

    /// Whether it does things to members. Unless it has a history, that takes a group of `interlock dev`.
    pub fn has_faults(self) -> bool {
        self.has_history() || self.fault().is_some()
    }

    /// Plays the scenario's part while the load runs.
    pub fn act(self, stage: &Stage, groups: &[DevGroup], shape: Shape) -> Result<()> {
        if let Some(fault) = self.fault() {
            return fault(&faults::Scene { stage, groups, rate: shape.rate.unwrap_or(0.0) });
        }
        let (half, third) = (shape.seconds / 2, shape.seconds / 3);
        let phases: &[_] = match self {
            Self::HotInteractive => &[(half, "five times the load")],
            Self::HotBesideSales => &[(half, "a hot row joins")],
            Self::Reprice => &[(third, "repricing begins")],
            Self::Overload => {
                &[(0, "three times the peak"), (half, "the load falls"), (half + 5, "5 s later")]
            }
            Self::IdleConnections => &[(third, "idle clients log in"), (2 * third, "they idle")],
            _ => &[],
        };
        for &(second, text) in phases.iter().filter(|(second, _)| *second < shape.seconds) {
            stage.sleep_until(second);
            stage.begin_phase(text);
        }
        Ok(())
    }

    fn fault(self) -> Option<fn(&faults::Scene) -> Result<()>> {
        Some(match self {
            Self::Demo | Self::KillLeader => faults::kill_leader,
            Self::Surge => faults::kill_leader_in_surge,
            Self::Rejoin => faults::rejoin,
            Self::Wipe => faults::wipe,
            Self::SlowMember => faults::slow_member,
            Self::SlowLeader => faults::slow_leader,
            Self::SlowMajority => faults::slow_majority,
            Self::SlowDisk => faults::slow_disk,
            Self::SlowLink => faults::slow_link,
            Self::Stutter => faults::stutter,
            Self::Backlog => faults::backlog,
            Self::ManyGroups => faults::at_random,
            _ => return None,
        })
    }
}
