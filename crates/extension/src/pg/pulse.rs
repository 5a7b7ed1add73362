//! Has the postmaster stamp a file for as long as it runs.
//!
//! After a crash the member tells by that time until when PostgreSQL may have written, even if its own
//! process had been standing still. A timer does it, so it takes no process and lasts from before
//! recovery until after the last checkpoint. No child inherits a timer.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::OnceLock;

use interlock_link::PULSE_VARIABLE;

const PERIOD: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 500_000_000 };

static DESCRIPTOR: OnceLock<c_int> = OnceLock::new();

pub fn start() {
    let descriptor = std::env::var(PULSE_VARIABLE).ok().and_then(|it| it.parse().ok());
    let Some(descriptor) = descriptor else { return };
    DESCRIPTOR.get_or_init(|| descriptor);
    // SAFETY: zeros are valid for both structs, and PostgreSQL uses no real-time signal.
    let has_started = unsafe {
        let (mut action, mut event): (libc::sigaction, libc::sigevent) = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (stamp as *const () as usize, libc::SA_RESTART);
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGRTMIN());
        let (mut timer, times) =
            (null_mut(), libc::itimerspec { it_interval: PERIOD, it_value: PERIOD });
        libc::sigaction(event.sigev_signo, &action, null_mut()) == 0
            && libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) == 0
            && libc::timer_settime(timer, 0, &times, null_mut()) == 0
    };
    if !has_started {
        pgrx::log!("could not start the pulse: {}", std::io::Error::last_os_error());
    }
}

extern "C" fn stamp(_signal: c_int) {
    let Some(&descriptor) = DESCRIPTOR.get() else { return };
    // SAFETY: a signal handler may make this call, if it leaves `errno` as it was.
    unsafe {
        let errno = *libc::__errno_location();
        libc::ftruncate(descriptor, 0);
        *libc::__errno_location() = errno;
    }
}
