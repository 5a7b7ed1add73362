//! The format of changed rows.

use interlock_writeset::codec::as_bytes;
use serde::{Deserialize, Serialize};

/// The net effect on one table of a stretch of a transaction without a schema change.
///
/// Each row that existed before the stretch appears at most once, and is identified by what it
/// held then. So the order of the rows does not matter, even where two swap their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows<'a> {
    pub schema: &'a str,
    pub table: &'a str,
    /// Set if these go on from the `Rows` before, which were cut off only for their size.
    pub continues: bool,
    /// A [`stream`](crate::stream) of [`Row`]s. An empty one says that rows were locked and not written.
    #[serde(serialize_with = "as_bytes")]
    pub rows: &'a [u8],
}

/// Every slice here is a [`stream`](crate::stream) of [`Field`]s in column order.
///
/// An `identity` holds the row's primary key or, without one, all its columns that are not null.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Row<'a> {
    /// Columns that are left out are null.
    Insert(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// Columns that are left out keep their values.
    Update {
        #[serde(serialize_with = "as_bytes")]
        identity: &'a [u8],
        #[serde(serialize_with = "as_bytes")]
        changed: &'a [u8],
    },
    Delete {
        #[serde(serialize_with = "as_bytes")]
        identity: &'a [u8],
        /// It went to another partition, which whoever waits for the row must be told.
        has_moved: bool,
    },
    /// What the next insert or update has in an index with an expression or a predicate, which
    /// might not evaluate where the user's session is missing. No `values` means no entry.
    Entry {
        index: &'a str,
        #[serde(serialize_with = "as_bytes")]
        values: &'a [u8],
    },
    /// The next update had its row `FOR UPDATE`, so `FOR KEY SHARE` must not settle for the old version.
    Held,
}

impl<'a> Row<'a> {
    /// The existing row that this one changes.
    pub fn identity(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Insert(_) | Self::Entry { .. } | Self::Held => None,
            Self::Update { identity, .. } | Self::Delete { identity, .. } => Some(identity),
        }
    }
}

/// One column of a row, or one part of an array, a composite or a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Field<'a> {
    Null {
        column: u16,
    },
    Value {
        /// Counts from 0, dropped columns included. All members ran the same DDL, so they agree.
        column: u16,
        /// In a form that depends on the column's type, and is the same for identical values.
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Change, stream};

    proptest! {
        #[test]
        fn a_row_survives_the_trip(table: String, values: Vec<(u16, Option<Vec<u8>>)>) {
            let fields = values.iter().map(|&(column, ref value)| match value {
                Some(bytes) => Field::Value { column, bytes },
                None => Field::Null { column },
            });
            let (mut changed, mut rows, mut changes) = (Vec::new(), Vec::new(), Vec::new());
            fields.clone().for_each(|field| stream::write(&field, &mut changed));
            let row = Row::Update { identity: &[], changed: &changed };
            stream::write(&row, &mut rows);
            let change = Change::Rows(Rows { schema: "public", table: &table, continues: false, rows: &rows });
            change.write(&mut changes);

            prop_assert!(Change::read_all(&changes).map(Result::unwrap).eq([change]));
            prop_assert!(stream::read::<Row>(&rows).map(Result::unwrap).eq([row]));
            prop_assert!(stream::read::<Field>(&changed).map(Result::unwrap).eq(fields));
            prop_assert!(Change::read_all(&changes[..changes.len() - 1]).all(|it| it.is_err()));
        }
    }
}
