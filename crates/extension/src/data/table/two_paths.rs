//! Refuses rows whose index keys depend on which of two search paths a user's function is read by,
//! or on which of the table's writers runs it.
//!
//! PostgreSQL looks keys up, and checks that they are unique, by the session's path. The entries that
//! are stored are computed by one that no session can add to. Where the two differ, a row would be
//! missing from its index, and could be stored twice.

use std::hash::{DefaultHasher, Hash, Hasher};

use interlock_changes::net::Place;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Node, Oid, Relation, Snapshot};

use super::index::{calls_user_code, written_trees};
use super::rights::{Paths, compare_last_rows, rows_of_earlier_roles};
use super::{Table, Tuple, Version, author_path};
use crate::pg::backend::{Scratch, pointers, walk};
use crate::pg::catalog::{self, Class, null};
use crate::pg::error::refuse;
use crate::pg::sys::unguarded::datum_image_hash;

const HINT: &str = "Members look names up in the table's schema and in public. Qualify those in the \
                    index's function, or give it a SET search_path clause.";

/// An index's list of expressions, and its predicate. Either may be null.
type Trees = [*mut Node; 2];

/// Checks the new versions at these places, which this client has written.
///
/// # Safety
/// `relation` is the table, and is open.
pub unsafe fn check_written<Places: Iterator<Item = Place>>(
    table: &Table,
    relation: Relation,
    places: impl Fn() -> Places,
) {
    // SAFETY: as the caller promises.
    unsafe {
        compare_last_rows(relation);
        check_places(table, relation, table.paths_of_writers(relation), &places);
        check_roles(table, relation, places());
    }
}

/// The commit computes all keys as the table's last writer. Each other role must get the same for its
/// own rows, and is shown no others.
///
/// # Safety
/// As for [`check_written`].
unsafe fn check_roles(table: &Table, relation: Relation, places: impl Iterator<Item = Place>) {
    // SAFETY: as the caller promises.
    unsafe {
        for (actor, places) in rows_of_earlier_roles(table, relation, places) {
            let memory = Scratch::new();
            let is_same = memory.run(|| {
                let keys = keys_of(table);
                let rows =
                    |visit: &mut dyn FnMut(&Tuple)| read(relation, places.iter().copied(), visit);
                let digest = || digest(relation, &keys, rows);
                actor.run(digest) == table.as_writer(relation, digest)
            });
            memory.free();
            if !is_same {
                refuse(
                    "cannot replicate a row whose index key depends on the role",
                    "Let each role write this table in a transaction of its own.",
                );
            }
        }
    }
}

/// # Safety
/// `relation` is open, and the running transaction has written the versions at `places`.
unsafe fn read(
    relation: Relation,
    places: impl Iterator<Item = Place>,
    visit: &mut dyn FnMut(&Tuple),
) {
    let mut row = Tuple::default();
    for place in places {
        // SAFETY: as the caller promises. The version is used before it is released.
        let version = unsafe { Version::read(relation, place, &mut row) };
        visit(&row);
        version.release();
    }
}

/// Checks such versions if the appliers are to compute entries of them, by their own path.
///
/// # Safety
/// `relation` is the table, and is open.
pub unsafe fn check_for_appliers<Places: Iterator<Item = Place>>(
    table: &Table,
    relation: Relation,
    places: impl Fn() -> Places,
) {
    // SAFETY: as the caller promises.
    unsafe { check_places(table, relation, table.paths_of_appliers(relation), places) }
}

/// # Safety
/// `relation` is the table, and is open.
pub unsafe fn check_places<Places: Iterator<Item = Place>>(
    table: &Table,
    relation: Relation,
    paths: Option<Paths>,
    places: impl Fn() -> Places,
) {
    let Some(paths) = paths else { return };
    let memory = Scratch::new();
    // SAFETY: as the caller promises.
    unsafe {
        memory.run(|| {
            compare(relation, &paths, &keys_of(table), |visit| read(relation, places(), visit))
        });
    }
    memory.free();
}

/// Checks the rows that are older than an index which members are to fill.
pub fn check_older_rows(index: Oid) {
    let relations = [catalog::table_of(index), index];
    for relation in relations {
        // SAFETY: any OID may be locked.
        unsafe { pg_sys::LockRelationOid(relation, pg_sys::AccessShareLock as _) };
    }
    if Class::of(index).is_none() {
        return;
    }
    let Some(schemas) = author_path::for_filling(index) else { return };
    let [table, index] = relations.map(|it| catalog::open(it, pg_sys::NoLock));
    // SAFETY: both are open. A user's function needs an active snapshot, which an error pops.
    unsafe {
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
        check_all(table.as_ptr(), Some((written_trees(index.as_ptr()), &schemas)));
        pg_sys::PopActiveSnapshot();
    }
}

/// Checks the rows for an index that this client is about to create, and members to fill.
///
/// # Safety
/// `relation` is open, and `new` holds expressions over its columns.
pub unsafe fn check_for_new_index(relation: Relation, new: Trees) {
    // SAFETY: as the caller promises.
    unsafe {
        let table = &*(*relation).rd_rel;
        let schemas = author_path::members_part(table, Some(author_path::current(table.relowner)));
        check_all(relation, Some((new, &schemas)));
    }
}

/// Checks all rows of a table that is about to be indexed anew: by `new`, which members fill by those
/// schemas, or else by all its indexes.
///
/// # Safety
/// `relation` is open, and `new` holds expressions over its columns.
pub unsafe fn check_all(relation: Relation, new: Option<(Trees, &[Oid])>) {
    // SAFETY: as the caller promises. Each row is used before the next.
    unsafe {
        let table = Table::of(relation);
        let Some(paths) = table.paths_of_builder(relation, new.map(|it| it.1)) else { return };
        let mut keys = new.map_or_else(|| keys_of(&table), |it| vec![it.0]);
        keys.retain(|trees| trees.iter().any(|&tree| walk(calls_user_code, tree)));
        if keys.is_empty() {
            return;
        }
        let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        compare(relation, &paths, &keys, |visit| scan(relation, snapshot, visit));
        pg_sys::UnregisterSnapshot(snapshot);
    }
}

/// The worker logs only the message, so that has the remedy.
pub fn refuse_rebuild(index: Oid) -> ! {
    let name = Class::of(index).expect("its table is locked").name().relation;
    refuse(
        format!(
            "cannot build index \"{name}\" again without a client's REINDEX on this member, \
             since its keys may depend on the search path"
        ),
        HINT,
    )
}

/// # Safety
/// `relation` is open, and the snapshot is registered or active.
unsafe fn scan(relation: Relation, snapshot: Snapshot, visit: &mut dyn FnMut(&Tuple)) {
    let (mut row, forward) = (Tuple::default(), pg_sys::ScanDirection::ForwardScanDirection);
    // SAFETY: as the caller promises. Each row is used before the next.
    unsafe {
        // Every scan must start at the first row.
        let scan = pg_sys::table_beginscan_strat(relation, snapshot, 0, null(), true, false);
        while let Some(found) = pg_sys::heap_getnext(scan, forward).as_mut() {
            row.deform(found, (*relation).rd_att);
            visit(&row);
        }
        pg_sys::heap_endscan(scan);
    }
}

fn keys_of(table: &Table) -> Vec<Trees> {
    let indexes = table.indexes.iter().filter(|it| it.runs_user_code && !it.is_spare);
    let open = |index: Oid| catalog::open(index, pg_sys::AccessShareLock);
    // SAFETY: each index is open while its trees are copied.
    indexes.map(|it| unsafe { written_trees(open(it.oid).as_ptr()) }).collect()
}

/// # Safety
/// `keys` are over the columns of `relation`, and `rows` visits the same rows of it each time.
unsafe fn compare(
    relation: Relation,
    paths: &Paths,
    keys: &[Trees],
    rows: impl Fn(&mut dyn FnMut(&Tuple)),
) {
    // SAFETY: as the caller promises.
    let digests: Vec<_> = paths.under_each(|| unsafe { digest(relation, keys, &rows) }).collect();
    if digests.iter().any(|it| *it != digests[0]) {
        refuse("cannot replicate a row whose index key depends on the search path", HINT);
    }
}

/// # Safety
/// As for [`compare`].
unsafe fn digest(relation: Relation, keys: &[Trees], rows: impl Fn(&mut dyn FnMut(&Tuple))) -> u64 {
    let (mut hasher, memory) = (DefaultHasher::new(), Scratch::new());
    // SAFETY: the slot has the table's layout, and is the one that the expressions read. Preparing
    // them leaves the trees as they are.
    unsafe {
        let executor = pg_sys::CreateExecutorState();
        let slot =
            pg_sys::MakeSingleTupleTableSlot((*relation).rd_att, &raw const pg_sys::TTSOpsVirtual);
        let context = pg_sys::MakePerTupleExprContext(executor);
        (*context).ecxt_scantuple = slot;
        let prepare = |&[expressions, predicate]: &Trees| {
            let predicate = pg_sys::make_ands_implicit(predicate.cast());
            let expressions = pg_sys::ExecPrepareExprList(expressions.cast(), executor);
            (pg_sys::ExecPrepareQual(predicate, executor), expressions)
        };
        let keys: Vec<_> = keys.iter().map(prepare).collect();
        rows(&mut |row| {
            pg_sys::MemoryContextReset((*context).ecxt_per_tuple_memory);
            row.store(slot);
            for &(predicate, expressions) in &keys {
                let values =
                    || pointers(expressions).map(|it| hash_of_value(it, context)).collect();
                let entry: Option<Vec<_>> =
                    memory.run(|| pg_sys::ExecQual(predicate, context).then(values));
                entry.hash(&mut hasher);
            }
        });
        pg_sys::FreeExecutorState(executor);
        pg_sys::ExecDropSingleTupleTableSlot(slot);
    }
    memory.free();
    hasher.finish()
}

/// # Safety
/// The expression is prepared, and the context has its row.
unsafe fn hash_of_value(
    expression: *mut pg_sys::ExprState,
    context: *mut pg_sys::ExprContext,
) -> Option<u32> {
    let (mut is_null, mut length, mut is_by_value) = (false, 0, false);
    // SAFETY: as the caller promises. The value is of the expression's type.
    unsafe {
        let value = pg_sys::ExecEvalExprSwitchContext(expression, context, &mut is_null);
        let of_type = pg_sys::exprType((*expression).expr.cast());
        pg_sys::get_typlenbyval(of_type, &mut length, &mut is_by_value);
        let hash = || datum_image_hash(value, is_by_value, length.into());
        (!is_null).then(|| pg_guard_ffi_boundary(hash))
    }
}
