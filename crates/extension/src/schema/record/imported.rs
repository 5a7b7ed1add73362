//! Holds a database that was made without Interlock to the rules for what is created in a group.

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{IntoDatum, PgTryBuilder};

use super::{index_limits, named_keys, refusals};
use crate::data::table::{Fault, Tuple};
use crate::data::values::Type;
use crate::pg::backend::Scratch;
use crate::pg::catalog::{self, null};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::subtransaction::Subtransaction;
use crate::sql_function;

sql_function!("interlock_obstacle", obstacle);
sql_function!("interlock_swap_next_oid", swap_next_oid);
sql_function!("interlock_column_names_replaced", column_names_replaced);
sql_function!("interlock_constant_names_replaced", constant_names_replaced);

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
    // SAFETY: the function is declared strict, with an oid and a boolean.
    let [relation, is_import] =
        [0, 1].map(|at| unsafe { pgrx::pg_getarg_datum_raw(call, at) }.value());
    let relation = Oid::from(relation as u32);
    // An index's function may fail, or catch an error itself.
    // SAFETY: a plain global.
    let exits_on_error = unsafe { (&raw mut pg_sys::ExitOnAnyError).replace(false) };
    let refusal = PgTryBuilder::new(|| {
        // The rollback releases the locks, of which there may be more than there is room for.
        let _undone = Subtransaction::begin();
        drop(catalog::open(relation, pg_sys::AccessShareLock));
        refusals::check_partition_keys(&[relation]);
        refusals::check_exposed_oids(&[relation]);
        refusals::check_operator_classes(&[relation]);
        // A group's own backup may have such keys, and opens as its data directory would.
        if is_import != 0 {
            named_keys::check(&[relation]);
            if let Some(Fault { message, hint }) = named_keys::fault_in_rows(relation) {
                refuse(format!("{message}. {hint}"), hint);
            }
        }
        index_limits::check(&[relation]);
        String::new()
    })
    .catch_others(|error| match error {
        CaughtError::ErrorReport(it)
        | CaughtError::PostgresError(it)
        | CaughtError::RustPanic { ereport: it, .. } => it.message().to_owned(),
    })
    .execute();
    // SAFETY: as above.
    unsafe { pg_sys::ExitOnAnyError = exits_on_error };
    refusal.into_datum().expect("a string is never null")
}

/// Whether a value is, or holds, a reference to a built-in function whose place one of ours has taken.
///
/// # Safety
/// `value` is of this type.
unsafe fn names_replaced(of_type: &Type, value: Option<Datum>) -> bool {
    let Some(value) = value else { return false };
    if [pg_sys::REGPROCOID, pg_sys::REGPROCEDUREOID].contains(&of_type.base) {
        let function = Oid::from(value.value() as u32);
        return catalog::function(function).is_none() && compat::is_builtin(function);
    }
    // SAFETY: as the caller promises, and each part comes with its own type.
    of_type.container.as_ref().is_some_and(|container| unsafe {
        container.split(value).1.iter().any(|it| names_replaced(&it.of_type, it.value))
    })
}

/// Does without the planner, which could run a user's function with a superuser's rights.
unsafe fn column_names_replaced(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: the function is declared strict, and is given a table and one of its columns. Each
    // row is used before the next.
    unsafe {
        let argument = |at| pgrx::pg_getarg_datum_raw(call, at).value();
        let table = catalog::open(Oid::from(argument(0) as u32), pg_sys::AccessShareLock);
        let column = argument(1) - 1;
        let of_type = Type::of(compat::attributes(table.rd_att)[column].atttypid);
        let (memory, mut tuple, mut is_found) = (Scratch::new(), Tuple::default(), false);
        let scan = pg_sys::table_beginscan(table.as_ptr(), pg_sys::GetActiveSnapshot(), 0, null());
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        while !is_found && let Some(row) = pg_sys::heap_getnext(scan, forward).as_mut() {
            tuple.deform(row, table.rd_att);
            is_found = memory.run(|| names_replaced(&of_type, tuple.get(column)));
        }
        pg_sys::heap_endscan(scan);
        memory.free();
        is_found.into()
    }
}

unsafe fn constant_names_replaced(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: the function is declared strict, and is given the text of a stored constant.
    unsafe {
        let text = pg_sys::text_to_cstring(pgrx::pg_getarg_datum_raw(call, 0).cast_mut_ptr());
        let constant = &*pg_sys::stringToNode(text).cast::<pg_sys::Const>();
        let value = (!constant.constisnull).then_some(constant.constvalue);
        names_replaced(&Type::of(constant.consttype), value).into()
    }
}
