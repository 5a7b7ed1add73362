//! Wraps what differs between PostgreSQL 15 and 18. `cfg(pg_before = "17")` holds on 15 and 16.
//!
//! Only 15 builds so far. `../README.md` says how to see what is left for another version.

mod btree;
mod copy;
mod files;
mod listeners;
mod lock_manager;
mod own_locks;
mod parser;
mod relations;
mod rights;
mod statistics;

use std::ffi::c_int;

#[cfg(pg_before = "17")]
use pg_sys::{ShmemVariableCache as TransamVariables, VariableCacheData as TransamVariablesData};
#[cfg(not(pg_before = "17"))]
use pg_sys::{TransamVariables, TransamVariablesData};
use pgrx::pg_sys::{self, Oid};

pub use self::btree::*;
pub use self::copy::*;
pub use self::files::*;
pub use self::listeners::listeners_behind;
pub use self::lock_manager::*;
pub use self::own_locks::weakly_locked;
pub use self::parser::*;
pub use self::relations::*;
pub use self::rights::*;
pub use self::statistics::*;
use crate::pg::backend::Local;
use crate::pg::sys::{self, unguarded};

/// Sets the counter of OIDs, and returns what it was.
///
/// # Safety
/// PostgreSQL runs in single-user mode.
pub unsafe fn swap_next_oid(next: Oid) -> Oid {
    // SAFETY: nobody else uses the counter. With none in reserve, the next one is logged.
    unsafe {
        let counters = &mut *TransamVariables;
        counters.oidCount = 0;
        std::mem::replace(&mut counters.nextOid, next)
    }
}

/// Where the server's counters are, while this process uses a copy.
static SHARED_COUNTERS: Local<Option<*mut TransamVariablesData>> = Local::new(None);

/// Has this process draw `next` as its next OID, from a copy of the server's counters.
///
/// # Safety
/// Until [`use_shared_counters`], it draws one OID, and neither takes a snapshot nor begins or ends a transaction.
pub unsafe fn use_own_counters(next: Oid) {
    // SAFETY: it holds only numbers.
    static mut COPY: TransamVariablesData = unsafe { std::mem::zeroed() };
    use_shared_counters();
    // SAFETY: the pointer is this process's own. With one in reserve, the draw is not logged.
    unsafe {
        let shared = TransamVariables;
        COPY = TransamVariablesData { nextOid: next, oidCount: 1, ..shared.read_volatile() };
        SHARED_COUNTERS.set(Some(shared));
        TransamVariables = &raw mut COPY;
        // Serving an interrupt could do anything.
        pg_sys::InterruptHoldoffCount += 1;
    }
}

pub fn use_shared_counters() {
    if let Some(shared) = SHARED_COUNTERS.with(Option::take) {
        // SAFETY: plain globals. An error clears the count.
        unsafe {
            TransamVariables = shared;
            pg_sys::InterruptHoldoffCount = pg_sys::InterruptHoldoffCount.saturating_sub(1);
        }
    }
}

static REPLACED_BUILTINS: Local<Vec<u32>> = Local::new(Vec::new());

/// Keeps a plan from being compiled if it may call a function that [`replace_builtin`] has replaced.
/// Compiled code finds a function by its symbol, and so would call the original.
pub fn interpret_if_replaced(plan: &mut pg_sys::PlannedStmt) {
    if plan.jitFlags == 0 {
        return;
    }
    // PostgreSQL has no walk over all of a plan's expressions, but it can print them.
    // SAFETY: a plan is a node.
    let text =
        crate::pg::tree::word(unsafe { pg_sys::nodeToString(std::ptr::from_mut(plan).cast()) });
    let mut called = text.split("funcid ").filter_map(|it| it.split_once(' ')?.0.parse().ok());
    // A domain's checks are not in the plan, but are compiled with it.
    if text.contains("{COERCETODOMAIN ")
        || REPLACED_BUILTINS.with(|all| called.any(|it| all.contains(&it)))
    {
        plan.jitFlags = 0;
    }
}

/// Has this process call `new` wherever it would call a built-in function through `fmgr`.
///
/// # Safety
/// `function` is the OID of a built-in function, and `new` takes and returns the same.
pub unsafe fn replace_builtin(
    function: u32,
    new: unsafe extern "C-unwind" fn(pg_sys::FunctionCallInfo) -> pg_sys::Datum,
) -> std::io::Result<()> {
    let entry = builtin(function).ok_or(std::io::ErrorKind::NotFound)?;
    REPLACED_BUILTINS.with(|all| all.push(function));
    // SAFETY: as the caller promises, and PostgreSQL has one thread.
    unsafe { crate::pg::constant::replace(&raw const (*entry).func, Some(new)).map(drop) }
}

/// Whether PostgreSQL was built with a function of this OID, whatever `pg_proc` says.
pub fn is_builtin(function: Oid) -> bool {
    builtin(function.to_u32()).is_some()
}

fn builtin(function: u32) -> Option<*const sys::FmgrBuiltin> {
    // SAFETY: the table has that many entries.
    unsafe {
        let first = (&raw const sys::fmgr_builtins).cast::<sys::FmgrBuiltin>();
        let mut entries = (0..sys::fmgr_nbuiltins as usize).map(|at| first.add(at));
        entries.find(|&it| (*it).foid.to_u32() == function)
    }
}

/// The type of the client's next message, if it has arrived. Raises no error.
pub fn next_message() -> Option<u8> {
    // SAFETY: with data in the buffer, peeking reads nothing from the socket. PostgreSQL expects
    // even a peek to be announced, which fails only in the middle of a message.
    unsafe {
        let has_data = cfg_select! {
            pg_before = "17" => unguarded::pq_buffer_has_data(),
            _ => unguarded::pq_buffer_remaining_data() > 0,
        };
        (has_data && !unguarded::pq_is_reading_msg()).then(|| {
            unguarded::pq_startmsgread();
            let kind = unguarded::pq_peekbyte() as u8;
            unguarded::pq_endmsgread();
            kind
        })
    }
}

/// Sets what `now()` and `statement_timestamp()` return.
pub fn set_start_times(transaction: pg_sys::TimestampTz, statement: pg_sys::TimestampTz) {
    // SAFETY: the setter only assigns two private globals, but asserts that it runs in a parallel
    // worker. So we are one for as long as that takes, during which no other code runs.
    unsafe {
        let worker = pg_sys::ParallelWorkerNumber;
        pg_sys::ParallelWorkerNumber = 0;
        pg_sys::SetParallelStartTimestamps(transaction, statement);
        pg_sys::ParallelWorkerNumber = worker;
    }
}

/// The columns of a row's layout.
///
/// # Safety
/// `layout` outlives the result.
pub unsafe fn attributes<'a>(layout: pg_sys::TupleDesc) -> &'a [pg_sys::FormData_pg_attribute] {
    // SAFETY: as the caller promises. From 18 on, they lie after a compact copy of them.
    unsafe {
        let count = (*layout).natts as usize;
        let first = cfg_select! {
            pg_before = "18" => (*layout).attrs.as_ptr(),
            _ => (*layout).compact_attrs.as_ptr().add(count).cast(),
        };
        std::slice::from_raw_parts(first, count)
    }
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

/// Deletes a version, waiting for whoever holds it. `has_moved` marks it as an update does that
/// takes a row to another partition.
///
/// # Safety
/// `relation` is open, and has a version at `tid`.
pub unsafe fn delete_version(
    relation: pg_sys::Relation,
    mut tid: pg_sys::ItemPointerData,
    has_moved: bool,
) {
    let (no_crosscheck, mut failure) = (std::ptr::null_mut(), Default::default());
    // SAFETY: as the caller promises. These are the arguments that `simple_heap_delete` passes.
    let result = unsafe {
        let id = pg_sys::GetCurrentCommandId(true);
        pg_sys::heap_delete(relation, &mut tid, id, no_crosscheck, true, &mut failure, has_moved)
    };
    if result != pg_sys::TM_Result::TM_Ok {
        pgrx::error!("could not delete a row that was changed concurrently");
    }
}

/// Makes a range from its bounds, which are compared but not canonicalized.
///
/// # Safety
/// `of_type` describes a range type, and the bounds are of its subtype.
pub unsafe fn make_range(
    of_type: *mut pg_sys::TypeCacheEntry,
    lower: &mut pg_sys::RangeBound,
    upper: &mut pg_sys::RangeBound,
    is_empty: bool,
) -> *mut pg_sys::RangeType {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::range_serialize(
            of_type,
            lower,
            upper,
            is_empty,
            #[cfg(not(pg_before = "16"))]
            std::ptr::null_mut(),
        )
    }
}

/// Starts a scan of an index that will have this many conditions, and no order by distance.
///
/// # Safety
/// The table and its index are open, and they and the snapshot outlive the scan.
pub unsafe fn begin_index_scan(
    table: pg_sys::Relation,
    index: pg_sys::Relation,
    snapshot: pg_sys::Snapshot,
    conditions: usize,
) -> pg_sys::IndexScanDesc {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::index_beginscan(
            table,
            index,
            snapshot,
            #[cfg(not(pg_before = "18"))]
            std::ptr::null_mut(),
            conditions as _,
            0,
        )
    }
}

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
        #[cfg(pg_before = "16")]
        let (variables, count) = (pg_sys::get_guc_variables(), pg_sys::GetNumConfigOptions());
        #[cfg(not(pg_before = "16"))]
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
        pg_sys::LockHeldByMe(
            tag,
            mode,
            #[cfg(not(pg_before = "17"))]
            false,
        )
    }
}

/// The process that uses a temporary schema.
pub fn owner_of_temporary_schema(schema: Oid) -> Option<i32> {
    // SAFETY: any OID may be looked up.
    let number = unsafe {
        cfg_select! {
            pg_before = "17" => pg_sys::GetTempNamespaceBackendId(schema),
            _ => pg_sys::GetTempNamespaceProcNumber(schema),
        }
    };
    process_numbered(number).map(|it| it.pid)
}

/// Installs a handler for a signal.
pub fn set_signal_handler(signal: c_int, handler: unsafe extern "C-unwind" fn(c_int)) {
    // SAFETY: it only registers the function.
    unsafe {
        #[cfg(pg_before = "18")]
        pg_sys::pqsignal(signal, Some(handler));
        #[cfg(not(pg_before = "18"))]
        pg_sys::pqsignal_be(signal, Some(handler));
    }
}

/// Has SIGTERM end a background worker at its next safe point, as it does a backend.
pub fn serve_sigterm_at_interrupts() {
    set_signal_handler(libc::SIGTERM, unguarded::die);
}

/// Makes `snapshot` see the commits that `newer` sees. Its `xmin` stays, which is only a lower bound
/// of the transactions in progress, so it keeps its place among the registered snapshots.
///
/// # Safety
/// Both are MVCC snapshots of the running transaction, and `snapshot` is a copy.
pub unsafe fn move_snapshot(snapshot: pg_sys::Snapshot, newer: pg_sys::Snapshot) {
    // SAFETY: as the caller promises. A copy is freed as one chunk, whatever its lists point to.
    unsafe {
        let copied = |ids: *const pg_sys::TransactionId, count: usize| {
            let bytes = count * size_of::<pg_sys::TransactionId>();
            let copy = pg_sys::MemoryContextAlloc(pg_sys::TopTransactionContext, bytes).cast();
            if count > 0 {
                std::ptr::copy_nonoverlapping(ids, copy, count);
            }
            copy
        };
        let (snapshot, newer) = (&mut *snapshot, &*newer);
        snapshot.xmax = newer.xmax;
        snapshot.suboverflowed = newer.suboverflowed;
        snapshot.xcnt = newer.xcnt;
        snapshot.subxcnt = if newer.suboverflowed { 0 } else { newer.subxcnt };
        snapshot.xip = copied(newer.xip, snapshot.xcnt as usize);
        snapshot.subxip = copied(newer.subxip, snapshot.subxcnt as usize);
    }
}

/// The number that this backend has given its running transaction.
pub fn local_transaction_id() -> pg_sys::LocalTransactionId {
    // SAFETY: every backend has a process record.
    let process = unsafe { &*pg_sys::MyProc };
    cfg_select! {
        pg_before = "17" => process.lxid,
        _ => process.vxid.lxid,
    }
}

/// The record of the backend with this number, which is its place in shared memory and not its pid.
fn process_numbered(number: c_int) -> Option<&'static pg_sys::PGPROC> {
    // SAFETY: any number may be looked up, and process records stay in shared memory.
    unsafe {
        cfg_select! {
            pg_before = "17" => sys::BackendIdGetProc(number).as_ref(),
            _ => sys::ProcNumberGetProc(number).as_ref(),
        }
    }
}
