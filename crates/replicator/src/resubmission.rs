//! Submits a write set again that was turned away without having met a rival.
//!
//! That is safe, since a write set that loses leaves no trace. It keeps its locks meanwhile, so that
//! nobody who comes later can fail it.

use std::time::Duration;

use interlock_writeset::{FenceId, JobId, Position, Verdict, WriteSet, codec};
use tokio::time::{Instant, timeout};

use crate::commit::Manner;
use crate::history::{self, Listings};
use crate::job_waits::Bound;
use crate::state::Shared;
use crate::{CommitError, KeptLocks, Replicator, Undecided, Writes, decode};

/// How long a write set waits for a fence to fall. A batch's stands for two seconds.
pub const FENCE_WAIT_MAX: Duration = Duration::from_secs(3);

/// Whether a write set may be submitted again after this verdict.
pub fn may_follow(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Fenced { .. } | Verdict::Reserved { .. } | Verdict::SnapshotTooOld)
}

/// Returns whether the fence has fallen in time. The search for deadlocks knows no fences, so it takes a deadline.
pub async fn fall_of(shared: &Shared, fence: FenceId, patience: Duration) -> bool {
    let mut fences = shared.fences.subscribe();
    timeout(patience, fences.wait_for(|active| active.iter().all(|it| it.0 != fence))).await.is_ok()
}

impl Replicator {
    /// Waits out a fence. A transaction that takes locks also waits out a job that reserves whole tables,
    /// and is then checked against that job's list of claims. Returns the last verdict.
    pub(crate) async fn resubmit(
        &self,
        write_set: &[u8],
        manner: Manner,
        locks: Option<&KeptLocks>,
        rows: Option<Undecided>,
        mut verdict: Verdict,
    ) -> Result<Verdict, CommitError> {
        let (shared, mut set) = (&self.shared, decode(write_set)?);
        let takes_locks = manner.writes == Writes::Locked;
        let _user = takes_locks.then(|| shared.locks.slow_commits.enter(&set));
        // A table lock that has waited for the hand-off must find it among the slow commits.
        drop(rows);
        let _pin = shared.archive.pin(history::oldest_position(&set));
        let (first_refused_at, mut revalidations) = (Instant::now(), 0);
        loop {
            match verdict {
                Verdict::Fenced { fence, .. } => {
                    let since = if takes_locks { Instant::now() } else { first_refused_at };
                    if !fall_of(shared, fence, FENCE_WAIT_MAX.saturating_sub(since.elapsed())).await
                    {
                        return Ok(verdict);
                    }
                }
                _ if !takes_locks => return Ok(verdict),
                Verdict::Reserved { job, claim }
                    if await_job(shared, job, outlasts_jobs(&set, claim)).await? => {}
                Verdict::SnapshotTooOld if revalidations < history::REVALIDATIONS_MAX => {
                    revalidations += 1;
                    if let Some(loss) =
                        history::revalidate(shared, &mut set, Listings::Read).await?
                    {
                        return Ok(loss);
                    }
                }
                _ => return Ok(verdict),
            }
            let Ok(locks) = locks.map(KeptLocks::try_clone).transpose() else {
                return Ok(Verdict::LocksLost);
            };
            verdict = self.propose(codec::encode(&set).into(), manner, None, locks).await?;
        }
    }
}

/// Whether no commit can beat this claim of a write set of rows, as none can that on an advisory lock.
fn outlasts_jobs(set: &WriteSet, claim: u32) -> bool {
    !set.alone && set.all_claims().nth(claim as usize).is_some_and(|it| it.0 == Position::FUTURE)
}

/// Waits for the end of a job that has turned a write set away, if that `is_harmless` or reserves whole tables. Returns whether
/// it has ended. It gives up if the job waits for a reader, who may be waiting for that write set's locks.
async fn await_job(shared: &Shared, job: JobId, is_harmless: bool) -> Result<bool, CommitError> {
    let is_escalated = shared.with_machine(move |it| it.certifier.is_escalated(job)).await;
    if !is_harmless && is_escalated.flatten() == Some(false) {
        return Ok(false);
    }
    tokio::select! {
        has_ended = shared.job_ended(job, Bound::ReaderVote) => Ok(has_ended),
        standing = shared.out_of_service() => Err(CommitError::Refused(standing)),
    }
}
