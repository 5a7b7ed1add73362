//! One open PostgreSQL transaction of a job's worker, and how it deals with other backends' locks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_changes::schema::Schema;
use interlock_changes::{Change, Summary};
use interlock_link::{Fragment, Report};
use interlock_writeset::{JobSpec, Position, codec};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::BatchRecord;
use super::blockers::{LockWait, Precedence, Registration};
use super::schedule::Batch;
use super::worker::WorkerContext;
use crate::command::Command;
use crate::jobs::{JobCommand, Source, Vote};
use crate::locks::WorkerEdge;
use crate::postgres::{Connection, Event, SqlError};
use crate::{Failure, end_backend};

/// A worker is first checked for a lock wait after the shorter time. The pause then doubles.
const POLL_MIN: Duration = Duration::from_millis(5);
const POLL_MAX: Duration = Duration::from_millis(100);

/// A wait for a reader is logged as a vote once it has lasted this long.
const READER_PATIENCE: Duration = Duration::from_millis(500);

/// Idle backends kept for the next jobs, which spares a migration a new one for each statement.
const SPARES_MAX: usize = 2;

#[derive(Default)]
pub struct Spares(Mutex<Vec<Connection>>);

impl Spares {
    fn keep(&self, idle: Option<Connection>) {
        let mut spares = self.0.lock();
        if spares.len() < SPARES_MAX {
            spares.extend(idle);
        }
    }
}

/// Why a session ended early. Its transaction is then rolled back.
pub enum Interruption {
    Error(SqlError),
    /// Something with precedence needed one of its locks.
    GaveWay,
    /// It could not begin.
    NoBackend(Failure),
    Failure(Failure),
}

impl From<Failure> for Interruption {
    fn from(failure: Failure) -> Self {
        Self::Failure(failure)
    }
}

/// A worker's backend, with its transaction open. Dropping it terminates the backend, which no
/// function in a job can catch.
struct WorkerBackend {
    /// Gone once the backend is idle again, or has ended.
    connection: Option<Connection>,
    registration: Registration,
}

impl WorkerBackend {
    /// Begins a transaction, with the precedence of a job that was prepared at this position.
    pub async fn begin(context: &WorkerContext, prepared_at: Position) -> Result<Self, Failure> {
        // Unlike an applier, a worker may wait for readers, and so must look for deadlocks.
        let begin = "BEGIN; SET LOCAL deadlock_timeout = '1s'";
        let connection = loop {
            let spare = context.spares.0.lock().pop();
            let Some(mut spare) = spare else {
                let mut fresh = Connection::open(&context.shared.config).await?;
                fresh.run(begin).await?;
                break fresh;
            };
            // An operator may have terminated it meanwhile.
            if spare.run(begin).await.is_ok() {
                break spare;
            }
        };
        let registration = context.blockers.register(connection.pid(), prepared_at);
        Ok(Self { connection: Some(connection), registration })
    }

    /// Waits until the idle transaction must give way, or its backend has ended.
    pub async fn lost(&mut self) {
        let connection = self.connection.as_mut().expect("the transaction is open");
        tokio::select! {
            () = self.registration.must_give_way() => {}
            _ = connection.next() => self.connection = None,
        }
    }

    pub fn connection(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("the transaction is open")
    }
}

impl Drop for WorkerBackend {
    fn drop(&mut self) {
        if let Some(connection) = &self.connection {
            end_backend(connection.pid());
        }
    }
}

pub struct JobSession {
    context: Arc<WorkerContext>,
    source: Source,
    turn: watch::Receiver<Option<Batch>>,
    backend: WorkerBackend,
    /// What it has changed so far, for its batch's record.
    summary: Summary,
    has_changed_schema: bool,
    /// It has done so by SQL, whose effect may depend on the release of PostgreSQL.
    pub has_run_statement: bool,
    /// It tells the group when it waits for a reader.
    pub votes: bool,
    /// Its place in the group's graph of waits.
    _edge: Option<WorkerEdge>,
}

impl JobSession {
    pub async fn begin(
        context: Arc<WorkerContext>,
        source: Source,
        turn: watch::Receiver<Option<Batch>>,
        &JobSpec { lock_timeout_ms, running, .. }: &JobSpec,
    ) -> Result<Self, Failure> {
        let mut backend = WorkerBackend::begin(&context, source.prepared_at).await?;
        if lock_timeout_ms > 0 {
            backend
                .connection()
                .run(&format!("SET LOCAL lock_timeout = {lock_timeout_ms}"))
                .await?;
        }
        let pid = backend.connection().pid();
        let _edge = running.map(|key| context.shared.locks.add_worker(key, pid));
        Ok(Self {
            context,
            source,
            turn,
            backend,
            summary: Summary::default(),
            has_changed_schema: false,
            has_run_statement: false,
            votes: false,
            _edge,
        })
    }

    pub fn pid(&mut self) -> i32 {
        self.backend.connection().pid()
    }

    pub async fn replay(&mut self, fragment: &Fragment<'_>) -> Result<(), Interruption> {
        for change in Change::read_all(fragment.changes.0).flatten() {
            self.has_changed_schema |= matches!(change, Change::Schema(_));
            self.has_run_statement |= matches!(change, Change::Schema(Schema::Statement(_)));
        }
        if self.context.shared.config.records_batches {
            self.summary.add(fragment.changes.0);
        }
        self.backend
            .connection()
            .call("SELECT interlock.replay($1)", &codec::encode(fragment))
            .await?;
        self.finish_statement().await
    }

    /// Stores the batch's position and commits.
    pub async fn commit(&mut self, batch: &Batch) -> Result<(), Interruption> {
        self.backend.connection().run("SET LOCAL lock_timeout = 0").await?;
        let Batch { after, upto, digest, .. } = *batch;
        let record = batch.record.clone().map(|it| it.summarized_as(&self.summary.to_string()));
        let record = &BatchRecord::encode(record.as_ref());
        let message = interlock_link::Batch { after, upto, digest, record, ..Default::default() };
        self.backend
            .connection()
            .call("SELECT interlock.apply($1)", &codec::encode(&message))
            .await?;
        self.finish_statement().await?;
        if self.has_changed_schema {
            self.context.shared.recent_commits.record_schema_change(upto);
        }
        // From here on it must not give way, since its commit may have happened.
        self.backend.connection().send_query("COMMIT").await?;
        loop {
            match self.backend.connection().next().await? {
                Event::Report(bytes) if matches!(codec::decode(&bytes), Ok(Report::Committed)) => {
                    break;
                }
                Event::Error(error) => return Err(Interruption::Error(error)),
                Event::Ready => {
                    self.context.spares.keep(self.backend.connection.take());
                    return Ok(());
                }
                Event::Report(_) | Event::Value(_) => {}
            }
        }
        // Deleting a large index or table takes seconds, and the next batch need not wait for that.
        let mut connection = self.backend.connection.take().expect("the transaction was open");
        let context = self.context.clone();
        tokio::spawn(async move {
            if matches!(connection.next().await, Ok(Event::Ready)) {
                context.spares.keep(Some(connection));
            }
        });
        Ok(())
    }

    /// Waits until the idle transaction must give way, or its backend has ended.
    pub async fn lost(&mut self) {
        self.backend.lost().await;
    }

    /// Waits for the end of the running statement, and clears its way meanwhile.
    async fn finish_statement(&mut self) -> Result<(), Interruption> {
        let (mut lock_wait, mut wait, mut pause) = (LockWait::default(), ReaderWait::No, POLL_MIN);
        let mut failed = None;
        loop {
            let precedence = self.precedence();
            let connection = self.backend.connection.as_mut().expect("the transaction is open");
            let (pid, blockers) = (connection.pid(), &self.context.blockers);
            let event = tokio::select! {
                biased;
                () = self.backend.registration.must_give_way() => return Err(Interruption::GaveWay),
                event = connection.next() => event,
                () = tokio::time::sleep(pause) => {
                    let has_readers = blockers.clear_way(pid, precedence, &mut lock_wait).await?;
                    if let Some(vote) = wait.update(has_readers && self.votes, Instant::now()) {
                        let vote = Command::Job(self.source.job, JobCommand::Vote(vote));
                        self.context.shared.announce(vote);
                    }
                    pause = POLL_MAX.min(2 * pause);
                    continue;
                }
            };
            match event.inspect_err(|_| self.backend.connection = None)? {
                Event::Ready => return failed.map_or(Ok(()), |it| Err(Interruption::Error(it))),
                Event::Error(error) => failed = Some(error),
                Event::Report(bytes) => {
                    if let Ok(Report::Blocked { pid, seen_at_nanos, table }) = codec::decode(&bytes)
                    {
                        self.context.blockers.preempt(pid, precedence, seen_at_nanos, table);
                        pause = POLL_MIN;
                    }
                }
                Event::Value(_) => {}
            }
        }
    }

    /// A trial whose job has committed meanwhile goes before everything, like an applier.
    fn precedence(&self) -> Precedence {
        let is_due = self.turn.borrow().is_some();
        let precedence =
            if is_due { Precedence::Commit } else { Precedence::Trial(self.source.prepared_at) };
        self.backend.registration.set(precedence);
        precedence
    }
}

#[derive(Clone, Copy)]
enum ReaderWait {
    No,
    Since(Instant),
    Voted,
}

impl ReaderWait {
    /// Returns the vote to log, if what the group knows has become wrong.
    fn update(&mut self, has_readers: bool, now: Instant) -> Option<Vote> {
        let (next, vote) = match (*self, has_readers) {
            (Self::Voted, false) => (Self::No, Some(Vote::Working)),
            (_, false) => (Self::No, None),
            (Self::No, true) => (Self::Since(now), None),
            (Self::Since(since), true) if now - since >= READER_PATIENCE => {
                (Self::Voted, Some(Vote::WaitingForLock))
            }
            (same, true) => (same, None),
        };
        *self = next;
        vote
    }
}
