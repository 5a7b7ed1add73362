//! A statement's text, and the circumstances that must travel with it for it to mean the same.

use std::ffi::CStr;

use interlock_changes::schema::Statement;
use pgrx::pg_sys::{self};

use crate::pg::catalog;
use crate::pg::error::refuse;
use crate::pg::tree::{self, Tree, c_text, word};
use crate::pg::utility::Utility;
use crate::schema::kinds::command;
use crate::schema::replay::settings;

/// This statement's part of the query string.
pub fn source_text(utility: &Utility) -> String {
    // SAFETY: PostgreSQL always passes both.
    let (planned, source) = unsafe { (&*utility.planned, CStr::from_ptr(utility.source)) };
    let rest = source.to_bytes().get(planned.stmt_location.max(0) as usize..).unwrap_or_default();
    let length = if planned.stmt_len > 0 { planned.stmt_len as usize } else { rest.len() };
    String::from_utf8_lossy(rest.get(..length).unwrap_or(rest)).into_owned()
}

/// The text is what travels, so it must mean what is about to run. It may not, if a setting has
/// changed since it was parsed, or if C code built the statement.
pub fn parse_again(text: &str, original: Tree) -> Tree {
    let quiet = [("client_min_messages", "error")];
    let parsed = catalog::with_settings(&quiet, || tree::parse(c_text(text)));
    // SAFETY: both are parse trees.
    let is_same = |it: &Tree| unsafe { pg_sys::equal(it.0.cast(), original.0.cast()) };
    parsed.map(tree::statement_of).filter(is_same).unwrap_or_else(|| {
        refuse(
            format!("cannot replicate {} whose text has changed its meaning", command(original)),
            "Send it apart from any change to standard_conforming_strings.",
        )
    })
}

/// Adds to a statement's text all else that it depends on.
pub fn describe(text: String, tree: Tree) -> Statement {
    // SAFETY: the names are copied at once.
    unsafe {
        let name_of = |role| word(pg_sys::GetUserNameFromId(role, false)).to_owned();
        Statement {
            text,
            session_role: name_of(pg_sys::GetSessionUserId()),
            role: name_of(pg_sys::GetUserId()),
            settings: settings::of_session(tree),
            transaction_start: pg_sys::GetCurrentTransactionStartTimestamp(),
            statement_start: pg_sys::GetCurrentStatementStartTimestamp(),
            nonce: crate::pg::backend::random(),
            fills: Vec::new(),
            validated: Vec::new(),
            bound: None,
            skips_calls: false,
            digests: Vec::new(),
            extensions: Vec::new(),
            locales: Vec::new(),
            outline: None,
        }
    }
}
