//! Keeps a transaction that may have acted outside the database from being run again.

use interlock_link::Report;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::keys::code_of;
use crate::schema::catalog::{self, C_LANGUAGE};
use crate::settings::is_client;
use crate::{convoy, link};

/// The first columns of `pg_language`.
#[repr(C)]
struct Language {
    oid: Oid,
    name: pg_sys::NameData,
    owner: Oid,
    is_procedural: bool,
    is_trusted: bool,
}

/// This function may be about to be called, by an expression or as a trigger.
pub fn before_call(function: Oid) {
    if function.to_u32() >= pg_sys::FirstNormalObjectId && is_client() && acts_outside(function) {
        before_acting();
    }
}

/// Something is about to be done that no rollback undoes.
pub fn before_acting() {
    if is_client() {
        convoy::refuse_at_once();
        super::tell_gateway(&Report::Unrepeatable);
        link::flush();
    }
}

fn acts_outside(function: Oid) -> bool {
    let Some(about) = catalog::function(function) else { return false };
    if about.provolatile as u8 != pg_sys::PROVOLATILE_VOLATILE {
        return false;
    }
    if about.prolang == C_LANGUAGE {
        return code_of(function).is_some_and(|code| code.starts_with("$libdir/dblink:"));
    }
    catalog::row::<Language>(SysCacheIdentifier::LANGOID, about.prolang)
        .is_some_and(|it| it.is_procedural && !it.is_trusted)
}
