//! Changes and keeps snapshots.

use pgrx::pg_sys;

/// Makes `snapshot` see the commits that `newer` sees. Its `xmin` stays, which is only a lower bound
/// of the transactions in progress, so it keeps its place among the registered snapshots.
///
/// # Safety
/// Both are MVCC snapshots of the running transaction, and `snapshot` is a copy.
pub unsafe fn move_snapshot(snapshot: pg_sys::Snapshot, newer: pg_sys::Snapshot) {
    // SAFETY: as the caller promises. A copy is freed as one chunk, whatever its lists point to.
    unsafe {
        let copied = |ids: *const pg_sys::TransactionId, count: usize| {
            let bytes = count * size_of::<pg_sys::TransactionId>();
            let copy = pg_sys::MemoryContextAlloc(pg_sys::TopTransactionContext, bytes).cast();
            if count > 0 {
                std::ptr::copy_nonoverlapping(ids, copy, count);
            }
            copy
        };
        let (snapshot, newer) = (&mut *snapshot, &*newer);
        snapshot.xmax = newer.xmax;
        snapshot.suboverflowed = newer.suboverflowed;
        snapshot.xcnt = newer.xcnt;
        snapshot.subxcnt = if newer.suboverflowed { 0 } else { newer.subxcnt };
        snapshot.xip = copied(newer.xip, snapshot.xcnt as usize);
        snapshot.subxip = copied(newer.subxip, snapshot.subxcnt as usize);
    }
}

/// Keeps every version that any of this backend's snapshots sees, until the result is unregistered from
/// the transaction's resource owner. The result is good for nothing else.
///
/// # Safety
/// A snapshot is active.
pub unsafe fn hold_horizon() -> pg_sys::Snapshot {
    // SAFETY: as the caller promises. Registering a snapshot that is not marked as a copy makes one.
    unsafe {
        let xmin = (*pg_sys::MyProc).xmin;
        let mut oldest =
            pg_sys::SnapshotData { xmin, copied: false, ..*pg_sys::GetActiveSnapshot() };
        pg_sys::RegisterSnapshotOnOwner(&mut oldest, pg_sys::TopTransactionResourceOwner)
    }
}

/// Runs `run` with a snapshot active, which is the transaction's if there was none. Writing a row of
/// a catalog that has a TOAST table needs one, and from 18 on `pg_index` has such a table.
pub fn with_some_snapshot<R>(run: impl FnOnce() -> R) -> R {
    // SAFETY: a transaction is running. After an error, the abort pops the snapshot.
    unsafe {
        if pg_sys::ActiveSnapshotSet() {
            return run();
        }
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        let result = run();
        pg_sys::PopActiveSnapshot();
        result
    }
}
