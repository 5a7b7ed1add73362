//! `interlock.consistency` and `interlock.retries`.
//!
//! The gateway acts on both, but it may send a query before it has learned of a `SET`. Until
//! then it is for this module to keep a synchronized read from being stale. So it is for each
//! transaction that begins in the middle of a procedure or a query string, unseen by the gateway,
//! and for each statement that [begins after another](super::barriers).

use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::time::Duration;

use interlock_link::{Answer, Ask, Consistency, Report};
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgSqlErrorCode, pg_guard, pg_sys};

use super::barriers::{self, Reads};
use super::settings::Settings;
use crate::capture::transaction::{rights, snapshot, statement};
use crate::locks;
use crate::pg::backend::{Local, message_start};
use crate::pg::barriers::{LEVEL, SYNCHRONIZED, is_each_statement_synchronized, is_local};
use crate::pg::error::{fail, raise};
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::{builtin, is_client};
use crate::pg::{catalog, isolation, link};

const CONSISTENCY_NAME: &CStr = c"interlock.consistency";
const RETRIES_NAME: &CStr = c"interlock.retries";

/// The setting's values, in the order of their numbers.
const LEVELS: [(&CStr, Option<Consistency>); 3] = [
    (c"auto", None),
    (c"local", Some(Consistency::Local)),
    (c"synchronized", Some(Consistency::Synchronized)),
];

static RETRIES: GucSetting<i32> = GucSetting::<i32>::new(20);

/// Whether this transaction asked for synchronized reads, and has not yet waited for the group.
static BARRIER_DUE: PerTransaction<bool> = PerTransaction::new(false);

/// Whether it has asked for them at any time, and the gateway has yet to hear of that.
static IS_UNTOLD: PerTransaction<bool> = PerTransaction::new(false);

/// Whether the gateway passes barriers anyway: for the session, and for this transaction.
static IS_SESSION_SYNCHRONIZED: Local<bool> = Local::new(false);
static HAS_TOLD: PerTransaction<bool> = PerTransaction::new(false);

/// When the message began whose `SET` has waited for the group, until the next query.
static SET_IN: PerTransaction<Option<pg_sys::TimestampTz>> = PerTransaction::new(None);

/// Whether the query string goes on after the `COMMIT` or `ROLLBACK` that is ending this transaction.
static ANOTHER_FOLLOWS: PerClient<bool> = PerClient::new(false);

/// Whether the wait before this transaction failed, so that it may read nothing.
static BARRIER_FAILED: PerClient<bool> = PerClient::new(false);

/// Whether this transaction began beyond the staleness bound, in a session that is not `synchronized`.
static STALE: PerClient<Option<Stale>> = PerClient::new(None);

#[derive(Clone, Copy)]
enum Stale {
    /// It has run no query since the message of this time. The gateway checks any later one.
    Since(pg_sys::TimestampTz),
    Snapshot,
}

/// The longest wait where no error may be raised, as between two transactions.
pub(super) const BARRIER_PATIENCE: Duration = Duration::from_secs(30);

/// While a `COPY` from the client runs: how many bytes it had read at its last barrier, or -1, and
/// whether it was checking its foreign keys. Those come after the end of its data, which adds no bytes.
static COPIED: Local<Option<(i64, bool)>> = Local::new(None);

/// The start of the statement after which the running transaction has passed a barrier to commit.
static PASSED_IN: PerTransaction<pg_sys::TimestampTz> = PerTransaction::new(0);

pub fn define() {
    let entry = |name, val| pg_sys::config_enum_entry { name, val, hidden: false };
    let levels = LEVELS.iter().zip(0..).map(|((name, _), number)| entry(name.as_ptr(), number));
    let levels = levels.chain([entry(ptr::null(), 0)]).collect::<Vec<_>>().leak();
    // SAFETY: everything passed lives as long as the process.
    unsafe {
        pg_sys::DefineCustomEnumVariable(
            CONSISTENCY_NAME.as_ptr(),
            c"Whether a transaction first waits for every commit the group has acknowledged."
                .as_ptr(),
            c"With auto, only the first transaction of a connection waits, unless locking is on."
                .as_ptr(),
            &raw mut LEVEL,
            SYNCHRONIZED,
            levels.as_ptr(),
            pg_sys::GucContext::PGC_USERSET,
            0,
            None,
            Some(assigned),
            None,
        );
    }
    GucRegistry::define_int_guc(
        RETRIES_NAME,
        c"How often a transaction that lost is run again, if its client has seen nothing of it.",
        c"",
        &RETRIES,
        0,
        1000,
        GucContext::Userset,
        GucFlags::default(),
    );
}

pub fn of(settings: &Settings) -> Option<Consistency> {
    let value = settings.get(CONSISTENCY_NAME);
    let level = LEVELS.iter().find(|(name, _)| **name == *value).and_then(|&(_, level)| level);
    level.or(isolation::allows_lost_updates().then_some(Consistency::Synchronized))
}

pub fn retries_of(settings: &Settings) -> u32 {
    settings.get(RETRIES_NAME).to_string_lossy().parse().expect("PostgreSQL checked the range")
}

#[pg_guard]
unsafe extern "C-unwind" fn assigned(level: c_int, _extra: *mut c_void) {
    // SAFETY: a plain global. Outside a live transaction this is a rollback restoring a value.
    if level == SYNCHRONIZED && unsafe { LEVEL != SYNCHRONIZED && pg_sys::IsTransactionState() } {
        BARRIER_DUE.set(is_client() && !IS_SESSION_SYNCHRONIZED.get() && !HAS_TOLD.get());
        IS_UNTOLD.set(BARRIER_DUE.get());
    }
}

fn is_barrier_due() -> bool {
    // A function's barrier does not stand for a level that outlasts the call.
    let is_due = BARRIER_DUE.get() || IS_UNTOLD.get() && !is_set_by_function();
    // SAFETY: a plain global.
    is_due && unsafe { LEVEL == SYNCHRONIZED }
}

/// Notes the settings that the gateway knows of.
pub fn settle(settings: &Settings) {
    IS_SESSION_SYNCHRONIZED.set(*settings.get(CONSISTENCY_NAME) == *c"synchronized");
}

fn tell_of_level() {
    HAS_TOLD.set(true);
    IS_UNTOLD.set(false);
    super::tell_gateway(&Report::Synchronized);
}

/// Whether the level comes of a function's `SET` clause, and so ends with that call.
fn is_set_by_function() -> bool {
    use pg_sys::GucStackState::{GUC_LOCAL, GUC_SAVE};
    // SAFETY: the record is an enum's. It lives as long as the process, and its stack as long as the transaction.
    unsafe {
        let last = (*builtin(CONSISTENCY_NAME)).stack.as_ref();
        // A plain `SET` outlasts all calls around it.
        let passing = std::iter::successors(last, |it| it.prev.as_ref())
            .take_while(|it| matches!(it.state, GUC_SAVE | GUC_LOCAL));
        let outermost = passing.filter(|it| it.state == GUC_SAVE).last();
        outermost.is_some_and(|it| it.prior.val.enumval != SYNCHRONIZED)
    }
}

fn pass_barrier() {
    // After `set_config`, the gateway has yet to learn that later statements need theirs.
    if is_barrier_due() && !is_set_by_function() {
        tell_of_level();
    }
    locks::patience::synchronize();
    barriers::note_passed();
    BARRIER_DUE.set(false);
}

/// PostgreSQL reads the catalogs before any hook of the next statement, so the wait comes now.
/// A pool raises the error of its reset for the sale before it, so that fails only what it reads afterwards.
pub fn after_set(is_reset: bool) {
    if is_barrier_due() && (isolation::is_read_committed() || !snapshot::has_run()) {
        tell_of_level();
        if !is_reset {
            pass_barrier();
        } else if matches!(
            link::ask_until_canceled(&Ask::Synchronize, BARRIER_PATIENCE),
            Ok(Answer::Done)
        ) {
            barriers::note_passed();
            BARRIER_DUE.set(false);
        } else {
            BARRIER_DUE.set(false);
            return STALE.set(Some(Stale::Snapshot));
        }
        SET_IN.set(Some(message_start()));
    }
}

/// A client's statement is about to read or write. Its snapshot must be no older than its barrier,
/// and its transaction must still have its locks.
pub fn before_statement(reads: impl Fn() -> Reads) {
    // SAFETY: a plain global.
    let level = unsafe { LEVEL };
    // This statement may have been sent while that barrier was under way.
    let follows_set = SET_IN.with(Option::take).is_some_and(|it| it != message_start());
    let is_synchronized = level == SYNCHRONIZED || is_each_statement_synchronized();
    // After `set_config`, the gateway has passed no barrier for this message, nor will it for the next.
    let is_asked_for = is_barrier_due() && isolation::is_read_committed();
    if is_asked_for {
        barriers::note_work();
    }
    let reads = || if is_asked_for { Reads::Tables } else { reads() };
    if follows_set && level == SYNCHRONIZED || is_synchronized && barriers::is_due(reads) {
        pass_barrier();
        locks::recheck_before_next_statement();
        let _ = snapshot::advance();
    }
    super::privileged::before_statement(reads);
    // With one snapshot, only the first statement of a message has passed a barrier.
    let is_later = !isolation::is_read_committed() && !barriers::has_just_passed();
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    let is_clients = || !catalog::is_querying() && unsafe { !pg_sys::InNoForceRLSOperation() };
    if (is_later || rights::are_always_claimed()) && is_clients() {
        rights::note_unsynchronized_use();
    }
    isolation::before_statement();
    check_staleness(false);
    tell_of_one_snapshot();
    snapshot::before_statement();
    locks::before_statement(is_each_statement_synchronized() && barriers::has_just_passed());
}

/// A function is about to read shared data without a query. Its statement may name no table, and so have
/// left its barrier to the first that reads with its snapshot. Returns whether this has passed it.
pub fn before_direct_read() -> bool {
    let is_synchronized = isolation::is_read_committed() && is_each_statement_synchronized();
    let is_due = is_client() && is_synchronized && barriers::is_due(|| Reads::Tables);
    if is_due {
        pass_barrier();
        // It stands for the rest of this statement, and for no later one.
        barriers::note_work();
        locks::recheck_before_next_statement();
        let _ = snapshot::advance();
        // SAFETY: a barrier is due only if a snapshot is active.
        unsafe { snapshot::note_read_with(pg_sys::GetActiveSnapshot()) };
    }
    is_due
}

/// Spares the later statements of a block their barriers, if they will take no snapshot.
fn tell_of_one_snapshot() {
    // SAFETY: these only read the transaction's state.
    let is_fixed = unsafe { pg_sys::FirstSnapshotSet && pg_sys::IsTransactionBlock() };
    if is_fixed && !isolation::is_read_committed() && !snapshot::has_run() {
        crate::pg::link::tell_gateway(&Report::OneSnapshot);
    }
}

/// Under READ COMMITTED, passes a barrier for the checks that run at a commit, or during a
/// `COPY` from the client. The gateway has passed none for those, since most have nothing to check.
fn before_late_query() {
    let (is_at_commit, now) = (statement::is_at_commit(), message_start());
    // SAFETY: every backend has this entry, in which a `COPY` first counts the bytes that it has read.
    let bytes = || unsafe { (*pg_sys::MyBEEntry).st_progress_param[0] };
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    let is_checking =
        unsafe { pg_sys::InNoForceRLSOperation() } && locks::running::query().is_null();
    let has_read_more =
        COPIED.with(|last| last.is_some() && last.replace((bytes(), is_checking)) != *last);
    let is_due = has_read_more || is_at_commit && PASSED_IN.get() != now;
    if is_due && isolation::is_read_committed() && is_each_statement_synchronized() {
        pass_barrier();
        PASSED_IN.set(if is_at_commit { now } else { 0 });
        let _ = snapshot::advance();
    }
}

/// Runs a `COPY`. If it `is_from` the client, that has yet to send its rows.
pub fn around_copy(is_from: bool, run: impl FnOnce()) {
    COPIED.during(is_from.then_some((-1, false)), run);
}

/// A query that `uses_tables` fails on a stale snapshot. Others pass, such as a pool's reset.
fn check_staleness(uses_tables: bool) {
    let holds = |it: &Stale| !matches!(*it, Stale::Since(at) if at != message_start());
    STALE.set(STALE.get().filter(holds).map(|_| Stale::Snapshot));
    if STALE.get().is_some() && uses_tables && !is_local() {
        fail_to_catch_up();
    }
}

fn fail_to_catch_up() {
    pgrx::check_for_interrupts!();
    fail(PgSqlErrorCode::ERRCODE_CANNOT_CONNECT_NOW, "could not catch up with the group");
}

/// A query is about to start, or else a `COPY`, which has no plan.
pub fn before_query(plan: Option<&pg_sys::PlannedStmt>, is_for_foreign_key: bool) {
    if statement::is_at_commit() {
        super::timeout::before_deferred_check();
    }
    before_late_query();
    if is_client() {
        super::privileged::before_query(plan);
        before_statement(|| match is_for_foreign_key {
            true => Reads::ForeignKey,
            false => plan.map_or(Reads::Tables, Reads::of),
        });
    }
    if BARRIER_FAILED.get() {
        fail_to_catch_up();
    }
    check_staleness(plan.is_none_or(|it| !it.relationOids.is_null()));
    if is_barrier_due() {
        let report = ErrorReport::new(
            PgSqlErrorCode::ERRCODE_ACTIVE_SQL_TRANSACTION,
            "cannot synchronize a transaction after its first query",
            "interlock",
        );
        raise(report.set_hint("Set interlock.consistency before the transaction's first query."));
    }
}

/// Says whether more of the query string follows the transaction that is ending.
pub fn expect_another(follows: bool) {
    // A block that has failed was aborted earlier, and the gateway passed a barrier for its `ROLLBACK`.
    // SAFETY: it only reads the transaction's state.
    ANOTHER_FOLLOWS.set(follows && unsafe { pg_sys::IsTransactionState() });
}

/// Waits for the group if the client's message goes on with another transaction. The last one has
/// released its locks, so no applier waits for us. No error may be raised here, and no hook comes
/// later and still before the next snapshot.
pub fn before_next_transaction() {
    // Whatever follows in this pipeline must pass the barrier that a reset has missed.
    if matches!(STALE.get(), Some(Stale::Snapshot)) {
        barriers::note_work();
    }
    let goes_on = ANOTHER_FOLLOWS.with(std::mem::take) || statement::is_procedure_running();
    // A commit in place ends with one more transaction, after its verdict.
    let settings =
        (goes_on && !statement::is_committing_in_place()).then(super::pooled_settings).flatten();
    let ask = settings.and_then(|it| match of(&it) {
        Some(Consistency::Local) => None,
        Some(Consistency::Synchronized) => Some(Ask::Synchronize),
        None => Some(Ask::BeFresh),
    });
    let fails =
        |ask: &Ask| !matches!(link::ask_until_canceled(ask, BARRIER_PATIENCE), Ok(Answer::Done));
    let failed = ask.filter(fails);
    BARRIER_FAILED.set(matches!(failed, Some(Ask::Synchronize)));
    STALE.set(matches!(failed, Some(Ask::BeFresh)).then(|| Stale::Since(message_start())));
}

/// Whether the statement that is starting has passed no barrier, and would see more after one.
pub fn may_take_stale_snapshot() -> bool {
    !crate::pg::barriers::is_synchronized()
        && (isolation::is_read_committed() || !snapshot::has_run() || snapshot::is_unused())
}

/// Such a statement copies rows. A `local` one must work on a member that is cut off, unless it
/// `needs_group` for its commit anyway.
pub fn before_copy(needs_group: bool) {
    if needs_group || !is_local() {
        crate::capture::convoy::refuse_at_once();
        pass_barrier();
        let _ = snapshot::advance() || snapshot::advance_in_first_statement();
    }
}

/// The gateway knows the setting of a session that it has just moved here.
pub fn after_install() {
    IS_UNTOLD.set(false);
    BARRIER_DUE.set(false);
}
