//! What the gateway and a lane say to each other.
//!
//! A lane is a backend that runs the simple statements of many clients, and writes nothing. Each
//! protocol message of type [`MESSAGE_TYPE`] holds one [`Request`] or one [`Reply`].

use interlock_changes::keys;
use interlock_writeset::{Claim, Position, WriteSet, codec};
use serde::{Deserialize, Serialize};

use crate::{HandOff, Resume, Writes};

/// PostgreSQL uses this message type in neither direction.
pub const MESSAGE_TYPE: u8 = b'l';

/// What an [`Adoption`](crate::Adoption) may ask of a backend besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty<'a> {
    /// Become a lane for this role and these settings. The call never returns.
    Serve,
    /// Give the block that the next `BEGIN` starts the snapshot of a [`Reply::Exported`].
    Continue(&'a [u8]),
}

/// Names a snapshot of one lane. Later snapshots have larger numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// What `now()` returns in a transaction, as PostgreSQL stores it.
pub type Timestamp = i64;

/// `Run` and `Export` get one reply each, in order. The others get none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Gives a statement a number. A parameter type of 0, or a missing one, is inferred.
    Define {
        statement: u32,
        text: &'a [u8],
        parameter_types: Vec<u32>,
    },
    Forget {
        statement: u32,
    },
    #[serde(borrow)]
    Run(Run<'a>),
    /// Asks for a transaction's snapshot and time in the form that [`Duty::Continue`] takes.
    Export(SnapshotId, Timestamp),
    /// No transaction uses a snapshot before this one any longer.
    ReleaseBefore(SnapshotId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run<'a> {
    pub statement: u32,
    /// Without one, the statement sees all that is visible now.
    pub snapshot: Option<SnapshotId>,
    /// Without one, the transaction begins now.
    pub began: Option<Timestamp>,
    /// The body of the client's Bind, after its two names.
    #[serde(serialize_with = "codec::as_bytes")]
    pub bind: &'a [u8],
    /// Whether the client has asked for the portal's description.
    pub describes: bool,
    /// The transaction's last [`Done::written`], or nothing.
    #[serde(serialize_with = "codec::as_bytes")]
    pub written: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply<'a> {
    #[serde(borrow)]
    Done(Done<'a>),
    /// The statement has had no effect, and an ordinary backend must run it.
    FallBack(Reason),
    Exported(&'a [u8]),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Done<'a> {
    pub snapshot: SnapshotId,
    /// The position that the snapshot sees.
    pub position: Position,
    pub began: Timestamp,
    /// For the client: from BindComplete to CommandComplete.
    #[serde(serialize_with = "codec::as_bytes")]
    pub messages: &'a [u8],
    #[serde(serialize_with = "codec::as_bytes")]
    pub changes: &'a [u8],
    /// Each with its table's name.
    #[serde(borrow)]
    pub claims: Vec<(&'a str, Vec<Claim>)>,
    /// What the lane must know of all the transaction's writes so far, in its own format.
    #[serde(serialize_with = "codec::as_bytes")]
    pub written: &'a [u8],
}

/// Why a statement falls back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reason {
    /// Its plan, its tables or the session's settings do not fit. That lasts until the catalog changes.
    NotAdmitted,
    /// It raised an error, or would have.
    Error,
    /// It uses a table that its transaction has written.
    OwnWrites,
    /// Another transaction has written one of its rows or unique values since the snapshot, or is doing so.
    Rival,
    /// A schema change came after its snapshot, or wants one of its tables.
    SchemaChange,
    /// It took too long, had too many rows, or read from disk.
    Slow,
}

/// What a transaction has done in a lane.
#[derive(Clone, Debug, Default)]
pub struct Buffer {
    /// For [`Run::began`].
    pub began: Option<Timestamp>,
    position: Position,
    changes: Vec<u8>,
    claims: Vec<Claim>,
    /// Runs of `claims`, each by its length and its table.
    tables: Vec<(u32, String)>,
    written: Vec<u8>,
}

impl Buffer {
    pub fn add(&mut self, done: &Done) {
        (self.position, self.began) = (done.position, Some(done.began));
        self.changes.extend_from_slice(done.changes);
        for (table, claims) in &done.claims {
            self.claims.extend_from_slice(claims);
            self.tables.push((claims.len() as u32, (*table).into()));
        }
        done.written.clone_into(&mut self.written);
    }

    /// For [`Run::written`].
    pub fn written(&self) -> &[u8] {
        &self.written
    }

    /// Whether its commit must be certified.
    pub fn has_written(&self) -> bool {
        !self.written.is_empty()
    }

    /// What a backend would report at this transaction's commit. The write set goes into `bytes`.
    pub fn hand_off<'a>(&'a self, tag: &'a str, bytes: &'a mut Vec<u8>) -> HandOff<'a> {
        let set = WriteSet {
            snapshot: self.position,
            newest: self.position,
            claims: [&self.claims[..], &[Claim::shared(keys::SCHEMA_EPOCH)]].concat(),
            changes: &self.changes,
            ..WriteSet::default()
        };
        bytes.clear();
        codec::encode_into(&set, bytes);
        let mut tables: Vec<_> = self.tables.iter().map(|it| (it.0, it.1.as_str())).collect();
        // The epoch belongs to no table, so it is blamed on the last.
        tables.last_mut().into_iter().for_each(|it| it.0 += 1);
        HandOff {
            write_set: bytes,
            is_job: false,
            trial_timeout_ms: None,
            fence: None,
            locks: None,
            writes: Writes::Unlocked,
            xid: None,
            tables,
            draws: 0..0,
            resume: Resume { tag, ..Resume::default() },
            session: None,
            waiter: None,
        }
    }
}
