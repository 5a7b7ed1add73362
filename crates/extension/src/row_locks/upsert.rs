//! Lets `ON CONFLICT` find a row that has come only with the locks of its insert.
//!
//! PostgreSQL looks in the arbiter indexes, inserts, and starts over if one of those objects after
//! all. But any other unique index raises an error then, and we wait for locks between those two steps.
//! So we look again. If the insert is sure to be taken back, it is kept out of the other indexes.

use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, EState, IndexInfo, NodeTag, Relation, ResultRelInfo, TupleTableSlot};

use crate::pg::backend::pointers;
use crate::pg::error::fail;
use crate::pg::{compat, isolation, running};

/// Whether the running query takes locks, and has an `INSERT ... ON CONFLICT DO NOTHING`.
pub fn is_skipping_conflicts() -> bool {
    // SAFETY: the query is running, and a plan's tag says what it is.
    unsafe {
        let Some(query) = running::query().as_ref() else { return false };
        let skips = |plan: *mut pg_sys::Plan| {
            plan.as_ref().is_some_and(|it| it.type_ == NodeTag::T_ModifyTable)
                && (*plan.cast::<pg_sys::ModifyTable>()).onConflictAction
                    == pg_sys::OnConflictAction::ONCONFLICT_NOTHING
        };
        let planned = &*query.plannedstmt;
        isolation::takes_write_locks()
            && pointers(planned.subplans).chain([planned.planTree]).any(skips)
    }
}

/// The running query's targets in `relation` that name arbiters, each with its executor. A `WITH` may
/// have several, and it does no harm to treat those that are not inserting alike.
///
/// # Safety
/// A row is being inserted into `relation` speculatively.
unsafe fn targets(relation: Relation) -> impl Iterator<Item = (*mut EState, *mut ResultRelInfo)> {
    // SAFETY: the query is running, and these are lists of its targets.
    unsafe {
        running::query().as_ref().into_iter().flat_map(move |query| {
            let state = &*query.estate;
            let lists = [state.es_opened_result_relations, state.es_tuple_routing_result_relations];
            let is_in_relation = move |it: &*mut ResultRelInfo| {
                (**it).ri_RelationDesc == relation && !(**it).ri_onConflictArbiterIndexes.is_null()
            };
            let all = lists.into_iter().flat_map(|list| pointers(list));
            all.filter(is_in_relation).map(|it| (query.estate, it))
        })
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
/// As for [`targets`], and `row` is that row.
pub unsafe fn look_again(relation: Relation, row: *mut TupleTableSlot) {
    // SAFETY: as the caller promises, and the executor has just made the same call.
    unsafe {
        for (executor, target) in targets(relation).filter(|it| others(it.1).next().is_some()) {
            if compat::conflicts_in_arbiters(executor, target, row) {
                others(target).for_each(|index| (*index).ii_ReadyForInserts = false);
            }
        }
    }
}

/// Undoes [`look_again`]. If the row that it found has gone meanwhile, the insert lacks its checks.
///
/// # Safety
/// As for [`targets`].
pub unsafe fn end(relation: Relation, has_succeeded: bool) {
    // SAFETY: as the caller promises.
    unsafe {
        for index in targets(relation).flat_map(|it| others(it.1)) {
            if !std::mem::replace(&mut (*index).ii_ReadyForInserts, true) && has_succeeded {
                let message = "could not serialize access due to concurrent delete";
                fail(ERRCODE_T_R_SERIALIZATION_FAILURE, message);
            }
        }
    }
}
