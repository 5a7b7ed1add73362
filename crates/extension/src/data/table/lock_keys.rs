//! The keys that stand for the locks on a table or a view.

use std::rc::Rc;

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Oid};

use super::CACHE;
use crate::pg::catalog::Class;

/// Each of the three modes that ordinary statements take shares a key of its own. A stronger mode
/// claims exclusively the keys of those that it conflicts with.
#[derive(Clone)]
pub struct LockKeys {
    /// The relation's name, for error messages.
    pub name: Rc<str>,
    /// For `ROW EXCLUSIVE`.
    pub writers: Key,
    /// For `ROW SHARE`.
    pub row_lockers: Key,
    /// For `ACCESS SHARE`.
    pub readers: Key,
}

impl LockKeys {
    pub fn named(name: &Name) -> Self {
        let writers = name.key();
        let (row_lockers, readers) = (keys::row_lockers(writers), keys::readers(writers));
        Self { name: name.relation.as_str().into(), writers, row_lockers, readers }
    }

    /// The keys of a relation that is locked, unless it is a sequence or not the same on all members.
    pub fn of(relation: Oid) -> Option<Self> {
        let known = CACHE.with(|it| it.lock_keys.get(&relation).cloned().ok_or(it.invalidations));
        known.unwrap_or_else(|before| {
            let class = Class::of(relation);
            let class = class.filter(|it| it.is_lockable() && !it.is(pg_sys::RELKIND_SEQUENCE));
            let keys = class.map(|it| Self::named(&it.name()));
            CACHE.with(|it| {
                (it.invalidations == before).then(|| it.lock_keys.insert(relation, keys.clone()))
            });
            keys
        })
    }

    /// For a sequence, the key that is shared by those who draw from it. Ceilings share its own key.
    pub fn drawers(&self) -> Key {
        self.row_lockers
    }

    /// For a sequence, the key that is also shared by those of them whose writes take no locks.
    pub fn unlocked_drawers(&self) -> Key {
        self.readers
    }

    /// Reserved by a SERIALIZABLE job that has used the relation. Exclusive for a change that gives it a descendant,
    /// or after which its writers leave no marks for an index.
    pub fn scanners(&self) -> Key {
        keys::within(self.writers, b"scanners")
    }

    /// The key that a lock of `ROW EXCLUSIVE` mode or a weaker one shares.
    pub fn shared_by(&self, mode: u32) -> Key {
        match mode {
            pg_sys::AccessShareLock => self.readers,
            pg_sys::RowShareLock => self.row_lockers,
            _ => self.writers,
        }
    }

    /// The keys that a lock of `SHARE` mode or a stronger one claims exclusively.
    pub fn excluded_by(&self, mode: u32) -> impl Iterator<Item = Key> + use<> {
        let count = match mode {
            pg_sys::AccessExclusiveLock => 3,
            pg_sys::ExclusiveLock => 2,
            _ => 1,
        };
        [self.writers, self.row_lockers, self.readers].into_iter().take(count)
    }
}
