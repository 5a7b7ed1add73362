//! Tells for which of a client's messages the gateway has waited for the group, by `interlock.consistency`.
//!
//! `session/consistency.rs` defines that setting, and passes the barriers that the gateway cannot.

use std::ffi::c_int;

use pgrx::pg_sys;

use super::backend::message_start;
use super::isolation;

pub const LOCAL: c_int = 1;

pub const SYNCHRONIZED: c_int = 2;

/// The setting's present value.
pub static mut LEVEL: c_int = SYNCHRONIZED;

/// Whether all is visible that was acknowledged before the client sent its running message.
pub fn has_message_passed_barrier() -> bool {
    // SAFETY: these only read globals.
    unsafe {
        let is_first = !pg_sys::IsTransactionBlock()
            || pg_sys::GetCurrentTransactionStartTimestamp() == message_start();
        LEVEL == SYNCHRONIZED && is_first
            || isolation::is_read_committed() && is_each_statement_synchronized()
    }
}

/// Whether the gateway passes a barrier for each message of this transaction.
pub fn is_each_statement_synchronized() -> bool {
    // SAFETY: a plain global.
    let level = unsafe { LEVEL };
    level == SYNCHRONIZED && isolation::is_read_committed()
        || level != LOCAL && isolation::is_locking_on()
}
