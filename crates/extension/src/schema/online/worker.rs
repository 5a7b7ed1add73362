//! The background worker that does what would hold up an applier for too long: finishing indexes,
//! dropping spare ones and orphaned temporary objects, and vacuuming and analyzing on another member's advice. It changes no replicated data.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, Oid};
use pgrx::{
    PGRXSharedMemory, PgLwLock, PgSharedMemoryInitialization, PgSqlErrorCode, PgTryBuilder,
    pg_guard,
};
use rustc_hash::FxHashMap;

use super::{attempts, index, reindex};
use crate::data::{sandbox, table};
use crate::pg::catalog::{self, Class, null};
use crate::pg::settings::DATABASE;
use crate::pg::subtransaction::true_code;
use crate::pg::tree::{self, Tree, c_text};
use crate::pg::{compat, compiled, deadline};
use crate::schema::claims;
use crate::schema::record::temporary;

/// Tables waiting their turn. Further advice is dropped, and autovacuum gets to them later.
const CHORES_MAX: usize = 4096;

/// How often the spare indexes of a `REINDEX CONCURRENTLY` are looked at, in case it has failed.
const SPARES_PERIOD: Duration = Duration::from_secs(1);

/// How long work that calls users' functions may keep all other work waiting. A build then goes on
/// behind the others, for twice as long each time, so that any build which can end does.
const FIRST_TURN: Duration = Duration::from_secs(10);

/// PostgreSQL's timers take no more than 24 days.
const TURN_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Copy, PartialEq)]
pub struct Chore {
    pub table: Oid,
    pub vacuum: bool,
    pub analyze: bool,
}

struct Inbox {
    chores: [Option<Chore>; CHORES_MAX],
    latch: *mut pg_sys::Latch,
    /// There may be new work. The latch cannot say so: any wait for a lock resets it.
    is_woken: bool,
    /// Indexes that could not be finished deserve another try.
    retries_indexes: bool,
}

// SAFETY: plain data, and a pointer into shared memory, which all backends map at one address.
unsafe impl PGRXSharedMemory for Inbox {}

// SAFETY: the name is ours alone.
static INBOX: PgLwLock<Inbox> = unsafe { PgLwLock::new(c"interlock_chores") };

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { INBOX.on_shmem_request() };
}

pub fn attach_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe {
        INBOX.on_shmem_startup(Inbox {
            chores: [None; CHORES_MAX],
            latch: null(),
            is_woken: false,
            retries_indexes: false,
        })
    };
}

pub fn register() {
    if DATABASE.get().is_some() {
        BackgroundWorkerBuilder::new("interlock maintenance")
            .set_library("interlock")
            .set_function("interlock_maintenance")
            .enable_spi_access()
            .set_start_time(BgWorkerStartTime::RecoveryFinished)
            .set_restart_time(Some(Duration::from_secs(1)))
            .load();
    }
}

pub fn request(chore: Chore) {
    if let Some(free) = INBOX.exclusive().chores.iter_mut().find(|slot| slot.is_none()) {
        *free = Some(chore);
    }
    wake();
}

pub fn retry_indexes() {
    INBOX.exclusive().retries_indexes = true;
    wake();
}

pub fn wake() {
    INBOX.exclusive().is_woken = true;
    let latch = INBOX.share().latch;
    if !latch.is_null() {
        // SAFETY: latches stay in shared memory for good, and setting a stale one is harmless.
        unsafe { pg_sys::SetLatch(latch) };
    }
}

#[unsafe(no_mangle)]
#[pg_guard]
pub extern "C-unwind" fn interlock_maintenance(_argument: pg_sys::Datum) {
    connect();
    attempts::watch_exit();
    clear_orphaned_schemas();
    // An index that failed here would fail again, until someone has seen to it and run REINDEX.
    let mut failed = Vec::new();
    // The next turn of each index whose last one was too short.
    let mut turns = FxHashMap::<Oid, Duration>::default();
    loop {
        INBOX.exclusive().is_woken = false;
        if std::mem::take(&mut INBOX.exclusive().retries_indexes) {
            failed.clear();
        }
        let chores: Vec<Chore> =
            INBOX.exclusive().chores.iter_mut().filter_map(Option::take).collect();
        let (mut indexes, mut spares) = (Vec::new(), Vec::new());
        persist(|| {
            // Whoever woke us may not have committed yet.
            claims::settled_position();
            (indexes, spares) = (index::unfinished(&[]), reindex::spares());
            attempts::keep_only(&indexes);
        });
        indexes.retain(|it| !failed.contains(it));
        turns.retain(|it, _| indexes.contains(it));
        indexes.sort_by_key(|it| turns.get(it).copied());
        for index in indexes {
            let turn = turns.remove(&index).unwrap_or(FIRST_TURN);
            match finish_within(index, turn) {
                Some(true) => {}
                Some(false) => failed.push(index),
                None => drop(turns.insert(index, TURN_MAX.min(turn * 2))),
            }
        }
        for &spare in &spares {
            persist(|| reindex::drop_if_abandoned(spare));
        }
        for chore in chores {
            // One that is cut short is left to autovacuum.
            take_turn(chore.table, FIRST_TURN, || compiled::apart("vacuum", || vacuum(chore)));
        }
        if turns.is_empty() {
            sleep_until_woken((!spares.is_empty()).then_some(SPARES_PERIOD));
        }
    }
}

/// Whether that has succeeded, or `None` if it has taken too long.
fn finish_within(index: Oid, turn: Duration) -> Option<bool> {
    let mut outcome = Some(false);
    attempts::unless_it_crashes(index, || {
        outcome = take_turn(index, turn, || sandbox::confine(|| index::finish(index)));
    });
    outcome
}

/// As [`persist`], for work on a table or its index. If that may call users' functions, which may
/// never return, it gets only so much time. `None` says that this was too little.
fn take_turn(relation: Oid, turn: Duration, work: impl FnMut()) -> Option<bool> {
    let mut is_limited = false;
    persist(|| is_limited = may_call_user_code(relation));
    if !is_limited {
        return Some(persist(work));
    }
    deadline::within(turn, || {
        let has_succeeded = persist(work);
        (has_succeeded || !deadline::has_passed()).then_some(has_succeeded)
    })
}

/// Whether the table of this relation or a partition has an index that does, or extended statistics.
fn may_call_user_code(relation: Oid) -> bool {
    let lock = pg_sys::AccessShareLock as _;
    // SAFETY: each table that still exists is open and locked while it is read.
    catalog::family(catalog::table_of(relation)).into_iter().any(|oid| unsafe {
        let table = pg_sys::try_relation_open(oid, lock);
        !table.is_null() && {
            let has_one = table::has_index_on_user_code(table)
                || !pg_sys::RelationGetStatExtList(table).is_null();
            pg_sys::relation_close(table, lock);
            has_one
        }
    })
}

/// Autovacuum would drop only the tables. A view or a function that is left forbids schema changes.
fn clear_orphaned_schemas() {
    let mut schemas = Vec::new();
    persist(|| schemas = temporary::occupied_schemas());
    for schema in schemas {
        persist(|| temporary::clear_if_orphaned(schema));
    }
}

fn sleep_until_woken(limit: Option<Duration>) {
    let timeout = if limit.is_some() { pg_sys::WL_TIMEOUT } else { 0 };
    let events = (pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH | timeout) as _;
    let millis = limit.map_or(-1, |it| it.as_millis() as _);
    loop {
        // SAFETY: every backend has a latch.
        unsafe { pg_sys::ResetLatch(pg_sys::MyLatch) };
        pgrx::check_for_interrupts!();
        if INBOX.share().is_woken {
            return;
        }
        // SAFETY: as above.
        let cause = unsafe {
            pg_sys::WaitLatch(pg_sys::MyLatch, events, millis, pg_sys::PG_WAIT_EXTENSION)
        };
        if cause as u32 & pg_sys::WL_TIMEOUT != 0 {
            return;
        }
    }
}

fn connect() {
    let database = DATABASE.get().expect("the worker is registered only with a database");
    compat::serve_sigterm_at_interrupts();
    // SAFETY: this is a background worker's usual start.
    unsafe {
        pg_sys::BackgroundWorkerUnblockSignals();
        crate::pg::settings::ignore_stored_settings();
        for (name, value) in [
            (c"search_path", c"pg_catalog, pg_temp"),
            (c"default_transaction_isolation", c"read committed"),
            (c"default_transaction_read_only", c"off"),
            (c"lock_timeout", c"0"),
        ] {
            let (context, source) =
                (pg_sys::GucContext::PGC_SUSET, pg_sys::GucSource::PGC_S_OVERRIDE);
            pg_sys::SetConfigOption(name.as_ptr(), value.as_ptr(), context, source);
        }
        pg_sys::BackgroundWorkerInitializeConnection(database.as_ptr(), null(), 0);
        // VACUUM keeps its list of tables there, across its transactions.
        let (parent, name) = (pg_sys::TopMemoryContext, c"interlock maintenance".as_ptr());
        pg_sys::PortalContext =
            pg_sys::AllocSetContextCreateInternal(parent, name, 0, 8 << 10, 8 << 20);
        INBOX.exclusive().latch = pg_sys::MyLatch;
    }
}

/// Runs `work` in a transaction, again whenever an applier cancels it. Says whether it succeeded.
fn persist(mut work: impl FnMut()) -> bool {
    loop {
        let mut work = AssertUnwindSafe(&mut work);
        // SAFETY: each round starts outside a transaction, and ends the one it starts.
        let outcome = PgTryBuilder::new(move || unsafe {
            pg_sys::SetCurrentStatementStartTimestamp();
            pg_sys::StartTransactionCommand();
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            pg_sys::CurrentMemoryContext = pg_sys::PortalContext;
            (*work)();
            if pg_sys::ActiveSnapshotSet() {
                pg_sys::PopActiveSnapshot();
            }
            pg_sys::CommitTransactionCommand();
            pg_sys::pgstat_report_stat(true);
            Ok(())
        })
        .catch_others(|error| match &error {
            CaughtError::PostgresError(it) | CaughtError::ErrorReport(it) => {
                Err((true_code(it), it.message().to_owned()))
            }
            CaughtError::RustPanic { .. } => error.rethrow(),
        })
        .execute();
        // SAFETY: as above.
        unsafe {
            pg_sys::AbortCurrentTransaction();
            pg_sys::CurrentMemoryContext = pg_sys::TopMemoryContext;
            pg_sys::MemoryContextReset(pg_sys::PortalContext);
        }
        match outcome {
            Ok(()) => return true,
            Err(_) if deadline::has_passed() => return false,
            Err((PgSqlErrorCode::ERRCODE_QUERY_CANCELED, _)) => {}
            Err((PgSqlErrorCode::ERRCODE_T_R_DEADLOCK_DETECTED, _)) => {}
            Err((_, message)) => {
                pgrx::log!("could not complete maintenance: {message}");
                return false;
            }
        }
    }
}

fn vacuum(chore: Chore) {
    let Some(name) = Class::of(chore.table).map(|table| table.name()) else { return };
    let command = match (chore.vacuum, chore.analyze) {
        (false, _) => "ANALYZE",
        // Shrinking the file takes a lock that would stall the appliers.
        (true, false) => "VACUUM (TRUNCATE false)",
        (true, true) => "VACUUM (TRUNCATE false, ANALYZE)",
    };
    // SAFETY: the text is one `VacuumStmt`, which we run at the top level of our transaction.
    unsafe {
        let table =
            pg_sys::quote_qualified_identifier(c_text(&name.schema), c_text(&name.relation));
        let raw = tree::parse(c_text(&format!("{command} {}", tree::word(table))));
        let Tree(statement) = tree::statement_of(raw.expect("one statement"));
        pg_sys::ExecVacuum(pg_sys::make_parsestate(null()), statement.cast(), true);
    }
}
