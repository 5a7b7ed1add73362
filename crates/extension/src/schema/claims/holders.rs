//! Waits for the transactions on this member that hold a table, without joining the lock's queue.
//!
//! The wait is PostgreSQL's own for the end of a transaction, so that `pg_blocking_pids` shows it. A lock
//! can also go with a savepoint. So the waiter says what it wants, and a holder that no longer has that lets it go.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{self, Oid};

use super::fences::while_awaiting_table;
use crate::pg::backend::Local;
use crate::pg::compat::{self, LockHolder};

/// A lock that is held for longer is taken to last until the end of its transaction or savepoint.
const BRIEF_HOLD: Duration = Duration::from_millis(25);

/// The lock for whose sake a backend waits for a transaction.
struct Wish {
    /// The backend, or 0. One that exits while it waits leaves its wish behind.
    pid: AtomicU32,
    table: AtomicU32,
    mode: AtomicU32,
}

/// One for each backend, by its id.
static WISHES: Local<*const Wish> = Local::new(std::ptr::null());

fn wish_count() -> usize {
    // SAFETY: a plain global, which is set before shared memory is requested.
    unsafe { pg_sys::MaxBackends as usize + 1 }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(wish_count() * size_of::<Wish>()) };
}

pub fn attach_memory() {
    let (size, mut found) = (wish_count() * size_of::<Wish>(), false);
    // SAFETY: only the postmaster runs this, and zeroes are valid.
    unsafe {
        let wishes = pg_sys::ShmemInitStruct(c"interlock table waits".as_ptr(), size, &mut found);
        if !found {
            wishes.cast::<u8>().write_bytes(0, size);
        }
        WISHES.set(wishes.cast());
    }
}

fn wishes() -> &'static [Wish] {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    unsafe { std::slice::from_raw_parts(WISHES.get(), wish_count()) }
}

/// Waits for the transactions on this member that are in the way of a lock now. It joins no queue
/// and has raised no fence, so nobody waits behind it and those transactions can commit.
pub fn await_holders(table: Oid, mode: u32) {
    await_each(table, mode, |it| await_release(it, table, mode));
}

/// Likewise, but until those transactions end, since one that lets go of the table may take it again.
pub fn outlast_holders(table: Oid, mode: u32) {
    await_each(table, mode, LockHolder::await_end);
}

fn await_each(table: Oid, mode: u32, wait: impl Fn(LockHolder)) {
    let holders = lasting_holders(table, mode);
    if !holders.is_empty() {
        while_awaiting_table(|| holders.into_iter().for_each(wait));
        // The last one's write set has only just been handed off, and should get ahead of the fence.
        std::thread::sleep(BRIEF_HOLD);
    }
}

/// Those who are in the way of a lock now, and still are a moment later. That leaves out whoever
/// releases it before the end of their transaction, as a look at a table's size does.
fn lasting_holders(table: Oid, mode: u32) -> Vec<LockHolder> {
    let (start, mut holders) = (Instant::now(), compat::lock_holders(table, mode));
    while !holders.is_empty() && start.elapsed() < BRIEF_HOLD {
        std::thread::sleep(Duration::from_millis(1));
        pgrx::check_for_interrupts!();
        let still = compat::lock_holders(table, mode);
        holders.retain(|holder| still.contains(holder));
    }
    holders
}

fn await_release(holder: LockHolder, table: Oid, mode: u32) {
    struct Withdraw(&'static Wish);
    impl Drop for Withdraw {
        fn drop(&mut self) {
            self.0.pid.store(0, SeqCst);
        }
    }
    let wish = &wishes()[compat::backend_id() as usize];
    wish.table.store(table.to_u32(), SeqCst);
    wish.mode.store(mode, SeqCst);
    wish.pid.store(std::process::id(), SeqCst);
    let _withdraw = Withdraw(wish);
    if compat::lock_holders(table, mode).contains(&holder) {
        holder.await_end();
    }
}

/// The table and the mode for whose sake the backend with this process id waits for another's end, if it does.
pub fn wish_of(pid: i32) -> Option<(Oid, u32)> {
    let wish = wishes().iter().find(|it| pid != 0 && it.pid.load(SeqCst).cast_signed() == pid)?;
    Some((wish.table.load(SeqCst).into(), wish.mode.load(SeqCst)))
}

/// Lets go those who wait for this transaction only for locks that have just gone with a savepoint.
pub fn after_locks_released() {
    compat::release_own_waiters(|pid| {
        let wish = wishes().iter().find(|it| it.pid.load(SeqCst).cast_signed() == pid);
        wish.is_some_and(|it| !holds_against(it.table.load(SeqCst).into(), it.mode.load(SeqCst)))
    });
}

fn holds_against(table: Oid, mode: u32) -> bool {
    let tag = crate::pg::lock_queue::relation_tag(table);
    // SAFETY: each of these modes has a row in the table of conflicts.
    (1..=pg_sys::AccessExclusiveLock).any(|held| unsafe {
        pg_sys::DoLockModesConflict(held as _, mode as _) && compat::is_lock_held(&tag, held as _)
    })
}
