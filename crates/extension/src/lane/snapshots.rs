//! The snapshots that a lane's transactions share, and their way to an ordinary backend.

use std::collections::BTreeMap;

use interlock_link::lane::{SnapshotId, Timestamp};
use interlock_writeset::{Position, codec};
use pgrx::{PgSqlErrorCode, pg_sys};

use crate::capture::transaction;
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::error::fail;

#[derive(Clone, Copy)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub position: Position,
    pub data: pg_sys::Snapshot,
}

#[derive(Default)]
pub struct Snapshots {
    kept: BTreeMap<SnapshotId, Snapshot>,
    count: u64,
    /// The newest that a reply has named.
    announced: u64,
}

impl Snapshots {
    /// The snapshot with this id, or one that sees all that anybody may have seen.
    pub fn get(&mut self, id: Option<SnapshotId>) -> Snapshot {
        let Self { kept, count, .. } = self;
        let current = || kept.values().next_back().filter(|it| it.position >= position::newest());
        if let Some(&found) = id.map(|id| &kept[&id]).or_else(current) {
            return found;
        }
        *count += 1;
        // SAFETY: at READ COMMITTED, PostgreSQL takes a new snapshot and does not hold on to it.
        let new = unsafe {
            let level = pg_sys::XactIsoLevel;
            pg_sys::XactIsoLevel = pg_sys::XACT_READ_COMMITTED as _;
            let data = pg_sys::RegisterSnapshot(pg_sys::GetTransactionSnapshot());
            pg_sys::XactIsoLevel = level;
            Snapshot { id: SnapshotId(*count), position: position::of_snapshot(data), data }
        };
        kept.insert(new.id, new);
        new
    }

    /// Ends a statement's use of a snapshot. One that no reply names goes at once, since nobody would release it.
    pub fn after_use(&mut self, id: SnapshotId, is_named: bool) {
        if is_named {
            self.announced = self.announced.max(id.0);
        } else if id.0 > self.announced
            && let Some(unknown) = self.kept.remove(&id)
        {
            // SAFETY: `get` registered it, with the same owner.
            unsafe { pg_sys::UnregisterSnapshot(unknown.data) };
        }
    }

    pub fn release_before(&mut self, id: SnapshotId) {
        while let Some(oldest) = self.kept.first_entry().filter(|it| *it.key() < id) {
            // SAFETY: `get` registered it, with the same owner.
            unsafe { pg_sys::UnregisterSnapshot(oldest.remove().data) };
        }
    }

    pub fn export(&self, id: SnapshotId, began: Timestamp) -> Vec<u8> {
        let data = self.kept[&id].data;
        // SAFETY: it is registered, and gets the room that it needs.
        unsafe {
            let mut bytes = vec![0u8; pg_sys::EstimateSnapshotSpace(data)];
            pg_sys::SerializeSnapshot(data, bytes.as_mut_ptr().cast());
            codec::encode(&(pg_sys::MyProcPid, began, bytes))
        }
    }
}

/// A lane's process id, and the time and the snapshot of one of its transactions.
static TO_IMPORT: Local<Option<(i32, Timestamp, Vec<u8>)>> = Local::new(None);

pub fn ask_to_import(exported: &[u8]) {
    TO_IMPORT.set(Some(codec::decode(exported).expect("a lane has exported it")));
}

/// Gives a block that has just begun the snapshot that its transaction had in a lane.
pub fn import_if_asked() {
    let Some((pid, began, mut bytes)) = TO_IMPORT.with(Option::take) else { return };
    // SAFETY: the bytes are a snapshot, which the lane keeps registered until this has been done.
    unsafe {
        let lane = pg_sys::BackendPidGetProc(pid);
        if lane.is_null() || pg_sys::FirstSnapshotSet || !pg_sys::IsTransactionBlock() {
            let message = "could not serialize access, because the transaction's snapshot is lost";
            fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message);
        }
        let snapshot = pg_sys::RestoreSnapshot(bytes.as_mut_ptr().cast());
        pg_sys::RestoreTransactionSnapshot(snapshot, lane.cast());
        crate::pg::compat::set_start_times(began, pg_sys::GetCurrentStatementStartTimestamp());
    }
    transaction::snapshot::note_imported();
}
