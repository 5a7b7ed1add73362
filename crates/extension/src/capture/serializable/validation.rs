//! Hears of the scans by which a schema change validates, rewrites or indexes a table. They have no plan.

use std::ffi::c_int;

use pgrx::pg_sys::panic::pgrx_extern_c_guard;
use pgrx::pg_sys::{self, ParallelTableScanDesc, Relation, ScanKey, Snapshot, TableScanDesc};

use crate::capture::transaction;
use crate::pg::backend::Local;
use crate::pg::constant;

type ScanBegin = unsafe extern "C-unwind" fn(
    Relation,
    Snapshot,
    c_int,
    ScanKey,
    ParallelTableScanDesc,
    u32,
) -> TableScanDesc;

/// The heap's own function.
static HEAP_SCAN_BEGIN: Local<Option<ScanBegin>> = Local::new(None);

/// Wraps the heap's `scan_begin`, as [`crate::capture::rows::locks::install`] does `tuple_lock`.
pub fn install() {
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    let replaced = unsafe {
        let method = &raw const (*pg_sys::GetHeapamTableAmRoutine()).scan_begin;
        constant::replace(method, Some(scan_begin))
    };
    match replaced {
        Ok(original) => HEAP_SCAN_BEGIN.set(original),
        Err(error) => pgrx::error!("could not intercept scans: {error}"),
    }
}

unsafe extern "C-unwind" fn scan_begin(
    table: Relation,
    snapshot: Snapshot,
    count: c_int,
    keys: ScanKey,
    parallel: ParallelTableScanDesc,
    flags: u32,
) -> TableScanDesc {
    let original = HEAP_SCAN_BEGIN.get().expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        if transaction::is_in_ddl() && super::is_watching() {
            pgrx_extern_c_guard(|| super::before_check_of(table));
        }
        original(table, snapshot, count, keys, parallel, flags)
    }
}
