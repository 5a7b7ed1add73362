//! `interlock.consistency` and `interlock.retries`.
//!
//! The gateway acts on both, but it learns of a `SET` only when the backend is next idle. Until
//! then it is for this module to keep a synchronized read from being stale.

use std::ffi::{CStr, c_int, c_void};
use std::ptr;

use interlock_link::{Ask, Consistency};
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgSqlErrorCode, pg_guard, pg_sys};

use super::settings::Settings;
use crate::backend::Local;
use crate::error::raise;
use crate::link;
use crate::settings::is_client;

const CONSISTENCY_NAME: &CStr = c"interlock.consistency";
const RETRIES_NAME: &CStr = c"interlock.retries";

/// The setting's values, in the order of their numbers.
const LEVELS: [(&CStr, Option<Consistency>); 3] = [
    (c"auto", None),
    (c"local", Some(Consistency::Local)),
    (c"synchronized", Some(Consistency::Synchronized)),
];
const SYNCHRONIZED: c_int = 2;

static mut LEVEL: c_int = 0;
static RETRIES: GucSetting<i32> = GucSetting::<i32>::new(20);

/// Whether this transaction asked for synchronized reads, and has not yet waited for the group.
static BARRIER_DUE: Local<bool> = Local::new(false);

pub fn define() {
    let entry = |name, val| pg_sys::config_enum_entry { name, val, hidden: false };
    let levels = LEVELS.iter().zip(0..).map(|((name, _), number)| entry(name.as_ptr(), number));
    let levels = levels.chain([entry(ptr::null(), 0)]).collect::<Vec<_>>().leak();
    // SAFETY: everything passed lives as long as the process.
    unsafe {
        pg_sys::DefineCustomEnumVariable(
            CONSISTENCY_NAME.as_ptr(),
            c"Whether a transaction first waits for every commit the group has acknowledged."
                .as_ptr(),
            c"With auto, only the first transaction of a connection waits.".as_ptr(),
            &raw mut LEVEL,
            0,
            levels.as_ptr(),
            pg_sys::GucContext::PGC_USERSET,
            0,
            None,
            Some(assigned),
            None,
        );
    }
    GucRegistry::define_int_guc(
        RETRIES_NAME,
        c"How often a transaction that lost is run again, if its client has seen nothing of it.",
        c"",
        &RETRIES,
        0,
        1000,
        GucContext::Userset,
        GucFlags::default(),
    );
}

pub fn of(settings: &Settings) -> Option<Consistency> {
    let value = settings.get(CONSISTENCY_NAME);
    LEVELS.iter().find(|(name, _)| **name == *value).and_then(|&(_, level)| level)
}

pub fn retries_of(settings: &Settings) -> u32 {
    settings.get(RETRIES_NAME).to_string_lossy().parse().expect("PostgreSQL checked the range")
}

#[pg_guard]
unsafe extern "C-unwind" fn assigned(level: c_int, _extra: *mut c_void) {
    // SAFETY: a plain global. Outside a live transaction this is a rollback restoring a value.
    if level == SYNCHRONIZED && unsafe { LEVEL != SYNCHRONIZED && pg_sys::IsTransactionState() } {
        BARRIER_DUE.set(is_client());
    }
}

fn is_barrier_due() -> bool {
    // SAFETY: a plain global.
    BARRIER_DUE.get() && unsafe { LEVEL == SYNCHRONIZED }
}

fn pass_barrier() {
    link::ask(&Ask::Synchronize);
    BARRIER_DUE.set(false);
}

/// PostgreSQL takes the snapshot before any hook of the next statement, so the wait comes now.
pub fn after_set() {
    // SAFETY: a plain global.
    if is_barrier_due() && unsafe { !pg_sys::FirstSnapshotSet } {
        pass_barrier();
    }
}

pub fn before_query() {
    if is_barrier_due() {
        let report = ErrorReport::new(
            PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION,
            "cannot synchronize a transaction after its first query",
            "interlock",
        );
        raise(report.set_hint("Set interlock.consistency before the transaction's first query."));
    }
}

/// The same query string may go on with another transaction.
pub fn before_local_commit() {
    if is_barrier_due() {
        pass_barrier();
    }
}

/// The gateway knows the setting of a session that it has just moved here.
pub fn changed_client() {
    BARRIER_DUE.set(false);
}

pub fn after_transaction() {
    BARRIER_DUE.set(false);
}
