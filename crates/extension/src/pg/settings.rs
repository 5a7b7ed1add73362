//! The settings that the member gives its PostgreSQL.

use std::ffi::{CStr, CString, c_int, c_void};

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, GucSource};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use crate::pg::compat;
use crate::pg::error::{fail, refuse};

pub static DATABASE: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
pub static MEMBER_ID: GucSetting<i32> = GucSetting::<i32>::new(0);
pub static WRITE_SET_KB_MAX: GucSetting<i32> = GucSetting::<i32>::new(64 << 20);
/// PostgreSQL's queue holds 8 GB. The rest is room for what comes while a listener is being ended.
pub static LISTENER_LAG_KB_MAX: GucSetting<i32> = GucSetting::<i32>::new(6 << 20);
static THRESHOLD_HALVINGS: GucSetting<i32> = GucSetting::<i32>::new(0);
pub static TRIAL_PATIENCE_MS: GucSetting<i32> = GucSetting::<i32>::new(60_000);
/// A type that is listed can be stored in a replicated table, where it would be refused. The list
/// is empty because a value that holds an OID would mean something else on each member. Add a type
/// once you know that it holds none. There is no gain to measure. See `journal/review.md`.
pub static PORTABLE_TYPES: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
/// On, a connection writes without being certified, as applying a commit must. It is off because a
/// client's writes would then stay on one member. Only the member turns it on, for its own
/// connections. There is no gain to measure. See `journal/apply.md`.
static APPLIER: GucSetting<bool> = GucSetting::<bool>::new(false);
/// Off, an optimistic transaction commits whoever holds its rows, and the holder loses at its commit.
/// Only a superuser may choose that. See `journal/yielding.md`.
pub static YIELD_TO_LOCKS: GucSetting<bool> = GucSetting::<bool>::new(true);
static LOAD_BALANCE: GucSetting<LoadBalance> = GucSetting::<LoadBalance>::new(LoadBalance::Auto);

/// Only the gateway acts on it, and reads it from the startup packet.
#[derive(Clone, Copy, pgrx::PostgresGucEnum)]
enum LoadBalance {
    #[name = c"auto"]
    Auto,
    #[name = c"on"]
    On,
    #[name = c"off"]
    Off,
}

/// The size past which a transaction is treated in another way, which is `usual` outside of tests.
pub fn threshold(usual: usize) -> usize {
    interlock_link::Thresholds { halvings: THRESHOLD_HALVINGS.get() as u32 }.of(usual)
}

pub fn define() {
    GucRegistry::define_int_guc(
        c"interlock.threshold_halvings",
        c"For tests: how many times to halve the sizes from which a transaction counts as large.",
        c"",
        &THRESHOLD_HALVINGS,
        0,
        u8::MAX.into(),
        GucContext::Postmaster,
        GucFlags::NO_SHOW_ALL,
    );
    GucRegistry::define_enum_guc(
        c"interlock.load_balance",
        c"Whether members may send this client on to one with less load.",
        c"It has an effect only if it is given when connecting.",
        &LOAD_BALANCE,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_string_guc(
        c"interlock.database",
        c"The database that the group replicates.",
        c"",
        &DATABASE,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"interlock.member_id",
        c"Which member of its group this server belongs to.",
        c"",
        &MEMBER_ID,
        0,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"interlock.listener_lag_max",
        c"The most notifications that may wait for one listener. Past it, its session is ended.",
        c"",
        &LISTENER_LAG_KB_MAX,
        64,
        6 << 20,
        GucContext::Sighup,
        GucFlags::UNIT_KB,
    );
    GucRegistry::define_int_guc(
        c"interlock.write_set_max",
        c"The most that one transaction may change.",
        c"A large one takes that much disk in a temporary file, and again in every member's log.",
        &WRITE_SET_KB_MAX,
        1,
        i32::MAX,
        GucContext::Sighup,
        GucFlags::UNIT_KB,
    );
    GucRegistry::define_int_guc(
        c"interlock.trial_patience",
        c"How long members may take to repeat a quick schema change that has no statement_timeout.",
        c"A longer change gets as much again for each quarter of a second. Zero sets no limit.",
        &TRIAL_PATIENCE_MS,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_MS,
    );
    GucRegistry::define_bool_guc(
        c"interlock.yield_to_locks",
        c"Whether an optimistic transaction loses to the holders of locks.",
        c"Off, it commits, and a holder of one of its rows gets 40001 at its COMMIT.",
        &YIELD_TO_LOCKS,
        GucContext::Suset,
        GucFlags::default(),
    );
    GucRegistry::define_string_guc(
        c"interlock.portable_types",
        c"Base types whose values hold no OIDs, and so may be replicated as they are stored.",
        c"A list of extensions and of types with their schema, separated by commas.",
        &PORTABLE_TYPES,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"interlock.applier",
        c"Marks the member's own connections, whose writes are not captured.",
        c"",
        &APPLIER,
        GucContext::SuBackend,
        GucFlags::DISALLOW_IN_FILE,
    );
    // SAFETY: it was just defined, as a boolean.
    unsafe {
        (*builtin(c"interlock.applier").cast::<pg_sys::config_bool>()).assign_hook =
            Some(on_applier)
    };
}

/// The startup packet is read before the settings that are stored with the database.
#[pg_guard]
unsafe extern "C-unwind" fn on_applier(is_on: bool, _extra: *mut c_void) {
    if is_on && !is_background() {
        ignore_stored_settings();
    }
}

/// Lets the server's configuration outrank whatever the database's owner has stored with
/// `ALTER DATABASE`, which could otherwise make the member's own work fail.
pub fn ignore_stored_settings() {
    compat::turn_off_transaction_timeout();
    for variable in compat::guc_variables() {
        // SAFETY: records live as long as the process, and a source is only a rank.
        let variable = unsafe { &mut *variable };
        if variable.context == pg_sys::GucContext::PGC_USERSET {
            compat::set_guc_source(variable, variable.source.max(GucSource::PGC_S_CLIENT));
            variable.reset_source = variable.reset_source.max(GucSource::PGC_S_CLIENT);
        }
    }
}

/// Whether this is one of the member's own connections.
pub fn is_applier() -> bool {
    APPLIER.get()
}

/// Whether this backend serves a client, so that what it commits must be certified.
pub fn is_client() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND && !is_applier() }
}

/// Whether this is autovacuum or a worker. They run users' index functions, and cannot hand off.
pub fn is_background() -> bool {
    // SAFETY: plain globals.
    unsafe { pg_sys::IsUnderPostmaster && pg_sys::MyBackendType != pg_sys::BackendType::B_BACKEND }
}

pub fn refuse_in_background(what: &str) {
    if is_background() {
        refuse(
            format!("cannot replicate {what} from a background process"),
            "Run it through a client connection.",
        );
    }
}

/// Keeps clients out of the functions meant for the member.
pub fn require_applier(function: &str) {
    if !is_applier() {
        let message = format!("only the member itself may call {function}");
        fail(PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE, message);
    }
}

/// One of PostgreSQL's own settings.
pub fn builtin(name: &CStr) -> *mut pg_sys::config_generic {
    compat::find_guc(name).expect("every version has this setting")
}

/// Keeps sessions from changing two settings that replication depends on.
pub fn protect_builtins() {
    // SAFETY: these settings are of these kinds, and have no check of their own.
    unsafe {
        (*builtin(c"track_counts").cast::<pg_sys::config_bool>()).check_hook = Some(check_counts);
        (*builtin(COMPRESSION).cast::<pg_sys::config_enum>()).check_hook = Some(check_compression);
    }
}

const COMPRESSION: &CStr = c"default_toast_compression";

/// Appliers store the rows, so only the server's choice counts. If a session could make another,
/// an index entry might fit there and be too large for them.
#[pg_guard]
unsafe extern "C-unwind" fn check_compression(
    method: *mut c_int,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    if source > GucSource::PGC_S_ARGV {
        // SAFETY: PostgreSQL passes the value being set.
        unsafe { *method = *(*builtin(COMPRESSION).cast::<pg_sys::config_enum>()).variable };
    }
    true
}

#[pg_guard]
unsafe extern "C-unwind" fn check_counts(
    is_on: *mut bool,
    _extra: *mut *mut c_void,
    _source: GucSource::Type,
) -> bool {
    // SAFETY: PostgreSQL passes the value being set.
    let is_on = unsafe { *is_on };
    is_on
        || reject(
            c"cannot turn off track_counts in a group",
            c"The counts show that every written row was replicated.",
        )
}

/// Turns a value down from within a setting's check hook, with `0A000`.
pub fn reject(message: &'static CStr, hint: &'static CStr) -> bool {
    // SAFETY: PostgreSQL only reads these strings, and does not free them.
    unsafe {
        pg_sys::GUC_check_errcode(PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED as c_int);
        pg_sys::GUC_check_errmsg_string = message.as_ptr().cast_mut();
        pg_sys::GUC_check_errhint_string = hint.as_ptr().cast_mut();
    }
    false
}

/// The OID of the role that the gateway started this backend for. `session/identity.rs` defines it.
pub static LOGIN_ROLE: GucSetting<i32> = GucSetting::<i32>::new(0);

/// Whether the gateway started this backend. If not, it serves `interlock inspect`.
pub fn is_from_gateway() -> bool {
    LOGIN_ROLE.get() != 0
}
