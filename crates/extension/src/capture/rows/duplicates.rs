//! Keeps the check of a unique or exclusion constraint right beside an applier, which waits for nobody.
//!
//! The check can miss both versions of a row that an applier is replacing. The insert's claim makes up for
//! that, but a rollback takes the claim back and leaves the answer. So such a check starts again. That of a
//! [value which the row has kept](kept_values) must instead agree with the snapshot, or it raises `40001`.
//! So must every check of a SERIALIZABLE transaction.

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::panic::{ErrorReport, pgrx_extern_c_guard};
use pgrx::pg_sys::{self, IndexFetchTableData, ItemPointer, Relation, Snapshot, TupleTableSlot};

use super::kept_values;
use crate::capture::transaction;
use crate::pg::backend::{Local, text};
use crate::pg::compat;
use crate::pg::constant;
use crate::pg::error::raise;
use crate::pg::isolation;
use crate::pg::lifetime::PerClient;

type Fetch = unsafe extern "C-unwind" fn(
    *mut IndexFetchTableData,
    ItemPointer,
    Snapshot,
    *mut TupleTableSlot,
    *mut bool,
    *mut bool,
) -> bool;

/// The heap's own function.
static HEAP_FETCH: Local<Option<Fetch>> = Local::new(None);

/// Wraps the heap's `index_fetch_tuple`, as [`super::locks::install`] does `tuple_lock`.
pub fn install() {
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    let replaced = unsafe {
        let method = &raw const (*pg_sys::GetHeapamTableAmRoutine()).index_fetch_tuple;
        constant::replace(method, Some(fetch))
    };
    match replaced {
        Ok(original) => HEAP_FETCH.set(original),
        Err(error) => pgrx::error!("could not intercept unique checks: {error}"),
    }
}

/// Follows an index entry as the heap does. Only a constraint's check uses a dirty snapshot, and it
/// follows only entries that clash, so the extra fetch is rare.
///
/// # Safety
/// As for `table_index_fetch_tuple`.
unsafe extern "C-unwind" fn fetch(
    scan: *mut IndexFetchTableData,
    tid: ItemPointer,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
    is_continued: *mut bool,
    is_dead: *mut bool,
) -> bool {
    let original = HEAP_FETCH.get().expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and this frame owns nothing. The copy of the
    // snapshot shares its arrays, and is only asked what it sees.
    unsafe {
        let is_check = (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_DIRTY;
        if !is_check || *is_continued || !pgrx_extern_c_guard(|| is_watched((*scan).rel)) {
            return original(scan, tid, snapshot, slot, is_continued, is_dead);
        }
        if !isolation::is_serializable() && !pgrx_extern_c_guard(kept_values::is_being_checked) {
            let mut entry = *tid;
            if original(scan, tid, snapshot, slot, is_continued, is_dead) {
                return true;
            }
            let mut earlier = pgrx_extern_c_guard(Restart::snapshot);
            if !original(scan, &mut entry, &mut earlier, slot, &mut false, std::ptr::null_mut()) {
                return false;
            }
            // The check waits for this transaction, which has ended, and starts again.
            (*snapshot).xmin = pg_sys::InvalidTransactionId;
            ((*snapshot).xmax, (*snapshot).speculativeToken) = (pg_sys::FrozenTransactionId, 0);
            *tid = entry;
            pgrx_extern_c_guard(Restart::note);
            return true;
        }
        // Like the check, it sees what the running statement has done.
        let mut own = pgrx_extern_c_guard(|| *pg_sys::GetTransactionSnapshot());
        own.curcid = pg_sys::CommandId::MAX;
        let mut entry = *tid;
        let is_seen = original(scan, &mut entry, &mut own, slot, &mut false, std::ptr::null_mut());
        let is_found = original(scan, tid, snapshot, slot, is_continued, is_dead);
        // A check that meets a running writer waits for it, and starts again.
        let will_wait =
            is_found && [(*snapshot).xmin, (*snapshot).xmax] != [pg_sys::InvalidTransactionId; 2];
        if is_found != is_seen && !will_wait {
            pgrx_extern_c_guard(|| lose((*scan).rel));
        }
        is_found
    }
}

pub type Command = (pg_sys::LocalTransactionId, pg_sys::CommandId);

/// The command that is running.
pub fn command() -> Command {
    // SAFETY: a transaction is running.
    unsafe { (compat::local_transaction_id(), pg_sys::GetCurrentCommandId(false)) }
}

/// The moment at which a command last made a check start again.
struct Restart {
    command: Command,
    snapshot: pg_sys::SnapshotData,
    /// The arrays that `snapshot` points to.
    _running: [Vec<pg_sys::TransactionId>; 2],
}

static RESTART: PerClient<Option<Restart>> = PerClient::new(None);

impl Restart {
    fn note() {
        // SAFETY: a snapshot's arrays are as long as it says.
        let (mut snapshot, mut running) = unsafe {
            let now = *pg_sys::GetLatestSnapshot();
            let copy = |xids: *mut pg_sys::TransactionId, count| {
                (0..count).map(|at| *xids.add(at)).collect::<Vec<_>>()
            };
            (now, [copy(now.xip, now.xcnt as usize), copy(now.subxip, now.subxcnt as usize)])
        };
        (snapshot.xip, snapshot.subxip) = (running[0].as_mut_ptr(), running[1].as_mut_ptr());
        // It owns its arrays, so it is as lasting as a registered one, which PostgreSQL 18 asserts.
        snapshot.regd_count = 1;
        let restart = Self { command: command(), snapshot, _running: running };
        RESTART.with(|it| *it = Some(restart));
    }

    /// A snapshot from before the running check began, to be used before the next [`Self::note`]. If
    /// the check finds no version dead that this one sees, the value was free at that moment.
    fn snapshot() -> pg_sys::SnapshotData {
        let command = command();
        let noted =
            RESTART.with(|it| it.as_ref().filter(|it| it.command == command).map(|it| it.snapshot));
        // SAFETY: a statement that checks a constraint has a snapshot.
        let snapshot = noted.unwrap_or_else(|| unsafe { *pg_sys::GetActiveSnapshot() });
        pg_sys::SnapshotData { curcid: pg_sys::CommandId::MAX, ..snapshot }
    }
}

/// Whether the transaction writes rows of this table. An index build checks its rows in the same way,
/// and must see the newest.
///
/// # Safety
/// `table` is open.
unsafe fn is_watched(table: Relation) -> bool {
    // SAFETY: as the caller promises.
    transaction::is_capturing()
        && !transaction::is_in_ddl()
        && unsafe {
            pg_sys::ActiveSnapshotSet()
                && (*table).rd_id.to_u32() >= pg_sys::FirstNormalObjectId
                && pg_sys::CheckRelationLockedByMe(table, pg_sys::RowExclusiveLock as _, false)
        }
}

/// # Safety
/// `table` is open.
unsafe fn lose(table: Relation) {
    // SAFETY: as the caller promises.
    let name = unsafe { text((*(*table).rd_rel).relname.data.as_ptr()) };
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    let message = "could not serialize access due to concurrent update";
    let detail = format!(
        "A row of table \"{name}\" with a conflicting key was written after this transaction began."
    );
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(detail)
            .set_hint("Retry the transaction."),
    )
}
