//! A subtransaction that no error can leave open. PostgreSQL's own recovery would abort only the
//! innermost level, and wait for a `ROLLBACK` that nobody knows to send.

use std::panic::AssertUnwindSafe;

use interlock_link::RAISE_ROUTINES;
use pgrx::pg_sys::panic::{CaughtError, ErrorReportWithLevel};
use pgrx::{PgSqlErrorCode, PgTryBuilder, pg_sys};

/// The error's code, unless a user's function has chosen that.
pub fn true_code(error: &ErrorReportWithLevel) -> PgSqlErrorCode {
    match error.function_name() {
        Some(name) if RAISE_ROUTINES.contains(&name) => PgSqlErrorCode::ERRCODE_RAISE_EXCEPTION,
        _ => error.sql_error_code(),
    }
}

/// Rolls back when it is dropped.
pub struct Subtransaction {
    memory: pg_sys::MemoryContext,
    owner: pg_sys::ResourceOwner,
    is_kept: bool,
}

impl Subtransaction {
    pub fn begin() -> Self {
        // SAFETY: this and `drop` are the sequence that PL/pgSQL uses.
        unsafe {
            let (memory, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
            pg_sys::BeginInternalSubTransaction(std::ptr::null());
            pg_sys::CurrentMemoryContext = memory;
            Self { memory, owner, is_kept: false }
        }
    }

    /// Returns the message of an error in `run`. A cancel, a lost wait for a lock or trouble with
    /// the machine is no fault of the work, and is left to the member.
    pub fn attempt(run: impl FnOnce(Self)) -> Result<(), String> {
        use PgSqlErrorCode::*;
        let blameless = [
            ERRCODE_QUERY_CANCELED,
            ERRCODE_T_R_DEADLOCK_DETECTED,
            ERRCODE_LOCK_NOT_AVAILABLE,
            ERRCODE_INSUFFICIENT_RESOURCES,
            ERRCODE_DISK_FULL,
            ERRCODE_OUT_OF_MEMORY,
            ERRCODE_IO_ERROR,
            ERRCODE_UNDEFINED_FILE,
            ERRCODE_CONFIG_FILE_ERROR,
            ERRCODE_DATA_CORRUPTED,
            ERRCODE_INDEX_CORRUPTED,
        ];
        PgTryBuilder::new(AssertUnwindSafe(|| {
            run(Self::begin());
            Ok(())
        }))
        .catch_others(|error| match &error {
            CaughtError::PostgresError(report) if !blameless.contains(&true_code(report)) => {
                Err(report.message().to_owned())
            }
            // One of our own refusals.
            CaughtError::ErrorReport(it) if true_code(it) == ERRCODE_FEATURE_NOT_SUPPORTED => {
                Err(it.message().to_owned())
            }
            _ => error.rethrow(),
        })
        .execute()
    }

    pub fn keep(mut self) {
        self.is_kept = true;
    }
}

impl Drop for Subtransaction {
    fn drop(&mut self) {
        // SAFETY: see `begin`. By the time an error unwinds to here, pgrx has flushed it.
        unsafe {
            if self.is_kept {
                pg_sys::ReleaseCurrentSubTransaction();
            } else {
                pg_sys::RollbackAndReleaseCurrentSubTransaction();
            }
            (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner) =
                (self.memory, self.owner);
        }
    }
}
