//! Turns the row that a statement would write into changes and claims, without touching the heap.

use interlock_link::lane::Reason;
use pgrx::pg_sys::{self, CmdType, Relation};

use super::statement::{Output, next_row};
use super::{require, wire};
use crate::data::table::{Coverage, Index, Table, Tuple, Version, place_of};
use crate::pg::backend::{cells, pointers, triggers};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;

/// A row of this size fits a page and any B-tree as it is.
const ROW_BYTES_MAX: usize = 2000;

/// Runs the plan under a write, and returns how many rows that changes: one at most. `formats` are for `RETURNING`.
///
/// # Safety
/// The write is the root of a simple query that has started.
pub unsafe fn buffer(
    write: &pg_sys::ModifyTableState,
    formats: &[bool],
    output: &mut Output,
) -> Result<u64, Reason> {
    // SAFETY: the plan yields the new values, and for an old row its place.
    unsafe {
        let target = &*write.resultRelInfo;
        let (relation, layout) = (target.ri_RelationDesc, (*target.ri_RelationDesc).rd_att);
        let table = Table::of(relation);
        require(has_only_keys(relation, &table), Reason::NotAdmitted)?;
        let Some(row) = next_row(write.ps.lefttree) else { return Ok(0) };
        let (old, new) = output.encoder.versions();
        let mut version = None;
        if write.operation == CmdType::CMD_INSERT {
            new.load(row);
            let mut unique = table.indexes.iter().filter(|it| it.is_unique);
            // A search of the newest versions alone can miss a row that an applier is replacing.
            let views = [pg_sys::GetActiveSnapshot(), &raw mut pg_sys::SnapshotSelfData];
            let is_duplicate = |index| views.iter().any(|&it| is_taken(relation, index, new, it));
            require(!unique.any(is_duplicate), Reason::Error)?;
        } else {
            let mut values = Tuple::default();
            values.load(row);
            let tid = values.get(target.ri_RowIdAttNo as usize - 1).ok_or(Reason::Error)?;
            let found = version.insert(Version::read(relation, place_of(*tid.cast_mut_ptr()), old));
            let is_rival =
                |xid| pg_sys::TransactionIdIsInProgress(xid) || pg_sys::TransactionIdDidCommit(xid);
            require(
                found.last_holder().and(found.last_writer()).is_none_or(|it| !is_rival(it)),
                Reason::Rival,
            )?;
            new.clear(table.columns.len());
            old.filled().for_each(|at| new.set(at, old.get(at)));
            let lists = pointers((*write.ps.plan.cast::<pg_sys::ModifyTable>()).updateColnosLists);
            for (at, number) in lists.flat_map(|it| cells(it)).enumerate() {
                let column = number.int_value as usize - 1;
                require(!table.referable.contains(&column), Reason::NotAdmitted)?;
                new.set(column, values.get(at));
            }
        }
        let has_new = write.operation != CmdType::CMD_DELETE;
        let slot = pg_sys::MakeSingleTupleTableSlot(layout, &raw const pg_sys::TTSOpsVirtual);
        new.store(slot);
        if has_new && !(*layout).constr.is_null() {
            pg_sys::ExecConstraints(write.resultRelInfo, slot, write.ps.state);
        }
        if let Some(returning) = target.ri_projectReturning.as_mut() {
            wire::put_row(&mut output.messages, project(returning, slot, row), formats);
        }
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        require(new.bytes(layout) <= ROW_BYTES_MAX, Reason::Slow)?;
        let place = version.as_ref().map(|it| place_of(it.tid));
        let claims =
            output.encoder.encode_unwritten(relation, &table, place, has_new, &mut output.changes);
        // A value that was copied from another row may have been compressed.
        require(output.changes.len() <= 2 * ROW_BYTES_MAX, Reason::Slow)?;
        version.into_iter().for_each(Version::release);
        output.claims.push((table.name.clone(), claims));
        output.written.push(table.oid.to_u32().to_le_bytes());
        require(next_row(write.ps.lefttree).is_none(), Reason::Slow).map(|()| 1)
    }
}

/// Computes `RETURNING` from the written row and the plan's row, which has the columns of joined tables.
unsafe fn project(
    returning: &mut pg_sys::ProjectionInfo,
    written: *mut pg_sys::TupleTableSlot,
    planned: *mut pg_sys::TupleTableSlot,
) -> *mut pg_sys::TupleTableSlot {
    let (context, state) = (returning.pi_exprContext, &raw mut returning.pi_state);
    // SAFETY: the caller passes full slots. The expression fills its own virtual slot.
    unsafe {
        ((*context).ecxt_scantuple, (*context).ecxt_outertuple) = (written, planned);
        let result = pg_sys::ExecClearTuple((*state).resultslot);
        let evaluate = (*state).evalfunc.expect("the executor has compiled it");
        pg_guard_ffi_boundary(|| evaluate(state, context, &mut false));
        pg_sys::ExecStoreVirtualTuple(result)
    }
}

/// Whether a write must obey nothing but checks and plain unique keys, and fires only our trigger.
unsafe fn has_only_keys(relation: Relation, table: &Table) -> bool {
    let is_plain = |it: &Index| {
        let is_exact_key = || it.is_unique && it.is_immediate && it.has_exact_keys();
        it.can_find
            && it.is_valid
            && !it.is_computed
            && it.coverage == Coverage::Complete
            && (it.constraint.is_none() || is_exact_key())
    };
    // SAFETY: the caller passes an open table.
    let (triggers, rules) =
        unsafe { (triggers((*relation).trigdesc), (*(*relation).rd_att).constr.as_ref()) };
    triggers.len() == 1
        && rules.is_none_or(|it| !it.has_generated_stored)
        && table.identity.is_some()
        && table.indexes.iter().all(is_plain)
}

/// Whether a committed row may have the new row's key. A key with a null counts as taken.
unsafe fn is_taken(relation: Relation, index: &Index, new: &Tuple, view: pg_sys::Snapshot) -> bool {
    let values: Option<Vec<_>> = index.key_columns().map(|it| new.get(it)).collect();
    let Some(values) = values else { return true };
    // SAFETY: the caller passes an open table, one of its B-trees and a row that fits it.
    unsafe {
        let opened = pg_sys::index_open(index.oid, pg_sys::AccessShareLock as _);
        let mut keys = crate::apply::scan_keys(opened, values.len());
        keys.iter_mut().zip(values).for_each(|(key, value)| key.sk_argument = value);
        let count = keys.len() as _;
        let slot = pg_sys::table_slot_create(relation, std::ptr::null_mut());
        let scan = pg_sys::index_beginscan(relation, opened, view, count, 0);
        pg_sys::index_rescan(scan, keys.as_mut_ptr(), count, std::ptr::null_mut(), 0);
        let exists =
            pg_sys::index_getnext_slot(scan, pg_sys::ScanDirection::ForwardScanDirection, slot);
        pg_sys::index_endscan(scan);
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        pg_sys::index_close(opened, pg_sys::NoLock as _);
        exists
    }
}
