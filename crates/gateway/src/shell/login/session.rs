//! Turns a startup packet's settings into a session, which like clients then share.

use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use interlock_link::{Adoption, Session};
use interlock_wire::Diagnostic;
use interlock_wire::frontend::put_function_call;
use interlock_wire::startup::Startup;
use interlock_writeset::Position;

use super::{Failure, is_members_own, pass_on};
use crate::conversation::{OPEN_SESSION_OID, Parameters};
use crate::errors;
use crate::pool::{Purpose, RoleKey};
use crate::shell::event_loop::{EventLoop, Seat};
use crate::shell::lease::{Lease, PoolRole, Refusal};
use crate::shell::{Attachment, now};

/// What a startup packet came to is remembered this long, for this many distinct packets in each
/// loop, so that a stampede of like clients does not queue for backends just to log in.
const OPENING_AGE_MAX: Duration = Duration::from_secs(1);
const OPENINGS_MAX: usize = 64;

#[derive(Clone)]
pub struct Opened {
    pub session: Rc<Session>,
    pub parameters: Parameters,
}

/// All that an opening depends on: the role, the packet, and the version of the catalogs, with every right in them.
type Key = (RoleKey, Vec<u8>, Position);

#[derive(Default)]
pub struct Openings(HashMap<Key, (Duration, Opened)>);

/// Has a backend turn the startup packet's settings into a session.
pub(super) async fn open_session(
    seat: &Seat,
    attachment: &Attachment,
    role: &PoolRole,
    startup: &Startup,
) -> Result<Opened, Failure> {
    let version = attachment.replicator.catalog_version();
    let key = version.map(|it| (role.key, startup.encoded_pairs().to_vec(), it));
    if let Some(opened) = recall(&seat.home, key.as_ref()) {
        return Ok(opened);
    }
    // A bad setting would be refused by every member alike.
    let failed = |error: Diagnostic| {
        if is_members_own(&error) { pass_on(&seat.home, error) } else { Failure::Refused(error) }
    };
    let (mut lease, mut backend) =
        Lease::take(seat, role, Purpose::Login).await.map_err(|refusal| match refusal {
            Refusal::Shed(cause) => failed(errors::overloaded(cause)),
            Refusal::Failed(error) => failed(error),
        })?;
    // Someone who was ahead in the queue may have done it meanwhile.
    if let Some(opened) = recall(&seat.home, key.as_ref()) {
        lease.give_back(backend);
        return Ok(opened);
    }
    let mut calls = Vec::new();
    let blank = Adoption {
        write_locks: <_>::default(),
        is_another_client: true,
        state: Some(&[]),
        begun: None,
        lane: None,
        queued: None,
    };
    backend.put_adoption(&mut calls, blank);
    put_function_call(&mut calls, OPEN_SESSION_OID, startup.encoded_pairs());
    backend.session = None;
    lease.socket.exchange(&calls, 2, &mut backend).await.map_err(failed)?;
    let session = backend.session.clone().ok_or_else(|| failed(errors::backend_lost()))?;
    let opened = Opened { session, parameters: backend.parameters.clone() };
    lease.give_back(backend);

    let (now, openings) = (now(), &mut seat.home.openings.borrow_mut().0);
    openings.retain(|_, (since, _)| now - *since < OPENING_AGE_MAX);
    if let Some(key) = key.filter(|_| openings.len() < OPENINGS_MAX) {
        openings.insert(key, (now, opened.clone()));
    }
    Ok(opened)
}

fn recall(home: &EventLoop, key: Option<&Key>) -> Option<Opened> {
    let openings = home.openings.borrow();
    let (since, opened) = openings.0.get(key?)?;
    (now() - *since < OPENING_AGE_MAX).then(|| opened.clone())
}
