//! Runs pg_cron's jobs, in place of its launcher, which the extension keeps from starting.
//!
//! The scheduler and its jobs are clients of this member's gateway, so their writes are certified and
//! replicated like any others. The group has one scheduler: the member that holds an advisory lock.
//! A firing runs only after a transaction that claims it has committed. The log lets only one such
//! transaction commit, whatever any member believes about the lock or the time.

mod schedule;
mod session;
mod tables;
mod timetable;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use interlock_link::SCHEDULED_RUN_LOCK;
use jiff::Timestamp;
use tokio::task::{self, AbortHandle, JoinError, JoinSet};
use tokio::time::sleep;
use tokio_postgres::Error;
use tokio_postgres::error::SqlState;

use self::session::{JobSession, Outcome, RunError};
use self::tables::{Tables, Task};
use self::timetable::Timetable;
use crate::error::failed;
use crate::member::Member;
use crate::postgres::settings::is_preloaded;

/// The keys of the advisory lock that the scheduler holds. The first spells "cron".
const SCHEDULER_LOCK: &str = "1668444014, 1";

/// A scheduler whose statements have failed for this long cancels its runs, and makes way.
const FAILING_TIME_MAX: Duration = Duration::from_secs(30);

/// Stands by to be the group's scheduler, and is that whenever it can.
pub async fn keep_scheduling(member: &Member) -> Infallible {
    if !is_preloaded(&member.config, "pg_cron") {
        if let Ok(client) = member.postgres.connect().await
            && client.query_one(tables::IS_INSTALLED, &[]).await.is_ok()
        {
            tracing::warn!(
                "this member cannot run pg_cron's jobs: add it to shared_preload_libraries"
            );
        }
        return std::future::pending().await;
    }
    let mut last_complaint = String::new();
    loop {
        next_second().await;
        if member.takes_writes() {
            let Err(error) = stand_by(member).await;
            let error = failed("schedule jobs")(error).to_string();
            if error != last_complaint {
                tracing::warn!(%error, "pg_cron's scheduler on this member starts over");
                last_complaint = error;
            }
        }
    }
}

async fn stand_by(member: &Member) -> Result<Infallible, Error> {
    let tables = Tables::connect(member).await?;
    loop {
        if member.takes_writes()
            && tables.exist().await?
            && let Some(runs_max) = tables.try_take_over().await?
        {
            tracing::info!("this member now runs pg_cron's jobs");
            let scheduler = Scheduler {
                member,
                tables,
                timetable: Timetable::new(Timestamp::now().as_second()),
                runs_max,
                runs: HashMap::new(),
                sessions: JoinSet::new(),
            };
            return Err(scheduler.run().await);
        }
        next_second().await;
    }
}

async fn next_second() {
    let elapsed = Timestamp::now().subsec_millisecond().unsigned_abs();
    sleep(Duration::from_millis(1001 - u64::from(elapsed))).await;
}

/// The group's scheduler. Dropping it cancels its runs and releases its lock.
struct Scheduler<'a> {
    member: &'a Member,
    tables: Tables,
    timetable: Timetable,
    runs_max: usize,
    /// By job, so a job has one run at a time.
    runs: HashMap<i64, Run>,
    sessions: JoinSet<Outcome>,
}

/// A firing that has been claimed, until its outcome is recorded.
struct Run {
    id: i64,
    session: AbortHandle,
    outcome: Option<Outcome>,
}

impl Scheduler<'_> {
    /// Takes a step every second and whenever a run ends, and returns why it gave up.
    async fn run(mut self) -> Error {
        let mut worked_at = Instant::now();
        loop {
            match self.step().await {
                Ok(()) => worked_at = Instant::now(),
                Err(error)
                    if worked_at.elapsed() < FAILING_TIME_MAX && self.can_ride_out(&error) => {}
                Err(error) => return error,
            }
            tokio::select! {
                () = next_second() => {}
                Some(ended) = self.sessions.join_next_with_id() => self.note_end(ended),
            }
            while let Some(ended) = self.sessions.try_join_next_with_id() {
                self.note_end(ended);
            }
        }
    }

    /// Whether to stay the scheduler after an error. Runs should survive an election, or a moment of
    /// overload, but not `DROP EXTENSION`.
    fn can_ride_out(&self, error: &Error) -> bool {
        match error.code() {
            _ if self.tables.is_closed() => false,
            Some(&SqlState::T_R_SERIALIZATION_FAILURE) => true,
            Some(&SqlState::UNDEFINED_TABLE) => false,
            _ => !self.runs.is_empty(),
        }
    }

    fn note_end(&mut self, ended: Result<(task::Id, Outcome), JoinError>) {
        let (session, outcome) =
            ended.unwrap_or_else(|it| (it.id(), Err(RunError::new("job canceled"))));
        if let Some(run) = self.runs.values_mut().find(|run| run.session.id() == session) {
            run.outcome = Some(outcome);
        }
    }

    async fn step(&mut self) -> Result<(), Error> {
        self.record_outcomes().await?;
        let now = Timestamp::now().as_second();
        let (mut jobs, has_others) = self.tables.jobs().await?;
        if has_others || jobs.iter().any(|job| self.timetable.is_new(job, now)) {
            self.tables.enrol(self.timetable.enrolment(now)).await?;
            (jobs, _) = self.tables.jobs().await?;
        }
        // As in pg_cron, a job that is unscheduled or deactivated is canceled.
        let unwanted = self.runs.iter().filter(|(id, _)| jobs.iter().all(|job| job.id != **id));
        unwanted.for_each(|(_, run)| run.session.abort());

        let minutes = self.tables.local_times(&self.timetable.new_minutes(now)).await?;
        let mut postponed_roles = HashSet::new();
        for (job, time) in self.timetable.advance(now, &minutes, &jobs) {
            if self.runs.len() < self.runs_max && !self.runs.contains_key(&job) {
                self.fire(job, time, &mut postponed_roles).await?;
            }
        }
        Ok(())
    }

    async fn record_outcomes(&mut self) -> Result<(), Error> {
        while let Some((&job, run, outcome)) =
            self.runs.iter().find_map(|(job, run)| Some((job, run.id, run.outcome.as_ref()?)))
        {
            self.tables.record(run, outcome).await?;
            self.runs.remove(&job);
        }
        Ok(())
    }

    /// Claims a firing and starts its run, unless the member has no room for a session of its role.
    async fn fire(
        &mut self,
        job: i64,
        time: i64,
        postponed_roles: &mut HashSet<String>,
    ) -> Result<(), Error> {
        let task = self.tables.task(job).await?.filter(|it| !postponed_roles.contains(&it.role));
        let Some(task) = task else { return Ok(()) };
        // The session takes its lock first. If the claim then commits, this member was still the
        // scheduler at that point, so any successor will find the lock held or lost.
        let session = self.open_session(&task).await;
        if session.as_ref().is_err_and(RunError::is_temporary) {
            postponed_roles.insert(task.role);
            return Ok(());
        }
        let Some(id) = self.tables.claim(job, time, &task).await? else { return Ok(()) };
        let session = self.sessions.spawn(async move { session?.run(&task.command).await });
        self.runs.insert(job, Run { id, session, outcome: None });
        Ok(())
    }

    async fn open_session(&self, task: &Task) -> Result<JobSession, RunError> {
        if let Some(refusal) = &task.refusal {
            return Err(RunError::new(refusal));
        }
        let mut session =
            JobSession::open(&self.member.gateway, &task.role, &task.database).await?;
        if task.database == self.member.config.database {
            // If the group gives up on this member, the lock is lost and the run can commit nothing
            // more, so it cannot overlap those of the next scheduler.
            let [high, low] = SCHEDULED_RUN_LOCK;
            session
                .run(&format!("SELECT pg_catalog.pg_advisory_lock_shared({high}, {low})"))
                .await?;
        }
        Ok(session)
    }
}
