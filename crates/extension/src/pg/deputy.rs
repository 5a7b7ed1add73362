//! How the other backends get past the locks of the deputy, which holds the group's strong table locks on
//! this member. `../locks/README.md` has the argument.

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64};

use interlock_writeset::Position;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, PGPROC};

use crate::pg::backend::Local;
use crate::pg::shared_memory::attach_zeroed;
use crate::pg::{compat, lock_queue};

/// What the deputy must know of one backend. The slot of id 0, which none has, is the deputy's own.
#[repr(C, align(64))]
struct Slot {
    /// The backend's process id while it rehearses lost locks. In slot 0, the deputy's.
    pid: AtomicI32,
    /// The id of its last transaction that was handed off.
    hand_off: AtomicU32,
    /// In slot 0, [`last_lapse`].
    lapse: AtomicU64,
}

static SLOTS: Local<*const Slot> = Local::new(std::ptr::null());

/// Some of the deputy's locks may be in this backend's lock group.
static HAS_BORROWED: Local<bool> = Local::new(false);

// On, the session's transactions neither hold up another member's table lock nor wait for it, as if that
// had been lost with an eviction. It is off because they then get `40001` where they could have waited.
// Turn it on to test that the claims alone keep the data right, or to hold a job open. There is no gain to
// measure. It takes a superuser, since it makes others lose too. See `journal/table-locks-on-every-member.md`.
static mut REHEARSES: bool = false;

pub fn define() {
    #[pg_guard]
    unsafe extern "C-unwind" fn assigned(is_on: bool, _extra: *mut c_void) {
        if let Some(slot) = own_slot() {
            slot.pid.store(if is_on { own_pid() } else { 0 }, SeqCst);
        }
    }
    // SAFETY: everything passed lives as long as the process.
    unsafe {
        pg_sys::DefineCustomBoolVariable(
            c"interlock.rehearse_lost_table_locks".as_ptr(),
            c"This session's table locks do not meet those of other members.".as_ptr(),
            c"".as_ptr(),
            &raw mut REHEARSES,
            false,
            pg_sys::GucContext::PGC_SUSET,
            0,
            None,
            Some(assigned),
            None,
        );
    }
}

fn slot_count() -> usize {
    // SAFETY: a plain global, which is set before shared memory is requested.
    unsafe { pg_sys::MaxBackends as usize + 1 }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(slot_count() * size_of::<Slot>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    SLOTS.set(unsafe { attach_zeroed(c"interlock deputy", slot_count()) }.as_ptr());
}

fn slots() -> &'static [Slot] {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    unsafe { std::slice::from_raw_parts(SLOTS.get(), slot_count()) }
}

fn own_slot() -> Option<&'static Slot> {
    let id = compat::backend_id();
    (1..slot_count() as i32).contains(&id).then(|| &slots()[id as usize])
}

fn own_pid() -> i32 {
    std::process::id().cast_signed()
}

/// Makes this backend the deputy, until it exits.
pub fn take_office() {
    #[pg_guard]
    unsafe extern "C-unwind" fn leave_office(_code: c_int, _argument: Datum) {
        begin_lapse();
        // SAFETY: its last transaction has ended. PostgreSQL would release these only with an abort.
        unsafe { pg_sys::LockReleaseSession(pg_sys::DEFAULT_LOCKMETHOD as _) };
        let _ = slots()[0].pid.compare_exchange(own_pid(), 0, SeqCst, SeqCst);
    }
    if slots()[0].pid.swap(own_pid(), SeqCst) != own_pid() {
        // SAFETY: it only registers the function.
        unsafe { pg_sys::on_shmem_exit(Some(leave_office), Datum::null()) };
    }
}

/// The deputy lacks a lock that it should hold, or is about to.
pub fn begin_lapse() {
    slots()[0].lapse.store(u64::MAX, SeqCst);
}

/// It holds all that it should, and no commit beyond `newest` has been visible.
pub fn end_lapse(newest: Position) {
    let _ = slots()[0].lapse.compare_exchange(u64::MAX, newest.0 + 1, SeqCst, SeqCst);
}

/// The deputy has lacked no lock since this position became visible.
pub fn last_lapse() -> Position {
    Position(slots()[0].lapse.load(SeqCst))
}

/// The deputy's process id, or 0.
pub fn pid() -> i32 {
    slots()[0].pid.load(SeqCst)
}

fn process() -> Option<*mut PGPROC> {
    // SAFETY: any number may be looked up, and 0 finds nothing.
    Some(unsafe { pg_sys::BackendPidGetProc(pid()) }).filter(|it| !it.is_null())
}

/// Whether this session rehearses lost locks.
pub fn rehearses() -> bool {
    // SAFETY: a setting, which only this thread writes.
    unsafe { REHEARSES }
}

pub fn is_rehearsing(backend: c_int, pid: i32) -> bool {
    backend > 0 && slots()[backend as usize].pid.load(SeqCst) == pid
}

/// Called before the rollback that releases the locks of a transaction which is handed off.
pub fn note_hand_off(xid: u32) {
    own_slot().inspect(|slot| slot.hand_off.store(xid, SeqCst));
}

/// The id of each backend's last transaction that was handed off.
pub fn last_hand_offs() -> Vec<u32> {
    slots().iter().map(|slot| slot.hand_off.load(SeqCst)).filter(|&xid| xid != 0).collect()
}

/// Lets this backend take any lock on these relations, ahead of those who wait for the deputy.
pub fn borrow(is_chosen: impl Fn(Oid) -> bool) {
    borrow_where(|relation, _| is_chosen(relation));
}

/// The same for a job's worker, and all relations that no other backend has borrowed.
pub fn borrow_the_rest() {
    borrow_where(|_, is_free| is_free);
}

fn borrow_where(is_chosen: impl Fn(Oid, bool) -> bool) {
    let Some(deputy) = process() else { return };
    HAS_BORROWED.set(true);
    // SAFETY: this is no parallel worker. PostgreSQL looks at groups only for those who are in one.
    let me = unsafe {
        pg_sys::BecomeLockGroupLeader();
        pg_sys::MyProc
    };
    compat::regroup_locks(
        deputy,
        |it, group| if is_chosen(it, group == deputy) { me } else { group },
    );
}

/// Undoes [`borrow`] for all relations but those that `stays`. It raises no error.
pub fn give_back(stays: impl Fn(Oid) -> bool) {
    if let Some(deputy) = HAS_BORROWED.get().then(process).flatten() {
        // SAFETY: a plain global.
        let me = unsafe { pg_sys::MyProc };
        compat::regroup_locks(
            deputy,
            |it, group| if group == me && !stays(it) { deputy } else { group },
        );
    }
}

/// Gives back all that was borrowed.
pub fn give_back_all() {
    give_back(|_| false);
    HAS_BORROWED.set(false);
}

/// Whether the deputy has a lock on this relation.
pub fn holds(relation: Oid) -> bool {
    let (tag, any) = (lock_queue::relation_tag(relation), pg_sys::AccessExclusiveLock);
    pid() != 0 && lock_queue::holders(&tag, any as _).contains(&pid())
}

/// Takes a lock for an applier, if only the deputy and those who wait are in its way.
pub fn lock_past(relation: Oid, mode: u32) -> bool {
    let tag = lock_queue::relation_tag(relation);
    // Nobody can get in between the look and the lock, since the lock comes first.
    if pid() == 0 || !compat::seize_lock(relation, mode, false) {
        return false;
    }
    let holders = lock_queue::holders(&tag, mode as _);
    let has_passed = holders == [pid()];
    // SAFETY: the lock is held, and a transaction is running.
    unsafe {
        match has_passed {
            true => pg_sys::AcceptInvalidationMessages(),
            false => pg_sys::UnlockRelationOid(relation, mode as _),
        }
    }
    has_passed
}

/// Grants a backend the lock that it waits for, if that is on a chosen relation and only the deputy and
/// those who wait are in its way.
pub fn let_pass(pid: i32, is_chosen: impl Fn(Oid) -> bool) {
    process().inspect(|&deputy| compat::grant_past_holder(pid, deputy, is_chosen));
}
