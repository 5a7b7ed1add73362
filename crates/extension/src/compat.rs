//! All that differs between PostgreSQL 15 and 18. Only 15 has been built and tested.

use std::ffi::c_int;

use pgrx::pg_sys;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;

use crate::transaction::guard::Counts;

/// `PgStat_SubXactStatus`.
#[repr(C)]
struct StatisticsLevel {
    nest_level: c_int,
    outer: *const StatisticsLevel,
    pending_drops: pg_sys::dlist_head,
    pending_drops_count: c_int,
    first: *const pg_sys::PgStat_TableXactStatus,
}

// What pgrx does not bind. Call those that can raise an error through `pg_guard_ffi_boundary`.
unsafe extern "C-unwind" {
    pub static XactLastCommitEnd: pg_sys::XLogRecPtr;
    pub fn multirange_deserialize(
        range_type: *mut pg_sys::TypeCacheEntry,
        value: *const pg_sys::varlena,
        count: *mut i32,
        ranges: *mut *mut *mut pg_sys::RangeType,
    );
    pub fn make_multirange(
        of_type: pg_sys::Oid,
        range_type: *mut pg_sys::TypeCacheEntry,
        count: i32,
        ranges: *mut *mut pg_sys::RangeType,
    ) -> *mut pg_sys::varlena;
    /// Compares the stored bytes.
    pub fn datumIsEqual(
        one: pg_sys::Datum,
        other: pg_sys::Datum,
        by_value: bool,
        length: c_int,
    ) -> bool;
    fn pgstat_get_xact_stack_level(nest_level: c_int) -> *const StatisticsLevel;
    fn BackendIdGetProc(backend: c_int) -> *const pg_sys::PGPROC;
}

/// The type of the client's next message, if it has arrived. Raises no error.
pub fn next_message() -> Option<u8> {
    // From 17 on, the first is `pq_buffer_remaining_data`.
    unsafe extern "C" {
        fn pq_buffer_has_data() -> bool;
        fn pq_peekbyte() -> c_int;
    }
    // SAFETY: with data in the buffer, peeking reads nothing from the socket.
    unsafe { pq_buffer_has_data().then(|| pq_peekbyte() as u8) }
}

/// Calls `visit` once for each relation that the transaction has written, with its counts.
pub fn written_tables(mut visit: impl FnMut(pg_sys::Oid, Counts)) {
    // SAFETY: these records live until their subtransaction ends, and `visit` writes no row.
    unsafe {
        let innermost = pg_sys::GetCurrentTransactionNestLevel();
        let innermost = pg_guard_ffi_boundary(|| pgstat_get_xact_stack_level(innermost));
        for level in std::iter::successors(innermost.as_ref(), |level| level.outer.as_ref()) {
            for table in std::iter::successors(level.first.as_ref(), |table| table.next.as_ref()) {
                if !std::ptr::eq((*table.parent).trans, table) {
                    continue;
                }
                // A truncation wipes out what outer levels counted.
                let levels = std::iter::successors(Some(table), |it| {
                    it.upper.as_ref().filter(|_| !it.truncdropped)
                });
                let counts = levels.fold(Counts::default(), |sum, it| Counts {
                    added: sum.added + it.tuples_inserted - it.tuples_deleted,
                    updated: sum.updated + it.tuples_updated,
                });
                // From 16 on, the field is `id`.
                visit((*table.parent).t_id, counts);
            }
        }
    }
}

/// The process that runs a transaction, or 0 if none does.
pub fn pid_of(transaction: pg_sys::VirtualTransactionId) -> i32 {
    // SAFETY: process records are in shared memory. From 17 on they go by `procNumber`.
    unsafe { BackendIdGetProc(transaction.backendId).as_ref().map_or(0, |process| process.pid) }
}

/// # Safety
/// `layout` outlives the result. From 18 on, the attributes lie after a compact copy of them.
pub unsafe fn attributes<'a>(layout: pg_sys::TupleDesc) -> &'a [pg_sys::FormData_pg_attribute] {
    // SAFETY: as the caller promises.
    unsafe { (*layout).attrs.as_slice((*layout).natts as usize) }
}

/// # Safety
/// `relation` is open. From 16 on, the field is `rd_locator.relNumber`.
pub unsafe fn file_number(relation: pg_sys::Relation) -> u32 {
    // SAFETY: as the caller promises.
    unsafe { (*relation).rd_node.relNode.to_u32() }
}

/// Replaces a version, waiting for whoever holds it. Returns whether the new one needs index
/// entries. From 16 on, summarizing indexes may need them even when the others do not.
///
/// # Safety
/// `relation` is open, and `new` has its layout.
pub unsafe fn update_version(
    relation: pg_sys::Relation,
    old: pg_sys::ItemPointer,
    new: pg_sys::HeapTuple,
) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::simple_heap_update(relation, old, new);
        !pg_sys::HeapTupleHeaderIsHeapOnly((*new).t_data)
    }
}

/// From 16 on, this takes a context for soft errors as well.
pub use pg_sys::range_serialize;

/// Sleeps until `socket` is ready for `event` or the latch is set, then serves interrupts.
pub fn wait_for_socket(socket: i32, event: u32) {
    let events = event | pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: every backend has a latch.
    unsafe {
        pg_sys::WaitLatchOrSocket(
            pg_sys::MyLatch,
            events as _,
            socket,
            -1,
            pg_sys::PG_WAIT_EXTENSION,
        );
        pg_sys::ResetLatch(pg_sys::MyLatch);
    }
    pgrx::check_for_interrupts!();
}

/// The record of every setting, placeholders included. Valid until a setting is next created.
pub fn guc_variables() -> &'static [*mut pg_sys::config_generic] {
    // SAFETY: PostgreSQL 15 hands out its own array. Later versions allocate a copy in the
    // current memory context.
    unsafe {
        #[cfg(feature = "pg15")]
        let (variables, count) = (pg_sys::get_guc_variables(), pg_sys::GetNumConfigOptions());
        #[cfg(not(feature = "pg15"))]
        let (variables, count) = {
            let mut count = 0;
            (pg_sys::get_guc_variables(&mut count), count)
        };
        std::slice::from_raw_parts(variables, count as usize)
    }
}

/// The record of one setting. PostgreSQL 15 does not export its own search.
pub fn find_guc(name: &std::ffi::CStr) -> Option<*mut pg_sys::config_generic> {
    // SAFETY: the records are sorted by name, without regard to case.
    let compare = |&variable: &*mut pg_sys::config_generic| unsafe {
        let known = std::ffi::CStr::from_ptr((*variable).name).to_bytes();
        let lower = u8::to_ascii_lowercase;
        known.iter().map(lower).cmp(name.to_bytes().iter().map(lower))
    };
    let variables = guc_variables();
    variables.binary_search_by(compare).ok().map(|found| variables[found])
}

/// Whether this backend holds the lock in exactly this mode.
pub fn is_lock_held(tag: &pg_sys::LOCKTAG, mode: pg_sys::LOCKMODE) -> bool {
    // SAFETY: a look-up in this backend's own lock table.
    unsafe {
        #[cfg(any(feature = "pg15", feature = "pg16"))]
        return pg_sys::LockHeldByMe(tag, mode);
        #[cfg(not(any(feature = "pg15", feature = "pg16")))]
        return pg_sys::LockHeldByMe(tag, mode, false);
    }
}
