//! Tells the gateway which tables a batch was writing when it was rolled back. A batch among busy
//! rows seldom gets as far as a write set, and the gateway has nothing else to fence off for it.

use interlock_changes::schema::Name;
use interlock_link::{Abandoned, BATCH_ROWS_MIN, Report};
use interlock_writeset::Key;
use pgrx::pg_sys;
use rustc_hash::FxHashMap;

use super::snapshot;
use crate::data::last_change;
use crate::data::table::{LockKeys, Table};
use crate::pg::backend::pointers;
use crate::pg::lifetime::PerTransaction;
use crate::pg::{compat, link};

/// Whether the transaction has begun to write, and has not been handed off.
static WRITING: PerTransaction<bool> = PerTransaction::new(false);

/// Tables that the transaction had used, and whose writers kept its snapshot from moving.
static OVERTAKEN: PerTransaction<Vec<(u32, Key)>> =
    PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// The transaction is about to fail, because it used a busy table before it took a table lock. It
/// would do so at every try, unless that table were fenced from the start. `former` has the names
/// of those that the catalog no longer has, or has under a name that their writers do not know.
pub fn note_overtaken(former: &[(pg_sys::Oid, Name)]) {
    let has_changed = |&table: &pg_sys::Oid| last_change::of_rows(table) > snapshot::position();
    let tables = snapshot::used().into_iter().filter(has_changed);
    let mut keys: FxHashMap<_, _> =
        tables.filter_map(|it| Some((it.to_u32(), LockKeys::of(it)?.writers))).collect();
    keys.extend(former.iter().map(|(table, name)| (table.to_u32(), name.key())));
    OVERTAKEN.set(keys.into_iter().collect());
}

/// Describes the tables now, since an abort may not read the catalog.
///
/// # Safety
/// The executor has just started `query`.
pub unsafe fn prepare(query: *mut pg_sys::QueryDesc) {
    // SAFETY: a started query has its result relations open.
    unsafe {
        let results = (*(*query).estate).es_opened_result_relations;
        for relation in pointers::<pg_sys::ResultRelInfo>(results).map(|it| (*it).ri_RelationDesc) {
            if crate::capture::rows::is_replicated(relation) {
                Table::of(relation);
                WRITING.set(true);
            }
        }
    }
}

/// A write set with so many claims is about to be handed off, and may yet lose.
pub fn before_hand_off(claims: usize) {
    if claims >= BATCH_ROWS_MIN && !crate::capture::convoy::is_running() {
        at_abort();
    }
    WRITING.set(false);
    OVERTAKEN.with(Vec::clear);
}

/// Whether the transaction may have been a batch that has written, and has not been handed off.
pub fn may_be_batch() -> bool {
    WRITING.get() && !crate::capture::convoy::is_running()
}

pub fn at_abort() {
    let mut tables = OVERTAKEN.with(std::mem::take);
    if !WRITING.get() && tables.is_empty() {
        return;
    }
    compat::written_tables(|table, counts| {
        if counts.inserted + counts.updated + counts.deleted >= BATCH_ROWS_MIN as i64 {
            tables.extend(Table::known_key(table).map(|key| (table.to_u32(), key)));
        }
    });
    if !tables.is_empty() {
        // SAFETY: a plain global. It is not the owner of a `SECURITY DEFINER` function.
        let role = unsafe { pg_sys::GetOuterUserId() }.to_u32();
        link::tell_gateway(&Report::Abandoned(Abandoned { role, tables }));
    }
}
