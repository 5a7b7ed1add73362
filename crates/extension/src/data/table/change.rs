//! Tells from the catalogs whether a schema change may have given a table's rows other keys.

use pgrx::pg_sys::SysCacheIdentifier::{INDEXRELID, NAMESPACEOID, TYPEOID};
use pgrx::pg_sys::TransactionId;

use super::tuple::writer_of;
use super::{Index, Table};
use crate::pg::catalog::{self, Class};

/// What is known of some schema changes to one table.
pub struct Change {
    /// Whether a transaction is among those that made them.
    pub is_author: fn(TransactionId) -> bool,
    /// One of them held the table in `ACCESS EXCLUSIVE` mode.
    pub is_exclusive: bool,
    pub may_redefine_types: bool,
}

impl Change {
    pub fn may_rekey(&self, table: &Table) -> bool {
        let has_written = |cache, oid| {
            // SAFETY: the cache keeps the row meanwhile.
            let writer = catalog::with_row(cache, oid, |row| writer_of(unsafe { &*(*row).t_data }));
            writer.flatten().is_some_and(self.is_author)
        };
        let is_new = |index: &Index| has_written(INDEXRELID, index.oid);
        let has_other_columns = match table.row_index().map(|at| &table.indexes[at]) {
            Some(primary) => {
                self.is_exclusive && is_new(primary)
                    || self.may_redefine_types && primary.has_users_types()
            }
            None => {
                self.is_exclusive
                    || self.may_redefine_types
                    || table.indexes.iter().any(|it| it.is_referable() && is_new(it))
            }
        };
        // A table's row type is renamed and moved with it, and left alone by changes to its columns.
        let is_renamed = |class: Class| {
            self.is_exclusive && has_written(TYPEOID, class.0.reltype)
                || has_written(NAMESPACEOID, class.0.relnamespace)
        };
        has_other_columns || Class::of(table.oid).is_some_and(is_renamed)
    }
}
