//! Takes a statement's text, and describes the session that it ran in, so that a replay gives the
//! text the same meaning.

use std::ffi::CStr;

use interlock_changes::schema::Statement;
use pgrx::pg_sys::{self};

use crate::pg::catalog;
use crate::pg::error::refuse;
use crate::pg::tree::{self, Tree, str_of};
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

/// Parses `text` again, refuses it unless that gives the tree which is about to run, and passes the
/// new tree to `read`. Its locations count from the start of `text`.
///
/// The text is what travels. It may have changed its meaning if a setting has changed since it was
/// parsed, or if C code built the statement.
pub fn parse_again<R>(text: &str, original: Tree, read: impl FnOnce(Tree) -> R) -> R {
    // SAFETY: the tree does not outlast this call.
    let parsed = catalog::with_settings(&tree::QUIET, || unsafe { tree::parse(text) });
    // SAFETY: both are parse trees.
    let is_same = |it: &Tree| unsafe { pg_sys::equal(it.as_ptr(), original.as_ptr()) };
    let Some(parsed) = parsed.filter(is_same) else {
        refuse(
            format!("cannot replicate {} whose text has changed its meaning", command(original)),
            "Send it apart from any change to standard_conforming_strings.",
        )
    };
    read(parsed)
}

/// Makes the record of a statement: its text, with the session's roles, settings and clock. The
/// caller adds what it computed.
pub fn describe(text: String, tree: Tree) -> Statement {
    // SAFETY: the names are copied at once.
    unsafe {
        let name_of = |role| str_of(pg_sys::GetUserNameFromId(role, false)).to_owned();
        Statement {
            text,
            session_role: name_of(pg_sys::GetSessionUserId()),
            role: name_of(pg_sys::GetUserId()),
            settings: settings::of_session(tree),
            transaction_start: pg_sys::GetCurrentTransactionStartTimestamp(),
            statement_start: pg_sys::GetCurrentStatementStartTimestamp(),
            fills: Vec::new(),
            validated: Vec::new(),
            bound: None,
            skips_calls: false,
            digests: Vec::new(),
            extensions: Vec::new(),
            locales: Vec::new(),
            catalog_effects: None,
        }
    }
}
