//! Keeps a row from going to a waiter whose process is stopped. On PostgreSQL a waiter must run to take a row,
//! so one that does not keeps no new writer from it.
//!
//! Its grant is given back before it has heard of it, and asked for again once it runs. That ends as if its
//! request had been that long on its way to the member. It keeps the locks that it had before.

use interlock_link::{LockAnswer, LockAsk, LockRelease};
use interlock_locks::TICK;

use super::requests;
use crate::signals::is_stopped;
use crate::state::Shared;

/// Like [`requests::answer`], for an ask that has come from a backend's process.
pub async fn answer(shared: &Shared, ask: LockAsk) -> LockAnswer {
    let (owner, scope, number) = match &ask {
        LockAsk::Acquire { request, .. } if request.table.is_some() => {
            (request.owner, request.scope, request.number)
        }
        _ => return requests::answer(shared, ask).await,
    };
    let mut has_waited = false;
    loop {
        let mut answer = requests::answer(shared, ask.clone()).await;
        let LockAnswer::Granted(grant) = &mut answer else { return answer };
        has_waited |= grant.has_waited;
        grant.has_waited = has_waited;
        if !has_waited || !is_stopped(owner.pid) {
            return answer;
        }
        let unused = LockRelease { owner, scope, requests: number..=number, is_barrier: false };
        shared.locks.with(|proxy| proxy.release(unused));
        while is_stopped(owner.pid) {
            tokio::time::sleep(TICK).await;
        }
    }
}
