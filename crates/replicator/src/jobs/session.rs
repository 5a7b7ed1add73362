//! One open PostgreSQL transaction of a job's worker, and how it deals with other backends' locks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_changes::Summary;
use interlock_link::{Fragment, Report};
use interlock_locks::LocalWait;
use interlock_writeset::{JobSpec, Key, Position, codec};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::worker::WorkerContext;
use super::{JobCommand, JobSource, Vote};
use crate::Failure;
use crate::apply::{
    BatchRecord, KnownBlockers, Precedence, ScheduledBatch, WorkerRegistration, end_backend,
};
use crate::command::LogCommand;
use crate::locks::WaitEdge;
use crate::postgres::{BackendEvent, SqlError, SystemConnection};
use crate::state::ReplicatorState;

/// A worker is first checked for a lock wait after the shorter time. The pause then doubles.
const POLL_MIN: Duration = Duration::from_millis(5);
const POLL_MAX: Duration = Duration::from_millis(100);

/// A wait for a reader is logged as a vote once it has lasted this long.
const READER_PATIENCE: Duration = Duration::from_millis(500);

/// Idle backends kept for the next jobs, which spares a migration a new one for each statement.
const IDLE_CONNECTIONS_MAX: usize = 2;

/// Connections of workers that have finished, which are kept for the next jobs.
#[derive(Default)]
pub struct IdleConnections(Mutex<Vec<SystemConnection>>);

impl IdleConnections {
    fn keep(&self, idle: Option<SystemConnection>) {
        let mut idle_connections = self.0.lock();
        if idle_connections.len() < IDLE_CONNECTIONS_MAX {
            idle_connections.extend(idle);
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
pub struct WorkerBackend {
    /// Gone once the backend is idle again, or has ended.
    connection: Option<SystemConnection>,
    registration: WorkerRegistration,
    /// Its place in the group's graph of waits.
    edge: Option<WaitEdge>,
    /// A statement from [`send`](Self::send) has not ended.
    is_busy: bool,
}

impl WorkerBackend {
    /// Begins a transaction, with the precedence of a job that was prepared at this position.
    pub async fn begin(context: &WorkerContext, prepared_at: Position) -> Result<Self, Failure> {
        // Unlike an applier, a worker may wait for readers, and so must look for deadlocks. The
        // pages that it evicts go to the disk as it works, or the next checkpoint would send them at once.
        let begin =
            "BEGIN; SET LOCAL deadlock_timeout = '1s'; SET LOCAL backend_flush_after = '256kB'";
        let connection = loop {
            let spare = context.idle_connections.0.lock().pop();
            let Some(mut spare) = spare else {
                let mut fresh = SystemConnection::open(&context.shared.config).await?;
                fresh.run(begin).await?;
                break fresh;
            };
            // An operator may have terminated it meanwhile.
            if spare.run(begin).await.is_ok() {
                break spare;
            }
        };
        let registration = context.blockers.register(connection.pid(), prepared_at);
        Ok(Self { connection: Some(connection), registration, edge: None, is_busy: false })
    }

    /// Tells the search for deadlocks that this is a worker of the transaction that holds `key` as `Running`.
    pub fn work_for(&mut self, shared: &ReplicatorState, key: Key) {
        let worker = self.connection().pid();
        self.edge = Some(shared.locks.add_edge(LocalWait::Worker { key, worker, is_gate: false }));
    }

    /// Like [`work_for`](Self::work_for), for a gate. Its waiters may be let past it to break a cycle.
    pub fn be_gate_for(&mut self, shared: &ReplicatorState, key: Key) {
        let worker = self.connection().pid();
        self.edge = Some(shared.locks.add_edge(LocalWait::Worker { key, worker, is_gate: true }));
    }

    /// Sends off a statement, whose events [`next`](Self::next) gives.
    pub async fn send(&mut self, query: &str, argument: &[u8]) -> Result<(), Failure> {
        self.is_busy = true;
        self.connection().call(query, argument).await
    }

    /// Waits for the backend's next event.
    pub async fn next(&mut self) -> Result<BackendEvent, Failure> {
        let event = self.connection().next().await.inspect_err(|_| self.connection = None)?;
        if matches!(event, BackendEvent::Ready) {
            self.is_busy = false;
        }
        Ok(event)
    }

    /// Runs a statement, and says whether it succeeded.
    pub async fn call(&mut self, query: &str, argument: &[u8]) -> Result<bool, Failure> {
        self.send(query, argument).await?;
        while self.is_busy {
            if let BackendEvent::Error(_) = self.next().await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether its transaction is open, and runs no statement.
    pub fn is_idle(&self) -> bool {
        self.connection.is_some() && !self.is_busy
    }

    /// Waits until the idle transaction must give way, or its backend has ended.
    pub async fn lost(&mut self) {
        let connection = self.connection.as_mut().expect("the transaction is open");
        tokio::select! {
            () = self.registration.must_give_way() => {}
            _ = connection.next() => self.connection = None,
        }
    }

    /// Its connection. The transaction must still be open.
    pub fn connection(&mut self) -> &mut SystemConnection {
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

/// The open transaction in which a worker replays one job.
pub struct JobSession {
    context: Arc<WorkerContext>,
    source: JobSource,
    commit_batch: watch::Receiver<Option<ScheduledBatch>>,
    backend: WorkerBackend,
    /// What it has replayed, if this member records its batches.
    summary: Summary,
}

impl JobSession {
    /// Takes over the job's early worker, or else begins a transaction in another backend.
    pub async fn begin(
        context: Arc<WorkerContext>,
        source: JobSource,
        commit_batch: watch::Receiver<Option<ScheduledBatch>>,
        &JobSpec { lock_timeout_ms, running, .. }: &JobSpec,
    ) -> Result<Self, Failure> {
        let mut backend = match context.shared.early_workers.claim(&source.write_set).await {
            Some(backend) => backend,
            None => WorkerBackend::begin(&context, source.prepared_at).await?,
        };
        backend.registration.set(Precedence::Trial(source.prepared_at));
        if lock_timeout_ms > 0 {
            backend
                .connection()
                .run(&format!("SET LOCAL lock_timeout = {lock_timeout_ms}"))
                .await?;
        }
        match running {
            Some(key) => backend.work_for(&context.shared, key),
            None => backend.edge = None,
        }
        Ok(Self { context, source, commit_batch, backend, summary: Summary::default() })
    }

    pub fn pid(&mut self) -> i32 {
        self.backend.connection().pid()
    }

    /// Applies some of the job's changes.
    pub async fn replay(&mut self, fragment: &Fragment<'_>) -> Result<(), Interruption> {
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
    pub async fn commit(&mut self, batch: &ScheduledBatch) -> Result<(), Interruption> {
        self.backend.connection().run("SET LOCAL lock_timeout = 0").await?;
        let (after, upto) = (batch.after, batch.upto);
        let record = batch.record.clone().map(|it| it.summarized_as(&self.summary.to_string()));
        let record = &BatchRecord::encode(record.as_ref());
        let message = interlock_link::Batch { after, upto, record, ..Default::default() };
        self.backend
            .connection()
            .call("SELECT interlock.apply($1)", &codec::encode(&message))
            .await?;
        self.finish_statement().await?;
        // From here on it must not give way, since its commit may have happened.
        self.backend.connection().send_query("COMMIT").await?;
        loop {
            match self.backend.connection().next().await? {
                BackendEvent::Report(bytes)
                    if matches!(codec::decode(&bytes), Ok(Report::Committed)) =>
                {
                    break;
                }
                BackendEvent::Error(error) => return Err(Interruption::Error(error)),
                BackendEvent::Ready => {
                    self.context.idle_connections.keep(self.backend.connection.take());
                    return Ok(());
                }
                BackendEvent::Report(_) | BackendEvent::Value(_) => {}
            }
        }
        // Deleting a large index or table takes seconds, and the next batch need not wait for that.
        let mut connection = self.backend.connection.take().expect("the transaction was open");
        let context = self.context.clone();
        tokio::spawn(async move {
            if matches!(connection.next().await, Ok(BackendEvent::Ready)) {
                context.idle_connections.keep(Some(connection));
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
        let mut known = KnownBlockers::default();
        let mut wait = ReaderWait::No;
        let mut pause = POLL_MIN;
        let mut failed = None;
        loop {
            let precedence = self.precedence();
            let connection = self.backend.connection.as_mut().expect("the transaction is open");
            let pid = connection.pid();
            let blockers = &self.context.blockers;
            let event = tokio::select! {
                biased;
                () = self.backend.registration.must_give_way() => return Err(Interruption::GaveWay),
                event = connection.next() => event,
                () = tokio::time::sleep(pause) => {
                    let has_readers = blockers.remove_blockers(pid, precedence, &mut known).await?;
                    if let Some(vote) = wait.update(has_readers, Instant::now()) {
                        let vote = LogCommand::Job(self.source.job, JobCommand::Vote(vote));
                        self.context.shared.propose_unanswered(vote);
                    }
                    pause = POLL_MAX.min(2 * pause);
                    continue;
                }
            };
            match event.inspect_err(|_| self.backend.connection = None)? {
                BackendEvent::Ready => {
                    return failed.map_or(Ok(()), |it| Err(Interruption::Error(it)));
                }
                BackendEvent::Error(error) => failed = Some(error),
                BackendEvent::Report(bytes) => {
                    if let Ok(Report::Blocked { pid, seen_at_nanos, table }) = codec::decode(&bytes)
                    {
                        self.context.blockers.preempt(pid, precedence, seen_at_nanos, table);
                        pause = POLL_MIN;
                    }
                }
                BackendEvent::Value(_) => {}
            }
        }
    }

    /// A trial whose job has committed meanwhile goes before everything, like an applier.
    fn precedence(&self) -> Precedence {
        let is_due = self.commit_batch.borrow().is_some();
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
