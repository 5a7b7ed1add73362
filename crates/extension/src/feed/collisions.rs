//! Notices an update that takes a unique value before another row has given it up.
//!
//! A write set holds each row's net effect, so two rows may swap their keys. A consumer applies one
//! change at a time, and would find a duplicate. Such an update is recorded as a delete and an insert.

use std::ptr::null_mut;

use interlock_changes::{Row, Rows, stream};
use pgrx::pg_sys::{self, Relation, ScanKeyData};

use crate::data::table::{Entry, Table, Tuple};
use crate::pg::compat;

#[derive(Default)]
pub struct Collisions {
    rivals: Rivals,
    is_updating: bool,
    is_found: bool,
}

/// The rows that may yet give a value up.
#[derive(Default)]
enum Rivals {
    #[default]
    None,
    /// Those in this stream. Any other belongs to an earlier commit that is still being applied.
    Among(Vec<u8>),
    /// A job's rows come in pieces. It begins only once all earlier commits are applied.
    Any,
}

impl Collisions {
    pub(super) fn before_rows(&mut self, rows: Rows, is_job: bool) {
        let from_first_update =
            stream::read(rows.rows).flatten().skip_while(|it| !matches!(it, Row::Update { .. }));
        let mut replacing = from_first_update.filter_map(|it| it.identity());
        self.rivals = match is_job {
            true => Rivals::Any,
            false => replacing.nth(1).map_or(Rivals::None, |_| Rivals::Among(rows.rows.to_vec())),
        };
    }

    pub(super) fn begin_update(&mut self) {
        self.is_updating = true;
    }

    /// Returns whether the update has collided.
    pub(super) fn end_update(&mut self) -> bool {
        self.is_updating = false;
        std::mem::take(&mut self.is_found)
    }

    /// Looks for a rival of an entry that an update is about to add. `equal` makes the keys that
    /// search a B-tree for equal values.
    ///
    /// # Safety
    /// The relation is `table`'s, the index is an open one of it, and `entry` was made for that.
    pub unsafe fn check(
        &mut self,
        (table, relation): (&Table, Relation),
        index: Relation,
        entry: &Entry,
        equal: unsafe fn(Relation, usize) -> Vec<ScanKeyData>,
    ) {
        // SAFETY: an open index has its row of `pg_index`.
        let about = unsafe { &*(*index).rd_index };
        let (count, excludes) = (about.indnkeyatts as usize, about.indisexclusion);
        let is_constraint = excludes || about.indisunique;
        let is_exempt = entry.nulls[..count].contains(&true) && !about.indnullsnotdistinct;
        if !self.is_updating || matches!(self.rivals, Rivals::None) || !is_constraint || is_exempt {
            return;
        }
        // SAFETY: as the caller promises, and the scan is begun with as many keys as it gets.
        unsafe {
            let mut keys =
                if excludes { exclusion_keys(index, count) } else { equal(index, count) };
            for (at, key) in keys.iter_mut().enumerate() {
                let null = pg_sys::SK_ISNULL | pg_sys::SK_SEARCHNULL;
                key.sk_argument = entry.datums[at];
                key.sk_flags = if entry.nulls[at] { null as _ } else { 0 };
            }
            let slot = pg_sys::table_slot_create(relation, null_mut());
            let scan =
                compat::begin_index_scan(relation, index, &raw mut pg_sys::SnapshotSelfData, count);
            pg_sys::index_rescan(scan, keys.as_mut_ptr(), count as _, null_mut(), 0);
            let (forward, mut row) =
                (pg_sys::ScanDirection::ForwardScanDirection, Tuple::default());
            while !self.is_found && pg_sys::index_getnext_slot(scan, forward, slot) {
                row.load(slot);
                self.is_found = self.rivals.include(table, &row);
            }
            pg_sys::index_endscan(scan);
            pg_sys::ExecDropSingleTupleTableSlot(slot);
        }
    }
}

impl Rivals {
    fn include(&self, table: &Table, row: &Tuple) -> bool {
        let Self::Among(rows) = self else { return matches!(self, Self::Any) };
        let mut identity = Vec::new();
        table.write_identity(row, &mut identity);
        stream::read::<Row>(rows).flatten().any(|it| it.identity() == Some(&identity))
    }
}

/// The keys, without their values, that search an index for what its exclusion constraint forbids.
///
/// # Safety
/// The index is open, and has such a constraint.
unsafe fn exclusion_keys(index: Relation, count: usize) -> Vec<ScanKeyData> {
    let (mut operators, mut functions, mut strategies) = (null_mut(), null_mut(), null_mut());
    // SAFETY: as the caller promises. Each of these arrays has an element for each key.
    unsafe {
        pg_sys::RelationGetExclusionInfo(index, &mut operators, &mut functions, &mut strategies);
        let key = |at: usize| {
            let (mut key, column) = (ScanKeyData::default(), at as i16 + 1);
            pg_sys::ScanKeyInit(
                &mut key,
                column,
                *strategies.add(at),
                *functions.add(at),
                pg_sys::Datum::null(),
            );
            ScanKeyData { sk_collation: *(*index).rd_indcollation.add(at), ..key }
        };
        (0..count).map(key).collect()
    }
}
