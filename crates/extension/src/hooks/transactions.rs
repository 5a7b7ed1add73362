//! The callbacks for the ends of transactions and subtransactions.

use std::ffi::c_void;

use pgrx::pg_sys::{SubXactEvent, XactEvent};
use pgrx::{pg_guard, pg_sys};

use super::commit;
use crate::capture::hand_off::{self, in_place};
use crate::capture::{convoy, lock_client, transaction};
use crate::data::position;
use crate::pg::settings::{is_background, is_client};
use crate::{locks, schema, sequences, session};

/// The transaction callback. After a hand-off it raises the error that rolls the transaction back.
///
/// It is not guarded itself: that rollback is on the hot path, and jumping from a frame that owns
/// nothing spares it the cost of unwinding.
///
/// # Safety
/// Only PostgreSQL calls it, as this callback.
pub unsafe extern "C-unwind" fn transaction_event(event: XactEvent::Type, _: *mut c_void) {
    // SAFETY: this is the outermost Rust frame, and it owns nothing.
    unsafe {
        if pg_sys::panic::pgrx_extern_c_guard(|| on_transaction_event(event)) {
            hand_off::roll_back();
        }
    }
}

/// Tells the modules of a commit or an abort. Returns whether the transaction was handed off.
fn on_transaction_event(event: XactEvent::Type) -> bool {
    if event == XactEvent::XACT_EVENT_PRE_COMMIT && !is_client() {
        session::terminate::note_locked_out();
    }
    match event {
        XactEvent::XACT_EVENT_PRE_COMMIT if is_client() => return commit::before_client_commit(),
        XactEvent::XACT_EVENT_PRE_COMMIT if is_background() => {
            transaction::guard::check(transaction::guard::Occasion::Commit { ran_ddl: true });
        }
        XactEvent::XACT_EVENT_PRE_PREPARE => hand_off::refuse_to_prepare(),
        XactEvent::XACT_EVENT_COMMIT => {
            in_place::at_commit();
            session::terminate::at_commit();
            position::at_commit();
            transaction::end();
            sequences::on_transaction_end();
            if !schema::claims::fences::outlasts_commit() {
                locks::end();
            }
            schema::on_transaction_end();
            session::after_transaction(true);
            convoy::after_transaction();
        }
        XactEvent::XACT_EVENT_ABORT => {
            position::at_abort();
            transaction::abandoned::at_abort();
            transaction::end();
            sequences::on_transaction_end();
            locks::end();
            schema::on_transaction_end();
            session::after_transaction(false);
            convoy::after_transaction();
        }
        _ => {}
    }
    false
}

/// The resource release callback, for what must happen just before or after PostgreSQL releases a
/// transaction's locks.
///
/// # Safety
/// Only PostgreSQL calls it, as this callback.
#[pg_guard]
pub unsafe extern "C-unwind" fn resources_released(
    phase: pg_sys::ResourceReleasePhase::Type,
    has_committed: bool,
    is_top_level: bool,
    _argument: *mut c_void,
) {
    if is_top_level && phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_LOCKS {
        position::before_locks_released();
    }
    if is_top_level && phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        position::after_locks_released(has_committed);
        session::before_next_transaction();
    }
    if phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        lock_client::confirm_releases();
    }
}

/// The subtransaction callback: a savepoint is set, released or rolled back to.
///
/// # Safety
/// Only PostgreSQL calls it, as this callback.
#[pg_guard]
pub unsafe extern "C-unwind" fn subtransaction_event(
    event: SubXactEvent::Type,
    id: pg_sys::SubTransactionId,
    _parent: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    match event {
        SubXactEvent::SUBXACT_EVENT_START_SUB => transaction::savepoint(),
        SubXactEvent::SUBXACT_EVENT_COMMIT_SUB => transaction::release_savepoint(),
        SubXactEvent::SUBXACT_EVENT_ABORT_SUB => {
            transaction::roll_back_to_savepoint();
            locks::roll_back_to(id);
            schema::on_savepoint_rollback(id);
            session::after_savepoint_rollback(id);
            convoy::after_savepoint_rollback();
        }
        _ => {}
    }
}
