//! What a backend tells the holder of its connection.

use std::time::Duration;

use interlock_writeset::{FenceId, HeldLocks, Key, codec};
use serde::{Deserialize, Serialize};

/// The protocol message type whose body is one [`Report`]. PostgreSQL does not use it.
pub const REPORT_MESSAGE_TYPE: u8 = b'i';

/// The error that rolls a transaction back after its hand-off. Anyone can raise this code, so it
/// means something only straight after a [`Report::HandOff`].
pub const HAND_OFF_SQLSTATE: &str = "IL000";

pub const UNKNOWN_STATEMENT_SQLSTATE: &str = "26000";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "none is stored, and a box would cost every commit")]
pub enum Report<'a> {
    /// The transaction reached its commit, and is rolled back in this backend.
    #[serde(borrow)]
    HandOff(HandOff<'a>),
    /// The session's state changed for good. Sent before the next ReadyForQuery that says idle.
    Session(Session),
    /// The client deallocated a statement that SQL did not prepare, so the gateway may know it;
    /// or, with no name, all statements, the gateway's on this backend included.
    Deallocate(Option<&'a str>),
    /// The running statement has committed an index to the log, which no rollback takes back.
    IndexLogged,
    /// The running transaction terminates the sessions of its own role, except the one that knows
    /// this token.
    Terminating(u64),
    /// An applier is about to wait for the transaction that backend `pid` was running at
    /// `seen_at_nanos` on `CLOCK_MONOTONIC`.
    Blocked { pid: i32, seen_at_nanos: u64, table: Option<&'a str> },
    /// A schema change has committed, and has let go of its locks. Its backend may still take long
    /// to delete the files that it dropped, which holds nobody up.
    Committed,
    /// The running statement has met another writer of the row with this key, and waits for it.
    Contended(Key),
    /// It has waited in the group for a lock on the row with this key.
    Queued(Key),
    /// A batch was rolled back before its commit.
    Abandoned(Abandoned),
    /// It had locked these rows to write them, or was about to.
    BatchRows(Vec<Key>),
    /// The statement of a [`Waiter`] has been canceled, or has timed out. It goes on waiting.
    Canceled,
    /// The running transaction has asked for synchronized reads, which the session has not.
    Synchronized,
    /// Whether the running statement's success would tell its client that it holds a lock or listens,
    /// for which the session must keep this backend.
    Pinning(bool),
    /// The statement that is being parsed, and those after it, are read like this.
    Reading(Reading),
    /// Asks whether the client has prepared a statement of this name through the protocol. The answer
    /// goes to a socket like a [`Waiter`]'s, and is [`UNKNOWN_STATEMENT_SQLSTATE`] if it has not. If a Bind of
    /// it is on its way, the answer is the backend's name for it, which must go with the client's.
    IsPrepared { name: &'a str, socket: &'a str },
    /// The running transaction may act outside the database, which no rollback takes back.
    Unrepeatable,
    /// The backend runs code that may keep anything in its memory, so it must serve no other client.
    Private,
    /// The transaction block has got a lock in the group.
    Locked,
    /// A transaction block is being rolled back before its commit. `begin` would start one with its modes.
    /// If it `has_own_parsing`, it has changed a setting by which statements are parsed.
    RolledBack { begin: &'a str, has_own_parsing: bool },
    /// The transaction block has taken the one snapshot that all its statements will use.
    OneSnapshot,
    /// Whether the running statement waits for a strong table lock, or for the end of a fault.
    AwaitsTable(bool),
    /// SQL has prepared a statement of this name, or has deallocated one that it had prepared.
    SqlStatement { name: Vec<u8>, exists: bool },
    /// The next statement has more time than the session's `statement_timeout`, or the session has none: so many milliseconds, or 0 for no limit.
    RaisedTimeout(u32),
    /// The deferred checks of a commit have begun, which no `statement_timeout` covers.
    DeferredChecks,
    /// The transaction has read slots, which have yet to move. This replaces any earlier such report.
    /// If there is a `socket`, the backend waits there until the gateway keeps the slots for it.
    /// A client that takes no data for `patience_ms` loses them, unless that is 0.
    SlotsRead { reads: Vec<SlotRead>, patience_ms: u32, socket: Option<&'a str> },
}

/// A slot that a client has read by SQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRead {
    /// That of the slot's holder.
    pub token: u64,
    /// An encoded write set that moves and frees the slot, for when the client has the rows.
    pub advance: Vec<u8>,
}

/// The settings by which the bytes of a statement become its tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub client_encoding: i32,
    pub standard_conforming_strings: bool,
}

/// What a batch was writing when it was rolled back, or what a migration had read before its lock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    /// The OID of the session's current role, whose rights decide what may be fenced.
    pub role: u32,
    /// Each table by its OID and its key.
    pub tables: Vec<(u32, Key)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandOff<'a> {
    /// An encoded [`WriteSet`](interlock_writeset::WriteSet).
    #[serde(serialize_with = "codec::as_bytes")]
    pub write_set: &'a [u8],
    /// It commits in two phases, which may take long.
    pub is_job: bool,
    /// How long a job may be tried with no majority finishing, by the client's `statement_timeout`.
    pub trial_timeout_ms: Option<u64>,
    /// The fence that the transaction raised. From now on it is the receiver's to lift.
    pub fence: Option<FenceId>,
    /// Likewise its locks, which are the receiver's to release.
    pub locks: Option<HeldLocks>,
    pub writes: Writes,
    /// Its id in this PostgreSQL, if other writers of its rows will ask for its verdict.
    pub xid: Option<u32>,
    /// Which table each claim came from, for error messages: runs of claims, each given by its
    /// length and its table's name, in the order of `WriteSet::all_claims`.
    #[serde(borrow)]
    pub tables: Vec<(u32, &'a str)>,
    /// The claims that stand for draws, whose names are those of sequences.
    pub draws: std::ops::Range<u32>,
    #[serde(borrow)]
    pub resume: Resume<'a>,
    /// The session's state if the verdict is to commit, where the rollback would lose it. The
    /// ParameterStatus messages up to this report then describe that state.
    pub session: Option<Session>,
    /// If there is one, the backend itself goes on after the verdict, and `resume` does not apply.
    #[serde(borrow)]
    pub waiter: Option<Waiter<'a>>,
}

/// Whether a transaction took locks for what it wrote. If not, it yields to the holders of locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writes {
    Locked,
    Unlocked,
}

/// A backend that has rolled back already, and waits for the verdict in the middle of its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiter<'a> {
    /// The path of its datagram socket, which takes one SQLSTATE: [`Self::COMMITTED`], or the
    /// error to raise. Its connection will not do, as pipelined messages may be queued there.
    pub socket: &'a str,
    /// The commit is that of a procedure or a `DO` block, which has more to run.
    pub is_procedure: bool,
}

impl Waiter<'_> {
    pub const COMMITTED: &'static str = "00000";
}

impl<'a> HandOff<'a> {
    /// The table behind the claim that a verdict names.
    pub fn table_of(&self, claim: u32) -> Option<&'a str> {
        let mut end = 0u32;
        let run = self.tables.iter().find(|(length, _)| {
            end = end.saturating_add(*length);
            claim < end
        });
        run.map(|&(_, table)| table)
    }
}

/// What the rollback cut short, and the gateway must make up for after a commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume<'a> {
    /// The tag of the last statement that ran, such as `COMMIT` or `UPDATE 1`. The gateway
    /// supplies it if PostgreSQL had not yet sent that statement's CommandComplete.
    pub tag: &'a str,
    /// Where statements that were skipped begin, in bytes of the query string. A backend whose copy
    /// of the string may differ from the client's commits in place instead.
    pub rest_at: Option<u32>,
    /// For `COMMIT AND CHAIN`, the statement that begins the next transaction.
    pub chain: Option<&'a str>,
}

/// Whether a transaction takes locks for its writes. Those that it asks for by name it always takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteLocks {
    /// As its mode says.
    #[default]
    ByMode,
    /// Even if it is optimistic, since its last try has yielded to a holder.
    Taken,
}

/// The argument of `interlock.adopt`. It holds for the backend's transactions until the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption<'a> {
    pub write_locks: WriteLocks,
    /// The backend's last transaction was another client's.
    pub is_another_client: bool,
    /// The [`Session::state`] to go on with, if that changes. An empty one is a new backend's.
    pub state: Option<&'a [u8]>,
    pub begun: Option<Begun>,
    #[serde(borrow)]
    pub lane: Option<crate::lane::Duty<'a>>,
    #[serde(borrow)]
    pub queued: Option<Queued<'a>>,
}

/// The next transaction has been in line for a convoy, which counts against its `lock_timeout`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued<'a> {
    /// The keys of the convoy's rows, encoded.
    pub rows: &'a [u8],
    pub time: Duration,
}

/// A transaction block whose `BEGIN` the gateway has answered, and sends next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    /// On `CLOCK_MONOTONIC`.
    pub at: Duration,
    pub is_chained: bool,
    /// Its client would take a failure of `COMMIT;` for success.
    pub is_patient: bool,
}

/// The argument of the gateway's `interlock.board`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rider<'a> {
    pub sequence_memory: &'a [u8],
    /// As [`Begun::at`], if its transaction is a block.
    pub begun_at: Option<Duration>,
    pub locks: RiderLocks,
}

/// When a follower in a convoy asks for the locks of its writes. It never waits for one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RiderLocks {
    /// The gateway takes it for optimistic.
    Never,
    /// At the hand-off, with those of all others.
    #[default]
    Owed,
    /// Before each write, so that a refusal names its rider.
    First,
}

/// The keys of the advisory lock that each run of a pg_cron job holds, shared. The first spells "cron".
pub const SCHEDULED_RUN_LOCK: [u32; 2] = [1_668_444_014, 2];

/// What the gateway must know of the things for which a session keeps its backend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptInBackend {
    pub is_listening: bool,
    /// There is nothing but [`SCHEDULED_RUN_LOCK`].
    pub is_only_run_lock: bool,
}

/// What must follow a client from one pooled backend to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Session {
    /// Settings, role and sequence memory in the extension's own format, as `interlock.adopt`
    /// takes them. Equal sessions have equal bytes.
    pub state: Vec<u8>,
    /// How much of `state` is settings and role. The rest is sequence memory.
    pub settings_bytes: usize,
    /// How much of that is values. The rest is the names of custom settings, which outlast a rollback.
    pub values_bytes: usize,
    /// A hash of the settings that change how a statement is parsed. Sessions that agree on it
    /// may share a prepared statement.
    pub parsing: u64,
    /// `interlock.consistency`, unless that is `auto`.
    pub consistency: Option<Consistency>,
    /// `interlock.locking`.
    pub locking: bool,
    /// `interlock.optimistic`, unless `interlock.locking` overrides it.
    pub optimistic: bool,
    /// `interlock.retries`.
    pub retries: u32,
    /// `statement_timeout`, or zero.
    pub statement_timeout_ms: u32,
    /// `lock_timeout`, or zero.
    pub lock_timeout_ms: u32,
    /// `idle_session_timeout`, or zero.
    pub idle_timeout_ms: u32,
    /// `idle_in_transaction_session_timeout`, or zero.
    pub idle_in_block_timeout_ms: u32,
    /// The backend holds something that cannot move, such as a temporary table.
    pub pinned: bool,
    pub kept: KeptInBackend,
}

impl Session {
    /// Whether it has state that a transaction can change, and that a rollback does not restore.
    /// The scheduler's lock is none: it is taken before a job's command, which knows nothing of it.
    pub fn forbids_reruns(&self) -> bool {
        self.pinned && !self.kept.is_only_run_lock
    }

    pub fn settings(&self) -> &[u8] {
        &self.state[..self.settings_bytes]
    }

    pub fn values(&self) -> &[u8] {
        &self.state[..self.values_bytes]
    }

    /// This session, as if nothing had run since `before` that a rollback does not take back.
    pub fn without_traces_since(&self, before: &Self) -> Self {
        let state = [self.values(), &before.state[before.values_bytes..]].concat();
        Self {
            settings_bytes: state.len() - before.sequence_memory().len(),
            state,
            kept: self.kept.clone(),
            ..*self
        }
    }

    pub fn sequence_memory(&self) -> &[u8] {
        &self.state[self.settings_bytes..]
    }

    pub fn with_sequence_memory(&self, memory: &[u8]) -> Self {
        Self { state: [self.settings(), memory].concat(), kept: self.kept.clone(), ..*self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Consistency {
    Local,
    Synchronized,
}
