//! What outlives a transaction, and how it follows a client from one pooled backend to the next.
//!
//! Settings and sequence memory travel as bytes that the gateway keeps. What cannot travel pins
//! the backend. The invariant: whenever this backend is idle, the [`Session`] it last reported or
//! adopted describes it. README.md has the argument.

pub mod barriers;
mod consistency;
pub mod copies;
pub mod dblink;
mod deallocate;
mod deferred_begin;
pub mod direct_reads;
pub mod effects;
mod functions;
mod identity;
pub mod inlined;
pub mod libraries;
pub mod local_ids;
pub mod new_names;
pub mod notify;
mod pins;
mod placeholders;
mod plans;
pub mod portals;
pub mod privileged;
pub mod query_text;
mod saved;
pub mod search_path;
mod settings;
mod startup;
mod temporary;
pub mod terminate;
mod timeout;

use std::ffi::CStr;

use interlock_link::lane::Duty;
use interlock_link::{Adoption, KeptInBackend, Report, Session};
use interlock_writeset::codec;
use pgrx::{PgSqlErrorCode, pg_sys};
use serde::{Deserialize, Serialize};

pub use self::consistency::{before_next_transaction, before_query};
pub use self::deferred_begin::date_transaction;
pub use self::functions::adopt as adopt_by_call;
pub use self::placeholders::are_new as has_new_custom_settings;
pub use self::placeholders::before_use as before_settings_are_used;
pub use self::plans::{
    after_analysis, before_inlining, guarded_calls, note_settings as before_planning,
};
pub use self::saved::Kept;
use self::settings::Settings;
pub use self::temporary::note_created;
pub use self::timeout::{after_answer, drop_late_timeout};
use crate::capture::transaction::{self, statement};
use crate::locks::{self, advisory, last_holders, unlocked};
use crate::pg::backend::{self, Local, text};
use crate::pg::catalog::{self, C_LANGUAGE};
use crate::pg::error::{fail, sqlstate};
use crate::pg::lifetime::PerTransaction;
use crate::pg::link::{self, is_pooled, tell_gateway};
use crate::pg::parser_settings::OF_PARSING;
use crate::pg::settings::is_client;
use crate::pg::utility::Utility;
use crate::pg::{compiled, isolation, lifetime};
use crate::row_locks::rerun;
use crate::sequences::currval::{self, Memory};

/// What travels.
#[derive(Serialize, Deserialize)]
struct State {
    settings: Settings,
    sequences: Memory,
}

struct Backend {
    /// The settings between transactions; unknown after a change of client that failed.
    settings: Option<Settings>,
    /// The settings that the committing transaction leaves.
    pending: Option<Settings>,
    /// What the gateway believes: the state's bytes, and what pins us, if anything does.
    known: (Vec<u8>, Option<KeptInBackend>),
}

static BACKEND: Local<Backend> =
    Local::new(Backend { settings: None, pending: None, known: (Vec::new(), None) });

/// Whether the running transaction may have changed a setting for good. This and its like in the
/// other modules keep everything here off the path of an ordinary transaction.
static SETTINGS_TOUCHED: PerTransaction<bool> = PerTransaction::new(false);

/// Whether the running transaction installs another session's settings.
static IS_CHANGING_CLIENT: PerTransaction<bool> = PerTransaction::new(false);

pub fn define() {
    compiled::watch_settings();
    consistency::define();
    identity::define();
    local_ids::install();
    pins::watch_seed();
    privileged::watch_set_config();
    temporary::allow_any_buffer_count();
    timeout::leave_idle_sessions_to_gateway();
    settings::remember_configuration();
}

/// Begins a client's session on this backend.
fn open(startup_packet: &[u8]) {
    forget();
    startup::apply(startup_packet);
    consistency::after_install();
    settle(Settings::read());
    report_if_changed();
}

/// Notes the settings that this backend has between transactions from now on.
fn settle(settings: Settings) {
    consistency::settle(&settings);
    timeout::settle(&settings);
    plans::keep_only_for(&settings);
    if compiled::keep_only_for(settings.hash_of(OF_PARSING)) {
        inlined::changed_reading();
    }
    BACKEND.with(|backend| backend.settings = Some(settings));
}

/// Continues a client's session on this backend.
fn adopt(argument: &[u8]) -> Option<Duty<'_>> {
    let malformed = |error: codec::Malformed| -> ! {
        fail(PgSqlErrorCode::ERRCODE_PROTOCOL_VIOLATION, error.to_string())
    };
    let Adoption { write_locks, is_another_client, state, begun, lane, queued } =
        codec::decode(argument).unwrap_or_else(|it| malformed(it));
    if is_another_client {
        end_client();
    }
    isolation::WRITE_LOCKS.set(write_locks);
    deferred_begin::NEXT.set(begun);
    crate::locks::time_in_line::adopt(queued);
    let Some(bytes) = state else { return lane };
    let state = match bytes {
        [] => State { settings: Settings::NONE, sequences: Memory::default() },
        _ => codec::decode(bytes).unwrap_or_else(|it| malformed(it)),
    };
    currval::restore(state.sequences);
    if forget().as_ref() != Some(&state.settings) {
        state.settings.install();
        consistency::after_install();
    }
    placeholders::add_missing(&state.settings.placeholders);
    let has_role_by_name = state.settings.has_role_by_name();
    settle(if has_role_by_name { state.settings.read_again() } else { state.settings });
    BACKEND.with(|backend| backend.known = (bytes.to_vec(), pins::summary()));
    if has_role_by_name {
        report_if_changed();
    }
    lane
}

/// The backend passes to another client. Besides our own state, that ends what PostgreSQL has compiled for the last.
fn end_client() {
    lifetime::end_client();
    compiled::changed_client();
    inlined::changed_reading();
}

fn forget() -> Option<Settings> {
    IS_CHANGING_CLIENT.set(true);
    isolation::begin_session();
    timeout::disarm();
    placeholders::before_install();
    if !is_pooled() {
        timeout::shield_adoptions();
        plans::watch_names();
        plans::watch_roles();
    }
    link::note_pooled();
    BACKEND.with(|backend| {
        backend.known.0.clear();
        backend.settings.take()
    })
}

/// Wraps every utility statement.
pub fn around_utility(utility: &Utility, run: impl FnOnce()) {
    use pg_sys::NodeTag::*;
    terminate::before_utility(utility);
    if !is_client() {
        return run();
    }
    placeholders::before_use();
    crate::schema::claims::fresh_plans::note_statement();
    let node = utility.node();
    match utility.tag() {
        // Drivers send some of these by themselves, and ignore their errors.
        T_TransactionStmt | T_DeallocateStmt | T_DiscardStmt | T_ClosePortalStmt
        | T_UnlistenStmt => {}
        T_VariableSetStmt | T_VariableShowStmt | T_PrepareStmt | T_ListenStmt => {
            locks::before_statement(false);
        }
        _ => {
            privileged::before_utility(utility.tag());
            let is_later = !barriers::has_just_passed();
            consistency::before_statement(|| barriers::Reads::Tables);
            if is_later && barriers::has_just_passed() {
                crate::schema::claims::hidden_tables::after_late_barrier_of(utility);
            }
            // These are one statement with the query that they start.
            if !matches!(
                utility.tag(),
                T_ExecuteStmt | T_DeclareCursorStmt | T_ExplainStmt | T_CopyStmt
            ) {
                barriers::note_work();
            }
            crate::schema::claims::fresh_plans::before_utility(utility.tag());
        }
    }
    // SAFETY: the tag says which statement the node is.
    unsafe {
        match utility.tag() {
            T_VariableSetStmt => {
                let set = &*node.cast::<pg_sys::VariableSetStmt>();
                // The name of a custom setting outlasts even a local value.
                if !set.is_local || !set.name.is_null() && text(set.name).contains('.') {
                    SETTINGS_TOUCHED.set(true);
                }
                let imports = !set.name.is_null() && text(set.name) == "TRANSACTION SNAPSHOT";
                if imports {
                    local_ids::snapshots::before_import(set);
                    transaction::snapshot::note_imported();
                }
                privileged::around_set(set, run);
                if imports {
                    crate::schema::online::young_indexes::after_import();
                }
                use pg_sys::VariableSetKind::{VAR_RESET, VAR_RESET_ALL};
                consistency::after_set(matches!(set.kind, VAR_RESET | VAR_RESET_ALL));
            }
            T_TransactionStmt => {
                use pg_sys::TransactionStmtKind::{TRANS_STMT_COMMIT, TRANS_STMT_ROLLBACK};
                let pg_sys::TransactionStmt { kind, chain, .. } = *node.cast();
                match chain {
                    true => isolation::around_chain(kind == TRANS_STMT_COMMIT, run),
                    false => run(),
                }
                deferred_begin::after_transaction_statement(chain);
                if matches!(kind, TRANS_STMT_COMMIT | TRANS_STMT_ROLLBACK) && utility.is_top_level()
                {
                    consistency::expect_another(statement::rest_at(utility).is_some());
                    // The end of a failed block calls no callback.
                    timeout::drop_unserved();
                }
            }
            T_CopyStmt => {
                let copy = &*node.cast::<pg_sys::CopyStmt>();
                if !copy.is_from && consistency::may_take_stale_snapshot() {
                    consistency::before_copy(false);
                }
                before_query(None, false);
                barriers::note_work();
                if copy.is_program {
                    unlocked::before_outside_effect();
                }
                consistency::around_copy(copy.is_from, run);
            }
            T_LoadStmt => {
                effects::before_opaque_code();
                run();
            }
            T_DiscardStmt => {
                run();
                discarded((*node.cast::<pg_sys::DiscardStmt>()).target);
            }
            T_PrepareStmt => {
                run();
                pins::prepared(CStr::from_ptr((*node.cast::<pg_sys::PrepareStmt>()).name));
            }
            T_DeallocateStmt => {
                let name = (*node.cast::<pg_sys::DeallocateStmt>()).name;
                let name = (!name.is_null()).then(|| CStr::from_ptr(name));
                deallocate::around(utility, name, run);
            }
            T_DeclareCursorStmt => {
                run();
                let cursor = &*node.cast::<pg_sys::DeclareCursorStmt>();
                if cursor.options & pg_sys::CURSOR_OPT_HOLD as i32 != 0 {
                    pins::declared(CStr::from_ptr(cursor.portalname));
                }
            }
            T_ListenStmt => {
                run();
                pins::listen(text((*node.cast::<pg_sys::ListenStmt>()).conditionname));
                tell_gateway(&Report::Pinning(true));
            }
            T_UnlistenStmt => {
                run();
                let channel = (*node.cast::<pg_sys::UnlistenStmt>()).conditionname;
                pins::unlisten((!channel.is_null()).then(|| text(channel)));
            }
            T_NotifyStmt => {
                let notify = &*node.cast::<pg_sys::NotifyStmt>();
                let payload = if notify.payload.is_null() { "" } else { text(notify.payload) };
                notify::record(text(notify.conditionname), payload);
            }
            T_CreateStmt | T_CreateTableAsStmt => temporary::around_creation(utility, run),
            _ => run(),
        }
    }
}

fn discarded(target: pg_sys::DiscardMode::Type) {
    if target == pg_sys::DiscardMode::DISCARD_ALL {
        SETTINGS_TOUCHED.set(true);
        pins::unlisten(None);
        advisory::release_all();
        tell_gateway(&Report::Deallocate(None));
    }
    if matches!(target, pg_sys::DiscardMode::DISCARD_ALL | pg_sys::DiscardMode::DISCARD_SEQUENCES) {
        currval::discard();
    }
    backend::note_temporary_access();
    consistency::after_set(true);
}

/// A role is being created, altered or dropped, tentatively or in an applier.
pub fn on_role_access(access: pg_sys::ObjectAccessType::Type, role: pg_sys::Oid) {
    if access == pg_sys::ObjectAccessType::OAT_POST_CREATE {
        identity::note_created(role);
    }
    terminate::on_role_access(access, role);
}

/// A client's statement is about to call this function, perhaps many times.
pub fn before_function(function: pg_sys::Oid) {
    privileged::before_function(function);
    timeout::before_function(function);
    effects::before_call(function);
    placeholders::before_use();
    plans::before_function(function);
    local_ids::transaction_ids::before_function(function);
    match function.to_u32() {
        pg_sys::F_SET_CONFIG => SETTINGS_TOUCHED.set(true),
        pg_sys::F_SETSEED => pins::seeded(),
        // Functions in C, such as pg_trgm's `set_limit`, change settings with no statement.
        oid if oid >= pg_sys::FirstNormalObjectId && is_volatile_c(function) => {
            SETTINGS_TOUCHED.set(true);
            locks::before_opaque_function();
            rerun::forgo();
        }
        _ => {}
    }
}

fn is_volatile_c(function: pg_sys::Oid) -> bool {
    catalog::function(function).is_some_and(|it| {
        it.prolang == C_LANGUAGE && it.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE
    })
}

/// An error with this SQLSTATE is ending the client's statement.
pub fn on_uncaught_error(code: i32) {
    // The gateway turns the cancel of a pre-emption into 40001.
    if ["40001", "57014"].map(sqlstate).contains(&code) {
        advisory::undo_statement();
    }
}

/// The transaction has reached its commit, and it is not yet decided whether to hand it off.
pub fn before_commit() {
    advisory::claim_held();
    local_ids::addresses::before_commit();
    // The member checks the locks of a write set, and may get them back. A session's cannot be.
    if last_holders::has_held_advisory_lock() {
        locks::check_not_lost(!transaction::has_changes());
    }
    notify::add_to_write_set();
    privileged::before_commit();
    if SETTINGS_TOUCHED.get() {
        let mut settings = Settings::read();
        settings.unchecked = privileged::unchecked_among(&settings);
        settings.placeholders = placeholders::names();
        BACKEND.with(|backend| backend.pending = Some(settings));
    }
}

/// The transaction commits here, as it changed nothing that is replicated.
pub fn before_local_commit() {
    temporary::before_local_commit();
}

/// The transaction is about to be handed off. Returns the session that a commit leaves, if it
/// differs from what the rollback leaves.
pub fn before_hand_off() -> Option<Session> {
    // The verdict is the barrier of whatever follows.
    consistency::expect_another(false);
    report_if_stale();
    let settings = BACKEND.with(|backend| {
        let pending = backend.pending.take();
        pending.filter(|pending| is_pooled() && Some(pending) != backend.settings.as_ref())
    });
    let settings = settings.inspect(Settings::announce);
    match currval::with_names() {
        Some(sequences) => Some(describe(settings.or_else(pooled_settings)?, sequences)),
        None => settings.map(|settings| describe(settings, currval::saved())),
    }
}

/// The transaction has committed here, or has been rolled back.
pub fn after_transaction(committed: bool) {
    if !transaction::statement::is_committing_in_place() {
        isolation::follow_chain(committed);
    }
    if !committed {
        deferred_begin::NEXT.set(None);
    }
    advisory::after_transaction();
    local_ids::after_transaction(committed);
    plans::after_transaction();
    compiled::after_transaction();
    timeout::after_transaction();
    temporary::after_transaction(committed);
    pins::after_transaction(committed);
    match BACKEND.with(|backend| backend.pending.take()).filter(|_| committed) {
        Some(settings) => {
            settle(settings);
            report_if_changed();
        }
        None => report_if_stale(),
    }
    placeholders::after_transaction();
}

pub fn after_savepoint_rollback(savepoint: pg_sys::SubTransactionId) {
    notify::roll_back_to(savepoint);
    pins::roll_back_to(savepoint);
    plans::roll_back_to(savepoint);
    advisory::forget_since(savepoint);
}

/// Reports what has changed whatever becomes of the transaction.
fn report_if_stale() {
    let has_new_names = placeholders::are_new();
    if has_new_names {
        let names = placeholders::names();
        BACKEND.with(|backend| backend.settings.as_mut().map(|it| it.placeholders = names));
    }
    // A convoy leaves the sequence memory of whichever rider ran last.
    if currval::take_changed()
        || has_new_names
        || crate::capture::convoy::is_running()
        || BACKEND.with(|backend| backend.known.1.clone()) != pins::summary()
    {
        report_if_changed();
    }
}

fn pooled_settings() -> Option<Settings> {
    BACKEND.with(|backend| backend.settings.clone().filter(|_| is_pooled()))
}

fn report_if_changed() {
    let Some(settings) = pooled_settings() else { return };
    let session = describe(settings, currval::saved());
    let now = (session.state.clone(), session.pinned.then(|| session.kept.clone()));
    if BACKEND.with(|backend| std::mem::replace(&mut backend.known, now) != backend.known) {
        link::report(&Report::Session(session));
    }
}

fn describe(settings: Settings, sequences: Memory) -> Session {
    let settings_bytes = codec::encode(&settings).len();
    let kept = pins::summary();
    Session {
        parsing: settings.parsing(),
        consistency: consistency::of(&settings),
        locking: isolation::allows_lost_updates(),
        optimistic: !isolation::allows_lost_updates()
            && matches!(settings.get(isolation::OPTIMISTIC_NAME).to_bytes(), b"on" | b"true"),
        retries: consistency::retries_of(&settings),
        idle_timeout_ms: timeout::idle_ms_of(&settings),
        idle_in_block_timeout_ms: timeout::idle_in_block_ms_of(&settings),
        statement_timeout_ms: timeout::statement_ms_of(&settings),
        lock_timeout_ms: timeout::lock_ms_of(&settings),
        pinned: kept.is_some(),
        kept: kept.unwrap_or_default(),
        settings_bytes,
        values_bytes: settings_bytes - codec::encode(&settings.placeholders).len(),
        state: codec::encode(&State { settings, sequences }),
    }
}
