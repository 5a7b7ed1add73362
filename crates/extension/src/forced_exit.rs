//! Ends a backend that holds up a commit, and is busy in code that never looks for interrupts.
//!
//! Many built-in functions are such code, and any role can keep one busy for hours. On one server
//! that delays those who want its locks. Here it would delay an applier, and so every commit.
//! SIGKILL is no answer, since PostgreSQL takes that for a crash.
//!
//! So the member follows its SIGTERM with SIGVTALRM, which starts a timer on the backend's own
//! processor time. A backend that is merely waiting for a core never sees it expire. One that
//! computes on serves its interrupt in the timer's handler, unless it is in a critical section,
//! holds a lightweight lock, or is inside the C library or this extension. So no page is being
//! changed. At worst it was changing its own memory and crashes, which is what SIGKILL would cost, or
//! it held a spinlock, which nothing records, and whoever next wants that hangs until a restart.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::OnceLock;

use pgrx::pg_sys;

/// Processor time that a terminated backend has to reach a check for interrupts.
const GRACE_MICROS: libc::suseconds_t = 10_000;

/// How often it is looked at after that.
const RETRY_MICROS: libc::suseconds_t = 1_000;

/// Code whose state the exit itself needs.
static DELICATE: OnceLock<Vec<Range<usize>>> = OnceLock::new();

// Declared again, because pgrx's wrapper is not safe in a signal handler.
unsafe extern "C" {
    fn ProcessInterrupts();
}

/// Installs the handler in the postmaster, from which every backend inherits it.
pub fn install() {
    DELICATE.get_or_init(delicate_code);
    // SAFETY: zeroes are an empty mask, and PostgreSQL has no use for this signal.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = (on_signal as *const ()).addr();
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGVTALRM, &action, null_mut());
    }
}

/// # Safety
/// Only the kernel calls it, as a handler with `SA_SIGINFO`.
unsafe extern "C" fn on_signal(_: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both, and the rest are plain globals that handlers may read.
    unsafe {
        // If both signals were pending, this handler runs first.
        if (*info).si_code == libc::SI_USER {
            return start_timer();
        }
        if pg_sys::ProcDiePending == 0 || pg_sys::proc_exit_inprogress {
            return;
        }
        let at = instruction(&*context.cast());
        let is_delicate = DELICATE.get().is_none_or(|code| code.iter().any(|it| it.contains(&at)));
        if !is_delicate && pg_sys::InterruptHoldoffCount == 0 && pg_sys::CritSectionCount == 0 {
            ProcessInterrupts();
        }
    }
}

/// Starts the timer, unless it runs already.
fn start_timer() {
    let micros = |tv_usec| libc::timeval { tv_sec: 0, tv_usec };
    let mut timer = libc::itimerval { it_interval: micros(0), it_value: micros(0) };
    // SAFETY: both are plain system calls, on a timer that PostgreSQL does not use.
    unsafe {
        libc::getitimer(libc::ITIMER_VIRTUAL, &mut timer);
        if timer.it_interval.tv_usec == 0 {
            timer = libc::itimerval {
                it_interval: micros(RETRY_MICROS),
                it_value: micros(GRACE_MICROS),
            };
            libc::setitimer(libc::ITIMER_VIRTUAL, &timer, null_mut());
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn instruction(context: &libc::ucontext_t) -> usize {
    context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize
}

#[cfg(target_arch = "aarch64")]
fn instruction(context: &libc::ucontext_t) -> usize {
    context.uc_mcontext.pc as usize
}

/// Where the allocator's library, the dynamic loader and this extension lie.
fn delicate_code() -> Vec<Range<usize>> {
    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, all: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object and its headers, and passes on the pointer from below.
        unsafe {
            let headers =
                std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            let end = headers.iter().map(|it| it.p_vaddr + it.p_memsz).max().unwrap_or(0);
            let start = (*object).dlpi_addr;
            (*all.cast::<Vec<Range<usize>>>()).push(start as usize..(start + end) as usize);
        }
        0
    }
    let mut objects = Vec::<Range<usize>>::new();
    // SAFETY: `objects` outlives the call, and the other only reads the auxiliary vector.
    let loader = unsafe {
        libc::dl_iterate_phdr(Some(add), (&raw mut objects).cast());
        libc::getauxval(libc::AT_BASE) as usize
    };
    let landmarks = [(libc::malloc as *const ()).addr(), (install as *const ()).addr(), loader];
    objects.retain(|object| landmarks.iter().any(|it| object.contains(it)));
    objects
}
