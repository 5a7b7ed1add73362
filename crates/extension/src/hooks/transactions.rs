//! The hooks at the end of a transaction or a savepoint, and at an error.

use std::ffi::{c_int, c_void};

use pgrx::pg_sys;
use pgrx::pg_sys::ResourceReleasePhase::{
    self, RESOURCE_RELEASE_AFTER_LOCKS, RESOURCE_RELEASE_LOCKS,
};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{SubXactEvent, XactEvent};

use super::PREVIOUS;
use super::steps::hook;
use crate::capture::{convoy, transaction};
use crate::commit::{self, hand_off, in_place};
use crate::data::position;
use crate::pg::lifetime;
use crate::pg::settings::{is_background, is_client};
use crate::{locks, row_locks, schema, sequences, session};

hook!(
    /// An error comes here only if nothing has caught it, and before the abort.
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn log(report: *mut pg_sys::ErrorData) {
        if (*report).elevel == pgrx::PgLogLevel::ERROR as c_int {
            #[lane(skips = NoState)]
            transaction::overtaken::on_uncaught_error(&mut *report);
            #[lane(skips = NoState)]
            session::new_names::on_uncaught_error(&mut *report);
            #[lane(skips = NoState)]
            transaction::caught_conflicts::on_uncaught_error();
            #[lane(skips = NoState)]
            session::on_uncaught_error((*report).sqlerrcode);
            #[lane(skips = NotAdmitted)]
            schema::record::interrupted::on_uncaught_error((*report).sqlerrcode);
            #[lane(skips = NotAdmitted)]
            locks::missed_tables::on_uncaught_error((*report).sqlerrcode);
        }
        if let Some(next) = PREVIOUS.get().log {
            #[lane(too)]
            pg_guard_ffi_boundary(|| next(report));
        }
    }
);

/// Not guarded itself: the rollback after a hand-off is on the hot path, and jumping from a frame
/// that owns nothing spares it the cost of unwinding.
pub(super) unsafe extern "C-unwind" fn transaction_event(event: XactEvent::Type, _: *mut c_void) {
    // SAFETY: this is the outermost Rust frame, and it owns nothing.
    unsafe {
        if pg_sys::panic::pgrx_extern_c_guard(|| on_transaction_event(event)) {
            hand_off::roll_back();
        }
    }
}

hook!(
    /// Returns whether the transaction was handed off.
    unsafe fn on_transaction_event(event: XactEvent::Type) -> bool {
        #[lane(too)]
        let is_committing = event == XactEvent::XACT_EVENT_PRE_COMMIT;
        if is_committing && !is_client() {
            #[lane(skips = NotAdmitted)]
            session::terminate::note_locked_out();
            #[lane(skips = NotAdmitted)]
            session::notify::queue_as_sender();
        }
        #[lane(instead = false)]
        let is_handed_off = is_committing && is_client() && commit::run(crate::feed::before_commit);
        if is_committing && !is_handed_off {
            if !is_client() && is_background() {
                #[lane(skips = NotAdmitted)]
                transaction::guard::check(transaction::guard::Occasion::Commit {
                    excuses_catalogs: true,
                });
            }
            #[lane(skips = Gateway)]
            crate::data::checkpoints::delay_until_committed();
        }
        if event == XactEvent::XACT_EVENT_PRE_PREPARE {
            #[lane(skips = NotAdmitted)]
            hand_off::refuse_to_prepare();
        }
        if event == XactEvent::XACT_EVENT_COMMIT {
            #[lane(too)]
            at_commit();
        }
        if event == XactEvent::XACT_EVENT_ABORT {
            #[lane(too)]
            at_abort();
        }
        is_handed_off
    }
);

hook!(
    unsafe fn at_commit() {
        #[lane(skips = NotAdmitted)]
        in_place::at_commit();
        #[lane(skips = NotAdmitted)]
        session::terminate::at_commit();
        #[lane(skips = NoState)]
        position::at_commit();
        // The steps above finish the commit. Those below forget the transaction.
        #[lane(skips = NoState)]
        lifetime::end_transaction();
        #[lane(skips = NoState)]
        transaction::end();
        if !schema::claims::fences::outlasts_commit() {
            #[lane(skips = Gateway)]
            row_locks::end();
        }
        #[lane(skips = NoState)]
        schema::on_transaction_end();
        #[lane(skips = Gateway)]
        session::after_transaction(true);
        // The locks and the session ask above whether this was a convoy.
        #[lane(skips = NotAdmitted)]
        convoy::after_transaction();
    }
);

hook!(
    unsafe fn at_abort() {
        #[lane(skips = NotAdmitted)]
        crate::feed::taken::at_abort();
        #[lane(skips = NoState)]
        position::at_abort();
        #[lane(skips = NoState)]
        sequences::batches::at_abort();
        #[lane(skips = NoState)]
        sequences::supplied::forget();
        #[lane(skips = NoState)]
        crate::data::last_change::at_abort();
        // This tells the gateway of state that is reset below.
        #[lane(skips = NotAdmitted)]
        row_locks::report_batch();
        #[lane(skips = NotAdmitted)]
        transaction::abandoned::at_abort();
        #[lane(skips = NoState)]
        transaction::statement::at_abort();
        #[lane(skips = NoState)]
        lifetime::end_transaction();
        #[lane(skips = NoState)]
        transaction::end();
        #[lane(skips = Gateway)]
        row_locks::end();
        #[lane(skips = NoState)]
        schema::on_transaction_end();
        #[lane(skips = Gateway)]
        session::after_transaction(false);
        // The locks and the session ask above whether this was a convoy.
        #[lane(skips = NotAdmitted)]
        convoy::after_transaction();
    }
);

hook!(
    /// Is called in three phases after a transaction or a savepoint has ended: before, at and after the release of its locks.
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn resources_released(
        phase: ResourceReleasePhase::Type,
        has_committed: bool,
        is_top_level: bool,
        _argument: *mut c_void,
    ) {
        if is_top_level && phase == RESOURCE_RELEASE_LOCKS {
            #[lane(skips = NoState)]
            position::before_locks_released();
        }
        if phase == RESOURCE_RELEASE_AFTER_LOCKS {
            #[lane(skips = Gateway)]
            locks::send_releases();
            #[lane(skips = NotAdmitted)]
            schema::claims::fences::after_locks_released();
            if is_top_level {
                #[lane(skips = NotAdmitted)]
                schema::record::interrupted::after_transaction(
                    transaction::statement::is_in_utility(),
                );
                #[lane(skips = NoState)]
                position::after_locks_released(has_committed);
                // This is also called for each of its children, such as PL/pgSQL's, and before it.
                if pg_sys::CurrentResourceOwner == pg_sys::TopTransactionResourceOwner {
                    #[lane(skips = Gateway)]
                    session::before_next_transaction();
                }
            }
            if !is_top_level && !has_committed {
                #[lane(skips = NotAdmitted)]
                schema::after_locks_released();
            }
            #[lane(skips = Gateway)]
            locks::confirm_releases();
        }
    }
);

hook!(
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn subtransaction_event(
        event: SubXactEvent::Type,
        id: pg_sys::SubTransactionId,
        _parent: pg_sys::SubTransactionId,
        _argument: *mut c_void,
    ) {
        if event == SubXactEvent::SUBXACT_EVENT_START_SUB {
            #[lane(skips = NotAdmitted)]
            transaction::savepoint();
        }
        if event == SubXactEvent::SUBXACT_EVENT_COMMIT_SUB {
            #[lane(skips = NotAdmitted)]
            transaction::release_savepoint();
        }
        if event == SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
            #[lane(skips = NotAdmitted)]
            transaction::roll_back_to_savepoint();
            #[lane(skips = NotAdmitted)]
            transaction::statement::at_savepoint_abort();
            // The group's locks are released here, and `resources_released` waits until that is known.
            #[lane(skips = NotAdmitted)]
            row_locks::roll_back_to(id);
            #[lane(skips = NotAdmitted)]
            schema::on_savepoint_rollback(id);
            #[lane(skips = NotAdmitted)]
            crate::feed::taken::on_savepoint_rollback(id);
            #[lane(skips = NotAdmitted)]
            schema::record::interrupted::on_unknown_error();
            #[lane(skips = NotAdmitted)]
            session::after_savepoint_rollback(id);
            #[lane(skips = NotAdmitted)]
            convoy::after_savepoint_rollback();
            #[lane(skips = NotAdmitted)]
            crate::pg::deadline::after_savepoint_rollback();
        }
    }
);
