//! What an entry in the index of a unique or exclusion constraint claims.

use std::ptr::null_mut;
use std::rc::Rc;

use interlock_changes::keys::within;
use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::{self, Oid, Relation};

use super::equality::Equality;
use super::ranges::RangeColumn;
use crate::data::table::Entry;
use crate::data::values::Type;

/// The number of a B-tree's comparison function among its support functions.
pub const BTREE_COMPARISON: u16 = 1;

/// A unique or exclusion constraint: two entries that could violate it have the same key.
pub struct Constraint {
    scope: Key,
    /// A hash of all that goes into its keys, but for the values. It differs between members.
    pub keying: Key,
    columns: Vec<Equality>,
    nulls_conflict: bool,
    /// It is known what each of its columns compares, so none is left out of the key.
    pub is_exact: bool,
    /// The first column that is compared by overlap, with its place among the columns.
    ranges: Option<(usize, RangeColumn)>,
}

/// Where the value of a new version comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// It may be new to the table.
    New,
    /// An update left it as it was.
    Kept,
}

/// How closely ranges are claimed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precision {
    ByOverlap,
    /// With one claim for each row, as if every range were unbounded.
    ByEquality,
}

impl Constraint {
    /// Describes the constraint that an index enforces, if any. `numbers` are the table's column
    /// numbers for the index's keys, and `types` their types.
    ///
    /// # Safety
    /// `index` is open, and the slices have one item for each of its keys.
    pub unsafe fn of(
        index: Relation,
        table: Key,
        numbers: &[i16],
        types: &[Rc<Type>],
    ) -> Option<Self> {
        // SAFETY: as the caller promises.
        let (row, collations) = unsafe {
            (&*(*index).rd_index, std::slice::from_raw_parts((*index).rd_indcollation, types.len()))
        };
        if !row.indisunique && !row.indisexclusion {
            return None;
        }
        // SAFETY: as the caller promises.
        let functions = unsafe { deciding_functions(index, types.len()) };
        let column =
            |key: usize| Equality::new(functions[key], types[key].clone(), collations[key]);
        // An index can be renamed or rebuilt while others write, but its columns stay.
        let numbers: Vec<_> = numbers.iter().flat_map(|number| number.to_le_bytes()).collect();
        let columns: Vec<_> = (0..types.len()).map(column).collect();
        let scope = within(table, &numbers);
        let compared_by = (0..types.len())
            .flat_map(|key| [types[key].base, functions[key], collations[key]])
            .flat_map(|oid| oid.to_u32().to_le_bytes());
        Some(Self {
            scope,
            keying: within(scope, &compared_by.collect::<Vec<_>>()),
            is_exact: columns.iter().all(Equality::is_known),
            columns,
            nulls_conflict: row.indnullsnotdistinct,
            ranges: (0..types.len())
                .find_map(|key| Some((key, RangeColumn::new(functions[key], types[key].clone())?))),
        })
    }

    /// Appends claims that conflict with those of any new entry that this one could clash with.
    ///
    /// A kept value needs them too, because a constraint check can miss both versions of a row
    /// that an applier is replacing. Whoever ran that check then loses to the update.
    pub fn claim(
        &self,
        entry: &Entry,
        origin: Origin,
        precision: Precision,
        scratch: &mut Vec<u8>,
        claims: &mut Vec<Claim>,
    ) {
        let Some(key) = self.key(entry, scratch) else { return };
        match &self.ranges {
            // SAFETY: the entry is of this constraint's index, and has a key only without nulls.
            Some((at, column)) if precision == Precision::ByOverlap => unsafe {
                column.claim(key, entry.datums[*at], claims);
            },
            // Where there are ranges, new entries share the key, so sharing it would stop nobody.
            None if origin == Origin::Kept => claims.push(Claim::shared(key)),
            _ => claims.push(Claim::exclusive(key)),
        }
    }

    /// The key of an entry, or `None` if it conflicts with nothing.
    pub fn key(&self, entry: &Entry, scratch: &mut Vec<u8>) -> Option<Key> {
        if !self.nulls_conflict && entry.nulls[..self.columns.len()].contains(&true) {
            return None;
        }
        scratch.clear();
        for (at, column) in self.columns.iter().enumerate() {
            // SAFETY: the entry is of this constraint's index.
            unsafe { column.feed((!entry.nulls[at]).then_some(entry.datums[at]), scratch) };
        }
        Some(within(self.scope, scratch))
    }
}

/// For each key, the function that decides whether two entries conflict. A B-tree asks its
/// comparison function, whichever operator its class calls `=`.
///
/// # Safety
/// `index` is open, has this many keys, and is unique or an exclusion constraint's.
unsafe fn deciding_functions(index: Relation, keys: usize) -> Vec<Oid> {
    // SAFETY: as the caller promises.
    unsafe {
        if (*(*index).rd_rel).relam == pg_sys::BTREE_AM_OID {
            let comparison = |key| pg_sys::index_getprocid(index, key as _, BTREE_COMPARISON);
            return (1..=keys).map(comparison).collect();
        }
        if !(*(*index).rd_index).indisexclusion {
            return vec![Oid::INVALID; keys];
        }
        let (mut operators, mut functions, mut strategies) = (null_mut(), null_mut(), null_mut());
        pg_sys::RelationGetExclusionInfo(index, &mut operators, &mut functions, &mut strategies);
        std::slice::from_raw_parts(functions, keys).to_vec()
    }
}
