//! What an index scan seeks.

use std::ptr::null_mut;

use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::{self, Datum, NodeTag, Oid, PlanState, Relation, ScanDirection, ScanKeyData};

use crate::data::table::{Coverage, Entry, Index, Table, Tuple};
use crate::pg::compat::begin_index_scan;
use crate::pg::sys::unguarded::ExecReScan;

/// A value of one can be sought in an index on another.
const INTEGERS: [Oid; 3] = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];

/// Prefixes that the lists of values in one scan may multiply to. Past it, a shorter prefix stands for them.
const PREFIXES_MAX: usize = 1024;

/// A narrow integer's datum need not carry its sign in its upper bits, and that of `hashtext()` does not.
fn widen(value: Datum, of_type: Oid) -> Datum {
    match of_type {
        pg_sys::INT2OID => i64::from(value.value() as i16).into(),
        pg_sys::INT4OID => i64::from(value.value() as i32).into(),
        _ => value,
    }
}

/// The elements of an array that are not null, in the current memory context.
///
/// # Safety
/// It is an array.
unsafe fn elements(array: Datum) -> Vec<Datum> {
    let (mut length, mut by_value, mut alignment) = (0, false, 0);
    let (mut datums, mut nulls, mut count) = (null_mut(), null_mut(), 0);
    // SAFETY: as the caller promises, and both results have that many items.
    unsafe {
        let array = pg_sys::pg_detoast_datum(array.cast_mut_ptr()).cast::<pg_sys::ArrayType>();
        let of_type = (*array).elemtype;
        pg_sys::get_typlenbyvalalign(of_type, &mut length, &mut by_value, &mut alignment);
        pg_sys::deconstruct_array(
            array,
            of_type,
            length.into(),
            by_value,
            alignment,
            &mut datums,
            &mut nulls,
            &mut count,
        );
        (0..count as usize).filter(|&at| !*nulls.add(at)).map(|at| *datums.add(at)).collect()
    }
}

/// The bitmaps that together hold every row which a node finds. It has none if it scans an index itself.
///
/// # Safety
/// The node has been started, and outlives the result.
unsafe fn sources_of<'a>(node: *mut PlanState) -> &'a [*mut PlanState] {
    // SAFETY: its tag says what it is, and it has that many children.
    unsafe {
        match (*node).type_ {
            NodeTag::T_BitmapHeapScanState => std::slice::from_ref(&(*node).lefttree),
            // It runs its other children only if this one finds a row.
            NodeTag::T_BitmapAndState => {
                std::slice::from_raw_parts((*node.cast::<pg_sys::BitmapAndState>()).bitmapplans, 1)
            }
            NodeTag::T_BitmapOrState => {
                let it = &*node.cast::<pg_sys::BitmapOrState>();
                std::slice::from_raw_parts(it.bitmapplans, it.nplans as usize)
            }
            _ => &[],
        }
    }
}

/// Takes the step with which a node and its sources would begin, and which gives their keys their values.
///
/// # Safety
/// The node is about to run. An error may jump over this frame, and over the caller's.
pub unsafe fn compute_keys(node: *mut PlanState) {
    // SAFETY: as the caller promises.
    unsafe {
        if !(*node).chgParam.is_null() || Scan::of(node).is_some_and(|it| !it.is_ready) {
            ExecReScan(node);
        }
        sources_of(node).iter().for_each(|&it| compute_keys(it));
    }
}

/// The keys of prefixes among which are all the rows that a node can find, if there are such. Allocates in the
/// current memory context.
///
/// # Safety
/// The node scans this table, and its keys have been computed.
pub unsafe fn prefixes_sought(node: *mut PlanState, table: &Table) -> Option<Vec<Key>> {
    // SAFETY: as the caller promises.
    unsafe {
        match sources_of(node) {
            [] => Scan::of(node)?.prefixes(table),
            sources => {
                let each = sources.iter().map(|&it| prefixes_sought(it, table));
                Some(each.collect::<Option<Vec<_>>>()?.concat())
            }
        }
    }
}

/// The scan of a B-tree.
pub struct Scan<'a> {
    node: *mut PlanState,
    index: Relation,
    keys: &'a [ScanKeyData],
    /// Whether those have their values. Nothing else may be asked until then.
    is_ready: bool,
}

impl Scan<'_> {
    /// The scan that a node makes itself, if it is one.
    ///
    /// # Safety
    /// The node has been started, and the result is used before it runs again.
    pub unsafe fn of(node: *mut PlanState) -> Option<Self> {
        // SAFETY: its tag says what it is, and it has that many keys.
        unsafe {
            let (index, keys, count, is_ready) = match (*node).type_ {
                NodeTag::T_IndexScanState => {
                    let it = &*node.cast::<pg_sys::IndexScanState>();
                    let is_ready = it.iss_NumRuntimeKeys == 0 || it.iss_RuntimeKeysReady;
                    (it.iss_RelationDesc, it.iss_ScanKeys, it.iss_NumScanKeys, is_ready)
                }
                NodeTag::T_IndexOnlyScanState => {
                    let it = &*node.cast::<pg_sys::IndexOnlyScanState>();
                    let is_ready = it.ioss_NumRuntimeKeys == 0 || it.ioss_RuntimeKeysReady;
                    (it.ioss_RelationDesc, it.ioss_ScanKeys, it.ioss_NumScanKeys, is_ready)
                }
                NodeTag::T_BitmapIndexScanState => {
                    let it = &*node.cast::<pg_sys::BitmapIndexScanState>();
                    let is_ready = it.biss_NumRuntimeKeys == 0 || it.biss_RuntimeKeysReady;
                    (it.biss_RelationDesc, it.biss_ScanKeys, it.biss_NumScanKeys, is_ready)
                }
                _ => return None,
            };
            let keys = if count > 0 { std::slice::from_raw_parts(keys, count as _) } else { &[] };
            let is_btree = (*(*index).rd_rel).relam == pg_sys::BTREE_AM_OID;
            is_btree.then_some(Self { node, index, keys, is_ready })
        }
    }

    fn index_in<'t>(&self, table: &'t Table) -> Option<&'t Index> {
        // SAFETY: the executor has the index open.
        table.indexes.iter().find(|it| it.oid == unsafe { (*self.index).rd_id })
    }

    /// Whether a key asks that the index's column `at` equal something that can be hashed as that column is.
    fn is_equality(&self, key: &ScanKeyData, at: usize) -> bool {
        // SAFETY: the index is open, and has a type for each of its keys.
        let (stored, given) = (unsafe { *(*self.index).rd_opcintype.add(at) }, key.sk_subtype);
        // Any composite type passes for `record`.
        let is_alike = given == stored && given != pg_sys::RECORDOID
            || INTEGERS.contains(&given) && INTEGERS.contains(&stored);
        is_alike
            && u32::from(key.sk_strategy) == pg_sys::BTEqualStrategyNumber
            && key.sk_attno as usize == at + 1
    }

    /// Like [`prefixes_sought`]. There are none if it leaves its first column open.
    fn prefixes(&self, table: &Table) -> Option<Vec<Key>> {
        let (mut prefixes, mut scratch) = (None::<Vec<Key>>, Vec::new());
        for (at, column) in self.index_in(table)?.prefix.iter().enumerate() {
            let wider = prefixes.as_deref().unwrap_or(std::slice::from_ref(&table.all_rows));
            let values = self.keys.iter().find_map(|key| self.values_sought(key, at));
            let Some(values) = values.filter(|it| it.len() * wider.len() <= PREFIXES_MAX) else {
                break;
            };
            let pairs = wider.iter().flat_map(|&wide| values.iter().map(move |&it| (wide, it)));
            // SAFETY: the scan compares these values with that column.
            let narrow = |(wide, value)| unsafe { column.narrow(wide, value, &mut scratch) };
            prefixes = Some(pairs.map(narrow).collect());
        }
        prefixes
    }

    /// The values to which a key confines the index's column `at`, if it does.
    fn values_sought(&self, key: &ScanKeyData, at: usize) -> Option<Vec<Option<Datum>>> {
        const IS_NULL: u32 = pg_sys::SK_ISNULL | pg_sys::SK_SEARCHNULL;
        let value = |datum| Some(widen(datum, key.sk_subtype));
        match key.sk_flags as u32 {
            IS_NULL if key.sk_attno as usize == at + 1 => Some(vec![None]),
            _ if !self.is_equality(key, at) => None,
            0 => Some(vec![value(key.sk_argument)]),
            pg_sys::SK_SEARCHARRAY => {
                // SAFETY: that is what the flag says.
                Some(unsafe { elements(key.sk_argument) }.into_iter().map(value).collect())
            }
            // Nothing equals a null.
            flags if flags & !pg_sys::SK_SEARCHARRAY == pg_sys::SK_ISNULL => Some(Vec::new()),
            _ => None,
        }
    }

    /// Checks that fail if its result changes, if it seeks one whole value of a unique index.
    ///
    /// # Safety
    /// `relation` is the open table that it scans.
    pub unsafe fn checks(&self, relation: Relation, table: &Table) -> Option<Vec<Claim>> {
        let index = self.index_in(table)?;
        let value = self.value_sought(index)?;
        let primary = table.row_index().map(|at| &table.indexes[at]);
        if primary.is_some_and(|it| it.oid == index.oid) {
            return Some(vec![Claim::shared(value)]);
        }
        // Writers on other members may not claim its values.
        if index.coverage != Coverage::Complete || index.is_spare {
            return None;
        }
        let Some(primary) = primary else {
            // Without a primary key, a row shares such a value both when it keeps it and when it gives it up.
            let is_vacated = index.is_immediate && index.is_referable();
            return is_vacated.then(|| vec![Claim::exclusive(value)]);
        };
        // SAFETY: that index is of the scan's table.
        let rows = unsafe { self.rows_found(relation, primary) }?;
        Some(rows.into_iter().chain([value]).map(Claim::shared).collect())
    }

    /// The key of the value that it seeks, if `index` is unique and it gives all of that index's columns.
    fn value_sought(&self, index: &Index) -> Option<Key> {
        if !index.has_exact_keys() || self.keys.len() != index.keys {
            return None;
        }
        let mut entry = Entry::NULLS;
        for (at, key) in self.keys.iter().enumerate() {
            if key.sk_flags != 0 || !self.is_equality(key, at) {
                return None;
            }
            (entry.datums[at], entry.nulls[at]) = (widen(key.sk_argument, key.sk_subtype), false);
        }
        index.constraint.as_ref()?.key(&entry, &mut Vec::new())
    }

    /// The keys of the rows that have that value in its snapshot. The index is searched again, since the
    /// scan shows neither a row that its filter rejects, nor the primary key if it reads only the index.
    unsafe fn rows_found(&self, relation: Relation, primary: &Index) -> Option<Vec<Key>> {
        let (constraint, mut row) = (primary.constraint.as_ref()?, Tuple::default());
        let (count, mut found) = (self.keys.len() as i32, Vec::new());
        // SAFETY: both relations are open, the keys are only copied, and each row is used before the next.
        unsafe {
            let snapshot = (*(*self.node).state).es_snapshot;
            let slot = pg_sys::table_slot_create(relation, null_mut());
            let probe = begin_index_scan(relation, self.index, snapshot, self.keys.len());
            pg_sys::index_rescan(probe, self.keys.as_ptr().cast_mut(), count, null_mut(), 0);
            while pg_sys::index_getnext_slot(probe, ScanDirection::ForwardScanDirection, slot) {
                row.load(slot);
                let mut entry = Entry::NULLS;
                for (at, value) in primary.key_columns().filter_map(|it| row.get(it)).enumerate() {
                    (entry.datums[at], entry.nulls[at]) = (value, false);
                }
                found.push(constraint.key(&entry, &mut Vec::new()));
            }
            pg_sys::index_endscan(probe);
            pg_sys::ExecDropSingleTupleTableSlot(slot);
        }
        found.into_iter().collect()
    }
}
