//! Gives `pg_sequence_last_value()` its [barrier](super::barriers). It reads a sequence that no plan names.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, F_PG_SEQUENCE_LAST_VALUE, FunctionCallInfo};

use crate::pg::compat;

/// The postmaster calls it, and backends inherit that.
pub fn install() {
    // SAFETY: the wrapper takes and returns the same as its function.
    if let Err(error) = unsafe { compat::replace_builtin(F_PG_SEQUENCE_LAST_VALUE, last_value) } {
        pgrx::error!("could not intercept pg_sequence_last_value(): {error}");
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn last_value(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record.
    unsafe {
        // Under another name it is a user's function, and a plan that calls one has passed its barrier.
        let function = (*call).flinfo.as_ref().map(|it| it.fn_oid.to_u32());
        if function == Some(F_PG_SEQUENCE_LAST_VALUE) {
            super::consistency::before_direct_read();
        }
        pg_sys::pg_sequence_last_value(call)
    }
}
