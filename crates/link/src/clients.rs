//! The group's clients, each known by one process id on every member.

use std::net::SocketAddr;
use std::time::Duration;

use interlock_writeset::{Key, MemberId};
use serde::{Deserialize, Serialize};

use crate::TableMode;

/// The process id that a client has for as long as it is connected.
///
/// Its upper bits stand for the client's member, and the rest count that member's logins. Linux has no
/// process ids this high, so it never names a real process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientPid(i32);

const SERIAL_BITS: u32 = 24;

/// How many members the upper bits can tell apart.
const PREFIXES: u64 = (i32::MAX >> SERIAL_BITS) as u64;

impl ClientPid {
    /// The pid for a member's login with this number.
    pub fn new(member: MemberId, serial: u64) -> Self {
        let prefix = 1 + member.0.wrapping_sub(1) % PREFIXES;
        Self(((prefix << SERIAL_BITS) | (serial % (1 << SERIAL_BITS))) as i32)
    }

    /// `None` if no client can have this process id.
    pub fn parse(pid: i32) -> Option<Self> {
        (pid >= 1 << SERIAL_BITS).then_some(Self(pid))
    }

    pub fn get(self) -> i32 {
        self.0
    }

    /// Whether that member could have issued it. Members whose ids are 127 apart issue the same.
    pub fn may_be_of(self, member: MemberId) -> bool {
        self == Self::new(member, self.0 as u64)
    }
}

/// What a [`ClientList`] is to hold besides its member's backends, and which members are to give one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientScope {
    /// Nothing, from this member.
    LocalBackends,
    /// Nothing, from every member.
    Backends,
    /// That client, from the members that may have it.
    Client(ClientPid),
    /// All clients with their statements, from every member.
    Clients,
    /// The waits for locks within PostgreSQL, from every member.
    LockWaits,
}

/// What `pg_cancel_backend` and `pg_terminate_backend` do to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientSignal {
    Cancel,
    Terminate,
}

/// One member's clients, and which of them holds each of its pooled backends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientList {
    /// When it was made, on the asker's `CLOCK_MONOTONIC`. For another member's it errs on the late side.
    pub made_at: Duration,
    /// Each by its real process id.
    pub backends: Vec<(i32, Option<Holder>)>,
    pub clients: Vec<ClientListing>,
    pub lock_waits: Vec<BackendWait>,
}

/// A wait for one of PostgreSQL's own locks. Processes go by their real ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackendWait {
    pub backend: i32,
    /// As in `pg_locks.mode`.
    pub mode: String,
    /// With its schema, if the wait is for a table or one of its rows.
    pub table: Option<String>,
    pub blockers: Vec<i32>,
}

/// The client that has leased a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub pid: ClientPid,
    pub held_for: Duration,
    /// For how much of that time the group's locks in the backend's name have all been this client's.
    /// Those of a commit outlast its lease.
    pub locks_own_for: Duration,
}

/// What the gateway knows of a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientListing {
    pub pid: ClientPid,
    pub role: LoginRole,
    pub application: Vec<u8>,
    pub address: Option<SocketAddr>,
    pub is_encrypted: bool,
    pub connected_for: Duration,
    pub state: ClientState,
    pub in_state_for: Duration,
    /// Set if the asker cannot read that in its own PostgreSQL.
    pub statement: Option<ClientStatement>,
    /// The tables that a lane holds for its transaction.
    pub tables_in_lane: Vec<(Key, TableMode)>,
}

/// The statement that a client is running, or the last one of its open transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientStatement {
    pub text: String,
    pub age: Duration,
    pub transaction_age: Option<Duration>,
}

/// The role that a client logged in as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoginRole {
    /// Its OID, which means something only on the client's member.
    Oid(u32),
    /// Its present name.
    Name(String),
    /// The client's member could not tell.
    Unknown,
}

/// As in `pg_stat_activity.state`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientState {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pid_is_above_those_of_linux_and_names_its_member() {
        for member in [1, 2, 127, 128, 1 << 30] {
            for serial in [0, (1 << SERIAL_BITS) - 1, 1 << SERIAL_BITS, u64::MAX] {
                let pid = ClientPid::new(MemberId(member), serial);
                assert_eq!(ClientPid::parse(pid.get()), Some(pid));
                assert!(pid.may_be_of(MemberId(member)) && !pid.may_be_of(MemberId(member + 1)));
            }
        }
        assert_eq!([-1, 0, 1 << 22].map(ClientPid::parse), [None; 3]);
    }
}
