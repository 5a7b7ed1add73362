//! What a member and the extension in its PostgreSQL say to each other.
//!
//! There are five channels. The first four are encoded with [`interlock_writeset::codec`].
//!
//! - [`Report`]s travel from a backend to whoever holds its connection, in a protocol message
//!   type of our own that SQL cannot forge.
//! - A [`Batch`] travels to an applier as the argument of `interlock.apply`, and a [`Fragment`] to
//!   a job's worker as that of `interlock.replay`.
//! - An [`Ask`] travels over a socket of its own, for the rare statement that needs the group
//!   while it runs.
//! - A [`LockAsk`] travels over a further socket, which a backend keeps while it lives.
//! - A verdict travels as a datagram to a backend that is its [`Waiter`].
//!
//! The member and the extension come from one build, so these formats carry no version.

#![forbid(unsafe_code)]

mod backend_rpc;
mod batch;
mod clients;
mod clock;
mod deputy;
mod draw;
pub mod lane;
mod lane_locks;
mod locales;
mod lock;
mod lock_mode;
mod locking;
mod release;
mod report;
pub mod resumed;
mod thresholds;

pub use backend_rpc::{
    ASK_SOCKET_NAME, Answer, Ask, Canceler, OFFERED_EXTENSIONS_SQL, RoleEvent, SessionAsk,
};
pub use batch::{Attempt, BATCH_RECORD_PREFIX, Batch, Changes, Fragment, Phase};
pub use clients::{
    BackendWait, ClientList, ClientListing, ClientPid, ClientScope, ClientSignal, ClientState,
    ClientStatement, Holder, LoginRole,
};
pub use clock::{has_clock_word, may_have_literal, may_read_the_clock};
pub use deputy::{
    DeputyOrders, DeputyReport, LocalTransaction, RequestReport, TableRequest, ticket,
};
pub use draw::{Draw, Drawn, ValueBatch, Wish};
pub use locales::LOCALES_IN_USE_SQL;
pub use lock::{
    COMMIT_PATIENCE, Grant, LOCK_SOCKET_NAME, LOCKS_PER_REQUEST_MAX, Lock, LockAnswer, LockAsk,
    LockListing, LockRefusal, LockRelease, LockRequest, LockReturn, LockScope, WaitPolicy,
};
pub use lock_mode::{
    LockMode, RowPurpose, RowStrength, SchemaUse, Sharing, TableMode, TablePurpose,
};
pub use locking::{SECOND_WRITER_HINT, explain_locking, locking_sql};
pub use release::{EARLIER_RELEASE_SQLSTATE, Release};
pub use report::{
    Abandoned, Adoption, Begun, Consistency, HAND_OFF_SQLSTATE, HandOff, KeptInBackend, Queued,
    REPORT_MESSAGE_TYPE, Reading, Report, Resume, Rider, RiderLocks, SCHEDULED_RUN_LOCK, Session,
    SlotRead, UNKNOWN_STATEMENT_SQLSTATE, Waiter, WriteLocks, Writes,
};
pub use thresholds::Thresholds;

/// The superuser that the member itself connects as. No client may log in as it.
pub const SYSTEM_ROLE: &str = "interlock_system";

/// In the script of a rolling upgrade, this stands for the role that `initdb` made. That may be renamed
/// before the script has its place in the log, so the applier puts in its name.
pub const FIRST_ROLE: &str = ":first_role";

/// In PostgreSQL's environment: the descriptor of a file that outlives it. Before each commit, an
/// applier writes its position at the start of that file, as eight bytes with the lowest first.
pub const COMMITTING_VARIABLE: &str = "INTERLOCK_COMMITTING";

/// In PostgreSQL's environment: the descriptor of an empty file, whose time the postmaster keeps current.
pub const PULSE_VARIABLE: &str = "INTERLOCK_PULSE";

/// In PostgreSQL's environment: the descriptor of a file in memory that outlives it. Before a page is
/// written, the first word of that file is raised to the page's LSN. It stays 0 if that cannot be done.
pub const HIGH_WATER_VARIABLE: &str = "INTERLOCK_HIGH_WATER";

/// In PostgreSQL's environment: the descriptor of a file in memory. Its one byte is set by any process,
/// the member's too, that hears from the kernel of a write which the disk has not stored.
pub const LOST_WRITE_VARIABLE: &str = "INTERLOCK_LOST_WRITE";

/// Whether a flush that fails with this `errno` tells of such a write, and was not merely refused.
pub fn is_lost_write(errno: i32) -> bool {
    // EPERM, EINTR, EBADF, EINVAL, ESPIPE, ENOSYS and ENOTSUP.
    ![1, 4, 9, 22, 29, 38, 95].contains(&errno)
}

/// No file has a page at this offset, so `sync_file_range` waits for nothing there, and only fetches the file's error.
pub const PAST_ANY_END: i64 = 1 << 62;

/// In PostgreSQL's data directory: ranges of LSNs that its recovery has skipped, each a line of two
/// numbers. A page with such an LSN was written from WAL that is lost. Copies of the database have it too.
pub const GAPS_FILE: &str = "interlock_gaps";

/// Made beside it by whoever finds such a page.
pub const LOST_PAGE_FILE: &str = "interlock_lost_page";

/// Made beside it by a process that hears from the kernel that a page of the database was not stored.
pub const LOST_WRITE_FILE: &str = "interlock_lost_write";

/// What [`GAPS_FILE`] says. A copy that was under way when it was removed has zeros, which say nothing.
pub fn parse_gaps(text: &str) -> Vec<std::ops::RangeInclusive<u64>> {
    let gap = |(first, last): (&str, &str)| Some(first.parse().ok()?..=last.parse().ok()?);
    text.lines().filter_map(|line| gap(line.split_once(' ')?)).collect()
}

/// In a backend's startup packet: the OID, as an `i32`, of the role that its user name must mean.
pub const LOGIN_ROLE_SETTING: &str = "interlock.login_role";

/// A transaction that writes this many rows is a batch, and gets a fence if it loses.
pub const BATCH_ROWS_MIN: usize = 64;

/// Runs before each rider of a convoy, and after the last. The first byte of its result says how full the convoy is, in percent.
pub const BOARD_SQL: &str = "SELECT interlock.board($1) /* gateway */";

/// What the gateway makes of that text if a client sends it. It is refused, unless a test rehearses a convoy.
pub const CLIENTS_BOARD_SQL: &str = "SELECT interlock.board($1)";

/// How that fails if the rider before it did something that could reach the next. PostgreSQL
/// defines this code and never raises it. One of our own would not survive pgrx's error handling.
pub const CANNOT_RIDE_SQLSTATE: &str = "03000";

/// How it fails, or the hand-off does, if the last rider has made the convoy too large. The code is of the same kind.
pub const CONVOY_FULL_SQLSTATE: &str = "0B000";

/// The message of a `40001` after which the gateway runs nothing again. The schema change kept a table's
/// writers out while it waited for a transaction that may be idle, and so would each further attempt.
pub const OPEN_MIGRATION_MESSAGE: &str =
    "could not serialize access due to concurrent schema change that is still open";

/// An applier's error for a file that only the operator can supply. PostgreSQL uses it too, for
/// text search dictionaries.
pub const MISSING_FILE_SQLSTATE: &str = "F0000";

/// Where PL/pgSQL's `RAISE` reports from, and PL/Python's exceptions and `plpy.error`. A user chooses the
/// SQLSTATE of such an error, so it says nothing about the machine. PL/Perl and PL/Tcl offer no choice.
pub const RAISE_ROUTINES: [&str; 3] = ["exec_stmt_raise", "PLy_elog_impl", "PLy_output"];

/// Ends a query string whose `DEALLOCATE` may name a statement that the client does not have.
pub const DOUBTFUL_NAME_REMARK: &str = "\n-- perhaps not prepared through the protocol";

/// With a relation's file number, it names an empty file in PostgreSQL's data directory. That marks a
/// file which is not in use: one whose pages may be ahead of the flushed WAL, or one that is being
/// emptied. The name keeps it out of base backups.
pub const REWRITE_MARK_PREFIX: &str = "pgsql_tmp_interlock_rewrite_";
