//! Shows the query string as the client sent it, where the gateway has sent only the rest to be run.

use std::ffi::{CStr, CString, c_char};

use interlock_link::{DOUBTFUL_NAME_REMARK, resumed};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{IntoDatum, pg_guard};

use crate::pg::backend::Local;
use crate::pg::compat;

/// Whether the current message begins with what has been run.
static IS_RESUMED: Local<bool> = Local::new(false);

/// Wraps `current_query` in the postmaster, from which every backend inherits that.
pub fn install() {
    // SAFETY: the wrapper takes and returns the same.
    if let Err(error) = unsafe { compat::replace_builtin(pg_sys::F_CURRENT_QUERY, current_query) } {
        pgrx::error!("could not intercept current_query: {error}");
    }
}

/// # Safety
/// `source` is null, or the text that has been analyzed.
pub unsafe fn after_analysis(source: *const c_char) {
    // SAFETY: as the caller promises. The comparison stops at the string's end, which no opening has.
    unsafe {
        let is_resumed = || {
            let is_same = |(at, &byte): (usize, &u8)| *source.add(at).cast::<u8>() == byte;
            resumed::OPENING.iter().enumerate().all(is_same)
        };
        let is_message = !source.is_null() && source == pg_sys::debug_query_string;
        if is_message && !IS_RESUMED.get() && is_resumed() {
            IS_RESUMED.set(true);
            let text = CString::new(as_sent(CStr::from_ptr(source))).expect("it had no NUL");
            pg_sys::pgstat_report_activity(pg_sys::BackendState::STATE_RUNNING, text.as_ptr());
        }
    }
}

pub(super) fn after_message() {
    IS_RESUMED.set(false);
}

fn as_sent(received: &CStr) -> Vec<u8> {
    let text = received.to_bytes();
    let text = text.strip_suffix(DOUBTFUL_NAME_REMARK.as_bytes()).unwrap_or(text);
    IS_RESUMED.get().then(|| resumed::original(text)).flatten().unwrap_or_else(|| text.to_vec())
}

#[pg_guard]
unsafe extern "C-unwind" fn current_query(call: FunctionCallInfo) -> Datum {
    // SAFETY: the global is null or a C string. A `text` is laid out as a `bytea` is.
    unsafe {
        let received = pg_sys::debug_query_string;
        let text = (!received.is_null()).then(|| as_sent(CStr::from_ptr(received)));
        text.into_datum().unwrap_or_else(|| pgrx::pg_return_null(call))
    }
}
