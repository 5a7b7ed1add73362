//! Asks the gateways for their clients, and says which client a backend was serving.
//!
//! A backend changes hands with every transaction. So PostgreSQL is read first and the gateway is asked
//! afterwards, and what was read counts as a client's only if that client has held the backend throughout.

use std::time::Duration;

use interlock_link::{
    Answer, Ask, ClientList, ClientPid, ClientScope, Holder, LoginRole, SessionAsk,
};
use interlock_writeset::MemberId;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use crate::pg::backend::timestamp_of;
use crate::pg::link;
use crate::pg::tree::c_text;

/// The lists that `scope` concerns, this member's first. Warns of each member that is late.
pub fn ask(scope: ClientScope) -> Vec<(MemberId, ClientList)> {
    // A gateway that has no clients any more has no list either.
    let Answer::Clients(lists) = link::ask(&Ask::Sessions(SessionAsk::List(scope))) else {
        return Vec::new();
    };
    for (member, _) in lists.iter().filter(|(_, list)| list.is_none()) {
        warn_of_silence(*member);
    }
    lists.into_iter().filter_map(|(member, list)| Some((member, list?))).collect()
}

pub fn warn_of_silence(member: MemberId) {
    pgrx::warning!("could not reach the clients of member {member}");
}

/// This member's OID for a role. Zero if it is not known.
pub fn oid_of(role: &LoginRole) -> Oid {
    match role {
        LoginRole::Oid(oid) => Oid::from(*oid),
        // SAFETY: a transaction is running, and the name is a C string.
        LoginRole::Name(name) => unsafe { pg_sys::get_role_oid(c_text(name), true) },
        LoginRole::Unknown => Oid::INVALID,
    }
}

/// Whose work a process was doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Served {
    Client(ClientPid),
    /// It is a pooled backend that was idle, ran a convoy, or has changed hands since.
    Nobody,
    /// It is no pooled backend, and goes by its real process id.
    Itself,
}

impl Served {
    /// What to show in place of that process id.
    pub fn pid(self, process: i32) -> Option<i32> {
        match self {
            Self::Client(pid) => Some(pid.get()),
            Self::Nobody => None,
            Self::Itself => Some(process),
        }
    }
}

/// One member's pooled backends, each with the client that holds it and since when.
#[derive(Default)]
pub struct Holders(FxHashMap<i32, Option<(ClientPid, Duration)>>);

impl Holders {
    pub fn of(list: &ClientList) -> Self {
        Self::by(list, |holder| holder.held_for)
    }

    /// Like [`Self::of`], for judging the group's locks.
    pub fn of_group_locks(list: &ClientList) -> Self {
        Self::by(list, |holder| holder.locks_own_for)
    }

    fn by(list: &ClientList, age: fn(Holder) -> Duration) -> Self {
        let holders = list.backends.iter().map(|&(backend, holder)| {
            (backend, holder.map(|it| (it.pid, list.made_at.saturating_sub(age(it)))))
        });
        Self(holders.collect())
    }

    pub fn here() -> Self {
        ask(ClientScope::LocalBackends).first().map(|(_, list)| Self::of(list)).unwrap_or_default()
    }

    /// Whom a process has served without a break since this time on the monotonic clock.
    pub fn since(&self, process: i32, read_at: Duration) -> Served {
        self.served(process, |leased_at| leased_at <= read_at)
    }

    /// Whose statement a process began at this time of day.
    pub fn of_statement(&self, process: i32, began: pg_sys::TimestampTz) -> Served {
        self.served(process, |leased_at| timestamp_of(leased_at) <= began)
    }

    fn served(&self, process: i32, is_in_time: impl FnOnce(Duration) -> bool) -> Served {
        match self.0.get(&process) {
            None => Served::Itself,
            Some(&Some((pid, leased_at))) if is_in_time(leased_at) => Served::Client(pid),
            Some(_) => Served::Nobody,
        }
    }

    pub fn backend_of(&self, client: ClientPid) -> Option<i32> {
        let is_held = |holder: &Option<(ClientPid, _)>| holder.is_some_and(|it| it.0 == client);
        self.0.iter().find(|(_, holder)| is_held(holder)).map(|(&backend, _)| backend)
    }
}
