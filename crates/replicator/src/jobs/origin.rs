//! A job as its origin sees it: from the client's write set to the end of the vote.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use interlock_writeset::{Claim, FenceId, JobId, Position, Verdict, WriteSet, codec};
use tokio::sync::oneshot;

use super::spool::SpoolReader;
use super::upload::Upload;
use super::vacuum::reclaim;
use super::{Job, JobCommand, JobError, Prepare, Sender};
use crate::command::{Command, Reply};
use crate::history::{self, Listings, REVALIDATIONS_MAX};
use crate::job_waits::Bound;
use crate::locks::screening::Backoff;
use crate::locks::slow_commits::SlowCommit;
use crate::resubmission::{FENCE_WAIT_MAX, fall_of};
use crate::state::{Shared, next_ticket};
use crate::{CommitError, Fence, Writes};

const VOTERS_POLL: Duration = Duration::from_millis(50);

/// How long a job that keeps others off some rows waits for enough members to vote on it.
const VOTERS_WAIT_MAX: Duration = Duration::from_secs(4);

/// How long a job keeps new rivals away while the open ones end: this much more at each further try,
/// for so many tries.
const DRAIN_STEP: Duration = Duration::from_secs(1);
const DRAIN_STEPS_MAX: u32 = 8;

/// Added to a trial's timeout, for starting the workers and logging their votes.
const TRIAL_OVERHEAD: Duration = Duration::from_secs(5);

/// Puts a write set to the vote, and returns its verdict once that is visible here. While another
/// job is in its way, it waits and tries again. `cancel` asks for an abort, which may come too late.
/// So does `trial_timeout`, if it passes while no majority is ready and none waits for a reader.
pub async fn run(
    shared: &Arc<Shared>,
    mut set: WriteSet<'_>,
    user: &SlowCommit,
    writes: Writes,
    trial_timeout: Option<Duration>,
    cancel: impl Future<Output = ()>,
) -> Result<Verdict, CommitError> {
    if shared.is_replica() {
        return Err(CommitError::Replica);
    }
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
            () = shared.locks.deadlock_of(running) => JobError::deadlock(),
        }
    };
    let (mut cancel, mut revalidations) = (pin!(cancel), 0);
    let (mut fence, mut times_turned_away, mut backoff) = (None, 0, Backoff::FIRST);
    // A fence keeps writers waiting until the verdict, and they must not wait for a vacuum too.
    if let Some(spool) = spool.as_ref().filter(|_| set.fence.is_none()) {
        let reclaimed = async {
            reclaim(shared, &spool.contents).await;
            Ok(())
        };
        unless_canceled(cancel.as_mut(), reclaimed).await?;
    }
    loop {
        let prepared = async {
            await_voters(shared, &set).await?;
            if revalidations > 0 || history::is_too_old(shared, &set) {
                let verdict = history::revalidate(shared, &mut set, Listings::Read).await?;
                if let Some(verdict) = verdict {
                    return Ok(Err(verdict));
                }
            }
            Open::prepare(shared, &set, user, writes, spool.as_ref(), snapshot).await
        };
        let job = match unless_canceled(cancel.as_mut(), prepared).await? {
            Ok(job) => job,
            Err(verdict) => return Ok(verdict),
        };
        match job.end(trial_timeout, cancel.as_mut()).await? {
            Verdict::SnapshotTooOld if revalidations < REVALIDATIONS_MAX => revalidations += 1,
            Verdict::Unscreened => backoff.wait().await,
            verdict @ Verdict::Fenced { fence, .. } if set.fence.is_none() => {
                let has_fallen = async { Ok(fall_of(shared, fence, FENCE_WAIT_MAX).await) };
                if !unless_canceled(cancel.as_mut(), has_fallen).await? {
                    return Ok(verdict);
                }
            }
            verdict @ Verdict::Reserved { job: other, claim } => {
                revalidations = 0;
                let bound = running.map_or(Bound::ReaderVote, Bound::Edge);
                let ended = await_end_of(shared, other, bound, lock_timeout_ms);
                if !unless_canceled(cancel.as_mut(), ended).await? {
                    return Ok(verdict);
                }
                // Nothing has fenced such a claim, so rivals that overlap would never leave a gap.
                let claim = set.all_claims().nth(claim as usize);
                if let Some((Position::FUTURE, claim)) = claim.filter(|_| times_turned_away > 0) {
                    let id = *set.fence.get_or_insert_with(|| FenceId(rand::random()));
                    let fence = fence.get_or_insert_with(|| Fence::new(shared, id));
                    let patience = DRAIN_STEP * DRAIN_STEPS_MAX.min(times_turned_away);
                    unless_canceled(cancel.as_mut(), drain(shared, fence, claim, patience)).await?;
                }
                times_turned_away += 1;
            }
            verdict => return Ok(verdict),
        }
    }
}

/// Turns away new rivals of `claim` until the next verdict, and waits a while for the open ones.
async fn drain(
    shared: &Shared,
    fence: &Fence,
    claim: Claim,
    patience: Duration,
) -> Result<(), CommitError> {
    fence.enclose(vec![claim.key()]).await?;
    let is_rival = |job: &&Job| {
        let set = codec::decode::<WriteSet>(&job.source.write_set);
        let is_held = |(since, it)| since != Position::FUTURE && claim.conflicts_with(it);
        set.is_ok_and(|set| set.all_claims().any(is_held))
    };
    let open = shared.jobs.borrow().clone();
    let rivals: Vec<_> = open.iter().filter(is_rival).map(Job::id).collect();
    let deadline = shared.now() + patience;
    for rival in rivals {
        shared.job_ended(rival, Bound::Deadline(deadline.saturating_sub(shared.now()))).await;
    }
    Ok(())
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

fn quorum(shared: &Shared) -> usize {
    shared.peer.status().borrow().voters.len() / 2 + 1
}

/// Sales need only a majority that stores the log. A job that could not get its votes would keep
/// its tables from them, so it waits outside. One whose fence or locks do that even there gives up.
async fn await_voters(shared: &Shared, set: &WriteSet<'_>) -> Result<(), CommitError> {
    let began = shared.now();
    let is_in_the_way =
        || set.fence.is_some() || set.locks.is_some_and(|it| shared.locks.has_rows(it));
    while shared.group_view().online.len() < quorum(shared) {
        if shared.now() - began > VOTERS_WAIT_MAX && is_in_the_way() {
            return Err(JobError::too_few_voters().into());
        }
        tokio::select! {
            () = tokio::time::sleep(VOTERS_POLL) => {}
            standing = shared.out_of_service() => return Err(CommitError::Refused(standing)),
        }
    }
    Ok(())
}

/// Returns once the job has been tried for that long, with no majority ready and no reader waited for.
async fn trials_time_out(shared: &Shared, id: JobId, timeout: Option<Duration>) {
    let Some(timeout) = timeout else { return std::future::pending().await };
    let is_fruitless =
        |job: &Job| job.id() == id && job.ready_count() < job.quorum && !job.waits_for_reader();
    let mut since = shared.now();
    while shared.now() - since < timeout + TRIAL_OVERHEAD {
        tokio::time::sleep(VOTERS_POLL).await;
        if !shared.jobs.borrow().iter().any(is_fruitless) {
            since = shared.now();
        }
    }
}

async fn await_end_of(
    shared: &Shared,
    job: JobId,
    bound: Bound,
    timeout_ms: u32,
) -> Result<bool, CommitError> {
    let timeout = tokio::time::sleep(Duration::from_millis(timeout_ms.into()));
    tokio::select! {
        has_ended = shared.job_ended(job, bound) => Ok(has_ended),
        () = timeout, if timeout_ms > 0 => Err(JobError::timed_out(job).into()),
        standing = shared.out_of_service() => Err(CommitError::Refused(standing)),
    }
}

/// A job that has been proposed. If nobody waits for its end, it is aborted.
struct Open<'a> {
    shared: &'a Shared,
    id: JobId,
    ending: oneshot::Receiver<Reply>,
    upload: Option<Upload<'a>>,
    needs_abort: bool,
}

impl<'a> Open<'a> {
    /// Proposes the job. Nothing is proposed unless this returns it.
    async fn prepare(
        shared: &'a Arc<Shared>,
        set: &WriteSet<'_>,
        user: &SlowCommit,
        writes: Writes,
        spool: Option<&'a SpoolReader>,
        snapshot: Position,
    ) -> Result<Result<Self, Verdict>, CommitError> {
        // Small enough for an operator to type, and for JSON to carry exactly.
        let id = JobId(rand::random::<u64>() >> 16);
        let sender = Sender { job: id, writes, owner: set.locks.map(|held| held.owner) };
        let upload = match spool {
            Some(spool) => Some(Upload::plan(shared, sender, user, spool, snapshot).await?),
            None => None,
        };
        let (waiter, quorum) = (next_ticket(), quorum(shared));
        let prepare = Prepare {
            write_set: &codec::encode(set),
            waiter,
            participants: shared.group_view().online,
            quorum,
            bulk: upload.as_ref().map(Upload::bulk).unwrap_or_default(),
            bytes_to_follow: upload.as_ref().map(Upload::bytes),
        };
        let command = sender.address(JobCommand::Prepare(prepare));
        let locks = set.locks.map(|held| shared.locks.keep(held)).transpose()?;
        let (command, _) = shared.enroll(next_ticket(), command, None).await?;
        let ending = shared.expect_answer(waiter, locks);
        shared.peer.propose(command);
        Ok(Ok(Self { shared, id, ending, upload, needs_abort: true }))
    }

    /// Sends what follows the write set, and waits for the log's decision.
    async fn end(
        mut self,
        trial_timeout: Option<Duration>,
        cancel: Pin<&mut impl Future<Output = JobError>>,
    ) -> Result<Verdict, CommitError> {
        let mut upload = self.upload.take();
        let _locks = upload.as_mut().and_then(|it| it.locks.take());
        let failure = async {
            if let Some(upload) = upload {
                upload.send().await?;
            }
            trials_time_out(self.shared, self.id, trial_timeout).await;
            Err::<(), _>(JobError::trials_timed_out())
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
        reply: Result<Reply, oneshot::error::RecvError>,
    ) -> Result<Verdict, CommitError> {
        let reply = reply.map_err(|_| CommitError::Unknown)?;
        self.needs_abort = false;
        match reply {
            Reply::Verdict(verdict) => Ok(verdict),
            Reply::Aborted(error) => Err(CommitError::Aborted(error)),
            _ => unreachable!("a job ends with a verdict or an error"),
        }
    }

    fn abort(&mut self, error: JobError) {
        if std::mem::take(&mut self.needs_abort) {
            self.shared.announce(Command::Job(self.id, JobCommand::Abort(error)));
        }
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.abort(JobError::canceled());
    }
}
