//! How far the log has brought an index, where the flags in `pg_index` cannot say.
//!
//! The stage is kept in `pg_class.relreplident` of the index itself, which PostgreSQL uses only for
//! tables. So it is transactional, is cached with the index, and goes when the index does.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog::{self, Class};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Stage {
    /// Nothing is under way. If the index is invalid, that is this member's own affair.
    Settled = b'n',
    /// It is invalid on every member, and may lack entries.
    Unfilled = b'U',
    /// It has an entry for every row. The rows may still hold duplicates.
    Filled = b'F',
    /// The log has it as filled, but this member could not make some entry.
    Flawed = b'W',
    /// A spare copy of `REINDEX CONCURRENTLY`, which no other member has.
    Spare = b'S',
}

impl Stage {
    /// The stage of an index, or `Settled` if there is no such index.
    pub fn of(index: Oid) -> Self {
        Class::of(index).map_or(Self::Settled, |class| Self::of_class(&class.0))
    }

    pub fn of_class(class: &pg_sys::FormData_pg_class) -> Self {
        let stages = [Self::Unfilled, Self::Filled, Self::Flawed, Self::Spare];
        let stored = class.relreplident as u8;
        stages.into_iter().find(|&it| it as u8 == stored).unwrap_or(Self::Settled)
    }

    /// Whether only a later step in the log may make the index valid.
    pub fn awaits_log(self) -> bool {
        matches!(self, Self::Unfilled | Self::Filled | Self::Flawed)
    }

    /// Gives an index this stage. Its table must be locked against other schema changes.
    pub fn set(self, index: Oid) {
        let classes = catalog::open(pg_sys::RelationRelationId, pg_sys::RowExclusiveLock);
        let row = catalog::copy_of_row(SysCacheIdentifier::RELOID, index);
        // SAFETY: we change our own copy of the row.
        unsafe {
            (*pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_class>()).relreplident = self as _;
            pg_sys::CatalogTupleUpdate(classes.as_ptr(), &mut (*row).t_self, row);
            pg_sys::CacheInvalidateRelcacheByRelid(catalog::table_of(index));
            pg_sys::CommandCounterIncrement();
        }
    }

    /// The indexes on this member whose stage is `wanted`, which `Settled` never is.
    pub fn find(wanted: impl Fn(Self) -> bool) -> Vec<Oid> {
        let sql = c"SELECT oid FROM pg_class WHERE relkind = 'i' AND relreplident <> 'n'";
        let mut indexes = catalog::query_oids(sql, &[]);
        indexes.retain(|&index| wanted(Self::of(index)));
        indexes
    }
}

/// An index's row in `pg_index`.
pub fn flags(index: Oid) -> Option<pg_sys::FormData_pg_index> {
    catalog::row(SysCacheIdentifier::INDEXRELID, index)
}
