//! Scans a catalog by one of its indexes. It runs no query, so the planner or an index may call it.

use std::ops::ControlFlow;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Datum, HeapTuple, Oid};

use super::catalog;
use super::tree::c_text;

/// A condition on a column, which is given by its number in the catalog: `sys::Anum_*`.
#[derive(Clone, Copy)]
pub enum Match<'a> {
    /// The column holds this OID.
    Oid(i16, Oid),
    /// The column holds this OID or a greater one.
    OidFrom(i16, Oid),
    /// The column holds this name.
    Name(i16, &'a str),
    /// The column holds this name or one that sorts after it.
    NameFrom(i16, &'a str),
}

impl Match<'_> {
    fn key(self) -> pg_sys::ScanKeyData {
        let equal = pg_sys::BTEqualStrategyNumber;
        let from = pg_sys::BTGreaterEqualStrategyNumber;
        let (column, strategy, function, value): (_, _, _, Datum) = match self {
            Self::Oid(column, oid) => (column, equal, pg_sys::F_OIDEQ, oid.into()),
            Self::OidFrom(column, oid) => (column, from, pg_sys::F_OIDGE, oid.into()),
            Self::Name(column, name) => (column, equal, pg_sys::F_NAMEEQ, c_text(name).into()),
            Self::NameFrom(column, name) => (column, from, pg_sys::F_NAMEGE, c_text(name).into()),
        };
        let mut key = pg_sys::ScanKeyData::default();
        // SAFETY: the function compares values of the column's type.
        unsafe { pg_sys::ScanKeyInit(&mut key, column, strategy as _, function.into(), value) };
        key
    }
}

/// Returns what `read` makes of each row that matches, as the catalog caches would show it. `read`
/// gets the open catalog and the row, which is valid only during that call.
pub fn collect<R>(
    catalog: Oid,
    index: Oid,
    conditions: &[Match],
    mut read: impl FnMut(&PgRelation, HeapTuple) -> R,
) -> Vec<R> {
    let mut found = Vec::new();
    let latest = std::ptr::null_mut();
    let keep = |table: &PgRelation, row| {
        found.push(read(table, row));
        ControlFlow::Continue(())
    };
    // SAFETY: without a snapshot, PostgreSQL uses that of the catalog caches.
    unsafe { visit(catalog, index, conditions, latest, keep) };
    found
}

/// Passes `visitor` the rows that match in `snapshot`, in the order of `index`, until it breaks. With
/// the invalid OID for `index`, the whole catalog is read.
///
/// # Safety
/// `snapshot` is null or outlives the call.
pub unsafe fn visit(
    catalog: Oid,
    index: Oid,
    conditions: &[Match],
    snapshot: pg_sys::Snapshot,
    mut visitor: impl FnMut(&PgRelation, HeapTuple) -> ControlFlow<()>,
) {
    let table = catalog::open(catalog, pg_sys::AccessShareLock);
    let mut keys: Vec<_> = conditions.iter().map(|it| it.key()).collect();
    let has_index = index != Oid::INVALID;
    // SAFETY: the catalog is open and the keys live while it is scanned. An abort ends the scan.
    unsafe {
        let count = keys.len() as _;
        let scan = pg_sys::systable_beginscan(
            table.as_ptr(),
            index,
            has_index,
            snapshot,
            count,
            keys.as_mut_ptr(),
        );
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut()
            && visitor(&table, row).is_continue()
        {}
        pg_sys::systable_endscan(scan);
    }
}
