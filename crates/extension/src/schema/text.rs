//! A statement's text, and the circumstances that must travel with it for it to mean the same.

use std::ffi::CStr;

use interlock_changes::schema::Statement;
use pgrx::pg_sys::{self};

use super::catalog::{self};
use super::kinds::command;
use super::tree::{self, Tree, all, c_text, word};
use crate::error::refuse;
use crate::hooks::Utility;

/// The settings that can change what a statement means.
const SETTINGS: [&str; 21] = [
    "search_path",
    "standard_conforming_strings",
    "backslash_quote",
    "array_nulls",
    "transform_null_equals",
    "DateStyle",
    "IntervalStyle",
    "TimeZone",
    "timezone_abbreviations",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "bytea_output",
    "quote_all_identifiers",
    "extra_float_digits",
    "xmlbinary",
    "xmloption",
    "default_text_search_config",
    "default_table_access_method",
    "default_toast_compression",
    "row_security",
];

/// A replay starts deeper in the stack than its statement did, and must not run out where that
/// only just did not.
const STACK_MARGIN_KB: u32 = 256;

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
    let copied = stored_settings(tree)
        .into_iter()
        .filter(|set| set.kind == pg_sys::VariableSetKind::VAR_SET_CURRENT)
        .map(|set| word(set.name));
    // SAFETY: the names are C strings, and the values are copied at once.
    unsafe {
        let settings = SETTINGS.into_iter().chain(copied).filter_map(|name| {
            let value = pg_sys::GetConfigOptionByName(c_text(name), catalog::null(), true);
            (!value.is_null()).then(|| (name.to_owned(), word(value).to_owned()))
        });
        let stack_kb = word(pg_sys::GetConfigOption(c"max_stack_depth".as_ptr(), false, false));
        let stack_kb = stack_kb.parse::<u32>().expect("it is a number") + STACK_MARGIN_KB;
        let settings = settings.chain([("max_stack_depth".to_owned(), stack_kb.to_string())]);
        let name_of = |role| word(pg_sys::GetUserNameFromId(role, false)).to_owned();
        Statement {
            text,
            session_role: name_of(pg_sys::GetSessionUserId()),
            role: name_of(pg_sys::GetUserId()),
            settings: settings.collect(),
            transaction_start: pg_sys::GetCurrentTransactionStartTimestamp(),
            statement_start: pg_sys::GetCurrentStatementStartTimestamp(),
            fills: Vec::new(),
            validated: Vec::new(),
            bound: None,
            skips_calls: false,
            digests: Vec::new(),
            extensions: Vec::new(),
        }
    }
}

/// The settings that a statement stores with a function, a role or the database.
pub fn stored_settings<'a>(tree: Tree) -> Vec<&'a pg_sys::VariableSetStmt> {
    let options = (tree.get::<pg_sys::CreateFunctionStmt>().map(|it| it.options))
        .or(tree.get::<pg_sys::AlterFunctionStmt>().map(|it| it.actions));
    let single = (tree.get::<pg_sys::AlterRoleSetStmt>().map(|it| it.setstmt))
        .or(tree.get::<pg_sys::AlterDatabaseSetStmt>().map(|it| it.setstmt));
    let listed = options.into_iter().flat_map(all::<pg_sys::DefElem>).map(|it| Tree(it.arg));
    listed.chain(single.map(Tree::of)).filter_map(Tree::get).collect()
}
