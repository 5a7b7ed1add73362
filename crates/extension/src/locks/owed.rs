//! Takes the locks of a bulk query in batches, behind its writes. `README.md` has the argument.
//!
//! A lock is owed only while nothing but that query and its foreign keys run, so nobody can act on the write
//! before it has its lock. A rival may commit in between. So once it has the locks, the query asks the member's
//! certifier about their claims, and fails where its `COMMIT` would have.
//!
//! The followers of a [convoy] owe theirs until the hand-off, since nobody hears of them before that.

use std::rc::Rc;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, SubTransactionId};

use super::{first_writer, held};
use crate::capture::convoy;
use crate::capture::transaction::snapshot;
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::lifetime::PerClient;
use crate::pg::{catalog, isolation, lock_queue};

/// What the operations of one subtransaction in one table have gone ahead without.
#[derive(Clone)]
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

/// Operations on rows since a query last began or ended, other than one behind a foreign key.
static STREAK: PerClient<usize> = PerClient::new(0);

const TOP_SUBTRANSACTION: SubTransactionId = 1;

static IS_FORBIDDEN: Local<bool> = Local::new(false);

/// The last of the debts that has a lock which the running follower needs.
static FOLLOWERS_LAST_DEBT: Local<Option<usize>> = Local::new(None);

/// For the rest of the transaction, code may act outside it, read the clock or catch an error without our hearing of that.
pub fn forbid() {
    flush();
    // From now on it would not notice that it needs what an earlier rider owes.
    if convoy::is_following() {
        settle();
    }
    IS_FORBIDDEN.set(true);
}

/// Whether the running rider leaves its locks to the hand-off.
pub fn is_until_hand_off() -> bool {
    convoy::is_following_with_locks() && !IS_FORBIDDEN.get()
}

pub fn begin_follower() {
    FOLLOWERS_LAST_DEBT.set(None);
    if is_until_hand_off() {
        announce(Debtor::Convoy);
    }
}

/// Gets a follower the locks of what it has done so far, before it takes another, or learns of something
/// that no check covers. Their last holders may have drawn from a sequence, for one.
pub fn settle_for_follower() {
    // What it has caught may be a refusal.
    convoy::refuse_caught_error();
    if FOLLOWERS_LAST_DEBT.get().is_some() {
        settle();
    }
}

pub fn note_operation() {
    STREAK.with(|streak| *streak += 1);
}

/// Whether the running query has done so many operations by itself, and calls nothing that can act outside,
/// or catch an error unseen.
pub fn may_follow(operations: usize) -> bool {
    STREAK.get() >= operations && !super::has_reached_out() && !IS_FORBIDDEN.get()
}

/// Notes the locks that an operation has gone ahead without, and takes them if that fills a batch.
pub fn add(table: &Rc<Table>, locks: &[Lock], claims: Vec<(Position, Claim)>) {
    if COUNT.get() + locks.len() > LOCKS_PER_REQUEST_MAX {
        settle();
    }
    COUNT.set(COUNT.get() + locks.len());
    // A follower that rolls a subtransaction back does not commit, so the debts of all can share a request.
    let is_follower = convoy::is_following();
    let subtransaction = if is_follower { TOP_SUBTRANSACTION } else { running_subtransaction() };
    DEBTS.with(|debts| {
        let is_ours = |it: &Debt| (it.table.key, it.subtransaction) == (table.key, subtransaction);
        // A follower gets no lock before those that it needed earlier.
        let from = FOLLOWERS_LAST_DEBT.get().unwrap_or(0);
        let at = (from..debts.len()).find(|&at| is_ours(&debts[at])).unwrap_or_else(|| {
            announce(Debtor::Any);
            let (locks, claims) = Default::default();
            debts.push(Debt { table: table.clone(), subtransaction, locks, claims });
            debts.len() - 1
        });
        debts[at].locks.extend(locks);
        debts[at].claims.extend(claims);
        FOLLOWERS_LAST_DEBT.set(is_follower.then_some(at));
    });
}

#[derive(Clone, Copy)]
enum Debtor {
    Any,
    Convoy,
}

/// The lock of PostgreSQL's by which a transaction shows others that it owes locks, or has owed any.
/// It is the speculative token 0, which PostgreSQL never uses.
fn sign_of(xid: pg_sys::TransactionId, debtor: Debtor) -> pg_sys::LOCKTAG {
    pg_sys::LOCKTAG {
        locktag_field1: xid.into(),
        locktag_field3: debtor as _,
        locktag_type: pg_sys::LockTagType::LOCKTAG_SPECULATIVE_TOKEN as _,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
        ..Default::default()
    }
}

fn announce(debtor: Debtor) {
    // SAFETY: a transaction is running, and nobody else asks for this lock.
    unsafe {
        let sign = sign_of(pg_sys::GetTopTransactionId(), debtor);
        pg_sys::LockAcquire(&sign, pg_sys::ExclusiveLock as _, false, false);
    }
}

fn has_announced(xid: pg_sys::TransactionId, debtor: Debtor) -> bool {
    // SAFETY: the parent of one that was running just now is still known.
    let top = || unsafe { pg_sys::SubTransGetTopmostTransaction(xid) };
    xid != pg_sys::InvalidTransactionId && lock_queue::is_held(&sign_of(top(), debtor))
}

/// Whether this is the id of another running transaction that has owed locks, or of a part of one.
pub fn is_debtor(xid: pg_sys::TransactionId) -> bool {
    has_announced(xid, Debtor::Any)
}

/// Likewise for a convoy, from before its first follower goes ahead of a lock.
pub fn is_convoy(xid: pg_sys::TransactionId) -> bool {
    has_announced(xid, Debtor::Convoy)
}

/// Waits for the locks that are owed, and raises `40001` if a rival has got in before them. Those of outer
/// subtransactions also stay owed, since a rollback of this one would release them.
pub fn settle() {
    FOLLOWERS_LAST_DEBT.set(None);
    for at in 0..DEBTS.with(|debts| debts.len()) {
        let Debt { table, mut locks, claims, .. } = DEBTS.with(|debts| debts[at].clone());
        held::acquire(table.key, &mut locks, true);
        held::keep_all();
        first_writer::check_granted(&table, claims);
        first_writer::check();
    }
    roll_back_to(running_subtransaction());
}

/// A query is about to start with these executor flags, or has run. If it is within another, that one must not owe
/// any lock meanwhile.
///
/// # Safety
/// `query` has a destination.
pub unsafe fn at_edge_of(query: &pg_sys::QueryDesc, flags: i32) {
    // SAFETY: as the caller promises.
    if !unsafe { super::running::is_for_foreign_key(query, flags) } && !catalog::is_querying() {
        flush();
    }
}

/// Likewise before a utility statement, and before a block that would catch the error of a wait.
///
/// A snapshot that is yet to be read with moves, so as to see what the locks' last holder did through another
/// connection. Any other would miss that on PostgreSQL too.
pub fn flush() {
    STREAK.set(0);
    if COUNT.get() > 0 && !convoy::is_following() {
        settle();
        if isolation::is_read_committed() {
            let _ = snapshot::advance();
        }
    }
}

/// Forgets the debts that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    IS_FORBIDDEN.with(|it| *it &= subtransaction != 0);
    FOLLOWERS_LAST_DEBT.set(None);
    DEBTS.with(|debts| {
        debts.retain(|it| it.subtransaction < subtransaction);
        COUNT.set(debts.iter().map(|it| it.locks.len()).sum());
    });
}

fn running_subtransaction() -> SubTransactionId {
    // SAFETY: it only reads the state of the running transaction.
    unsafe { pg_sys::GetCurrentSubTransactionId() }
}
