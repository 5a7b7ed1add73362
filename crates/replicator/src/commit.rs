//! Proposes a write set to the group's log, and waits for the apply loop to answer it.
//!
//! A sale goes through `commit`, `commit_for_client`, `commit_under_locks`, `propose` and `append_and_await`, which stand here in that order.

use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_link::Writes;
use interlock_writeset::{HeldLocks, Verdict, WriteSet, codec};

use crate::command::Command;
use crate::error::CommitError;
use crate::history::{self, Listings};
use crate::job_waits::Bound;
use crate::locks::KeptLocks;
use crate::locks::hand_offs::Undecided;
use crate::locks::missed_locks::NOBODY;
use crate::locks::requests::release_decided;
use crate::locks::screening::Backoff;
use crate::locks::turn::Turn;
use crate::state::next_ticket;
use crate::{FENCE_PATIENCE, Replicator, decode, jobs, resubmission};

/// How a write set is submitted.
#[derive(Clone, Copy)]
pub struct Manner {
    pub writes: Writes,
    pub patient_until: Duration,
}

impl Replicator {
    /// Puts an encoded write set through the log, and returns its verdict once that position is
    /// visible here. A loser waits too, so that its retry sees the winner.
    ///
    /// Its transaction `began` then. Any `turn` passes on right behind the write set. `rows` ends with
    /// the verdict, even if that is then held back.
    pub async fn commit(
        &self,
        write_set: Bytes,
        writes: Writes,
        began: Instant,
        turn: Option<Turn>,
        rows: Option<Undecided>,
    ) -> Result<Verdict, CommitError> {
        let manner = Manner { writes, patient_until: Duration::ZERO };
        self.commit_for_client(write_set, manner, began, turn, rows).await
    }

    /// Commits a client's write set under this member's registration, unless it has overlapped a
    /// [missed table lock](crate::locks::missed_locks).
    pub(crate) async fn commit_for_client(
        &self,
        write_set: Bytes,
        manner: Manner,
        began: Instant,
        mut turn: Option<Turn>,
        mut rows: Option<Undecided>,
    ) -> Result<Verdict, CommitError> {
        let (mut set, mut _table_user) = (decode(&write_set)?, None);
        let has_locks = set.locks.is_some();
        loop {
            let mut named = write_set.clone();
            if !has_locks {
                let Some(registration) = self.await_registration().await? else {
                    return Ok(Verdict::LocksLost);
                };
                set.locks = Some(HeldLocks {
                    registration,
                    owner: NOBODY,
                    last_request: 0,
                    has_advisory_locks: false,
                    guards_work: false,
                });
                named = codec::encode(&set).into();
            }
            if let Some(verdict) = self.lose_to_missed_lock(&named, began) {
                return Ok(verdict);
            }
            let verdict = self.commit_under_locks(named, manner, turn.take(), rows.take()).await?;
            if has_locks || verdict != Verdict::LocksLost {
                return Ok(verdict);
            }
            _table_user = Some(self.shared.locks.slow_commits.enter(&set));
        }
    }

    /// Like [`commit`](Self::commit), for a write set that a backend makes on its own account.
    pub async fn commit_for_backend(&self, write_set: Bytes) -> Result<Verdict, CommitError> {
        let manner = Manner { writes: Writes::Locked, patient_until: Duration::ZERO };
        self.commit_under_locks(write_set, manner, None, None).await
    }

    /// Keeps the locks of a write set, has the log decide it, and releases them.
    async fn commit_under_locks(
        &self,
        write_set: Bytes,
        manner: Manner,
        turn: Option<Turn>,
        rows: Option<Undecided>,
    ) -> Result<Verdict, CommitError> {
        let writes = manner.writes;
        let set = decode(&write_set)?;
        if set.job.is_some() {
            drop(turn);
            return Box::pin(self.commit_job(&write_set, writes, None, std::future::pending()))
                .await;
        }
        let held = set.locks.filter(|it| it.owner != NOBODY);
        let keep = || held.map(|held| self.shared.locks.keep(held)).transpose();
        let (Ok(locks), Ok(spare)) = (keep(), keep()) else {
            return Ok(Verdict::LocksLost);
        };
        let mut verdict = if history::is_too_old(&self.shared, &set) {
            drop(turn);
            Box::pin(self.commit_old(set, manner, locks)).await?
        } else {
            drop(set);
            self.propose(write_set.clone(), manner, turn, locks).await?
        };
        if resubmission::may_follow(verdict) {
            verdict =
                Box::pin(self.resubmit(&write_set, manner, spare.as_ref(), rows, verdict)).await?;
        } else {
            drop(rows);
        }
        release_decided(&self.shared, held, verdict == Verdict::Commit).await;
        if matches!(verdict, Verdict::Reserved { .. }) {
            self.hold_back(verdict).await;
        }
        Ok(verdict)
    }

    /// Proposes a write set. One without locks is proposed again for as long as the leader cannot screen it.
    pub(crate) async fn propose(
        &self,
        write_set: Bytes,
        Manner { writes, patient_until }: Manner,
        mut turn: Option<Turn>,
        locks: Option<KeptLocks>,
    ) -> Result<Verdict, CommitError> {
        if writes == Writes::Locked {
            return self
                .append_and_await(Command::Write(&write_set), turn, locks, patient_until)
                .await;
        }
        let mut backoff = Backoff::FIRST;
        loop {
            let Ok(locks) = locks.as_ref().map(KeptLocks::try_clone).transpose() else {
                return Ok(Verdict::LocksLost);
            };
            let command = Command::UnlockedWrite(&write_set);
            match self.append_and_await(command, turn.take(), locks, patient_until).await? {
                Verdict::Unscreened => backoff.wait().await,
                verdict => return Ok(verdict),
            }
        }
    }

    /// Sends a command to the leader, and waits until the apply loop answers it.
    async fn append_and_await(
        &self,
        command: Command<'_>,
        turn: Option<Turn>,
        locks: Option<KeptLocks>,
        patient_until: Duration,
    ) -> Result<Verdict, CommitError> {
        let (command, reply) =
            self.shared.enroll_until(next_ticket(), command, locks, patient_until).await?;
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
        manner: Manner,
        locks: Option<KeptLocks>,
    ) -> Result<Verdict, CommitError> {
        match history::revalidate(&self.shared, &mut set, Listings::GiveUp).await? {
            Some(loss) => Ok(loss),
            None => self.propose(codec::encode(&set).into(), manner, None, locks).await,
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
            release_decided(&self.shared, held, verdict == Ok(Verdict::Commit)).await;
        }
        let verdict = verdict?;
        self.hold_back(verdict).await;
        Ok(verdict)
    }

    /// Waits a while for the end of the fence or the job that a write set was turned away by.
    async fn hold_back(&self, verdict: Verdict) {
        match verdict {
            Verdict::Fenced { fence, .. } => {
                resubmission::fall_of(&self.shared, fence, FENCE_PATIENCE).await;
            }
            Verdict::Reserved { job, .. } => {
                self.shared.job_ended(job, Bound::Deadline(FENCE_PATIENCE)).await;
            }
            _ => {}
        }
    }
}
