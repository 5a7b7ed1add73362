//! The backend that runs one job on this member: it tries the job, votes, and commits it in turn.
//!
//! There is one path for every case. A member that reaches a job's commit without having tried it,
//! or after losing its trial, does the work there and then.

use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_link::{Attempt, Changes, Fragment};
use interlock_writeset::{JobId, JobSpec};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::applier::Retries;
use super::blockers::Blockers;
use super::job_session::{Interruption, JobSession, Spares};
use super::schedule::Batch;
use crate::Failure;
use crate::command::Command;
use crate::jobs::{Job, JobCommand, JobError, Pieces, Source, Vote, free_bytes};
use crate::postgres::SqlError;
use crate::state::Shared;

/// A trial that took less than this is cheap to repeat, after an error that may pass.
const BRIEF: Duration = Duration::from_millis(100);

/// Tries at a trial that fails at once, or keeps having to give way, before the job is aborted.
const TRIALS_MAX: u32 = 4;
/// Tries at getting a backend, which take four seconds in all.
const CONNECTS_MAX: u32 = 20;
const RETRY_STEP: Duration = Duration::from_millis(20);

const WAITERS_PERIOD: Duration = Duration::from_millis(100);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);

/// How often a member says that it is still at a job whose turn has come. One with a finished trial is done sooner.
const OVERDUE_PERIOD: Duration = Duration::from_millis(300);

/// What all workers of a member share.
pub struct WorkerContext {
    pub shared: Arc<Shared>,
    pub blockers: Arc<Blockers>,
    pub spares: Spares,
}

/// A trial is refused with less room than this.
const HEAD_START_RESERVE_BYTES: u64 = 96 << 20;

/// Allows for a job's rows, indexes and WAL, twice over.
const HEAD_START_ROOM_FACTOR: u64 = 32;

/// The workers of the jobs that this member has tried, or is trying.
pub struct Workers {
    context: Arc<WorkerContext>,
    running: FxHashMap<JobId, Worker>,
    has_withdrawn_old_votes: bool,
}

impl Workers {
    pub fn new(shared: Arc<Shared>, blockers: Arc<Blockers>) -> Self {
        let context = Arc::new(WorkerContext { shared, blockers, spares: Spares::default() });
        Self { context, running: FxHashMap::default(), has_withdrawn_old_votes: false }
    }

    /// The trials of an earlier life went with its PostgreSQL. If their votes stood, a job could
    /// commit that a majority has yet to do, while all writes wait. It acts once, before any trial.
    pub fn withdraw_old_votes(&mut self, open: &[Job]) {
        if std::mem::replace(&mut self.has_withdrawn_old_votes, true) {
            return;
        }
        let shared = &self.context.shared;
        for job in
            open.iter().filter(|it| it.votes.get(&shared.config.member) == Some(&Vote::Ready))
        {
            shared.announce(Command::Job(job.id(), JobCommand::Vote(Vote::Working)));
        }
    }

    /// Starts to try a job, unless that has been done. Everything before it must be applied.
    pub fn start_trial(&mut self, job: &Job) {
        if self.running.get(&job.id()).is_none_or(|it| !it.votes) {
            let spec = Some(job.spec.clone());
            let worker = Worker::start(self.context.clone(), job.source.clone(), spec);
            self.running.insert(job.id(), worker);
        }
    }

    /// The same without a vote, for a job that the others have tried. One that is lost leaves its rows behind,
    /// and is written again at its commit, so the disk must have ample room for all that are running.
    pub fn give_head_start(&mut self, source: &Source) {
        if self.running.contains_key(&source.job) {
            return;
        }
        let bytes = source.bytes() + self.running.values().map(|it| it.bytes).sum::<u64>();
        let needed = HEAD_START_RESERVE_BYTES + bytes * HEAD_START_ROOM_FACTOR;
        if free_bytes(&self.context.shared.config.socket_dir).is_none_or(|free| free >= needed) {
            let worker = Worker::start(self.context.clone(), source.clone(), None);
            self.running.insert(source.job, worker);
        }
    }

    pub fn context(&self) -> Arc<WorkerContext> {
        self.context.clone()
    }

    pub fn roll_back(&mut self, job: JobId) {
        self.running.remove(&job);
    }

    /// Commits a job as this batch, after doing whatever is left of it.
    pub fn commit(
        &mut self,
        source: Source,
        batch: Batch,
    ) -> impl Future<Output = Result<(), Failure>> + use<> {
        let started = self.running.remove(&source.job);
        let mut worker =
            started.unwrap_or_else(|| Worker::start(self.context.clone(), source, None));
        worker.turn.send_replace(Some(batch));
        let shared = self.context.shared.clone();
        async move {
            loop {
                match tokio::time::timeout(OVERDUE_PERIOD, worker.end()).await {
                    Ok(ended) => return ended,
                    Err(_) => shared.slow_appliers.lock().job_overdue_at = Some(shared.now()),
                }
            }
        }
    }
}

/// Dropping it rolls the job back here.
struct Worker {
    turn: watch::Sender<Option<Batch>>,
    task: JoinHandle<Result<(), Failure>>,
    votes: bool,
    /// The size of its job in the log.
    bytes: u64,
}

impl Worker {
    /// It votes if it has a `spec`.
    fn start(context: Arc<WorkerContext>, source: Source, spec: Option<JobSpec>) -> Self {
        let (turn, ordered) = watch::channel(None);
        let (votes, spec, bytes) = (spec.is_some(), spec.unwrap_or_default(), source.bytes());
        let run =
            Run { context, source, spec, votes, turn: ordered, allows_earlier_release: false };
        Self { turn, task: tokio::spawn(run.work()), votes, bytes }
    }

    async fn end(&mut self) -> Result<(), Failure> {
        (&mut self.task).await.expect("a worker panicked")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Run {
    context: Arc<WorkerContext>,
    source: Source,
    spec: JobSpec,
    /// Otherwise it works off a backlog: it logs nothing, and is not paced.
    votes: bool,
    /// Set once the job has committed in the log, and all before it is applied.
    turn: watch::Receiver<Option<Batch>>,
    /// No other member has applied the job, so this one cannot differ from any by doing it on a later release of PostgreSQL.
    allows_earlier_release: bool,
}

impl Run {
    async fn work(mut self) -> Result<(), Failure> {
        if self.source.is_shed() {
            return Err(Failure::Log(format!("it had no room to keep job {}", self.source.job)));
        }
        let mut tried = if self.votes { self.try_and_vote().await } else { self.try_ahead().await };
        let batch = self.await_turn().await;
        let (mut retries, mut attempt) = (Retries::default(), Attempt::Decided);
        loop {
            let committed = async {
                let mut session = match tried.take() {
                    Some(session) => session,
                    None => self.replay(attempt).await?,
                };
                session.commit(&batch).await
            };
            match committed.await {
                Ok(()) => return Ok(()),
                Err(Interruption::GaveWay) => {}
                Err(Interruption::Error(error))
                    if error.is_of_earlier_release() && !self.allows_earlier_release =>
                {
                    if (self.context.shared.hooks.is_kept_elsewhere)(batch.upto).await {
                        return Err(Failure::EarlierRelease(error.text));
                    }
                    self.allows_earlier_release = true;
                }
                Err(Interruption::Error(error)) => {
                    retries.after(&batch, &error, &self.context.blockers).await?;
                    attempt = Attempt::Retry;
                }
                Err(Interruption::NoBackend(failure) | Interruption::Failure(failure)) => {
                    return Err(failure);
                }
            }
        }
    }

    /// Tries the job once. After any trouble it is done at its commit, which knows what to make of that.
    async fn try_ahead(&mut self) -> Option<JobSession> {
        if self.turn.borrow().is_some() {
            return None;
        }
        let mut session = self.replay(Attempt::Trial).await.ok()?;
        tokio::select! {
            biased;
            _ = self.await_turn() => Some(session),
            () = session.lost() => None,
        }
    }

    /// Returns the finished trial, if it is still there when the job's turn comes.
    async fn try_and_vote(&mut self) -> Option<JobSession> {
        for trial in 1.. {
            if self.turn.borrow().is_some() {
                break;
            }
            let began = Instant::now();
            let replayed = tokio::select! {
                biased;
                () = self.is_without_room() => break,
                replayed = self.replay(Attempt::Trial) => replayed,
            };
            let is_brief = began.elapsed() < BRIEF;
            let updated = (self.context.shared.hooks.updated_recipient)();
            let error = match replayed {
                // That member would have to throw its copy away.
                Ok(session)
                    if session.has_run_statement
                        && let Some(member) = updated =>
                {
                    let message = format!(
                        "could not change the schema while member {member} runs a later release of \
                         PostgreSQL; finish the update on all members first"
                    );
                    Some(JobError::new("55000", &message, None))
                }
                Ok(mut session) => {
                    self.propose(JobCommand::Vote(Vote::Ready));
                    tokio::select! {
                        biased;
                        _ = self.await_turn() => return Some(session),
                        () = session.lost() => {}
                    }
                    // Whatever needed its lock may have changed what the vote vouched for.
                    self.propose(JobCommand::Vote(Vote::Working));
                    (trial >= TRIALS_MAX).then(|| self.explain(Interruption::GaveWay))
                }
                // The others may have room.
                Err(Interruption::Error(error)) if error.has_filled_disk() && !self.is_origin() => {
                    tracing::warn!("job {} does not fit here: {error}", self.source.job);
                    self.propose(JobCommand::Vote(Vote::NoRoom));
                    break;
                }
                Err(Interruption::GaveWay) if trial < TRIALS_MAX => None,
                // If PostgreSQL is down, this member is about to leave service, and so has no vote.
                Err(Interruption::NoBackend(_)) if trial < CONNECTS_MAX => None,
                // A signal to one backend says nothing about the job, whenever it comes.
                Err(Interruption::Error(error)) if trial < TRIALS_MAX && error.is_canceled() => {
                    None
                }
                // An index build, for one, may meet a row that was deleted only a moment ago.
                Err(Interruption::Error(error))
                    if trial < TRIALS_MAX && is_brief && !error.is_timeout() =>
                {
                    None
                }
                Err(interruption) => Some(self.explain(interruption)),
            };
            if let Some(error) = error {
                tracing::info!("job {} failed here: {error} ({})", self.source.job, error.sqlstate);
                self.propose(JobCommand::Abort(error));
                break;
            }
            tokio::time::sleep(RETRY_STEP * trial).await;
        }
        None
    }

    /// Waits until the log says that this member has no room for the job. A trial would only take more.
    async fn is_without_room(&self) {
        let shared = &self.context.shared;
        let says_so = |job: &Job| {
            job.id() == self.source.job
                && job.votes.get(&shared.config.member) == Some(&Vote::NoRoom)
        };
        let _ = shared.jobs.subscribe().wait_for(|jobs| jobs.iter().any(says_so)).await;
    }

    fn is_origin(&self) -> bool {
        let shared = &self.context.shared;
        let is_ours = |job: &Job| job.id() == self.source.job && job.origin == shared.config.member;
        shared.jobs.borrow().iter().any(is_ours)
    }

    async fn await_turn(&mut self) -> Batch {
        let turn = self.turn.wait_for(Option::is_some).await.map(|turn| turn.clone());
        // Otherwise the worker was dropped, and this task is about to be.
        let Ok(Some(batch)) = turn else { return std::future::pending().await };
        batch
    }

    /// Runs the job's changes in a transaction that stays open.
    async fn replay(&self, attempt: Attempt) -> Result<JobSession, Interruption> {
        // Once the job has committed, its worker waits for nobody.
        let spec = if attempt == Attempt::Trial { &self.spec } else { &JobSpec::default() };
        let (context, turn) = (self.context.clone(), self.turn.clone());
        let begun = JobSession::begin(context, self.source.clone(), turn, spec).await;
        let mut session = begun.map_err(Interruption::NoBackend)?;
        session.votes = self.votes;
        let pid = session.pid();
        tokio::select! {
            biased;
            replayed = self.replay_pieces(&mut session, attempt) => replayed.map(|()| session),
            failure = self.look_for_waiters(pid) => Err(failure.into()),
        }
    }

    async fn replay_pieces(
        &self,
        session: &mut JobSession,
        attempt: Attempt,
    ) -> Result<(), Interruption> {
        let mut pieces = Pieces::of(&self.context.shared.peer, &self.source);
        let mut reported_at = Instant::now();
        loop {
            let piece = tokio::select! {
                biased;
                () = session.lost() => return Err(Interruption::GaveWay),
                piece = pieces.next() => piece?,
            };
            let Some(changes) = piece else { return Ok(()) };
            let (began, pid) = (Instant::now(), session.pid());
            let fragment = Fragment {
                changes: Changes(&changes),
                attempt,
                allows_earlier_release: self.allows_earlier_release,
            };
            tokio::select! {
                biased;
                replayed = session.replay(&fragment) => replayed?,
                never = self.slow_down(pid) => match never {},
            }
            if pieces.percent_read().is_some() {
                tokio::select! {
                    biased;
                    () = session.lost() => return Err(Interruption::GaveWay),
                    () = self.until_due(self.context.shared.pacing.pause(began)) => {}
                }
            }
            if let Some(percent) = pieces.percent_read()
                && attempt == Attempt::Trial
                && self.votes
                && reported_at.elapsed() >= PROGRESS_PERIOD
            {
                reported_at = Instant::now();
                self.propose(JobCommand::Progress(percent));
            }
        }
    }

    /// A job that keeps clients waiting must not be slowed down.
    async fn look_for_waiters(&self, pid: i32) -> Failure {
        loop {
            tokio::time::sleep(WAITERS_PERIOD).await;
            match self.context.blockers.is_waited_for(pid).await {
                Ok(true) => self.context.shared.pacing.note_waiter(3 * WAITERS_PERIOD),
                Ok(false) => {}
                Err(failure) => return failure,
            }
        }
    }

    /// Lets a long statement yield to other commits.
    async fn slow_down(&self, pid: i32) -> Infallible {
        self.until_due(async { match self.context.shared.pacing.slow_down(pid).await {} }).await;
        std::future::pending().await
    }

    /// Yields only until the job's turn comes. From then on, all other commits wait for it.
    async fn until_due(&self, yielding: impl Future<Output = ()>) {
        if !self.votes {
            return;
        }
        let mut turn = self.turn.clone();
        tokio::select! {
            biased;
            _ = turn.wait_for(Option::is_some) => {}
            () = yielding => {}
        }
    }

    fn explain(&self, interruption: Interruption) -> JobError {
        let member = self.context.shared.config.member;
        let place = format!("It failed on member {member}, and was rolled back on all members.");
        let member_failed = |failure: &dyn Display| {
            let message = "transaction was rolled back because a member failed while trying it";
            JobError::new("40001", message, Some(&format!("Member {member} reports: {failure}.")))
        };
        match interruption {
            // Nothing is wrong with the transaction, or with the server that its client knows.
            Interruption::Error(error) if error.is_of_the_disk() && !self.is_origin() => {
                member_failed(&error.text)
            }
            Interruption::Error(SqlError { code, text, detail, .. }) => {
                let detail = detail.map_or(place.clone(), |detail| format!("{detail}\n{place}"));
                JobError::new(&code, &text, Some(&detail))
            }
            Interruption::GaveWay => {
                let message = "could not serialize access due to commits that need its locks";
                JobError::new("40001", message, Some(&place))
            }
            Interruption::Failure(failure @ Failure::OutOfMemory(_)) => JobError::new(
                "53200",
                "out of memory",
                Some(&format!("Member {member} reports: {failure}.")),
            ),
            // The job may have caused it, and would then do the same to every member at every start.
            Interruption::NoBackend(failure) | Interruption::Failure(failure) => {
                member_failed(&failure)
            }
        }
    }

    fn propose(&self, command: JobCommand) {
        self.context.shared.announce(Command::Job(self.source.job, command));
    }
}
