//! The backend as a process: its signals, its connection, and the other backends.

use std::ffi::c_int;

use pgrx::pg_sys::{self, Oid};

use crate::pg::sys::{self, unguarded};

/// Has this process call `new` wherever it would call a built-in function through `fmgr`.
///
/// # Safety
/// `function` is the OID of a built-in function, and `new` takes and returns the same.
pub unsafe fn replace_builtin(
    function: u32,
    new: unsafe extern "C-unwind" fn(pg_sys::FunctionCallInfo) -> pg_sys::Datum,
) -> std::io::Result<()> {
    // SAFETY: the table has that many entries, and PostgreSQL has one thread.
    unsafe {
        let first = (&raw const sys::fmgr_builtins).cast::<sys::FmgrBuiltin>();
        let mut entries = (0..sys::fmgr_nbuiltins as usize).map(|at| first.add(at));
        let entry = entries
            .find(|&it| (*it).foid.to_u32() == function)
            .ok_or(std::io::ErrorKind::NotFound)?;
        crate::pg::constant::replace(&raw const (*entry).func, Some(new)).map(drop)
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
pub(super) fn process_numbered(number: c_int) -> Option<&'static pg_sys::PGPROC> {
    // SAFETY: any number may be looked up, and process records stay in shared memory.
    unsafe {
        cfg_select! {
            pg_before = "17" => sys::BackendIdGetProc(number).as_ref(),
            _ => sys::ProcNumberGetProc(number).as_ref(),
        }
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

/// Where the WAL writer advertises its latch. From 17 on, commits wake it only when it is needed, so
/// there is no reason to touch that.
pub fn wal_writer_latch() -> Option<*mut *mut pg_sys::Latch> {
    cfg_select! {
        // SAFETY: it only computes an address in shared memory.
        pg_before = "17" => Some(unsafe { &raw mut (*pg_sys::ProcGlobal).walwriterLatch }),
        _ => None,
    }
}

/// Stops the timer of `transaction_timeout`, and forgets that it has expired. There is none before 17.
pub fn stop_transaction_timer() {
    // SAFETY: it may be stopped at any time.
    #[cfg(not(pg_before = "17"))]
    unsafe {
        if pg_sys::TransactionTimeout > 0 {
            sys::disable_timeout(sys::TimeoutId::TRANSACTION_TIMEOUT, false);
            pg_sys::TransactionTimeoutPending = 0;
        }
    }
}

/// Has this backend ignore `transaction_timeout` if it expires while `is_exempt` says so, which a signal
/// handler will ask.
#[cfg_attr(pg_before = "17", expect(unused_variables))]
pub fn exempt_from_transaction_timeout(is_exempt: fn() -> bool) {
    #[cfg(not(pg_before = "17"))]
    {
        type Handler = unsafe extern "C" fn(c_int);
        static CHAIN: std::sync::OnceLock<(Handler, fn() -> bool)> = std::sync::OnceLock::new();
        unsafe extern "C" fn on_alarm(signal: c_int) {
            let Some(&(former, is_exempt)) = CHAIN.get() else { return };
            // SAFETY: it is PostgreSQL's handler for this signal, which runs the timers that are due.
            unsafe {
                former(signal);
                if is_exempt() {
                    pg_sys::TransactionTimeoutPending = 0;
                }
            }
        }
        // SAFETY: every backend has such a handler. It is private, and `pqsignal` would forget it.
        unsafe {
            let mut action = std::mem::zeroed::<libc::sigaction>();
            libc::sigaction(libc::SIGALRM, std::ptr::null(), &mut action);
            let former = std::mem::transmute::<usize, Handler>(action.sa_sigaction);
            if CHAIN.set((former, is_exempt)).is_ok() {
                action.sa_sigaction = on_alarm as Handler as usize;
                libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut());
            }
        }
    }
}
