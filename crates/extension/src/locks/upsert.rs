//! Lets `ON CONFLICT` find a row that has come only with the locks of its insert.
//!
//! PostgreSQL looks in the arbiter indexes, inserts, and starts over if one of those objects after
//! all. But any other unique index raises an error then, and we wait for locks between those two steps.
//! So we look again. If the insert is sure to be taken back, it is kept out of the other indexes.

use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, EState, IndexInfo, Relation, ResultRelInfo};

use super::read_ahead::{self, SlotPtr};
use crate::pg::backend::pointers;
use crate::pg::compat;
use crate::pg::error::fail;

/// The running query's executor, and its target that `row` is going into, if that names arbiters.
///
/// # Safety
/// `row` is being inserted into `relation` speculatively.
unsafe fn target(relation: Relation, row: SlotPtr) -> Option<(*mut EState, *mut ResultRelInfo)> {
    // SAFETY: the query is running. The check of an index leaves its row in that context.
    unsafe {
        let executor = read_ahead::running_query().as_ref()?.estate;
        let state = &*executor;
        state.es_per_tuple_exprcontext.as_ref().filter(|it| it.ecxt_scantuple == row)?;
        let lists = [state.es_opened_result_relations, state.es_tuple_routing_result_relations];
        let mut targets = lists.into_iter().flat_map(|list| pointers::<ResultRelInfo>(list));
        let is_it = |it: &ResultRelInfo| {
            it.ri_RelationDesc == relation && !it.ri_onConflictArbiterIndexes.is_null()
        };
        targets.find(|&it| is_it(&*it)).map(|it| (executor, it))
    }
}

/// The executor's records of the valid indexes that enforce a constraint, and are no arbiters.
///
/// # Safety
/// `target` is in use.
unsafe fn others(target: *mut ResultRelInfo) -> impl Iterator<Item = *mut IndexInfo> {
    // SAFETY: as the caller promises, so it has that many indexes open.
    (0..unsafe { (*target).ri_NumIndices } as usize).filter_map(move |at| unsafe {
        let index = &**(*target).ri_IndexRelationDescs.add(at);
        let about = &*index.rd_index;
        let is_other = about.indisvalid
            && about.indisready
            && (about.indisunique || about.indisexclusion)
            && !pg_sys::list_member_oid((*target).ri_onConflictArbiterIndexes, index.rd_id);
        is_other.then(|| *(*target).ri_IndexRelationInfo.add(at))
    })
}

/// Checks the arbiter indexes again, once the insert has its locks. On a conflict it keeps the row
/// out of the other unique indexes until [`end`]. An error ends the executor, and so what is
/// changed here.
///
/// # Safety
/// As for [`target`].
pub unsafe fn look_again(relation: Relation, row: SlotPtr) {
    // SAFETY: as the caller promises, and the executor has just made the same call.
    unsafe {
        let Some((executor, target)) = target(relation, row) else { return };
        if others(target).next().is_some() && compat::conflicts_in_arbiters(executor, target, row) {
            others(target).for_each(|index| (*index).ii_ReadyForInserts = false);
        }
    }
}

/// Undoes [`look_again`]. If the row that it found has gone meanwhile, the insert lacks its checks.
///
/// # Safety
/// As for [`target`].
pub unsafe fn end(relation: Relation, row: SlotPtr, has_succeeded: bool) {
    // SAFETY: as the caller promises.
    unsafe {
        for index in target(relation, row).into_iter().flat_map(|it| others(it.1)) {
            if !std::mem::replace(&mut (*index).ii_ReadyForInserts, true) && has_succeeded {
                let message = "could not serialize access due to concurrent delete";
                fail(ERRCODE_T_R_SERIALIZATION_FAILURE, message);
            }
        }
    }
}
