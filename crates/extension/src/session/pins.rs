//! What ties a client to this backend, and whether it still does.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};

use pgrx::pg_sys;

use super::{advisory, temporary};
use crate::backend::Local;
use crate::error::refuse;

struct Pins {
    /// Statements prepared by SQL. Some may have been deallocated since.
    statements: Vec<CString>,
    /// Cursors `WITH HOLD` of earlier transactions. Some may have been closed since.
    cursors: Vec<CString>,
    /// Those of the running transaction.
    new_cursors: Vec<CString>,
    channels: BTreeSet<String>,
    /// What the running transaction does to `channels` if it commits.
    listening: Vec<(pg_sys::SubTransactionId, Listening)>,
    /// `random()` has been seeded, and PostgreSQL offers no way to read or undo that.
    seeded: bool,
}

enum Listening {
    Start(String),
    Stop(String),
    StopAll,
}

static PINS: Local<Pins> = Local::new(Pins {
    statements: Vec::new(),
    cursors: Vec::new(),
    new_cursors: Vec::new(),
    channels: BTreeSet::new(),
    listening: Vec::new(),
    seeded: false,
});

/// Whether the backend is pinned, leaving aside what the running transaction has yet to commit.
pub fn any() -> bool {
    let pinned = PINS.with(|pins| {
        pins.statements.retain(|name| is_prepared(name));
        pins.cursors.retain(|name| held_cursor(name).is_some());
        let empty = pins.statements.is_empty() && pins.cursors.is_empty();
        pins.seeded || !empty || !pins.channels.is_empty()
    });
    pinned || temporary::any() || advisory::any_for_session()
}

pub fn is_prepared(name: &CStr) -> bool {
    // SAFETY: a look-up in a table of this backend, which gives null for a missing name.
    unsafe { pg_sys::FetchPreparedStatement(name.as_ptr(), false).as_ref() }
        .is_some_and(|statement| statement.from_sql)
}

/// The cursor of this name, if it has been detached from its transaction.
fn held_cursor(name: &CStr) -> Option<pg_sys::Portal> {
    // SAFETY: a look-up in a table of this backend, which gives null for a missing name.
    unsafe {
        let portal = pg_sys::GetPortalByName(name.as_ptr());
        (portal.as_ref()?.createSubid == 0).then_some(portal)
    }
}

pub fn prepared(name: &CStr) {
    PINS.with(|pins| {
        pins.statements.retain(|known| **known != *name);
        pins.statements.push(name.to_owned());
    });
}

pub fn declared(name: &CStr) {
    PINS.with(|pins| {
        pins.cursors.retain(|known| **known != *name);
        pins.new_cursors.push(name.to_owned());
    });
}

pub fn seeded() {
    PINS.with(|pins| pins.seeded = true);
}

pub fn listen(channel: &str) {
    change_listening(Listening::Start(channel.to_owned()));
}

pub fn unlisten(channel: Option<&str>) {
    change_listening(channel.map_or(Listening::StopAll, |name| Listening::Stop(name.to_owned())));
}

fn change_listening(change: Listening) {
    // SAFETY: a statement always runs in a transaction.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    PINS.with(|pins| pins.listening.push((savepoint, change)));
}

pub fn roll_back_to(savepoint: pg_sys::SubTransactionId) {
    PINS.with(|pins| pins.listening.retain(|&(made_in, _)| made_in < savepoint));
}

pub fn before_hand_off() {
    // PostgreSQL has already detached these, so they would outlive the rollback and show rows of
    // a transaction that may yet lose.
    let mut held = false;
    for name in PINS.with(|pins| std::mem::take(&mut pins.new_cursors)) {
        if let Some(portal) = held_cursor(&name) {
            // SAFETY: no cursor is running at commit.
            unsafe { pg_sys::PortalDrop(portal, false) };
            held = true;
        }
    }
    if held {
        refuse(
            "cannot hold a cursor past a transaction that changes replicated data",
            "Close the cursor before COMMIT, or declare it in a transaction of its own.",
        );
    }
    if PINS.with(|pins| !pins.listening.is_empty() && pins.channels_after() != pins.channels) {
        refuse(
            "cannot LISTEN or UNLISTEN in a transaction that changes replicated data or notifies",
            "Run it in a transaction of its own.",
        );
    }
}

pub fn after_transaction(committed: bool) {
    PINS.with(|pins| {
        pins.cursors.append(&mut pins.new_cursors);
        if committed && !pins.listening.is_empty() {
            pins.channels = pins.channels_after();
        }
        pins.listening.clear();
    });
}

impl Pins {
    fn channels_after(&self) -> BTreeSet<String> {
        let mut channels = self.channels.clone();
        for (_, change) in &self.listening {
            match change {
                Listening::Start(channel) => drop(channels.insert(channel.clone())),
                Listening::Stop(channel) => drop(channels.remove(channel)),
                Listening::StopAll => channels.clear(),
            }
        }
        channels
    }
}
