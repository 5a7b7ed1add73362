//! Writes the epitaphs of dropped objects, which `data/values/tombstones.rs` reads.

use interlock_changes::keys;
use pgrx::pg_sys::{self, Datum};

use crate::data::values::tombstones::{self, Dying};
use crate::data::values::{Type, common_oids};
use crate::pg::catalog;
use crate::pg::settings::is_applier;

/// Notes the objects that a change has dropped, at its origin and in each replay.
pub fn record(dropped: &[Dying], nonce: u64) {
    let are_all_noted = !dropped.is_empty() && may_hold_references();
    // A replay must not give such a number out again.
    let is_retired = |it: &Dying| {
        is_applier() && it.catalog == pg_sys::TypeRelationId && common_oids::is_common(it.object)
    };
    let dropped: Vec<_> = dropped.iter().filter(|it| are_all_noted || is_retired(it)).collect();
    if dropped.is_empty() {
        return;
    }
    let table = catalog::open_named(&tombstones::table(), pg_sys::RowExclusiveLock);
    for Dying { catalog, object, name } in dropped {
        let epitaph = keys::within(*name, &nonce.to_le_bytes()).bits().cast_signed();
        let mut values: [Datum; 3] = [(*catalog).into(), (*object).into(), epitaph.into()];
        // SAFETY: these are the table's columns, and its index is a plain one.
        unsafe {
            let row =
                pg_sys::heap_form_tuple(table.rd_att, values.as_mut_ptr(), [false; 3].as_mut_ptr());
            pg_sys::CatalogTupleInsert(table.as_ptr(), row);
        }
        crate::capture::transaction::guard::note_own_insert(table.oid());
    }
}

/// True on every member if any row refers to an object. Most databases can hold none, and so keep
/// notes only of types. A user's type that can is made of a built-in one that can.
fn may_hold_references() -> bool {
    let sql = c"
        SELECT part FROM (
            SELECT atttypid FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
            UNION SELECT typbasetype FROM pg_type WHERE oid >= 16384
            UNION SELECT rngsubtype FROM pg_range) _(part)
        JOIN pg_type ON oid = part WHERE part < 16384 AND typtype <> 'p'";
    catalog::query_oids(sql, &[]).into_iter().any(|it| Type::of(it).names_objects())
}
