//! `interlock fuzz`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::{Args, value_parser};
use interlock_dev::{DevGroup, Modes, Plan, Setting};

use crate::compare::CASE_STATEMENTS;
use crate::{Comparison, Log, Outcome, Profile, Round, Summary, Target, replay};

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
    /// Send the same transactions to a group and to plain PostgreSQL, and compare every reply
    #[arg(long, conflicts_with_all = ["rounds", "sessions", "plain", "serial", "keep"])]
    compare: bool,
    /// What the compared transactions are like
    #[arg(long, default_value = "broad", requires = "compare")]
    profile: Profile,
    /// Compare a second group too, which has this setting besides those of --set
    #[arg(long, value_name = "NAME=VALUE", requires = "compare", conflicts_with = "dir")]
    versus: Vec<Setting>,
}

impl Fuzz {
    pub fn run(self) -> Result<()> {
        let first = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        if self.compare {
            return self.start_and_compare(first);
        }
        let (mut summary, mut failed) = (Summary::default(), 0);
        for seed in first..first + self.rounds {
            let outcome = match (&self.plain, &self.dir) {
                (Some(url), _) => self.run_round(seed, &Target::plain(url)?)?,
                (_, Some(dir)) => {
                    self.run_round(seed, &Target::group(&DevGroup::open(dir, 1)?)?)?
                }
                _ => self.with_new_group(&[], |target| self.run_round(seed, &target))?,
            };
            summary.add(&outcome);
            failed += u64::from(!outcome.verdict.findings.is_empty());
        }
        println!("\n{summary}");
        ensure!(failed == 0, "{failed} of {} rounds failed", self.rounds);
        Ok(())
    }

    /// Lends `work` a new group, which has the settings of `--set` and then `more`.
    fn with_new_group<T>(
        &self,
        more: &[Setting],
        work: impl FnOnce(Target) -> Result<T>,
    ) -> Result<T> {
        let name = format!("interlock-fuzz-{}-{}", std::process::id(), more.len());
        let group = DevGroup::up(&Plan {
            settings: [&self.settings, more].concat(),
            ..Plan::small(std::env::temp_dir().join(name), self.members)
        })?;
        let outcome = Target::group(&group).and_then(work);
        group.down().and(outcome)
    }

    fn start_and_compare(&self, seed: u64) -> Result<()> {
        if let Some(dir) = &self.dir {
            return self.compare(seed, vec![Target::group(&DevGroup::open(dir, 1)?)?]);
        }
        self.with_new_group(&[], |first| match &self.versus[..] {
            [] => self.compare(seed, vec![first]),
            more => self.with_new_group(more, |second| self.compare(seed, vec![first, second])),
        })
    }

    /// Runs cases from the seed `first` on, and stops at one that fails.
    fn compare(&self, first: u64, groups: Vec<Target>) -> Result<()> {
        let dir = tempfile::tempdir()?;
        let (_server, plain) = Target::start_plain(dir.path())?;
        let mut comparison = Comparison::new(plain, groups.clone(), self.mode)?;
        let cases = self.statements.div_ceil(CASE_STATEMENTS as u64);
        for seed in first..first + if self.replay.is_some() { 1 } else { cases } {
            let mismatch = match &self.replay {
                Some(path) => comparison.replay(serde_json::from_slice(&fs::read(path)?)?)?,
                None => comparison.run(seed, self.profile)?,
            };
            let Some(mismatch) = mismatch else { continue };
            println!("seed {seed} FAILED {}\nShrinking the case.\n", mismatch.difference);
            let out = self.out.join(format!("fuzz-{seed}"));
            save_logs(&out, &groups[mismatch.group])?;
            let (least, path) = (comparison.shrink(mismatch), out.join("case.json"));
            fs::write(&path, serde_json::to_string_pretty(&least.case)?)?;
            println!("{least}\nTo run it again, add: --replay {}", path.display());
            bail!("a group and plain PostgreSQL differ");
        }
        println!("No difference.\n{}", comparison.tally);
        groups.iter().filter_map(|it| it.group.as_ref()).try_for_each(report_lanes)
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

fn report_lanes(group: &DevGroup) -> Result<()> {
    let (mut answered, mut fallbacks) = (0, BTreeMap::<_, u64>::new());
    for gateway in group.status()?.into_iter().filter_map(|it| Some(it.answer?.gateway)) {
        answered += gateway.lane_statements;
        for (reason, count) in gateway.lane_fallbacks {
            *fallbacks.entry(reason).or_default() += count;
        }
    }
    println!("{answered} statements were answered in lanes. Fallbacks: {fallbacks:?}");
    Ok(())
}

fn save_logs(dir: &Path, target: &Target) -> Result<()> {
    fs::create_dir_all(dir)?;
    if let Some(group) = &target.group {
        for id in group.members() {
            fs::copy(group.log_path(id), dir.join(format!("member-{id}.log")))?;
        }
    }
    Ok(())
}

fn save(dir: &Path, target: &Target, outcome: &Outcome) -> Result<()> {
    save_logs(dir, target)?;
    let path = dir.join("statements.jsonl");
    outcome.log.save(&path)?;
    println!("  to run it again: interlock fuzz --replay {}", path.display());
    Ok(())
}
