//! Follows a row from one of its versions to the newer ones.

use pgrx::pg_sys::{self, ItemPointerData, Relation};

use crate::data::table::{Version, place_of};

/// Whether a committed transaction has replaced or deleted this version.
///
/// # Safety
/// `relation` is open, and a snapshot sees the version at `tid`.
pub unsafe fn is_outdated(relation: Relation, tid: ItemPointerData) -> bool {
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, place_of(tid)) };
    let is_outdated = version.is_outdated();
    version.release();
    is_outdated
}

/// Like [`is_outdated`], but only if it or a later version went under `FOR UPDATE`.
///
/// # Safety
/// As for [`is_outdated`].
pub unsafe fn is_outdated_for_key_share(relation: Relation, tid: ItemPointerData) -> bool {
    let mut place = place_of(tid);
    loop {
        // SAFETY: as the caller promises, and that snapshot keeps newer versions.
        let version = unsafe { Version::pin(relation, place) };
        let replacement = version.is_outdated().then(|| version.replacement());
        version.release();
        match replacement {
            Some((false, next)) if next != place => place = next,
            _ => return replacement.is_some(),
        }
    }
}

/// The last committed version of the row at `tid`, or this transaction's own.
///
/// # Safety
/// `relation` is open, and has a version at `tid`.
pub unsafe fn newest_version(relation: Relation, mut tid: ItemPointerData) -> ItemPointerData {
    let rs_snapshot = &raw mut pg_sys::SnapshotSelfData;
    let mut scan = pg_sys::TableScanDescData { rs_rd: relation, rs_snapshot, ..Default::default() };
    // SAFETY: it reads only those two fields of the scan.
    unsafe { pg_sys::heap_get_latest_tid(&mut scan, &mut tid) };
    tid
}
