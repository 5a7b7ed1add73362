//! A commit, from its write set to its verdict.
//!
//! [`Replicator::commit`] proposes the write set, and waits for the reply. Every member then reads
//! it from the log in `apply/apply_loop.rs`, has it certified in `state_machine.rs`, puts it in a batch
//! in `apply/schedule.rs` and commits that in `apply/applier.rs`. The loop then has `in_flight.rs` reply.

use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_writeset::{Verdict, WriteSet, codec};

use crate::history::{self, EscalatedClaims};
use crate::in_flight::next_command_id;
use crate::{CommitError, Replicator, Turn, Undecided, jobs};

/// How long the news of losing to a reservation is held back while that lasts. A client that
/// retries at once would otherwise fill the log with losers.
const RESERVATION_WAIT_MAX: Duration = Duration::from_secs(1);

/// What one command may hold. A large transaction's rows and their claims travel apart from it.
const WRITE_SET_BYTES_MAX: usize = 64 << 20;

/// What the caller holds to keep other writers away from a write set's rows. A commit needs
/// neither, and ends both.
#[derive(Default)]
pub struct CommitGuards {
    /// A turn at hot rows. It passes to the next in line right behind the write set.
    pub turn: Option<Turn>,
    /// Keeps this member's other writers of the same rows waiting, until the verdict.
    pub rows: Option<Undecided>,
}

impl Replicator {
    /// Puts an encoded write set through the log, and returns its verdict once that position is
    /// visible here. A loser waits too, so that its retry sees the winner.
    pub async fn commit(
        &self,
        write_set: Bytes,
        mut guards: CommitGuards,
    ) -> Result<Verdict, CommitError> {
        let shared = &*self.shared;
        let mut set = decode(&write_set)?;
        if set.job.is_some() {
            guards.turn = None;
            return Box::pin(self.commit_job(&write_set, std::future::pending())).await;
        }
        let held = set.locks;
        let Ok(locks) = held.map(|held| shared.locks.keep(held)).transpose() else {
            return Ok(Verdict::LocksLost);
        };

        // A snapshot that is older than the certifier's history is checked here, and moved forward.
        let mut revalidated = None;
        if history::is_too_old(shared, &set) {
            guards.turn = None;
            let check = history::revalidate(shared, &mut set, EscalatedClaims::GiveUp);
            if let Some(loss) = Box::pin(check).await? {
                drop((locks, guards));
                shared.locks.release_decided(held, Some(loss)).await;
                return Ok(loss);
            }
            revalidated = Some(Bytes::from(codec::encode(&set)));
        }
        drop(set);
        let write_set = revalidated.unwrap_or(write_set);

        #[cfg(not(feature = "next-release"))]
        let command = crate::command::LogCommand::Write(&write_set);
        #[cfg(feature = "next-release")]
        let command = crate::next_release::write(shared.format(), &write_set);
        let (command, reply) = shared.register(next_command_id(), command, locks).await?;
        drop(write_set);
        let end_of_turn = guards.turn.as_ref().and_then(Turn::end_in_log);
        shared.peer.propose_together([command].into_iter().chain(end_of_turn));

        let proposed_at = Instant::now();
        let reply = reply.await.map_err(|_| CommitError::Unknown)?;
        shared.pacing.note_commit(proposed_at.elapsed());
        let verdict = reply.into_verdict()?;
        drop(guards);
        // The reply has released the locks already.
        if held.is_some_and(|held| held.confirms_release) {
            shared.locks.release_decided(held, Some(verdict)).await;
        }
        Ok(verdict)
    }

    /// Like [`commit`](Self::commit), for a write set that is marked as a job. That can take hours,
    /// so `cancel` may ask for an abort meanwhile. Dropping the future does the same.
    pub async fn commit_job(
        &self,
        write_set: &[u8],
        cancel: impl Future<Output = ()>,
    ) -> Result<Verdict, CommitError> {
        let set = decode(write_set)?;
        let held = set.locks;
        let _locks = held.map(|held| self.shared.locks.keep(held)).transpose()?;
        let verdict = jobs::run(&self.shared, set, cancel).await;
        if verdict != Err(CommitError::Unknown) {
            self.shared.locks.release_decided(held, verdict.as_ref().ok().copied()).await;
        }
        let verdict = verdict?;
        self.hold_back(verdict).await;
        Ok(verdict)
    }

    /// Waits a while for the end of the fence or the job that a write set was turned away by.
    pub async fn hold_back(&self, verdict: Verdict) {
        if let Verdict::Reserved { by, .. } = verdict {
            let _ =
                tokio::time::timeout(RESERVATION_WAIT_MAX, self.shared.reservation_ended(by)).await;
        }
    }
}

/// Decodes a write set before it is proposed. One that no member could read would stop them all.
fn decode(write_set: &[u8]) -> Result<WriteSet<'_>, CommitError> {
    if write_set.len() > WRITE_SET_BYTES_MAX {
        return Err(CommitError::TooLarge);
    }
    codec::decode(write_set).map_err(|_| CommitError::Malformed)
}
