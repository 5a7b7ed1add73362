//! Tells for which of a client's messages the gateway has waited for the group, by `interlock.consistency`.
//!
//! `session/consistency.rs` defines that setting, and passes the barriers that the gateway cannot.

use std::ffi::c_int;

use super::isolation;

pub const LOCAL: c_int = 1;

pub const SYNCHRONIZED: c_int = 2;

/// The setting's present value.
pub static mut LEVEL: c_int = SYNCHRONIZED;

/// Whether the client reads without regard to the group.
pub fn is_local() -> bool {
    // SAFETY: a plain global.
    unsafe { LEVEL == LOCAL }
}

/// Whether the gateway passes a barrier for each message of this transaction.
pub fn is_each_statement_synchronized() -> bool {
    // SAFETY: a plain global.
    let level = unsafe { LEVEL };
    level == SYNCHRONIZED && isolation::is_read_committed()
        || level != LOCAL && isolation::allows_lost_updates()
}

/// Whether a statement's snapshot is behind a barrier, be it the statement's or the transaction's.
pub fn is_synchronized() -> bool {
    // SAFETY: a plain global.
    let level = unsafe { LEVEL };
    level == SYNCHRONIZED || is_each_statement_synchronized()
}
