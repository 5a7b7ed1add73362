//! A digest of a table's rows, for `interlock check`.
//!
//! A query would not do. Planning one evaluates the table's index expressions, which its owner
//! wrote, as whoever asks: here a superuser.

use std::ptr::null_mut;

use interlock_changes::keys;
use interlock_writeset::Key;
use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Datum, Oid, ScanDirection};

use crate::data::table::{Table, Tuple};
use crate::data::values::Purpose;
use crate::pg::backend::Scratch;
use crate::pg::settings::require_applier;
use crate::sql_function;

sql_function!("interlock_digest", digest);

/// `interlock.digest()` counts and hashes a table's rows. They are hashed as they travel, since major
/// versions print some values differently. The sum makes their physical order irrelevant.
///
/// # Safety
/// PostgreSQL made the call, with an OID that is not null.
unsafe fn digest(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.digest()");
    let (mut count, mut sum, memory) = (0u64, 0u64, Scratch::new());
    // SAFETY: the function is strict, and takes the OID of a table or materialized view. That is
    // open while it is scanned, and each row is used before the next is fetched.
    unsafe {
        let table = Oid::from(pgrx::pg_getarg_datum_raw(call, 0).value() as u32);
        let table = pg_sys::table_open(table, pg_sys::AccessShareLock as _);
        let (description, mut row, mut encoded) = (Table::of(table), Tuple::default(), Vec::new());
        let snapshot = pg_sys::GetActiveSnapshot();
        let scan = pg_sys::table_beginscan_strat(table, snapshot, 0, null_mut(), true, true);
        let slot = pg_sys::table_slot_create(table, null_mut());
        while pg_sys::heap_getnextslot(scan, ScanDirection::ForwardScanDirection, slot) {
            row.load(slot);
            encoded.clear();
            memory.run(|| description.write(&row, row.filled(), Purpose::Compare, &mut encoded));
            let hash = keys::within(Key::from_hash(0), &encoded);
            (count, sum) = (count + 1, sum.wrapping_add(hash.bits()));
        }
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        pg_sys::heap_endscan(scan);
        pg_sys::table_close(table, pg_sys::NoLock as _);
    }
    memory.free();
    format!("{count} rows, digest {sum:x}").into_datum().expect("text is never null")
}
