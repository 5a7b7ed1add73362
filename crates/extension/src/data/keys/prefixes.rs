//! Keys for the rows that agree in the leading columns of a B-tree. `capture/serializable/README.md` says what for.

use std::rc::Rc;

use interlock_changes::keys::within;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Datum, Relation};

use super::BTREE_COMPARISON;
use super::equality::Equality;
use crate::data::table::Tuple;
use crate::data::values::Type;

/// One of the leading columns of a B-tree.
pub struct PrefixColumn {
    /// Its place in the table.
    column: usize,
    equality: Equality,
}

impl PrefixColumn {
    /// The keys of an index up to its first expression, or none unless it is a B-tree.
    ///
    /// # Safety
    /// `index` is open, and the slices have one item for each of its keys.
    pub unsafe fn all_of(
        index: Relation,
        columns: &[Option<usize>],
        types: &[Rc<Type>],
    ) -> Vec<Self> {
        // SAFETY: as the caller promises.
        unsafe {
            let is_btree = (*(*index).rd_rel).relam == pg_sys::BTREE_AM_OID;
            let plain = columns.iter().map_while(|it| it.filter(|_| is_btree));
            let describe = |(at, column): (usize, usize)| {
                let function = pg_sys::index_getprocid(index, at as i16 + 1, BTREE_COMPARISON);
                let collation = *(*index).rd_indcollation.add(at);
                Self { column, equality: Equality::new(function, types[at].clone(), collation) }
            };
            plain.enumerate().map(describe).collect()
        }
    }

    /// The key of those rows of `prefix` that have this value. Allocates in the current memory context.
    ///
    /// # Safety
    /// The index could compare `value` with this column as one of its own.
    pub unsafe fn narrow(&self, prefix: Key, value: Option<Datum>, scratch: &mut Vec<u8>) -> Key {
        scratch.clear();
        scratch.extend((self.column as u16).to_le_bytes());
        // SAFETY: as the caller promises.
        unsafe { self.equality.feed(value, scratch) };
        within(prefix, scratch)
    }
}

/// The keys of a row's prefixes in one index, from the shortest. `whole` is that of all the table's rows.
///
/// # Safety
/// `row` is of the index's table.
pub unsafe fn prefixes_of(
    row: &Tuple,
    columns: &[PrefixColumn],
    whole: Key,
    scratch: &mut Vec<u8>,
) -> impl Iterator<Item = Key> {
    columns.iter().scan(whole, |prefix, it| {
        // SAFETY: the value is from that column.
        *prefix = unsafe { it.narrow(*prefix, row.get(it.column), scratch) };
        Some(*prefix)
    })
}
