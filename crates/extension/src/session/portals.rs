//! Keeps an Execute from reading the freed plan of a query string that has failed.
//!
//! A Query message runs in the unnamed portal, which borrows its text and plan from that message's
//! memory. After an error in a block the portal outlives both, and PostgreSQL looks into them before
//! it refuses to execute it. That can crash the backend, and with it the whole server.

use pgrx::pg_sys;

/// Call after a rollback, with its savepoint unless it was that of the whole transaction.
pub fn after_rollback(savepoint: Option<pg_sys::SubTransactionId>) {
    // SAFETY: the look-up cannot fail, and nothing else runs while the portal is borrowed.
    let Some(portal) = (unsafe { pg_sys::GetPortalByName(c"".as_ptr()).as_mut() }) else { return };
    // Only a Query hides its portal. A procedure, or a handler of errors, rolls back and goes on in it.
    let is_over = portal.status != pg_sys::PortalStatus::PORTAL_ACTIVE
        && savepoint.is_none_or(|it| it == portal.createSubid);
    if !portal.visible && is_over {
        portal.stmts = std::ptr::null_mut();
        portal.sourceText = c"".as_ptr();
    }
}
