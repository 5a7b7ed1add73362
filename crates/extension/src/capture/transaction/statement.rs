//! Remembers the client's last statement, so that the gateway can make up for what the rollback
//! after a hand-off cuts short.

use std::ffi::{CStr, c_char};

use interlock_link::Report;
use pgrx::pg_sys::{self, CmdType, CommandTag, NodeTag};

use super::{guard, is_capturing, start};
use crate::pg::backend::{Local, text};
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::{builtin, is_client};
use crate::pg::utility::Utility;
use crate::pg::{isolation, link, parser_settings};

#[derive(Clone, Copy)]
pub struct Statement {
    tag: CommandTag::Type,
    rows: u64,
    pub rest_at: Option<u32>,
    pub chain: Option<Chain>,
    /// It came in a Query message, which is always answered with ReadyForQuery.
    pub is_simple: bool,
}

/// The modes that `COMMIT AND CHAIN` passes on.
#[derive(Clone, Copy)]
pub struct Chain {
    level: &'static str,
    is_read_only: bool,
    is_deferrable: bool,
}

impl Chain {
    pub fn of_running() -> Self {
        // SAFETY: plain globals.
        let (is_read_only, is_deferrable) =
            unsafe { (pg_sys::XactReadOnly, pg_sys::XactDeferrable) };
        let level = match (isolation::is_serializable(), isolation::is_read_committed()) {
            (true, _) => "SERIALIZABLE",
            (false, true) => "READ COMMITTED",
            (false, false) => "REPEATABLE READ",
        };
        Self { level, is_read_only, is_deferrable }
    }

    /// The statement that begins the next transaction.
    pub fn begin(self) -> String {
        let level = self.level;
        let access = if self.is_read_only { "ONLY" } else { "WRITE" };
        let not = if self.is_deferrable { "" } else { "NOT " };
        format!("BEGIN ISOLATION LEVEL {level}, READ {access}, {not}DEFERRABLE")
    }
}

const NONE: Statement = Statement {
    tag: CommandTag::CMDTAG_UNKNOWN,
    rows: 0,
    rest_at: None,
    chain: None,
    is_simple: false,
};

pub static LAST: Local<Statement> = Local::new(NONE);

/// A commit from within a utility statement is a procedure's, or one of VACUUM's own.
pub static IN_UTILITY: Local<bool> = Local::new(false);

impl Statement {
    /// As CommandComplete has it.
    pub fn tag(&self) -> std::borrow::Cow<'static, str> {
        // SAFETY: the names of tags are static.
        let (name, counts) = unsafe {
            (
                text(pg_sys::GetCommandTagName(self.tag)),
                pg_sys::command_tag_display_rowcount(self.tag),
            )
        };
        match self.tag {
            CommandTag::CMDTAG_INSERT => format!("INSERT 0 {}", self.rows).into(),
            _ if counts => format!("{name} {}", self.rows).into(),
            _ => name.into(),
        }
    }
}

/// Whether a procedure or a `DO` block is running, and not being ended by an error.
pub fn is_procedure_running() -> bool {
    IN_UTILITY.get() && super::statement::is_in_procedure()
}

/// Whether the client's last portal has run, so that any query is a deferred trigger's.
pub fn is_at_commit() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::ActivePortal.is_null() }
}

pub fn is_in_utility() -> bool {
    IN_UTILITY.get()
}

/// Analyzes the running statement again, a part of which may have counted its rows already.
pub fn keeping_last<R>(analyze: impl FnOnce() -> R) -> R {
    LAST.during(LAST.get(), analyze)
}

/// Whether a savepoint that has been rolled back had its own settings for parsing.
static HAD_OWN_PARSING: PerTransaction<bool> = PerTransaction::new(false);

/// The rollback of a block begins with its savepoints, whose settings are gone by [`at_abort`].
pub fn at_savepoint_abort() {
    HAD_OWN_PARSING.with(|it| *it |= is_client() && parser_settings::has_set_parsing());
}

/// Tells the gateway what it needs to stand in for a block that is rolled back under its client.
pub fn at_abort() {
    // SAFETY: it only reads the transaction's state.
    let is_block = unsafe { pg_sys::IsTransactionBlock() };
    if is_client() && is_block && LAST.get().tag != CommandTag::CMDTAG_COMMIT {
        let begin = &Chain::of_running().begin();
        let has_own_parsing = HAD_OWN_PARSING.get() || parser_settings::has_set_parsing();
        link::tell_gateway(&Report::RolledBack { begin, has_own_parsing });
    }
}

/// The next commit may come with no statement of its own, and must not repeat this one's chain.
pub fn forget() {
    LAST.set(NONE);
}

/// Only the statements of a Query message run from the very string that the backend received.
fn is_simple(source: *const c_char) -> bool {
    // SAFETY: a plain global.
    source == unsafe { pg_sys::debug_query_string }
}

fn tag_of(command: CmdType::Type) -> CommandTag::Type {
    match command {
        CmdType::CMD_INSERT => CommandTag::CMDTAG_INSERT,
        CmdType::CMD_UPDATE => CommandTag::CMDTAG_UPDATE,
        CmdType::CMD_DELETE => CommandTag::CMDTAG_DELETE,
        CmdType::CMD_MERGE => CommandTag::CMDTAG_MERGE,
        _ => CommandTag::CMDTAG_SELECT,
    }
}

/// Notes a statement as the client wrote it. If rules replace it with others, or with nothing, its
/// tag stands, with no rows. The text of a Parse message cannot be told from that of a Query here.
pub fn before_rules(source: *const c_char, command: CmdType::Type) {
    if is_simple(source) && command != CmdType::CMD_UTILITY {
        LAST.set(Statement { tag: tag_of(command), ..NONE });
    }
}

/// Notes a query if it is the client's own statement, and then calls `at_end`.
///
/// # Safety
/// `query` has run and not yet ended.
pub unsafe fn at_executor_end(query: *const pg_sys::QueryDesc, at_end: fn()) {
    // SAFETY: as the caller promises.
    let (query, state) = unsafe { (&*query, &*(*query).estate) };
    // SAFETY: every query has a plan.
    if is_simple(query.sourceText) && unsafe { (*query.plannedstmt).canSetTag } {
        let tag = tag_of(query.operation);
        LAST.set(Statement { tag, rows: state.es_processed, is_simple: true, ..NONE });
        at_end();
        super::snapshot::after_statement();
    }
}

/// Runs a utility statement. If it is the client's own, notes it, and then calls `at_end`.
pub fn around_utility(utility: &Utility, at_end: fn(), run: impl FnOnce()) {
    let mut may_lock_tables = false;
    match utility.tag() {
        NodeTag::T_TransactionStmt
        | NodeTag::T_VariableSetStmt
        | NodeTag::T_VariableShowStmt
        | NodeTag::T_CopyStmt
        | NodeTag::T_ExecuteStmt
        | NodeTag::T_DoStmt
        | NodeTag::T_CallStmt
        | NodeTag::T_ClusterStmt => {}
        _ => may_lock_tables = utility.tag() == NodeTag::T_LockStmt || changes_schema(utility),
    }
    let is_outermost = !IN_UTILITY.get();
    IN_UTILITY.during(true, || match is_client() && may_write_catalogs(utility) {
        true => guard::writing_catalogs(run),
        false => run(),
    });
    if may_lock_tables {
        start::move_to_present();
    }
    // SAFETY: the tag says what the node is.
    unsafe {
        if utility.tag() == NodeTag::T_CopyStmt && is_capturing() {
            let copy = &*utility.node().cast::<pg_sys::CopyStmt>();
            if copy.is_from {
                guard::check_target(pg_sys::RangeVarGetRelidExtended(
                    copy.relation,
                    pg_sys::NoLock as _,
                    0,
                    None,
                    std::ptr::null_mut(),
                ));
            }
        }
        // A rule's `NOTIFY` runs at the top level too.
        if is_outermost && utility.is_top_level() && (*utility.planned).canSetTag {
            LAST.set(describe(utility));
            at_end();
            super::snapshot::after_statement();
        }
    }
}

/// Whether the statement does so by itself, and not only through others that pass here.
fn may_write_catalogs(utility: &Utility) -> bool {
    use NodeTag::*;
    match utility.tag() {
        T_DiscardStmt | T_VacuumStmt | T_ReindexStmt | T_ClusterStmt => true,
        T_ExecuteStmt | T_PrepareStmt | T_DeclareCursorStmt => false,
        _ => changes_schema(utility),
    }
}

fn changes_schema(utility: &Utility) -> bool {
    // SAFETY: it only looks at the parse tree.
    utility.tag() == NodeTag::T_TruncateStmt
        || utility.tag() != NodeTag::T_ExplainStmt
            && unsafe { pg_sys::GetCommandLogLevel(utility.node()) }
                == pg_sys::LogStmtLevel::LOGSTMT_DDL
}

unsafe fn describe(utility: &Utility) -> Statement {
    // SAFETY: the statement has just run, and its tag says what the node is.
    unsafe {
        let completion =
            utility.completion.as_ref().filter(|it| it.commandTag != CommandTag::CMDTAG_UNKNOWN);
        let (tag, rows) = completion.map_or_else(
            || (pg_sys::CreateCommandTag(utility.node()), 0),
            |it| (it.commandTag, it.nprocessed),
        );
        let mut statement = Statement { tag, rows, is_simple: is_simple(utility.source), ..NONE };
        if tag == CommandTag::CMDTAG_COMMIT {
            statement.rest_at = rest_at(utility);
            statement.chain =
                (*utility.node().cast::<pg_sys::TransactionStmt>()).chain.then(Chain::of_running);
        }
        statement
    }
}

/// Whether ReadyForQuery is sure to follow the present message. No query string means a Sync or a FunctionCall.
pub fn is_ready_next() -> bool {
    // SAFETY: a plain global, and no message is being read.
    unsafe {
        pg_sys::debug_query_string.is_null()
            || LAST.get().is_simple
            || crate::pg::compat::next_message() == Some(b'S')
    }
}

/// Whether the session is idle after the commit that is under way, and is told so at once.
pub fn is_last_before_ready() -> bool {
    let last = LAST.get();
    is_ready_next() && last.rest_at.is_none() && last.chain.is_none() && !is_in_procedure()
}

/// Where the statements after this one begin, if there are any.
///
/// # Safety
/// The statement is at the top level, and its hook has not returned.
pub unsafe fn rest_at(utility: &Utility) -> Option<u32> {
    // SAFETY: a statement with a length ends at a semicolon within its source.
    unsafe {
        let planned = &*utility.planned;
        let end = (planned.stmt_len > 0).then(|| planned.stmt_location + planned.stmt_len + 1)?;
        let rest = CStr::from_ptr(utility.source.add(end as usize));
        (!holds_no_statement(rest.to_bytes())).then_some(end as u32)
    }
}

/// Whether the query string goes on after this commit, and the gateway could not send the rest again
/// with the same meaning. The backend then waits for the verdict, and runs what it has already parsed.
pub fn has_rest_to_keep() -> bool {
    let Some(rest_at) = LAST.get().rest_at else { return false };
    // SAFETY: the COMMIT that ends at `rest_at` is part of the running Query, whose text has parsed.
    unsafe {
        let rest = CStr::from_ptr(pg_sys::debug_query_string.add(rest_at as usize));
        !is_read_as_sent(rest) || needs_implicit_block(rest)
    }
}

/// Whether the string has the very bytes that the client sent, and its rest would be lexed as before.
fn is_read_as_sent(rest: &CStr) -> bool {
    // SAFETY: records live as long as the process. The flag lasts until the next ReadyForQuery.
    let has_changed =
        |name| unsafe { (*builtin(name)).status } & pg_sys::GUC_NEEDS_REPORT as i32 != 0;
    // SAFETY: both only read globals.
    let is_converted = unsafe { pg_sys::pg_get_client_encoding() != pg_sys::GetDatabaseEncoding() };
    !is_converted
        && !has_changed(c"client_encoding")
        && !has_changed(c"standard_conforming_strings")
        && !rest.to_bytes().contains(&b'\\')
}

/// A statement that is sent alone has no implicit transaction block, and a utility can tell.
unsafe fn needs_implicit_block(rest: &CStr) -> bool {
    use NodeTag::*;
    // SAFETY: it has parsed before, under the same settings. The list holds raw statements.
    unsafe {
        let parsed = pg_sys::raw_parser(rest.as_ptr(), pg_sys::RawParseMode::RAW_PARSE_DEFAULT);
        parsed.as_ref().is_some_and(|list| {
            let first = (*(*list.elements).ptr_value.cast::<pg_sys::RawStmt>()).stmt;
            let is_plain = matches!(
                (*first).type_,
                T_SelectStmt | T_InsertStmt | T_UpdateStmt | T_DeleteStmt | T_MergeStmt
            );
            list.length == 1 && !is_plain
        })
    }
}

/// Whether SQL that is known to parse holds only semicolons, white space and comments.
fn holds_no_statement(mut sql: &[u8]) -> bool {
    let mut depth = 0;
    loop {
        sql = match sql {
            [] => return true,
            [b'/', b'*', rest @ ..] => {
                depth += 1;
                rest
            }
            [b'*', b'/', rest @ ..] if depth > 0 => {
                depth -= 1;
                rest
            }
            [byte, rest @ ..] if depth > 0 || *byte == b';' || byte.is_ascii_whitespace() => rest,
            [b'-', b'-', rest @ ..] => {
                &rest[rest.iter().take_while(|byte| !b"\r\n".contains(byte)).count()..]
            }
            _ => return false,
        }
    }
}

/// The subtransaction in which the planner was entered, while it runs. An error jumps over its exit.
pub static PLANNING_IN: PerTransaction<Option<pg_sys::SubTransactionId>> =
    PerTransaction::new(None);

pub fn is_planning() -> bool {
    PLANNING_IN.get().is_some()
}

/// An error may jump over this frame.
pub fn around_planner<R>(plan: impl FnOnce() -> R) -> R {
    let outer = PLANNING_IN.get();
    // SAFETY: it only reads the transaction's state.
    PLANNING_IN.set(outer.or(Some(unsafe { pg_sys::GetCurrentSubTransactionId() })));
    let planned = plan();
    PLANNING_IN.set(outer);
    planned
}

/// Whether the transaction that is committing is ended by a procedure or a `DO` block.
pub fn is_in_procedure() -> bool {
    // SAFETY: it only reads SPI's stack.
    unsafe { pg_sys::SPI_inside_nonatomic_context() }
}

pub static IS_COMMITTING_IN_PLACE: Local<bool> = Local::new(false);

/// Whether the transaction that is ending is the one that a commit in place rolls back, or one that it
/// runs before the verdict.
pub fn is_committing_in_place() -> bool {
    IS_COMMITTING_IN_PLACE.get()
}
