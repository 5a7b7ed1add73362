//! What a member and its deputy say to each other. The deputy is the backend that holds the group's
//! strong table locks in that member's PostgreSQL. See `extension/src/locks/README.md`.

use interlock_writeset::{Key, LockOwner, MemberId};
use serde::{Deserialize, Serialize};

use crate::TableMode;

/// One request for table locks, which concerns every member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRequest {
    /// Names it. See [`ticket`].
    pub ticket: Key,
    pub member: MemberId,
    pub owner: LockOwner,
    /// It takes no lock, and only asks who is in the way.
    pub is_survey: bool,
    pub tables: Vec<(Key, TableMode)>,
}

/// The key that names an owner's request. Those who are in that request's way hold it as `TableUser`.
pub fn ticket(owner: LockOwner, number: u64) -> Key {
    let hash = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, (owner, number));
    Key::from_hash(hash)
}

/// A transaction in the member's PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LocalTransaction {
    pub pid: i32,
    /// Its number among its backend's transactions.
    pub number: u32,
}

/// The argument of `interlock.hold_tables()`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeputyOrders {
    /// All that it is to hold or survey. It releases any other.
    pub requests: Vec<TableRequest>,
    /// The tickets of those that their owners have released.
    pub released: Vec<Key>,
    /// The process ids of the jobs' workers. No other backend of the member's own is waited for.
    pub workers: Vec<i32>,
    /// Each of these backends may pass the request with that ticket, which was made for its sake.
    pub guests: Vec<(i32, Key)>,
    /// These are to stop waiting, with the error for a deadlock.
    pub victims: Vec<LocalTransaction>,
    /// The member is out of service, and gives up requests that may still stand.
    pub abandons_locks: bool,
}

/// The deputy's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeputyReport {
    /// One for each request, in order.
    pub requests: Vec<RequestReport>,
    /// The clients that wait for the deputy, each with the table and the mode that it wants.
    pub waiters: Vec<(LocalTransaction, Key, TableMode)>,
    /// Those of them that an owner waits for while it keeps them waiting. They must be rolled back.
    pub entangled: Vec<i32>,
    /// The id of each backend's last transaction that was handed off.
    pub hand_offs: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestReport {
    /// Those who had a conflicting lock when the request came, and still do.
    pub users: Vec<LocalTransaction>,
    /// This member knows of no table with one of its keys.
    pub has_unknown_table: bool,
}
