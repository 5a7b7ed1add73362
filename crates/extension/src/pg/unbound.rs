//! PostgreSQL functions that pgrx does not bind, each behind the guard that it gives the others.

#![allow(non_snake_case)]

use std::ffi::{c_char, c_int};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{GucSource, HeapTuple, Oid, Relation, Snapshot, TupleDesc};

pub const LOCK_TIMEOUT: c_int = 2;
pub const STATEMENT_TIMEOUT: c_int = 3;
/// Asks for any free timer. PostgreSQL takes every number from its own `USER_TIMEOUT` on for that.
pub const USER_TIMEOUT: c_int = 64;

macro_rules! bind {
    ($($name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        pub unsafe fn $name($($argument: $type),*) $(-> $result)? {
            unsafe extern "C-unwind" {
                fn $name($($argument: $type),*) $(-> $result)?;
            }
            // SAFETY: the caller keeps to the C function's contract.
            unsafe { pg_guard_ffi_boundary(|| $name($($argument),*)) }
        }
    )*};
}

bind! {
    ApplySetting(snapshot: Snapshot, database: Oid, role: Oid, catalog: Relation, source: GucSource::Type);
    disable_timeout(id: c_int, keep_indicator: bool);
    enable_timeout_after(id: c_int, delay_ms: c_int);
    get_timeout_indicator(id: c_int, reset: bool) -> bool;
    RegisterTimeout(id: c_int, handler: extern "C" fn()) -> c_int;
    toast_flatten_tuple(tuple: HeapTuple, layout: TupleDesc) -> HeapTuple;
    Async_Listen(channel: *const c_char);
    Async_Unlisten(channel: *const c_char);
    Async_Notify(channel: *const c_char, payload: *const c_char);
}
