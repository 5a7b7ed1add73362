//! The stored form of the feed.

use interlock_changes::history::LogicalMessage;
use interlock_writeset::Position;
use interlock_writeset::codec::as_bytes;
use serde::{Deserialize, Serialize};

/// The commits of one applier's transaction that changed any table.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch<'a> {
    /// When it was applied, in PostgreSQL's microseconds.
    pub time: i64,
    /// Encoded [`Table`](crate::table::Table)s. Records refer to them by their places here.
    #[serde(borrow)]
    pub tables: Vec<Encoded<'a>>,
    /// In the log's order.
    #[serde(borrow)]
    pub commits: Vec<Commit<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded<'a>(#[serde(serialize_with = "as_bytes")] pub &'a [u8]);

/// Its [`Record`]s are in some pieces, which are stored apart from the batch, and then in `rest`.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit<'a> {
    pub position: Position,
    pub pieces: Vec<u32>,
    #[serde(borrow)]
    pub rest: Encoded<'a>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record<'a> {
    #[serde(borrow)]
    Row(Row<'a>),
    /// Like `UnreadableRow`, in format 10. It stops every consumer.
    Unreadable(&'a str),
    Truncation {
        tables: Vec<u32>,
        cascades: bool,
        restarts_identity: bool,
    },
    /// The commit also has the addresses of this many positions before its own. It comes first, in a piece.
    SparePositions(u32),
    #[serde(borrow)]
    Message(LogicalMessage<'a>),
    /// Stands for a row whose values could not be turned into text, and says why.
    UnreadableRow {
        table: u32,
        action: Action,
        why: &'a str,
    },
}

/// A change to one row. Each list has a value for every column that is not dropped.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row<'a> {
    pub table: u32,
    pub action: Action,
    /// Its replica identity, with nulls for the rest. An update that keeps its key has none.
    #[serde(borrow)]
    pub old: Option<Vec<Value<'a>>>,
    #[serde(borrow)]
    pub new: Option<Vec<Value<'a>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Insert,
    Update,
    Delete,
    Truncate,
}

impl Action {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Update, Self::Delete, Self::Truncate];

    pub fn name(self) -> &'static str {
        ["INSERT", "UPDATE", "DELETE", "TRUNCATE"][self as usize]
    }

    pub fn initial(self) -> &'static str {
        &self.name()[..1]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value<'a> {
    Null,
    /// A value that is stored outside its row, and that an update has left alone.
    Unchanged,
    Text(&'a str),
}
