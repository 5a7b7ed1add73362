//! Temporary objects. They pin the backend, and a hand-off would roll back changes to them.
//!
//! So a transaction may be handed off only if its commit would leave them as it found them. That
//! still allows the usual staging table, created `ON COMMIT DROP` or `ON COMMIT DELETE ROWS`.

use std::ptr;

use pgrx::pg_sys::{self, Oid};

use crate::backend::Local;
use crate::compat;
use crate::error::refuse;

/// `pg_depend`, and its index on the referenced object.
const DEPENDENCIES: Oid = Oid::from_u32(2608);
const DEPENDENCIES_BY_REFERENCE: Oid = Oid::from_u32(2674);

/// The start of a row of `pg_depend`.
#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
struct Object {
    catalog: Oid,
    id: Oid,
}

#[derive(Default)]
struct Census {
    objects: Vec<Object>,
    /// Whether the running transaction created or replaced one of them.
    any_new: bool,
}

/// The objects that the last commit left, and those that the committing transaction leaves.
static COMMITTED: Local<Vec<Object>> = Local::new(Vec::new());
static PENDING: Local<Option<Vec<Object>>> = Local::new(None);

/// Whether the running transaction ran a statement that may have changed an older object.
static REDEFINED: Local<bool> = Local::new(false);

pub fn any() -> bool {
    COMMITTED.with(|objects| !objects.is_empty())
}

/// Has the objects counted again at commit.
pub fn touch() {
    // SAFETY: a plain global, whose only other effect is on two-phase commit.
    unsafe { pg_sys::MyXactFlags |= pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 };
}

/// A schema change has turned out to concern temporary objects only.
pub fn after_temporary_definition(statement: pg_sys::NodeTag) {
    use pg_sys::NodeTag::*;
    touch();
    // What these do shows in the locks or in the list of objects. `GRANT`, say, shows in neither.
    let is_evident = matches!(
        statement,
        T_CreateStmt | T_CreateSeqStmt | T_IndexStmt | T_ViewStmt | T_AlterTableStmt | T_DropStmt
    );
    if !is_evident && any() {
        REDEFINED.set(true);
    }
}

fn is_touched() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::MyXactFlags & pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 != 0 }
}

pub fn before_local_commit() {
    if is_touched() {
        PENDING.set(Some(census_after_commit().objects));
    }
}

pub fn before_hand_off() {
    if !is_touched() {
        return;
    }
    let before = COMMITTED.with(|objects| objects.clone());
    let relations = || {
        let relations = before.iter().filter(|it| it.catalog == pg_sys::RelationRelationId);
        relations.map(|relation| relation.id)
    };
    // Asked first, because emptying a table on commit takes a strong lock too.
    let altered = relations().any(|id| is_locked(id, pg_sys::ShareUpdateExclusiveLock));
    // Not the lock, which parsing takes too, as does a statement that finds no row.
    let written: Vec<_> = relations().filter(|&id| compat::has_written(id)).collect();
    let after = census_after_commit();
    let same = after.objects.len() == before.len() && !after.any_new;
    if altered || REDEFINED.get() || !same || written.into_iter().any(keeps_rows) {
        refuse(
            "cannot change both temporary and replicated data in one transaction",
            "Change the temporary objects in a transaction of their own, or create the tables \
             ON COMMIT DROP.",
        );
    }
}

pub fn after_transaction(committed: bool) {
    REDEFINED.set(false);
    if let Some(objects) = PENDING.with(Option::take).filter(|_| committed) {
        COMMITTED.set(objects);
    }
}

/// Whether this transaction holds a lock on the relation that is at least this strong.
fn is_locked(relation: Oid, mode: u32) -> bool {
    // SAFETY: a look-up in this backend's own lock table.
    unsafe { pg_sys::CheckRelationOidLockedByMe(relation, mode as _, true) }
}

/// Whether a rollback could take something from this relation. Sequences ignore rollbacks.
fn keeps_rows(relation: Oid) -> bool {
    // SAFETY: the relation exists and is locked.
    unsafe {
        if pg_sys::get_rel_relkind(relation) as u8 != pg_sys::RELKIND_RELATION {
            return false;
        }
        let table = pg_sys::table_open(relation, pg_sys::NoLock as _);
        let blocks =
            pg_sys::RelationGetNumberOfBlocksInFork(table, pg_sys::ForkNumber::MAIN_FORKNUM);
        pg_sys::table_close(table, pg_sys::NoLock as _);
        blocks > 0
    }
}

/// Carries out the `ON COMMIT` actions a little early, and lists what is left.
fn census_after_commit() -> Census {
    let mut census = Census::default();
    let (mut schema, mut toast_schema) = (Oid::INVALID, Oid::INVALID);
    // SAFETY: deferred triggers have fired and cursors are closed, which is all that the actions
    // need. Doing them twice is harmless. The scan is the usual one, and rows are read in place.
    unsafe {
        pg_sys::GetTempNamespaceState(&mut schema, &mut toast_schema);
        if schema == Oid::INVALID {
            return census;
        }
        pg_sys::PreCommit_on_commit_actions();
        pg_sys::CommandCounterIncrement();

        let mut keys = [pg_sys::ScanKeyData::default(); 2];
        for ((key, column), value) in
            keys.iter_mut().zip(4..).zip([pg_sys::NamespaceRelationId, schema])
        {
            let equal = pg_sys::BTEqualStrategyNumber as _;
            pg_sys::ScanKeyInit(key, column, equal, pg_sys::F_OIDEQ.into(), value.into());
        }
        let catalog = pg_sys::table_open(DEPENDENCIES, pg_sys::AccessShareLock as _);
        let (index, latest) = (DEPENDENCIES_BY_REFERENCE, ptr::null_mut());
        let scan = pg_sys::systable_beginscan(catalog, index, true, latest, 2, keys.as_mut_ptr());
        while let Some(tuple) = pg_sys::systable_getnext(scan).as_mut() {
            census.objects.push(*pg_sys::GETSTRUCT(tuple).cast::<Object>());
            let creator = (*tuple.t_data).t_choice.t_heap.t_xmin;
            census.any_new |= pg_sys::TransactionIdIsCurrentTransactionId(creator);
        }
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(catalog, pg_sys::AccessShareLock as _);
    }
    census
}
