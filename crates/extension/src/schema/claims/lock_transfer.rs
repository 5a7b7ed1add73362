//! Passes a job's table locks from the client's backend to the worker that will commit it.
//!
//! The hand-off rolls the client's transaction back. Without this, whoever queued for one of its
//! locks would get it, and the commit would have to wait for them. So the worker takes each lock
//! while the client still holds it, as a parallel worker may, and the queue never moves.

use interlock_link::{Ask, HeldTables};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum, Oid};

use super::table_locks;
use crate::capture::transaction;
use crate::data::values::well_formed;
use crate::pg::backend::Local;
use crate::pg::settings::require_applier;
use crate::pg::{catalog, compat, link};
use crate::sql_function;

sql_function!("interlock_take_over_locks", take_over_locks);

/// This worker's transaction began by taking over locks, and has replayed nothing yet.
static BEGAN_EARLY: Local<bool> = Local::new(false);

/// Has a worker on this member take the transaction's strong locks too. The transaction must take
/// no lock afterwards, since it could wait for that worker.
pub fn offer() {
    let modes = || (pg_sys::ShareLock..=pg_sys::AccessExclusiveLock).rev();
    let strongest = |table: Oid| {
        modes().find(|&mode| catalog::holds_lock(table, mode)).map(|mode| (table.to_u32(), mode))
    };
    let locked = catalog::lockable(catalog::locked_against_writers()).into_iter();
    let sequences = locked.filter(|it| it.is(pg_sys::RELKIND_SEQUENCE)).map(|it| it.0.oid);
    let sequences = sequences.filter(|&it| !table_locks::has_created(it));
    let locks: Vec<_> =
        table_locks::tables().into_iter().chain(sequences).filter_map(strongest).collect();
    if let Some(fence) = transaction::fence().filter(|_| !locks.is_empty()) {
        let held = HeldTables { pid: std::process::id() as i32, locks };
        link::ask(&Ask::TakeOverLocks { fence, held });
    }
}

/// # Safety
/// The function is strict, and takes one `bytea`.
unsafe fn take_over_locks(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.take_over_locks()");
    // SAFETY: as the caller promises.
    let held: HeldTables = well_formed(codec::decode(unsafe { crate::apply::argument(call) }));
    for (table, mode) in held.locks {
        compat::lock_beside(held.pid, table.into(), mode);
    }
    BEGAN_EARLY.set(true);
    Datum::null()
}

/// Gives a worker that began early the snapshot that it would have taken now.
pub fn before_replay() {
    if BEGAN_EARLY.with(std::mem::take) {
        // SAFETY: a transaction is running, under snapshot isolation, and has read nothing.
        unsafe {
            compat::move_snapshot(pg_sys::GetTransactionSnapshot(), pg_sys::GetLatestSnapshot())
        };
    }
}

pub fn on_transaction_end() {
    BEGAN_EARLY.set(false);
    compat::leave_lock_group();
}
