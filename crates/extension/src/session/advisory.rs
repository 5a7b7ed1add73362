//! Advisory locks would protect one member only, so taking one is refused.

use pgrx::pg_sys::*;

use crate::error::refuse;

const TAKING: [u32; 16] = [
    F_PG_ADVISORY_LOCK_INT8,
    F_PG_ADVISORY_LOCK_INT4_INT4,
    F_PG_ADVISORY_LOCK_SHARED_INT8,
    F_PG_ADVISORY_LOCK_SHARED_INT4_INT4,
    F_PG_ADVISORY_XACT_LOCK_INT8,
    F_PG_ADVISORY_XACT_LOCK_INT4_INT4,
    F_PG_ADVISORY_XACT_LOCK_SHARED_INT8,
    F_PG_ADVISORY_XACT_LOCK_SHARED_INT4_INT4,
    F_PG_TRY_ADVISORY_LOCK_INT8,
    F_PG_TRY_ADVISORY_LOCK_INT4_INT4,
    F_PG_TRY_ADVISORY_LOCK_SHARED_INT8,
    F_PG_TRY_ADVISORY_LOCK_SHARED_INT4_INT4,
    F_PG_TRY_ADVISORY_XACT_LOCK_INT8,
    F_PG_TRY_ADVISORY_XACT_LOCK_INT4_INT4,
    F_PG_TRY_ADVISORY_XACT_LOCK_SHARED_INT8,
    F_PG_TRY_ADVISORY_XACT_LOCK_SHARED_INT4_INT4,
];

pub fn refuse_if_advisory(function: u32) {
    if TAKING.contains(&function) {
        refuse(
            "cannot take an advisory lock, which would hold on this member only",
            "Lock a row with SELECT ... FOR UPDATE instead.",
        );
    }
}
