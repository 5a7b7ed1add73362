//! Holds a database that was made without Interlock to the rules for what is created in a group.

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{IntoDatum, PgTryBuilder};

use super::catalog;
use super::{Subtransaction, refusals, sizes};
use crate::error::refuse;
use crate::{compat, sql_function};

sql_function!("interlock_obstacle", obstacle);
sql_function!("interlock_swap_next_oid", swap_next_oid);

/// Sets the next OID to be given out, and returns what it was. `interlock init` declares it.
unsafe fn swap_next_oid(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: the function is declared strict, with one argument of type oid. No other process runs.
    unsafe {
        if pg_sys::IsUnderPostmaster {
            refuse("cannot set the next OID in a running server", "Only interlock init does that.");
        }
        compat::swap_next_oid(Oid::from(pgrx::pg_getarg_datum_raw(call, 0).value() as u32)).into()
    }
}

/// Why a group would refuse to create this relation, or an empty text. `interlock init` declares it.
unsafe fn obstacle(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: the function is declared strict, with one argument of type oid.
    let relation = Oid::from(unsafe { pgrx::pg_getarg_datum_raw(call, 0) }.value() as u32);
    let refusal = PgTryBuilder::new(|| {
        // The rollback releases the locks, of which there may be more than there is room for.
        let _undone = Subtransaction::begin();
        drop(catalog::open(relation, pg_sys::AccessShareLock));
        refusals::check_partition_keys(&[relation]);
        refusals::check_exposed_oids(&[relation]);
        refusals::check_operator_classes(&[relation]);
        sizes::check(&[relation]);
        String::new()
    })
    .catch_others(|error| match &error {
        CaughtError::ErrorReport(refusal) => refusal.message().to_owned(),
        _ => error.rethrow(),
    })
    .execute();
    refusal.into_datum().expect("a string is never null")
}
