//! One round: a new database, stages of random SQL, and the oracle after each stage.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use interlock_dev::{Mode, Modes};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::absence;
use crate::catalog::Catalog;
use crate::grammar::Grammar;
use crate::log::Log;
use crate::oracle::{self, Kind, Verdict};
use crate::target::{OWNER, Target};
use crate::workload::{Session, Shared, Stage};

/// A wrong row is soon deleted, or its table dropped, so the oracle must look often.
const STAGE_STATEMENTS: u64 = 1000;

/// A stage draws one. Schema changes abort writers, so rows race each other only where they are few.
const SCHEMA_CHANGE_SHARES: [f64; 5] = [0.0, 0.03, 0.1, 0.25, 0.5];

/// How much of a stage one session runs by itself, at its end, with every commit checked.
const ALONE_PERCENT: u64 = 12;
const ALONE_SCHEMA_CHANGE_SHARE: f64 = 0.35;

/// How many stages run with one member away.
const ABSENCE_SHARE: f64 = 0.15;

/// How often the members' logs are read while the sessions run.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

pub struct Round {
    pub seed: u64,
    /// Generated statements, not counting those that begin and end transactions.
    pub statements: u64,
    pub sessions: usize,
    pub modes: Modes,
}

pub struct Outcome {
    pub log: Log,
    pub verdict: Verdict,
}

impl Round {
    /// Runs the round on a target that has never been used. It ends at the first stage that fails.
    pub fn run(&self, target: &Target) -> Result<Outcome> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let mut grammar = Grammar::built_in();
        grammar.skew(&mut random);
        let catalog = Catalog::new(target.members[0].clone());
        let shared = Shared {
            target: target.clone(),
            modes: self.modes,
            grammar,
            catalog,
            log: Log::default(),
        };
        let verdict = block_on(self.run_stages(&shared, &mut random))?;
        Ok(Outcome { log: shared.log, verdict })
    }

    async fn run_stages(&self, shared: &Shared, random: &mut StdRng) -> Result<Verdict> {
        prepare(&shared.target).await?;
        let session = |number| Session::new(shared, number, random.random());
        let mut sessions: Vec<_> = (0..self.sessions).map(session).collect();
        let mut verdict = Verdict::default();
        for done in (0..self.statements).step_by(STAGE_STATEMENTS as usize) {
            let plan =
                StagePlan::draw(STAGE_STATEMENTS.min(self.statements - done), done == 0, random);
            let work = plan.run(shared, &mut sessions);
            judge(&shared.target, work, &shared.log, &mut verdict).await;
            if !verdict.findings.is_empty() {
                break;
            }
        }
        Ok(verdict)
    }
}

/// What the sessions do between two runs of the oracle.
struct StagePlan {
    together: Stage,
    alone: Stage,
    /// Picks the session that runs alone.
    soloist: usize,
    is_first: bool,
    has_absence: bool,
}

impl StagePlan {
    fn draw(statements: u64, is_first: bool, random: &mut StdRng) -> Self {
        let (alone, focus) = (statements * ALONE_PERCENT / 100, random.random());
        let stage = |statements: u64, schema_change_share| Stage {
            statements_left: (statements as i64).into(),
            schema_change_share,
            focus,
        };
        Self {
            together: stage(
                statements - alone,
                *SCHEMA_CHANGE_SHARES.choose(random).expect("it is not empty"),
            ),
            alone: stage(alone, ALONE_SCHEMA_CHANGE_SHARE),
            soloist: random.random::<u16>().into(),
            is_first,
            has_absence: random.random_bool(ABSENCE_SHARE),
        }
    }

    async fn run(&self, shared: &Shared, sessions: &mut [Session<'_>]) -> Result<()> {
        sessions[0].choose_locking().await?;
        if self.is_first {
            sessions[0].furnish(&self.together).await?;
        }
        // The last member, because the catalog is read through the first.
        let absent = shared.target.members.len() - 1;
        let has_absence = self.has_absence && shared.target.can_spare_a_member();
        let (idle, mut busy): (Vec<_>, Vec<_>) =
            sessions.iter_mut().partition(|each| has_absence && each.shares_member_with(absent));
        idle.into_iter().for_each(Session::disconnect);
        if has_absence {
            absence::inflict(&shared.target, absent, absence::KILL, &shared.log).await?;
        }
        try_join_all(busy.iter_mut().map(|each| each.work(&self.together))).await?;
        let soloist = self.soloist % busy.len();
        busy[soloist].work_alone(&self.alone).await?;
        if has_absence {
            absence::inflict(&shared.target, absent, absence::START, &shared.log).await?;
        }
        Ok(())
    }
}

/// Sends the statements of `recorded` to a target that has never been used, and judges it.
pub fn replay(target: &Target, recorded: &Log) -> Result<Outcome> {
    block_on(async {
        prepare(target).await?;
        let (log, mut verdict, entries) = (Log::default(), Verdict::default(), recorded.entries());
        judge(target, crate::replay::run(target, &entries, &log), &log, &mut verdict).await;
        Ok(Outcome { log, verdict })
    })
}

/// Judges a target as it is. Nothing may be writing.
pub fn inspect(target: &Target) -> Result<Verdict> {
    block_on(async {
        oracle::prepare(target).await?;
        let mut verdict = Verdict::default();
        judge(target, async { Ok(()) }, &Log::default(), &mut verdict).await;
        Ok(verdict)
    })
}

async fn prepare(target: &Target) -> Result<()> {
    oracle::prepare(target).await?;
    let owner = target.members[0]
        .session(OWNER, Mode::Default, "-c lock_timeout=0 -c statement_timeout=0")
        .await?;
    owner.rows(include_str!("setup.sql")).await.context("could not set up the database")?;
    for member in &target.members {
        // Waits until the member knows the new roles.
        member.inspector().await?.rows("SELECT").await?;
    }
    Ok(())
}

/// Runs `work` and then the oracle, and cuts both short if a member stops.
async fn judge(
    target: &Target,
    work: impl Future<Output = Result<()>>,
    log: &Log,
    verdict: &mut Verdict,
) {
    let checks = async {
        if let Err(error) = work.await {
            verdict.report(Kind::Stopped, format!("a session could not go on: {error:#}"));
        }
        oracle::check_database(target, verdict).await;
    };
    let stopped = async {
        while oracle::stopped_members(target).is_empty() {
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    };
    tokio::select! {
        () = checks => {}
        () = stopped => {}
    }
    verdict.findings.splice(..0, oracle::stopped_members(target));
    verdict.findings.extend(oracle::bad_answers(&log.entries()));
}

fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
