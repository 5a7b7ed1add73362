//! A commit whose client would take any answer for success. It outlasts a fault of its member if it can.
//!
//! It waits while the member is cut off or lags, and takes its locks again if they were lost and nobody has
//! used them since. `crates/locks/README.md` says why that is safe.

use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_link::{COMMIT_PATIENCE, LockAnswer, LockAsk, LockRefusal, LockRelease};
use interlock_locks::{Loss, TICK};
use interlock_writeset::{HeldLocks, Registration, Verdict, WriteSet, codec};
use tokio::time::{sleep, timeout};

use crate::commit::Manner;
use crate::state::Shared;
use crate::{CommitError, KeptLocks, Replicator, Standing, Turn, Undecided, Writes, decode, locks};

impl Replicator {
    /// Like [`commit_in_turn`](Self::commit_in_turn), for a write set that is no job.
    pub async fn commit_patiently(
        &self,
        mut write_set: Bytes,
        writes: Writes,
        began: Instant,
        mut turn: Option<Turn>,
        mut rows: Option<Undecided>,
    ) -> Result<Verdict, CommitError> {
        let (shared, deadline) = (&self.shared, self.shared.now() + COMMIT_PATIENCE);
        let (mut _retaken, mut _table_user) = (None, None);
        loop {
            let manner = Manner { writes, patient_until: deadline };
            let outcome = self
                .commit_for_client(write_set.clone(), manner, began, turn.take(), rows.take())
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
                await_service(shared, set.locks).await?;
                if let Some(held) = set.locks.filter(|&it| shared.locks.keep(it).is_err()) {
                    _retaken = Some(retake_locks(shared, &mut set, held).await?);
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
}

/// Waits until the member takes writes again. Returns nothing if it will not by itself.
async fn await_service(shared: &Shared, held: Option<HeldLocks>) -> Option<()> {
    let locks = &shared.locks;
    loop {
        sleep(TICK).await;
        match shared.standing() {
            _ if shared.is_replica() => return None,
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
async fn retake_locks(
    shared: &Shared,
    set: &mut WriteSet<'_>,
    lost: HeldLocks,
) -> Option<KeptLocks> {
    let locks = &shared.locks;
    let loss = locks.with(|proxy| proxy.losses.take(&lost))?;
    loop {
        let registration = locks.registration().unwrap_or(lost.registration);
        let held = HeldLocks { registration, ..lost };
        if let Ok(kept) = locks.keep(HeldLocks { guards_work: false, ..held }) {
            match ask_again(shared, &loss, registration).await {
                Retaking::Granted => {
                    set.locks = Some(held);
                    set.check_claims_from(loss.stood_until);
                    return Some(kept);
                }
                Retaking::TooLate => return None,
                Retaking::Interrupted => {
                    locks.with(|proxy| proxy.release(LockRelease::of_write_set(&held, false)));
                }
            }
        }
        await_service(shared, None).await?;
    }
}

async fn ask_again(shared: &Shared, loss: &Loss, registration: Registration) -> Retaking {
    // A table lock that stands now may not have waited for it. The grants tell of earlier ones.
    if shared.locks.with(|proxy| proxy.duties.requests().any(|it| !it.is_survey)) {
        return Retaking::TooLate;
    }
    for request in &loss.requests {
        let ask = LockAsk::Acquire { request: request.clone(), timeout: None, log_after: None };
        match locks::requests::answer(shared, ask).await {
            LockAnswer::Granted(grant) if grant.registration == registration => {
                if grant.granted.len() < request.locks.len() || grant.released > loss.stood_until {
                    return Retaking::TooLate;
                }
            }
            _ => return Retaking::Interrupted,
        }
    }
    Retaking::Granted
}

/// Answers [`LockAsk::Outlast`]. No write set keeps these locks, so their backend releases them.
pub async fn outlast(shared: &Shared, held: Option<HeldLocks>, patience: Duration) -> LockAnswer {
    let locks = &shared.locks;
    let recovery = async {
        await_service(shared, None).await?;
        let is_lost = |held: &HeldLocks| {
            locks.with(|it| {
                it.registration() != Some(held.registration) || it.has_given_up(held.owner)
            })
        };
        let Some(lost) = held.filter(is_lost) else { return Some(None) };
        let loss = locks.with(|proxy| proxy.losses.take(&lost))?;
        loop {
            locks.with(|proxy| proxy.release(LockRelease::of_write_set(&lost, false)));
            let registration = locks.registration().unwrap_or(lost.registration);
            match ask_again(shared, &loss, registration).await {
                Retaking::Granted => return Some(Some((registration, loss.stood_until))),
                Retaking::TooLate => return None,
                Retaking::Interrupted => await_service(shared, None).await?,
            }
        }
    };
    let retaken = timeout(patience, recovery).await.ok().flatten();
    retaken.map_or(LockAnswer::Refused(LockRefusal::Lost), LockAnswer::Outlasted)
}

enum Retaking {
    Granted,
    /// Another may have used one of the locks.
    TooLate,
    /// The member is out of service again.
    Interrupted,
}
