//! Keeps a session from holding a role or a setting by a right that was revoked before it asked.
//!
//! PostgreSQL checks such a right once, so that check must come behind a barrier. The gateway's does not count: it
//! lets a `SET` pass on a member that is out of service. So a `SET` passes its own. A `local` one and a call of
//! `set_config` do not wait. Their transaction [claims its rights](rights), and what outlasts it travels as
//! *unchecked*. That is checked behind a barrier before the session changes anything, or reads other than `local`.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};

use pgrx::PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, VariableSetKind};

use super::settings::{self, Settings};
use super::{BACKEND, SETTINGS_TOUCHED, barriers, identity};
use crate::capture::convoy;
use crate::capture::transaction::{self, rights};
use crate::locks::patience;
use crate::pg::barriers::is_local;
use crate::pg::error::raise;
use crate::pg::lifetime::PerTransaction;

/// The transaction may have made such a setting without a barrier.
static MAY_HAVE_SET: PerTransaction<bool> = PerTransaction::new(false);

/// It has checked those of earlier transactions.
static HAS_CHECKED: PerTransaction<bool> = PerTransaction::new(false);

pub fn before_set(set: &pg_sys::VariableSetStmt) {
    if !matches!(set.kind, VariableSetKind::VAR_SET_VALUE | VariableSetKind::VAR_SET_CURRENT) {
        return;
    }
    // SAFETY: a statement of these kinds has a name. Its value is null or a C string.
    let takes_right = unsafe {
        let name = CStr::from_ptr(set.name);
        let gives_up_role = || {
            let value = pg_sys::ExtractSetVariableArgs(std::ptr::from_ref(set).cast_mut());
            name == identity::ROLE && !value.is_null() && CStr::from_ptr(value) == c"none"
        };
        settings::takes_right(name) && !gives_up_role()
    };
    if takes_right && is_local() {
        rights::note_unsynchronized_use();
        MAY_HAVE_SET.set(true);
    } else if takes_right {
        synchronize();
    }
}

pub fn before_set_config() {
    if rights::are_always_claimed() || !barriers::has_just_passed() {
        MAY_HAVE_SET.set(true);
    }
}

fn synchronize() {
    patience::synchronize();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
}

/// Whether the session has a setting whose right has yet to be checked.
pub fn has_unchecked() -> bool {
    BACKEND.with(|it| it.settings.as_ref().is_some_and(|it| !it.unchecked.is_empty()))
}

/// Raises `42501` if the session has lost the right to such a setting.
pub fn check() {
    if !has_unchecked() || HAS_CHECKED.get() {
        return;
    }
    convoy::refuse_at_once();
    synchronize();
    BACKEND.with(|it| it.settings.clone()).iter().for_each(require_rights);
    HAS_CHECKED.set(true);
    SETTINGS_TOUCHED.set(true);
}

fn require_rights(settings: &Settings) {
    if let Some(name) = settings.unchecked.iter().find(|name| !settings.has_right_to(name)) {
        let message = format!("permission denied to set parameter \"{}\"", name.to_string_lossy());
        let report = ErrorReport::new(ERRCODE_INSUFFICIENT_PRIVILEGE, message, "interlock")
            .set_detail("The session set it by a right that has been revoked.");
        raise(report.set_hint("Reset the parameter."));
    }
}

/// The transaction has reached its commit.
pub fn before_commit() {
    if !transaction::has_changes() {
        return;
    }
    check();
    if MAY_HAVE_SET.get() && settings::has_set_any_by_right() {
        rights::note_use_since_start();
    }
}

/// Those of the settings that the transaction leaves whose rights have yet to be checked.
pub fn unchecked_among(next: &Settings) -> BTreeSet<CString> {
    BACKEND.with(|backend| {
        let Some(before) = &backend.settings else { return BTreeSet::new() };
        let is_unchecked = |&name: &&CStr| match next.has_same_set(before, name) {
            true => before.unchecked.contains(name) && !HAS_CHECKED.get(),
            false => MAY_HAVE_SET.get(),
        };
        next.set_by_right().filter(is_unchecked).map(CStr::to_owned).collect()
    })
}
