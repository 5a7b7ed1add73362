//! Runs one piece of a lane's work for a limited time, and cleans up if it stops halfway.

use std::ffi::c_int;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use interlock_link::lane::Reason;
use pgrx::{PgSqlErrorCode, PgTryBuilder, pg_sys};

use super::{connection, disk, draws};
use crate::pg::backend::{Local, Scratch};
use crate::pg::compat;
use crate::pg::error::fail;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::sys::unguarded::StatementCancelHandler;

/// The timer ticks after this much processor time, or at the kernel's next tick.
const TICK_MICROS: libc::suseconds_t = 2000;

/// A statement is canceled at this tick. It gets more while it is still being planned, and fills caches.
const WARM_TICKS_MAX: u32 = 2;
const COLD_TICKS_MAX: u32 = 8;

/// Zero between attempts. A signal handler counts it down.
static TICKS_LEFT: AtomicU32 = AtomicU32::new(0);

/// What the error that is being raised stands for.
static CAUSE: Local<Option<Stop>> = Local::new(None);

/// Why a statement has not run to its end.
#[derive(Clone, Copy)]
pub enum Stop {
    FallBack(Reason),
    NeedsPage(disk::Page),
    NeedsValues(draws::Wish),
}

impl From<Reason> for Stop {
    fn from(reason: Reason) -> Self {
        Self::FallBack(reason)
    }
}

pub fn require(holds: bool, otherwise: Reason) -> Result<(), Stop> {
    holds.then_some(()).ok_or(otherwise.into())
}

/// Ends the running attempt from within PostgreSQL's code.
pub fn stop(cause: impl Into<Stop>) -> ! {
    expect_error(cause.into());
    fail(PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED, "a lane cannot go on with this statement")
}

/// Says why PostgreSQL is about to raise an error.
pub fn expect_error(cause: Stop) {
    CAUSE.set(Some(cause));
}

/// Attempts share a subtransaction, until one fails or PostgreSQL's transaction is renewed.
pub struct Attempts {
    subtransaction: Option<(Subtransaction, Scratch)>,
    may_hold_locks: bool,
}

impl Attempts {
    pub fn new() -> Self {
        // In a queue all its transactions would count as one, and so seem to close a deadlock.
        compat::intercept_lock_requests(|| stop(Reason::SchemaChange));
        compat::set_signal_handler(libc::SIGINT, StatementCancelHandler);
        compat::set_signal_handler(libc::SIGPROF, tick);
        let period = libc::timeval { tv_sec: 0, tv_usec: TICK_MICROS };
        let timer = libc::itimerval { it_interval: period, it_value: period };
        // SAFETY: PostgreSQL does not use this timer.
        unsafe {
            libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut());
            pg_sys::QueryCancelHoldoffCount = 1;
        }
        Self { subtransaction: None, may_hold_locks: false }
    }

    pub fn run<R>(
        &mut self,
        is_warm: bool,
        work: impl FnOnce() -> Result<R, Stop>,
    ) -> Result<R, Stop> {
        let (_, memory) =
            self.subtransaction.get_or_insert_with(|| (Subtransaction::begin(), Scratch::new()));
        self.may_hold_locks = true;
        CAUSE.set(None);
        connection::take_has_notified();
        // SAFETY: plain globals. A cancel from before is not meant for this work.
        unsafe { (pg_sys::QueryCancelPending, pg_sys::QueryCancelHoldoffCount) = (0, 0) };
        TICKS_LEFT.store(if is_warm { WARM_TICKS_MAX } else { COLD_TICKS_MAX }, Relaxed);
        let cause_or = |reason| move |_| Err(CAUSE.get().unwrap_or(Stop::FallBack(reason)));
        let work = || compat::without_queueing(|| memory.run(work));
        let outcome = PgTryBuilder::new(AssertUnwindSafe(work))
            .catch_when(PgSqlErrorCode::ERRCODE_QUERY_CANCELED, cause_or(Reason::Slow))
            .catch_others(cause_or(Reason::Error))
            .execute();
        TICKS_LEFT.store(0, Relaxed);
        // SAFETY: a plain global.
        unsafe { pg_sys::QueryCancelHoldoffCount = 1 };
        outcome.inspect_err(|_| self.roll_back())
    }

    /// Locks are all that an attempt which has succeeded still holds.
    pub fn release_locks(&mut self) {
        if std::mem::take(&mut self.may_hold_locks) {
            // SAFETY: the current owner is the subtransaction's, and no relation is open.
            unsafe { pg_sys::LockReleaseCurrentOwner(std::ptr::null_mut(), 0) };
        }
    }

    /// Frees whatever the attempts still hold.
    pub fn roll_back(&mut self) {
        (self.subtransaction, self.may_hold_locks) = (None, false);
    }
}

unsafe extern "C-unwind" fn tick(_signal: c_int) {
    count_tick();
}

/// Takes a tick from the running attempt, if there is one.
pub fn count_tick() {
    if TICKS_LEFT.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)) == Ok(1) {
        // SAFETY: this is what PostgreSQL's handler of a cancel does.
        unsafe { (pg_sys::QueryCancelPending, pg_sys::InterruptPending) = (1, 1) };
    }
}
