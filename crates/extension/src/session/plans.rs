//! Keeps one client's settings out of the cached statements that another client runs.
//!
//! A backend caches analyzed statements for the gateway's prepared statements and for PL/pgSQL. Each
//! holds its literals as they were read at the time, such as a `timestamptz` in that time zone. The
//! invariant: between transactions, all were analyzed under the settings of the backend's session.
//! Where that may not hold, all are invalidated, which PostgreSQL is free to do at any time.

use pgrx::pg_sys::{self, GucStackState};

use super::settings::{OF_ANALYSIS, Settings};
use crate::backend::Local;
use crate::settings::builtin;

/// A hash of the settings under which the cached statements were analyzed.
static ANALYZED_UNDER: Local<Option<u64>> = Local::new(None);

/// Whether the running transaction has analyzed a statement under settings of its own.
static IS_MIXED: Local<bool> = Local::new(false);

/// The session has these settings from now on.
pub fn keep_only_for(settings: &Settings) {
    let hash = settings.hash_of(OF_ANALYSIS);
    if ANALYZED_UNDER.with(|known| known.replace(hash)) != Some(hash) {
        invalidate();
    }
}

pub fn after_analysis() {
    static RECORDS: Local<Option<[*mut pg_sys::config_generic; OF_ANALYSIS.len()]>> =
        Local::new(None);
    let records = RECORDS.with(|it| *it.get_or_insert_with(|| OF_ANALYSIS.map(builtin)));
    let is_set = |record: *mut pg_sys::config_generic| {
        // SAFETY: records live as long as the process, and their stacks until the transaction ends.
        let mut saved =
            unsafe { std::iter::successors((*record).stack.as_ref(), |saved| saved.prev.as_ref()) };
        // A function's `SET` clause is the same for every client.
        saved.any(|saved| saved.state != GucStackState::GUC_SAVE)
    };
    if records.into_iter().any(is_set) {
        IS_MIXED.set(true);
    }
}

pub fn after_transaction() {
    if IS_MIXED.with(std::mem::take) {
        invalidate();
    }
}

fn invalidate() {
    // SAFETY: it only marks the cached statements, as an invalidation message would.
    unsafe { pg_sys::ResetPlanCache() };
}
