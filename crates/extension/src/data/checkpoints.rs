//! Makes a checkpoint's list of running transactions one that the member can believe.
//!
//! A transaction stays on that list for a moment after its commit is in the WAL. The checkpoint may
//! remove that part of the WAL, and after a crash the member would think that the commit was lost.
//! So a checkpoint waits for the commits that are under way before it makes its list.

use pgrx::pg_sys;

/// Call it last before a commit. PostgreSQL lifts the delay as it takes the transaction off the list.
pub fn delay_until_committed() {
    // SAFETY: only this backend writes the field. The locks that the commit takes publish it.
    unsafe {
        if pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId {
            (*pg_sys::MyProc).delayChkptFlags |= pg_sys::DELAY_CHKPT_COMPLETE.cast_signed();
        }
    }
}
