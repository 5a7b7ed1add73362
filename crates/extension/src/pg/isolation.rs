//! Makes every client's transaction run under snapshot isolation, unless `interlock.locking` is on.
//! READ COMMITTED is then real, and the default.
//!
//! All ways to choose a level, from `BEGIN` to a startup packet, end in one of two settings. So
//! the rule sits in their check hooks, which may change a value or turn it down. What the client
//! asked for is remembered, since a program for READ COMMITTED needs more protection.
//! It is also what `SHOW` says: a pool that reads the level and sets it again must ask for nothing new.

use std::ffi::{c_char, c_int, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, GucSource};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgSqlErrorCode, pg_guard};

use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::settings::{builtin, is_client, reject};

const SNAPSHOT_ISOLATION: c_int = pg_sys::XACT_REPEATABLE_READ as c_int;
const READ_COMMITTED: c_int = pg_sys::XACT_READ_COMMITTED as c_int;

/// `interlock.locking`. On, writers of one row wait for one another as on PostgreSQL, so that
/// programs which never retry after `40001` work. How many retries that saves was not measured.
///
/// It is off because it gives up promise 2 at READ COMMITTED, and costs a round trip for each row
/// and a barrier for each statement: the plain sale ran at 0.44 to 0.6 of its rate. The database's
/// owner should turn it on only for programs that cannot retry. See `journal/lock-manager.md`, and
/// `journal/cost-of-the-fixes.md` for what has been added to that cost since.
static LOCKING: GucSetting<bool> = GucSetting::<bool>::new(false);

/// Whether this process, which serves no client, has chosen its own default level.
static HAS_OWN_DEFAULT: Local<bool> = Local::new(false);

/// PostgreSQL's own check of `transaction_isolation`.
static CHECK_TIMING: Local<pg_sys::GucEnumCheckHook> = Local::new(None);

/// Holds `default_transaction_isolation` as it was set, in place of PostgreSQL's own variable. So
/// it follows rollbacks, and travels with the session, like any setting. The server's own
/// configuration asks for nothing.
static mut ASKED_BY_DEFAULT: c_int = READ_COMMITTED;

static DEFAULT: Local<*const pg_sys::config_enum> = Local::new(std::ptr::null());

static CURRENT: Local<*mut pg_sys::config_enum> = Local::new(std::ptr::null_mut());

/// The level that the running transaction has named, or that it had when the default changed.
static ASKED: Local<Option<c_int>> = Local::new(None);

/// What `AND CHAIN` passes on. PostgreSQL passes on only the level that was granted.
#[derive(Clone, Copy)]
struct Chain {
    /// The level with which the running transaction began.
    running: Option<c_int>,
    /// Likewise for the last one, whose block may have failed and still be open.
    last: Option<c_int>,
    /// The level of the next, and whether that begins only after a commit.
    next: Option<(c_int, bool)>,
}

static CHAIN: Local<Chain> = Local::new(Chain { running: None, last: None, next: None });

pub fn enforce() {
    GucRegistry::define_bool_guc(
        c"interlock.locking",
        c"Has writers wait for one another across the group, and makes READ COMMITTED real.",
        c"It is set with ALTER DATABASE, and holds for the sessions that begin afterwards.",
        &LOCKING,
        GucContext::Userset,
        GucFlags::default(),
    );
    // SAFETY: these settings are of these kinds, and the postmaster is still starting.
    unsafe {
        let [default, current] = [c"default_transaction_isolation", c"transaction_isolation"]
            .map(|name| &mut *builtin(name).cast::<pg_sys::config_enum>());
        default.check_hook = Some(check_default);
        current.show_hook = Some(show_current);
        current.assign_hook = Some(assign_current);
        CURRENT.set(current);
        CHECK_TIMING.set(current.check_hook.replace(check_current));
        for setting in [&mut *default, current] {
            setting.boot_val = SNAPSHOT_ISOLATION;
            setting.reset_val = SNAPSHOT_ISOLATION;
            *setting.variable = SNAPSHOT_ISOLATION;
        }
        default.variable = &raw mut ASKED_BY_DEFAULT;
        default.assign_hook = Some(assign_default);
        (default.boot_val, default.reset_val) = (READ_COMMITTED, READ_COMMITTED);
        DEFAULT.set(default);
        let locking = &mut *builtin(c"interlock.locking").cast::<pg_sys::config_bool>();
        locking.check_hook = Some(check_locking);
        locking.assign_hook = Some(assign_locking);
    }
}

pub fn holds() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::XactIsoLevel == SNAPSHOT_ISOLATION }
}

/// Whether this client's writes take locks in the group.
pub fn is_locking() -> bool {
    LOCKING.get() && is_client()
}

/// Whether each statement of this client's transaction has a snapshot of its own.
pub fn is_read_committed() -> bool {
    is_locking() && !holds()
}

/// The level that a transaction gets for the one that it has asked for.
fn granted(asked: c_int, is_locking: bool) -> c_int {
    if is_locking { asked } else { SNAPSHOT_ISOLATION }
}

/// Whether the transaction, its session, its role or the database has asked for REPEATABLE READ.
pub fn asked_for_repeatable_read() -> bool {
    asked() == SNAPSHOT_ISOLATION
}

fn asked() -> c_int {
    // SAFETY: a plain global.
    ASKED.get().or(CHAIN.get().running).unwrap_or(unsafe { ASKED_BY_DEFAULT })
}

/// Whether the transaction has one snapshot, though it expects READ COMMITTED.
pub fn stands_in_for_read_committed() -> bool {
    holds() && !asked_for_repeatable_read()
}

pub fn after_transaction() {
    ASKED.set(None);
}

/// Runs a COMMIT or a ROLLBACK with `AND CHAIN`. The transaction itself ends only afterwards.
pub fn around_chain(is_commit: bool, run: impl FnOnce()) {
    // SAFETY: these only read the transaction's state.
    let (has_failed, is_nested) =
        unsafe { (pg_sys::IsAbortedTransactionBlockState(), pg_sys::IsSubTransaction()) };
    let level = asked();
    run();
    CHAIN.with(|chain| match has_failed && !is_nested {
        // It has ended already, and has forgotten the level that it named.
        true => chain.running = chain.last,
        false => chain.next = Some((level, is_commit && !has_failed)),
    });
}

/// PL/pgSQL is about to commit or roll back with `AND CHAIN`, or has done so. That passes no other hook.
pub fn on_chain_in_procedure(is_done: bool) {
    static LEVEL: Local<c_int> = Local::new(READ_COMMITTED);
    match is_done {
        false => LEVEL.set(asked()),
        true => CHAIN.with(|chain| chain.running = Some(LEVEL.get())),
    }
}

/// A client's transaction has ended. One that is rolled back to commit in place has not.
pub fn follow_chain(has_committed: bool) {
    CHAIN.with(|chain| {
        let next = chain.next.take().filter(|&(_, needs_commit)| has_committed || !needs_commit);
        chain.last = std::mem::replace(&mut chain.running, next.map(|it| it.0));
    });
}

/// Autovacuum and the member itself choose their level, but nobody does for a client.
fn is_own_choice(source: GucSource::Type) -> bool {
    !is_client() && source >= GucSource::PGC_S_CLIENT
}

#[pg_guard]
unsafe extern "C-unwind" fn check_default(
    level: *mut c_int,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    HAS_OWN_DEFAULT.set(is_own_choice(source));
    // SAFETY: PostgreSQL passes the value being set.
    let level = unsafe { &mut *level };
    let is_allowed = is_allowed(*level, source);
    if source < GucSource::PGC_S_GLOBAL {
        *level = READ_COMMITTED;
    }
    is_allowed
}

fn is_allowed(level: c_int, source: GucSource::Type) -> bool {
    is_own_choice(source)
        || level != pg_sys::XACT_SERIALIZABLE as c_int
        || reject(
            c"cannot use isolation level SERIALIZABLE in a group",
            c"The strongest level is snapshot isolation. Use SELECT ... FOR UPDATE or a constraint against write skew.",
        )
}

/// A writer that takes no locks makes their holders fail, so no session chooses for itself.
#[pg_guard]
unsafe extern "C-unwind" fn check_locking(
    _is_on: *mut bool,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    use GucSource::{PGC_S_DATABASE, PGC_S_DEFAULT, PGC_S_TEST};
    // A parallel worker copies every setting of its leader, whose source may be any in an applier.
    !is_client()
        || [PGC_S_DEFAULT, PGC_S_DATABASE, PGC_S_TEST].contains(&source)
        || reject(
            c"cannot set interlock.locking for only some sessions",
            c"Use ALTER DATABASE ... SET interlock.locking.",
        )
}

#[pg_guard]
unsafe extern "C-unwind" fn assign_locking(is_on: bool, _extra: *mut c_void) {
    if is_client() {
        // SAFETY: plain globals. The record lives as long as the process.
        unsafe {
            pg_sys::DefaultXactIsoLevel = granted(ASKED_BY_DEFAULT, is_on);
            (*CURRENT.get()).reset_val = granted(READ_COMMITTED, is_on);
        }
    }
}

/// Keeps a transaction at the level that it has begun to work at, since its claims depend on that.
/// A reset passes no check hook. A rollback also comes here, but not from a live transaction.
#[pg_guard]
unsafe extern "C-unwind" fn assign_current(level: c_int, _extra: *mut c_void) {
    // SAFETY: these only read the transaction's state.
    let is_too_late = unsafe {
        level != pg_sys::XactIsoLevel
            && pg_sys::IsTransactionState()
            && (pg_sys::FirstSnapshotSet || pg_sys::IsSubTransaction())
    };
    if is_too_late && is_client() {
        let message = "cannot reset the isolation level after a query or a savepoint";
        fail(PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION, message);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn assign_default(level: c_int, _extra: *mut c_void) {
    // It is for later transactions. The variable still has the old value.
    // SAFETY: it only reads the transaction's state.
    if is_client() && unsafe { pg_sys::IsTransactionState() } {
        ASKED.set(Some(asked()));
    }
    let level = if HAS_OWN_DEFAULT.get() { level } else { granted(level, is_locking()) };
    // SAFETY: a plain global.
    unsafe { pg_sys::DefaultXactIsoLevel = level };
}

/// Shows the level that a client has asked for, though it may get a stronger one. PostgreSQL does
/// the same for READ UNCOMMITTED.
#[pg_guard]
unsafe extern "C-unwind" fn show_current() -> *const c_char {
    // SAFETY: plain globals. The record lives as long as the process, and the level is one of its values.
    unsafe {
        let is_replaced = is_client() && !is_locking();
        let level = if is_replaced { asked() } else { pg_sys::XactIsoLevel };
        pg_sys::config_enum_lookup_by_value(DEFAULT.get().cast_mut(), level)
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_current(
    level: *mut c_int,
    extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    // SAFETY: these are the arguments that the hook was called with.
    unsafe {
        let asked = *level;
        if !is_allowed(asked, source) {
            return false;
        }
        if !is_own_choice(source) {
            *level = granted(asked, is_locking());
        }
        // A value that is only being stored has nothing to do with the running transaction.
        if source == GucSource::PGC_S_TEST {
            return true;
        }
        // It may be too late to ask for another level, although the same would be granted.
        let is_named = source == GucSource::PGC_S_SESSION;
        let is_other = is_named && is_client() && !is_locking() && asked != self::asked();
        let mut checked = if is_other { READ_COMMITTED } else { *level };
        let is_in_time = (CHECK_TIMING.get())
            .is_none_or(|check| pg_guard_ffi_boundary(|| check(&raw mut checked, extra, source)));
        if is_named && is_in_time {
            ASKED.set(Some(asked));
        }
        is_in_time
    }
}
