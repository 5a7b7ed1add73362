//! Fails a client's large write, or a job's trial, before it fills the disk.
//!
//! PostgreSQL crashes when its WAL finds no room. The aborted rows would then keep the disk full, and only
//! a PostgreSQL that runs can vacuum them. Small transactions, appliers and jobs that have committed are never refused.

use std::ffi::c_int;
use std::mem::MaybeUninit;

use pgrx::PgSqlErrorCode::ERRCODE_DISK_FULL;
use pgrx::pg_sys::panic::{ErrorReport, pgrx_extern_c_guard as guarded};
use pgrx::pg_sys::{
    self, BulkInsertStateData, CommandId, ItemPointer, LockTupleMode, MultiXactId, Relation,
    Snapshot, TM_FailureData, TM_Result, TableAmRoutine, TimestampTz, TransactionId,
    TupleTableSlot,
};

use super::{build_reserve, transaction};
use crate::pg::backend::Local;
use crate::pg::error::raise;
use crate::pg::{constant, rethrow};

/// The room that is left to others. It is more than the member needs to start PostgreSQL.
pub const RESERVE_BYTES: u64 = 96 << 20;

/// A backend looks at the disk each time that it has written this much.
pub const LOOK_EVERY_BYTES: u64 = 1 << 20;

/// The heap's methods as they were before these wrappers.
static HEAP: Local<*const TableAmRoutine> = Local::new(std::ptr::null());

/// What this backend had written at its last look.
static LAST_LOOK: Local<u64> = Local::new(0);

/// The start of the transaction that took that look, and how much WAL had been written at its first.
static FIRST_LOOK: Local<(TimestampTz, u64)> = Local::new((0, 0));

static IS_TRIAL: Local<bool> = Local::new(false);

/// Runs a piece of a job's trial. Its rows do not pass the wrappers, though its statements do.
pub fn try_piece(run: impl FnOnce()) {
    IS_TRIAL.during(true, || {
        if is_look_due() {
            look();
        }
        run();
    });
}

pub fn is_trial() -> bool {
    IS_TRIAL.get()
}

/// Wraps the methods by which a heap grows. The wrappers own nothing, so errors pass through them.
pub fn install() {
    macro_rules! wrap {
        ($methods:ident.$method:ident($($name:ident: $kind:ty),*) $(-> $result:ty)?) => {
            unsafe extern "C-unwind" fn $method($($name: $kind),*) $(-> $result)? {
                // SAFETY: these are the caller's arguments.
                unsafe {
                    if is_look_due() {
                        guarded(look);
                    }
                    (*HEAP.get()).$method.expect("the heap has every method")($($name),*)
                }
            }
            // SAFETY: the table of methods is static, and the postmaster has one thread.
            let replaced = unsafe { constant::replace(&raw const (*$methods).$method, Some($method)) };
            if let Err(error) = replaced {
                pgrx::error!("could not intercept writes: {error}");
            }
        };
    }
    // SAFETY: it returns a static table.
    let (heap, original) =
        unsafe { (pg_sys::GetHeapamTableAmRoutine(), *pg_sys::GetHeapamTableAmRoutine()) };
    HEAP.set(Box::leak(Box::new(original)));
    wrap! { heap.tuple_insert(
        table: Relation, row: *mut TupleTableSlot, command: CommandId, options: c_int,
        bulk: *mut BulkInsertStateData
    ) }
    wrap! { heap.tuple_insert_speculative(
        table: Relation, row: *mut TupleTableSlot, command: CommandId, options: c_int,
        bulk: *mut BulkInsertStateData, token: u32
    ) }
    wrap! { heap.multi_insert(
        table: Relation, rows: *mut *mut TupleTableSlot, count: c_int, command: CommandId,
        options: c_int, bulk: *mut BulkInsertStateData
    ) }
    wrap! { heap.tuple_update(
        table: Relation, old: ItemPointer, row: *mut TupleTableSlot, command: CommandId,
        snapshot: Snapshot, crosscheck: Snapshot, waits: bool, failure: *mut TM_FailureData,
        mode: *mut LockTupleMode::Type, updates_indexes: *mut crate::pg::compat::UpdateIndexes
    ) -> TM_Result::Type }
    // SAFETY: as for the other methods.
    let replaced =
        unsafe { constant::replace(&raw const (*heap).relation_copy_for_cluster, Some(copy)) };
    if let Err(error) = replaced {
        pgrx::error!("could not intercept writes: {error}");
    }
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn copy(
    old: Relation,
    new: Relation,
    index: Relation,
    sorts: bool,
    oldest: TransactionId,
    xid_cutoff: *mut TransactionId,
    multi_cutoff: *mut MultiXactId,
    rows: *mut f64,
    vacuumed: *mut f64,
    dead: *mut f64,
) {
    // SAFETY: these are the caller's arguments.
    unsafe {
        let next = (*HEAP.get()).relation_copy_for_cluster.expect("the heap has every method");
        let copy =
            || next(old, new, index, sorts, oldest, xid_cutoff, multi_cutoff, rows, vacuumed, dead);
        rethrow::hook(|| build_reserve::watch(|| rethrow::call(copy)));
    }
}

/// All that this backend has written. A page counts as written when it is added to a table or an index.
pub fn written_bytes() -> u64 {
    // SAFETY: plain globals.
    unsafe {
        let pages =
            pg_sys::pgBufferUsage.shared_blks_written + pg_sys::pgBufferUsage.local_blks_written;
        pg_sys::pgWalUsage.wal_bytes + pages as u64 * u64::from(pg_sys::BLCKSZ)
    }
}

fn is_look_due() -> bool {
    written_bytes().abs_diff(LAST_LOOK.get()) >= LOOK_EVERY_BYTES
}

fn look() {
    LAST_LOOK.set(written_bytes());
    // SAFETY: it runs within a transaction, and reads plain globals.
    let (began_at, logged, wal_mb_max) = unsafe {
        (
            pg_sys::GetCurrentTransactionStartTimestamp(),
            pg_sys::pgWalUsage.wal_bytes,
            pg_sys::max_wal_size_mb,
        )
    };
    let (looker, at_first) = FIRST_LOOK.get();
    if looker != began_at {
        return FIRST_LOOK.set((began_at, logged));
    }
    // A vacuum logs the same pages once more.
    let for_vacuum = logged.saturating_sub(at_first).min((wal_mb_max as u64) << 20);
    if (transaction::is_capturing() || is_trial())
        && let Some(free) = free_bytes().filter(|&free| free < RESERVE_BYTES + for_vacuum)
    {
        refuse("could not write more rows because the disk is nearly full", free);
    }
}

pub fn refuse(message: &str, free_bytes: u64) -> ! {
    let detail =
        format!("This member has {} MB left, which it needs to go on serving.", free_bytes >> 20);
    raise(ErrorReport::new(ERRCODE_DISK_FULL, message.to_owned(), "interlock").set_detail(detail))
}

/// On the volume of the database, which is a backend's working directory. None if it has no size.
pub fn free_bytes() -> Option<u64> {
    let mut disk = MaybeUninit::uninit();
    // SAFETY: the call fills it in if it succeeds.
    let disk = unsafe {
        (libc::statvfs(c".".as_ptr(), disk.as_mut_ptr()) == 0).then(|| disk.assume_init())
    }?;
    (disk.f_blocks > 0).then(|| disk.f_bavail * disk.f_frsize)
}
