//! A digest of a table's rows, for `interlock check`.
//!
//! A query would not do. Planning one evaluates the table's index expressions, which its owner
//! wrote, as whoever asks: here a superuser.

use std::ffi::CStr;
use std::ptr::null_mut;

use interlock_changes::keys;
use interlock_writeset::Key;
use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Datum, Oid, ScanDirection};

use crate::pg::backend::Scratch;
use crate::pg::settings::require_applier;
use crate::sql_function;

sql_function!("interlock_digest", digest);

/// Rows are hashed as text, and the sum makes their physical order irrelevant.
unsafe fn digest(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.digest()");
    let (mut count, mut sum, memory) = (0u64, 0u64, Scratch::new());
    // SAFETY: the function is strict, and takes the OID of a table or materialized view. That is
    // open while it is scanned, and each row is used before the next is fetched.
    unsafe {
        let table = Oid::from(pgrx::pg_getarg_datum_raw(call, 0).value() as u32);
        let table = pg_sys::table_open(table, pg_sys::AccessShareLock as _);
        let mut output = pg_sys::FmgrInfo::default();
        pg_sys::fmgr_info(pg_sys::F_RECORD_OUT.into(), &mut output);
        let snapshot = pg_sys::GetActiveSnapshot();
        let scan = pg_sys::table_beginscan_strat(table, snapshot, 0, null_mut(), true, true);
        let slot = pg_sys::table_slot_create(table, null_mut());
        while pg_sys::heap_getnextslot(scan, ScanDirection::ForwardScanDirection, slot) {
            let hash = memory.run(|| {
                // Formed anew, so that it holds the defaults of columns added since it was stored.
                pg_sys::slot_getallattrs(slot);
                let (values, nulls) = ((*slot).tts_values, (*slot).tts_isnull);
                let row = pg_sys::heap_form_tuple((*table).rd_att, values, nulls);
                let row = pg_sys::heap_copy_tuple_as_datum(row, (*table).rd_att);
                let text = CStr::from_ptr(pg_sys::OutputFunctionCall(&mut output, row));
                keys::within(Key::from_hash(0), text.to_bytes())
            });
            (count, sum) = (count + 1, sum.wrapping_add(hash.bits()));
        }
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        pg_sys::heap_endscan(scan);
        pg_sys::table_close(table, pg_sys::NoLock as _);
    }
    memory.free();
    format!("{count} rows, digest {sum:x}").into_datum().expect("text is never null")
}
