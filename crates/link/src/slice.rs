//! The argument and the result of `interlock.digest_slice`, by which members compare their data in
//! the background.

use serde::{Deserialize, Serialize};

/// The values of an index's key columns in one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyBound {
    /// Each column, as a stream of one field.
    pub values: Vec<Vec<u8>>,
    /// The same for people. It is row data.
    pub text: String,
}

/// Some of a table's rows. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The names and types of the columns that the bounds are values of. It is empty for a table
    /// that has no usable index.
    pub key: String,
    /// The range begins after this key.
    pub after: Option<KeyBound>,
    /// The range ends with this key.
    pub until: Option<KeyBound>,
}

/// Asks for a digest of a range of rows, as of the caller's snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceRequest {
    /// The table's OID.
    pub table: u32,
    pub range: KeyRange,
    /// If set, the range is cut short once it has cost this much, and a range of a key that the
    /// table no longer has stands for the whole table.
    pub cut_at_bytes: Option<u64>,
    /// The scan is given up once it has cost this much.
    pub bytes_max: u64,
}

/// What became of a [`SliceRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SliceReply {
    Read(Box<SliceDigest>),
    /// A schema change has come in the way, or waits for the table.
    Busy,
    /// It would cost more than `bytes_max`. There are at least this many rows.
    TooLarge {
        rows: u64,
        bytes: u64,
    },
}

/// The digest of a range of rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SliceDigest {
    /// What was read.
    pub range: KeyRange,
    /// What is left of the range that was asked for.
    pub rest: Option<KeyRange>,
    pub rows: u64,
    pub digest: u64,
    /// What it cost: the size of the rows, or that of the pages that were read in if that is more.
    pub bytes: u64,
}
