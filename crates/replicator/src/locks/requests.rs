//! Answers what backends and lanes ask of the lock table.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_link::{LockAnswer, LockAsk, LockRefusal, LockRequest};
use interlock_locks::Proxy;
use interlock_writeset::{LockOwner, Registration};

use crate::apply::monotonic_nanos;
use crate::state::Shared;
use crate::{CommitError, Standing};

/// Answers a backend. The proxy hears of the ask when this is first polled.
pub async fn answer(shared: &Shared, ask: LockAsk) -> LockAnswer {
    if let LockAsk::Registration { owner, is_exact } = ask {
        return LockAnswer::Registration(registration(shared, owner, is_exact).await);
    }
    let (locks, standing) = (&shared.locks, shared.standing());
    let timeout = match ask {
        LockAsk::Acquire { timeout, .. } | LockAsk::AwaitVerdict { timeout, .. } => timeout,
        _ => None,
    };
    let answer = async {
        match ask {
            LockAsk::Registration { .. } => unreachable!("it was answered above"),
            // With no manager in reach, asks would pile up in the proxy.
            LockAsk::Release(release) if standing != Standing::Online => {
                locks.with(|proxy| proxy.release(release));
                LockAnswer::Released
            }
            LockAsk::Return(unused) if standing != Standing::Online => {
                locks.with(|proxy| proxy.give_back(unused));
                LockAnswer::Released
            }
            LockAsk::Inherit { from, to, number } => locks
                .with(|proxy| proxy.pass_on(&from, to, number))
                .map_or(LockAnswer::Refused(LockRefusal::Lost), LockAnswer::Inherited),
            _ if standing != Standing::Online => refusal(standing),
            LockAsk::Return(unused) => {
                let confirmed = locks.ask(|proxy, waiter| {
                    proxy.give_back(unused);
                    proxy.confirm(waiter);
                });
                confirmed.await
            }
            LockAsk::Acquire { request, .. } => acquire(shared, request).await,
            LockAsk::Release(release) => locks.release_and_confirm(release).await,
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
        standing = shared.out_of_service() => refusal(standing),
        () = expiry, if timeout.is_some() => LockAnswer::Refused(LockRefusal::TimedOut),
    }
}

/// The registration under which an owner's locks stand, if they all do, and the end of their lease.
pub async fn registration(
    shared: &Shared,
    owner: LockOwner,
    is_exact: bool,
) -> Option<(Registration, Duration)> {
    let (mut standings, mut followed) =
        (shared.standings.subscribe(), shared.locks.followed.subscribe());
    let caught_up = async {
        if is_exact {
            let asked_at = monotonic_nanos();
            let index = shared.peer.read_index().await;
            let _ = followed.wait_for(|&it| it >= index).await;
            shared.renew_lock_lease(asked_at);
        }
    };
    tokio::select! {
        biased;
        // A member that is cut off must assume that the others have taken its locks.
        _ = standings.wait_for(|it| !matches!(it, Standing::Online | Standing::Lagging)) => None,
        () = caught_up => shared.locks.lease_of(owner),
    }
}

pub async fn acquire(shared: &Shared, request: LockRequest) -> LockAnswer {
    let is_advisory = request.locks.iter().any(|lock| lock.mode.is_advisory());
    let (owner, is_backend) = (request.owner, request.owner.pid != 0);
    let host = shared.locks.guests.host_in_the_way_of(&request);
    let answer = shared.locks.ask(|proxy, waiter| {
        proxy.acquire(request, waiter);
        host.into_iter().for_each(|release| proxy.release(release));
    });
    // An advisory lock may guard anything, so its holder must see all that was acknowledged.
    if is_advisory {
        shared.barrier().await;
    }
    let mut answer = answer.await;
    if let LockAnswer::Granted(grant) = &mut answer {
        grant.visible = grant.visible.max(shared.applied.borrow().position);
        let lease = is_backend.then(|| shared.locks.lease_of(owner)).flatten();
        grant.leased_until =
            lease.filter(|it| it.0 == grant.registration).map_or(Duration::ZERO, |it| it.1);
        shared.locks.has_waited.fetch_or(is_backend && grant.has_waited, Relaxed);
    }
    answer
}

fn refusal(standing: Standing) -> LockAnswer {
    let error = CommitError::Refused(standing);
    let (sqlstate, message) = (error.sqlstate().into(), error.to_string());
    LockAnswer::Refused(LockRefusal::Failed { sqlstate, message })
}
