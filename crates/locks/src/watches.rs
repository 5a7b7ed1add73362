//! How `LOCK TABLE` finds the plain statements that have its table on their own member alone.
//!
//! It holds a key as `Watch`, and is granted that once every member has answered. From its answer on, a
//! member's plain statements ask for that table in the group. Those who had it already are *users*, and
//! their member holds a lock for each until it ends.

use std::collections::BTreeMap;

use interlock_changes::keys;
use interlock_link::{Lock, LockMode, LockRelease, LockScope, TableMode};
use interlock_writeset::{Key, LockOwner};

use crate::channel::Channel;
use crate::protocol::{Holding, ToManager, ToProxy};

/// The keys in one message.
const PART_KEYS: usize = 2048;

/// The manager's list of the keys that are watched.
#[derive(Default)]
pub struct Watches {
    /// By how many requests each is held, and the first version that had it.
    keys: BTreeMap<Key, (u32, u64)>,
    version: u64,
}

/// What one member knows of that list. It is sent one version at a time.
#[derive(Default)]
pub struct Progress {
    told: u64,
    pub answered: u64,
    /// It has a list from an earlier manager.
    pub is_stale: bool,
}

impl Watches {
    pub fn add(&mut self, key: Key) {
        self.version += u64::from(!self.keys.contains_key(&key));
        self.keys.entry(key).or_insert((0, self.version)).0 += 1;
    }

    pub fn remove(&mut self, key: Key) {
        let Some((count, _)) = self.keys.get_mut(&key) else { return };
        *count -= 1;
        if *count == 0 {
            self.keys.remove(&key);
            self.version += 1;
        }
    }

    /// The version that a member must have answered before these locks are granted.
    pub fn needed_for(&self, locks: &[Lock]) -> u64 {
        let watches = locks.iter().filter(|it| it.mode == LockMode::Watch);
        watches.filter_map(|it| Some(self.keys.get(&it.key)?.1)).max().unwrap_or(0)
    }

    /// The same, for all that are held.
    pub fn needed(&self) -> u64 {
        self.keys.values().map(|it| it.1).max().unwrap_or(0)
    }

    pub fn tell(&self, member: &mut Progress, channel: &mut Channel<ToProxy>) {
        let is_due = member.is_stale || member.told != self.version;
        if is_due && member.told == member.answered {
            (member.told, member.is_stale) = (self.version, false);
            let keys: Vec<Key> = self.keys.keys().copied().collect();
            keys.chunks(PART_KEYS).for_each(|part| channel.send(ToProxy::Watched(part.to_vec())));
            channel.send(ToProxy::Watch(self.version));
        }
    }
}

/// What a member's PostgreSQL is to watch.
#[derive(Clone, Default)]
pub struct Watchlist {
    /// Tells this list from the proxy's earlier ones.
    pub serial: u64,
    pub keys: Vec<Key>,
}

/// A member's side: its list, and the users that it has declared.
#[derive(Default)]
pub struct Users {
    list: Watchlist,
    /// The parts of the next list that have come.
    incoming: Vec<Key>,
    /// The version of the list, until that is answered.
    owed: Option<u64>,
    /// PostgreSQL has yet to take the list.
    is_new: bool,
    by_pid: BTreeMap<i32, Holding>,
    last_number: u64,
}

/// Holds a user's locks. No backend has a negative process id, and a crowd has no serial.
fn stand_in(pid: i32) -> LockOwner {
    LockOwner { pid: -pid, serial: 1 }
}

impl Users {
    pub fn add_part(&mut self, keys: Vec<Key>) {
        self.incoming.extend(keys);
    }

    pub fn complete(&mut self, version: u64) {
        let keys = std::mem::take(&mut self.incoming);
        self.list = Watchlist { serial: self.list.serial + 1, keys };
        (self.owed, self.is_new) = (Some(version), true);
    }

    /// Under one list there are no new users, so PostgreSQL is asked only until the last has ended.
    pub fn is_due(&self) -> bool {
        self.is_new || !self.by_pid.is_empty()
    }

    pub fn list(&self) -> &Watchlist {
        &self.list
    }

    /// Tells a new manager.
    pub fn declare(&mut self, channel: &mut Channel<ToManager>) {
        (self.incoming, self.owed) = (Vec::new(), None);
        for (&pid, holding) in &self.by_pid {
            channel.send(ToManager::Declare(stand_in(pid), holding.clone()));
        }
        if !self.list.keys.is_empty() {
            channel.send(ToManager::HasWatches);
        }
    }

    /// Takes in all the users that PostgreSQL had once it watched the list with this serial.
    pub fn report(&mut self, serial: u64, users: &[(i32, Key)], channel: &mut Channel<ToManager>) {
        if serial != self.list.serial {
            return;
        }
        let mut now = BTreeMap::<i32, Vec<Lock>>::new();
        for &(pid, key) in users {
            let mode = LockMode::Table(TableMode::AccessShare);
            now.entry(pid).or_default().push(Lock { key: keys::users(key), mode });
        }
        let has_changed = |pid: &i32, old: &mut Holding| now.get(pid) != Some(&old.locks);
        let ended: Vec<_> = self.by_pid.extract_if(.., has_changed).collect();
        // What a user keeps is declared again before it is released.
        for (pid, locks) in now {
            self.by_pid.entry(pid).or_insert_with(|| {
                self.last_number += 1;
                let (number, scope) = (self.last_number, LockScope::Transaction);
                let holding = Holding { number, scope, locks };
                channel.send(ToManager::Declare(stand_in(pid), holding.clone()));
                holding
            });
        }
        for (pid, Holding { number, scope, .. }) in ended {
            let (owner, requests) = (stand_in(pid), number..=number);
            let release = LockRelease { owner, scope, requests, is_barrier: false };
            channel.send(ToManager::Release(release));
        }
        self.is_new = false;
        if let Some(version) = self.owed.take() {
            channel.send(ToManager::Watching(version));
        }
    }

    /// Each owner of a user's locks, and the backend whose end it waits for.
    pub fn waits(&self) -> impl Iterator<Item = (LockOwner, i32)> {
        self.by_pid.keys().map(|&pid| (stand_in(pid), pid))
    }
}
