//! Keeps a statement from reporting that a name is missing when only this member lacks it.
//!
//! PostgreSQL looks up the names of a statement that [begins after another](super::barriers) before any hook, and so
//! before its barrier. If one is missing, the barrier is passed while that error is reported. If that brings an
//! object which the error names, the error becomes `40001`.

use std::ffi::CStr;

use interlock_link::{Answer, Ask};
use pgrx::pg_sys::{self, Oid, TransactionId};

use super::barriers;
use super::consistency::BARRIER_PATIENCE;
use crate::capture::convoy;
use crate::capture::transaction::overtaken;
use crate::data::position;
use crate::pg::barriers::is_each_statement_synchronized;
use crate::pg::error::sqlstate;
use crate::pg::settings::is_client;
use crate::pg::sys::unguarded::{errcode, errmsg_internal};
use crate::pg::{catalog, link};

/// The errors for an undefined table, column, function, object and schema, each with the catalogs in which
/// PostgreSQL has looked.
const LOOKUPS: [(&str, &[Oid]); 5] = [
    ("42P01", &[pg_sys::RelationRelationId, pg_sys::NamespaceRelationId]),
    ("42703", &[pg_sys::AttributeRelationId]),
    ("42883", &[pg_sys::ProcedureRelationId, pg_sys::OperatorRelationId]),
    ("42704", &[pg_sys::TypeRelationId, COLLATIONS, SEARCH_CONFIGURATIONS, CONSTRAINTS]),
    ("3F000", &[pg_sys::NamespaceRelationId]),
];

const COLLATIONS: Oid = Oid::from_u32(3456);
const SEARCH_CONFIGURATIONS: Oid = Oid::from_u32(3602);
const CONSTRAINTS: Oid = Oid::from_u32(2606);

/// How the rows of all those catalogs begin.
#[repr(C)]
struct Named {
    object: Oid,
    name: pg_sys::NameData,
}

/// An error is ending the client's statement.
pub fn on_uncaught_error(error: &mut pg_sys::ErrorData) {
    if is_stale(error) {
        overtaken::recode_as_conflict(error);
    }
}

/// Likewise for the error of a function's query, which a handler may catch. Returns whether that has become `40001`.
///
/// # Safety
/// An error is being reported, and has been through the callback of its query.
pub unsafe fn on_catchable_error() -> bool {
    // SAFETY: as the caller promises. The copy must not be made in the error's own context.
    unsafe {
        // A follower that catches an error runs again alone.
        if pg_sys::getinternalerrposition() <= 0 || convoy::is_following() {
            return false;
        }
        let context = pg_sys::MemoryContextSwitchTo(pg_sys::CurTransactionContext);
        let error = pg_sys::CopyErrorData();
        pg_sys::MemoryContextSwitchTo(context);
        // A cancel that has ended the wait is served before a handler's first statement.
        let is_stale = is_stale(&*error) && !link::is_canceled();
        pg_sys::FreeErrorData(error);
        if is_stale {
            errcode(sqlstate("40001"));
            errmsg_internal(c"%s".as_ptr(), overtaken::SCHEMA_CONFLICT.as_ptr());
        }
        is_stale
    }
}

/// Passes the barrier that a statement with this error has missed, if any, and says whether that may have mattered.
fn is_stale(error: &pg_sys::ErrorData) -> bool {
    // SAFETY: it only reads the transaction's state.
    let is_running = unsafe { pg_sys::IsTransactionState() };
    // Other names are looked up while their statement runs, and so after its barrier.
    let is_of_analysis = error.cursorpos > 0 || error.internalpos > 0;
    let lookup = LOOKUPS.iter().find(|(code, _)| sqlstate(code) == error.sqlerrcode);
    let Some((_, catalogs)) = lookup else { return false };
    let may_be_stale = is_of_analysis
        && is_running
        && is_client()
        && !barriers::has_just_passed()
        && is_each_statement_synchronized();
    if !may_be_stale {
        return false;
    }
    let seen = position::announced_schema_changes();
    // SAFETY: a plain global, and an error's message is terminated and stays while it is reported.
    let (horizon, message) = unsafe { (pg_sys::RecentXmin, CStr::from_ptr(error.message)) };
    // An applier that needs one of our locks ends this wait by a cancel.
    show_wait(pg_sys::PG_WAIT_EXTENSION);
    let answer = link::ask_until_canceled(&Ask::Synchronize, BARRIER_PATIENCE);
    show_wait(0);
    let is_named = |catalog: &Oid| may_have_new_name(*catalog, horizon, message.to_bytes());
    !matches!(answer, Ok(Answer::Done))
        || position::schema_changes() > seen && catalogs.iter().any(is_named)
}

/// Whether another transaction, which is no older than `horizon`, has written a row of the catalog whose name
/// is in `message`.
///
/// An error of analysis leaves no page locked and no cache half built, so a catalog can be read before the
/// abort. But interrupts are held, so this waits for no lock.
fn may_have_new_name(catalog: Oid, horizon: TransactionId, message: &[u8]) -> bool {
    let lock = pg_sys::AccessShareLock;
    // SAFETY: a transaction is running, the catalog is open while it is scanned, and its rows begin as `Named`.
    unsafe {
        if !pg_sys::ConditionalLockRelationOid(catalog, lock as _) {
            return true;
        }
        let (table, snapshot) = (catalog::open(catalog, lock), &raw mut pg_sys::SnapshotSelfData);
        let no_keys = catalog::null();
        let scan =
            pg_sys::systable_beginscan(table.as_ptr(), Oid::INVALID, false, snapshot, 0, no_keys);
        let mut is_found = false;
        while !is_found && let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            let writer = (*row.t_data).t_choice.t_heap.t_xmin;
            let name = &(*pg_sys::GETSTRUCT(row).cast::<Named>()).name;
            is_found = pg_sys::TransactionIdFollowsOrEquals(writer, horizon)
                && !pg_sys::TransactionIdIsCurrentTransactionId(writer)
                && has_word(message, CStr::from_ptr(name.data.as_ptr()).to_bytes());
        }
        pg_sys::systable_endscan(scan);
        is_found
    }
}

/// Whether `word` is in `text`, and not only as part of a longer name. That holds in every language of messages.
fn has_word(text: &[u8], word: &[u8]) -> bool {
    let continues_name =
        |byte: Option<&u8>| byte.is_some_and(|it| it.is_ascii_alphanumeric() || *it == b'_');
    (0..text.len()).any(|at| {
        let (before, rest) = text.split_at(at);
        rest.starts_with(word)
            && !continues_name(before.last())
            && !continues_name(rest.get(word.len()))
    })
}

/// Sets the wait event of `pg_stat_activity`.
fn show_wait(event: u32) {
    // SAFETY: the pointer is always valid, and this is all that `pgstat_report_wait_start` does.
    unsafe { pg_sys::my_wait_event_info.write_volatile(event) };
}
