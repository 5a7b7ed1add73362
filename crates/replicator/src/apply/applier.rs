//! One backend that applies batches, and sees each through to its commit.

use std::sync::Arc;
use std::time::Duration;

use interlock_link::{Changes, Phase, Report};
use interlock_writeset::codec;
use nix::sys::signal::Signal;

use super::BatchRecord;
use super::blockers::{Blockers, LockWait, Precedence};
use super::schedule::Batch;
use crate::postgres::{Connection, Event, SqlError};
use crate::{Failure, signal_backend};

/// How often a batch that is still under way is checked for a lock wait. An applier reports a
/// wait for a row itself, so this finds the others, and gives short readers time to end.
const BLOCKER_POLL: Duration = Duration::from_millis(25);

/// The first check after an applier has reported a wait. A request to roll back can be lost, and a
/// newcomer can take the row first. The pause doubles until it is [`BLOCKER_POLL`] again.
const CONTENDED_POLL: Duration = Duration::from_millis(1);

/// Tries at a batch that fails for a passing reason, before the member gives up and says why.
const TRIES_MAX: u32 = 50;

/// Tries for any other reason. A replay ends the sessions that are in its way, but its own
/// snapshot goes on keeping alive the dead rows that theirs did.
const LASTING_TRIES_MAX: u32 = 3;
const RETRY_STEP: Duration = Duration::from_millis(2);

/// Counts the failed tries at one batch.
#[derive(Default)]
pub struct Retries(u32);

impl Retries {
    /// Pauses before the next try, or says why there will be none.
    pub async fn after(
        &mut self,
        batch: &Batch,
        error: &SqlError,
        blockers: &Blockers,
    ) -> Result<(), Failure> {
        if error.is_deadlock() {
            blockers.preempt_upgraders().await?;
        }
        // A try that clients made fail says nothing about the batch.
        if !(error.is_lock_table_full() && blockers.evict_lock_hoarders().await?) {
            self.0 += 1;
        }
        let what = format!("after position {}: {error}", batch.after);
        if let Some(failure) = error.blame_machine(&what) {
            return Err(failure);
        }
        if self.0 >= if error.is_transient() { TRIES_MAX } else { LASTING_TRIES_MAX } {
            return Err(Failure::Apply(what));
        }
        tracing::debug!("applying a batch again {what}");
        tokio::time::sleep(RETRY_STEP * self.0.max(1)).await;
        Ok(())
    }
}

pub struct Applier {
    connection: Connection,
    blockers: Arc<Blockers>,
}

impl Applier {
    pub async fn new(mut connection: Connection, blockers: Arc<Blockers>) -> Result<Self, Failure> {
        connection.prepare("SELECT interlock.apply($1)").await?;
        Ok(Self { connection, blockers })
    }

    pub async fn apply(&mut self, mut batch: Batch) -> Result<(), Failure> {
        let mut retries = Retries::default();
        loop {
            let Some(error) = self.attempt(&batch).await? else { return Ok(()) };
            if self.blockers.is_in_vain(&batch) {
                return Err(Failure::Apply("the batch before it failed".into()));
            }
            retries.after(&batch, &error, &self.blockers).await?;
            // If it was in the way of an earlier batch, it must now wait for its turn.
            batch.write_sets.iter_mut().for_each(|it| it.1 = Phase::Late);
        }
    }

    /// Sends the batch once. Returns the error that rolled it back, if one did.
    async fn attempt(&mut self, batch: &Batch) -> Result<Option<SqlError>, Failure> {
        let write_sets = batch.write_sets.iter().map(|it| (Changes(&it.0), it.1)).collect();
        let Batch { after, upto, digest, .. } = *batch;
        let record = &BatchRecord::encode(batch.record.as_ref());
        let positions = batch.positions.clone();
        let message = interlock_link::Batch { after, upto, digest, write_sets, record, positions };
        let size: usize = batch.write_sets.iter().map(|it| it.0.len() + 13).sum();
        let mut encoded = Vec::with_capacity(size + record.len() + 40);
        codec::encode_into(&message, &mut encoded);
        self.connection.execute(&encoded).await?;
        drop(encoded);

        let mut failed = None;
        let mut lock_wait = LockWait::default();
        let mut pause = BLOCKER_POLL;
        loop {
            let Ok(event) = tokio::time::timeout(pause, self.connection.next()).await else {
                let pid = self.connection.pid();
                self.blockers.clear_way(pid, Precedence::Commit, &mut lock_wait).await?;
                if self.blockers.is_in_vain(batch) {
                    signal_backend(pid, Signal::SIGINT);
                }
                pause = BLOCKER_POLL.min(2 * pause);
                continue;
            };
            match event? {
                Event::Ready => return Ok(failed),
                Event::Error(error) => failed = Some(error),
                Event::Report(bytes) => {
                    if let Ok(Report::Blocked { pid, seen_at_nanos, table }) = codec::decode(&bytes)
                    {
                        self.blockers.preempt(pid, Precedence::Commit, seen_at_nanos, table);
                        pause = CONTENDED_POLL;
                    }
                }
                Event::Value(_) => {}
            }
        }
    }
}
