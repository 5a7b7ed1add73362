//! A value in PostgreSQL's shared memory, which the postmaster creates and every backend inherits.

use std::ffi::CStr;

use pgrx::pg_sys;

use super::backend::Local;

/// Names a `T` in shared memory. It has no lock, so a `T` that changes is made of atomics.
pub struct SharedMemory<T> {
    name: &'static CStr,
    address: Local<*mut T>,
}

impl<T> SharedMemory<T> {
    /// `name` is what `pg_shmem_allocations` shows.
    ///
    /// # Safety
    /// Zeroes are a valid `T`, and no other allocation has this name.
    pub const unsafe fn zeroed(name: &'static CStr) -> Self {
        const { assert!(align_of::<T>() <= pg_sys::PG_CACHE_LINE_SIZE as usize) };
        Self { name, address: Local::new(std::ptr::null_mut()) }
    }

    /// Asks for the room. Call it from `shmem_request_hook`.
    pub fn request(&self) {
        // SAFETY: it raises an error if it is called at another time.
        unsafe { pg_sys::RequestAddinShmemSpace(size_of::<T>()) };
    }

    /// Creates the value, filled with zeroes. Call it from `shmem_startup_hook`.
    pub fn attach(&self) {
        self.attach_with(|_| {});
    }

    /// Like [`Self::attach`], and lets `initialize` finish the value before anybody else sees it.
    pub fn attach_with(&self, initialize: impl FnOnce(&mut T)) {
        let mut exists = false;
        // SAFETY: the memory is aligned to a cache line, and only we have it if it is new.
        unsafe {
            let address: *mut T =
                pg_sys::ShmemInitStruct(self.name.as_ptr(), size_of::<T>(), &mut exists).cast();
            if !exists {
                address.write_bytes(0, 1);
                initialize(&mut *address);
            }
            self.address.set(address);
        }
    }

    /// The value's address, or null if it has not been attached.
    pub fn as_ptr(&self) -> *mut T {
        self.address.get()
    }

    /// The value. Panics if it has not been attached.
    pub fn get(&self) -> &T {
        // SAFETY: shared memory outlives every backend.
        unsafe { self.as_ptr().as_ref() }.expect("the postmaster has attached it")
    }
}
