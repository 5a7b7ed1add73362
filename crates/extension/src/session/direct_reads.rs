//! Gives their [barriers](super::barriers) to the built-in functions that read what no plan names: a sequence, or whether a name exists.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use crate::pg::compat;

/// Has each of these functions of PostgreSQL's, which has this OID, call [`before_read`] first.
macro_rules! intercept {
    ($($function:ident $oid:ident),*) => {$({
        #[pg_guard]
        unsafe extern "C-unwind" fn wrapper(call: FunctionCallInfo) -> Datum {
            // SAFETY: PostgreSQL made the call record.
            unsafe {
                before_read(call, pg_sys::$oid);
                pg_sys::$function(call)
            }
        }
        // SAFETY: the wrapper takes and returns the same as its function.
        if let Err(error) = unsafe { compat::replace_builtin(pg_sys::$oid, wrapper) } {
            pgrx::error!("could not intercept {}(): {error}", stringify!($function));
        }
    })*};
}

/// The postmaster calls it, and backends inherit that.
pub fn install() {
    intercept!(
        pg_sequence_last_value F_PG_SEQUENCE_LAST_VALUE,
        to_regclass F_TO_REGCLASS,
        to_regcollation F_TO_REGCOLLATION,
        to_regnamespace F_TO_REGNAMESPACE,
        to_regoper F_TO_REGOPER,
        to_regoperator F_TO_REGOPERATOR,
        to_regproc F_TO_REGPROC,
        to_regprocedure F_TO_REGPROCEDURE,
        to_regrole F_TO_REGROLE,
        to_regtype F_TO_REGTYPE
    );
}

/// # Safety
/// PostgreSQL made the call record.
unsafe fn before_read(call: FunctionCallInfo, builtin: u32) {
    // SAFETY: as the caller promises, and a transaction is running.
    unsafe {
        // Under another name it is a user's function, and a plan that calls one has passed its barrier.
        let function = (*call).flinfo.as_ref().map(|it| it.fn_oid.to_u32());
        if function == Some(builtin) && super::consistency::before_direct_read() {
            pg_sys::AcceptInvalidationMessages();
        }
    }
}
