//! A digest of a range of a table's rows, for the comparison that members make in the background.
//!
//! Values are hashed in the form in which they travel, which is the same on every version of
//! PostgreSQL. No query is planned, so no function of the table's owner runs.

use std::ffi::CStr;
use std::ptr::null_mut;
use std::rc::Rc;
use std::time::Duration;

use interlock_changes::keys;
use interlock_link::{KeyBound, KeyRange, SliceDigest, SliceReply, SliceRequest};
use interlock_writeset::{Key, Position, codec};
use pgrx::pg_sys::{self, Datum, Oid, Relation, ScanDirection, ScanKeyData};
use pgrx::{IntoDatum, PgRelation};

use super::keys::BTREE_COMPARISON;
use super::table::{Table, TableIndex, Tuple, scan_keys};
use super::values::{Purpose, Type, fields};
use super::{last_change, position};
use crate::pg::backend::{Scratch, argument, now, text};
use crate::pg::lock_queue::{ahead_of_request, relation_tag};
use crate::pg::settings::require_applier;
use crate::pg::{catalog, compat};
use crate::sql_function;

sql_function!("interlock_digest_slice", digest_slice);
sql_function!("interlock_has_schema_changed", has_schema_changed);

/// How often a scan looks whether somebody waits for its lock on the table.
const YIELD_EVERY: Duration = Duration::from_millis(25);

/// A row's header and line pointer, which count towards its cost.
const ROW_OVERHEAD_BYTES: u64 = 28;

/// `interlock.digest_slice()` answers a [`SliceRequest`].
///
/// # Safety
/// PostgreSQL made the call, with a `bytea` that is not null.
unsafe fn digest_slice(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.digest_slice()");
    // SAFETY: the function is strict.
    let request = codec::decode(unsafe { argument(call) }).expect("the member encoded it");
    let reply = read(&request).map_or_else(|given_up| given_up, |it| SliceReply::Read(it.into()));
    codec::encode(&reply).into_datum().expect("bytes are never null")
}

/// `interlock.has_schema_changed()` says whether a schema change has followed the caller's snapshot.
fn has_schema_changed(_: pg_sys::FunctionCallInfo) -> Datum {
    (last_change::of_schema() > snapshot_position()).into()
}

fn snapshot_position() -> Position {
    // SAFETY: a statement is running, and its snapshot is an MVCC snapshot.
    unsafe { position::of_snapshot(pg_sys::GetActiveSnapshot()) }
}

fn read(request: &SliceRequest) -> Result<SliceDigest, SliceReply> {
    let (oid, seen) = (Oid::from(request.table), snapshot_position());
    // SAFETY: any OID may be locked.
    let is_locked =
        unsafe { pg_sys::ConditionalLockRelationOid(oid, pg_sys::AccessShareLock as _) };
    // To an older snapshot, a table that has been rewritten looks empty.
    if !is_locked || catalog::Class::of(oid).is_none() || last_change::of_lock(oid) > seen {
        return Err(SliceReply::Busy);
    }
    let relation = catalog::open(oid, pg_sys::NoLock);
    // SAFETY: the table is open and locked.
    let table = unsafe { Table::of(relation.as_ptr()) };
    let order = KeyOrder::of(&relation, &table);
    let key = order.as_ref().map_or_else(String::new, |order| order.description.clone());
    let range = match request.cut_at_bytes {
        _ if request.range.key == key => request.range.clone(),
        Some(_) => KeyRange { key, ..KeyRange::default() },
        None => return Err(SliceReply::Busy),
    };
    let mut scan = SliceScan::new(&relation, &table, request, range);
    match &order {
        Some(order) => scan.read_range(order)?,
        None => scan.read_all()?,
    }
    // Labels and names are printed from the newest catalog, which no lock holds still.
    let prints_names = table.columns.iter().flatten().any(|it| !it.travels_as_stored());
    if prints_names && last_change::of_schema() > seen {
        return Err(SliceReply::Busy);
    }
    Ok(std::mem::take(&mut scan.result))
}

/// A B-tree by which a table is cut into ranges. It holds every row, in the same order everywhere.
struct KeyOrder {
    index: PgRelation,
    columns: Vec<(usize, Rc<Type>)>,
    description: String,
}

impl KeyOrder {
    /// Takes the primary key, or else a unique index, or else any. Its columns must be `NOT NULL`
    /// and ascending, and of types that keep their meaning from one slice to the next.
    fn of(relation: &PgRelation, table: &Table) -> Option<Self> {
        // SAFETY: the table is open.
        let declared = unsafe { compat::attributes(relation.rd_att) };
        let describe = |it: &TableIndex| {
            let index = catalog::open(it.oid, pg_sys::AccessShareLock);
            let (mut columns, mut words) = (Vec::new(), Vec::new());
            for (at, column) in it.key_columns().enumerate() {
                let of_type = table.columns[column].clone()?;
                let is_plain = of_type.travels_as_stored() || of_type.container.is_none();
                // SAFETY: an open index has options for each of its keys.
                let is_ascending = unsafe { *index.rd_indoption.add(at) } == 0;
                if !is_plain || !is_ascending || !declared[column].attnotnull {
                    return None;
                }
                // SAFETY: it returns a C string.
                let type_name = unsafe { text(pg_sys::format_type_be(of_type.base)) };
                let name = pg_sys::name_data_to_str(&declared[column].attname);
                words.push(format!("{name} {type_name}"));
                columns.push((column, of_type));
            }
            let order = Self { index, columns, description: words.join(", ") };
            Some(((!it.is_primary, !it.is_unique, order.description.clone()), order))
        };
        let usable = table.indexes.iter().filter(|it| it.can_find).filter_map(describe);
        usable.min_by(|a, b| a.0.cmp(&b.0)).map(|(_, order)| order)
    }

    /// The key of a row of the table.
    fn bound(&self, row: &Tuple) -> KeyBound {
        let (mut values, mut texts) = (Vec::new(), Vec::new());
        for (column, of_type) in &self.columns {
            let (value, mut out) = (row.get(*column).expect("NOT NULL"), Vec::new());
            let (mut output, mut is_varlena) = (Oid::INVALID, false);
            // SAFETY: the value is of that type, and an output function returns a C string.
            unsafe {
                of_type.write(0, Some(value), Purpose::Compare, &mut out);
                pg_sys::getTypeOutputInfo(of_type.base, &mut output, &mut is_varlena);
                let printed = CStr::from_ptr(pg_sys::OidOutputFunctionCall(output, value));
                texts.push(printed.to_string_lossy());
            }
            values.push(out);
        }
        KeyBound { values, text: texts.join(", ") }
    }

    /// The values of a bound that was made for an order with this description.
    fn values(&self, bound: &KeyBound) -> Vec<Datum> {
        let read = |((_, of_type), field): (&(usize, Rc<Type>), &Vec<u8>)| {
            of_type.read(fields(field).next().and_then(|it| it.1).expect("NOT NULL"))
        };
        self.columns.iter().zip(&bound.values).map(read).collect()
    }

    /// Whether a row sorts after a key.
    fn is_after(&self, row: &Tuple, key: &[Datum]) -> bool {
        // SAFETY: the index is open, and both values are of the type of its column.
        let compare = |(at, (column, _)): (usize, &(usize, Rc<Type>))| unsafe {
            let function =
                pg_sys::index_getprocinfo(self.index.as_ptr(), at as i16 + 1, BTREE_COMPARISON);
            let (collation, value) = (*self.index.rd_indcollation.add(at), row.get(*column));
            pg_sys::FunctionCall2Coll(function, collation, value.expect("NOT NULL"), key[at])
                .value() as i32
        };
        self.columns.iter().enumerate().map(compare).find(|&order| order != 0) > Some(0)
    }

    /// The conditions of the scans that, one after the other, return all rows after a key. For the
    /// key (1, 2) they are `a = 1 AND b > 2`, and `a > 1`.
    fn scans_after(&self, key: &[Datum]) -> Vec<Vec<ScanKeyData>> {
        let index: Relation = self.index.as_ptr();
        // SAFETY: the index is an open B-tree, whose operator families have `>` for their types.
        let conditions = |last: usize| unsafe {
            let mut conditions = scan_keys(index, last + 1);
            let (family, of_type) =
                (*(*index).rd_opfamily.add(last), *(*index).rd_opcintype.add(last));
            let strategy = pg_sys::BTGreaterStrategyNumber;
            let greater = pg_sys::get_opfamily_member(family, of_type, of_type, strategy as _);
            conditions[last].sk_strategy = strategy as _;
            pg_sys::fmgr_info(pg_sys::get_opcode(greater), &mut conditions[last].sk_func);
            conditions.iter_mut().zip(key).for_each(|(it, &value)| it.sk_argument = value);
            conditions
        };
        (0..key.len()).rev().map(conditions).collect()
    }
}

/// One scan, and what it has added up so far.
struct SliceScan<'a> {
    relation: &'a PgRelation,
    table: &'a Table,
    request: &'a SliceRequest,
    result: SliceDigest,
    slot: *mut pg_sys::TupleTableSlot,
    memory: Scratch,
    row: Tuple,
    encoded: Vec<u8>,
    row_bytes: u64,
    pages_read_before: u64,
    last_look: Duration,
}

impl<'a> SliceScan<'a> {
    fn new(
        relation: &'a PgRelation,
        table: &'a Table,
        request: &'a SliceRequest,
        range: KeyRange,
    ) -> Self {
        Self {
            relation,
            table,
            request,
            result: SliceDigest { range, ..SliceDigest::default() },
            // SAFETY: the table is open.
            slot: unsafe { pg_sys::table_slot_create(relation.as_ptr(), null_mut()) },
            memory: Scratch::new(),
            row: Tuple::default(),
            encoded: Vec::new(),
            row_bytes: 0,
            pages_read_before: pages_read(),
            last_look: now(),
        }
    }

    /// Reads a table that cannot be cut.
    fn read_all(&mut self) -> Result<(), SliceReply> {
        let (relation, mut ended) = (self.relation.as_ptr(), Ok(()));
        // SAFETY: the table is open while it is scanned, and each row is used before the next.
        unsafe {
            let main = pg_sys::ForkNumber::MAIN_FORKNUM;
            let pages = u64::from(pg_sys::RelationGetNumberOfBlocksInFork(relation, main));
            if pages * u64::from(pg_sys::BLCKSZ) > self.request.bytes_max {
                return Err(SliceReply::TooLarge { rows: 0, bytes: 0 });
            }
            let snapshot = pg_sys::GetActiveSnapshot();
            let scan = pg_sys::table_beginscan_strat(relation, snapshot, 0, null_mut(), true, true);
            while ended.is_ok()
                && pg_sys::heap_getnextslot(scan, ScanDirection::ForwardScanDirection, self.slot)
            {
                self.row.load(self.slot);
                ended = self.add_row();
            }
            pg_sys::ExecClearTuple(self.slot);
            pg_sys::heap_endscan(scan);
        }
        ended
    }

    /// Reads the range in the order of the index. A cut comes after all rows that have its key.
    fn read_range(&mut self, order: &KeyOrder) -> Result<(), SliceReply> {
        let asked = self.result.range.clone();
        let mut until = asked.until.as_ref().map(|bound| order.values(bound));
        let mut cut: Option<KeyBound> = None;
        let after = asked.after.as_ref().map(|bound| order.values(bound));
        let scans = after.map_or_else(|| vec![Vec::new()], |key| order.scans_after(&key));
        // Takes a row, and says whether the scan goes on.
        let mut take = |this: &mut Self| {
            let is_after = |key: &Vec<Datum>| this.memory.run(|| order.is_after(&this.row, key));
            if until.as_ref().is_some_and(is_after) {
                if let Some(cut) = cut.take().filter(|it| Some(it) != asked.until.as_ref()) {
                    this.result.range.until = Some(cut.clone());
                    this.result.rest = Some(KeyRange { after: Some(cut), ..asked.clone() });
                }
                return Ok(false);
            }
            this.add_row()?;
            if cut.is_none() && this.request.cut_at_bytes.is_some_and(|it| this.result.bytes >= it)
            {
                until = Some(order.values(cut.insert(order.bound(&this.row))));
            }
            Ok(true)
        };
        let mut goes_on = Ok(true);
        for mut conditions in scans {
            // SAFETY: the table and the index are open, and the conditions outlive the scan.
            unsafe {
                let (table, index) = (self.relation.as_ptr(), order.index.as_ptr());
                let (snapshot, count) = (pg_sys::GetActiveSnapshot(), conditions.len());
                let scan = compat::begin_index_scan(table, index, snapshot, count);
                pg_sys::index_rescan(scan, conditions.as_mut_ptr(), count as _, null_mut(), 0);
                let forward = ScanDirection::ForwardScanDirection;
                while matches!(goes_on, Ok(true))
                    && pg_sys::index_getnext_slot(scan, forward, self.slot)
                {
                    self.row.load(self.slot);
                    goes_on = take(self);
                }
                pg_sys::ExecClearTuple(self.slot);
                pg_sys::index_endscan(scan);
            }
        }
        goes_on.map(drop)
    }

    /// Adds the present row to the digest, which is a sum so that the order of rows is irrelevant.
    fn add_row(&mut self) -> Result<(), SliceReply> {
        let Self { table, row, encoded, result, .. } = self;
        encoded.clear();
        self.memory.run(|| table.write(row, row.filled(), Purpose::Compare, encoded));
        result.rows += 1;
        result.digest = result.digest.wrapping_add(keys::within(Key::from_hash(0), encoded).bits());
        self.row_bytes += ROW_OVERHEAD_BYTES + encoded.len() as u64;
        let page_bytes = (pages_read() - self.pages_read_before) * u64::from(pg_sys::BLCKSZ);
        result.bytes = self.row_bytes.max(page_bytes);
        if result.bytes > self.request.bytes_max {
            return Err(SliceReply::TooLarge { rows: result.rows, bytes: result.bytes });
        }
        if now() > self.last_look + YIELD_EVERY {
            self.last_look = now();
            let tag = relation_tag(self.relation.oid());
            if !self.memory.run(|| ahead_of_request(&tag, pg_sys::AccessShareLock as _)).is_empty()
            {
                return Err(SliceReply::Busy);
            }
        }
        Ok(())
    }
}

impl Drop for SliceScan<'_> {
    fn drop(&mut self) {
        // After an error, the abort frees the slot.
        if !std::thread::panicking() {
            // SAFETY: no scan is open, and nothing uses the slot again.
            unsafe { pg_sys::ExecDropSingleTupleTableSlot(self.slot) };
        }
    }
}

/// How many pages this backend has read into shared buffers.
fn pages_read() -> u64 {
    // SAFETY: a plain global.
    unsafe { pg_sys::pgBufferUsage.shared_blks_read as u64 }
}
