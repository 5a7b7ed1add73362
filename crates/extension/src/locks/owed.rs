//! Takes a bulk statement's locks in batches, after its writes and before it ends.
//!
//! A rival may commit between a write and its lock. So once it has the locks, the statement asks the member's
//! certifier about their claims, and fails where its `COMMIT` would have. See `README.md`.

use std::rc::Rc;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, SubTransactionId};

use super::unguarded::{Reads, WHILE_OWING};
use super::{Unused, first_writer, held};
use crate::capture::transaction;
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::lock_queue;

/// What the operations of one subtransaction in one table have gone ahead without.
struct Debt {
    table: Rc<Table>,
    subtransaction: SubTransactionId,
    locks: Vec<Lock>,
    /// Each with the position from which it will be certified.
    claims: Vec<(Position, Claim)>,
}

/// Those of the running subtransaction, and of the ones within it, come last.
static DEBTS: Local<Vec<Debt>> = Local::new(Vec::new());

/// How many locks they hold in all.
static COUNT: Local<usize> = Local::new(0);

/// Notes the locks that an operation has gone ahead without, and takes them if that fills a batch.
pub fn add(table: &Rc<Table>, locks: &[Lock], claims: Vec<(Position, Claim)>) {
    if COUNT.get() + locks.len() > LOCKS_PER_REQUEST_MAX {
        settle();
    }
    COUNT.set(COUNT.get() + locks.len());
    WHILE_OWING.with(Reads::note_write);
    let subtransaction = running_subtransaction();
    DEBTS.with(|debts| {
        let is_ours = |it: &Debt| (it.table.key, it.subtransaction) == (table.key, subtransaction);
        if let Some(debt) = debts.iter_mut().rfind(|it| is_ours(it)) {
            debt.locks.extend(locks);
            debt.claims.extend(claims);
        } else {
            announce();
            debts.push(Debt { table: table.clone(), subtransaction, locks: locks.into(), claims });
        }
    });
}

/// The lock of PostgreSQL's by which a transaction shows others that it owes locks, or has owed any.
/// It is the speculative token 0, which PostgreSQL never uses.
fn sign_of(xid: pg_sys::TransactionId) -> pg_sys::LOCKTAG {
    pg_sys::LOCKTAG {
        locktag_field1: xid.into(),
        locktag_type: pg_sys::LockTagType::LOCKTAG_SPECULATIVE_TOKEN as _,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
        ..Default::default()
    }
}

fn announce() {
    // SAFETY: the transaction has written, and nobody else asks for this lock.
    unsafe {
        let sign = sign_of(pg_sys::GetTopTransactionId());
        pg_sys::LockAcquire(&sign, pg_sys::ExclusiveLock as _, false, false);
    }
}

/// Whether this is the id of another running transaction that has owed locks, or of a part of one.
pub fn is_debtor(xid: pg_sys::TransactionId) -> bool {
    // SAFETY: the parent of one that was running just now is still known.
    xid != pg_sys::InvalidTransactionId
        && lock_queue::is_held(&sign_of(unsafe { pg_sys::SubTransGetTopmostTransaction(xid) }))
}

pub fn has_debts() -> bool {
    COUNT.get() > 0
}

/// Waits for the locks that are owed, and raises `40001` if a rival has got in before them. Those of outer
/// subtransactions stay owed, since a rollback of this one would release them.
pub fn settle() {
    if DEBTS.with(|debts| debts.is_empty()) {
        return;
    }
    let subtransaction = running_subtransaction();
    let (tables, mut locks): (Vec<_>, _) = DEBTS.with(|debts| {
        let due = debts.iter().filter(|it| it.subtransaction >= subtransaction);
        (
            due.clone().map(|it| it.table.key).collect(),
            due.flat_map(|it| &it.locks).copied().collect(),
        )
    });
    held::acquire(&tables, &mut locks, true);
    for Debt { table, claims, .. } in take_from(subtransaction) {
        first_writer::check_granted(&table, claims);
    }
    first_writer::check();
}

/// Raises `40001` if one of these locks, just granted, was owed during a read that may have missed its last holder.
pub fn check_reads(locks: &[Lock], released: Position) {
    let is_granted = |owed: &Lock| locks.iter().any(|it| it.key == owed.key);
    if WHILE_OWING.with(|it| it.first_outdated()).is_some_and(|at| at < released)
        && DEBTS.with(|debts| debts.iter().flat_map(|it| &it.locks).any(is_granted))
    {
        super::note_unheard(Unused::Last);
        transaction::raise_missed_holder();
    }
}

/// Forgets the debts that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    take_from(subtransaction);
}

fn take_from(subtransaction: SubTransactionId) -> Vec<Debt> {
    let taken = DEBTS.with(|debts| {
        debts.split_off(debts.partition_point(|it| it.subtransaction < subtransaction))
    });
    COUNT.set(COUNT.get() - taken.iter().map(|it| it.locks.len()).sum::<usize>());
    if COUNT.get() == 0 {
        WHILE_OWING.set(Reads::NONE);
    }
    taken
}

fn running_subtransaction() -> SubTransactionId {
    // SAFETY: it only reads the state of the running transaction.
    unsafe { pg_sys::GetCurrentSubTransactionId() }
}
