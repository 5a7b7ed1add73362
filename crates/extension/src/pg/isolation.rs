//! The four modes in which a client's transaction can run. All else asks the predicates here.
//!
//! | Mode | Snapshot | A write | The second writer of a row |
//! |---|---|---|---|
//! | READ COMMITTED, the default | New for each statement | Locks its row | Gets `40001` at its statement |
//! | REPEATABLE READ | One | Locks | The same |
//! | `interlock.optimistic` | One | Takes no lock | Gets `40001`, perhaps at `COMMIT` |
//! | `interlock.locking` | As its level says | Locks | At READ COMMITTED waits, and commits too |
//!
//! SERIALIZABLE runs in the second mode or the third, and PostgreSQL takes it for REPEATABLE READ. Besides, what it
//! reads is certified: see `capture/serializable`.
//!
//! All ways to choose a level, from `BEGIN` to a startup packet, end in one of two settings. So
//! the rules sit in their hooks, which may change a value or turn it down.

use std::ffi::{CStr, c_char, c_int, c_void};

use interlock_link::WriteLocks;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, GucSource};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgSqlErrorCode, pg_guard};

use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::{builtin, is_client, reject};

const SNAPSHOT_ISOLATION: c_int = pg_sys::XACT_REPEATABLE_READ as c_int;
const READ_COMMITTED: c_int = pg_sys::XACT_READ_COMMITTED as c_int;
const SERIALIZABLE: c_int = pg_sys::XACT_SERIALIZABLE as c_int;

/// The value of `default_transaction_isolation` while nobody has named a level.
const UNNAMED: c_int = -1;

pub const OPTIMISTIC_NAME: &CStr = c"interlock.optimistic";

/// `interlock.optimistic`. On, a transaction has one snapshot and its writes take no locks, which saves
/// a barrier for each statement and a round trip for each row.
///
/// It is off because a rival can then fail a `COMMIT`, which some libraries take for a success. Turn it on
/// for programs that retry whole transactions. See `journal/right-by-default.md`, which has the figures.
static OPTIMISTIC: GucSetting<bool> = GucSetting::<bool>::new(false);

/// What that was for the running transaction, if it has been set too late to count.
static WAS_OPTIMISTIC: PerTransaction<Option<bool>> = PerTransaction::new(None);

/// `interlock.locking`. On, the second writer of a row waits and then commits, as on PostgreSQL, so that
/// programs which never retry after `40001` work. How many retries that saves was not measured.
///
/// It is off because it gives up promise 2 at READ COMMITTED, and costs a round trip for each row
/// and a barrier for each statement: the plain sale ran at 0.44 to 0.6 of its rate. The database's
/// owner should turn it on only for programs that cannot retry. See `journal/lock-manager.md`, and
/// `journal/cost-of-the-fixes.md` for what has been added to that cost since.
static LOCKING: GucSetting<bool> = GucSetting::<bool>::new(false);

/// What the gateway has last said about the locks of its client's writes.
pub static WRITE_LOCKS: PerClient<WriteLocks> = PerClient::new(WriteLocks::ByMode);

/// Whether this process, which serves no client, has chosen its own default level.
static HAS_OWN_DEFAULT: Local<bool> = Local::new(false);

/// PostgreSQL's own check of `transaction_isolation`.
static CHECK_TIMING: Local<pg_sys::GucEnumCheckHook> = Local::new(None);

/// Holds `default_transaction_isolation` as it was set, in place of PostgreSQL's own variable. So
/// it follows rollbacks, and travels with the session, like any setting. The server's own
/// configuration asks for nothing.
static mut ASKED_BY_DEFAULT: c_int = UNNAMED;

static DEFAULT: Local<*const pg_sys::config_enum> = Local::new(std::ptr::null());

static CURRENT: Local<*mut pg_sys::config_enum> = Local::new(std::ptr::null_mut());

/// The level that the running transaction has named, or that it had when the default changed.
static ASKED: PerTransaction<Option<c_int>> = PerTransaction::new(None);

/// The level that `AND CHAIN` passes on, which counts as named.
#[derive(Clone, Copy)]
struct Chain {
    /// The level with which the running transaction began.
    running: Option<c_int>,
    /// Likewise for the last one, whose block may have failed and still be open.
    last: Option<c_int>,
    /// The level of the next, and whether that begins only after a commit.
    next: Option<(c_int, bool)>,
}

static CHAIN: PerClient<Chain> = PerClient::new(Chain { running: None, last: None, next: None });

pub fn enforce() {
    GucRegistry::define_bool_guc(
        c"interlock.locking",
        c"Lets the second writer of a row commit too, at READ COMMITTED.",
        c"It is set with ALTER DATABASE, and holds for the sessions that begin afterwards.",
        &LOCKING,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        OPTIMISTIC_NAME,
        c"Gives a transaction one snapshot, and has its writes take no locks.",
        c"It is faster, but a conflict may fail the COMMIT. It does not apply where READ COMMITTED is named.",
        &OPTIMISTIC,
        GucContext::Userset,
        GucFlags::default(),
    );
    // SAFETY: these settings are of these kinds, and the postmaster is still starting.
    unsafe {
        let [default, current] = [c"default_transaction_isolation", c"transaction_isolation"]
            .map(|name| &mut *builtin(name).cast::<pg_sys::config_enum>());
        default.check_hook = Some(check_default);
        default.show_hook = Some(show_default);
        current.assign_hook = Some(assign_current);
        current.show_hook = Some(show_current);
        CURRENT.set(current);
        CHECK_TIMING.set(current.check_hook.replace(check_current));
        for setting in [&mut *default, current] {
            setting.boot_val = SNAPSHOT_ISOLATION;
            setting.reset_val = SNAPSHOT_ISOLATION;
            *setting.variable = SNAPSHOT_ISOLATION;
        }
        default.variable = &raw mut ASKED_BY_DEFAULT;
        default.assign_hook = Some(assign_default);
        (default.boot_val, default.reset_val) = (UNNAMED, UNNAMED);
        let levels = (0..).map(|at| *default.options.add(at)).take_while(|it| !it.name.is_null());
        let name = c"read committed".as_ptr();
        let more =
            [pg_sys::config_enum_entry { name, val: UNNAMED, hidden: true }, Default::default()];
        default.options = levels.chain(more).collect::<Vec<_>>().leak().as_ptr();
        DEFAULT.set(default);
        let locking = &mut *builtin(c"interlock.locking").cast::<pg_sys::config_bool>();
        locking.check_hook = Some(check_locking);
        locking.assign_hook = Some(assign_locking);
        (*builtin(OPTIMISTIC_NAME).cast::<pg_sys::config_bool>()).assign_hook =
            Some(assign_optimistic);
    }
}

fn level() -> c_int {
    // SAFETY: a plain global.
    unsafe { pg_sys::XactIsoLevel }
}

fn has_one_snapshot() -> bool {
    level() == SNAPSHOT_ISOLATION
}

/// Whether this transaction's writes take locks in the group.
pub fn takes_write_locks() -> bool {
    is_client() && (!is_optimistic() || WRITE_LOCKS.get() == WriteLocks::Taken)
}

/// Whether this client's transaction has one snapshot and no write locks, by `interlock.optimistic`.
pub fn is_optimistic() -> bool {
    WAS_OPTIMISTIC.get().unwrap_or(OPTIMISTIC.get())
        && !LOCKING.get()
        && has_one_snapshot()
        && is_client()
}

/// Whether each statement of this client's transaction has a snapshot of its own.
pub fn is_read_committed() -> bool {
    is_client() && !has_one_snapshot()
}

/// Whether this transaction may write a row that another has committed since it began.
pub fn second_writer_commits() -> bool {
    LOCKING.get() && is_read_committed()
}

/// Whether it may not, although each of its statements sees such commits.
pub fn first_writer_wins() -> bool {
    is_read_committed() && !second_writer_commits()
}

/// Whether `interlock.locking` is on for this client's database.
pub fn allows_lost_updates() -> bool {
    LOCKING.get() && is_client()
}

/// The level that a transaction gets for the one that it has asked for.
fn granted(asked: c_int) -> c_int {
    granted_if(asked, OPTIMISTIC.get() && !LOCKING.get())
}

fn granted_if(asked: c_int, is_optimistic: bool) -> c_int {
    match asked {
        _ if !is_client() => SNAPSHOT_ISOLATION,
        UNNAMED if is_optimistic => SNAPSHOT_ISOLATION,
        UNNAMED => READ_COMMITTED,
        SERIALIZABLE => SNAPSHOT_ISOLATION,
        level => level,
    }
}

/// Sets the level of the client's transactions to come. The server's own is REPEATABLE READ.
fn set_default(is_optimistic: bool) {
    if is_client() {
        // SAFETY: plain globals. The record lives as long as the process.
        unsafe {
            pg_sys::DefaultXactIsoLevel = granted_if(ASKED_BY_DEFAULT, is_optimistic);
            (*CURRENT.get()).reset_val = granted_if(UNNAMED, is_optimistic);
        }
    }
}

/// This backend begins to serve a client's session.
pub fn begin_session() {
    set_default(OPTIMISTIC.get() && !LOCKING.get());
}

/// Whether this transaction has asked for SERIALIZABLE.
pub fn is_serializable() -> bool {
    has_one_snapshot() && asked() == SERIALIZABLE && is_client()
}

/// The level as it was asked for, where that is granted under another name.
fn named_level() -> c_int {
    if is_serializable() { SERIALIZABLE } else { level() }
}

/// Fails a statement for which `interlock.optimistic` was set locally, but too late to take effect.
pub fn before_statement() {
    // SAFETY: the record lives as long as the process, and its stack as long as the transaction.
    let is_local = || unsafe {
        let last = (*builtin(OPTIMISTIC_NAME)).stack.as_ref();
        last.is_some_and(|it| it.state != pg_sys::GucStackState::GUC_SET)
    };
    if WAS_OPTIMISTIC.get().is_some_and(|it| it != OPTIMISTIC.get()) && is_local() {
        let message = "interlock.optimistic must be set before any query or savepoint";
        fail(PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION, message);
    }
}

/// The level that the transaction, or else its session, has named.
fn asked() -> c_int {
    // SAFETY: a plain global.
    ASKED.get().or(CHAIN.get().running).unwrap_or(unsafe { ASKED_BY_DEFAULT })
}

/// Runs a COMMIT or a ROLLBACK with `AND CHAIN`. The transaction itself ends only afterwards.
pub fn around_chain(is_commit: bool, run: impl FnOnce()) {
    // SAFETY: these only read the transaction's state.
    let (has_failed, is_nested) =
        unsafe { (pg_sys::IsAbortedTransactionBlockState(), pg_sys::IsSubTransaction()) };
    let level = named_level();
    run();
    CHAIN.with(|chain| match has_failed && !is_nested {
        // It has ended already, and has forgotten the level that it named.
        true => chain.running = chain.last,
        false => chain.next = Some((level, is_commit && !has_failed)),
    });
}

/// PL/pgSQL is about to commit or roll back with `AND CHAIN`, or has done so. That passes no other hook.
pub fn on_chain_in_procedure(is_done: bool) {
    static LEVEL: PerClient<c_int> = PerClient::new(UNNAMED);
    match is_done {
        false => LEVEL.set(named_level()),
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
    if source >= GucSource::PGC_S_GLOBAL {
        return true;
    }
    // Members' own settings may differ, so they choose no level.
    std::mem::replace(level, UNNAMED) != SERIALIZABLE
        || reject(
            c"cannot make SERIALIZABLE the default of one member",
            c"Use ALTER DATABASE ... SET default_transaction_isolation.",
        )
}

/// It gives up promise 2, so only the database's owner may choose it.
#[pg_guard]
unsafe extern "C-unwind" fn check_locking(
    _is_on: *mut bool,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    use GucSource::{PGC_S_DATABASE, PGC_S_DEFAULT, PGC_S_TEST};
    // A parallel worker copies every setting of its leader, whose source may be any in an applier. What
    // the server's own configuration says would reach the clients of this member alone.
    !is_client() && source >= GucSource::PGC_S_GLOBAL
        || [PGC_S_DEFAULT, PGC_S_DATABASE, PGC_S_TEST].contains(&source)
        || reject(
            c"cannot set interlock.locking for only some sessions",
            c"Use ALTER DATABASE ... SET interlock.locking.",
        )
}

#[pg_guard]
unsafe extern "C-unwind" fn assign_locking(is_on: bool, _extra: *mut c_void) {
    set_default(OPTIMISTIC.get() && !is_on);
}

/// The running transaction follows the setting until its first query or savepoint. A rollback also comes
/// here, but not from a live transaction.
#[pg_guard]
unsafe extern "C-unwind" fn assign_optimistic(is_on: bool, _extra: *mut c_void) {
    let is_optimistic = is_on && !LOCKING.get();
    set_default(is_optimistic);
    // SAFETY: plain globals. Nothing depends on the level before the first snapshot.
    unsafe {
        if is_client() && pg_sys::IsTransactionState() && is_on != OPTIMISTIC.get() {
            if is_too_late() {
                WAS_OPTIMISTIC.with(|it| _ = it.get_or_insert(OPTIMISTIC.get()));
            } else {
                pg_sys::XactIsoLevel = granted_if(asked(), is_optimistic);
            }
        }
    }
}

/// Whether the running transaction has begun to work in its mode.
fn is_too_late() -> bool {
    // SAFETY: these only read the transaction's state.
    unsafe { pg_sys::FirstSnapshotSet || pg_sys::IsSubTransaction() }
}

/// Keeps a transaction at the level that it has begun to work at, since its claims depend on that.
/// A reset passes no check hook. A rollback also comes here, but not from a live transaction.
#[pg_guard]
unsafe extern "C-unwind" fn assign_current(level: c_int, _extra: *mut c_void) {
    // SAFETY: these only read the transaction's state.
    let changes = unsafe { level != pg_sys::XactIsoLevel && pg_sys::IsTransactionState() };
    if changes && is_too_late() && is_client() {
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
    let level = if HAS_OWN_DEFAULT.get() { level } else { granted(level) };
    // SAFETY: a plain global.
    unsafe { pg_sys::DefaultXactIsoLevel = level };
}

/// Shows the level that a client's transactions get, so that a pool which sets it again asks for nothing new.
#[pg_guard]
unsafe extern "C-unwind" fn show_default() -> *const c_char {
    // SAFETY: a plain global. The record lives as long as the process, and the level is one of its values.
    unsafe {
        let is_serializable = is_client() && ASKED_BY_DEFAULT == SERIALIZABLE;
        let level = if is_serializable { SERIALIZABLE } else { pg_sys::DefaultXactIsoLevel };
        pg_sys::config_enum_lookup_by_value(DEFAULT.get().cast_mut(), level)
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn show_current() -> *const c_char {
    // SAFETY: the record lives as long as the process, and the level is one of its values.
    unsafe { pg_sys::config_enum_lookup_by_value(CURRENT.get(), named_level()) }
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
        let is_named = source == GucSource::PGC_S_SESSION;
        if !is_own_choice(source) {
            *level = granted(asked);
        }
        // A value that is only being stored has nothing to do with the running transaction.
        if source == GucSource::PGC_S_TEST {
            return true;
        }
        // PostgreSQL would see no change between REPEATABLE READ and SERIALIZABLE, and allow it at any time.
        let is_change = is_named && is_client() && (asked == SERIALIZABLE) != is_serializable();
        let mut tried = if is_change { SERIALIZABLE } else { *level };
        let is_in_time = (CHECK_TIMING.get())
            .is_none_or(|check| pg_guard_ffi_boundary(|| check(&mut tried, extra, source)));
        if is_named && is_in_time {
            ASKED.set(Some(asked));
        }
        is_in_time
    }
}
