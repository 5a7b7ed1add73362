//! Gives a new type the same OID on every member. Drivers keep those of types, and use them after a failover.
//!
//! A replay numbers its types from a place that follows from the statement's nonce. It passes over
//! the numbers of types that exist or have existed, since backends never forget what a number was.
//! Nothing that is replicated relies on the result.
//!
//! PostgreSQL has no hook for this. But it looks for each number that it draws in the index of
//! `pg_type`, and draws again if it finds a row. So the first search is made to find one, and the
//! second draw comes from a copy of the counters that only this process sees.

use std::ffi::{c_int, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, IndexScanDesc, Oid, ScanKey, SysCacheIdentifier};
use pgrx::{PgRelation, pg_guard};

use crate::data::values::common_oids::FIRST_COMMON;
use crate::data::values::{Type, tombstones};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, null};
use crate::pg::compat;

pub const TYPES_BY_OID: Oid = Oid::from_u32(2703);

/// How far the choice of one type's OID has come.
#[derive(Clone, Copy)]
enum Draw {
    None,
    /// The member's own number is being turned down, in favor of this one.
    Rejecting(Oid),
    /// This one is being drawn.
    Repeating(Oid),
}

static DRAW: Local<Draw> = Local::new(Draw::None);

/// The next number to try, counted from [`FIRST_COMMON`] and around.
static NEXT: Local<u32> = Local::new(0);

/// The methods of the B-tree, while ours stand in for them.
static ORIGINAL: Local<(pg_sys::amrescan_function, pg_sys::amendscan_function)> =
    Local::new((None, None));

/// Whether the client's transaction has numbered types as their replay will.
static HAS_TENTATIVE: Local<bool> = Local::new(false);

/// Runs an extension's script at its origin, where Django looks its types up before the commit.
/// Other statements are left out: they are many, and nothing retires the numbers of one that is rolled back.
pub fn tentatively<R>(nonce: u64, run: impl FnOnce() -> R) -> R {
    HAS_TENTATIVE.set(true);
    from_nonce(nonce, run)
}

/// The tentative types are gone, and their numbers may come back with other functions behind them.
pub fn on_transaction_end() {
    if HAS_TENTATIVE.with(std::mem::take) {
        Type::forget_all();
    }
}

/// Runs the statement that has this nonce.
pub fn from_nonce<R>(nonce: u64, run: impl FnOnce() -> R) -> R {
    /// An index keeps its copy of the methods while it is open.
    struct Restore(PgRelation, *mut pg_sys::ErrorContextCallback);
    impl Drop for Restore {
        fn drop(&mut self) {
            compat::use_shared_counters();
            DRAW.set(Draw::None);
            // SAFETY: the index is open, and the other is a plain global.
            unsafe {
                let methods = &mut *(*self.0.as_ptr()).rd_indam;
                (methods.amrescan, methods.amendscan) = ORIGINAL.with(std::mem::take);
                pg_sys::error_context_stack = self.1;
            }
        }
    }
    assert!(ORIGINAL.get().0.is_none(), "a schema change within another");
    NEXT.set(nonce as u32);
    let index = catalog::open(TYPES_BY_OID, pg_sys::AccessShareLock);
    // SAFETY: the index is open, and the methods are this backend's own copy. The callback outlives
    // its place on the stack of contexts.
    unsafe {
        let methods = &mut *(*index.as_ptr()).rd_indam;
        ORIGINAL.set((methods.amrescan.replace(restart), methods.amendscan.replace(end)));
        let previous = pg_sys::error_context_stack;
        let mut context =
            pg_sys::ErrorContextCallback { previous, callback: Some(on_report), arg: null() };
        let _restore = Restore(index, previous);
        pg_sys::error_context_stack = &raw mut context;
        run()
    }
}

/// An error must not leave the copy in place, whoever catches it.
unsafe extern "C-unwind" fn on_report(_argument: *mut c_void) {
    compat::use_shared_counters();
}

/// The next number that no type has or has had. Rows that never committed are the member's own, and do not count.
fn next_free() -> Oid {
    loop {
        pgrx::check_for_interrupts!();
        let offset = NEXT.with(|next| std::mem::replace(next, next.wrapping_add(1)));
        let oid = Oid::from(FIRST_COMMON + offset % FIRST_COMMON);
        if catalog::with_row(SysCacheIdentifier::TYPEOID, oid, |_| ()).is_none()
            && tombstones::epitaph(pg_sys::TypeRelationId, oid).is_none()
        {
            // An earlier try of this statement has given it the same number.
            Type::forget(oid);
            return oid;
        }
    }
}

/// What to look for in place of a number that has just been drawn.
fn substitute_for(drawn: Oid) -> Oid {
    match DRAW.with(|draw| std::mem::replace(draw, Draw::None)) {
        Draw::Repeating(wanted) if drawn == wanted => Oid::INVALID,
        // An error came between, and was caught.
        Draw::Repeating(_) | Draw::Rejecting(_) => drawn,
        Draw::None => {
            DRAW.set(Draw::Rejecting(next_free()));
            pg_sys::BOOLOID
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn restart(
    scan: IndexScanDesc,
    keys: ScanKey,
    key_count: c_int,
    orders: ScanKey,
    order_count: c_int,
) {
    compat::use_shared_counters();
    let original = ORIGINAL.get().0.expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and the B-tree copies its keys.
    unsafe {
        let mut key = (is_for_draw(scan) && !keys.is_null()).then(|| *keys);
        if let Some(key) = &mut key {
            key.sk_argument = substitute_for(Oid::from(key.sk_argument.value() as u32)).into();
        }
        let keys = key.as_mut().map_or(keys, std::ptr::from_mut);
        pg_guard_ffi_boundary(|| original(scan, keys, key_count, orders, order_count));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn end(scan: IndexScanDesc) {
    let original = ORIGINAL.get().1.expect("it is saved when it is replaced");
    // SAFETY: this is the caller's argument. Up to `restart`, PostgreSQL only draws, and opens an
    // index that we have open and locked. So it hears no invalidation, and takes no snapshot.
    unsafe {
        let was_for_draw = is_for_draw(scan);
        pg_guard_ffi_boundary(|| original(scan));
        if let (true, Draw::Rejecting(wanted)) = (was_for_draw, DRAW.get()) {
            DRAW.set(Draw::Repeating(wanted));
            compat::use_own_counters(wanted);
        }
    }
}

/// Only the search for a free OID looks for one number among all rows, dead or alive.
///
/// # Safety
/// The scan is open.
unsafe fn is_for_draw(scan: IndexScanDesc) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        (*scan).numberOfKeys == 1
            && std::ptr::eq((*scan).xs_snapshot, &raw const pg_sys::SnapshotAnyData)
    }
}
