//! A truncation or a rewrite leaves nothing for older snapshots, so PostgreSQL shows them an empty
//! table. Under `READ COMMITTED` nobody notices. Here every transaction has an older snapshot, even
//! one statement that waited for the lock, and would be shown a state that never existed.
//!
//! The same goes for a table that was created since the snapshot, unless it is still empty. Then
//! the snapshot shows it as it really is, and the transaction may use it.

use interlock_writeset::Position;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgRelation, PgSqlErrorCode, pg_guard};

use super::catalog::{self, Class, null};
use super::tree::Tree;
use crate::backend::{Local, pointers};
use crate::error::raise;
use crate::{compat, transaction};

/// Whether any relation has changed during this transaction. If none has, none is newer than its
/// snapshot, which keeps all this off the path of an ordinary statement.
static INVALIDATED: Local<bool> = Local::new(false);

/// A table that is newer than the snapshot, and had no row when this transaction first used it.
struct Adopted {
    class: Class,
    /// It was empty at this position.
    empty_at: Position,
}

static ADOPTED: Local<Vec<Adopted>> = Local::new(Vec::new());

/// The position from which a writer claims this table, if that is later than its snapshot.
pub fn adopted_at(table: Oid) -> Option<Position> {
    ADOPTED.with(|all| all.iter().find(|it| it.class.0.oid == table).map(|it| it.empty_at))
}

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
    ADOPTED.with(Vec::clear);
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
    let relation = unsafe { PgRelation::open(table) };
    let identity = |it: &Class| (it.0.relfilenode, it.0.relnamespace, it.0.relname.data);
    let mut versions = in_snapshot(
        pg_sys::ClassOidIndexId,
        (pg_sys::Anum_pg_class_oid, pg_sys::F_OIDEQ, table.into()),
    );
    if versions.is_empty() && !compat::has_file_of_this_transaction(&relation) {
        versions.extend(adopt(&relation, now));
    }
    // If we altered the table ourselves, we see both our version and the one before the snapshot.
    let is_same = |then: &Class| identity(then) == identity(&now);
    if compat::has_file_of_this_transaction(&relation)
        || !versions.is_empty() && versions.iter().all(is_same)
    {
        return;
    }
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    let message = "could not serialize access due to concurrent schema change";
    let detail = format!(
        "Table \"{}\" was replaced, or created and filled, after this transaction began.",
        relation.name()
    );
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(detail)
            .set_hint("Retry the transaction."),
    )
}

/// Lets the transaction use a table that its snapshot does not know, if that misleads it in nothing.
/// Returns the table as it was when that was first allowed.
fn adopt(relation: &PgRelation, now: Class) -> Option<Class> {
    let known = |all: &mut Vec<Adopted>| {
        all.iter().map(|it| it.class).find(|class| class.0.oid == now.0.oid)
    };
    if let Some(class) = ADOPTED.with(known) {
        return Some(class);
    }
    // Whatever committed up to here has put its rows into the file by the time that we look.
    let empty_at = transaction::visible_position();
    let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
    // SAFETY: the table is open, and has storage.
    let is_empty = unsafe { pg_sys::RelationGetNumberOfBlocksInFork(relation.as_ptr(), fork) } == 0;
    // The rows of a table that it has replaced may have gone to where the snapshot cannot see them.
    let name =
        (pg_sys::Anum_pg_class_relname, pg_sys::F_NAMEEQ, now.0.relname.data.as_ptr().into());
    let has_lost_name =
        |then: &Class| then.0.relnamespace == now.0.relnamespace || Class::of(then.0.oid).is_none();
    let replaces_another = in_snapshot(pg_sys::ClassNameNspIndexId, name).iter().any(has_lost_name);
    (is_empty && !replaces_another).then(|| {
        ADOPTED.with(|all| all.push(Adopted { class: now, empty_at }));
        now
    })
}

/// The rows of `pg_class` that the snapshot sees with this value in the first column of an index.
/// `equals` is the function that compares such values.
fn in_snapshot(index: u32, (column, equals, value): (u32, u32, pg_sys::Datum)) -> Vec<Class> {
    let classes = catalog::open(pg_sys::RelationRelationId, pg_sys::AccessShareLock);
    let (mut key, mut versions) = (pg_sys::ScanKeyData::default(), Vec::new());
    // SAFETY: the usual scan of a catalog by its index, and rows are copied before the next.
    unsafe {
        let strategy = pg_sys::BTEqualStrategyNumber as _;
        pg_sys::ScanKeyInit(&mut key, column as _, strategy, equals.into(), value);
        let (index, snapshot) = (index.into(), pg_sys::GetTransactionSnapshot());
        let scan = pg_sys::systable_beginscan(classes.as_ptr(), index, true, snapshot, 1, &mut key);
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            versions.push(Class(pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_class>().read()));
        }
        pg_sys::systable_endscan(scan);
    }
    versions
}
