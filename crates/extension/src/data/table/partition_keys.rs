//! Refuses a row whose partition a user's function has chosen by an OID.
//!
//! A row travels to the partition that its origin chose, and other members would look for it in
//! another. So the keys that call users' functions are computed once more, under [`oid_watch`].

use std::ptr::null_mut;

use pgrx::pg_sys::{self, Node, Oid, Relation, SysCacheIdentifier};

use super::index::calls_user_code;
use super::{Table, Tuple};
use crate::data::values::oid_watch;
use crate::pg::backend::{pointers, walk};
use crate::pg::error::refuse;
use crate::pg::{catalog, compat};

/// `pg_partitioned_table.partexprs`.
const EXPRESSIONS_COLUMN: i16 = 8;

/// Such keys of one open partition. Use it only within [`Table::as_writer`].
pub struct PartitionKeys {
    executor: *mut pg_sys::EState,
    slot: *mut pg_sys::TupleTableSlot,
    keys: Vec<*mut pg_sys::ExprState>,
}

impl PartitionKeys {
    /// `None` for a table that has none.
    ///
    /// # Safety
    /// `relation` is the table. It and the current memory context last until [`Self::close`].
    pub unsafe fn open(table: &Table, relation: Relation) -> Option<Self> {
        // SAFETY: as the caller promises.
        table.has_user_partition_key.then(|| unsafe {
            let executor = pg_sys::CreateExecutorState();
            let slot = pg_sys::MakeSingleTupleTableSlot(
                (*relation).rd_att,
                &raw const pg_sys::TTSOpsVirtual,
            );
            (*pg_sys::MakePerTupleExprContext(executor)).ecxt_scantuple = slot;
            let mut keys = Vec::new();
            for (ancestor, expressions) in with_user_code(relation) {
                let ancestor = catalog::open(ancestor, pg_sys::AccessShareLock);
                let own = compat::in_columns_of_partition(expressions, ancestor.as_ptr(), relation);
                let prepare = |key| watched(|| pg_sys::ExecPrepareExpr(key, executor));
                keys.extend(pointers(own).map(prepare));
            }
            Self { executor, slot, keys }
        })
    }

    /// Checks a new row of the partition.
    pub fn check(&self, row: &Tuple) {
        // SAFETY: the slot has the table's layout, and is the one that the keys read.
        unsafe {
            let context = (*self.executor).es_per_tuple_exprcontext;
            pg_sys::MemoryContextReset((*context).ecxt_per_tuple_memory);
            row.store(self.slot);
            for &key in &self.keys {
                watched(|| pg_sys::ExecEvalExprSwitchContext(key, context, &mut false));
            }
        }
    }

    pub fn close(self) {
        // SAFETY: `open` made both.
        unsafe {
            pg_sys::FreeExecutorState(self.executor);
            pg_sys::ExecDropSingleTupleTableSlot(self.slot);
        }
    }
}

fn watched<R>(compute: impl FnOnce() -> R) -> R {
    let (result, is_exposed) = oid_watch::watch(compute);
    if is_exposed {
        refuse(
            "cannot replicate a row whose partition key is computed by a function that exposes an OID",
            "OIDs differ between members. Partition by a list of labels, or by text.",
        );
    }
    result
}

/// The ancestors whose partition keys call a user's function, each with its expressions as they were
/// written. The relation cache has them only with functions inlined.
///
/// # Safety
/// `partition` is open and locked.
pub unsafe fn with_user_code(partition: Relation) -> Vec<(Oid, *mut pg_sys::List)> {
    let cache = SysCacheIdentifier::PARTRELID;
    // SAFETY: the row is pinned, and its column holds a serialized list of expressions.
    let read = |row| unsafe {
        let mut is_null = false;
        let tree = pg_sys::SysCacheGetAttr(cache as _, row, EXPRESSIONS_COLUMN, &mut is_null);
        match is_null {
            true => null_mut::<Node>(),
            false => pg_sys::stringToNode(pg_sys::text_to_cstring(tree.cast_mut_ptr())).cast(),
        }
    };
    // SAFETY: as the caller promises.
    let ancestors = compat::ancestors_of(unsafe { (*partition).rd_id });
    let keys = ancestors.filter_map(|it| Some((it, catalog::with_row(cache, it, read)?)));
    // SAFETY: each is null or a list of analyzed expressions.
    let keys = keys.filter(|&(_, tree)| unsafe { walk(calls_user_code, tree) });
    keys.map(|(ancestor, tree)| (ancestor, tree.cast())).collect()
}
