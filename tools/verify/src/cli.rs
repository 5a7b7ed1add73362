//! `interlock verify`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum, value_parser};
use interlock_dev::{DevGroup, Mode, Modes, Plan, Rig, Setting};

use crate::check::check;
use crate::fault::{Fault, leader_of, members_of};
use crate::history::History;
use crate::nemesis::{Kind, Nemesis};
use crate::summary::Summary;
use crate::trial::{Trial, endpoints, is_locking, set_locking};
use crate::workloads::Workload;

/// The calm before each fault.
const QUIET_TIME: Duration = Duration::from_millis(500);
/// For how long before that a mixed run has `interlock.locking` on.
const LOCKING_TIME: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Verify {
    /// Members of the group that is started for the run
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(3..=9))]
    members: u64,
    /// Replicas beside those, whose clients only read
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=7))]
    replicas: u64,
    /// For how long new faults begin
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Decides the faults and the transactions, though not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Transactions a second on the cells, roughly, apart from a rush on the hot rows every second.
    /// The other workloads add up to twice as many
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// What the clients do [default: all but crowd]
    #[arg(long, value_delimiter = ',')]
    workloads: Vec<Workload>,
    /// How the transactions run
    #[arg(long, default_value = "mixed")]
    mode: Modes,
    /// The same as --mode locking
    #[arg(long, conflicts_with = "mode")]
    locking: bool,
    /// The kinds of fault to draw from [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Kind>,
    // It tells whether a violation needs a fault. It is off because the promises are about faults.
    // Give it as a control. There is no gain to measure. `journal/verify.md` is about this tool.
    /// Run without faults
    #[arg(long, conflicts_with = "faults")]
    no_faults: bool,
    /// The longest pause in commits, in seconds, of the members that a fault spares. Raise it on a
    /// machine that is too busy to keep time
    #[arg(long, default_value_t = 8, value_name = "SECONDS")]
    pause_max: u64,
    /// A setting for every member, as for `dev up`
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<Setting>,
    /// Use this running `interlock dev` group instead. It will be wiped, member by member
    #[arg(long, conflicts_with_all = ["members", "replicas", "settings"])]
    dir: Option<PathBuf>,
    /// Where to keep the history and the members' logs [default: verify-SEED]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Run nothing, and check this history again
    #[arg(long, value_name = "FILE", exclusive = true)]
    recheck: Option<PathBuf>,
}

impl Verify {
    pub fn run(self) -> Result<()> {
        if let Some(path) = &self.recheck {
            return judge(&History::load(path)?);
        }
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let out = self.out.clone().unwrap_or_else(|| format!("verify-{seed}").into());
        std::fs::create_dir_all(&out)?;
        println!("seed {seed}");

        let history = match &self.dir {
            Some(dir) => self.record(&DevGroup::open(dir, 1)?, seed, &out),
            None => {
                let dir =
                    std::env::temp_dir().join(format!("interlock-verify-{}", std::process::id()));
                let settings = self.settings.clone();
                let is_needed = |rig: &Rig| self.kinds().iter().any(|it| it.rigs().contains(rig));
                let rigs = Rig::value_variants().iter().copied().filter(is_needed).collect();
                let group = DevGroup::up(&Plan {
                    settings,
                    rigs,
                    replicas: self.replicas,
                    ..Plan::small(dir, self.members)
                })?;
                let history = self.record(&group, seed, &out);
                group.down().and(history)
            }
        };
        judge(&history?)
    }

    fn workloads(&self) -> &[Workload] {
        if self.workloads.is_empty() { Workload::BY_DEFAULT } else { &self.workloads }
    }

    fn modes(&self) -> Modes {
        if self.locking { Modes::Only(Mode::Locking) } else { self.mode }
    }

    fn kinds(&self) -> &[Kind] {
        if self.faults.is_empty() && !self.no_faults {
            Kind::value_variants()
        } else {
            &self.faults
        }
    }

    fn record(&self, group: &DevGroup, seed: u64, out: &Path) -> Result<History> {
        let needs_replicas = self.faults.iter().any(|kind| kind.needs_replicas());
        ensure!(!needs_replicas || !group.replicas()?.is_empty(), "these faults need --replicas");
        if self.modes() == Modes::Only(Mode::Locking) {
            set_locking(&endpoints(group)?[0], true)?;
        }
        // A group that already has it on keeps it.
        let admits_locking = self.modes() == Modes::Mixed && !is_locking(&endpoints(group)?[0])?;
        let history =
            Trial::with(self.workloads(), self.modes(), group, seed, self.rate).map(|mut trial| {
                if let Err(error) = self.torment(&mut trial, group, seed, admits_locking) {
                    println!("stopping early: {error:#}");
                }
                trial.finish()
            });
        for id in group.members() {
            std::fs::copy(group.log_path(id), out.join(format!("member-{id}.log")))?;
        }
        let (history, path) = (history?, out.join("history.jsonl"));
        history.save(&path)?;
        println!("the history is in {}\n", path.display());
        Ok(history)
    }

    /// Any error is in the trial's history too.
    fn torment(
        &self,
        trial: &mut Trial,
        group: &DevGroup,
        seed: u64,
        admits_locking: bool,
    ) -> Result<()> {
        // A running group may lack a rig. A fault that was asked for by name then fails.
        let is_possible = |kind: &Kind| kind.rigs().iter().all(|&rig| group.has_rig(rig));
        let mut kinds = self.kinds().to_vec();
        kinds.retain(|kind| !self.faults.is_empty() || is_possible(kind));
        if trial.voters_and_replicas().1.is_empty() {
            kinds.retain(|kind| !kind.needs_replicas());
        }
        trial.limit_pauses(Duration::from_secs(self.pause_max));
        let members = members_of(group);
        if kinds.iter().any(|kind| kind.needs_disk_copies()) {
            trial.endure(group, &Fault::CopyDisk(members.clone()), Duration::ZERO)?;
        }
        let mut nemesis = Nemesis::new(seed, kinds);
        let mut wants_backup = self.workloads().contains(&Workload::Restore);
        let start = Instant::now();
        while start.elapsed().as_secs() < self.seconds {
            if admits_locking {
                trial.admit_locking(LOCKING_TIME)?;
            }
            std::thread::sleep(QUIET_TIME);
            trial.await_writes(&members)?;
            if std::mem::take(&mut wants_backup) {
                trial.back_up(group, members[seed as usize % members.len()])?;
            }
            let (voters, replicas) = trial.voters_and_replicas();
            if let Some((fault, length)) = nemesis.draw(&voters, &replicas, leader_of(group)) {
                println!("{:6.1} s  {fault}", start.elapsed().as_secs_f64());
                trial.endure(group, &fault, length)?;
            }
        }
        Ok(())
    }
}

fn judge(history: &History) -> Result<()> {
    let findings = check(history);
    print!("{}\n{findings}", Summary(history));
    ensure!(findings.is_empty(), "the run with seed {} failed", history.seed);
    println!("every promise was kept (seed {})", history.seed);
    Ok(())
}
