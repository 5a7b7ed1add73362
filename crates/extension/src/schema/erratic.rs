//! Functions that are declared `IMMUTABLE`, yet depend on their session or on a table.
//!
//! One that failed in a replay would stop every member. Whatever it does differently there begins
//! with a call or a read that the tentative run makes too, and `watch` sees. The rows then travel
//! with their index entries, and the replay finds empty tables and calls no such function at all.

use pgrx::pg_sys::{self, Datum, NodeTag, Oid};

use super::catalog::{self, Class};
use super::kinds::command;
use super::survey;
use super::targets::Targets;
use super::tree::{Tree, word};
use super::watch::{Effects, watch};
use crate::backend::Local;
use crate::error::refuse;
use crate::values::is_founding;

/// How the names start of built-in functions that are only `STABLE` because they format or parse.
/// Wrapping one for an index is common, and the settings that they read travel with a statement.
const FORMATTERS: [&str; 16] = [
    "anytextcat",
    "array_to_",
    "concat",
    "convert",
    "enum_",
    "json",
    "quote_",
    "row_to_json",
    "textanycat",
    "text_format",
    "to_char",
    "to_json",
    "to_number",
    "to_ts",
    "ts_",
    "xml",
];

static MUTED: Local<bool> = Local::new(false);

fn is_compiled(function: &pg_sys::FormData_pg_proc) -> bool {
    const INTERNAL_AND_C: [u32; 2] = [12, 13];
    INTERNAL_AND_C.contains(&function.prolang.to_u32())
}

/// For a function that is not repeatable: whether it may give an applier another answer. What an
/// interpreted one calls in turn is judged by itself.
pub fn is_erratic(function: &pg_sys::FormData_pg_proc) -> bool {
    let name = word(function.proname.data.as_ptr());
    if function.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE {
        return !(is_founding(function.oid) && name == "pg_sleep");
    }

    is_founding(function.oid)
        && name != "format"
        && !FORMATTERS.iter().any(|prefix| name.starts_with(prefix))
}

/// The tables whose rows must travel, because the statement indexed them with such a function.
pub fn tables_to_reload(tree: Tree, targets: &Targets, effects: &Effects) -> Vec<Class> {
    if matches!(tree.tag(), NodeTag::T_CreateStmt | NodeTag::T_CreateSchemaStmt) {
        refuse(
            format!(
                "cannot replicate {} that calls a function which is not immutable",
                command(tree)
            ),
            "A function that is declared IMMUTABLE reads a table or the session. Use a constant.",
        );
    }
    let is_index =
        |it: Class| it.is(pg_sys::RELKIND_INDEX) || it.is(pg_sys::RELKIND_PARTITIONED_INDEX);
    let indexes = effects.created.iter().copied().filter_map(Class::of).any(is_index);
    if !indexes && tree.tag() != NodeTag::T_ClusterStmt {
        return Vec::new();
    }
    let locked = catalog::locked_against_writers();
    catalog::replicated(targets.families().into_iter().filter(|it| locked.contains(it)))
}

/// Whether building this index would call such a function.
pub fn is_called_by(index: Oid) -> bool {
    forget_folded(vec![index]);
    watch(|| survey::compute_entries(index, |it| it.runs_user_code)).erratic
}

/// If `is_muted`, users' immutable functions answer null without running. Even an empty table's
/// index has PostgreSQL call those whose arguments are constants.
pub fn muted<R>(is_muted: bool, run: impl FnOnce() -> R) -> R {
    let result = MUTED.during(is_muted, run);
    if is_muted {
        forget_folded(catalog::locked_against_writers());
    }
    result
}

/// Has a statement that may rebuild these tables' indexes make the calls that a replay would.
pub fn expose_calls(tree: Tree, targets: &Targets) {
    if matches!(tree.tag(), NodeTag::T_AlterTableStmt | NodeTag::T_ClusterStmt) {
        let sql = c"SELECT indexrelid FROM pg_index WHERE indrelid = ANY ($1) AND (indexprs IS NOT NULL OR indpred IS NOT NULL)";
        forget_folded(catalog::query_oids(sql, &targets.families()));
    }
}

/// A backend keeps an index's expressions with the results of calls on constants filled in.
fn forget_folded(relations: Vec<Oid>) {
    for relation in relations {
        // SAFETY: both are computed again when null, and their users hold only copies.
        unsafe {
            if let Some(entry) = pg_sys::RelationIdGetRelation(relation).as_mut() {
                (entry.rd_indexprs, entry.rd_indpred) = (catalog::null(), catalog::null());
                pg_sys::RelationClose(entry);
            }
        }
    }
}

pub fn is_muted(function: Oid) -> bool {
    let is_users = |it: pg_sys::FormData_pg_proc| {
        it.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE && !is_compiled(&it)
    };
    MUTED.get() && !is_founding(function) && catalog::function(function).is_some_and(is_users)
}

/// PostgreSQL is about to call `function`, or has just done so.
pub fn on_call(event: pg_sys::FmgrHookEventType::Type, function: &mut pg_sys::FmgrInfo) {
    unsafe extern "C-unwind" fn answer_null(call: pg_sys::FunctionCallInfo) -> Datum {
        // SAFETY: PostgreSQL made the call record.
        unsafe { (*call).isnull = true };
        Datum::null()
    }
    if event == pg_sys::FmgrHookEventType::FHET_START && is_muted(function.fn_oid) {
        function.fn_addr = Some(answer_null);
    }
}
