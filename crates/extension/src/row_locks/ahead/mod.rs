//! Asks in one request for the rows that a query is sure to lock or write next, and for the first free rows
//! of a `SKIP LOCKED`. `locks/README.md` says why no query can tell.

mod plan;
mod reader;
mod targets;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use interlock_writeset::Key;
use pgrx::pg_sys::{self, NodeTag, PlanState, QueryDesc, SubTransactionId, TupleTableSlot};
use rustc_hash::FxHashSet;

use self::plan::{Demand, Lockers};
use self::reader::Reader;
use self::targets::Consumer;
use crate::capture::{convoy, transaction};
use crate::locks::{owed, running, spare, unlocked};
use crate::pg::backend::{Local, cells};
use crate::pg::compat::Fetch;
use crate::pg::{isolation, rethrow};

/// The readers of a running query. One is taken out while it fetches.
struct Readers {
    query: *mut QueryDesc,
    subtransaction: SubTransactionId,
    select: Option<Reader>,
    write: Option<Reader>,
}

/// Innermost last.
static QUERIES: Local<Vec<Readers>> = Local::new(Vec::new());

/// Runs `query` by calling `execute`. `is_synchronized` says whether the client's message has passed a barrier.
///
/// # Safety
/// These are the arguments of `ExecutorRun`, and the caller owns nothing.
pub unsafe fn around(
    query: *mut QueryDesc,
    fetch: Fetch,
    is_synchronized: fn() -> bool,
    execute: impl FnOnce(),
) {
    // SAFETY: as the caller promises. An error may jump over this frame, which owns nothing either.
    unsafe {
        let plan = &*(*query).plannedstmt;
        let may_lock = plan.commandType != pg_sys::CmdType::CMD_SELECT || !plan.rowMarks.is_null();
        let is_attached = may_lock && rethrow::hook(|| attach(&mut *query, fetch, is_synchronized));
        execute();
        if is_attached {
            rethrow::hook(|| {
                spare::give_back();
                let readers =
                    QUERIES.with(Vec::pop).into_iter().flat_map(|it| [it.select, it.write]);
                readers.flatten().for_each(|it| it.detach());
            });
        }
    }
}

/// # Safety
/// As for [`around`].
unsafe fn attach(query: &mut QueryDesc, fetch: Fetch, is_synchronized: fn() -> bool) -> bool {
    spare::give_back();
    let locks_writes = isolation::is_locking() && !unlocked::is_skipping();
    // SAFETY: the query has been started. The global is set for the queries behind a foreign key.
    unsafe {
        let plan = &*query.plannedstmt;
        let is_only_run = !query.already_executed
            && fetch.is_last()
            && fetch.direction == pg_sys::ScanDirection::ForwardScanDirection;
        if !locks_writes && plan.rowMarks.is_null()
            || plan.subplans.is_null() && has_one_row(query.planstate)
            || !is_only_run
            || !transaction::is_capturing()
            || convoy::is_running()
            || owed::has_debts()
            || pg_sys::InNoForceRLSOperation()
        {
            return false;
        }
        let demand = if fetch.count == 0 { Demand::All } else { Demand::One };
        let Lockers { mut select, mut write, are_alone, .. } = Lockers::of(query.planstate, demand);
        if !are_alone || plan.hasModifyingCTE {
            // A search for the next free row is still over before anything else runs, unless it runs a subquery.
            let is_search = |node| {
                Consumer::Select(node).skips() && !plan::uses_subquery(plan, (*node).ps.lefttree)
            };
            // A `WITH` that writes may ask for more rows after this run, when the reader has gone.
            let may_resume = |demand| plan.hasModifyingCTE && demand == Demand::One;
            (select, write) = (
                select
                    .filter(|it| is_search(it.0) && !may_resume(it.1))
                    .map(|it| (it.0, Demand::One)),
                None,
            );
        }
        let select = select.map(|(node, demand)| (Consumer::Select(node), demand));
        let write = write.map(|node| (Consumer::Write(node), demand));
        let write = write.filter(|it| locks_writes && it.0.is_foreseeable());
        if select.map_or(write.is_none(), |it| !it.0.is_foreseeable()) {
            return false;
        }
        let attach =
            |(consumer, demand)| Reader::attach(consumer, demand, is_synchronized(), Some(next));
        let (select, write) = (select.map(attach), write.map(attach));
        let subtransaction = pg_sys::GetCurrentSubTransactionId();
        QUERIES.with(|all| all.push(Readers { query, subtransaction, select, write }));
    }
    true
}

/// Whether a plan plainly has one row at most, as those of a sale have. They are spared all further work.
///
/// # Safety
/// `node` is part of a started plan.
unsafe fn has_one_row(node: *mut PlanState) -> bool {
    use NodeTag::*;
    // SAFETY: a node's tag says what it is, and a scan has so many keys.
    unsafe {
        match (*node).type_ {
            T_ResultState => (*node).lefttree.is_null(),
            T_ModifyTableState | T_LockRowsState | T_LimitState => has_one_row((*node).lefttree),
            T_IndexScanState => {
                let scan = &*node.cast::<pg_sys::IndexScanState>();
                let index = &*(*scan.iss_RelationDesc).rd_index;
                let conditions = cells((*(*node).plan.cast::<pg_sys::IndexScan>()).indexqual);
                let is_equality = |at: usize| {
                    (*conditions[at].ptr_value.cast::<pg_sys::Node>()).type_ == T_OpExpr
                        && u32::from((*scan.iss_ScanKeys.add(at)).sk_strategy)
                            == pg_sys::BTEqualStrategyNumber
                };
                index.indisunique
                    && conditions.len() == index.indnkeyatts as usize
                    && (0..conditions.len()).all(is_equality)
            }
            _ => false,
        }
    }
}

fn with_readers<R>(use_them: impl FnOnce(&mut Readers) -> R) -> Option<R> {
    QUERIES.with(|all| all.last_mut().filter(|it| it.query == running::query()).map(use_them))
}

/// Is called in place of a reader's child.
unsafe extern "C-unwind" fn next(child: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: only the running query's consumer calls its child, and owns nothing.
    unsafe {
        rethrow::hook(|| {
            // A write's input may lock rows, which must not get ahead of the writes before them.
            let take = |it: &mut Readers| match it.select.take_if(|it| it.child == child) {
                Some(reader) => Some((reader, true, true)),
                None => Some((
                    it.write.take()?,
                    false,
                    it.select.as_ref().is_none_or(|it| it.is_finished()),
                )),
            };
            let (mut reader, is_select, may_read_ahead) =
                with_readers(take).flatten().expect("the child has a reader");
            let row = reader.next(may_read_ahead && !owed::has_debts());
            with_readers(|it| {
                if is_select { &mut it.select } else { &mut it.write }.replace(reader)
            });
            row
        })
    }
}

/// Appends to a request the locks of the running query's next rows, and their tables.
pub(super) fn add_next(tables: &mut Vec<Key>, locks: &mut Vec<Lock>) {
    with_readers(|it| {
        let mut asked = FxHashSet::from_iter(locks.iter().copied());
        let next = it.select.iter().chain(&it.write).flat_map(Reader::next_locks);
        let next = next.filter(|it| asked.insert(it.1) && !crate::locks::held::covers(it.1));
        for (table, lock) in next.take(LOCKS_PER_REQUEST_MAX - locks.len()) {
            locks.push(lock);
            if !tables.contains(&table) {
                tables.push(table);
            }
        }
    });
}

/// The locks that the running writes were sure to ask for next.
pub(super) fn foreseen() -> Vec<Lock> {
    QUERIES.with(|all| {
        let readers = all.iter().flat_map(|it| &it.write);
        readers.flat_map(Reader::next_locks).map(|it| it.1).collect()
    })
}

/// Forgets the queries that have failed with this subtransaction, or with the transaction if it is 0.
pub(super) fn roll_back_to(subtransaction: SubTransactionId) {
    spare::give_back();
    QUERIES.with(|all| all.retain(|it| it.subtransaction < subtransaction));
}
