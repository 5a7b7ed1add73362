//! Turns a startup packet's settings into a session, which clients with equal packets then share.

use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use interlock_link::Session;
use interlock_wire::frontend::put_function_call;
use interlock_wire::startup::Startup;

use super::LoginFailure;
use crate::conversation::{ADOPT_OID, OPEN_SESSION_OID, Parameters};
use crate::errors;
use crate::pool::{LeasePurpose, RoleKey};
use crate::shell::event_loop::{ClientSlot, EventLoop};
use crate::shell::lease::{BackendLease, LeaseRefusal, PoolRole};
use crate::shell::now;

/// What a startup packet came to is remembered this long, for this many distinct packets in each
/// loop, so that a stampede of equal logins does not queue for backends at all.
const CACHE_AGE_MAX: Duration = Duration::from_secs(1);
const CACHED_SESSIONS_MAX: usize = 64;

/// A new session, and the settings to report to its client.
#[derive(Clone)]
pub struct OpenedSession {
    pub session: Rc<Session>,
    pub parameters: Parameters,
}

/// The sessions that one loop has opened lately, by role and startup packet.
#[derive(Default)]
pub struct SessionCache(HashMap<(RoleKey, Vec<u8>), (Duration, OpenedSession)>);

/// Has a backend turn the startup packet's settings into a session.
pub(super) async fn open_session(
    slot: &ClientSlot,
    role: &PoolRole,
    startup: &Startup,
    may_remember: bool,
) -> Result<OpenedSession, LoginFailure> {
    let key = (role.key, startup.encoded_pairs().to_vec());
    if let Some(opened) = recall(&slot.event_loop, &key) {
        return Ok(opened);
    }
    let (mut lease, mut backend) = BackendLease::take(slot, role, LeasePurpose::Login)
        .await
        .map_err(|refusal| match refusal {
            LeaseRefusal::Shed => LoginFailure::Refused(errors::overloaded()),
            LeaseRefusal::Failed(error) => LoginFailure::Refused(error),
        })?;
    // Someone who was ahead in the queue may have done it meanwhile.
    if let Some(opened) = recall(&slot.event_loop, &key) {
        lease.give_back(backend);
        return Ok(opened);
    }
    let mut calls = Vec::new();
    put_function_call(&mut calls, ADOPT_OID, &[]);
    put_function_call(&mut calls, OPEN_SESSION_OID, startup.encoded_pairs());
    backend.session = None;
    lease.socket.exchange(&calls, 2, &mut backend).await.map_err(LoginFailure::Refused)?;
    let session =
        backend.session.clone().ok_or_else(|| LoginFailure::Refused(errors::backend_lost()))?;
    let opened = OpenedSession { session, parameters: backend.parameters.clone() };
    lease.give_back(backend);

    let now = now();
    let session_cache = &mut slot.event_loop.session_cache.borrow_mut().0;
    session_cache.retain(|_, (since, _)| now - *since < CACHE_AGE_MAX);
    if session_cache.len() < CACHED_SESSIONS_MAX && may_remember {
        session_cache.insert(key, (now, opened.clone()));
    }
    Ok(opened)
}

fn recall(event_loop: &EventLoop, key: &(RoleKey, Vec<u8>)) -> Option<OpenedSession> {
    let session_cache = event_loop.session_cache.borrow();
    let (since, opened) = session_cache.0.get(key)?;
    (now() - *since < CACHE_AGE_MAX).then(|| opened.clone())
}
