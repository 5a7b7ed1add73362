//! The table locks of a schema change, in the group. `README.md` has the argument.

use interlock_link::{
    LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockRefusal, LockScope, TableMode, WaitPolicy,
};
use interlock_writeset::Key;
use pgrx::pg_sys;

use super::held::{self, Outcome};
use super::tables::{self, table_mode};
use crate::pg::catalog::Class;

/// A table's key, and one of PostgreSQL's modes.
pub type TableLock = (Key, u32);

/// Keeps other members' lockers out of the tables that a statement expects to lock, until it is
/// dropped. What the statement has really locked must be [confirmed](confirm) by then.
#[derive(Default)]
pub struct Approach {
    requests: Vec<u64>,
    pub has_waited: bool,
}

impl Approach {
    /// Waits for the present holders on other members, with nobody queued behind it, and then queues
    /// for those who came meanwhile. As for `LOCK TABLE`, it waits neither for these locks nor for
    /// `StrongTable` on `tables` while it has the other.
    pub fn begin(expected: &[TableLock], tables: &[Class]) -> Self {
        let mut approach = Self::default();
        let expected: Vec<_> = expected.iter().copied().filter(|&it| !is_held(it)).collect();
        if expected.is_empty() {
            return approach;
        }
        let mark = held::mark();
        let holders = approach.ask(&locks(&expected, LockMode::TableHolders));
        holders.unwrap_or_else(|refusal| super::raise_refusal(refusal));
        approach.queue(&expected);
        let mut strong = tables::locks_on(tables, LockMode::StrongTable);
        if held::acquire(&mut strong, false) == Outcome::Refused {
            approach.has_waited = true;
            approach.release();
            held::release_since(mark);
            tables::take(tables, LockMode::StrongTable, true);
            approach.queue(&expected);
        }
        approach
    }

    /// Busy tables are mostly used in one order. If that is not ours, it may be the reverse.
    fn queue(&mut self, expected: &[TableLock]) {
        let mut locks = locks(expected, LockMode::TableElsewhere);
        let mut outcome = self.ask(&locks);
        if locks.len() > 1 && matches!(outcome, Err(LockRefusal::Deadlock(_))) {
            self.release();
            locks.reverse();
            outcome = self.ask(&locks);
        }
        outcome.unwrap_or_else(|refusal| super::raise_refusal(refusal));
    }

    fn ask(&mut self, locks: &[Lock]) -> Result<(), LockRefusal> {
        for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
            let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
            let (number, grant) = super::try_request(locks, scope, policy, super::timeout())?;
            super::note_grant(locks, number, &grant);
            self.requests.push(number);
            self.has_waited |= grant.has_waited;
        }
        Ok(())
    }

    fn release(&mut self) {
        self.requests.drain(..).for_each(super::release_request);
    }
}

impl Drop for Approach {
    fn drop(&mut self) {
        self.release();
    }
}

/// A statement has these locks on this member. Waits for their last holders in the group, and has the
/// transaction see what all earlier ones did.
pub fn confirm(locked: &[TableLock]) {
    let missing: Vec<_> = locked.iter().copied().filter(|&it| !is_held(it)).collect();
    held::acquire(&mut locks(&missing, LockMode::Table), true);
}

/// For a change after which a table's rows, or the table itself, are locked by other keys. Waits for those
/// who hold the old ones, and keeps out others until the transaction ends. PostgreSQL has not waited for the
/// holders on this member, so `await_local` must, with nobody queued behind it.
pub fn retire_keys(tables: &[TableLock], await_local: impl Fn()) {
    /// A busy table is never free, so in the end it queues.
    const TRIES_MAX: u32 = 4;
    let missing: Vec<_> = tables.iter().copied().filter(|&it| !is_held(it)).collect();
    for tried in 1..=TRIES_MAX {
        let holders = Approach::default().ask(&locks(&missing, LockMode::TableHolders));
        holders.unwrap_or_else(|refusal| super::raise_refusal(refusal));
        let (mark, waits) = (held::mark(), tried == TRIES_MAX);
        if held::acquire(&mut locks(&missing, LockMode::Table), waits) != Outcome::Refused {
            break;
        }
        held::release_since(mark);
        await_local();
    }
    // With this one its job is aborted if the locks are lost.
    held::acquire(&mut locks(&missing, LockMode::TableElsewhere), true);
}

fn is_held((key, mode): TableLock) -> bool {
    let holds = |mode| held::covers(Lock { key, mode: LockMode::Table(table_mode(mode)) });
    holds(mode)
        || (mode.max(pg_sys::ShareRowExclusiveLock)..=pg_sys::AccessExclusiveLock).any(holds)
}

fn locks(tables: &[TableLock], kind: fn(TableMode) -> LockMode) -> Vec<Lock> {
    tables.iter().map(|&(key, mode)| Lock { key, mode: kind(table_mode(mode)) }).collect()
}
