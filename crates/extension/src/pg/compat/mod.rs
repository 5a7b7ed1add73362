//! Wraps what differs between PostgreSQL 15 and 18. `cfg(pg_before = "17")` holds on 15 and 16.

#[cfg(pg_before = "17")]
mod bitmap_scans;
mod btree;
mod copy;
mod executor;
mod files;
mod heap;
mod listeners;
mod lock_manager;
mod no_wait;
mod own_locks;
mod parser;
#[cfg(not(pg_before = "16"))]
mod private_tables;
mod relations;
mod rights;
mod settings;
mod statistics;
mod transaction_timeout;

use std::ffi::c_int;

#[cfg(pg_before = "17")]
use pg_sys::{ShmemVariableCache as TransamVariables, VariableCacheData as TransamVariablesData};
#[cfg(not(pg_before = "17"))]
use pg_sys::{TransamVariables, TransamVariablesData};
use pgrx::pg_sys::{self, Oid};

pub use self::btree::*;
pub use self::copy::*;
pub use self::executor::*;
pub use self::files::*;
pub use self::heap::*;
pub use self::listeners::listeners_behind;
pub use self::lock_manager::*;
pub use self::no_wait::*;
pub use self::own_locks::weakly_locked;
pub use self::parser::*;
pub use self::relations::*;
pub use self::rights::*;
pub use self::settings::*;
pub use self::statistics::*;
pub use self::transaction_timeout::*;
use crate::pg::backend::Local;
use crate::pg::sys::{self, unguarded};

/// Ends the implicit block in which PostgreSQL 18 runs whatever follows an Execute, and which a Query
/// would leave open. That commits nothing, and any further message begins the block again.
pub fn end_pipeline_block() {
    // SAFETY: in any other state than an implicit block it does nothing.
    #[cfg(not(pg_before = "18"))]
    unsafe {
        pg_sys::EndImplicitTransactionBlock();
    }
}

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

/// Takes what PostgreSQL has read from the connection beyond the message that it is serving.
pub fn take_unread_input() -> Vec<u8> {
    // SAFETY: there is a byte in the buffer, and no message is being read.
    let take = |_| unsafe {
        unguarded::pq_startmsgread();
        let byte = unguarded::pq_getbyte() as u8;
        unguarded::pq_endmsgread();
        byte
    };
    std::iter::from_fn(|| next_message().map(take)).collect()
}

/// Ends this backend, as when its client has gone.
pub fn exit() -> ! {
    // SAFETY: it may be called at any time.
    unsafe { pg_sys::proc_exit(0) };
    #[cfg(not(pg_before = "18"))]
    unreachable!("the process has ended")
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
    transaction_of(unsafe { &*pg_sys::MyProc })
}

fn transaction_of(process: &pg_sys::PGPROC) -> pg_sys::LocalTransactionId {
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

/// Where the WAL writer advertises its latch. From 17 on, commits wake it only when it is needed, so
/// there is no reason to touch that.
pub fn wal_writer_latch() -> Option<*mut *mut pg_sys::Latch> {
    cfg_select! {
        // SAFETY: it only computes an address in shared memory.
        pg_before = "17" => Some(unsafe { &raw mut (*pg_sys::ProcGlobal).walwriterLatch }),
        _ => None,
    }
}

/// Keeps every version that any of this backend's snapshots sees, until the result is unregistered from
/// the transaction's resource owner. The result is good for nothing else.
///
/// # Safety
/// `snapshot` is a live MVCC snapshot.
pub unsafe fn hold_horizon(snapshot: pg_sys::Snapshot) -> pg_sys::Snapshot {
    // SAFETY: as the caller promises. Registering a snapshot that is not marked as a copy makes one.
    unsafe {
        let xmin = (*pg_sys::MyProc).xmin;
        let mut oldest = pg_sys::SnapshotData { xmin, copied: false, ..*snapshot };
        pg_sys::RegisterSnapshotOnOwner(&mut oldest, pg_sys::TopTransactionResourceOwner)
    }
}

/// Runs `run` with a snapshot active, which is the transaction's if there was none. Writing a row of
/// a catalog that has a TOAST table needs one, and from 18 on `pg_index` has such a table.
pub fn with_some_snapshot<R>(run: impl FnOnce() -> R) -> R {
    // SAFETY: a transaction is running. After an error, the abort pops the snapshot.
    unsafe {
        if pg_sys::ActiveSnapshotSet() {
            return run();
        }
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        let result = run();
        pg_sys::PopActiveSnapshot();
        result
    }
}

/// The status of each process, in the copy that PostgreSQL keeps until the transaction ends or clears it.
pub fn process_statuses<'a>() -> impl Iterator<Item = &'a pg_sys::PgBackendStatus> {
    #[cfg(pg_before = "16")]
    use pg_sys::pgstat_fetch_stat_local_beentry as nth;
    #[cfg(not(pg_before = "16"))]
    use pg_sys::pgstat_get_local_beentry_by_index as nth;
    // SAFETY: they are numbered from 1.
    unsafe {
        let numbers = 1..=pg_sys::pgstat_fetch_stat_numbackends();
        numbers.filter_map(|number| Some(&nth(number).as_ref()?.backendStatus))
    }
}

/// Has bitmap scans measure a table no earlier than their first row is wanted, as they do from 17 on.
pub fn extend_bitmap_scans() {
    #[cfg(pg_before = "17")]
    bitmap_scans::install();
}

/// This backend's place among all backends, from 1 to `MaxBackends`. Other processes are outside that range.
pub fn backend_id() -> c_int {
    // SAFETY: a plain global.
    unsafe {
        cfg_select! {
            pg_before = "17" => pg_sys::MyBackendId,
            _ => pg_sys::MyProcNumber + 1,
        }
    }
}

/// The [`backend_id`] and the [`local_transaction_id`] of whoever holds or wants a lock.
pub fn owner_of_lock(lock: &pg_sys::LockInstanceData) -> (c_int, pg_sys::LocalTransactionId) {
    cfg_select! {
        pg_before = "17" => (lock.backend, lock.lxid),
        _ => (lock.vxid.procNumber + 1, lock.vxid.localTransactionId),
    }
}

/// Has this backend count towards no `CONNECTION LIMIT`. PostgreSQL uses that flag for nothing else.
pub fn leave_out_of_connection_counts() {
    // SAFETY: every backend has a process record.
    unsafe {
        cfg_select! {
            pg_before = "18" => (*pg_sys::MyProc).isBackgroundWorker = true,
            _ => (*pg_sys::MyProc).isRegularBackend = false,
        }
    }
}

/// `random()` without arguments.
pub const RANDOM: u32 = cfg_select! {
    pg_before = "17" => pg_sys::F_RANDOM,
    _ => pg_sys::F_RANDOM_,
};
