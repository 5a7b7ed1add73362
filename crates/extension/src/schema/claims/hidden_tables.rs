//! Keeps a statement from using a table or a sequence whose name has gone to a new one, earlier on the search path.
//!
//! A statement that [begins after another](crate::session::barriers) passes its barrier when its names have been
//! looked up. If that has brought such a table, the statement gets `40001`.

use std::ffi::CStr;

use pgrx::pg_sys::{self, QueryDesc};

use super::{outdated_plans, renames};
use crate::data::last_change;
use crate::pg::backend::cells;
use crate::pg::catalog::{Class, null};
use crate::pg::running;
use crate::pg::utility::Utility;

/// # Safety
/// `query` is about to be started, and has just passed a barrier of its own.
pub unsafe fn after_late_barrier(query: &QueryDesc) {
    // SAFETY: it has its plan, and its text is null or terminated.
    let (plan, text): (&pg_sys::PlannedStmt, _) =
        unsafe { (&*query.plannedstmt, query.sourceText.as_ref().map(|it| CStr::from_ptr(it))) };
    // The body of a function may have been built in.
    check(|| (text.filter(|_| !running::calls_users_function(plan)), plan.relationOids));
}

/// A utility statement has just passed a barrier of its own. The query within it was analyzed before that.
pub fn after_late_barrier_of(utility: &Utility) {
    // SAFETY: the statement has been analyzed, and has its text. An error in the walk finds nothing owned.
    check(|| unsafe {
        let (mut relations, mut others, mut has_policy) = (null(), null(), false);
        let query = pg_sys::UtilityContainsQuery(utility.node());
        if !query.is_null() {
            pg_sys::extract_query_dependencies(
                query.cast(),
                &mut relations,
                &mut others,
                &mut has_policy,
            );
        }
        (utility.source.as_ref().map(|it| CStr::from_ptr(it)), relations)
    });
}

/// `statement` gives its text, and the OIDs of the relations that it has in its range tables or as constants.
fn check<'a>(statement: impl FnOnce() -> (Option<&'a CStr>, *mut pg_sys::List)) {
    let known = renames::known();
    if last_change::of_schema() <= known {
        return;
    }
    renames::hear();
    let (text, relations) = statement();
    let is_mistaken = |table: Class| {
        outdated_plans::is_hidden(&table, known)
            && text.is_none_or(|it| may_have_bare(&it.to_string_lossy(), &table.name().relation))
    };
    // SAFETY: it is a list of OIDs.
    let relations = unsafe { cells(relations) }.iter().map(|cell| unsafe { cell.oid_value });
    if relations.filter_map(Class::of).any(is_mistaken) {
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
