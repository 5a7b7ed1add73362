//! A job as its origin sees it: from the client's write set to the end of the vote.

use std::pin::{Pin, pin};
use std::time::Duration;

use interlock_locks::LocalWait;
use interlock_writeset::{JobId, Position, Reserver, Verdict, WriteSet, codec};
use tokio::sync::oneshot;

use super::spool::SpoolReader;
use super::upload::JobUpload;
use super::vacuum::vacuum_dead_rows;
use super::{JobCommand, JobError, Prepare};
use crate::CommitError;
use crate::command::{CommandReply, LogCommand};
use crate::history::{self, EscalatedClaims};
use crate::in_flight::next_command_id;
use crate::locks::WaitEdge;
use crate::state::ReplicatorState;

/// How often in a row a job may be told that its snapshot is too old, and be checked here instead.
const REVALIDATIONS_MAX: u32 = 3;

const VOTERS_POLL: Duration = Duration::from_millis(50);

/// Puts a write set to the vote, and returns its verdict once that is visible here. While another
/// job is in its way, it waits and tries again. `cancel` asks for an abort, which may come too late.
pub async fn run(
    shared: &ReplicatorState,
    mut set: WriteSet<'_>,
    cancel: impl Future<Output = ()>,
) -> Result<Verdict, CommitError> {
    let lock_timeout_ms = set.job.as_ref().map_or(0, |spec| spec.lock_timeout_ms);
    let spool = set.job.as_mut().and_then(|spec| spec.spool.take());
    let spool = spool.map(|contents| SpoolReader::open(&shared.config.spool_dir, contents));
    let spool = spool.transpose().map_err(|error| JobError::unreadable(&error))?;
    let snapshot = set.snapshot;
    let _pin = shared.archive.pin(history::oldest_position(&set));
    let running = set.job.as_ref().and_then(|spec| spec.running);
    let cancel = async {
        tokio::select! {
            () = cancel => JobError::canceled(),
            deadlock = shared.locks.deadlock_of(running) => deadlock,
        }
    };
    let mut cancel = pin!(cancel);
    let mut revalidations = 0;
    // A fence keeps writers waiting until the verdict, and they must not wait for a vacuum too.
    if let Some(spool) = spool.as_ref().filter(|_| set.fence.is_none()) {
        let reclaimed = async {
            vacuum_dead_rows(shared, &spool.contents).await;
            Ok(())
        };
        unless_canceled(cancel.as_mut(), reclaimed).await?;
    }
    loop {
        let prepared = async {
            await_voters(shared).await?;
            if revalidations > 0 || history::is_too_old(shared, &set) {
                let verdict = history::revalidate(shared, &mut set, EscalatedClaims::Read).await?;
                if let Some(verdict) = verdict {
                    return Ok(Err(verdict));
                }
            }
            ProposedJob::prepare(shared, &set, spool.as_ref(), snapshot).await.map(Ok)
        };
        let job = match unless_canceled(cancel.as_mut(), prepared).await? {
            Ok(job) => job,
            Err(verdict) => return Ok(verdict),
        };
        match job.end(cancel.as_mut()).await? {
            Verdict::SnapshotTooOld if revalidations < REVALIDATIONS_MAX => revalidations += 1,
            Verdict::Reserved { by: Reserver::Job(other), .. } => {
                revalidations = 0;
                let _edge = edge_to(shared, &set, other);
                unless_canceled(cancel.as_mut(), await_end_of(shared, other, lock_timeout_ms))
                    .await?;
            }
            verdict => return Ok(verdict),
        }
    }
}

async fn unless_canceled<T>(
    cancel: Pin<&mut impl Future<Output = JobError>>,
    work: impl Future<Output = Result<T, CommitError>>,
) -> Result<T, CommitError> {
    tokio::select! {
        biased;
        error = cancel => Err(error.into()),
        done = work => done,
    }
}

fn quorum(shared: &ReplicatorState) -> usize {
    shared.peer.status().borrow().voters.len() / 2 + 1
}

/// Ordinary commits need only a majority that stores the log. A job that could not get its votes would keep
/// its tables from them, so it waits outside.
async fn await_voters(shared: &ReplicatorState) -> Result<(), CommitError> {
    while shared.group_view().online.len() < quorum(shared) {
        tokio::select! {
            () = tokio::time::sleep(VOTERS_POLL) => {}
            service_state = shared.out_of_service() => return Err(CommitError::Refused(service_state)),
        }
    }
    Ok(())
}

/// Tells the search for deadlocks that this job waits for the workers of another.
fn edge_to(shared: &ReplicatorState, set: &WriteSet, other: JobId) -> Option<WaitEdge> {
    let other = shared.jobs.borrow().iter().find(|it| it.id() == other)?.spec.running?;
    Some(shared.locks.add_edge(LocalWait::Job { key: set.job.as_ref()?.running?, other }))
}

async fn await_end_of(
    shared: &ReplicatorState,
    job: JobId,
    timeout_ms: u32,
) -> Result<(), CommitError> {
    let timeout = tokio::time::sleep(Duration::from_millis(timeout_ms.into()));
    tokio::select! {
        () = shared.reservation_ended(Reserver::Job(job)) => Ok(()),
        () = timeout, if timeout_ms > 0 => Err(JobError::lock_timeout(Some(job)).into()),
        service_state = shared.out_of_service() => Err(CommitError::Refused(service_state)),
    }
}

/// A job that has been proposed. If nobody waits for its end, it is aborted.
struct ProposedJob<'a> {
    shared: &'a ReplicatorState,
    id: JobId,
    ending: oneshot::Receiver<CommandReply>,
    upload: Option<JobUpload<'a>>,
    needs_abort: bool,
}

impl<'a> ProposedJob<'a> {
    /// Proposes the job. Nothing is proposed unless this returns it.
    async fn prepare(
        shared: &'a ReplicatorState,
        set: &WriteSet<'_>,
        spool: Option<&'a SpoolReader>,
        snapshot: Position,
    ) -> Result<Self, CommitError> {
        // Small enough for an operator to type, and for JSON to carry exactly.
        let id = JobId(rand::random::<u64>() >> 16);
        let upload = match spool {
            Some(spool) => Some(JobUpload::plan(shared, id, spool, snapshot).await?),
            None => None,
        };
        let waiter = next_command_id();
        let prepare = Prepare {
            write_set: &codec::encode(set),
            waiter,
            participants: shared.group_view().online,
            quorum: quorum(shared),
            bulk: upload.as_ref().map(JobUpload::bulk).unwrap_or_default(),
            bytes_to_follow: upload.as_ref().map(JobUpload::bytes),
        };
        let command = LogCommand::Job(id, JobCommand::Prepare(prepare));
        let locks = set.locks.map(|held| shared.locks.keep(held)).transpose()?;
        let (command, _) = shared.register(next_command_id(), command, None).await?;
        let ending = shared.expect_answer(waiter, locks);
        shared.peer.propose(command);
        Ok(Self { shared, id, ending, upload, needs_abort: true })
    }

    /// Sends what follows the write set, and waits for the log's decision.
    async fn end(
        mut self,
        cancel: Pin<&mut impl Future<Output = JobError>>,
    ) -> Result<Verdict, CommitError> {
        let upload = self.upload.take();
        let failure = async {
            if let Some(upload) = upload {
                upload.send().await?;
            }
            std::future::pending::<Result<(), JobError>>().await
        };
        let error = tokio::select! {
            biased;
            reply = &mut self.ending => return self.conclude(reply),
            error = cancel => error,
            Err(error) = failure => error,
        };
        // Only the log can say whether the abort came in time.
        self.abort(error.clone());
        let reply = (&mut self.ending).await;
        match self.conclude(reply)? {
            Verdict::Commit => Ok(Verdict::Commit),
            _ => Err(error.into()),
        }
    }

    fn conclude(
        &mut self,
        reply: Result<CommandReply, oneshot::error::RecvError>,
    ) -> Result<Verdict, CommitError> {
        let reply = reply.map_err(|_| CommitError::Unknown)?;
        self.needs_abort = false;
        reply.into_verdict()
    }

    fn abort(&mut self, error: JobError) {
        if std::mem::take(&mut self.needs_abort) {
            self.shared.propose_unanswered(LogCommand::Job(self.id, JobCommand::Abort(error)));
        }
    }
}

impl Drop for ProposedJob<'_> {
    fn drop(&mut self) {
        self.abort(JobError::canceled());
    }
}
