//! Gives a consumer snapshots that it can compare with the feed's transaction ids.

use interlock_feed::full_xid;
use interlock_writeset::Position;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};

use super::slot_table;
use super::store::View;
use crate::capture::transaction::statement::is_planning;
use crate::data::position;
use crate::pg::databases;
use crate::pg::error::refuse;
use crate::pg::tree::c_text;
use crate::session::local_ids;

/// Stands in for `pg_current_snapshot`. A snapshot sees a prefix of the log, so none of the feed's ids is in progress.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn current(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, in a statement with an MVCC snapshot.
    unsafe {
        let name = match (*(*call).flinfo).fn_oid.to_u32() {
            pg_sys::F_TXID_CURRENT_SNAPSHOT => "txid_current_snapshot",
            _ => "pg_current_snapshot",
        };
        local_ids::transaction_ids::before_call(call, name);
        if !may_be_compared_with_feed() {
            return pg_sys::pg_current_snapshot(call);
        }
        if pg_sys::superuser() {
            refuse(
                "cannot tell whether this snapshot is for the change feed or for this member",
                "A role with REPLICATION that is no superuser gets it in the feed's transaction ids. \
                 To monitor this member, use another role, or SET interlock.local_ids = on.",
            );
        }
        let seen = position::of_snapshot(position::statement_snapshot());
        let first_unseen = full_xid(Position(seen.0 + 1));
        let text = c_text(&format!("{first_unseen}:{first_unseen}:"));
        pg_sys::OidInputFunctionCall(pg_sys::F_PG_SNAPSHOT_IN.into(), text, pg_sys::InvalidOid, -1)
    }
}

fn may_be_compared_with_feed() -> bool {
    local_ids::are_hidden()
        && !is_planning()
        && !databases::is_maintenance()
        && super::may_use_slots()
        && !slot_table::read(&View::newest()).is_empty()
}
