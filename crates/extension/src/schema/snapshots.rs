//! A truncation or a rewrite leaves nothing for older snapshots, so PostgreSQL shows them an empty
//! table. Under `READ COMMITTED` nobody notices. Here every transaction has an older snapshot, even
//! one statement that waited for the lock, and would be shown a state that never existed.

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, pg_guard};

use super::catalog::{self, Class, null};
use super::tree::Tree;
use crate::backend::{Local, pointers};
use crate::compat;
use crate::error::raise;

/// Whether any relation has changed during this transaction. If none has, none is newer than its
/// snapshot, which keeps all this off the path of an ordinary statement.
static INVALIDATED: Local<bool> = Local::new(false);

pub fn install() {
    #[pg_guard]
    unsafe extern "C-unwind" fn on_invalidation(_argument: pg_sys::Datum, _relation: Oid) {
        INVALIDATED.set(true);
    }
    // SAFETY: the callback lives as long as the process.
    unsafe { pg_sys::CacheRegisterRelcacheCallback(Some(on_invalidation), 0.into()) };
}

pub fn on_transaction_end() {
    INVALIDATED.set(false);
}

/// # Safety
/// `planned` is a plan whose relations are locked.
pub unsafe fn check_plan(planned: *const pg_sys::PlannedStmt) {
    if INVALIDATED.get() {
        // SAFETY: as the caller promises.
        unsafe {
            pointers::<pg_sys::RangeTblEntry>((*planned).rtable).for_each(|it| check((*it).relid))
        };
    }
}

/// `COPY table TO` reads without a plan.
pub fn check_copy(tree: Tree) {
    let Some(copy) = tree.get::<pg_sys::CopyStmt>() else { return };
    if !copy.is_from && !copy.relation.is_null() {
        let lock = pg_sys::AccessShareLock as _;
        // SAFETY: it is the statement's own name for the table, and the lock that it will take.
        check(unsafe { pg_sys::RangeVarGetRelidExtended(copy.relation, lock, 0, None, null()) });
    }
}

/// Fails if a table, which must be locked, is not the one that the snapshot knows by its name.
fn check(table: Oid) {
    let holds_rows = |it: &Class| it.is_replicated() && !it.is(pg_sys::RELKIND_SEQUENCE);
    let Some(now) = INVALIDATED.get().then(|| Class::of(table)).flatten().filter(holds_rows) else {
        return;
    };
    // SAFETY: the table exists.
    let relation = unsafe { pgrx::PgRelation::open(table) };
    let identity = |it: &Class| (it.0.relfilenode, it.0.relnamespace, it.0.relname.data);
    let versions = versions_in_snapshot(table);
    // If we altered the table ourselves, we see both our version and the one before the snapshot.
    let is_same = |then: &Class| identity(then) == identity(&now);
    if compat::has_file_of_this_transaction(&relation)
        || !versions.is_empty() && versions.iter().all(is_same)
    {
        return;
    }
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    let message = "could not serialize access due to concurrent schema change";
    let detail =
        format!("Table \"{}\" was replaced after this transaction began.", relation.name());
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(detail)
            .set_hint("Retry the transaction."),
    )
}

fn versions_in_snapshot(table: Oid) -> Vec<Class> {
    let classes = catalog::open(pg_sys::RelationRelationId, pg_sys::AccessShareLock);
    let (mut key, mut versions) = (pg_sys::ScanKeyData::default(), Vec::new());
    // SAFETY: the usual scan of a catalog by its index, and rows are copied before the next.
    unsafe {
        let (column, equal) = (pg_sys::Anum_pg_class_oid as _, pg_sys::BTEqualStrategyNumber as _);
        pg_sys::ScanKeyInit(&mut key, column, equal, pg_sys::F_OIDEQ.into(), table.into());
        let (index, snapshot) = (pg_sys::ClassOidIndexId.into(), pg_sys::GetTransactionSnapshot());
        let scan = pg_sys::systable_beginscan(classes.as_ptr(), index, true, snapshot, 1, &mut key);
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            versions.push(Class(pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_class>().read()));
        }
        pg_sys::systable_endscan(scan);
    }
    versions
}
