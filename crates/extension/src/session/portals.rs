//! Keeps an Execute from reading the freed plan of a query string that has failed.
//!
//! A Query message runs in the unnamed portal, which borrows its text and plan from that message's
//! memory. After an error in a block the portal outlives both, and PostgreSQL looks into them before
//! it refuses to execute it. That can crash the backend, and with it the whole server.

use std::ffi::c_void;

use pgrx::pg_sys;

use crate::pg::backend::Local;

/// Whether the memory of the current message has the callback.
static IS_WATCHED: Local<bool> = Local::new(false);

/// Call for every statement that is analyzed, which is before it gets a portal.
pub fn watch_message() {
    // SAFETY: the callback lives in the memory that it belongs to, which calls it before it is freed.
    unsafe {
        let memory = pg_sys::MessageContext;
        if memory.is_null() || IS_WATCHED.get() {
            return;
        }
        let size = size_of::<pg_sys::MemoryContextCallback>();
        let callback: *mut pg_sys::MemoryContextCallback =
            pg_sys::MemoryContextAllocZero(memory, size).cast();
        (*callback).func = Some(after_message);
        pg_sys::MemoryContextRegisterResetCallback(memory, callback);
    }
    IS_WATCHED.set(true);
}

unsafe extern "C-unwind" fn after_message(_: *mut c_void) {
    IS_WATCHED.set(false);
    super::query_text::after_message();
    // SAFETY: the look-up cannot fail, and no portal runs between two messages.
    let portal = unsafe { pg_sys::GetPortalByName(c"".as_ptr()).as_mut() };
    // Only a Query hides its portal.
    if let Some(portal) = portal.filter(|it| !it.visible) {
        portal.stmts = std::ptr::null_mut();
        portal.sourceText = c"".as_ptr();
    }
}
