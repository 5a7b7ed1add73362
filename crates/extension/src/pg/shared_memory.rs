//! Finds a module's part of PostgreSQL's shared memory.

use std::ffi::CStr;

use pgrx::pg_sys;

/// The `count` values that go by this name. They start as zeroes.
///
/// # Safety
/// The postmaster is in its `shmem_startup_hook`, and has reserved that much. Zeroes are a valid `T`,
/// which needs no more alignment than a cache line's.
pub unsafe fn attach_zeroed<T>(name: &CStr, count: usize) -> &'static [T] {
    let mut found = false;
    // SAFETY: as the caller promises, and shared memory outlives every backend.
    unsafe {
        let first: *mut T =
            pg_sys::ShmemInitStruct(name.as_ptr(), count * size_of::<T>(), &mut found).cast();
        if !found {
            first.write_bytes(0, count);
        }
        std::slice::from_raw_parts(first, count)
    }
}
