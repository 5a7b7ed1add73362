//! Refuses a change that an applier could make to the wrong row.
//!
//! Without a usable key, a row is known by its values, and a `reg*` or `aclitem` value by the names
//! of its objects. One that has been dropped has at most an epitaph (`values/tombstones.rs`). So rows
//! that differ only in such values may look alike, and an applier takes whichever it finds first. That
//! is right only if they are all changed in the same way.

use std::hash::{BuildHasher, RandomState};
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Relation};
use rustc_hash::FxHashMap;

use crate::data::table::{Table, Tuple};
use crate::data::values::Purpose;
use crate::pg::backend::Scratch;
use crate::pg::error::refuse;

/// The changed rows that refer to dropped objects, by a hash of how they look to an applier.
pub struct Lookalikes {
    hasher: RandomState,
    groups: FxHashMap<u64, Group>,
}

struct Group {
    /// Hashes of its first row, with this member's OIDs, and of what became of that row.
    row: u64,
    fate: u64,
    rows_differ: bool,
    fates_differ: bool,
}

impl Lookalikes {
    /// `None` for a table that cannot have any.
    pub fn of(table: &Table) -> Option<Self> {
        (table.identity.is_none() && table.names_objects())
            .then(|| Self { hasher: RandomState::new(), groups: FxHashMap::default() })
    }

    /// Notes a row whose `changed` fields are sent, or which is deleted.
    pub fn note(&mut self, table: &Table, old: &Tuple, changed: Option<&[u8]>) {
        let (look, row) = self.hashes(table, old);
        if look != row {
            let fate = self.hasher.hash_one(changed);
            let first = Group { row, fate, rows_differ: false, fates_differ: false };
            let group = self.groups.entry(look).or_insert(first);
            group.rows_differ |= row != group.row;
            group.fates_differ |= fate != group.fate;
        }
    }

    /// Compares those rows with the ones that are left, which takes a scan if there were any.
    ///
    /// # Safety
    /// `relation` is the table, and is open.
    pub unsafe fn check(mut self, relation: Relation, table: &Table, memory: &Scratch) {
        if self.groups.is_empty() {
            return;
        }
        let mut tuple = Tuple::default();
        // SAFETY: each row is used before the next is fetched.
        unsafe {
            let scan =
                pg_sys::table_beginscan(relation, &raw mut pg_sys::SnapshotSelfData, 0, null_mut());
            let forward = pg_sys::ScanDirection::ForwardScanDirection;
            while let Some(version) = pg_sys::heap_getnext(scan, forward).as_mut() {
                tuple.deform(version, (*relation).rd_att);
                let (look, row) = memory.run(|| self.hashes(table, &tuple));
                if let Some(group) = self.groups.get_mut(&look) {
                    group.rows_differ |= row != group.row;
                    group.fates_differ = true;
                }
            }
            pg_sys::heap_endscan(scan);
        }
        if self.groups.values().any(|it| it.rows_differ && it.fates_differ) {
            refuse(
                format!(
                    "cannot tell apart rows of table \"{}\" that differ only in references to dropped objects",
                    table.name
                ),
                "Delete them all in one statement, or add a primary key of another type.",
            );
        }
    }

    /// Hashes a row as other members see it, and as this one does.
    fn hashes(&self, table: &Table, tuple: &Tuple) -> (u64, u64) {
        let hash = |purpose| {
            let mut bytes = Vec::new();
            table.write(tuple, tuple.filled(), purpose, &mut bytes);
            self.hasher.hash_one(bytes)
        };
        (hash(Purpose::Compare), hash(Purpose::CompareHere))
    }
}
