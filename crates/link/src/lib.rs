//! What a member and the extension in its PostgreSQL say to each other.
//!
//! There are five channels. The first four are encoded with [`interlock_writeset::codec`].
//!
//! - [`Report`]s travel from a backend to whoever holds its connection, in a protocol message
//!   type of our own that SQL cannot forge.
//! - A [`Batch`] travels to an applier as the argument of `interlock.apply`, and a [`Fragment`] to
//!   a job's worker as that of `interlock.replay`. So does a [`SliceRequest`], to `interlock.digest_slice`.
//! - A [`BackendRpc`] travels over a socket of its own, for the rare statement that needs the group
//!   while it runs.
//! - A [`LockRpc`] travels over a further socket, which a backend keeps while it lives.
//! - A verdict travels as a datagram to a backend that is its [`VerdictWaiter`].
//!
//! The member and the extension come from one release, which [`RELEASE_MARK`] ensures. So these
//! formats carry no version, and may change in any release. Only what the log and the lock manager
//! borrow from here is bound by the group's format version.

#![forbid(unsafe_code)]

mod backend_rpc;
mod batch;
mod clients;
pub mod hba;
mod locales;
mod lock;
mod report;
mod slice;

pub use backend_rpc::{
    BackendReply, BackendRpc, Canceler, GateSpec, OFFERED_EXTENSIONS_SQL, RPC_SOCKET_NAME,
    RoleEvent, SessionRpc,
};
pub use batch::{Attempt, BATCH_RECORD_PREFIX, Batch, Changes, Fragment};
pub use clients::{
    ClientAnswer, ClientListing, ClientRequest, ClientSignal, ClientState, ClientWait,
};
pub use locales::LOCALES_IN_USE_SQL;
pub use lock::{
    BARRIER_LEASE, BARRIER_SIGNAL, LOCK_SOCKET_NAME, LOCKS_PER_REQUEST_MAX, Lock, LockGrant,
    LockListing, LockMode, LockRefusal, LockRelease, LockReply, LockRequest, LockRpc, LockScope,
    WaitPolicy,
};
pub use report::{
    Abandoned, Consistency, HAND_OFF_SQLSTATE, HandOff, REPORT_MESSAGE_TYPE, Report, Resume,
    Session, VerdictWaiter,
};
pub use slice::{KeyBound, KeyRange, SliceDigest, SliceReply, SliceRequest};

/// Text that the extension's file holds, and that a member looks for before it uses that file.
pub const RELEASE_MARK: &str =
    concat!("the extension of Interlock ", env!("CARGO_PKG_VERSION"), "\n");

/// The superuser that the member itself connects as. No client may log in as it.
pub const SYSTEM_ROLE: &str = "interlock_system";

/// The databases that clients may log in to: the group's own, and then the *maintenance databases*,
/// to which PostgreSQL's tools connect first. Those hold the extension's objects, and no others.
pub fn served_databases(own: &str) -> impl Iterator<Item = &str> {
    let maintenance = ["postgres", "template1"].into_iter().filter(move |&name| name != own);
    std::iter::once(own).chain(maintenance)
}

/// In a backend's startup packet: the OID, as an `i32`, of the role that its user name must mean.
pub const LOGIN_ROLE_SETTING: &str = "interlock.login_role";

/// A transaction that writes this many rows is a batch, and gets a fence if it loses.
pub const BATCH_ROWS_MIN: usize = 64;

/// The statement that runs before each rider of a convoy, and after the last.
pub const BOARD_SQL: &str = "SELECT interlock.board($1)";

/// The error of [`BOARD_SQL`] if the rider before it did something that could affect the next.
/// PostgreSQL defines this code and never raises it. One of our own would not survive pgrx's error
/// handling.
pub const CANNOT_RIDE_SQLSTATE: &str = "03000";

/// An applier's error for a file that only the operator can supply. PostgreSQL uses it too, for
/// text search dictionaries.
pub const MISSING_FILE_SQLSTATE: &str = "F0000";

/// Ends the text of a `DEALLOCATE` whose name the client has not prepared through the protocol.
pub const UNKNOWN_NAME_REMARK: &str = "\n-- not prepared through the protocol";
