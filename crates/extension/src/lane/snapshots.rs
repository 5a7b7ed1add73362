//! The snapshots that a lane's transactions share, and PostgreSQL's transaction around them.

use std::cell::UnsafeCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use interlock_writeset::{Position, codec};
use pgrx::pg_sys::{self, SnapshotData, TransactionId};
use serde::{Deserialize, Serialize};

use super::admission;
use crate::data::{lasting_snapshots, position};
use crate::pg::backend::now;

/// New transactions share a snapshot for no longer than this, even if nothing commits. PostgreSQL's
/// transaction is renewed as often. Both let those go on who wait for old snapshots.
const AGE_MAX: Duration = Duration::from_millis(100);

/// The place of `ProcArrayLock` among PostgreSQL's named locks.
const PROC_ARRAY_LOCK: usize = 4;

/// A copy in our own memory, which no end of a transaction frees.
pub struct Snapshot {
    data: UnsafeCell<SnapshotData>,
    /// The arrays that `data` points to.
    _running: [Vec<TransactionId>; 2],
    pub position: Position,
    /// An encoded [`Exported`].
    pub exported: Vec<u8>,
    pub taken: Rc<Moment>,
}

/// When a snapshot was taken. A transaction keeps that of its first, even if it lets go of the snapshot.
pub struct Moment {
    pub at: Duration,
    timestamp: pg_sys::TimestampTz,
}

/// A snapshot on its way to another backend.
#[derive(Serialize, Deserialize)]
pub struct Exported {
    /// The lane's process id.
    pub pid: i32,
    pub position: Position,
    /// As PostgreSQL serializes it.
    pub bytes: Vec<u8>,
}

impl Snapshot {
    fn take() -> Self {
        // SAFETY: a transaction is running, and a snapshot's arrays are as long as it says. PostgreSQL
        // neither copies nor frees one that is marked as an active copy.
        unsafe {
            let (taken_at, latest) = (now(), &mut *pg_sys::GetLatestSnapshot());
            let copy =
                |ids: *mut TransactionId, count| Vec::from_iter((0..count).map(|at| *ids.add(at)));
            let mut running =
                [copy(latest.xip, latest.xcnt as usize), copy(latest.subxip, latest.subxcnt as _)];
            let [xip, subxip] = running.each_mut().map(Vec::as_mut_ptr);
            let mut bytes = vec![0u8; pg_sys::EstimateSnapshotSpace(latest)];
            pg_sys::SerializeSnapshot(latest, bytes.as_mut_ptr().cast());
            let mut data = SnapshotData { xip, subxip, copied: true, active_count: 1, ..*latest };
            // Finding the position may read a table.
            pg_sys::PushActiveSnapshot(&mut data);
            let position = position::of_snapshot(&mut data);
            pg_sys::PopActiveSnapshot();
            let timestamp = pg_sys::GetCurrentStatementStartTimestamp();
            Self {
                data: data.into(),
                _running: running,
                position,
                exported: codec::encode(&Exported { pid: pg_sys::MyProcPid, position, bytes }),
                taken: Rc::new(Moment { at: taken_at, timestamp }),
            }
        }
    }

    /// Whether it needs `pg_subtrans` to tell who was running.
    pub fn has_overflowed(&self) -> bool {
        // SAFETY: only a statement's command id is ever written there.
        unsafe { (*self.data()).suboverflowed }
    }

    pub fn data(&self) -> pg_sys::Snapshot {
        self.data.get()
    }
}

pub struct Snapshots {
    /// Oldest first. That one is registered, and so holds back vacuum for all.
    kept: VecDeque<Rc<Snapshot>>,
    /// Oldest first, of those and of all open transactions.
    moments: VecDeque<Rc<Moment>>,
    owner: pg_sys::ResourceOwner,
    /// When PostgreSQL's transaction was first used.
    used_since: Option<Duration>,
}

impl Snapshots {
    pub fn new() -> Self {
        unsafe extern "C-unwind" fn at_exit(_code: i32, _argument: pg_sys::Datum) {
            lasting_snapshots::publish(None);
            crate::locks::lasting::publish(std::iter::empty());
        }
        begin_transaction();
        // SAFETY: an owner without a parent lasts as long as the process.
        let owner = unsafe {
            pg_sys::before_shmem_exit(Some(at_exit), 0.into());
            pg_sys::ResourceOwnerCreate(std::ptr::null_mut(), c"lane".as_ptr())
        };
        Self { kept: VecDeque::new(), moments: VecDeque::new(), owner, used_since: Some(now()) }
    }

    /// One that sees all that anybody may have seen.
    pub fn current(&mut self) -> Rc<Snapshot> {
        let is_current =
            |it: &&Rc<Snapshot>| it.position >= position::newest() && now() - it.taken.at < AGE_MAX;
        if let Some(newest) = self.kept.back().filter(is_current) {
            return newest.clone();
        }
        if !self.kept.is_empty() {
            return self.take();
        }
        // Vacuum, and whoever waits for old snapshots, must know of it from before it is taken.
        lasting_snapshots::publish(Some(now()));
        // SAFETY: a transaction is running, and the snapshot stays where it is until it is unregistered.
        unsafe {
            pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
            self.take();
            pg_sys::RegisterSnapshotOnOwner(self.kept[0].data(), self.owner);
            pg_sys::PopActiveSnapshot();
        }
        self.publish_oldest();
        self.kept[0].clone()
    }

    fn take(&mut self) -> Rc<Snapshot> {
        let snapshot = Snapshot::take();
        self.moments.push_back(snapshot.taken.clone());
        self.kept.push_back_mut(Rc::new(snapshot)).clone()
    }

    /// A statement has begun, or a transaction has ended.
    pub fn note_use(&mut self) {
        self.used_since.get_or_insert_with(now);
    }

    /// How soon [`Self::tend`] must be called.
    pub fn patience(&self) -> Option<Duration> {
        self.used_since.map(|since| AGE_MAX.saturating_sub(now() - since))
    }

    /// Drops the snapshots that nobody uses, and renews PostgreSQL's transaction if it is time.
    pub fn tend(&mut self, before_renewal: impl FnOnce()) {
        let oldest = self.kept.pop_front_if(|it| Rc::strong_count(it) == 1);
        self.kept.retain(|it| Rc::strong_count(it) > 1);
        let (had_oldest, moments) = (oldest.is_some(), self.moments.len());
        // SAFETY: the oldest was registered. Between statements nothing reads the catalog.
        unsafe {
            if let Some(oldest) = oldest {
                self.kept.front().map(|it| pg_sys::RegisterSnapshotOnOwner(it.data(), self.owner));
                pg_sys::UnregisterSnapshotFromOwner(oldest.data(), self.owner);
                // For a snapshot that counts as active, only a pop has PostgreSQL advance its `xmin`.
                pg_sys::PushActiveSnapshot(oldest.data());
                pg_sys::PopActiveSnapshot();
            }
            pg_sys::AcceptInvalidationMessages();
            pg_sys::InvalidateCatalogSnapshot();
        }
        self.moments.retain(|it| Rc::strong_count(it) > 1);
        if had_oldest || self.moments.len() < moments {
            self.publish_oldest();
        }
        if self.used_since.take_if(|since| now() - *since >= AGE_MAX).is_some() {
            before_renewal();
            unreported(|| self.commit_keeping_horizon());
            between_transactions();
            begin_transaction();
            self.publish_oldest();
        }
    }

    fn publish_oldest(&self) {
        lasting_snapshots::publish(self.kept.front().map(|it| it.taken.at));
        let oldest = self.moments.front();
        // SAFETY: it only sets `xact_start`, by which the member keeps the certifier's history.
        unsafe { pg_sys::pgstat_report_xact_timestamp(oldest.map_or(0, |it| it.timestamp)) };
    }

    /// A commit clears the process's `xmin`. Nobody can compute a horizon before it is back.
    fn commit_keeping_horizon(&self) {
        // SAFETY: the commit of a transaction without an id needs no `ProcArrayLock`, and runs none of our hooks.
        unsafe {
            assert_eq!(pg_sys::GetTopTransactionIdIfAny(), pg_sys::InvalidTransactionId);
            let Some(oldest) = self.kept.front().map(|it| it.data()) else {
                return pg_sys::CommitTransactionCommand();
            };
            let lock = &raw mut (*pg_sys::MainLWLockArray.add(PROC_ARRAY_LOCK)).lock;
            pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
            pg_sys::UnregisterSnapshotFromOwner(oldest, self.owner);
            pg_sys::CommitTransactionCommand();
            pg_sys::RegisterSnapshotOnOwner(oldest, self.owner);
            ((*pg_sys::MyProc).xmin, pg_sys::TransactionXmin) = ((*oldest).xmin, (*oldest).xmin);
            pg_sys::LWLockRelease(lock);
        }
    }
}

/// Ends or begins a transaction, and leaves `xact_start` as it is. If the member found that reset even
/// once, it would drop the history that older transactions need.
fn unreported(run: impl FnOnce()) {
    // SAFETY: a plain global. An error here ends the lane.
    unsafe {
        let was_on = (&raw mut pg_sys::pgstat_track_activities).replace(false);
        run();
        pg_sys::pgstat_track_activities = was_on;
    }
}

/// Does what an ordinary backend does while it is idle.
fn between_transactions() {
    // SAFETY: no transaction is running.
    unsafe {
        pg_sys::pgstat_report_stat(true);
        if (&raw mut pg_sys::ConfigReloadPending).replace(0) != 0 {
            pg_sys::ProcessConfigFile(pg_sys::GucContext::PGC_SIGHUP);
        }
    }
}

/// Begins a transaction that holds no snapshot of its own.
fn begin_transaction() {
    admission::review_settings();
    crate::session::libraries::redirect_for_lane();
    // SAFETY: at READ COMMITTED, PostgreSQL takes a snapshot and does not hold on to it.
    unsafe {
        pg_sys::SetCurrentStatementStartTimestamp();
        unreported(|| pg_sys::StartTransactionCommand());
        let level = (&raw mut pg_sys::XactIsoLevel).replace(pg_sys::XACT_READ_COMMITTED as _);
        pg_sys::FirstSnapshotSet = true;
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        pg_sys::PopActiveSnapshot();
        pg_sys::XactIsoLevel = level;
    }
}
