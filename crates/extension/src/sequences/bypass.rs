//! Keeps compiled code from calling PostgreSQL's own `nextval` or `setval`, as the module `autoinc`
//! does. No hook sees such a call, and it would change one member's page in place.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::identity;
use crate::pg::error::refuse;
use crate::pg::sys::unguarded::{
    BeginCopyFrom, build_column_default, nextval, nextval_internal, nextval_oid, setval_oid,
    setval3_oid,
};
use crate::pg::tree::word;
use crate::pg::{catalog, compat};

const SYMBOLS: [&str; 4] = ["nextval", "nextval_oid", "setval_oid", "setval3_oid"];

const HINT: &str = "Call nextval() from SQL, as in a column's default.";

/// The addresses of PostgreSQL's own functions. A library's links to them must lead to [`refuse_call`].
pub fn originals() -> [usize; 5] {
    [
        nextval as *const (),
        nextval_oid as *const (),
        nextval_internal as *const (),
        setval_oid as *const (),
        setval3_oid as *const (),
    ]
    .map(|it| it.addr())
}

/// The addresses of PostgreSQL's functions that give a library the default of an identity column, which
/// calls no function. With each, ours that does the same but has it call our `nextval`.
pub fn wrappers() -> [(usize, *const ()); 2] {
    [
        ((build_column_default as *const ()).addr(), identity::column_default as *const ()),
        ((BeginCopyFrom as *const ()).addr(), identity::begin_copy as *const ()),
    ]
}

/// Compiled code may also call them by their old OIDs, which PostgreSQL looks up in no catalog.
pub fn install() {
    for function in
        [pg_sys::F_NEXTVAL, pg_sys::F_SETVAL_REGCLASS_INT8, pg_sys::F_SETVAL_REGCLASS_INT8_BOOL]
    {
        // SAFETY: the refusal can stand in for any function.
        if let Err(error) = unsafe { compat::replace_builtin(function, refuse_call) } {
            pgrx::error!("could not intercept the functions for sequences: {error}");
        }
    }
}

/// Stands in for any of those, since it reads no argument and never returns.
#[pg_guard]
pub unsafe extern "C-unwind" fn refuse_call(_call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    refuse("cannot replicate a change to a sequence that is made by a function in C", HINT);
}

/// Refuses a function that is not built in, and is only another name for one of those.
pub fn check_alias(function: Oid) {
    let Some(form) =
        catalog::function(function).filter(|it| it.prolang == catalog::INTERNAL_LANGUAGE)
    else {
        return;
    };
    let (cache, column) = (SysCacheIdentifier::PROCOID, pg_sys::Anum_pg_proc_prosrc);
    // SAFETY: the row is pinned, and the column is text that every function has.
    let is_alias = |row| unsafe {
        let symbol = pg_sys::SysCacheGetAttr(cache as _, row, column as _, &mut false);
        SYMBOLS.contains(&word(pg_sys::text_to_cstring(symbol.cast_mut_ptr())))
    };
    if catalog::with_row(cache, function, is_alias) == Some(true) {
        let name = word(form.proname.data.as_ptr());
        refuse(
            format!("cannot replicate {name}(), which may change a sequence on one member alone"),
            HINT,
        );
    }
}
