//! Keeps an exported snapshot on its member.
//!
//! PostgreSQL names one by counters that every member has, so another member could have a snapshot
//! of the same name. A client's name therefore ends in a number that only this server has.

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{FromDatum, IntoDatum, pg_guard};

use super::{Builtin, addresses};
use crate::pg::backend::{Local, random};
use crate::pg::error::refuse;
use crate::pg::tree::{c_text, each, word};

pub(super) const WRAPPERS: &[(u32, Builtin)] = &[(pg_sys::F_PG_EXPORT_SNAPSHOT, export_snapshot)];

/// The parts of PostgreSQL's own names, which are separated by hyphens.
const OWN_PARTS: usize = 3;

static SUFFIX: Local<u32> = Local::new(0);

pub(super) fn choose_suffix() {
    SUFFIX.set(random() as u32);
}

fn suffix() -> String {
    format!("-{:08X}", SUFFIX.get())
}

#[pg_guard]
unsafe extern "C-unwind" fn export_snapshot(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, and the function returns text.
    let name = unsafe { String::from_datum(pg_sys::pg_export_snapshot(call), false) };
    addresses::note_shared_snapshot();
    (name.unwrap_or_default() + &suffix()).into_datum().expect("a string is never null")
}

/// Puts PostgreSQL's own name into a `SET TRANSACTION SNAPSHOT`, or refuses another server's.
pub fn before_import(set: &pg_sys::VariableSetStmt) {
    addresses::note_shared_snapshot();
    for argument in each(set.args) {
        argument.edit(|constant: &mut pg_sys::A_Const| {
            // SAFETY: the grammar takes only a string here.
            let given = unsafe { &mut constant.val.sval.sval };
            match word(*given).strip_suffix(&suffix()) {
                Some(own) => *given = c_text(own),
                None if word(*given).split('-').count() > OWN_PARTS => refuse(
                    "cannot import a snapshot that was exported on another member",
                    "Connect all the sessions that share a snapshot to one member, without a load balancer.",
                ),
                None => {}
            }
        });
    }
}
