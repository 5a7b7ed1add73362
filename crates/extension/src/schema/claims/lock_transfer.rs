//! Has workers hold a transaction's table locks where its own backend does not, and passes those
//! locks from one to the next without a gap.
//!
//! The hand-off rolls the client's transaction back. Without this, whoever queued for one of its
//! locks would get it, and the commit would have to wait for them. So the next holder takes each lock
//! while the last still has it, and the queue never moves. Two can hold conflicting locks in this way,
//! but never use them together: each waits for all other holders before it does any work.

use interlock_changes::schema::Name;
use interlock_link::BackendRpc;
use interlock_writeset::{FenceId, Key, codec};
use pgrx::pg_sys::{self, Datum, Oid};

use super::table_locks;
use crate::capture::transaction;
use crate::data::values::well_formed;
use crate::pg::backend::{Local, argument};
use crate::pg::lock_queue::idle_tag;
use crate::pg::settings::require_applier;
use crate::pg::{catalog, compat, isolation, link};
use crate::schema::online::steps::await_lockers;
use crate::sql_function;

sql_function!("interlock_close_gate", close_gate);
sql_function!("interlock_take_over_locks", take_over_locks);
sql_function!("interlock_release_locks", release_locks);

/// The locks that this worker holds for a transaction, from its first until its replay begins.
static KEPT: Local<Option<Vec<(Oid, u32)>>> = Local::new(None);

/// Has a worker on this member take the transaction's strong locks too. The transaction must take
/// no lock afterwards, since it could wait for that worker.
pub fn offer(is_job: bool) {
    offer_if(|| isolation::is_locking() || is_job && table_locks::holds_any());
}

/// As [`offer`], for the steps of a `CONCURRENTLY` statement, which keep locks only behind gates.
pub fn offer_if_locking() {
    offer_if(isolation::is_locking);
}

fn offer_if(is_wanted: impl Fn() -> bool) {
    if let Some(fence) = transaction::fence().filter(|_| is_wanted()) {
        link::call(&BackendRpc::TakeOverLocks { fence, pid: std::process::id() as i32 });
    }
}

/// Takes the locks that this member's gate should have, and ends that gate. If it has failed to get
/// one, the table still has users, who must be able to go on. Then this backend queues for it.
pub fn take_from_gate(fence: FenceId, locks: &[(Oid, u32)]) {
    let is_gated = |&(table, mode): &(Oid, u32)| {
        let idle = compat::holders_of(idle_tag(), pg_sys::AccessExclusiveLock);
        compat::lock_holders(table, mode).iter().all(|it| idle.contains(it))
    };
    let (gated, others): (Vec<_>, Vec<_>) = locks.iter().copied().partition(is_gated);
    compat::lock_regardless(&gated);
    link::call(&BackendRpc::OpenGate(fence));
    await_other_holders(&gated);
    // SAFETY: any OID may be locked.
    others.iter().for_each(|&(table, mode)| unsafe { pg_sys::LockRelationOid(table, mode as _) });
}

/// Waits until nobody shares these locks, which were taken beside other holders.
fn await_other_holders(locks: &[(Oid, u32)]) {
    locks.iter().for_each(|&(table, mode)| await_lockers(table, mode));
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
}

/// Notes locks that this worker is about to take, and lets appliers pass them.
fn keep(locks: &[(Oid, u32)]) {
    if KEPT.with(|kept| kept.is_none()) {
        // SAFETY: a lock needs no object behind its tag.
        unsafe { pg_sys::LockAcquire(&idle_tag(), pg_sys::AccessShareLock as _, false, false) };
    }
    KEPT.with(|kept| kept.get_or_insert_default().extend(locks));
}

/// Releases a lock that an earlier statement of this transaction took.
fn release(tag: pg_sys::LOCKTAG, mode: u32) {
    // SAFETY: the transaction has owned it since that statement ended. An abort resets the owner.
    unsafe {
        let owner = pg_sys::CurrentResourceOwner;
        pg_sys::CurrentResourceOwner = pg_sys::TopTransactionResourceOwner;
        pg_sys::LockRelease(&tag, mode as _, false);
        pg_sys::CurrentResourceOwner = owner;
    }
}

/// Queues for locks on tables, by their names.
///
/// # Safety
/// The function is strict, and takes one `bytea`.
unsafe fn close_gate(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.close_gate()");
    // SAFETY: as the caller promises.
    let named: Vec<(Name, u32)> = well_formed(codec::decode(unsafe { argument(call) }));
    let find = |(name, mode): &(Name, u32)| Some((catalog::find(name)?, *mode));
    let locks: Vec<_> = named.iter().filter_map(find).collect();
    keep(&locks);
    // SAFETY: any OID may be locked.
    locks.iter().for_each(|&(table, mode)| unsafe { pg_sys::LockRelationOid(table, mode as _) });
    Datum::null()
}

/// Takes the strong table locks of the backend with a process id.
///
/// # Safety
/// As for [`close_gate`].
unsafe fn take_over_locks(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.take_over_locks()");
    // SAFETY: as the caller promises.
    let pid = well_formed(codec::decode(unsafe { argument(call) }));
    let mut locks = catalog::locks_of(pid, pg_sys::ShareLock);
    locks.retain(|it| catalog::Class::of(it.0).is_some_and(|it| it.is_lockable()));
    keep(&locks);
    compat::lock_regardless(&locks);
    Datum::null()
}

/// Releases the tables that have some keys.
///
/// # Safety
/// As for [`close_gate`].
unsafe fn release_locks(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.release_locks()");
    // SAFETY: as the caller promises.
    let keys: Vec<Key> = well_formed(codec::decode(unsafe { argument(call) }));
    let Some(mut kept) = KEPT.with(Option::take) else { return Datum::null() };
    let goes = |table| catalog::Class::of(table).is_some_and(|it| keys.contains(&it.name().key()));
    for (table, mode) in kept.extract_if(.., |it| goes(it.0)) {
        release(crate::pg::lock_queue::relation_tag(table), mode);
    }
    KEPT.set(Some(kept));
    Datum::null()
}

/// Makes the locks of a worker that began early its own, and gives it the snapshot that it would
/// have taken now.
pub fn before_replay() {
    if let Some(kept) = KEPT.with(Option::take) {
        release(idle_tag(), pg_sys::AccessShareLock);
        await_other_holders(&kept);
        // SAFETY: a transaction is running, under snapshot isolation, and has read nothing.
        unsafe {
            compat::move_snapshot(pg_sys::GetTransactionSnapshot(), pg_sys::GetLatestSnapshot())
        };
    }
}

/// Forgets the locks that this worker kept, which PostgreSQL has now released.
pub fn on_transaction_end() {
    KEPT.set(None);
}
