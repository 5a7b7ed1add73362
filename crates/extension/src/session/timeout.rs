//! Keeps one client's `statement_timeout` from failing the adoption of the next.
//!
//! PostgreSQL starts that timer for the FunctionCall that changes the session, while the backend still
//! has the former client's settings. If it expired before the call could stop it, the new client would
//! lose its connection. So a cancel is ignored from the start of a FunctionCall until it turns out
//! to be a client's own. So is `transaction_timeout`, which would end the backend.
//!
//! A timer may also expire after its statement's last check for interrupts. PostgreSQL then commits,
//! says that it is ready, and fails the next message instead, whoever sends it. So such a timeout is
//! dropped when its statement or its transaction has ended.

use std::ffi::{CStr, c_int};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pgrx::pg_sys;

use super::settings::Settings;
use crate::pg::backend::Local;
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;
use crate::pg::sys::unguarded::StatementCancelHandler;
use crate::pg::{compat, sys};

/// `interlock.open_session` and `interlock.adopt`, as `sql/30-session.sql` numbers them.
const SESSION_FUNCTIONS: [u32; 2] = [16001, 16002];

/// Whether the running transaction has called any other function. A signal handler reads it.
static HAS_CALLED_ANOTHER: AtomicBool = AtomicBool::new(false);

const IDLE_TIMEOUT: &CStr = c"idle_session_timeout";

/// Has that setting kept where PostgreSQL does not act on it. It would end a pooled backend just as
/// another client is given it, and no client with it.
pub fn leave_idle_sessions_to_gateway() {
    static mut VALUE_MS: c_int = 0;
    let setting = crate::pg::settings::builtin(IDLE_TIMEOUT).cast::<pg_sys::config_int>();
    // SAFETY: the setting is of this kind, and PostgreSQL assigns it only through this pointer.
    unsafe {
        VALUE_MS = (*setting).variable.replace(0);
        (*setting).variable = &raw mut VALUE_MS;
    }
}

/// The `statement_timeout` that the gateway knows of.
static SESSION_MS: Local<u32> = Local::new(0);

/// In a session without one, the timeout that this transaction has last told the gateway of.
static TOLD_MS: PerTransaction<u32> = PerTransaction::new(0);

pub fn settle(settings: &Settings) {
    SESSION_MS.set(statement_ms_of(settings));
}

/// A client's statement has been answered. The gateway times the reruns of a batch, and must hear at once
/// if its next statement has more time, or has a limit that the session lacks.
pub fn after_answer() {
    // SAFETY: a plain global.
    let (present, known) = (unsafe { pg_sys::StatementTimeout } as u32, SESSION_MS.get());
    let is_news = match known {
        0 => TOLD_MS.with(|it| std::mem::replace(it, present)) != present,
        _ => !(1..=known).contains(&present),
    };
    if is_news {
        super::tell_gateway(&interlock_link::Report::RaisedTimeout(present));
        crate::pg::link::flush();
    }
}

/// A commit is about to run a query. PostgreSQL does not time that, and nor must the gateway.
pub fn before_deferred_check() {
    static TOLD_IN: PerClient<pg_sys::TimestampTz> = PerClient::new(0);
    // SAFETY: it only reads a global.
    let message = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    let is_timed = SESSION_MS.get() > 0 || TOLD_MS.get() > 0;
    if is_timed && TOLD_IN.with(|it| std::mem::replace(it, message)) != message {
        super::tell_gateway(&interlock_link::Report::DeferredChecks);
        crate::pg::link::flush();
    }
}

pub fn statement_ms_of(settings: &Settings) -> u32 {
    ms_of(settings, c"statement_timeout")
}

pub fn lock_ms_of(settings: &Settings) -> u32 {
    ms_of(settings, c"lock_timeout")
}

pub fn idle_ms_of(settings: &Settings) -> u32 {
    ms_of(settings, IDLE_TIMEOUT)
}

pub fn idle_in_block_ms_of(settings: &Settings) -> u32 {
    ms_of(settings, c"idle_in_transaction_session_timeout")
}

fn ms_of(settings: &Settings, name: &CStr) -> u32 {
    settings.get(name).to_string_lossy().parse().expect("PostgreSQL checked the range")
}

/// The gateway holds this backend from now on.
pub fn shield_adoptions() {
    compat::set_signal_handler(libc::SIGINT, on_cancel);
    compat::exempt_from_transaction_timeout(may_be_adopting);
}

/// Whether a FunctionCall is running that has not turned out to be a client's own. Signal handlers ask.
fn may_be_adopting() -> bool {
    // SAFETY: the status entry is null only at exit.
    let status = unsafe { pg_sys::MyBEEntry.as_ref() };
    status.is_some_and(|it| it.st_state == pg_sys::BackendState::STATE_FASTPATH)
        && !HAS_CALLED_ANOTHER.load(Relaxed)
}

unsafe extern "C-unwind" fn on_cancel(signal: c_int) {
    if !may_be_adopting() {
        // SAFETY: that handler is the one we replaced.
        unsafe { StatementCancelHandler(signal) };
    }
}

pub fn before_function(function: pg_sys::Oid) {
    if !SESSION_FUNCTIONS.contains(&function.to_u32()) {
        HAS_CALLED_ANOTHER.store(true, Relaxed);
    }
}

/// Stops the former client's timers.
pub fn disarm() {
    compat::stop_transaction_timer();
    // SAFETY: the timer is that client's, and so is a cancel that it has caused.
    unsafe {
        if pg_sys::StatementTimeout > 0 {
            sys::disable_timeout(sys::TimeoutId::STATEMENT_TIMEOUT, false);
            pg_sys::QueryCancelPending = 0;
        }
    }
}

/// The statement that ends the transaction has run, and is past being timed out.
pub fn drop_unserved() {
    compat::stop_transaction_timer();
    drop_those_of_statement();
}

/// A statement or a message has finished. The next may be a Flush or a Close of the gateway's, and after an
/// error there PostgreSQL would ignore a Query.
pub fn drop_late_timeout() {
    // SAFETY: a plain global.
    if unsafe { pg_sys::QueryCancelPending } != 0 {
        drop_those_of_statement();
    }
}

fn drop_those_of_statement() {
    // SAFETY: it is for this backend to say when its timers no longer count.
    unsafe {
        for timer in [sys::TimeoutId::STATEMENT_TIMEOUT, sys::TimeoutId::LOCK_TIMEOUT] {
            sys::disable_timeout(timer, true);
            if sys::get_timeout_indicator(timer, true) {
                pg_sys::QueryCancelPending = 0;
            }
        }
    }
}

pub fn after_transaction() {
    HAS_CALLED_ANOTHER.store(false, Relaxed);
    // SAFETY: a plain global. A statement that commits on its way, as a procedure may, has a portal.
    if unsafe { pg_sys::ActivePortal.is_null() } && crate::pg::link::is_pooled() {
        drop_unserved();
    }
}
