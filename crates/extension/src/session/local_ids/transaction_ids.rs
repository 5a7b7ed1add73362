//! Wraps the functions that give transaction ids. The feed wraps those for snapshots and WAL positions.
//!
//! Monitoring may call them. [`local_values`] refuses them to a transaction that writes.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use super::Builtin;
use crate::capture::convoy;
use crate::capture::transaction::statement::is_planning;
use crate::capture::transaction::{local_values, workers};
use crate::pg::tree::Tree;

/// Stands in a call's `location` if its result is only compared with `xmin`. To PostgreSQL any
/// negative location is unknown.
pub(super) const ONLY_COMPARED: i32 = -2;

macro_rules! wrappers {
    ($($oid:ident $function:ident $name:literal)*) => {
        &[$((pg_sys::$oid, {
            #[pg_guard]
            unsafe extern "C-unwind" fn wrapper(call: FunctionCallInfo) -> Datum {
                // SAFETY: PostgreSQL made the call record.
                unsafe {
                    before_call(call, $name);
                    pg_sys::$function(call)
                }
            }
            wrapper
        })),*]
    };
}

pub(super) const WRAPPERS: &[(u32, Builtin)] = wrappers! {
    F_PG_CURRENT_XACT_ID pg_current_xact_id "pg_current_xact_id"
    F_TXID_CURRENT pg_current_xact_id "txid_current"
    F_PG_CURRENT_XACT_ID_IF_ASSIGNED pg_current_xact_id_if_assigned "pg_current_xact_id_if_assigned"
    F_TXID_CURRENT_IF_ASSIGNED pg_current_xact_id_if_assigned "txid_current_if_assigned"
};

const WRAPPED_BY_FEED: [u32; 5] = [
    pg_sys::F_PG_CURRENT_SNAPSHOT,
    pg_sys::F_TXID_CURRENT_SNAPSHOT,
    pg_sys::F_PG_CURRENT_WAL_LSN,
    pg_sys::F_PG_CURRENT_WAL_INSERT_LSN,
    pg_sys::F_PG_CURRENT_WAL_FLUSH_LSN,
];

/// A parallel worker would not tell its leader of a call.
pub fn before_function(function: pg_sys::Oid) {
    if WRAPPERS.iter().map(|it| it.0).chain(WRAPPED_BY_FEED).any(|it| it == function.to_u32()) {
        workers::keep_in_leader();
    }
}

/// Whether this function returns the running transaction's id.
pub(super) fn is_own_id(function: pg_sys::Oid) -> bool {
    use pg_sys::*;
    [
        F_PG_CURRENT_XACT_ID,
        F_TXID_CURRENT,
        F_PG_CURRENT_XACT_ID_IF_ASSIGNED,
        F_TXID_CURRENT_IF_ASSIGNED,
    ]
    .contains(&function.to_u32())
}

/// Notes that the transaction is about to get such a value from the function of this name.
///
/// # Safety
/// PostgreSQL made the call record.
pub unsafe fn before_call(call: FunctionCallInfo, name: &'static str) {
    // SAFETY: as the caller promises.
    let expression = unsafe { (*call).flinfo.as_ref() }.map(|it| Tree(it.fn_expr));
    let location = expression.and_then(Tree::get::<pg_sys::FuncExpr>).map(|it| it.location);
    // The planner calls stable functions only for its estimates.
    if !super::are_hidden() || location == Some(ONLY_COMPARED) || is_planning() {
        return;
    }
    // What earlier riders have written is not this one's doing.
    convoy::refuse_at_once();
    local_values::before_read(name);
}
