//! The record of a run: what each client sent and got, which faults struck, and what the
//! members held at the end. It is all that the checker ever sees.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::Context;
pub use interlock_dev::Mode;
use serde::{Deserialize, Serialize};

use crate::workloads::bookings::{Action, Alias, Booking, Extra, Refund};
use crate::workloads::feed::Reading;
use crate::workloads::lists::{self, Item};
use crate::workloads::locks::Lock;
use crate::workloads::mutexes::{Entry, Mutex};
use crate::workloads::restore::Restore;
use crate::workloads::schema::Change;

/// Microseconds since the run began. All clients share one monotonic clock.
pub type Micros = u64;
/// Numbers a transaction within a run, from 1. Every row it writes carries this number.
pub type Serial = u64;
/// A member's id, as in `interlock dev status`.
pub type Member = u64;

/// The writer of every cell's version 0.
pub const NOBODY: Serial = 0;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub seed: u64,
    pub transactions: Vec<Transaction>,
    pub inquiries: Vec<Inquiry>,
    pub episodes: Vec<Episode>,
    /// One for each distinct content found at the end; a healthy group has exactly one.
    pub audits: Vec<Audit>,
    pub restore: Option<Restore>,
    /// What the change feed's consumers got, each one's in order.
    pub readings: Vec<Reading>,
    /// What the driver waited for in vain.
    pub stalls: Vec<String>,
    /// Lines in the members' logs that admit a divergence or a crash of their own making.
    pub alarms: Vec<String>,
    /// With fewer acknowledged writes than this, the run proves too little to pass.
    pub commits_min: u64,
    /// Whether sequences were promised to rise in order. Builds that leased ranges left this out.
    pub has_one_counter: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    pub serial: Serial,
    /// A client runs one transaction at a time, on one connection at a time.
    pub client: u32,
    /// Counts the client's connections.
    pub connection: u32,
    pub member: Member,
    pub shape: Shape,
    pub freshness: Freshness,
    #[serde(default = "Mode::of_old_records")]
    pub mode: Mode,
    /// Before the first byte was sent.
    pub began: Micros,
    /// After the last byte was received.
    pub ended: Micros,
    /// All that was planned, whether or not it was reached.
    pub steps: Vec<Step>,
    pub ending: Ending,
}

/// How the statements travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// BEGIN, each statement and COMMIT wait for their replies.
    Interactive,
    /// Extended protocol up to a single Sync, without BEGIN: autocommit.
    Implicit,
    /// BEGIN, the statements and COMMIT up to a single Sync.
    Pipeline,
    /// One simple query string.
    Script,
}

/// What a transaction's snapshots were promised to include.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freshness {
    /// Every commit acknowledged anywhere before the statement that took it was sent.
    Synchronized,
    /// The same, though the client has asked for nothing.
    ByDefault,
    /// Every commit acknowledged anywhere before it began: it is the first of an `auto` connection.
    Opening,
    /// All that its client has seen, on any connection.
    Client,
    /// All that its connection has seen: the client asked for `local` when it connected.
    Connection,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub statement: Statement,
    /// The versions it returned, by cell; for a write, the one it replaced. `None` if unanswered.
    pub seen: Option<Vec<Version>>,
    /// The bookings it returned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bookings: Vec<Booking>,
    /// The length of a list that it returned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub length: Option<u64>,
    /// `None` if unanswered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<RoundTrip>,
}

/// Before the first byte was sent, and after the last was received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTrip {
    pub sent: Micros,
    pub answered: Micros,
}

impl Step {
    pub fn unanswered(statement: Statement) -> Self {
        Self { statement, seen: None, bookings: Vec::new(), length: None, time: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// Reads the cells in this inclusive range.
    Read { first: u32, last: u32 },
    /// Makes the cell's next version and leaves a receipt for it.
    Write { cell: u32 },
    /// A write and a read of another cell in one statement.
    WriteAndRead { cell: u32, other: u32 },
    /// A write that is at once rolled back to a savepoint.
    UndoneWrite { cell: u32 },
    /// Inserts a value that must be unique.
    TakeSeat { seat: u32 },
    /// Inserts a ticket, which must refer to a train.
    Board { train: u32 },
    /// Deletes a train and, by cascade, its tickets.
    CancelTrain { train: u32 },
    /// Inserts a row that has no key, in a transaction that writes no cell.
    Stamp,
    /// Locks a cell without changing it.
    Lock { cell: u32, how: Lock },
    /// Reads or changes bookings.
    Booking(Action),
    /// Creates or drops a column, an index or a table.
    Schema(Change),
    /// Locks the table of cells, ahead of schema changes.
    LockCells,
    /// Takes a mutex, and adds the next entry under it.
    Enter(Mutex),
    /// Reads or extends a list, at SERIALIZABLE.
    List(lists::Action),
}

impl Statement {
    /// The cell whose next version this makes, for good if the transaction commits.
    pub fn written_cell(self) -> Option<u32> {
        match self {
            Self::Write { cell } | Self::WriteAndRead { cell, .. } => Some(cell),
            _ => None,
        }
    }

    /// The cell whose version it replaces, even if that is undone.
    pub fn replaced_cell(self) -> Option<u32> {
        match self {
            Self::UndoneWrite { cell } => Some(cell),
            _ => self.written_cell(),
        }
    }

    /// The cells of which it returns a version, in ascending order.
    pub fn cells(self) -> Vec<u32> {
        match self {
            Self::Read { first, last } => (first..=last).collect(),
            Self::Write { cell } | Self::UndoneWrite { cell } => vec![cell],
            Self::WriteAndRead { cell, other } => vec![cell.min(other), cell.max(other)],
            _ => Vec::new(),
        }
    }
}

/// One state of a cell. Numbers count the writes to it, so they give the order of its versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub cell: u32,
    pub number: u64,
    pub writer: Serial,
}

impl Version {
    pub fn initial(cell: u32) -> Self {
        Self { cell, number: 0, writer: NOBODY }
    }

    #[must_use]
    pub fn next(self, writer: Serial) -> Self {
        Self { cell: self.cell, number: self.number + 1, writer }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Acknowledged,
    /// The client sent ROLLBACK.
    RolledBack,
    Failed {
        /// `None` if the connection closed or fell silent.
        error: Option<ServerError>,
        commit_sent: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerError {
    pub code: String,
    pub message: String,
    /// The server closed the connection with it.
    pub fatal: bool,
}

impl ServerError {
    /// Whether this is a farewell, which says no more than a closed connection does.
    pub fn is_farewell(&self) -> bool {
        self.fatal && (self.code.starts_with("57P") || self.code.starts_with("08"))
    }
}

impl Transaction {
    /// Whether it writes a cell, so that its receipts show its fate.
    pub fn writes(&self) -> bool {
        self.statements().any(|statement| statement.written_cell().is_some())
    }

    /// Whether it leaves a stamp, which shows its fate instead.
    pub fn stamps(&self) -> bool {
        self.statements().any(|statement| statement == Statement::Stamp)
    }

    pub fn schema_changes(&self) -> impl Iterator<Item = Change> {
        self.statements().filter_map(|statement| match statement {
            Statement::Schema(change) => Some(change),
            _ => None,
        })
    }

    pub fn changes_anything(&self) -> bool {
        self.writes() || self.stamps() || self.schema_changes().next().is_some()
    }

    pub fn is_acknowledged_change(&self) -> bool {
        self.ending == Ending::Acknowledged && self.changes_anything()
    }

    pub fn is_acknowledged_write(&self) -> bool {
        self.ending == Ending::Acknowledged && self.writes()
    }

    /// Whether it was answered, only read, and had to see every commit so far.
    pub fn is_fresh_read(&self) -> bool {
        self.ending == Ending::Acknowledged
            && !self.changes_anything()
            && matches!(self.freshness, Freshness::Synchronized | Freshness::ByDefault)
    }

    /// Whether the client was left not knowing if it committed.
    pub fn is_in_doubt(&self) -> bool {
        let Ending::Failed { error, commit_sent: true } = &self.ending else { return false };
        self.changes_anything()
            && error.as_ref().is_none_or(|error| error.code == "08007" || error.is_farewell())
    }

    /// Whether the client gave up without having had a row, a tag or an error.
    pub fn met_only_silence(&self) -> bool {
        matches!(self.ending, Ending::Failed { error: None, .. })
            && self.steps.iter().all(|step| step.seen.is_none())
    }

    /// A time before this step was sent.
    pub fn sent(&self, step: usize) -> Micros {
        self.steps[step].time.map_or(self.began, |time| time.sent)
    }

    /// A time after this step was answered, if it was.
    pub fn answered(&self, step: usize) -> Option<Micros> {
        let Step { seen, time, .. } = &self.steps[step];
        seen.as_ref().map(|_| time.map_or(self.ended, |time| time.answered))
    }

    pub fn error(&self) -> Option<&ServerError> {
        match &self.ending {
            Ending::Failed { error, .. } => error.as_ref(),
            _ => None,
        }
    }

    pub fn statements(&self) -> impl Iterator<Item = Statement> {
        self.steps.iter().map(|step| step.statement)
    }
}

/// One call of `interlock.outcome`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    pub about: Serial,
    pub member: Member,
    pub answered: Micros,
    pub answer: String,
}

/// One fault, from its start until the group was whole again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Episode {
    pub fault: String,
    pub began: Micros,
    /// From here until `lifted` the fault was in full force.
    pub in_force: Micros,
    pub lifted: Micros,
    pub recovered: Micros,
    /// The members that could not reach a majority while it was in force.
    pub cut_off: Vec<Member>,
}

/// What some members held once writes had stopped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    pub members: Vec<Member>,
    pub tables: Tables,
}

/// Each table's rows, sorted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tables {
    pub cells: Vec<Version>,
    pub receipts: Vec<Receipt>,
    /// A seat and who took it.
    pub seats: Vec<(u32, Serial)>,
    pub trains: Vec<u32>,
    /// A train and who boarded it.
    pub tickets: Vec<(u32, Serial)>,
    pub stamps: Vec<Serial>,
    pub bookings: Vec<Booking>,
    pub refunds: Vec<Refund>,
    pub extras: Vec<Extra>,
    pub aliases: Vec<Alias>,
    /// The numbers of the columns, indexes and tables that clients created.
    pub objects: Vec<u64>,
    /// The rows of those tables.
    pub annexes: Vec<u64>,
    pub entries: Vec<Entry>,
    pub items: Vec<Item>,
}

/// The trace that a write leaves, in the same statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    pub made: Version,
    /// The writer of the version it replaced.
    pub previous: Serial,
    /// A value drawn from a sequence.
    pub drawn: u64,
}

/// A line of the history file, which is JSON so that `grep` and `jq` can search it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    Run {
        seed: u64,
        commits_min: u64,
        #[serde(default)]
        has_one_counter: bool,
    },
    Episode(Episode),
    Stall(String),
    Alarm(String),
    Transaction(Transaction),
    Inquiry(Inquiry),
    Audit(Audit),
    Restore(Restore),
    Reading(Reading),
}

impl History {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let Self { seed, commits_min, has_one_counter, .. } = *self;
        let lines = [Line::Run { seed, commits_min, has_one_counter }]
            .into_iter()
            .chain(self.episodes.iter().cloned().map(Line::Episode))
            .chain(self.stalls.iter().cloned().map(Line::Stall))
            .chain(self.alarms.iter().cloned().map(Line::Alarm))
            .chain(self.transactions.iter().cloned().map(Line::Transaction))
            .chain(self.inquiries.iter().cloned().map(Line::Inquiry))
            .chain(self.audits.iter().cloned().map(Line::Audit))
            .chain(self.readings.iter().cloned().map(Line::Reading))
            .chain(self.restore.iter().cloned().map(Line::Restore));
        let write = || {
            let mut file = BufWriter::new(File::create(path)?);
            for line in lines {
                serde_json::to_writer(&mut file, &line)?;
                file.write_all(b"\n")?;
            }
            file.flush()
        };
        write().with_context(|| format!("could not write {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file =
            File::open(path).with_context(|| format!("could not open {}", path.display()))?;
        let mut history = Self::default();
        for (number, line) in (1..).zip(BufReader::new(file).lines()) {
            // Earlier builds had READ COMMITTED only with locking on, and recorded it so.
            let line = line?.replace(r#""is_read_committed":true"#, r#""mode":"locking""#);
            let line = serde_json::from_str(&line)
                .with_context(|| format!("invalid history at {}:{number}", path.display()))?;
            match line {
                Line::Run { seed, commits_min, has_one_counter } => {
                    history.has_one_counter = has_one_counter;
                    (history.seed, history.commits_min) = (seed, commits_min);
                }
                Line::Episode(episode) => history.episodes.push(episode),
                Line::Stall(stall) => history.stalls.push(stall),
                Line::Alarm(alarm) => history.alarms.push(alarm),
                Line::Transaction(transaction) => history.transactions.push(transaction),
                Line::Inquiry(inquiry) => history.inquiries.push(inquiry),
                Line::Audit(audit) => history.audits.push(audit),
                Line::Reading(reading) => history.readings.push(reading),
                Line::Restore(restore) => history.restore = Some(restore),
            }
        }
        Ok(history)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "version {} of cell {} by T{}", self.number, self.cell, self.writer)
    }
}

impl fmt::Display for ServerError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for ServerError {}

impl fmt::Display for Transaction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { serial, client, member, shape, mode, .. } = self;
        let (began, ended) = (seconds(self.began), seconds(self.ended));
        write!(
            f,
            "T{serial} ({mode:?}, {shape:?}, client {client}, member {member}, {began:.4}-{ended:.4} s)"
        )
    }
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}
