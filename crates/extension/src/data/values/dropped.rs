//! Prints a reference to a dropped object alike on every member.
//!
//! PostgreSQL prints the OID that the object had, which each member chose for itself. So the output
//! functions of the `reg*` types and of `aclitem` print [`DROPPED`] instead.

use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid, SysCacheIdentifier};

use super::is_founding;
use crate::pg::{catalog, compat};

/// PostgreSQL leaves this OID to forks, so it names nothing on any member, and a dump that holds it
/// can be restored.
pub const DROPPED: u32 = 9999;

type Output = unsafe fn(FunctionCallInfo) -> Datum;

const OUTPUTS: [(u32, Output); 11] = [
    (pg_sys::F_REGCLASSOUT, pg_sys::regclassout),
    (pg_sys::F_REGCOLLATIONOUT, pg_sys::regcollationout),
    (pg_sys::F_REGCONFIGOUT, pg_sys::regconfigout),
    (pg_sys::F_REGDICTIONARYOUT, pg_sys::regdictionaryout),
    (pg_sys::F_REGNAMESPACEOUT, pg_sys::regnamespaceout),
    (pg_sys::F_REGOPERATOROUT, pg_sys::regoperatorout),
    (pg_sys::F_REGOPEROUT, pg_sys::regoperout),
    (pg_sys::F_REGPROCEDUREOUT, pg_sys::regprocedureout),
    (pg_sys::F_REGPROCOUT, pg_sys::regprocout),
    (pg_sys::F_REGROLEOUT, pg_sys::regroleout),
    (pg_sys::F_REGTYPEOUT, pg_sys::regtypeout),
];

/// Wraps the output functions in the postmaster, from which every backend inherits that.
pub fn install() {
    let wrappers = [
        object::<0>,
        object::<1>,
        object::<2>,
        object::<3>,
        object::<4>,
        object::<5>,
        object::<6>,
        object::<7>,
        object::<8>,
        object::<9>,
        object::<10>,
        privilege,
    ];
    let functions = OUTPUTS.iter().map(|it| it.0).chain([pg_sys::F_ACLITEMOUT]);
    for (function, wrapper) in functions.zip(wrappers) {
        // SAFETY: the wrapper takes and returns what the output function does.
        if let Err(error) = unsafe { compat::replace_builtin(function, wrapper) } {
            pgrx::error!("could not intercept the output of object references: {error}");
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn object<const TYPE: usize>(call: FunctionCallInfo) -> Datum {
    // SAFETY: an output function has one argument, and returns a C string.
    unsafe {
        let printed = OUTPUTS[TYPE].1(call);
        let object = Oid::from((*call).args.as_slice(1)[0].value.value() as u32);
        // A name that is all digits would be quoted.
        let is_number =
            CStr::from_ptr(printed.cast_mut_ptr()).to_bytes().iter().all(u8::is_ascii_digit);
        match is_number && !is_founding(object) {
            true => pg_sys::OidOutputFunctionCall(pg_sys::F_OIDOUT.into(), DROPPED.into()).into(),
            false => printed,
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn privilege(call: FunctionCallInfo) -> Datum {
    // SAFETY: the one argument is an `aclitem`, and its copy outlasts the call that reads it.
    unsafe {
        let argument = (*call).args.as_mut_ptr();
        let original = (*argument).value;
        let mut item = original.cast_mut_ptr::<pg_sys::AclItem>().read();
        for role in [&mut item.ai_grantee, &mut item.ai_grantor] {
            let is_gone = || catalog::with_row(SysCacheIdentifier::AUTHOID, *role, drop).is_none();
            if !is_founding(*role) && is_gone() {
                *role = DROPPED.into();
            }
        }
        (*argument).value = (&raw mut item).into();
        let printed = pg_sys::aclitemout(call);
        (*argument).value = original;
        printed
    }
}
