//! Keeps a session with the roles that it logged in as and has become, whatever they are called
//! by now. PostgreSQL takes roles by name, and a pooled session meets many backends.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use interlock_link::LOGIN_ROLE_SETTING;
use pgrx::PgSqlErrorCode::{self, *};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, GucSource, Oid};
use pgrx::{GucContext, GucFlags, GucRegistry, pg_guard};

use crate::pg::backend::{Local, text};
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::{LOGIN_ROLE, builtin, is_client};
use crate::pg::sys;
use crate::pg::tree::c_text;

pub const AUTHORIZATION: &CStr = c"session_authorization";
pub const ROLE: &CStr = c"role";

/// Marks a travelling role that is given by name. Others are given by OID.
const BY_NAME: char = '=';

static CHECK_AUTHORIZATION: Local<pg_sys::GucStringCheckHook> = Local::new(None);

/// The roles that the running transaction has created. The applier will give them other OIDs.
static CREATED: PerTransaction<Vec<Oid>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

static AFTER_AUTHENTICATION: Local<sys::ClientAuthentication_hook_type> = Local::new(None);

pub fn define() {
    let name = Box::leak(CString::new(LOGIN_ROLE_SETTING).expect("no NUL").into_boxed_c_str());
    GucRegistry::define_int_guc(
        name,
        c"The OID of the role that the gateway started this backend for.",
        c"",
        &LOGIN_ROLE,
        i32::MIN,
        i32::MAX,
        GucContext::Backend,
        GucFlags::DISALLOW_IN_FILE | GucFlags::NO_SHOW_ALL,
    );
    // SAFETY: these settings are of these kinds.
    unsafe {
        (*builtin(name).cast::<pg_sys::config_int>()).check_hook = Some(check_login_role);
        let hook = &mut (*builtin(AUTHORIZATION).cast::<pg_sys::config_string>()).check_hook;
        CHECK_AUTHORIZATION.set(hook.replace(check_authorization));
        AFTER_AUTHENTICATION
            .set((&raw mut sys::ClientAuthentication_hook).replace(Some(leave_limit_to_gateway)));
    }
}

/// The gateway holds logins to their role's `CONNECTION LIMIT`. PostgreSQL would refuse an open session its
/// next backend once that is lowered.
#[pg_guard]
unsafe extern "C-unwind" fn leave_limit_to_gateway(port: *mut pg_sys::Port, status: c_int) {
    // SAFETY: these are the hook's arguments, and a backend has its record by now.
    unsafe {
        if let Some(next) = AFTER_AUTHENTICATION.get() {
            pg_guard_ffi_boundary(|| next(port, status));
        }
        crate::pg::compat::leave_out_of_connection_counts();
    }
}

/// Refuses to start a backend if the name of its session's role now belongs to another role.
#[pg_guard]
unsafe extern "C-unwind" fn check_login_role(
    role: *mut c_int,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    if source != GucSource::PGC_S_CLIENT || !is_client() {
        return true;
    }
    crate::pg::compat::note_login_by_password();
    // SAFETY: PostgreSQL passes the value being set. A startup packet's is set after the login.
    let is_same = unsafe { (*role).cast_unsigned() == pg_sys::GetAuthenticatedUserId().to_u32() };
    is_same || reject(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION, c"this session's role is gone")
}

/// Lets only a role that is a superuser now become another user. PostgreSQL 15 asks whether it
/// was one when the backend started, which may have been before this session logged in.
#[pg_guard]
unsafe extern "C-unwind" fn check_authorization(
    name: *mut *mut c_char,
    extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    // SAFETY: PostgreSQL passes the value being set, and catalogs are read only in a transaction.
    unsafe {
        let takes_effect = source != GucSource::PGC_S_TEST && !(*name).is_null();
        if takes_effect && is_client() && pg_sys::IsTransactionState() {
            let (wanted, own) =
                (pg_sys::get_role_oid(*name, true), pg_sys::GetAuthenticatedUserId());
            if wanted != Oid::INVALID && wanted != own && !pg_sys::superuser_arg(own) {
                let message =
                    format!("permission denied to set session authorization \"{}\"", text(*name));
                return reject(ERRCODE_INSUFFICIENT_PRIVILEGE, CStr::from_ptr(c_text(&message)));
            }
        }
        let next = CHECK_AUTHORIZATION.get();
        next.is_none_or(|next| pg_guard_ffi_boundary(|| next(name, extra, source)))
    }
}

/// Turns a value down from within a check hook. `message` must outlive that hook's caller.
fn reject(code: PgSqlErrorCode, message: &CStr) -> bool {
    // SAFETY: PostgreSQL only reads the string, and does not free it.
    unsafe {
        pg_sys::GUC_check_errcode(code as c_int);
        pg_sys::GUC_check_errmsg_string = message.as_ptr().cast_mut();
    }
    false
}

/// Whether the value of this setting is a role whose rights the session takes on.
pub fn holds_role(setting: &CStr) -> bool {
    setting == ROLE || setting == AUTHORIZATION
}

pub fn note_created(role: Oid) {
    CREATED.with(|created| created.push(role));
}

/// The form in which a role travels with a session. `name` is what it was set by.
pub fn to_travelling(role: Oid, name: &CStr) -> CString {
    let text = match CREATED.with(|created| created.contains(&role)) {
        true => format!("{BY_NAME}{}", name_of(role).unwrap_or(name.to_string_lossy().into())),
        false => role.to_u32().to_string(),
    };
    CString::new(text).expect("a name holds no NUL")
}

/// Whether a travelling role is given by name, as it is until the session's next transaction.
pub fn is_by_name(travelling: &CStr) -> bool {
    travelling.to_string_lossy().starts_with(BY_NAME)
}

/// The name by which to set a travelling role now. Ends the backend if the role is gone.
pub fn to_name(travelling: &CStr) -> CString {
    let text = travelling.to_string_lossy();
    let name = match text.strip_prefix(BY_NAME) {
        Some(name) => Some(name.to_owned()),
        None if text == "0" => Some("none".to_owned()),
        None => text.parse::<u32>().ok().and_then(|role| name_of(role.into())),
    };
    let Some(name) = name else {
        pgrx::ereport!(FATAL, ERRCODE_UNDEFINED_OBJECT, "this session's role has been dropped");
    };
    CString::new(name).expect("a name holds no NUL")
}

/// What a role is called, if it exists.
pub fn name_of(role: Oid) -> Option<String> {
    // SAFETY: a transaction is running, and the result is null or a C string.
    unsafe {
        let name = pg_sys::GetUserNameFromId(role, true);
        (!name.is_null()).then(|| text(name).to_owned())
    }
}
