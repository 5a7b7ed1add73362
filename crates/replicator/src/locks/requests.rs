//! Answers what backends and lanes ask of the lock table.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_link::{LockAnswer, LockAsk, LockRefusal, LockRelease, LockRequest, WaitPolicy};
use interlock_locks::Proxy;
use interlock_writeset::{HeldLocks, LockOwner, Registration};

use crate::state::Shared;
use crate::{CommitError, Standing};

/// How long a member that is out of service, but not cut off from all, still waits for its releases.
const RELAY_PATIENCE: Duration = Duration::from_secs(10);

/// Answers a backend. The proxy hears of the ask when this is first polled.
pub async fn answer(shared: &Shared, ask: LockAsk) -> LockAnswer {
    let ask = match ask {
        LockAsk::Registration { owner, is_exact } => {
            return LockAnswer::Registration(registration(shared, owner, is_exact).await);
        }
        LockAsk::Release(release) => {
            release_and_confirm(shared, release).await;
            return LockAnswer::Released;
        }
        LockAsk::Return(unused) => {
            shared.locks.with(|proxy| proxy.give_back(unused));
            confirm(shared).await;
            return LockAnswer::Released;
        }
        LockAsk::LeavePlaces { pid } => {
            super::places::end_for(shared, pid);
            confirm(shared).await;
            return LockAnswer::Released;
        }
        LockAsk::Inherit { from, to, number } => {
            let locks = shared.locks.with(|proxy| proxy.pass_on(&from, to, number));
            return locks.map_or(LockAnswer::Refused(LockRefusal::Lost), LockAnswer::Inherited);
        }
        LockAsk::List if shared.is_replica() => return LockAnswer::Listing(Vec::new()),
        LockAsk::Outlast { held, patience } => {
            return Box::pin(crate::patient_commit::outlast(shared, held, patience)).await;
        }
        ask => ask,
    };
    let locks = &shared.locks;
    let timeout = match ask {
        LockAsk::Acquire { timeout, .. } | LockAsk::AwaitVerdict { timeout, .. } => timeout,
        _ => None,
    };
    let answer = async {
        match ask {
            LockAsk::Registration { .. }
            | LockAsk::Release(_)
            | LockAsk::Return(_)
            | LockAsk::LeavePlaces { .. }
            | LockAsk::Inherit { .. }
            | LockAsk::Outlast { .. } => {
                unreachable!("it was answered above")
            }
            _ if let Some(error) = shared.refusal() => refusal(&error),
            LockAsk::Acquire { request, log_after: None, .. } => acquire(shared, request).await,
            LockAsk::Acquire { request, log_after: Some(patience), .. } => {
                let (process, answer) = (request.owner.pid, acquire(shared, request));
                Box::pin(super::long_waits::watch(
                    &shared.hooks.long_waits,
                    process,
                    patience,
                    answer,
                ))
                .await
            }
            LockAsk::Draw(draw) => shared.sequences.draw(draw).await,
            LockAsk::List => locks.ask(Proxy::list).await,
            LockAsk::AwaitVerdict { xid, .. } => {
                LockAnswer::Decided(!locks.hand_offs.await_verdict(xid).await)
            }
            LockAsk::IsDecided { xid } => {
                LockAnswer::Decided(locks.hand_offs.is_decided(xid).await)
            }
        }
    };
    let expiry = async { tokio::time::sleep(timeout.unwrap_or_default()).await };
    tokio::select! {
        biased;
        answer = answer => answer,
        error = shared.refuses_writes() => refusal(&error),
        () = expiry, if timeout.is_some() => LockAnswer::Refused(LockRefusal::TimedOut),
    }
}

/// Releases the locks of a write set that has its verdict, which the manager may not have yet.
pub async fn release_decided(shared: &Shared, held: Option<HeldLocks>, has_committed: bool) {
    if let Some(held) = held {
        release_and_confirm(shared, LockRelease::of_write_set(&held, has_committed)).await;
    }
}

async fn release_and_confirm(shared: &Shared, release: LockRelease) {
    shared.locks.guests.before_release(&release, |host| {
        drop(shared.locks.ask(|proxy, waiter| proxy.acquire(host, waiter)));
    });
    let is_confirmed = shared.locks.with(|proxy| {
        let is_confirmed = proxy.is_confirmed(&release);
        proxy.release(release);
        is_confirmed
    });
    if !is_confirmed {
        confirm(shared).await;
    }
}

/// Waits for the manager's word on a release, since the client may next tell another that those locks are free.
/// None can come to a member that is cut off from all, whose locks end with its eviction.
pub async fn confirm(shared: &Shared) {
    tokio::select! {
        biased;
        () = beyond_reach(shared) => {}
        // Asked only now, or with no manager in reach these would pile up in the proxy.
        _ = async { shared.locks.ask(Proxy::confirm).await } => {}
    }
}

/// A member that still hears one that serves is not silent, and so keeps its locks until the others learn that it
/// has no leader. It soon gets a relay, and with it the manager's word or the news of its eviction.
async fn beyond_reach(shared: &Shared) {
    let may_get_word = || {
        let monitor = shared.monitor.lock();
        shared.standing() != Standing::Stopped
            && !shared.is_replica()
            && shared.now() < monitor.standing_since() + RELAY_PATIENCE
            && monitor.hears_one_that_serves()
    };
    loop {
        out_of_touch(shared).await;
        if !may_get_word() {
            return;
        }
        tokio::time::sleep(interlock_locks::TICK).await;
    }
}

/// A replica is never in touch with the manager.
async fn out_of_touch(shared: &Shared) {
    let is_in_touch =
        |it| matches!(it, Standing::Online | Standing::Lagging) && !shared.is_replica();
    let _ = shared.standings.subscribe().wait_for(|&it| !is_in_touch(it)).await;
}

/// The registration under which an owner's locks stand, if they all do.
pub async fn registration(
    shared: &Shared,
    owner: LockOwner,
    is_exact: bool,
) -> Option<Registration> {
    let caught_up = async {
        if is_exact {
            shared.follow_log().await;
        }
    };
    tokio::select! {
        biased;
        // A member that is cut off must assume that the others have taken its locks.
        () = out_of_touch(shared) => None,
        () = caught_up => {
            let proxy = shared.locks.proxy.lock();
            proxy.registration().filter(|_| !proxy.has_given_up(owner))
        }
    }
}

async fn acquire(shared: &Shared, request: LockRequest) -> LockAnswer {
    let is_advisory = request.locks.iter().any(|lock| lock.mode.is_advisory());
    let is_backend = request.owner.pid != 0;
    shared.locks.row_requests.fetch_add(request.table.is_some().into(), Relaxed);
    let host = shared.locks.guests.host_in_the_way_of(&request);
    let (owner, may_wait) = (request.owner, request.policy == WaitPolicy::Block);
    let answer = shared.locks.ask(|proxy, waiter| {
        proxy.acquire(request, waiter);
        if may_wait {
            proxy.date_request(owner, shared.recent_commits.last());
        }
        host.into_iter().for_each(|release| proxy.release(release));
    });
    // An advisory lock may guard anything, so its holder must see all that was acknowledged.
    if is_advisory {
        shared.barrier().await;
    }
    let mut answer = answer.await;
    if let LockAnswer::Granted(grant) = &mut answer {
        grant.visible = grant.visible.max(shared.applied.borrow().position);
        shared.locks.has_waited.fetch_or(is_backend && grant.has_waited, Relaxed);
    }
    answer
}

fn refusal(error: &CommitError) -> LockAnswer {
    let (sqlstate, message) = (error.sqlstate().into(), error.to_string());
    LockAnswer::Refused(LockRefusal::Failed { sqlstate, message })
}
