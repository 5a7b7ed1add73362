//! What a write set changes, in a form that means the same on every member.
//!
//! The `changes` of a write set are [`Change`]s, one after another. Nothing in them depends on an
//! OID or on where a row lies on disk, since both differ between members. This crate knows the
//! format and the arithmetic; the extension moves the values in and out of PostgreSQL.

#![forbid(unsafe_code)]

pub mod keys;

use interlock_writeset::codec::{self, Malformed};
use serde::{Deserialize, Serialize};

/// One step of a transaction. Steps are applied in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<'a> {
    #[serde(borrow)]
    Rows(Rows<'a>),
    #[serde(borrow)]
    Notify(Notification<'a>),
}

/// One `NOTIFY`, for the listeners on every member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notification<'a> {
    pub channel: &'a str,
    pub payload: &'a str,
}

/// The net effect on one table of a stretch of a transaction without a schema change.
///
/// Each row that existed before the stretch appears at most once, and is identified by what it
/// held then. So the order of the rows does not matter, even where two swap their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows<'a> {
    pub schema: &'a str,
    pub table: &'a str,
    #[serde(serialize_with = "codec::as_bytes")]
    pub rows: &'a [u8],
}

impl<'a> Change<'a> {
    /// Appends this change to the `changes` of a write set.
    pub fn write(&self, changes: &mut Vec<u8>) {
        codec::encode_into(self, changes);
    }

    /// Reads the `changes` of a write set. Nothing follows an error.
    pub fn read_all(mut changes: &'a [u8]) -> impl Iterator<Item = Result<Self, Malformed>> {
        std::iter::from_fn(move || {
            let bytes = std::mem::take(&mut changes);
            (!bytes.is_empty()).then(|| {
                let (change, rest) = postcard::take_from_bytes(bytes)?;
                changes = rest;
                Ok(change)
            })
        })
    }
}
