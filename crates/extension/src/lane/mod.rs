//! Runs the simple statements of many clients in one backend, and writes nothing. README.md says why
//! that is safe.

mod admission;
mod snapshots;
mod statement;
mod wire;
mod write;

use std::io::{ErrorKind, Read};
use std::os::fd::FromRawFd;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use interlock_link::lane::{Done, Duty, MESSAGE_TYPE, Reason, Reply, Request, Run};
use interlock_writeset::codec;
use pgrx::{PgSqlErrorCode, PgTryBuilder, pg_sys};
use rustc_hash::FxHashMap;

pub use self::snapshots::import_if_asked;
use self::snapshots::{Snapshot, Snapshots};
use self::statement::{Output, Statement};
use crate::data::{last_change, position};
use crate::pg::backend::Scratch;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::{compat, deadline, link};

/// The longest that one statement may hold up the others.
const STATEMENT_TIME_MAX: Duration = Duration::from_millis(20);

crate::sql_function!("interlock_adopt", adopt);

unsafe fn adopt(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    // SAFETY: PostgreSQL made the call record.
    match unsafe { crate::session::adopt_by_call(call) } {
        Some(Duty::Serve) => serve(),
        Some(Duty::Continue(snapshot)) => snapshots::ask_to_import(snapshot),
        None => {}
    }
    pg_sys::Datum::null()
}

/// Answers requests until the gateway closes the connection.
fn serve() -> ! {
    // SAFETY: a FunctionCall has pushed one snapshot, which would hold back vacuum for good. A port
    // begins with its socket, which nothing else reads from now on.
    let (descriptor, mut socket) = unsafe {
        pg_sys::PopActiveSnapshot();
        pg_sys::CommitTransactionCommand();
        pg_sys::StartTransactionCommand();
        pg_sys::LockTimeout = 1;
        // The planner likes these for a table without statistics, and their executors cannot be kept.
        pg_sys::enable_bitmapscan = false;
        let descriptor = *pg_sys::MyProcPort.cast::<i32>();
        (descriptor, std::mem::ManuallyDrop::new(std::fs::File::from_raw_fd(descriptor)))
    };
    let (mut lane, mut input, mut chunk) =
        (Lane::default(), compat::take_unread_input(), vec![0; 64 << 10]);
    loop {
        let mut rest = &input[..];
        while let Some(body) = wire::take_message(&mut rest) {
            lane.answer(codec::decode(body).expect("the gateway sends a lane only requests"));
        }
        input.drain(..input.len() - rest.len());
        link::flush();
        // SAFETY: between statements nothing reads the catalog.
        unsafe { pg_sys::InvalidateCatalogSnapshot() };
        compat::wait_for_socket(descriptor, pg_sys::WL_SOCKET_READABLE);
        match socket.read(&mut chunk) {
            Ok(count @ 1..) => input.extend_from_slice(&chunk[..count]),
            Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            // SAFETY: that is how a backend ends when its client has gone.
            _ => unsafe { pg_sys::proc_exit(0) },
        }
    }
}

#[derive(Default)]
struct Lane {
    statements: FxHashMap<u32, Statement>,
    snapshots: Snapshots,
    output: Output,
}

impl Lane {
    fn answer(&mut self, request: Request) {
        match request {
            Request::Define { statement, text, parameter_types } => {
                self.statements.insert(statement, Statement::new(text, parameter_types));
            }
            Request::Forget { statement } => drop(self.statements.remove(&statement)),
            Request::Run(run) => send(&self.run(run).map_or_else(Reply::FallBack, Reply::Done)),
            Request::Export(id, began) => send(&Reply::Exported(&self.snapshots.export(id, began))),
            Request::ReleaseBefore(id) => self.snapshots.release_before(id),
        }
    }

    fn run(&mut self, run: Run) -> Result<Done<'_>, Reason> {
        let snapshot = self.snapshots.get(run.snapshot);
        // SAFETY: it only reads the clock.
        let now = unsafe { pg_sys::GetCurrentTimestamp() };
        let began = run.began.unwrap_or(now);
        compat::set_start_times(began, now);
        let outcome = self.run_with(run, snapshot);
        self.snapshots.after_use(snapshot.id, outcome.is_ok());
        outcome.map(|()| self.output.done(snapshot.id, snapshot.position, began))
    }

    fn run_with(&mut self, run: Run, snapshot: Snapshot) -> Result<(), Reason> {
        let statement = self.statements.get_mut(&run.statement).ok_or(Reason::Error)?;
        let output = &mut self.output;
        output.restart(run.written);
        let is_outdated = || last_change::of_schema() > snapshot.position;
        require(!is_outdated() && position::announcing_after().is_none(), Reason::SchemaChange)?;
        // SAFETY: the snapshot is registered, and the rollback cleans up after a statement that gives up.
        attempt(|| unsafe { statement.run(run, snapshot.data, output) })?;
        require(!is_outdated(), Reason::SchemaChange)
    }
}

/// Runs a statement for a limited time, and releases its locks and its memory.
fn attempt(run: impl FnOnce() -> Result<(), Reason>) -> Result<(), Reason> {
    PgTryBuilder::new(AssertUnwindSafe(|| {
        let _rolled_back = Subtransaction::begin();
        deadline::within(STATEMENT_TIME_MAX, || Scratch::new().run(run))
    }))
    .catch_when(PgSqlErrorCode::ERRCODE_QUERY_CANCELED, |_| Err(Reason::Slow))
    .catch_when(PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE, |_| Err(Reason::SchemaChange))
    .catch_others(|_| Err(Reason::Error))
    .execute()
}

fn require(holds: bool, otherwise: Reason) -> Result<(), Reason> {
    holds.then_some(()).ok_or(otherwise)
}

fn send(reply: &Reply) {
    link::send_message(MESSAGE_TYPE, &codec::encode(reply));
}
