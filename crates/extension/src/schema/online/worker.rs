//! The background worker that does what would hold up an applier for too long: finishing indexes,
//! dropping spare ones and orphaned temporary objects, emptying GIN's pending lists, and vacuuming and analyzing on another member's advice. It changes no replicated data.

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

use super::long_build::LongBuild;
use super::{attempts, index, pending_lists, reindex};
use crate::capture::disk_reserve::{RESERVE_BYTES, free_bytes};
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

/// How often it looks whether a `REINDEX CONCURRENTLY` has failed, a long build has ended, or the disk has more room.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// How long work that calls users' functions may keep all other work waiting. A build then goes on
/// in another process, for twice as long each time, so that any build which can end does.
const FIRST_TURN: Duration = Duration::from_secs(10);

/// PostgreSQL's timers take no more than 24 days.
const TURN_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Copy, PartialEq)]
pub enum Chore {
    Advice { table: Oid, vacuum: bool, analyze: bool },
    PendingList { table: Oid, index: Oid },
}

impl Chore {
    fn table(self) -> Oid {
        let (Self::Advice { table, .. } | Self::PendingList { table, .. }) = self;
        table
    }

    /// One that is cut short is left to autovacuum.
    fn carry_out(self) {
        let _ = match self {
            Self::Advice { table, vacuum, analyze } => take_turn(table, FIRST_TURN, || {
                compiled::apart("vacuum", || follow_advice(table, vacuum, analyze));
            }),
            Self::PendingList { index, .. } => {
                deadline::within(FIRST_TURN, || attempt(|| pending_lists::empty(index)))
            }
        };
    }
}

/// Why a piece of work was not completed.
#[derive(Clone, Copy)]
pub enum Setback {
    OutOfTime,
    OutOfRoom,
    Error,
}

struct Inbox {
    chores: [Option<Chore>; CHORES_MAX],
    latch: *mut pg_sys::Latch,
    /// There may be new work. The latch cannot say so: any wait for a lock resets it.
    is_woken: bool,
    /// Indexes that could not be finished deserve another try.
    retries_indexes: bool,
    /// How the last long build has ended, if not well.
    setback: Option<(Oid, Setback)>,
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
            setback: None,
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
    let mut inbox = INBOX.exclusive();
    if !inbox.chores.contains(&Some(chore))
        && let Some(free) = inbox.chores.iter_mut().find(|slot| slot.is_none())
    {
        *free = Some(chore);
    }
    drop(inbox);
    wake();
}

pub fn retry_indexes() {
    INBOX.exclusive().retries_indexes = true;
    wake();
}

/// Tells the worker how a long build has ended.
pub fn report(index: Oid, outcome: Result<(), Setback>) {
    INBOX.exclusive().setback = outcome.err().map(|it| (index, it));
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
    // SAFETY: every backend has a latch.
    INBOX.exclusive().latch = unsafe { pg_sys::MyLatch };
    attempts::watch_exit();
    clear_orphaned_schemas();
    let mut builds = Builds::default();
    loop {
        INBOX.exclusive().is_woken = false;
        builds.look();
        let (mut indexes, mut spares, mut busy_table) = (Vec::new(), Vec::new(), None);
        persist(|| busy_table = builds.long.as_ref().map(|it| catalog::table_of(it.index)));
        let take = |slot: &mut Option<Chore>| slot.take_if(|it| Some(it.table()) != busy_table);
        let chores: Vec<Chore> = INBOX.exclusive().chores.iter_mut().filter_map(take).collect();
        persist(|| {
            // Whoever woke us may not have committed yet.
            claims::settled_position();
            (indexes, spares) = (index::unfinished(&[]), reindex::spares());
            attempts::keep_only(&indexes);
        });
        builds.give_first_turns(&indexes);
        for &spare in &spares {
            persist(|| reindex::drop_if_abandoned(spare));
        }
        chores.into_iter().for_each(Chore::carry_out);
        builds.give_long_turn();
        sleep_until_woken((!spares.is_empty() || builds.need_looks()).then_some(LOOK_PERIOD));
    }
}

/// The unfinished indexes that have had a turn.
#[derive(Default)]
struct Builds {
    /// These would fail again, until someone has seen to them and run REINDEX. One that has lacked
    /// room comes with the free bytes at which it is tried again.
    failed: FxHashMap<Oid, Option<u64>>,
    /// The last turn of each index for which that was too short, or is still under way.
    turns: FxHashMap<Oid, Duration>,
    long: Option<LongBuild>,
}

impl Builds {
    fn need_looks(&self) -> bool {
        self.long.is_some() || !self.turns.is_empty() || self.failed.values().any(Option::is_some)
    }

    fn look(&mut self) {
        if let Some(ended) = self.long.take_if(|it| it.has_ended()) {
            attempts::end(ended.index);
            let setback = INBOX.exclusive().setback.take();
            setback.into_iter().for_each(|(index, setback)| self.note(index, setback));
        }
        if std::mem::take(&mut INBOX.exclusive().retries_indexes) {
            self.failed.clear();
        }
        self.failed
            .retain(|_, wanted_bytes| wanted_bytes.is_none() || free_bytes() < *wanted_bytes);
    }

    fn give_first_turns(&mut self, unfinished: &[Oid]) {
        self.turns.retain(|it, _| unfinished.contains(it));
        self.failed.retain(|it, wanted_bytes| wanted_bytes.is_none() || unfinished.contains(it));
        for &index in unfinished {
            if !self.failed.contains_key(&index) && !self.turns.contains_key(&index) {
                self.give_turn(index, FIRST_TURN);
            }
        }
    }

    fn give_long_turn(&mut self) {
        let next = self.turns.iter().min_by_key(|&(_, turn)| turn).filter(|_| self.long.is_none());
        if let Some((&index, &last)) = next {
            self.give_turn(index, TURN_MAX.min(last * 2));
        }
    }

    fn give_turn(&mut self, index: Oid, turn: Duration) {
        if !attempts::begin(index) {
            return self.note(index, Setback::Error);
        }
        self.turns.insert(index, turn);
        if turn > FIRST_TURN
            && let Some(long) = LongBuild::start(index, turn)
        {
            self.long = Some(long);
            return;
        }
        match finish_within(index, turn) {
            Ok(()) => drop(self.turns.remove(&index)),
            Err(setback) => self.note(index, setback),
        }
        attempts::end(index);
    }

    fn note(&mut self, index: Oid, setback: Setback) {
        let wanted_bytes = match setback {
            Setback::OutOfTime => return,
            Setback::OutOfRoom => free_bytes().map(|it| it + RESERVE_BYTES),
            Setback::Error => None,
        };
        self.turns.remove(&index);
        self.failed.insert(index, wanted_bytes);
    }
}

pub fn finish_within(index: Oid, turn: Duration) -> Result<(), Setback> {
    take_turn(index, turn, || sandbox::confine(|| index::finish(index)))
}

/// As [`attempt`], for work on a table or its index. If that may call users' functions, which may
/// never return, it gets only so much time.
fn take_turn(relation: Oid, turn: Duration, work: impl FnMut()) -> Result<(), Setback> {
    let mut is_limited = false;
    persist(|| is_limited = may_call_user_code(relation));
    if is_limited { deadline::within(turn, || attempt(work)) } else { attempt(work) }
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

pub fn connect() {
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
    }
}

/// As [`attempt`], where a failure is only logged.
fn persist(work: impl FnMut()) {
    let _ = attempt(work);
}

/// Runs `work` in a transaction, again whenever an applier cancels it.
fn attempt(mut work: impl FnMut()) -> Result<(), Setback> {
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
            Ok(()) => return Ok(()),
            Err(_) if deadline::has_passed() => return Err(Setback::OutOfTime),
            Err((PgSqlErrorCode::ERRCODE_QUERY_CANCELED, _)) => {}
            Err((PgSqlErrorCode::ERRCODE_T_R_DEADLOCK_DETECTED, _)) => {}
            Err((code, message)) => {
                pgrx::log!("could not complete maintenance: {message}");
                let lacks_room = code == PgSqlErrorCode::ERRCODE_DISK_FULL;
                return Err(if lacks_room { Setback::OutOfRoom } else { Setback::Error });
            }
        }
    }
}

fn follow_advice(table: Oid, vacuum: bool, analyze: bool) {
    let Some(name) = Class::of(table).map(|table| table.name()) else { return };
    let command = match (vacuum, analyze) {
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
