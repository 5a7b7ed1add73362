//! Keeps a session from holding a role or a setting by a right that was revoked before it asked.
//!
//! PostgreSQL checks such a right once, so that check must come behind a barrier. The gateway's does not count: it
//! lets a `SET` pass on a member that is out of service. So a `SET` passes its own. A `local` one and a call of
//! `set_config` do not wait. Their transaction [claims its rights](rights), and what outlasts it travels as
//! *unchecked*. That is checked behind a barrier before the session changes anything, or reads other than `local`.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use pgrx::PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
use pgrx::pg_guard;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Oid, VariableSetKind};

use super::barriers::Reads;
use super::settings::{self, Authority, Settings};
use super::{BACKEND, SETTINGS_TOUCHED, barriers, identity};
use crate::capture::convoy;
use crate::capture::transaction::{self, rights};
use crate::locks::patience;
use crate::pg::barriers::{is_each_statement_synchronized, is_local};
use crate::pg::error::raise;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::word;
use crate::pg::{catalog, compat};

/// Such settings, each of which a barrier stood for.
struct Vouched {
    lasting: Settings,
    present: BTreeMap<CString, Option<CString>>,
    role: Oid,
}

/// What the transaction had when it first may have made one without a barrier.
static VOUCHED: PerTransaction<Option<Vouched>> = PerTransaction::new(None);

/// It has checked those of earlier transactions.
static HAS_CHECKED: PerTransaction<bool> = PerTransaction::new(false);

/// The owners of the `SECURITY DEFINER` functions that may have made one.
static LENDERS: PerTransaction<Vec<Oid>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// [`before_function`] hears of a call only once for each expression, which may serve several roles.
pub fn watch_set_config() {
    #[pg_guard]
    unsafe extern "C-unwind" fn set_config(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
        note_lender();
        // SAFETY: PostgreSQL made the call record.
        unsafe { pg_sys::set_config_by_name(call) }
    }
    // SAFETY: the wrapper takes and returns the same as its function.
    if let Err(error) = unsafe { compat::replace_builtin(pg_sys::F_SET_CONFIG, set_config) } {
        pgrx::error!("could not intercept set_config: {error}");
    }
}

fn note_lender() {
    // SAFETY: these only read globals.
    let lender = unsafe { pg_sys::InLocalUserIdChange().then(|| pg_sys::GetUserId()) };
    LENDERS.with(|all| all.extend(lender.filter(|it| !all.contains(it))));
}

fn may_set_unsynchronized() {
    if VOUCHED.with(|it| it.is_none()) {
        VOUCHED.set(Some(Vouched {
            lasting: Settings::read(),
            present: settings::changed_by_right(),
            role: taken_role(),
        }));
    }
}

/// It is invalid if the session has taken none.
fn taken_role() -> Oid {
    // SAFETY: it only reads globals.
    unsafe { pg_sys::GetCurrentRoleId() }
}

fn has_unvouched_role() -> bool {
    VOUCHED
        .with(|it| it.as_ref().is_some_and(|it| ![Oid::INVALID, it.role].contains(&taken_role())))
}

fn vouch_for_role() {
    VOUCHED.with(|vouched| vouched.iter_mut().for_each(|it| it.role = taken_role()));
}

/// A statement has passed whatever barrier it needs. If it has, that stands for the role as well, and spares the claims.
pub fn before_statement(reads: impl FnOnce() -> Reads) {
    if !has_unvouched_role() {
        return;
    }
    if is_each_statement_synchronized() && barriers::has_just_passed() && !convoy::is_running() {
        // SAFETY: a transaction is running.
        let user = unsafe {
            pg_sys::AcceptInvalidationMessages();
            pg_sys::GetSessionUserId()
        };
        if compat::may_become(user, taken_role()) {
            return vouch_for_role();
        }
    }
    if reads() > Reads::Nothing {
        rights::note_use_since_start();
    }
}

pub fn around_set(set: &pg_sys::VariableSetStmt, run: impl FnOnce()) {
    if !matches!(set.kind, VariableSetKind::VAR_SET_VALUE | VariableSetKind::VAR_SET_CURRENT) {
        return run();
    }
    // SAFETY: a statement of these kinds has a name.
    let name = unsafe { CStr::from_ptr(set.name) };
    // SAFETY: its value is null or a C string.
    let takes_right = unsafe {
        let gives_up_role = || {
            let value = pg_sys::ExtractSetVariableArgs(std::ptr::from_ref(set).cast_mut());
            name == identity::ROLE && !value.is_null() && CStr::from_ptr(value) == c"none"
        };
        settings::takes_right(name) && !gives_up_role()
    };
    if !takes_right {
        return run();
    }
    // It goes by the rights of the role that the session has taken.
    if !identity::holds_role(name) {
        check();
    }
    if is_local() {
        rights::note_unsynchronized_use();
        may_set_unsynchronized();
        note_lender();
        return run();
    }
    patience::synchronize_catalogs();
    run();
    if name == identity::ROLE {
        vouch_for_role();
    }
    VOUCHED.with(|vouched| {
        let present = vouched.as_mut().zip(settings::changed_by_right().remove(name));
        present.map(|(vouched, value)| vouched.present.insert(name.to_owned(), value))
    });
}

/// A `local` read needs no check, and neither does what may be a pool's reset, which must not fail.
pub fn before_query(plan: Option<&pg_sys::PlannedStmt>) {
    if convoy::is_running() || !is_local() && plan.is_none_or(|it| !it.relationOids.is_null()) {
        check();
    }
}

/// The check must come first, since a schema change could give the right back.
pub fn before_utility(tag: pg_sys::NodeTag) {
    use pg_sys::NodeTag::*;
    let runs_queries = [
        T_CallStmt,
        T_CopyStmt,
        T_DeclareCursorStmt,
        T_DoStmt,
        T_ExecuteStmt,
        T_ExplainStmt,
        T_FetchStmt,
    ];
    if !is_local() || !runs_queries.contains(&tag) {
        check();
    }
}

pub fn before_function(function: pg_sys::Oid) {
    let number = function.to_u32();
    if number == pg_sys::F_SET_CONFIG {
        if rights::are_always_claimed() || !barriers::has_just_passed() {
            may_set_unsynchronized();
        }
        return;
    }
    // What acts at once, as `setval` and the functions of slots do, is compiled and kept from workers.
    let may_act = |it: pg_sys::FormData_pg_proc| {
        [catalog::C_LANGUAGE, catalog::INTERNAL_LANGUAGE].contains(&it.prolang)
            && it.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE
            && it.proparallel as u8 == pg_sys::PROPARALLEL_UNSAFE
    };
    let resets = |it: &pg_sys::FormData_pg_proc| {
        number < pg_sys::FirstNormalObjectId
            && word(it.proname.data.as_ptr()) == "pg_advisory_unlock_all"
    };
    let needs_check = |it| !resets(&it) && (!is_local() || may_act(it));
    // The gateway's own calls have no portal.
    if has_unchecked()
        && !transaction::statement::is_at_commit()
        && catalog::function(function).is_some_and(needs_check)
    {
        check();
    }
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
    patience::synchronize_catalogs();
    BACKEND.with(|it| it.settings.clone()).iter().for_each(require_rights);
    HAS_CHECKED.set(true);
    SETTINGS_TOUCHED.set(true);
}

fn require_rights(settings: &Settings) {
    let mut all = settings.unchecked.iter();
    if let Some((name, _)) = all.find(|&(name, &authority)| !settings.has_right_to(name, authority))
    {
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
    let has_changed = |it: &Vouched| it.present != settings::changed_by_right();
    if has_unvouched_role() || VOUCHED.with(|it| it.as_ref().is_some_and(has_changed)) {
        rights::note_use_since_start();
    }
}

/// Those of the settings that the transaction leaves whose rights have yet to be checked.
pub fn unchecked_among(next: &Settings) -> BTreeMap<CString, Authority> {
    let authority_of_new = |name| {
        let is_lent = next.setter_of(name).is_some_and(|it| LENDERS.with(|all| all.contains(&it)));
        VOUCHED
            .with(|it| it.as_ref().is_some_and(|it| !next.has_same_set(&it.lasting, name)))
            .then_some(if is_lent { Authority::Lent } else { Authority::Own })
    };
    BACKEND.with(|backend| {
        let Some(before) = &backend.settings else { return BTreeMap::new() };
        let unchecked = |name| match next.has_same_set(before, name) {
            true => before.unchecked.get(name).copied().filter(|_| !HAS_CHECKED.get()),
            false => authority_of_new(name),
        };
        next.set_by_right().filter_map(|name| Some((name.to_owned(), unchecked(name)?))).collect()
    })
}
