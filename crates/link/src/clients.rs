//! Listing a member's clients, and canceling or ending them. Members also send these to each other.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// A request to one member's gateway. It is answered with the clients that it concerned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientRequest {
    /// The ids of the clients that it concerns, unless it concerns all.
    pub only: Option<Vec<u64>>,
    /// What to do to them, and the role that asks. Its rights have been checked.
    pub signal: Option<(ClientSignal, String)>,
}

/// What `pg_cancel_backend` and `pg_terminate_backend` do to a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientSignal {
    Cancel,
    Terminate,
}

/// One member's answer to a [`ClientRequest`], or why there is none.
pub type ClientAnswer = Result<Vec<ClientListing>, String>;

/// A row of `interlock.clients`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientListing {
    /// Its member never gives this to another client.
    pub id: u64,
    /// The login role, by name, since OIDs differ between members.
    pub role: String,
    /// False if PostgreSQL did not say what the role is called now. `role` is then its name at the
    /// login, which may have passed to another role.
    pub is_role_current: bool,
    pub database: String,
    pub application: String,
    pub address: Option<SocketAddr>,
    pub is_encrypted: bool,
    pub state: ClientState,
    pub waits_for: Option<ClientWait>,
    /// The backend that it holds, and what PostgreSQL says that waits for.
    pub pid: Option<i32>,
    pub wait_event: Option<String>,
    /// The start of its last statement.
    pub query: String,
    /// The times below are on its member's `CLOCK_MONOTONIC`, which began then.
    pub clock_start: SystemTime,
    pub logged_in_at: Duration,
    pub transaction_at: Option<Duration>,
    pub query_at: Option<Duration>,
    pub state_at: Duration,
}

/// As in `pg_stat_activity.state`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientState {
    #[default]
    Idle,
    Active,
    IdleInTransaction,
    IdleInFailedTransaction,
}

impl ClientState {
    /// PostgreSQL's words for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Idle => "idle",
            Self::Active => "active",
            Self::IdleInTransaction => "idle in transaction",
            Self::IdleInFailedTransaction => "idle in transaction (aborted)",
        }
    }
}

/// What keeps an active client's statement from running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientWait {
    Barrier,
    Backend,
    /// A lock in PostgreSQL or in the group's lock table, or a turn at a hot row.
    Lock,
    Verdict,
    Convoy,
    /// The client itself, to read replies or to send the rest of a COPY or a pipeline.
    Client,
}

impl ClientWait {
    /// Its value in `interlock.clients.waiting_for`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Barrier => "barrier",
            Self::Backend => "backend",
            Self::Lock => "lock",
            Self::Verdict => "verdict",
            Self::Convoy => "convoy",
            Self::Client => "client",
        }
    }
}
