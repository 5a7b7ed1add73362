//! `DEALLOCATE`. Statements that the client prepared through the protocol have other names on this
//! backend, or are not on it at all. Only the gateway can forget those, or say that it has none.

use std::ffi::{CStr, CString};

use interlock_link::{DOUBTFUL_NAME_REMARK, Report, UNKNOWN_STATEMENT_SQLSTATE, Waiter};
use pgrx::{PgSqlErrorCode, pg_sys};

use super::pins;
use crate::pg::error::fail_as_postgresql;
use crate::pg::lifetime::PerClient;
use crate::pg::link::{self, VerdictSocket, is_pooled, tell_gateway};
use crate::pg::utility::Utility;

/// When the last message began that has deallocated something.
static LAST_IN: PerClient<pg_sys::TimestampTz> = PerClient::new(0);

pub fn around(utility: &Utility, name: Option<&CStr>, run: impl FnOnce()) {
    // SAFETY: it only reads a global.
    let message_start = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    let is_first = LAST_IN.with(|last| std::mem::replace(last, message_start)) != message_start;
    match name {
        Some(name) if pins::is_prepared(name) || !is_pooled() => {
            run();
            pins::deallocated(name);
        }
        Some(name) => {
            let name = name.to_string_lossy();
            if !(is_first && is_vouched_for(utility)) {
                ask_gateway(&name);
            }
            tell_gateway(&Report::Deallocate(Some(&name)));
        }
        None => {
            run();
            tell_gateway(&Report::Deallocate(None));
        }
    }
}

/// Whether the gateway has seen the name in a query string, and has raised no doubt. The drivers that
/// ignore the answer to a `DEALLOCATE` send it so, and it must not wait where a timeout could fail it.
fn is_vouched_for(utility: &Utility) -> bool {
    // SAFETY: a statement has its text. Only the portal of a simple query is hidden.
    unsafe {
        utility.is_top_level()
            && pg_sys::ActivePortal.as_ref().is_some_and(|portal| !portal.visible)
            && !CStr::from_ptr(utility.source).to_bytes().ends_with(DOUBTFUL_NAME_REMARK.as_bytes())
    }
}

/// Fails unless the client has this statement. A Bind that is on its way must then not find it.
fn ask_gateway(name: &str) {
    let socket = VerdictSocket::bind_for_question();
    link::report(&Report::IsPrepared { name, socket: socket.path() });
    match socket.wait().as_str() {
        Waiter::COMMITTED => {}
        UNKNOWN_STATEMENT_SQLSTATE => {
            let message = format!("prepared statement \"{name}\" does not exist");
            fail_as_postgresql(PgSqlErrorCode::ERRCODE_INVALID_SQL_STATEMENT_NAME, message);
        }
        slot => {
            let slot = CString::new(slot).expect("a slot's name has no NUL");
            // SAFETY: it is what DEALLOCATE calls, and a missing name is no error.
            unsafe { pg_sys::DropPreparedStatement(slot.as_ptr(), false) };
        }
    }
}
