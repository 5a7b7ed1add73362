//! Keeps a statement from using a table whose name has gone to a new one, earlier on the search path.
//!
//! A statement that [begins after another](crate::session::barriers) passes its barrier when its names have been
//! looked up. If that has brought such a table, the statement gets `40001`.

use std::ffi::CStr;

use pgrx::pg_sys::{self, QueryDesc, RangeTblEntry};

use super::{outdated_plans, renames};
use crate::data::last_change;
use crate::pg::catalog::Class;
use crate::pg::{running, tree};

/// # Safety
/// `query` is about to be started, and has just passed a barrier of its own.
pub unsafe fn after_late_barrier(query: &QueryDesc) {
    let known = renames::known();
    if last_change::of_schema() <= known {
        return;
    }
    renames::hear();
    // SAFETY: it has its plan, and its text is null or terminated.
    let (plan, text): (&pg_sys::PlannedStmt, _) =
        unsafe { (&*query.plannedstmt, query.sourceText.as_ref().map(|it| CStr::from_ptr(it))) };
    // The body of a function may have been built in.
    let text = text.filter(|_| !running::calls_users_function(plan));
    let is_mistaken = |table: Class| {
        outdated_plans::is_hidden(&table, known)
            && text.is_none_or(|it| may_have_bare(&it.to_string_lossy(), &table.name().relation))
    };
    if tree::all::<RangeTblEntry>(plan.rtable).filter_map(|it| Class::of(it.relid)).any(is_mistaken)
    {
        super::lose_to_schema_change();
    }
}

/// Whether `name` may stand in `text` without a schema. It errs towards yes.
fn may_have_bare(text: &str, name: &str) -> bool {
    let (text, name) = (text.to_ascii_lowercase(), name.to_ascii_lowercase());
    let has_escapes = name.contains('"') || text.contains("u&\"");
    let is_bare = |(at, _)| !text[..at].trim_end_matches('"').ends_with('.');
    has_escapes || text.match_indices(&name).any(is_bare)
}
