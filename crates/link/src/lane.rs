//! What the gateway and a lane say to each other.
//!
//! A lane is a backend that runs the simple statements of many clients, and writes nothing. Each
//! protocol message of type [`MESSAGE_TYPE`] holds a [`Ticket`], and one [`Request`] or one [`Reply`].

use std::time::Duration;

use interlock_changes::keys;
use interlock_writeset::{Claim, HeldLocks, Position, WriteSet, codec};
use serde::{Deserialize, Serialize};

pub use crate::lane_locks::{Locking, Needs};
use crate::{HandOff, Resume, Writes};

/// PostgreSQL uses this message type in neither direction.
pub const MESSAGE_TYPE: u8 = b'l';

/// What an [`Adoption`](crate::Adoption) may ask of a backend besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty<'a> {
    /// Become a lane for this role and these settings. The call never returns.
    Serve,
    /// Have the next transaction go on from a lane, after its first utility statement. The next adoption calls that off.
    #[serde(borrow)]
    Continue(Continuation<'a>),
}

/// A transaction that leaves its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuation<'a> {
    /// The [`Done::exported`] of its start, or nothing if its first statement has fallen back.
    pub snapshot: &'a [u8],
    /// Its [`Buffer::horizon`].
    pub horizon: &'a [u8],
    pub began: Timestamp,
    /// What came with the [`Reply::FallBack`], if there was one.
    pub drawn: &'a [u8],
    /// Its [`Buffer::written`].
    #[serde(serialize_with = "codec::as_bytes")]
    pub written: &'a [u8],
    pub locks: Option<HeldLocks>,
    /// Those of them that only its next statement has asked for, as an encoded list of [`Lock`](crate::Lock).
    pub spare_locks: &'a [u8],
    /// Its next statement, if that has asked for locks in the lane.
    #[serde(borrow)]
    pub waiter: Option<Waiter<'a>>,
}

/// A statement that has run, and is to run again with the same snapshot. That is right only while it
/// holds the tables that it has used, so neither comes without the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiter<'a> {
    snapshot: &'a [u8],
    #[serde(serialize_with = "codec::as_bytes")]
    written: &'a [u8],
}

impl<'a> Waiter<'a> {
    pub fn of(run: &Done<'a>) -> Self {
        Self { snapshot: run.statement_snapshot, written: run.written }
    }

    /// Its [`Done::statement_snapshot`], and the [`Done::written`] that names its tables.
    pub fn snapshot_and_log(self) -> (&'a [u8], &'a [u8]) {
        (self.snapshot, self.written)
    }
}

/// Numbers a request. Its reply has the same number.
pub type Ticket = u64;

/// Names what a lane keeps for one transaction. Later ones have larger numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// What `now()` returns in a transaction, as PostgreSQL stores it.
pub type Timestamp = i64;

/// `Run`, `FindBlockers` and `Describe` get one reply each, in any order. The others get none.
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
    /// These transactions have ended, or have left.
    Release(Vec<SnapshotId>),
    /// Asks which transactions are in the way of an applier.
    FindBlockers,
    /// Parses a statement outside any transaction, unless that has been done since the last schema change.
    Describe {
        statement: u32,
        locking: Locking,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run<'a> {
    pub statement: u32,
    /// Without one, the statement sees all that is visible now.
    pub snapshot: Option<SnapshotId>,
    /// Without one, the transaction begins now, or with its block.
    pub began: Option<Timestamp>,
    /// When the gateway answered its `BEGIN`, on `CLOCK_MONOTONIC`.
    pub block_begun_at: Option<Duration>,
    /// The body of the client's Bind, after its two names.
    #[serde(serialize_with = "codec::as_bytes")]
    pub bind: &'a [u8],
    /// Whether the reply is to describe the parameters, ahead of its BindComplete, and the portal.
    pub describes: bool,
    /// The statement is all of its transaction, so the lane keeps nothing that would need a `Release`.
    pub is_last: bool,
    /// Its barrier has not ended, so its result counts only if [`Needs::checks`] hold.
    pub is_ahead: bool,
    /// Its answer will be waited for and used, so it may draw values of sequences. They cannot be put back.
    pub may_draw: bool,
    pub locking: Locking,
    /// The part of the session's state that follows its settings: what `currval` answers.
    #[serde(serialize_with = "codec::as_bytes")]
    pub sequences: &'a [u8],
    /// The transaction's [`Buffer::written`].
    #[serde(serialize_with = "codec::as_bytes")]
    pub written: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are `Done`, and none is stored")]
pub enum Reply<'a> {
    #[serde(borrow)]
    Done(Done<'a>),
    /// An ordinary backend must run the statement. It has had no effect, but for drawing these values of
    /// sequences, which that backend uses.
    FallBack(Reason, &'a [u8]),
    Blockers(Vec<SnapshotId>),
    /// A ParameterDescription, and a RowDescription or NoData.
    Described(&'a [u8]),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Done<'a> {
    pub snapshot: SnapshotId,
    /// The snapshot in the form that a [`Continuation`] takes. It is empty if an earlier reply had the same.
    #[serde(serialize_with = "codec::as_bytes")]
    pub exported: &'a [u8],
    /// Likewise the statement's own, if it is at READ COMMITTED and has written or locked a row.
    #[serde(serialize_with = "codec::as_bytes")]
    pub statement_snapshot: &'a [u8],
    /// The position that the snapshot sees, at which the transaction counts as having begun.
    pub position: Position,
    pub began: Timestamp,
    /// For the client: up to CommandComplete.
    #[serde(serialize_with = "codec::as_bytes")]
    pub messages: &'a [u8],
    /// Some [`Part`]s. Each takes the place of the transaction's earlier one for its relation.
    #[serde(serialize_with = "codec::as_bytes")]
    pub parts: &'a [u8],
    /// Whether the transaction has written or locked any row by now.
    pub has_written: bool,
    /// What the statement adds to the log of its transaction, in the lane's own format.
    #[serde(serialize_with = "codec::as_bytes")]
    pub written: &'a [u8],
    pub needs: Needs,
    /// The session's next [`Run::sequences`], if the statement has drawn any value.
    pub sequences: Option<&'a [u8]>,
}

/// All that a write set holds about one table or sequence. That of relation 0 is for the change feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part<'a> {
    pub relation: u32,
    pub name: &'a str,
    pub claims: Vec<Claim>,
    /// Those on a table that each count from a statement's own snapshot.
    pub late_claims: Vec<(Position, Claim)>,
    /// For a sequence, the position from which its claims are checked.
    pub drawn_at: Option<Position>,
    #[serde(serialize_with = "codec::as_bytes")]
    pub changes: &'a [u8],
}

impl<'a> Part<'a> {
    /// Appends it, after its length.
    pub fn put(&self, out: &mut Vec<u8>) {
        let at = out.len() + size_of::<u32>();
        out.resize(at, 0);
        codec::encode_into(self, out);
        let length = (out.len() - at) as u32;
        out[at - size_of::<u32>()..at].copy_from_slice(&length.to_le_bytes());
    }

    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk()?;
        let encoded;
        (encoded, *bytes) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some(codec::decode(encoded).expect("a lane has encoded it"))
    }
}

/// Why a statement falls back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reason {
    /// Its plan, its tables or the session's settings do not fit. That lasts until the catalog changes.
    NotAdmitted,
    /// It raised an error, or would have.
    Error,
    /// It meets its transaction's own writes in a way that a lane cannot follow.
    OwnWrites,
    /// Another transaction has written one of its rows or unique values since the snapshot, or is doing so.
    Rival,
    /// A schema change came after its snapshot, or wants one of its tables.
    SchemaChange,
    /// It took too long, or had too many rows or too large ones.
    Slow,
    /// It cannot run ahead of its barrier, and is to be sent again behind that.
    NeedsBarrier,
    /// It has to draw, and is to be sent again with [`Run::may_draw`].
    Draws,
}

impl Reason {
    pub fn name(self) -> &'static str {
        match self {
            Self::NotAdmitted => "not_admitted",
            Self::Error => "error",
            Self::OwnWrites => "own_writes",
            Self::Rival => "rival",
            Self::SchemaChange => "schema_change",
            Self::Slow => "slow",
            Self::NeedsBarrier => "needs_barrier",
            Self::Draws => "draws",
        }
    }
}

/// The parts of a short transaction fit into so many bytes, and so does its log.
const USUAL_BYTES: usize = 1 << 10;

/// What a transaction has done in a lane.
#[derive(Clone, Debug, Default)]
pub struct Buffer {
    /// For [`Run::began`].
    pub began: Option<Timestamp>,
    position: Position,
    newest: Position,
    parts: Vec<u8>,
    has_written: bool,
    written: Vec<u8>,
    horizon: Vec<u8>,
}

impl Buffer {
    pub fn add(&mut self, done: &Done) {
        (self.position, self.began) = (done.position, Some(done.began));
        (self.has_written, self.newest) = (done.has_written, done.needs.seen);
        if self.parts.is_empty() {
            self.parts.reserve(USUAL_BYTES);
            self.written.reserve(USUAL_BYTES);
        }
        self.parts.extend_from_slice(done.parts);
        self.written.extend_from_slice(done.written);
        if self.horizon.is_empty() {
            self.horizon.extend_from_slice(done.statement_snapshot);
        }
    }

    /// The first [`Done::statement_snapshot`], which keeps all the versions that its log names.
    pub fn horizon(&self) -> &[u8] {
        &self.horizon
    }

    /// For [`Run::written`].
    pub fn written(&self) -> &[u8] {
        &self.written
    }

    /// The position at which it counts as having begun.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether its commit must be certified.
    pub fn has_written(&self) -> bool {
        self.has_written
    }

    /// The last part of each relation: those of tables first, and each kind in the order of their numbers.
    fn latest_parts(&self) -> Vec<Part<'_>> {
        let (mut rest, mut latest) = (&self.parts[..], Vec::<Part>::with_capacity(8));
        while let Some(part) = Part::take(&mut rest) {
            latest.retain(|it| it.relation != part.relation);
            latest.push(part);
        }
        latest.sort_unstable_by_key(|it| (it.drawn_at.is_some(), it.relation));
        latest
    }

    /// What a backend would report at this transaction's commit. The write set goes into `bytes`.
    pub fn hand_off<'a>(
        &'a self,
        tag: &'a str,
        locks: Option<HeldLocks>,
        bytes: &'a mut Vec<u8>,
    ) -> HandOff<'a> {
        let parts = self.latest_parts();
        let (of_tables, sequences) =
            parts.split_at(parts.partition_point(|it| it.drawn_at.is_none()));
        let mut changes = Vec::with_capacity(of_tables.iter().map(|it| it.changes.len()).sum());
        let mut claims =
            Vec::with_capacity(of_tables.iter().map(|it| it.claims.len()).sum::<usize>() + 1);
        let mut late_claims = Vec::with_capacity(2 * parts.len());
        for part in of_tables {
            changes.extend_from_slice(part.changes);
            claims.extend(part.claims.iter().copied());
            late_claims.extend(&part.late_claims);
        }
        claims.push(Claim::shared(keys::SCHEMA_EPOCH));
        let use_count = late_claims.len() as u32;
        for part in sequences {
            late_claims.extend(
                part.drawn_at
                    .into_iter()
                    .flat_map(|at| part.claims.iter().copied().map(move |it| (at, it))),
            );
        }
        let (snapshot, newest, changes) = (self.position, self.newest, &changes[..]);
        let set = WriteSet {
            snapshot,
            newest,
            claims,
            late_claims,
            changes,
            locks,
            ..WriteSet::default()
        };
        bytes.clear();
        bytes.reserve(self.parts.len());
        codec::encode_into(&set, bytes);
        let run_of = |it: &Part<'a>| (it.claims.len() as u32, it.name);
        let mut tables = Vec::with_capacity(2 * parts.len());
        tables.extend(of_tables.iter().map(run_of));
        // The epoch belongs to no table, so it is blamed on the last.
        tables.last_mut().into_iter().for_each(|it| it.0 += 1);
        tables.extend(
            of_tables.iter().map(|it| (it.late_claims.len() as u32, it.name)).filter(|it| it.0 > 0),
        );
        tables.extend(sequences.iter().map(run_of));
        let late_from = set.claims.len() as u32;
        HandOff {
            write_set: bytes,
            is_job: false,
            trial_timeout_ms: None,
            fence: None,
            locks,
            writes: Writes::Unlocked,
            xid: None,
            tables,
            draws: late_from + use_count..late_from + set.late_claims.len() as u32,
            resume: Resume { tag, ..Resume::default() },
            session: None,
            waiter: None,
        }
    }
}
