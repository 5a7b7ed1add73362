//! Reaches hash tables that PostgreSQL keeps in private variables.
//!
//! Each table has a memory context, whose identifier is the table's name. That name is stored right
//! after the table's record, at a distance that a table of our own shows.

use std::ffi::CStr;
use std::iter::successors;
use std::sync::LazyLock;

use pgrx::pg_sys::{self, HTAB, MemoryContext};

use crate::pg::sys::unguarded::{hash_seq_init, hash_seq_search};

static NAME_OFFSET: LazyLock<usize> = LazyLock::new(|| {
    let sizes = pg_sys::HASHCTL { keysize: 8, entrysize: 8, ..Default::default() };
    let flags = pg_sys::HASH_ELEM | pg_sys::HASH_BLOBS;
    // SAFETY: the table is ours, and is allocated in its own context.
    unsafe {
        let table = pg_sys::hash_create(c"interlock probe".as_ptr(), 1, &sizes, flags as _);
        let offset =
            (*pg_sys::GetMemoryChunkContext(table.cast())).ident.addr().wrapping_sub(table.addr());
        assert!(
            offset < pg_sys::GetMemoryChunkSpace(table.cast()),
            "a hash table does not hold its name"
        );
        pg_sys::hash_destroy(table);
        offset
    }
});

/// The table of this name that was created under `parent`.
///
/// # Safety
/// `parent` is a live context.
pub unsafe fn find(parent: MemoryContext, name: &CStr) -> Option<*mut HTAB> {
    // SAFETY: the links between contexts are null or valid, and an identifier is null or a C string.
    unsafe {
        successors((*parent).firstchild.as_ref(), |it| it.nextchild.as_ref())
            .find(|it| {
                !it.ident.is_null()
                    && CStr::from_ptr(it.name) == c"dynahash"
                    && CStr::from_ptr(it.ident) == name
            })
            .map(|it| it.ident.byte_sub(*NAME_OFFSET).cast_mut().cast())
    }
}

/// All of a table's entries, in no order.
///
/// # Safety
/// `table` is a live table.
pub unsafe fn entries<T>(table: *mut HTAB) -> Vec<*mut T> {
    let mut scan = pg_sys::HASH_SEQ_STATUS::default();
    // SAFETY: as the caller promises. A scan that reaches its end needs no closing.
    unsafe {
        let mut all = Vec::with_capacity(pg_sys::hash_get_num_entries(table) as usize);
        hash_seq_init(&mut scan, table);
        all.extend(
            std::iter::repeat_with(|| hash_seq_search(&mut scan).cast::<T>())
                .take_while(|it| !it.is_null()),
        );
        all
    }
}
