//! Refuses the key of a function that has caught the error for a name which only the fixed path lacks.
//!
//! PostgreSQL tells the name nowhere but in the error's message.

use std::ffi::c_void;

use pgrx::pg_sys::{self, ErrorContextCallback, Oid};
use pgrx::{PgSqlErrorCode, pg_guard};

use super::running;
use crate::data::table::mentions::Kind;
use crate::data::table::{Fault, lookups};
use crate::pg::backend::text;
use crate::pg::catalog::null;
use crate::pg::error::refuse;
use crate::pg::lifetime::PerClient;

/// The names that the running calls have failed to find, within blocks that may catch that.
static MISSED: PerClient<Vec<(Oid, Kind, String)>> = PerClient::new(Vec::new());

/// Hears of such errors during `run`, which must be free to fail. A client's backend always hears of them.
pub fn listening(run: impl FnOnce()) {
    struct Restore(*mut ErrorContextCallback);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: a plain global.
            unsafe { pg_sys::error_context_stack = self.0 };
        }
    }
    #[pg_guard]
    unsafe extern "C-unwind" fn on_report(_argument: *mut c_void) {
        // SAFETY: an error is being reported.
        unsafe {
            if pg_sys::IsSubTransaction() {
                on_catchable_error();
            }
        }
    }
    // SAFETY: the callback outlives its place on the stack of contexts.
    unsafe {
        let previous = pg_sys::error_context_stack;
        let mut context = ErrorContextCallback { previous, callback: Some(on_report), arg: null() };
        let _restore = Restore(previous);
        pg_sys::error_context_stack = &raw mut context;
        run();
    }
}

/// Notes the name that an error of such a function says is missing.
///
/// # Safety
/// An error is being reported, within a subtransaction.
pub(super) unsafe fn on_catchable_error() {
    use Kind::*;
    use PgSqlErrorCode::*;
    let Some(function) = running() else { return };
    // SAFETY: as the caller promises. The copy must not be made in the error's own context.
    let message = || unsafe {
        let context = pg_sys::MemoryContextSwitchTo(pg_sys::CurTransactionContext);
        let error = &*pg_sys::CopyErrorData();
        pg_sys::MemoryContextSwitchTo(context);
        text(error.message)
    };
    let note = |kind, name: Option<&str>| {
        let missed = name.map(|it| (function, kind, it.to_owned()));
        MISSED.with(|all| all.extend(missed.filter(|it| !all.contains(it))));
    };
    // SAFETY: as the caller promises.
    match unsafe { pg_sys::geterrcode() }.into() {
        ERRCODE_UNDEFINED_FUNCTION => {
            let message = message();
            note(Call, function_in(message).as_deref());
            let mut words = message.split([' ', '(']);
            note(Operator, words.find(|it| !it.contains(char::is_alphanumeric)));
        }
        ERRCODE_UNDEFINED_COLUMN | ERRCODE_WRONG_OBJECT_TYPE => {
            // A function or a cast can be written as a field.
            let field = field_in(message());
            [Call, Type].into_iter().for_each(|kind| note(kind, field));
        }
        ERRCODE_UNDEFINED_TABLE => note(Table, quoted_in(message())),
        ERRCODE_UNDEFINED_OBJECT => {
            let name = message().split(" for encoding ").next().and_then(quoted_in);
            for kind in [Type, SearchConfiguration, Dictionary, Collation] {
                note(kind, name.map(|it| it.trim_end_matches("[]")));
            }
        }
        _ => {}
    }
}

fn quoted_in(message: &str) -> Option<&str> {
    Some(message.split_once('"')?.1.rsplit_once('"')?.0)
}

/// A call's name is reported as it is stored, and a cast's to `regproc` or `regprocedure` as it was written.
fn function_in(message: &str) -> Option<String> {
    let Some(rest) = message.strip_prefix("function ") else {
        // It is in another language.
        return Some(message.split_once('(')?.0.rsplit([' ', '"']).next()?.into());
    };
    if !rest.starts_with('"') {
        return Some(rest.rsplit_once('(')?.0.into());
    }
    let written = quoted_in(rest)?.split('(').next()?.trim();
    Some(match written.starts_with('"') {
        true => quoted_in(written)?.replace("\"\"", "\""),
        false => written.to_ascii_lowercase(),
    })
}

fn field_in(message: &str) -> Option<&str> {
    let between = |start, end| Some(message.strip_prefix(start)?.split_once(end)?.0);
    between("column notation .", " applied to type ")
        .or(between("column \"", "\" not found in data type "))
        .or(between("could not identify column \"", "\" in record data type"))
        .or_else(|| Some(between("column ", " does not exist")?.split_once('.')?.1))
}

/// The outermost such call has failed.
pub(super) fn forget() {
    MISSED.with(Vec::clear);
}

/// A hooked call has returned. Refuses its result if it has caught the error for a name that another path has.
pub fn after_call() {
    if running().is_some() {
        return;
    }
    for (function, kind, name) in MISSED.with(std::mem::take) {
        if let Some(lookup) = lookups::elsewhere(function, kind, &name) {
            lookups::note_failure(function);
            let Fault { message, hint } = Fault::of_lookup("an index or a partition key", &lookup);
            refuse(message, &hint);
        }
    }
}
