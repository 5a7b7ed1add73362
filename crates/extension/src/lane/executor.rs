//! Starts a query in a lane: the client's own, or one that checks a foreign key or carries out its action.

use std::ptr::{NonNull, null_mut};

use interlock_link::lane::Reason;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, CmdType, QueryDesc, Snapshot};

use super::attempt::stop;
use super::{admission, functions, heap, locks, log, scans};
use crate::capture::reads;
use crate::data::last_change;
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::{barriers, catalog, isolation};
use crate::session::privileged;

static SNAPSHOT: Local<Snapshot> = Local::new(null_mut());

/// Whether the running statement is [ahead of its barrier](interlock_link::lane::Run::is_ahead).
pub(super) static IS_AHEAD: Local<bool> = Local::new(false);

/// That of the running statement.
pub(super) fn snapshot() -> Snapshot {
    SNAPSHOT.get()
}

/// Runs a statement with this snapshot. If it stops, the rollback pops that.
///
/// # Safety
/// The snapshot is live.
pub(super) unsafe fn with_snapshot<E>(
    snapshot: Snapshot,
    run: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    SNAPSHOT.set(snapshot);
    scans::forget();
    functions::before_statement();
    // SAFETY: as the caller promises. Only one statement at a time uses it.
    unsafe {
        (*snapshot).curcid = pg_sys::GetCurrentCommandId(false);
        pg_sys::PushActiveSnapshot(snapshot);
        run().inspect(|()| pg_sys::PopActiveSnapshot())
    }
}

/// Admits a query, has `build` make its executor, and keeps that from touching indexes.
///
/// # Safety
/// The argument is that of `ExecutorStart`.
pub unsafe fn start(query: *mut QueryDesc, build: impl FnOnce()) {
    // SAFETY: a query that is starting has a plan, whose relations are locked.
    unsafe {
        let planned = &*(*query).plannedstmt;
        // Only a backend can check those, and a `local` read needs no check.
        let needs_check = privileged::has_unchecked()
            && (planned.commandType != CmdType::CMD_SELECT || !barriers::is_local());
        if needs_check || !admission::admits_plan(planned) {
            stop(Reason::NotAdmitted);
        }
        functions::before_query(planned);
        let relations = || admission::relations_of(planned);
        relations().for_each(|it| _ = log::note_use(it.relid, it.rellockmode as u32));
        if !planned.rowMarks.is_null()
            && planned.commandType == CmdType::CMD_SELECT
            && !pg_sys::InNoForceRLSOperation()
        {
            locks::SELECTS.set(true);
        }
        lend_snapshot(&mut *query);
        build();
        if IS_AHEAD.get() {
            // The transaction may count as having begun with such a query, and so needs a fresh snapshot.
            if locks::SELECTS.get() {
                stop(Reason::NeedsBarrier);
            }
            reads::watch(query);
        }
        for written in relations().filter(|it| scans::sees_writes(it.relid, (*query).snapshot)) {
            let relation = catalog::open(written.relid, pg_sys::NoLock);
            let table = Table::of(relation.as_ptr());
            let is_read = planned.commandType != CmdType::CMD_INSERT
                || written.rellockmode == pg_sys::AccessShareLock as i32;
            // A new snapshot would show the rival's row beside its own.
            if is_read && isolation::is_read_committed() {
                heap::check_not_overtaken(relation.as_ptr(), &table);
            }
            for index in &table.indexes {
                scans::intercept(catalog::open(index.oid, pg_sys::AccessShareLock).as_ptr());
            }
        }
        if planned.commandType != CmdType::CMD_SELECT {
            confine(&mut *(*(*query).planstate.cast::<pg_sys::ModifyTableState>()).resultRelInfo);
        }
    }
}

/// Stops the statement of an optimistic transaction that has already lost, as an applier would have in a backend.
pub(super) fn check_has_not_lost(start: Position) {
    let mut written: Vec<_> = log::with(|log| {
        log.earlier_entries()
            .iter()
            .filter(|it| it.write().is_some())
            .map(|it| it.relation)
            .collect()
    });
    written.sort_unstable_by_key(|it| it.to_u32());
    written.dedup();
    for oid in written.into_iter().filter(|&it| last_change::of_rows(it) > start) {
        let relation = catalog::open(oid, pg_sys::NoLock);
        // SAFETY: it is open, and the lane holds it for the transaction.
        unsafe { heap::check_not_overtaken(relation.as_ptr(), &Table::of(relation.as_ptr())) };
    }
}

/// Whether the statement that has run leaves a trigger for the commit, as a deferred foreign key does.
pub(super) fn has_deferred_any() -> bool {
    log::with(|log| {
        let mut written = log.new_entries().iter().filter(|it| it.write().is_some());
        // SAFETY: it only reads the transaction's queue of events.
        written.any(|it| unsafe { pg_sys::AfterTriggerPendingOnRel(it.relation) })
    })
}

/// Gives a nested query its statement's snapshot, in place of that of the lane's own transaction. One
/// that looks for the newest rows keeps its own.
unsafe fn lend_snapshot(query: &mut QueryDesc) {
    if query.snapshot != snapshot() && query.crosscheck_snapshot.is_null() {
        // SAFETY: the executor makes a whole copy of a snapshot that is not marked as one.
        unsafe {
            let (curcid, copy) =
                ((*query.snapshot).curcid, pg_sys::palloc(size_of::<pg_sys::SnapshotData>()));
            let copy: Snapshot = copy.cast();
            copy.write(pg_sys::SnapshotData { curcid, copied: false, ..*snapshot() });
            pg_sys::UnregisterSnapshot(std::mem::replace(
                &mut query.snapshot,
                pg_sys::RegisterSnapshot(copy),
            ));
        }
    }
}

/// Has the executor take a written table for one without indexes, and capture nothing.
unsafe fn confine(target: &mut pg_sys::ResultRelInfo) {
    (target.ri_IndexRelationDescs, target.ri_NumIndices) = (NonNull::dangling().as_ptr(), 0);
    // SAFETY: an executor has its own copy of the triggers.
    let Some(described) = (unsafe { target.ri_TrigDesc.as_mut() }) else { return };
    // SAFETY: there are that many.
    let triggers =
        unsafe { std::slice::from_raw_parts_mut(described.triggers, described.numtriggers as _) };
    for trigger in &mut *triggers {
        if trigger.tgisinternal && trigger.tgconstraint == pg_sys::Oid::INVALID {
            trigger.tgenabled = pg_sys::TRIGGER_DISABLED as _;
        }
    }
    if triggers.iter().all(|it| it.tgenabled as u8 == pg_sys::TRIGGER_DISABLED) {
        target.ri_TrigDesc = null_mut();
    }
}
