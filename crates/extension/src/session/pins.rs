//! What ties a client to this backend, and whether it still does.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_char};

use interlock_link::{KeptInBackend, Report};
use pgrx::pg_sys;

use super::{dblink, temporary};
use crate::locks::advisory;
use crate::pg::backend::Local;
use crate::pg::sys;
use crate::pg::tree::c_text;

struct Pins {
    /// Statements prepared by SQL. Some may have been deallocated since.
    statements: BTreeSet<CString>,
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
    statements: BTreeSet::new(),
    cursors: Vec::new(),
    new_cursors: Vec::new(),
    channels: BTreeSet::new(),
    listening: Vec::new(),
    seeded: false,
});

/// Whether the backend is pinned, leaving aside what the running transaction has yet to commit.
pub fn any() -> bool {
    any_but_locks() || advisory::any_for_session()
}

fn any_but_locks() -> bool {
    let pinned = PINS.with(|pins| {
        while pins.statements.first().is_some_and(|name| !is_prepared(name)) {
            pins.statements.pop_first();
        }
        pins.cursors.retain(|name| held_cursor(name).is_some());
        let empty = pins.statements.is_empty() && pins.cursors.is_empty();
        pins.seeded || !empty || !pins.channels.is_empty()
    });
    pinned || temporary::any() || dblink::has_connection()
}

/// What the gateway is told, if the backend is pinned.
pub fn summary() -> Option<KeptInBackend> {
    any().then(|| KeptInBackend {
        is_listening: PINS.with(|pins| !pins.channels.is_empty()),
        is_only_run_lock: advisory::are_all_of_scheduled_run() && !any_but_locks(),
    })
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
    PINS.with(|pins| pins.statements.insert(name.to_owned()));
    super::tell_gateway(&Report::SqlStatement { name: name.to_bytes().into(), exists: true });
}

pub fn deallocated(name: &CStr) {
    PINS.with(|pins| pins.statements.remove(name));
    super::tell_gateway(&Report::SqlStatement { name: name.to_bytes().into(), exists: false });
}

pub fn declared(name: &CStr) {
    PINS.with(|pins| {
        pins.cursors.retain(|known| **known != *name);
        pins.new_cursors.push(name.to_owned());
    });
}

/// Hears of every way to set `seed`, also of one that a rollback or a function's end takes back.
pub fn watch_seed() {
    static THEIRS: Local<pg_sys::GucRealAssignHook> = Local::new(None);
    unsafe extern "C-unwind" fn assign(value: f64, extra: *mut std::ffi::c_void) {
        // SAFETY: its check hook leaves a flag that says whether this seeds. This frame owns nothing.
        unsafe {
            if extra.cast::<std::ffi::c_int>().as_ref().is_some_and(|&it| it != 0) {
                seeded();
            }
            THEIRS.get().into_iter().for_each(|theirs| theirs(value, extra));
        }
    }
    let record = crate::pg::settings::builtin(c"seed").cast::<pg_sys::config_real>();
    // SAFETY: it is a real number, and the postmaster is still starting.
    THEIRS.set(unsafe { (*record).assign_hook.replace(assign) });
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

/// Whether a commit would leave other cursors or channels than a rollback.
pub fn have_changed() -> bool {
    PINS.with(|pins| {
        pins.new_cursors.iter().any(|name| held_cursor(name).is_some())
            || !pins.listening.is_empty() && pins.channels_after() != pins.channels
    })
}

/// The committing transaction's cursors `WITH HOLD`. PostgreSQL has already detached them, so they
/// outlive its rollback.
pub struct HeldCursors(Vec<CString>);

impl HeldCursors {
    pub fn save() -> Self {
        Self(PINS.with(|pins| pins.new_cursors.clone()))
    }

    /// They would show the rows of a transaction that lost.
    pub fn close(self) {
        for portal in self.0.iter().filter_map(|name| held_cursor(name)) {
            // SAFETY: no cursor is running at commit. One that is pinned is a procedure's loop.
            unsafe {
                if !(*portal).portalPinned {
                    pg_sys::PortalDrop(portal, false);
                }
            }
        }
    }
}

/// What the committing transaction does to the channels that the session listens on.
pub struct Channels {
    added: Vec<String>,
    removed: Vec<String>,
}

impl Channels {
    pub fn save() -> Self {
        PINS.with(|pins| {
            let after = pins.channels_after();
            Self {
                added: after.difference(&pins.channels).cloned().collect(),
                removed: pins.channels.difference(&after).cloned().collect(),
            }
        })
    }

    /// Listens before the verdict, or the session would miss its own notifications, and any answer
    /// to its commit. A backend passes none on until it is idle.
    pub fn listen_early(&self) {
        self.commit_for_added(sys::Async_Listen);
    }

    pub fn restore(self) {
        self.added.iter().for_each(|channel| listen(channel));
        for channel in &self.removed {
            // SAFETY: it copies the name.
            unsafe { sys::Async_Unlisten(c_text(channel)) };
            unlisten(Some(channel));
        }
    }

    pub fn discard(self) {
        self.commit_for_added(sys::Async_Unlisten);
    }

    /// No transaction may be running.
    fn commit_for_added(&self, action: unsafe fn(*const c_char)) {
        if !self.added.is_empty() {
            // SAFETY: both actions copy the name.
            unsafe {
                pg_sys::StartTransactionCommand();
                self.added.iter().for_each(|channel| action(c_text(channel)));
                pg_sys::CommitTransactionCommand();
            }
        }
    }
}

/// The running transaction's cursors now depend on its verdict, and not on its rollback.
pub fn await_verdict() {
    PINS.with(|pins| pins.cursors.append(&mut pins.new_cursors));
}

pub fn after_transaction(committed: bool) {
    // An error can come after PostgreSQL has detached them.
    if !committed {
        HeldCursors::save().close();
    }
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
