//! Confines the functions that users wrote, wherever a member runs them on its own account.
//!
//! A function's declaration proves nothing, and neither does what it did at the origin. So an
//! applier runs it in a sandbox, where it can compute from its arguments and do nothing else. It
//! cannot open a table, run a utility statement, or call a compiled function that has an effect or
//! reads the member's state. Any such attempt is an error.
//!
//! The origin of a schema change follows the same rule without enforcing it. If a function breaks
//! the rule there, its results travel instead (`schema/replay/resend.rs`). That makes such statements
//! work, but safety does not rest on it.

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Datum, FmgrHookEventType, Oid};

use crate::data::findings;
use crate::data::values::is_founding;
use crate::pg::backend::Local;
use crate::pg::catalog;
use crate::pg::error::{fail, refuse};
use crate::pg::settings::is_applier;
use crate::pg::tree::word;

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

/// What a hooked call keeps in its private word, from its start to its end.
const NOT_ENTERED: usize = 0;
const ENTERED: usize = 1;
const ENTERED_AND_MADE_READ_ONLY: usize = 2;

/// How many calls of users' functions are under way.
static DEPTH: Local<u32> = Local::new(0);
/// Whether a process that is no applier is doing an applier's work.
static IS_CONFINED: Local<bool> = Local::new(false);
/// Whether users' functions are being called again for rows that are written already.
static IS_READ_ONLY: Local<bool> = Local::new(false);
static SKIPS_CALLS: Local<bool> = Local::new(false);
/// The function that the executor is about to look up. The planner makes no such announcement
/// when it asks whether it may inline one.
static ANNOUNCED: Local<Oid> = Local::new(Oid::INVALID);

/// Runs `run` with the sandbox enforced, as it always is in an applier.
pub fn confine<R>(run: impl FnOnce() -> R) -> R {
    IS_CONFINED.during(true, run)
}

/// Runs `run` while users' functions may read, and can change nothing. PostgreSQL's own flag is not
/// enough for that: `RESET transaction_read_only` clears it.
pub fn read_only<R>(run: impl FnOnce() -> R) -> R {
    // SAFETY: a plain global, which an abort restores.
    let was_read_only = unsafe { (&raw mut pg_sys::XactReadOnly).replace(true) };
    let result = IS_READ_ONLY.during(true, run);
    // SAFETY: as above.
    unsafe { pg_sys::XactReadOnly = was_read_only };
    result
}

pub fn is_read_only() -> bool {
    IS_READ_ONLY.get()
}

/// Stops what [`read_only`] forbids.
pub fn before_write() {
    if IS_READ_ONLY.get() {
        let code = PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION;
        fail(code, "cannot change anything from the function of an index or a partition key");
    }
}

/// Runs a statement that the sandbox does not cover, even if a user's function issued it.
pub fn outside<R>(run: impl FnOnce() -> R) -> R {
    DEPTH.during(0, run)
}

/// Runs `run` while users' functions in expressions answer null without being called.
pub fn skip_calls<R>(run: impl FnOnce() -> R) -> R {
    SKIPS_CALLS.during(true, run)
}

pub fn is_inside() -> bool {
    DEPTH.get() > 0
}

fn is_enforced() -> bool {
    is_applier() || IS_CONFINED.get()
}

/// Whether a user wrote this function in SQL or a procedural language. Only a superuser can
/// install a compiled one, and those are taken at their word.
pub fn is_user_code(function: Oid) -> bool {
    const INTERNAL_AND_C: [u32; 2] = [12, 13];
    !is_founding(function)
        && catalog::function(function)
            .is_some_and(|it| !INTERNAL_AND_C.contains(&it.prolang.to_u32()))
}

fn is_sandboxed(function: Oid) -> bool {
    // An extension's script uses its own functions to install it.
    // SAFETY: a plain global, and a catalog look-up.
    let is_installer = || unsafe {
        pg_sys::creating_extension
            && catalog::function(function).is_some_and(|it| pg_sys::superuser_arg(it.proowner))
    };
    (is_enforced() || findings::is_watching()) && is_user_code(function) && !is_installer()
}

/// Whether PostgreSQL must tell [`on_call`] about this function, which also keeps it from being
/// inlined. An inlined body is no call: it is as if the statement had spelled it out.
pub fn needs_hook(function: Oid) -> bool {
    const SQL: u32 = 14;
    is_sandboxed(function)
        && (ANNOUNCED.with(std::mem::take) == function
            || catalog::function(function).is_some_and(|it| it.prolang.to_u32() != SQL)
            || is_called_unannounced(function))
}

/// Indexes and types call their support functions and operators without the executor.
fn is_called_unannounced(function: Oid) -> bool {
    let callers = [
        pg_sys::AccessMethodProcedureRelationId,
        pg_sys::OperatorRelationId,
        pg_sys::TypeRelationId,
    ];
    catalog::dependents(pg_sys::ProcedureRelationId, function)
        .iter()
        .any(|it| callers.contains(&it.0))
}

/// Enters the sandbox when a user's function starts, and leaves it when that ends or fails.
pub fn on_call(
    event: FmgrHookEventType::Type,
    function: &mut pg_sys::FmgrInfo,
    private: &mut Datum,
) {
    if event != FmgrHookEventType::FHET_START {
        return leave(private.value());
    }
    let state = if is_sandboxed(function.fn_oid) { enter(function) } else { NOT_ENTERED };
    *private = state.into();
}

fn enter(function: &mut pg_sys::FmgrInfo) -> usize {
    unsafe extern "C-unwind" fn answer_null(call: pg_sys::FunctionCallInfo) -> Datum {
        // SAFETY: PostgreSQL made the call record.
        unsafe { (*call).isnull = true };
        Datum::null()
    }
    if SKIPS_CALLS.get() && !function.fn_expr.is_null() {
        function.fn_addr = Some(answer_null);
    }
    DEPTH.with(|depth| *depth += 1);
    // A second line of defense, against a compiled function that is declared wrongly.
    // SAFETY: a plain global.
    if is_enforced() && unsafe { !(&raw mut pg_sys::XactReadOnly).replace(true) } {
        return ENTERED_AND_MADE_READ_ONLY;
    }
    ENTERED
}

fn leave(state: usize) {
    if state != NOT_ENTERED {
        DEPTH.with(|depth| *depth -= 1);
    }
    if state == ENTERED_AND_MADE_READ_ONLY {
        // SAFETY: a plain global.
        unsafe { pg_sys::XactReadOnly = false };
    }
}

/// Checks a function that the executor is preparing to call.
pub fn before_function(function: Oid) {
    ANNOUNCED.set(function);
    if is_inside()
        && !is_user_code(function)
        && let Some(function) = catalog::function(function).filter(|it| !only_computes(it))
    {
        forbid(&format!("calls {}()", word(function.proname.data.as_ptr())));
    }
}

/// Checks a table that the planner has met, before it can run operators on its statistics.
pub fn before_table() {
    if is_inside() {
        forbid("uses a table");
    }
}

/// Checks a plan, which may have been made earlier.
pub fn before_plan(plan: &pg_sys::PlannedStmt) {
    if !plan.relationOids.is_null() {
        before_table();
    }
    let only_reads = plan.commandType == pg_sys::CmdType::CMD_SELECT && !plan.hasModifyingCTE;
    if !only_reads || !plan.rowMarks.is_null() {
        before_write();
    }
}

pub fn before_utility() {
    if is_inside() {
        forbid("runs a utility statement");
    }
    if IS_READ_ONLY.get() {
        refuse(
            "cannot replicate a row whose index function or partition key runs a utility statement",
            "The function is called again at the commit, and may then only read.",
        );
    }
}

fn forbid(deed: &str) {
    if !is_enforced() {
        return findings::note_left_sandbox();
    }
    refuse(
        format!("cannot replicate a call of a function that {deed}"),
        "Every member repeats this call, so the function may only compute from its arguments.",
    );
}

/// Whether a function that no user wrote has no effect, and reads nothing of this member's own.
fn only_computes(function: &pg_sys::FormData_pg_proc) -> bool {
    let name = word(function.proname.data.as_ptr());
    match function.provolatile as u8 {
        pg_sys::PROVOLATILE_VOLATILE => is_founding(function.oid) && name == "pg_sleep",
        // Such as `unaccent`, which depends on a dictionary.
        pg_sys::PROVOLATILE_STABLE if !is_founding(function.oid) => true,
        _ => {
            is_repeatable(function)
                || name == "format"
                || FORMATTERS.iter().any(|prefix| name.starts_with(prefix))
        }
    }
}

/// Whether a function is declared to give a replay the answer that it gave the origin.
/// PostgreSQL's stable functions of dates and times depend only on the clock and the settings,
/// which travel with a statement.
pub fn is_repeatable(function: &pg_sys::FormData_pg_proc) -> bool {
    const TIME_TYPES: [Oid; 5] = [
        pg_sys::TIMESTAMPTZOID,
        pg_sys::TIMESTAMPOID,
        pg_sys::DATEOID,
        pg_sys::TIMETZOID,
        pg_sys::INTERVALOID,
    ];
    match function.provolatile as u8 {
        pg_sys::PROVOLATILE_IMMUTABLE => true,
        pg_sys::PROVOLATILE_STABLE if is_founding(function.oid) => {
            let (mut arguments, mut count) = (catalog::null(), 0);
            // SAFETY: the function exists, and PostgreSQL returns `count` argument types.
            let arguments = unsafe {
                pg_sys::get_func_signature(function.oid, &mut arguments, &mut count);
                std::slice::from_raw_parts(arguments, count as _)
            };
            !word(function.proname.data.as_ptr()).starts_with("pg_")
                && arguments.iter().chain([&function.prorettype]).any(|it| TIME_TYPES.contains(it))
        }
        _ => false,
    }
}
