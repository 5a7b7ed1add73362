//! `interlock fuzz`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use interlock_dev::{DevGroup, Modes, Plan, Setting};

use crate::{Log, Outcome, Round, Summary, Target, replay};

#[derive(Args)]
pub struct Fuzz {
    /// Rounds to run, each on a new group and with the next seed
    #[arg(long, default_value_t = 1)]
    rounds: u64,
    /// Generated statements in a round
    #[arg(long, default_value_t = 5000)]
    statements: u64,
    /// The first round's seed [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Members of each group
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..=9))]
    members: u64,
    /// Concurrent sessions, dealt out among the members
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(1..))]
    sessions: u16,
    /// How transactions run, unless they name a level
    #[arg(long, default_value = "mixed")]
    mode: Modes,
    /// A setting for every member, as for `dev up`
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<Setting>,
    /// Use this new `interlock dev` group, which another build of interlock may have started
    #[arg(long, conflicts_with_all = ["rounds", "members", "settings", "plain"])]
    dir: Option<PathBuf>,
    /// Use this new plain PostgreSQL as a control. It trusts all logins, and "app" owns the database
    #[arg(long, value_name = "SUPERUSER_URL", conflicts_with_all = ["rounds", "members", "settings"])]
    plain: Option<String>,
    /// Send the statements in this log again, instead of generating any
    #[arg(long, value_name = "FILE", conflicts_with_all = ["statements", "sessions", "mode"])]
    replay: Option<PathBuf>,
    // It is off because it hides races. Give it first when you narrow a failure down. How much more
    // surely it repeats one was not measured. `journal/random-sql.md` is about the fuzzer.
    /// Replay whole transactions one at a time, which repeats more surely all but a race
    #[arg(long, requires = "replay")]
    serial: bool,
    /// Where a round that fails leaves its statements and the members' logs, in fuzz-SEED
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    /// Leave those of the rounds that pass, too
    #[arg(long)]
    keep: bool,
}

impl Fuzz {
    pub fn run(self) -> Result<()> {
        let first = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let (mut summary, mut failed) = (Summary::default(), 0);
        for seed in first..first + self.rounds {
            let outcome = match (&self.plain, &self.dir) {
                (Some(url), _) => self.run_round(seed, &Target::plain(url)?)?,
                (_, Some(dir)) => {
                    self.run_round(seed, &Target::group(&DevGroup::open(dir, 1)?)?)?
                }
                _ => self.run_on_new_group(seed)?,
            };
            summary.add(&outcome);
            failed += u64::from(!outcome.verdict.findings.is_empty());
        }
        println!("\n{summary}");
        ensure!(failed == 0, "{failed} of {} rounds failed", self.rounds);
        Ok(())
    }

    fn run_on_new_group(&self, seed: u64) -> Result<Outcome> {
        let dir = std::env::temp_dir().join(format!("interlock-fuzz-{}", std::process::id()));
        let group = DevGroup::up(&Plan {
            settings: self.settings.clone(),
            ..Plan::small(dir, self.members)
        })?;
        let outcome = Target::group(&group).and_then(|target| self.run_round(seed, &target));
        group.down().and(outcome)
    }

    fn run_round(&self, seed: u64, target: &Target) -> Result<Outcome> {
        let round = Round {
            seed,
            statements: self.statements,
            sessions: self.sessions.into(),
            modes: self.mode,
        };
        let outcome = match &self.replay {
            Some(path) if self.serial => replay(target, &Log::load(path)?.serialized())?,
            Some(path) => replay(target, &Log::load(path)?)?,
            None => round.run(target)?,
        };
        let findings = &outcome.verdict.findings;
        println!("seed {seed} {}", if findings.is_empty() { "passed" } else { "FAILED" });
        findings.iter().for_each(|finding| println!("  {finding}"));
        if self.keep || !findings.is_empty() {
            save(&self.out.join(format!("fuzz-{seed}")), target, &outcome)?;
        }
        Ok(outcome)
    }
}

fn save(dir: &Path, target: &Target, outcome: &Outcome) -> Result<()> {
    fs::create_dir_all(dir)?;
    if let Some(group) = &target.group {
        for id in group.members() {
            fs::copy(group.log_path(id), dir.join(format!("member-{id}.log")))?;
        }
    }
    let path = dir.join("statements.jsonl");
    outcome.log.save(&path)?;
    println!("  to run it again: interlock fuzz --replay {}", path.display());
    Ok(())
}
