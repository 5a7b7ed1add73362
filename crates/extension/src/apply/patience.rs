//! Keeps a user's function from holding up an applier, or from failing it.
//!
//! Each member computes the few index entries that cannot travel, in the trial of a job. One that
//! missed the trial does so when the commit stands, so whatever the function does, the worst outcome
//! must be an index that is set aside.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use pgrx::PgTryBuilder;
use pgrx::pg_sys::panic::CaughtError;

use crate::pg::backend::{Local, now};
use crate::pg::deadline;
use crate::pg::subtransaction::Subtransaction;

/// How long users' functions may take in one batch. Past it, their indexes are set aside.
const BATCH_TIME_MAX: Duration = Duration::from_secs(5);

static SPENT: Local<Duration> = Local::new(Duration::ZERO);

pub fn begin_batch() {
    SPENT.set(Duration::ZERO);
}

/// Returns the message of any error in `compute`. No SQLSTATE is believed, since the function may
/// have chosen it.
pub fn attempt<R>(compute: impl FnOnce() -> R) -> Result<R, String> {
    let (began, left) = (now(), BATCH_TIME_MAX.saturating_sub(SPENT.get()));
    if left.is_zero() {
        return Err("the functions of indexes took too long".into());
    }
    let outcome = PgTryBuilder::new(AssertUnwindSafe(|| {
        let _undone = Subtransaction::begin();
        Ok(deadline::within(left, compute))
    }))
    .catch_others(|error| match &error {
        CaughtError::PostgresError(_) if now() - began >= left => {
            Err("its function took too long".into())
        }
        CaughtError::PostgresError(it) | CaughtError::ErrorReport(it) => Err(it.message().into()),
        CaughtError::RustPanic { .. } => error.rethrow(),
    })
    .execute();
    SPENT.with(|spent| *spent += now() - began);
    outcome
}
