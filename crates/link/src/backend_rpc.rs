//! What a running statement can ask of its member.
//!
//! A backend connects when it first needs to. Each frame is a big-endian `u32` length and then
//! the encoded value. Every ask gets one answer; a backend that stops waiting closes the socket.

use std::ffi::CStr;

use interlock_writeset::{
    Claim, FenceId, JobId, Key, MemberId, Outcome, Position, Timeline, TransactionId, Verdict,
    codec,
};
use serde::{Deserialize, Serialize};

use crate::{ClientList, ClientPid, ClientScope, ClientSignal};

/// The socket's name within PostgreSQL's `unix_socket_directories`.
pub const ASK_SOCKET_NAME: &str = "member";

/// Lists `name--version` for each extension that a server could install, and again with
/// ` by default` for the version that it would choose. pg_cron counts only if it is preloaded, which
/// its settings show.
pub const OFFERED_EXTENSIONS_SQL: &CStr = c"
    SELECT name || '--' || version FROM (
        SELECT name, version FROM pg_available_extension_versions()
        UNION ALL SELECT name, default_version || ' by default'
        FROM pg_available_extensions() WHERE default_version IS NOT NULL
    ) offered
    WHERE name <> 'pg_cron' OR pg_settings_get_flags('cron.log_run') IS NOT NULL";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask<'a> {
    /// Wait until every commit acknowledged anywhere before now is applied here.
    Synchronize,
    /// Certify this encoded write set apart from the running transaction. The verdict is
    /// answered once its position is applied here.
    Commit(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    /// Turn away other write sets that claim these keys, adding to the fence if it stands
    /// already. Answered once all that came before the fence is applied here. The fence falls
    /// with the verdict on the write set that names it, when this socket closes, or with age.
    Fence {
        fence: FenceId,
        keys: Vec<Key>,
    },
    /// Take these keys out from behind this socket's fence. Answered at once.
    NarrowFence(Vec<Key>),
    /// Roll back the transactions that these backends were running at this time on
    /// `CLOCK_MONOTONIC`, as for an applier. Answered at once.
    RollBack {
        pids: Vec<i32>,
        seen_at_nanos: u64,
    },
    /// Settle what became of a transaction.
    Outcome(TransactionId),
    /// The timeline that the log is on, as far as this member has read it.
    Timeline,
    /// The group as this member sees it.
    Status,
    IsReplica,
    /// Proposes to abort a job, if the asker may. Answered with [`Answer::Done`] or an error.
    CancelJob(JobId, Canceler),
    /// What [`OFFERED_EXTENSIONS_SQL`] gives on each other member that answers.
    Extensions,
    Sessions(SessionAsk),
    /// Like [`Self::Commit`], but answered as soon as it is certified, which waits for no applier.
    Propose(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    /// Answered with the verdict on this socket's last proposal, once its position is applied here.
    AwaitProposal,
    /// Like [`Self::Synchronize`], unless a snapshot taken now is within the staleness bound.
    BeFresh,
    /// After which position this member has been registered with the lock manager for every commit, as far as
    /// it has read the log.
    RegisteredAfter,
    /// Whether any of these claims on rows of `table` would lose to a commit after `since`, as far as
    /// this member has read the log.
    Rival {
        since: Position,
        table: Key,
        claims: Vec<Claim>,
    },
}

/// What is asked of the gateway, or said to it, about its clients' sessions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionAsk {
    /// An applier has committed these, in this order.
    Committed(Vec<RoleEvent>),
    /// The client that holds the backend with this process id.
    HolderOf(i32),
    List(ClientScope),
    /// Cancels or ends a client of this member. The asker's rights have been checked.
    Signal(MemberId, ClientPid, ClientSignal),
    /// The roles that were altered lately, and whose sessions have not been terminated since.
    AlteredRoles,
    /// Fails if the session of the backend with this pid may commit nothing yet.
    MayCommit(i32),
    /// Whether the gateway keeps a slot for the holder with this token.
    KeepsSlot(u64),
}

/// Whose jobs a session may cancel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canceler {
    /// Stands for its login role.
    pub role: u64,
    /// It is a member of `pg_signal_backend`, and so may cancel all but administrators' jobs.
    pub may_signal: bool,
    pub is_superuser: bool,
}

/// Something that happened to a role, which is named by its OID on this member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoleEvent {
    /// Its password, its name or its right to log in may have changed.
    Altered { role: u32 },
    /// Its sessions must end, except one that has reported this token.
    Terminated { role: u32, spared: Option<u64> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Verdict(Verdict),
    Outcome(Outcome),
    Timeline(Timeline),
    /// Their OIDs.
    Roles(Vec<u32>),
    Holder(Option<ClientPid>),
    /// This member's list comes first. One that did not answer in time has none.
    Clients(Vec<(MemberId, Option<ClientList>)>),
    /// Whether the client was there, if its member answered in time.
    Signaled(Option<bool>),
    /// The JSON that the member serves at `/status`.
    Status(String),
    IsReplica(bool),
    Extensions(Vec<(MemberId, Vec<String>)>),
    /// The member could not do it. Raise this error.
    Failed {
        sqlstate: String,
        message: String,
    },
    /// The key of a claim that would lose.
    Rival(Option<Key>),
    /// None if it is not registered.
    RegisteredAfter(Option<Position>),
    KeepsSlot(bool),
}
