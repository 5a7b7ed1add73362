//! Works out which locks a row of a plan will need, once the node above has got it.

use std::rc::Rc;

use interlock_link::Lock;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, CmdType, ItemPointerData, Oid, Relation, RowMarkType, TupleTableSlot};
use rustc_hash::FxHashMap;

use super::plan::only_computes;
use crate::capture::rows::is_replicated;
use crate::data::blockers;
use crate::data::keys::Strength;
use crate::data::table::{Index, Table, Tuple, Version, place_of, written_trees};
use crate::locks::{spare, undecided};
use crate::pg::backend::{Scratch, cells, pointers, triggers};
use crate::pg::isolation;
use crate::row_locks::rows::{self, Intent, OnDuplicate, Operation};

/// The node that locks or writes the rows.
#[derive(Clone, Copy)]
pub enum Consumer {
    Select(*mut pg_sys::LockRowsState),
    Write(*mut pg_sys::ModifyTableState),
}

/// What one row needs.
pub struct Wanted {
    pub table: Key,
    /// That on the row comes first.
    pub locks: Vec<Lock>,
    /// How many more rows the statement would lock so, one by one.
    pub room: usize,
    /// The version that it locks or replaces.
    version: Option<(Relation, ItemPointerData, Strength)>,
    /// How many of the first locks show that an earlier row of the statement stands in its way.
    telltales: usize,
}

impl Wanted {
    /// Whether the consumer will not write it as foreseen, after rows that had the locks which `are_earlier`.
    pub fn is_passed_over(&self, are_earlier: impl Fn(Lock) -> bool) -> bool {
        self.locks.iter().copied().take(self.telltales).any(are_earlier)
    }

    /// Whether nobody on this member has written its row, or keeps it from being locked so strongly.
    ///
    /// # Safety
    /// Its query is still running.
    pub unsafe fn is_free_here(&self) -> bool {
        let Some((relation, tid, strength)) = self.version else { return true };
        // SAFETY: the query has the table open, and its snapshot sees that version.
        let version = unsafe { Version::pin(relation, place_of(tid)) };
        let is_free = blockers::holders(&version, strength == Strength::Update).is_empty()
            && !version.is_outdated();
        let writer = version.last_writer().filter(|_| !isolation::takes_write_locks());
        version.release();
        is_free && !writer.is_some_and(undecided::is_undecided)
    }
}

/// A consumer, and what is known of its tables.
pub struct Targets {
    consumer: Consumer,
    /// For each that it has met, whether its operations there can be foreseen.
    are_foreseeable: FxHashMap<Oid, bool>,
    row: Tuple,
    new: Tuple,
}

impl Targets {
    pub fn new(consumer: Consumer) -> Self {
        let (are_foreseeable, row, new) = Default::default();
        Self { consumer, are_foreseeable, row, new }
    }

    /// Returns nothing if that cannot be foreseen, or if the consumer may run a user's code for this row.
    ///
    /// # Safety
    /// `slot` has a row that the consumer's child has returned.
    pub unsafe fn wanted(&mut self, slot: *mut TupleTableSlot) -> Option<Wanted> {
        // SAFETY: as the caller promises.
        unsafe {
            self.row.load(slot);
            match self.consumer {
                Consumer::Select(node) => self.for_select(&*node),
                Consumer::Write(node) => self.for_write(&*node),
            }
        }
    }

    /// # Safety
    /// That column of the row is a `ctid`.
    unsafe fn address(&self, number: pg_sys::AttrNumber) -> Option<ItemPointerData> {
        // SAFETY: as the caller promises.
        self.row.get(number as usize - 1).map(|it| unsafe { *it.cast_mut_ptr() })
    }

    /// Whether the row is of this table. It has a column that says so, unless there is only one.
    fn is_of(&self, number: i32, table: Oid) -> bool {
        let has_it = |it: pg_sys::Datum| it.value() as u32 == table.to_u32();
        number == 0 || self.row.get(number as usize - 1).is_some_and(has_it)
    }

    /// # Safety
    /// The row is from the node's child.
    unsafe fn for_select(&mut self, node: &pg_sys::LockRowsState) -> Option<Wanted> {
        // SAFETY: the marks name the columns that identify a row.
        unsafe {
            let marks = pointers::<pg_sys::ExecAuxRowMark>(node.lr_arowMarks).map(|it| &*it);
            let mut marks = marks.filter(|it| self.is_of(it.toidAttNo.into(), (*it.rowmark).relid));
            // A request is for one table.
            let (Some(columns), None) = (marks.next(), marks.next()) else { return None };
            let (mark, tid) = (&*columns.rowmark, self.address(columns.ctidAttNo)?);
            let strength = match mark.markType {
                RowMarkType::ROW_MARK_EXCLUSIVE => Strength::Update,
                RowMarkType::ROW_MARK_NOKEYEXCLUSIVE => Strength::NoKeyUpdate,
                RowMarkType::ROW_MARK_SHARE => Strength::Share,
                _ => Strength::KeyShare,
            };
            let table = replicated(mark.relation).filter(|it| !it.runs_user_code())?;
            let operation = Operation::Lock(tid, Intent::Select, strength, mark.waitPolicy);
            foresee(mark.relation, &table, operation, false)
        }
    }

    /// # Safety
    /// The row is from the node's child.
    unsafe fn for_write(&mut self, node: &pg_sys::ModifyTableState) -> Option<Wanted> {
        // SAFETY: the node has so many open tables. The child's first columns are all of a new row's, or
        // those that an update sets, and the old version stays pinned while its values are used.
        unsafe {
            let plan = &*node.ps.plan.cast::<pg_sys::ModifyTable>();
            // The executor may have left some of the plan's tables out.
            if !node.mt_partition_tuple_routing.is_null()
                || cells(plan.resultRelations).len() != node.mt_nrels as usize
            {
                return None;
            }
            let target_at = |at: usize| &*node.resultRelInfo.add(at);
            let at = (0..node.mt_nrels as usize).find(|&at| {
                self.is_of(node.mt_resultOidAttno, (*target_at(at).ri_RelationDesc).rd_id)
            })?;
            let (target, relation) = (target_at(at), target_at(at).ri_RelationDesc);
            let table = replicated(relation)?;
            let known = self.are_foreseeable.entry(table.oid);
            if !*known.or_insert_with(|| is_foreseeable(target, &table, node.operation)) {
                return None;
            }
            let is_insert = node.operation == CmdType::CMD_INSERT;
            let old = if is_insert { None } else { Some(self.address(target.ri_RowIdAttNo)?) };
            if node.operation == CmdType::CMD_DELETE {
                return foresee(relation, &table, Operation::Delete(old?), false);
            }

            let (layout, Self { row, new, .. }) = ((*relation).rd_att, self);
            let version = old.map(|tid| Version::read(relation, place_of(tid), new));
            if is_insert {
                new.clear((*layout).natts as usize);
                (0..(*layout).natts as usize).for_each(|it| new.set(it, row.get(it)));
            } else {
                let set = cells(cells(plan.updateColnosLists)[at].ptr_value.cast()).iter();
                set.enumerate()
                    .for_each(|(from, to)| new.set(to.int_value as usize - 1, row.get(from)));
            }
            let lacks_key =
                |at: usize| table.indexes[at].key_columns().any(|it| new.get(it).is_none());
            let slot = pg_sys::MakeSingleTupleTableSlot(layout, &raw const pg_sys::TTSOpsVirtual);
            new.store(slot);
            let slots = [slot];
            let insert = Operation::Insert(&slots, OnDuplicate::GoesOn);
            let operation = old.map_or(insert, |tid| Operation::Update(tid, slot));
            let is_upsert = plan.onConflictAction != pg_sys::OnConflictAction::ONCONFLICT_NONE;
            let wanted = (!table.row_index().is_some_and(lacks_key))
                .then(|| foresee(relation, &table, operation, is_upsert));
            pg_sys::ExecDropSingleTupleTableSlot(slot);
            version.into_iter().for_each(Version::release);
            wanted.flatten()
        }
    }
}

/// # Safety
/// `relation` is open.
unsafe fn replicated(relation: Relation) -> Option<Rc<Table>> {
    // SAFETY: as the caller promises.
    unsafe { is_replicated(relation).then(|| Table::of(relation)) }
}

/// # Safety
/// As for [`rows::foresee`].
unsafe fn foresee(
    relation: Relation,
    table: &Table,
    operation: Operation,
    is_upsert: bool,
) -> Option<Wanted> {
    let room = Some(rows::room_for_batch(table, operation)).filter(|&it| it > 0)?;
    // SAFETY: as the caller promises.
    let (locks, strength) = unsafe { rows::foresee(relation, table, operation, is_upsert) }?;
    let telltales = match operation {
        Operation::Update(..) => usize::from(locks.first().is_some_and(spare::is_for_write)),
        _ if is_upsert => locks.len(),
        _ => 0,
    };
    let version = operation.row().zip(strength).map(|(tid, strength)| (relation, tid, strength));
    Some(Wanted { table: table.key, locks, room, version, telltales })
}

/// Whether a row's keys in this table follow from the child's values without any error, and no user's code runs
/// between two writes to it.
///
/// # Safety
/// `target` is in use, and `table` describes it.
unsafe fn is_foreseeable(
    target: &pg_sys::ResultRelInfo,
    table: &Table,
    command: CmdType::Type,
) -> bool {
    let is_early = |it: &pg_sys::Trigger| {
        let (kind, early) =
            (it.tgtype as u32, pg_sys::TRIGGER_TYPE_BEFORE | pg_sys::TRIGGER_TYPE_INSTEAD);
        let event = match command {
            CmdType::CMD_DELETE => pg_sys::TRIGGER_TYPE_DELETE,
            // An upsert may update.
            _ => pg_sys::TRIGGER_TYPE_INSERT | pg_sys::TRIGGER_TYPE_UPDATE,
        };
        // SAFETY: a trigger's condition is null or a serialized expression.
        kind & pg_sys::TRIGGER_TYPE_ROW != 0
            && kind & event != 0
            && (kind & early != 0 || !unsafe { is_pure(it.tgqual) })
    };
    let memory = Scratch::new();
    // SAFETY: as the caller promises, and a table has as many checks as it says.
    let is_foreseeable = memory.run(|| unsafe {
        let constraints = (*(*target.ri_RelationDesc).rd_att).constr.as_ref();
        let is_plain = |it: &pg_sys::TupleConstr| {
            !it.has_generated_stored
                && (0..it.num_check as usize).all(|at| is_pure((*it.check.add(at)).ccbin))
        };
        !table.runs_user_code()
            && (command == CmdType::CMD_DELETE || constraints.is_none_or(is_plain))
            && !triggers(target.ri_TrigDesc).iter().any(is_early)
            && table.indexes.iter().all(|it| has_plain_keys(it))
    });
    memory.free();
    is_foreseeable
}

/// # Safety
/// `tree` is null or a serialized expression.
unsafe fn is_pure(tree: *const std::ffi::c_char) -> bool {
    // SAFETY: as the caller promises.
    tree.is_null() || unsafe { only_computes(pg_sys::stringToNode(tree).cast()) }
}

/// Whether an index needs no lock but that of each value, and working that out cannot fail.
///
/// # Safety
/// Its table is open.
unsafe fn has_plain_keys(index: &Index) -> bool {
    // SAFETY: as the caller promises. A function that leaks nothing raises no error about its arguments.
    let cannot_fail = || unsafe {
        let open = pg_sys::index_open(index.oid, pg_sys::AccessShareLock as _);
        let [expressions, predicate] = written_trees(open);
        pg_sys::index_close(open, pg_sys::AccessShareLock as _);
        expressions.is_null() && !pg_sys::contain_leaked_vars(predicate)
    };
    index.constraint.is_none()
        || index.is_immediate && !index.has_shared_keys() && (!index.is_computed || cannot_fail())
}
