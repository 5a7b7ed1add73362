//! Keeps this member's writers from passing a table lock that did not wait for them.
//!
//! A table lock does not wait for a member that is evicted, and leaves no claim if it is rolled back. Its fence is in the log
//! all the same. So the member notes the fences that it reads while it is away, and fails the older writers of those tables.
//! A write set commits only under a registration that began before that check, and so after all those fences.

use std::time::{Duration, Instant};

use interlock_locks::TICK;
use interlock_writeset::{Key, LockOwner, Position, Registration, Verdict};
use rustc_hash::FxHashMap;

use crate::{CommitError, Replicator, decode};

/// Past so many keys, every table counts as locked.
const KEYS_MAX: usize = 4096;

/// How long a commit waits for a member that serves to register.
const REGISTRATION_PATIENCE: Duration = Duration::from_secs(10);

/// The owner that a write set names if it has no locks.
pub const NOBODY: LockOwner = LockOwner { pid: 0, serial: 0 };

/// When the member learned of a lock, and where in the log.
type Sighting = (Instant, Position);

#[derive(Default)]
pub struct MissedLocks {
    by_key: FxHashMap<Key, Sighting>,
    forgotten: Option<Sighting>,
    latest: Option<Instant>,
}

impl MissedLocks {
    pub fn note(&mut self, keys: impl IntoIterator<Item = Key>, position: Position) {
        let now = Instant::now();
        for key in keys {
            if self.by_key.len() == KEYS_MAX {
                self.by_key.clear();
                self.forgotten = Some((now, position));
            }
            self.by_key.insert(key, (now, position));
            self.latest = Some(now);
        }
    }
}

impl Replicator {
    /// The verdict on a write set whose transaction, which `began` then, has overlapped such a lock.
    pub fn lose_to_missed_lock(&self, write_set: &[u8], began: Instant) -> Option<Verdict> {
        let missed = &self.shared.locks.missed;
        missed.lock().latest.filter(|&it| it >= began)?;
        let (set, missed) = (decode(write_set).ok()?, missed.lock());
        (0..).zip(set.all_claims()).find_map(|(index, (since, claim))| {
            let (at, winner) = missed.by_key.get(&claim.key()).copied().or(missed.forgotten)?;
            let verdict = Verdict::Conflict { claim: index, key: claim.key(), winner };
            (at >= began && winner > since).then_some(verdict)
        })
    }

    pub(crate) async fn await_registration(&self) -> Result<Option<Registration>, CommitError> {
        let deadline = self.shared.now() + REGISTRATION_PATIENCE;
        loop {
            match (self.shared.locks.registration(), self.shared.refusal()) {
                (None, None) if self.shared.now() < deadline => tokio::time::sleep(TICK).await,
                (None, Some(refusal)) => return Err(refusal),
                (registration, _) => return Ok(registration),
            }
        }
    }
}
