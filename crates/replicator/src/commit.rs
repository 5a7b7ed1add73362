//! Proposes a write set to the group's log, and waits for the apply loop to answer it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_link::Writes;
use interlock_writeset::{Position, Verdict, WriteSet, codec};

use crate::command::Command;
use crate::error::CommitError;
use crate::history::{self, Listings};
use crate::locks::KeptLocks;
use crate::locks::hand_offs::Undecided;
use crate::locks::screening::Backoff;
use crate::locks::turn::Turn;
use crate::state::next_ticket;
use crate::{FENCE_PATIENCE, Replicator, decode, jobs, resubmission};

impl Replicator {
    /// Puts an encoded write set through the log, and returns its verdict once that position is
    /// visible here. A loser waits too, so that its retry sees the winner.
    ///
    /// Any `turn` passes on right behind the write set. `rows` ends with the verdict, even if that is then held back.
    pub async fn commit(
        &self,
        write_set: Bytes,
        writes: Writes,
        turn: Option<Turn>,
        rows: Option<Undecided>,
    ) -> Result<Verdict, CommitError> {
        let set = decode(&write_set)?;
        if set.job.is_some() {
            drop(turn);
            return Box::pin(self.commit_job(&write_set, writes, None, std::future::pending()))
                .await;
        }
        let held = set.locks;
        let keep = || held.map(|held| self.shared.locks.keep(held)).transpose();
        let (Ok(locks), Ok(spare)) = (keep(), keep()) else {
            return Ok(Verdict::LocksLost);
        };
        let mut verdict = if history::is_too_old(&self.shared, &set) {
            drop(turn);
            Box::pin(self.commit_old(set, writes, locks)).await?
        } else {
            let began_at = history::oldest_position(&set);
            drop(set);
            self.propose(write_set.clone(), writes, began_at, turn, locks).await?
        };
        if resubmission::may_follow(verdict) {
            let locks = spare.as_ref();
            verdict = Box::pin(self.resubmit(&write_set, writes, locks, rows, verdict)).await?;
        } else {
            drop(rows);
        }
        self.shared.locks.release_decided(held, verdict == Verdict::Commit).await;
        if matches!(verdict, Verdict::Reserved { .. }) {
            self.hold_back(verdict).await;
        }
        Ok(verdict)
    }

    /// Submits a write set again for as long as the leader cannot screen it.
    pub(super) async fn propose(
        &self,
        write_set: Bytes,
        writes: Writes,
        began_at: Position,
        mut turn: Option<Turn>,
        locks: Option<KeptLocks>,
    ) -> Result<Verdict, CommitError> {
        if writes == Writes::Locked {
            return self.propose_once(Command::Write(&write_set), turn, locks).await;
        }
        let command = match writes {
            Writes::Skipped { .. } => Command::WholeWrite(began_at, &write_set),
            Writes::PartlyLocked { read_at: Some(at) } => Command::WholeWrite(at, &write_set),
            _ => Command::UnlockedWrite(&write_set),
        };
        let mut backoff = Backoff::FIRST;
        loop {
            let Ok(locks) = locks.as_ref().map(KeptLocks::try_clone).transpose() else {
                return Ok(Verdict::LocksLost);
            };
            match self.propose_once(command.clone(), turn.take(), locks).await? {
                Verdict::Unscreened => backoff.wait().await,
                verdict => return Ok(verdict),
            }
        }
    }

    async fn propose_once(
        &self,
        command: Command<'_>,
        turn: Option<Turn>,
        locks: Option<KeptLocks>,
    ) -> Result<Verdict, CommitError> {
        let (command, reply) = self.shared.enroll(next_ticket(), command, locks).await?;
        let end_of_turn = turn.as_ref().and_then(Turn::end_in_log);
        self.shared.peer.propose_together([command].into_iter().chain(end_of_turn));
        let proposed_at = Instant::now();
        let reply = reply.await.map_err(|_| CommitError::Unknown)?;
        self.shared.pacing.note_commit(proposed_at.elapsed());
        reply.into_verdict()
    }

    /// For a write set whose snapshot is older than the certifier's history.
    async fn commit_old(
        &self,
        mut set: WriteSet<'_>,
        writes: Writes,
        locks: Option<KeptLocks>,
    ) -> Result<Verdict, CommitError> {
        let began_at = history::oldest_position(&set);
        match history::revalidate(&self.shared, &mut set, Listings::GiveUp).await? {
            Some(loss) => Ok(loss),
            None => self.propose(codec::encode(&set).into(), writes, began_at, None, locks).await,
        }
    }

    /// Like [`commit`](Self::commit), for a write set that is marked as a job. That can take hours,
    /// so `cancel` may ask for an abort meanwhile. Dropping the future does the same.
    pub async fn commit_job(
        &self,
        write_set: &[u8],
        writes: Writes,
        trial_timeout: Option<Duration>,
        cancel: impl Future<Output = ()>,
    ) -> Result<Verdict, CommitError> {
        let set = decode(write_set)?;
        let held = set.locks;
        let _locks = held.map(|held| self.shared.locks.keep(held)).transpose()?;
        let user = self.shared.locks.slow_commits.enter(&set);
        let verdict = jobs::run(&self.shared, set, &user, writes, trial_timeout, cancel).await;
        drop(user);
        if verdict != Err(CommitError::Unknown) {
            self.shared.locks.release_decided(held, verdict == Ok(Verdict::Commit)).await;
        }
        let verdict = verdict?;
        self.hold_back(verdict).await;
        Ok(verdict)
    }

    /// Waits a while for the end of the fence or the job that a write set was turned away by.
    async fn hold_back(&self, verdict: Verdict) {
        let cleared = async {
            match verdict {
                Verdict::Fenced { fence, .. } => resubmission::fall_of(&self.shared, fence).await,
                Verdict::Reserved { job, .. } => self.shared.job_ended(job).await,
                _ => {}
            }
        };
        let _ = tokio::time::timeout(FENCE_PATIENCE, cleared).await;
    }
}
