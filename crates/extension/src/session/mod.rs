//! What outlives a transaction, and how it follows a client from one pooled backend to the next.
//!
//! Settings and sequence memory travel as bytes that the gateway keeps. What cannot travel pins
//! the backend. The invariant: whenever this backend is idle, the [`Session`] it last reported or
//! adopted describes it. README.md has the argument.

mod advisory;
mod clients;
mod compiled;
mod consistency;
mod functions;
mod hba;
mod identity;
pub mod notify;
mod pins;
mod plans;
mod saved;
mod search_path;
mod settings;
mod startup;
mod statements;
mod temporary;
pub mod terminate;
mod timeout;

use interlock_link::{Report, Session};
use interlock_writeset::codec;
use pgrx::{PgSqlErrorCode, pg_sys};
use serde::{Deserialize, Serialize};

pub use self::advisory::{after_statement, on_commit_begun};
pub use self::consistency::{before_next_transaction, before_query};
pub use self::plans::after_analysis;
pub use self::saved::SavedSession;
pub use self::search_path::on_schema_search;
pub use self::settings::SessionSettings;
pub use self::statements::around_utility;
use crate::pg::backend::Local;
use crate::pg::error::{fail, sqlstate};
use crate::pg::{catalog, link, sys};
use crate::sequences::currval::{self, CurrentValues};

/// The part of a session that moves between backends, as bytes that the gateway keeps.
#[derive(Serialize, Deserialize)]
struct SessionState {
    settings: SessionSettings,
    sequences: CurrentValues,
}

/// What this backend knows of the session that it serves.
struct PooledBackend {
    /// The settings between transactions; unknown after a change of client that failed.
    settings: Option<SessionSettings>,
    /// The settings that the committing transaction leaves.
    pending: Option<SessionSettings>,

    reported: Reported,
}

/// What the gateway believes of this backend.
#[derive(PartialEq)]
struct Reported {
    /// An encoded [`SessionState`].
    state: Vec<u8>,
    is_pinned: bool,
}

static BACKEND: Local<PooledBackend> = Local::new(PooledBackend {
    settings: None,
    pending: None,
    reported: Reported { state: Vec::new(), is_pinned: false },
});

/// Whether the running transaction may have changed a setting for good. This and its like in the
/// other modules keep everything here off the path of an ordinary transaction.
static SETTINGS_TOUCHED: Local<bool> = Local::new(false);

/// Defines the settings of sessions, and hooks some of PostgreSQL's. Call it in the postmaster.
pub fn define() {
    compiled::watch_settings();
    consistency::define();
    hba::define();
    identity::define();
    temporary::allow_any_buffer_count();
    settings::remember_configuration();
}

/// Begins a client's session on this backend.
fn open(startup_packet: &[u8]) {
    forget();
    startup::apply(startup_packet);
    consistency::changed_client();
    record_settings(SessionSettings::read());
    report_if_changed();
}

/// Notes the settings that this backend has between transactions from now on.
fn record_settings(settings: SessionSettings) {
    plans::keep_only_for(&settings);
    compiled::keep_only_for(&settings);
    BACKEND.with(|backend| backend.settings = Some(settings));
}

/// Continues a client's session on this backend.
fn adopt(bytes: &[u8]) {
    let state = match bytes {
        [] => SessionState { settings: SessionSettings::NONE, sequences: CurrentValues::default() },
        _ => codec::decode(bytes).unwrap_or_else(|error| {
            fail(PgSqlErrorCode::ERRCODE_PROTOCOL_VIOLATION, error.to_string())
        }),
    };
    currval::restore(state.sequences);
    if forget().as_ref() != Some(&state.settings) {
        state.settings.install();
        consistency::changed_client();
    }
    let has_role_by_name = state.settings.has_role_by_name();
    record_settings(if has_role_by_name { SessionSettings::read() } else { state.settings });
    let reported = Reported { state: bytes.to_vec(), is_pinned: pins::any() };
    BACKEND.with(|backend| backend.reported = reported);
    if has_role_by_name {
        report_if_changed();
    }
}

/// Ends the former client's session on this backend, and returns its settings if they are known.
fn forget() -> Option<SessionSettings> {
    timeout::disarm();
    if !link::IS_POOLED.get() {
        timeout::shield_adoptions();
    }
    link::IS_POOLED.set(true);
    BACKEND.with(|backend| {
        backend.reported.state.clear();
        backend.settings.take()
    })
}

/// Notes that a role is being created, altered or dropped, tentatively or in an applier.
pub fn on_role_access(access: pg_sys::ObjectAccessType::Type, role: pg_sys::Oid) {
    if access == pg_sys::ObjectAccessType::OAT_POST_CREATE {
        identity::note_created(role);
    }
    terminate::on_role_access(access, role);
}

/// Notes what a function that a client's statement is about to call may do to its session.
pub fn before_function(function: pg_sys::Oid) {
    timeout::before_function(function);
    match function.to_u32() {
        pg_sys::F_SET_CONFIG => SETTINGS_TOUCHED.set(true),
        pg_sys::F_SETSEED => pins::seeded(),
        // Functions in C, such as pg_trgm's `set_limit`, change settings with no statement.
        oid if oid >= pg_sys::FirstNormalObjectId && is_volatile_c(function) => {
            SETTINGS_TOUCHED.set(true);
        }
        _ => {}
    }
}

fn is_volatile_c(function: pg_sys::Oid) -> bool {
    catalog::function(function).is_some_and(|it| {
        it.prolang == sys::ClanguageId && it.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE
    })
}

/// Releases the session locks of a statement that is failing with this SQLSTATE, if it may be run
/// again.
pub fn on_uncaught_error(code: i32) {
    // The gateway turns the cancel of a pre-emption into 40001.
    if ["40001", "57014"].map(sqlstate).contains(&code) {
        advisory::undo_statement();
    }
}

/// Adds the session's locks and notifications to the write set, and reads the settings that a
/// commit would leave. It is not yet decided whether to hand the transaction off.
pub fn before_commit() {
    advisory::claim_held();
    notify::add_to_write_set();
    if SETTINGS_TOUCHED.get() {
        if settings::is_seed_set() {
            pins::seeded();
        }
        let settings = SessionSettings::read();
        BACKEND.with(|backend| backend.pending = Some(settings));
    }
}

/// Prepares for a commit in this backend, of a transaction that changed nothing that is replicated.
pub fn before_local_commit() {
    temporary::before_local_commit();
}

/// Reports the session that the coming rollback leaves. Returns the one that a commit leaves, if
/// that differs.
pub fn before_hand_off() -> Option<Session> {
    // The verdict is the barrier of whatever follows.
    consistency::expect_another(false);
    report_if_stale();
    let settings = BACKEND.with(|backend| {
        let pending = backend.pending.take();
        pending
            .filter(|pending| link::IS_POOLED.get() && Some(pending) != backend.settings.as_ref())
    });
    let settings = settings.inspect(SessionSettings::announce);
    match currval::with_names() {
        Some(sequences) => Some(describe(settings.or_else(pooled_settings)?, sequences)),
        None => settings.map(|settings| describe(settings, currval::saved())),
    }
}

/// Ends the session's part in a transaction that has committed here or been rolled back, and
/// reports any change to the gateway.
pub fn after_transaction(committed: bool) {
    // SAFETY: a plain global. It would end the backend just as another client is given it.
    unsafe { pg_sys::IdleSessionTimeout = 0 };
    SETTINGS_TOUCHED.set(false);
    notify::clear();
    advisory::after_transaction();
    identity::after_transaction();
    terminate::after_transaction();
    consistency::after_transaction();
    plans::after_transaction();
    compiled::after_transaction();
    timeout::after_transaction();
    temporary::after_transaction(committed);
    pins::after_transaction(committed);
    match BACKEND.with(|backend| backend.pending.take()).filter(|_| committed) {
        Some(settings) => {
            record_settings(settings);
            report_if_changed();
        }
        None => report_if_stale(),
    }
}

/// Forgets what the session has done since this subtransaction began.
pub fn after_savepoint_rollback(savepoint: pg_sys::SubTransactionId) {
    notify::roll_back_to(savepoint);
    pins::roll_back_to(savepoint);
    advisory::forget_since(savepoint);
}

/// Reports what has changed whatever becomes of the transaction.
fn report_if_stale() {
    // A convoy leaves the sequence memory of whichever rider ran last.
    if currval::take_changed()
        || crate::capture::convoy::is_running()
        || BACKEND.with(|backend| backend.reported.is_pinned) != pins::any()
    {
        report_if_changed();
    }
}

/// The session's settings between transactions, if the gateway holds this backend.
fn pooled_settings() -> Option<SessionSettings> {
    BACKEND.with(|backend| backend.settings.clone().filter(|_| link::IS_POOLED.get()))
}

/// Reports the session to the gateway, unless it knows already.
fn report_if_changed() {
    let Some(settings) = pooled_settings() else { return };
    let session = describe(settings, currval::saved());
    let now = Reported { state: session.state.clone(), is_pinned: session.pinned };
    if BACKEND.with(|backend| std::mem::replace(&mut backend.reported, now) != backend.reported) {
        link::report(&Report::Session(session));
    }
}

/// The session as it is reported to the gateway.
fn describe(settings: SessionSettings, sequences: CurrentValues) -> Session {
    Session {
        parsing: settings.parsing(),
        consistency: consistency::of(&settings),
        locking: crate::pg::isolation::is_locking(),
        read_committed: is_read_committed_in(&settings),
        retries: consistency::retries_of(&settings),
        pinned: pins::any(),
        settings_bytes: codec::encode(&settings).len(),
        state: codec::encode(&SessionState { settings, sequences }),
    }
}

/// Whether a transaction that names no level runs at READ COMMITTED, in a session with these settings.
fn is_read_committed_in(settings: &SessionSettings) -> bool {
    crate::pg::isolation::is_locking()
        && *settings.get(c"default_transaction_isolation") == *c"read committed"
}
