//! Has every request for a lock on a relation or an object fail where it would queue.
//!
//! PostgreSQL has no hook for that. But a request first looks the lock up in the process's own table of
//! locks, so we replace that table's hash function.

use std::ffi::{CStr, c_char, c_void};
use std::ptr::null_mut;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, HASHACTION, LOCALLOCKTAG, LockAcquireResult, LockTagType, MemoryContext};

use crate::pg::backend::Local;
use crate::pg::sys::unguarded::hash_search_with_hash_value;

type Hash = unsafe extern "C-unwind" fn(*const c_void, usize) -> u32;

/// The first fields of `HTAB`, which is private to `dynahash.c`.
#[repr(C)]
struct Table {
    _storage: [*mut c_void; 2],
    hash: Hash,
    _other_functions: [*mut c_void; 3],
    context: MemoryContext,
    name: *const c_char,
}

/// The size of all its fields. The name lies just behind them.
const TABLE_BYTES: usize = 96;

#[derive(Clone, Copy)]
struct Hook {
    table: *mut Table,
    original: Hash,
    refuse: fn() -> !,
}

static HOOK: Local<Option<Hook>> = Local::new(None);
static MAY_QUEUE: Local<bool> = Local::new(true);

/// Prepares [`without_queueing`]. `refuse` raises the error for a lock that is not free.
pub fn intercept_lock_requests(refuse: fn() -> !) {
    // SAFETY: a table has a context of its own, which bears its name. The layout is checked before it is changed.
    unsafe {
        let first = (*pg_sys::TopMemoryContext).firstchild.as_mut();
        let context = std::iter::successors(first, |it| it.nextchild.as_mut())
            .find(|it| !it.ident.is_null() && CStr::from_ptr(it.ident) == c"LOCALLOCK hash")
            .expect("a backend has a table of its locks");
        let table: *mut Table = context.ident.byte_sub(TABLE_BYTES).cast_mut().cast();
        assert_eq!(((*table).name, (*table).context), (context.ident, &raw mut *context));
        let original = std::mem::replace(&mut (*table).hash, hash);
        HOOK.set(Some(Hook { table, original, refuse }));
    }
}

/// The locks that `run` takes are held until the subtransaction ends, even if it releases them.
pub fn without_queueing<R>(run: impl FnOnce() -> R) -> R {
    MAY_QUEUE.during(false, run)
}

/// Takes a lock that is not in the table yet, so that its request finds it held.
#[pg_guard]
unsafe extern "C-unwind" fn hash(key: *const c_void, key_bytes: usize) -> u32 {
    let Hook { table, original, refuse } = HOOK.get().expect("it was set with the function");
    // SAFETY: the key is one of this table's. A search has touched nothing when it asks for its hash.
    unsafe {
        let (value, wanted) = (original(key, key_bytes), &*key.cast::<LOCALLOCKTAG>());
        let kinds = [LockTagType::LOCKTAG_RELATION, LockTagType::LOCKTAG_OBJECT];
        let find = HASHACTION::HASH_FIND;
        let try_lock = || pg_sys::LockAcquire(&wanted.lock, wanted.mode, false, true);
        if !MAY_QUEUE.get()
            && kinds.contains(&wanted.lock.locktag_type.into())
            // A query takes no stronger one, but may ask whether it has that.
            && wanted.mode <= pg_sys::RowExclusiveLock as _
            && hash_search_with_hash_value(table.cast(), key, value, find, null_mut()).is_null()
            && MAY_QUEUE.during(true, try_lock) == LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
        {
            refuse();
        }
        value
    }
}
