//! The modes of the group's locks. A mode is an *object*, a *strength* and a *purpose*.
//!
//! The object is the variant of [`LockMode`]. Locks on different objects never conflict, even on one key.
//! Within an object the strengths decide, and a purpose can make an exception. Those rules are in
//! `crates/locks/src/modes.rs`, and CONCURRENCY.md says what else a new kind of lock needs.

use serde::{Deserialize, Serialize};

/// What is locked, how strongly, and what for. An object with one strength or one purpose leaves that out.
/// The order of modes is only for sorting: compare their strengths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    /// A row or a unique value. The key is the one that its writers claim.
    Row(RowStrength, RowPurpose),
    /// All rows of a table. It is shared along with each row's lock. A statement that changes very
    /// many rows takes it exclusively, in place of their locks.
    AllRows(Sharing),
    /// A table, as PostgreSQL locks it.
    Table(TableMode, TablePurpose),
    /// The queue of the transactions that lock a table against writers, in whichever of PostgreSQL's modes.
    TableQueue,
    /// A part of the schema.
    Schema(SchemaUse),
    /// A key that a program has chosen.
    Advisory(Sharing),
    /// The right to be the next to try for a hot row. It is taken before the snapshot.
    Turn,
    /// A job. Its transaction holds this exclusively, as one of PostgreSQL does its own id, and whoever
    /// waits for the job asks to share it. So the search for deadlocks knows who waits for that job's workers.
    Job(Sharing),
}

/// PostgreSQL's strengths for a row, weakest first, by the names that `SELECT ... FOR` uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RowStrength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// What a row is locked for. The constants of [`LockMode`] say which strengths each goes with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RowPurpose {
    /// Only to hold it, as `SELECT ... FOR` does.
    Hold,
    Write,
    /// To keep a unique value. It conflicts with those who write it or its row, and not with mere holders.
    UniqueValue,
    /// To update a row without a key, which gives it another identity.
    Rename,
    /// To hold it without waiting for one who renames it.
    HoldAtOnce,
    /// To keep a place at the head of its queue, from before the snapshot. It gives way to the backend
    /// that it is lent to.
    Place,
}

/// The strengths of an object that has only these two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sharing {
    Shared,
    Exclusive,
}

/// The strengths for a part of the schema. Each conflicts only with the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SchemaUse {
    Read,
    Write,
}

/// PostgreSQL's strengths for a table, weakest first, and then one of ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TableMode {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
    /// `Exclusive`, but it does not wait for `ShareUpdateExclusive`.
    AllRows,
}

/// What a table's lock is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TablePurpose {
    /// To hold it. From `SHARE` up, it is granted once every member holds it too and has entered those who
    /// are in its way.
    Hold,
    /// Only to have every member enter those who are in its way. It conflicts with nothing.
    Survey,
    /// To stand for one of those, on the [ticket](crate::ticket) of the request that found it.
    User,
    /// To wait for those who are in its way now. It is never held, and nobody queues behind it.
    AwaitHolders,
}

impl RowStrength {
    pub fn conflicts_with(self, other: Self) -> bool {
        let stronger = self.max(other);
        match self.min(other) {
            Self::KeyShare => stronger == Self::Update,
            Self::Share => stronger >= Self::NoKeyUpdate,
            Self::NoKeyUpdate | Self::Update => true,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::KeyShare => "FOR KEY SHARE",
            Self::Share => "FOR SHARE",
            Self::NoKeyUpdate => "FOR NO KEY UPDATE",
            Self::Update => "FOR UPDATE",
        }
    }
}

impl Sharing {
    pub fn conflicts_with(self, other: Self) -> bool {
        self == Self::Exclusive || other == Self::Exclusive
    }
}

impl TableMode {
    pub const ALL: [Self; 9] = [
        Self::AccessShare,
        Self::RowShare,
        Self::RowExclusive,
        Self::ShareUpdateExclusive,
        Self::Share,
        Self::ShareRowExclusive,
        Self::Exclusive,
        Self::AccessExclusive,
        Self::AllRows,
    ];

    pub fn conflicts_with(self, other: Self) -> bool {
        let stronger = self.max(other);
        match self.min(other) {
            Self::AccessShare => stronger == Self::AccessExclusive,
            Self::RowShare => stronger >= Self::Exclusive,
            Self::RowExclusive => stronger >= Self::Share,
            Self::ShareUpdateExclusive => stronger != Self::AllRows,
            Self::Share => stronger > Self::Share,
            _ => true,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::AccessShare => "ACCESS SHARE",
            Self::RowShare => "ROW SHARE",
            Self::RowExclusive => "ROW EXCLUSIVE",
            Self::ShareUpdateExclusive => "SHARE UPDATE EXCLUSIVE",
            Self::Share => "SHARE",
            Self::ShareRowExclusive => "SHARE ROW EXCLUSIVE",
            Self::Exclusive | Self::AllRows => "EXCLUSIVE",
            Self::AccessExclusive => "ACCESS EXCLUSIVE",
        }
    }
}

impl LockMode {
    // The pairs of a strength and a purpose in which rows are locked.
    pub const FOR_KEY_SHARE: Self = Self::Row(RowStrength::KeyShare, RowPurpose::Hold);
    pub const FOR_SHARE: Self = Self::Row(RowStrength::Share, RowPurpose::Hold);
    pub const FOR_NO_KEY_UPDATE: Self = Self::Row(RowStrength::NoKeyUpdate, RowPurpose::Hold);
    pub const FOR_UPDATE: Self = Self::Row(RowStrength::Update, RowPurpose::Hold);
    pub const WRITE_NO_KEY: Self = Self::Row(RowStrength::NoKeyUpdate, RowPurpose::Write);
    pub const WRITE_KEY: Self = Self::Row(RowStrength::Update, RowPurpose::Write);
    pub const UNIQUE_VALUE: Self = Self::Row(RowStrength::NoKeyUpdate, RowPurpose::UniqueValue);
    pub const RENAME: Self = Self::Row(RowStrength::Update, RowPurpose::Rename);
    pub const KEY_SHARE_AT_ONCE: Self = Self::Row(RowStrength::KeyShare, RowPurpose::HoldAtOnce);
    pub const PLACE: Self = Self::Row(RowStrength::NoKeyUpdate, RowPurpose::Place);

    /// A table's user is in the way of whoever waits on the ticket, in any strength.
    pub const TABLE_USER: Self = Self::Table(TableMode::AccessExclusive, TablePurpose::User);

    /// Its strength, if it is on a row or a unique value.
    pub fn row_strength(self) -> Option<RowStrength> {
        match self {
            Self::Row(strength, _) => Some(strength),
            _ => None,
        }
    }

    /// Whether it is on a row or a unique value, and no weaker than this.
    pub fn is_on_row_from(self, weakest: RowStrength) -> bool {
        self.row_strength().is_some_and(|it| it >= weakest)
    }

    pub fn is_on_row(self) -> bool {
        matches!(self, Self::Row(..))
    }

    pub fn is_row_write(self) -> bool {
        matches!(self, Self::Row(_, RowPurpose::Write))
    }

    pub fn is_advisory(self) -> bool {
        matches!(self, Self::Advisory(_))
    }

    /// Its strength, if it is one of PostgreSQL's locks on a table. A survey is none.
    pub fn on_table(self) -> Option<TableMode> {
        match self {
            Self::Table(strength, purpose) if purpose != TablePurpose::Survey => Some(strength),
            _ => None,
        }
    }

    /// For a row, the mode of `SELECT ... FOR` that is as strong. Any other is returned as it is.
    pub fn without_write(self) -> Self {
        self.row_strength().map_or(self, |strength| Self::Row(strength, RowPurpose::Hold))
    }

    /// What messages and the view `interlock.locks` call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::WRITE_KEY => "key update or delete",
            Self::Row(_, RowPurpose::Write | RowPurpose::Rename) => "update",
            Self::Row(_, RowPurpose::UniqueValue) => "unique value",
            Self::Row(_, RowPurpose::Place) => "place",
            Self::Row(strength, RowPurpose::Hold | RowPurpose::HoldAtOnce) => strength.name(),
            Self::AllRows(Sharing::Shared) => "some rows",
            Self::AllRows(Sharing::Exclusive) => "all rows",
            Self::Table(_, TablePurpose::User) => "table in use",
            Self::Table(strength, _) => strength.name(),
            Self::TableQueue => "table lock",
            Self::Schema(SchemaUse::Read) => "schema in use",
            Self::Schema(SchemaUse::Write) => "schema change",
            Self::Advisory(Sharing::Shared) => "advisory shared",
            Self::Advisory(Sharing::Exclusive) => "advisory exclusive",
            Self::Turn => "turn",
            Self::Job(Sharing::Shared) => "completion",
            Self::Job(Sharing::Exclusive) => "running",
        }
    }
}
