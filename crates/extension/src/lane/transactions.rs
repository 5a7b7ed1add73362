//! What a lane keeps for each open transaction: its snapshot, and its locks on tables.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::lane::{Reason, SnapshotId, Ticket};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, LockRelId, Oid};
use rustc_hash::FxHashMap;

use super::attempt::{Stop, require};
use super::log;
use super::snapshots::{Moment, Snapshot, Snapshots};
use crate::data::last_change;
use crate::locks::lasting;
use crate::pg::backend::now;
use crate::pg::compat::{self, Awaited};
use crate::pg::{deputy, lock_queue};

/// For this long, newcomers may pass somebody who has begun to wait for a table.
const QUEUE_CHECK_PERIOD: Duration = Duration::from_millis(1);

/// A relation and a mode.
pub type Lock = (Oid, u32);

struct Transaction {
    /// The position at which it counts as having begun, which may move.
    start: Position,
    began: Rc<Moment>,
    /// The oldest snapshot that it needs. That keeps all that later ones see, so a backend can go on with any.
    /// One that has only read at READ COMMITTED has none, and so holds back no vacuum.
    horizon: Option<Rc<Snapshot>>,
    /// That of the latest request to run a statement of it.
    last_ticket: Ticket,
    locks: Vec<Lock>,
    /// So many of the last of those are from a run that was ahead of its barrier, and may not have counted.
    doubtful_locks: usize,
}

/// What a statement finds of its transaction.
pub struct Found {
    pub id: SnapshotId,
    /// None for a first statement.
    pub start: Option<Position>,
    pub horizon: Option<Rc<Snapshot>>,
}

/// What a statement that has run leaves to its transaction, besides its table locks.
pub struct Kept<'a> {
    pub start: Position,
    pub snapshot: &'a Rc<Snapshot>,
    /// Whether the transaction needs the rows that this snapshot sees.
    pub needs_snapshot: bool,
    pub is_ahead: bool,
}

pub struct Transactions {
    open: FxHashMap<SnapshotId, Transaction>,
    count: u64,
    snapshots: Snapshots,
    /// How many transactions share each of the locks that the lane holds for its session.
    holders: FxHashMap<Lock, usize>,
    awaited: Vec<Awaited>,
    awaited_as_of: Duration,
}

impl Transactions {
    pub fn new() -> Self {
        let (open, holders, awaited, awaited_as_of) = Default::default();
        Self { open, count: 0, snapshots: Snapshots::new(), holders, awaited, awaited_as_of }
    }

    /// A new transaction is forgotten again, unless it is [kept](Self::keep).
    ///
    /// A run that the gateway has given up may start again after a later one. It finds nothing, since its log is outdated.
    pub fn find_or_begin(&mut self, id: Option<SnapshotId>, ticket: Ticket) -> Option<Found> {
        self.snapshots.note_use();
        let Some(id) = id else {
            self.count += 1;
            return Some(Found { id: SnapshotId(self.count), start: None, horizon: None });
        };
        let known = self.open.get_mut(&id).filter(|it| it.last_ticket <= ticket)?;
        known.last_ticket = ticket;
        Some(Found { id, start: Some(known.start), horizon: known.horizon.clone() })
    }

    pub fn current_snapshot(&mut self) -> Rc<Snapshot> {
        self.snapshots.note_use();
        self.snapshots.current()
    }

    /// Stops the running statement if it has used a table for which it should have queued. PostgreSQL
    /// does not notice that while the lane holds the lock for another transaction.
    pub fn check_queues(&mut self) -> Result<(), Stop> {
        let now = now();
        if now - self.awaited_as_of > QUEUE_CHECK_PERIOD {
            (self.awaited, self.awaited_as_of) = (compat::awaited_locks(), now);
        }
        let passes = log::with(|log| {
            log.new_uses().any(|it| is_awaited(&self.awaited, it) || is_closed(it))
        });
        require(!passes, Reason::SchemaChange)
    }

    /// Keeps that, and the table locks of the statement that has just run.
    pub fn keep(
        &mut self,
        id: SnapshotId,
        Kept { start, snapshot, needs_snapshot, is_ahead }: Kept,
    ) {
        let transaction = self.open.entry(id).or_insert_with(|| Transaction {
            start,
            began: snapshot.taken.clone(),
            horizon: None,
            last_ticket: 0,
            locks: Vec::with_capacity(8),
            doubtful_locks: 0,
        });
        transaction.start = start;
        if needs_snapshot {
            transaction.horizon.get_or_insert_with(|| snapshot.clone());
        }
        let Transaction { locks, doubtful_locks, .. } = transaction;
        // The log has the uses of a run only if that has counted.
        let is_unused = |lock: &mut Lock| {
            log::with(|log| log::uses_among(log.earlier_entries()).all(|it| it != *lock))
        };
        let unused: Vec<_> = locks.extract_if(locks.len() - *doubtful_locks.., is_unused).collect();
        let certain_locks = locks.len();
        log::with(|log| {
            for lock @ (relation, mode) in log.new_uses() {
                if !self.holders.contains_key(&lock) {
                    // SAFETY: the statement holds this lock already.
                    unsafe { pg_sys::LockRelationIdForSession(&mut id_of(relation), mode as _) };
                }
                *self.holders.entry(lock).or_default() += 1;
                locks.push(lock);
            }
        });
        *doubtful_locks = if is_ahead { locks.len() - certain_locks } else { 0 };
        self.unlock(unused);
    }

    pub fn end(&mut self, id: SnapshotId) {
        self.snapshots.note_use();
        if let Some(transaction) = self.open.remove(&id) {
            self.unlock(transaction.locks);
        }
    }

    fn unlock(&mut self, locks: Vec<Lock>) {
        for lock @ (relation, mode) in locks {
            let holders = self.holders.get_mut(&lock).expect("the transaction was counted");
            *holders -= 1;
            if *holders == 0 {
                self.holders.remove(&lock);
                // SAFETY: `keep` took it.
                unsafe { pg_sys::UnlockRelationIdForSession(&mut id_of(relation), mode as _) };
            }
        }
    }

    /// The transactions whose locks or snapshots another process waits for.
    pub fn blockers(&self) -> Vec<SnapshotId> {
        let awaited = compat::awaited_locks();
        let blocks = |it: &Transaction| {
            awaited.contains(&Awaited::OwnTransaction)
                || it.locks.iter().any(|&lock| is_awaited(&awaited, lock))
        };
        self.open.iter().filter(|(_, it)| blocks(it)).map(|(&id, _)| id).collect()
    }

    pub fn patience(&self) -> Option<Duration> {
        self.snapshots.patience()
    }

    /// `before_renewal` must end any subtransaction.
    pub fn tend(&mut self, before_renewal: impl FnOnce()) {
        let holds =
            self.open.values().flat_map(|it| it.locks.iter().map(|&lock| (lock, it.began.at)));
        self.snapshots.tend(|| {
            before_renewal();
            lasting::publish(holds);
        });
    }
}

/// Whether the deputy holds a lock against this one. It takes that over the lane's head, and waits for none.
pub fn is_closed((relation, mode): Lock) -> bool {
    last_change::is_any_closed()
        && lock_queue::holders(&lock_queue::relation_tag(relation), mode as _)
            .contains(&deputy::pid())
}

fn is_awaited(awaited: &[Awaited], (relation, mode): Lock) -> bool {
    // SAFETY: it looks two modes up in a table.
    let conflicts = |wanted| unsafe { pg_sys::DoLockModesConflict(wanted, mode as _) };
    awaited.iter().any(
        |it| matches!(*it, Awaited::Relation(oid, wanted) if oid == relation && conflicts(wanted)),
    )
}

fn id_of(relation: Oid) -> LockRelId {
    // SAFETY: a plain global.
    LockRelId { relId: relation, dbId: unsafe { pg_sys::MyDatabaseId } }
}
