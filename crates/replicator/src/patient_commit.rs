//! A commit whose client would take any answer for success. It outlasts a fault of its member if it can.
//!
//! It waits while the member is cut off or lags, and takes its locks again if they were lost and nobody has
//! used them since. `crates/locks/README.md` says why that is safe.

use std::time::Duration;

use bytes::Bytes;
use interlock_link::{LockAnswer, LockAsk, LockRelease};
use interlock_locks::{Loss, TICK};
use interlock_writeset::{HeldLocks, Position, Registration, Verdict, WriteSet, codec};
use tokio::time::{sleep, timeout};

use crate::{CommitError, KeptLocks, Replicator, Standing, Turn, Undecided, Writes, decode, locks};

/// How long a fault is waited out. Meanwhile the commit keeps a connection of its client's pool.
const PATIENCE: Duration = Duration::from_secs(60);

impl Replicator {
    /// Like [`commit_in_turn`](Self::commit_in_turn), for a write set that is no job.
    pub async fn commit_patiently(
        &self,
        mut write_set: Bytes,
        writes: Writes,
        mut turn: Option<Turn>,
        mut rows: Option<Undecided>,
    ) -> Result<Verdict, CommitError> {
        let (shared, deadline) = (&self.shared, self.shared.now() + PATIENCE);
        let (mut _retaken, mut _table_user) = (None, None);
        loop {
            let outcome = self
                .commit_until(write_set.clone(), writes, turn.take(), rows.take(), deadline)
                .await;
            let is_fault = matches!(
                outcome,
                Ok(Verdict::LocksLost)
                    | Err(CommitError::Refused(Standing::Minority | Standing::Lagging))
            );
            if !is_fault || shared.now() >= deadline {
                return outcome;
            }
            let mut set = decode(&write_set)?;
            _table_user = Some(shared.locks.slow_commits.enter(&set));
            let recovery = async {
                self.await_service(set.locks).await?;
                if let Some(held) = set.locks.filter(|&it| shared.locks.keep(it).is_err()) {
                    _retaken = Some(self.retake_locks(&mut set, held).await?);
                }
                Some(())
            };
            match timeout(deadline.saturating_sub(shared.now()), recovery).await {
                Ok(Some(())) => write_set = codec::encode(&set).into(),
                Ok(None) if shared.standing() == Standing::Online => return Ok(Verdict::LocksLost),
                _ => return outcome,
            }
        }
    }

    /// Waits until the member takes writes again. Returns nothing if it will not by itself.
    async fn await_service(&self, held: Option<HeldLocks>) -> Option<()> {
        let locks = &self.shared.locks;
        loop {
            sleep(TICK).await;
            match self.shared.standing() {
                Standing::Online if locks.registration().is_some() && locks.has_tables() => {
                    return Some(());
                }
                Standing::Online | Standing::Minority => {}
                // Nobody is to wait for a member that lags.
                Standing::Lagging => {
                    held.iter().for_each(|held| locks.with(|it| it.give_up_rows_of(held.owner)));
                }
                Standing::Recovering | Standing::Stuck | Standing::Stopped => return None,
            }
        }
    }

    /// Takes a write set's lost locks again, and has it name those.
    async fn retake_locks(&self, set: &mut WriteSet<'_>, lost: HeldLocks) -> Option<KeptLocks> {
        let locks = &self.shared.locks;
        let loss = locks.with(|proxy| proxy.losses.take(&lost))?;
        loop {
            let registration = locks.registration().unwrap_or(lost.registration);
            let held = HeldLocks { registration, ..lost };
            if let Ok(kept) = locks.keep(HeldLocks { guards_work: false, ..held }) {
                match self.ask_again(&loss, registration).await {
                    Retaking::Granted => {
                        set.locks = Some(held);
                        check_claims_from(set, loss.stood_until);
                        return Some(kept);
                    }
                    Retaking::TooLate => return None,
                    Retaking::Interrupted => {
                        locks.with(|proxy| proxy.release(LockRelease::of_write_set(&held, false)));
                    }
                }
            }
            self.await_service(None).await?;
        }
    }

    async fn ask_again(&self, loss: &Loss, registration: Registration) -> Retaking {
        // A table lock that stands now may not have waited for it. The grants tell of earlier ones.
        if self.shared.locks.with(|proxy| proxy.duties.requests().any(|it| !it.is_survey)) {
            return Retaking::TooLate;
        }
        for request in &loss.requests {
            let ask = LockAsk::Acquire { request: request.clone(), timeout: None };
            match locks::answer(&self.shared, ask).await {
                LockAnswer::Granted(grant) if grant.registration == registration => {
                    if grant.granted.len() < request.locks.len()
                        || grant.released > loss.stood_until
                    {
                        return Retaking::TooLate;
                    }
                }
                _ => return Retaking::Interrupted,
            }
        }
        Retaking::Granted
    }
}

enum Retaking {
    Granted,
    /// Another may have used one of the locks.
    TooLate,
    /// The member is out of service again.
    Interrupted,
}

/// No claim may count on a lock for the time after `position`.
fn check_claims_from(set: &mut WriteSet, position: Position) {
    set.newest = set.saw();
    set.snapshot = set.snapshot.min(position);
    let dated = set.late_claims.iter_mut().filter(|it| it.0 < Position::FUTURE_RESERVED);
    dated.for_each(|(since, _)| *since = position.min(*since));
}
