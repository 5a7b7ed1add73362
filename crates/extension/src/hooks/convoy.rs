//! The SQL function that the gateway calls between the riders of a [convoy].

use interlock_writeset::codec;
use pgrx::pg_sys::{Datum, FunctionCallInfo};
use pgrx::{IntoDatum, PgSqlErrorCode, pg_getarg};

use crate::capture::convoy;
use crate::pg::error::fail;
use crate::sequences::currval;
use crate::sql_function;

sql_function!("interlock_board", next_rider);

/// Takes the next rider's `currval`s, and returns the last one's if they have changed.
///
/// # Safety
/// PostgreSQL made the call, of a strict function that takes a `bytea`.
unsafe fn next_rider(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    let next = unsafe {
        convoy::check_caller((*(*call).flinfo).fn_oid);
        codec::decode(pg_getarg(call, 0).unwrap_or_default()).unwrap_or_else(|error| {
            fail(PgSqlErrorCode::ERRCODE_PROTOCOL_VIOLATION, error.to_string())
        })
    };
    convoy::next_rider();
    let left = if currval::take_changed() { codec::encode(&currval::saved()) } else { Vec::new() };
    currval::restore(next);
    left.into_datum().expect("bytes are never null")
}
