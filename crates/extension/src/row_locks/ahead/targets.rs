//! Works out which locks a row of a plan will need, once the node above has got it.

use interlock_link::Lock;
use interlock_writeset::Key;
use pgrx::pg_sys::{
    self, CmdType, ItemPointerData, LockWaitPolicy, Relation, RowMarkType, TupleTableSlot,
};

use crate::data::keys::Strength;
use crate::data::table::{Table, Tuple, Version, place_of};
use crate::pg::backend::{cells, pointers};
use crate::row_locks::local;
use crate::row_locks::rows::{self, Intent, OnDuplicate, Operation};

/// The node that locks or writes the rows.
#[derive(Clone, Copy)]
pub enum Consumer {
    Select(*mut pg_sys::LockRowsState),
    Write(*mut pg_sys::ModifyTableState),
}

/// The locks that a row needs and the transaction lacks, each with its table.
pub type Wanted = Vec<(Key, Lock)>;

impl Consumer {
    /// Whether every row that it is given leads to the operations that [`Self::wanted`] foresees.
    ///
    /// # Safety
    /// Its plan has been started.
    pub unsafe fn is_foreseeable(self) -> bool {
        // SAFETY: as the caller promises.
        unsafe {
            match self {
                // A row that is skipped in one table is not locked in the next.
                Self::Select(node) => !self.skips() || cells((*node).lr_arowMarks).len() == 1,
                Self::Write(node) => {
                    let plan = &*(*node).ps.plan.cast::<pg_sys::ModifyTable>();
                    plan.operation != CmdType::CMD_MERGE
                        && plan.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_NONE
                }
            }
        }
    }

    /// Whether it has `SKIP LOCKED`.
    ///
    /// # Safety
    /// Its plan has been started.
    pub unsafe fn skips(self) -> bool {
        let Self::Select(node) = self else { return false };
        // SAFETY: as the caller promises.
        unsafe {
            pointers::<pg_sys::ExecAuxRowMark>((*node).lr_arowMarks)
                .any(|it| (*(*it).rowmark).waitPolicy == LockWaitPolicy::LockWaitSkip)
        }
    }

    /// Returns nothing if that cannot be foreseen.
    ///
    /// # Safety
    /// `slot` has a row that its child has returned.
    pub unsafe fn wanted(self, slot: *mut TupleTableSlot) -> Option<Wanted> {
        let (mut row, mut wanted) = (Tuple::default(), Wanted::new());
        // SAFETY: as the caller promises.
        unsafe {
            row.load(slot);
            match self {
                Self::Select(node) => each_locked(&*node, &row, |mark, tid, strength| {
                    let operation = Operation::Lock(tid, Intent::Select, strength, mark.waitPolicy);
                    add(mark.relation, &*replicated(mark.relation)?, operation, &mut wanted)
                })?,
                Self::Write(node) => for_write(&*node, &row, &mut wanted)?,
            }
        }
        Some(wanted)
    }

    /// The transaction that keeps a row taken if it still awaits its verdict, though it may have no lock in the group.
    ///
    /// # Safety
    /// [`Self::wanted`] has foreseen the locks of the row in `slot`.
    pub unsafe fn ended_writer(self, slot: *mut TupleTableSlot) -> Option<pg_sys::TransactionId> {
        let Self::Select(node) = self else { return None };
        let (mut row, mut writer) = (Tuple::default(), None);
        // SAFETY: as the caller promises, so its table is replicated.
        unsafe {
            row.load(slot);
            each_locked(&*node, &row, |mark, tid, strength| {
                local::meets_writers(strength)
                    .then(|| writer = local::ended_writer(mark.relation, tid))
            });
        }
        writer
    }
}

/// # Safety
/// That column of the row is a `ctid`.
unsafe fn address(row: &Tuple, number: pg_sys::AttrNumber) -> Option<ItemPointerData> {
    // SAFETY: as the caller promises.
    row.get(number as usize - 1).map(|it| unsafe { *it.cast_mut_ptr() })
}

/// Whether a row is of this table. It has a column that says so, unless there is only one.
fn is_of(row: &Tuple, number: i32, table: pg_sys::Oid) -> bool {
    number == 0
        || row.get(number as usize - 1).is_some_and(|it| it.value() as u32 == table.to_u32())
}

/// Visits the versions that the node will lock for a row, until one visit returns nothing.
///
/// # Safety
/// `row` is from the node's child.
unsafe fn each_locked(
    node: &pg_sys::LockRowsState,
    row: &Tuple,
    mut visit: impl FnMut(&pg_sys::ExecRowMark, ItemPointerData, Strength) -> Option<()>,
) -> Option<()> {
    // SAFETY: the marks name the columns that identify a row.
    unsafe {
        for columns in pointers::<pg_sys::ExecAuxRowMark>(node.lr_arowMarks).map(|it| &*it) {
            let mark = &*columns.rowmark;
            let strength = match mark.markType {
                RowMarkType::ROW_MARK_EXCLUSIVE => Strength::Update,
                RowMarkType::ROW_MARK_NOKEYEXCLUSIVE => Strength::NoKeyUpdate,
                RowMarkType::ROW_MARK_SHARE => Strength::Share,
                _ => Strength::KeyShare,
            };
            if is_of(row, columns.toidAttNo.into(), mark.relid) {
                visit(mark, address(row, columns.ctidAttNo)?, strength)?;
            }
        }
    }
    Some(())
}

/// # Safety
/// `row` is from the node's child.
unsafe fn for_write(
    node: &pg_sys::ModifyTableState,
    row: &Tuple,
    wanted: &mut Wanted,
) -> Option<()> {
    // SAFETY: the node has so many open tables. The child's first columns are all of a new row's, or
    // those that an update sets, and the old version stays pinned while its values are used.
    unsafe {
        let mut targets = (0..node.mt_nrels as usize).map(|at| (at, &*node.resultRelInfo.add(at)));
        let (at, target) =
            targets.find(|it| is_of(row, node.mt_resultOidAttno, (*it.1.ri_RelationDesc).rd_id))?;
        let (relation, plan) =
            (target.ri_RelationDesc, &*node.ps.plan.cast::<pg_sys::ModifyTable>());
        let (table, layout) = (replicated(relation)?, (*relation).rd_att);
        let is_insert = node.operation == CmdType::CMD_INSERT;
        let old = if is_insert { None } else { Some(address(row, target.ri_RowIdAttNo)?) };
        if node.operation == CmdType::CMD_DELETE {
            return add(relation, &table, Operation::Delete(old?), wanted);
        }
        // The executor may have left some of the plan's tables out.
        let is_pruned = cells(plan.resultRelations).len() != node.mt_nrels as usize;
        if is_pruned || (*layout).constr.as_ref().is_some_and(|it| it.has_generated_stored) {
            return None;
        }
        let mut new = Tuple::default();
        let version = old.map(|tid| Version::read(relation, place_of(tid), &mut new));
        if is_insert {
            new.clear((*layout).natts as usize);
            (0..(*layout).natts as usize).for_each(|it| new.set(it, row.get(it)));
        } else {
            let set = cells(cells(plan.updateColnosLists)[at].ptr_value.cast());
            set.iter()
                .enumerate()
                .for_each(|(from, to)| new.set(to.int_value as usize - 1, row.get(from)));
        }
        let lacks_key = table
            .row_index()
            .is_some_and(|it| table.indexes[it].key_columns().any(|it| new.get(it).is_none()));
        let slot = pg_sys::MakeSingleTupleTableSlot(layout, &raw const pg_sys::TTSOpsVirtual);
        new.store(slot);
        let slots = [slot];
        let operation = old.map_or(Operation::Insert(&slots, OnDuplicate::GoesOn), |tid| {
            Operation::Update(tid, slot)
        });
        let added = (!lacks_key).then(|| add(relation, &table, operation, wanted)).flatten();
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        version.into_iter().for_each(Version::release);
        added
    }
}

/// # Safety
/// `relation` is open.
unsafe fn replicated(relation: Relation) -> Option<std::rc::Rc<Table>> {
    // SAFETY: as the caller promises.
    unsafe { crate::capture::rows::is_replicated(relation).then(|| Table::of(relation)) }
}

/// # Safety
/// As for [`rows::foresee`].
unsafe fn add(
    relation: Relation,
    table: &Table,
    operation: Operation,
    wanted: &mut Wanted,
) -> Option<()> {
    let mut locks = Vec::new();
    // SAFETY: as the caller promises.
    unsafe { rows::foresee(relation, table, operation, &mut locks) }
        .then(|| wanted.extend(locks.into_iter().map(|lock| (table.key, lock))))
}
