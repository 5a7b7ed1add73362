//! Conditions that find a key in a B-tree by the index's own comparison.

use pgrx::pg_sys::{self, Relation, ScanKeyData};

use super::BTREE_COMPARISON;

/// An equality condition, as yet without a value, for each key of an index.
///
/// # Safety
/// `index` is a B-tree with this many keys, and stays open while the conditions are used.
pub unsafe fn scan_keys(index: Relation, keys: usize) -> Vec<ScanKeyData> {
    // SAFETY: as the caller promises. An open index keeps its support functions.
    let key = |column: usize| unsafe {
        let sk_attno = column as i16 + 1;
        let comparison = pg_sys::index_getprocinfo(index, sk_attno, BTREE_COMPARISON);
        ScanKeyData {
            sk_attno,
            sk_strategy: pg_sys::BTEqualStrategyNumber as _,
            sk_collation: *(*index).rd_indcollation.add(column),
            sk_func: pg_sys::FmgrInfo {
                fn_addr: Some(sort_together),
                fn_nargs: 2,
                fn_strict: true,
                fn_extra: comparison.cast(),
                ..Default::default()
            },
            ..Default::default()
        }
    };
    (0..keys).map(key).collect()
}

/// Whether the index's comparison function holds two values equal. Its `=` operator may be stricter,
/// as that of `citext` is, and a scan ends at the first entry that fails the condition.
///
/// # Safety
/// The call is of a function that [`scan_keys`] described.
unsafe extern "C-unwind" fn sort_together(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    // SAFETY: the comparison takes the same arguments. This frame owns nothing, so an error may
    // jump over it.
    unsafe {
        let own = (*call).flinfo;
        let comparison = (*own).fn_extra.cast::<pg_sys::FmgrInfo>();
        (*call).flinfo = comparison;
        let order = (*comparison).fn_addr.map(|compare| compare(call).value() as i32);
        (*call).flinfo = own;
        (order == Some(0)).into()
    }
}
