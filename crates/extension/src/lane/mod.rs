//! Runs the simple statements of many clients in one backend, and writes nothing. README.md says why
//! that is safe.

pub mod admission;
mod attempt;
mod connection;
mod disk;
mod draws;
pub mod executor;
pub mod functions;
mod heap;
mod locks;
mod log;
mod scans;
mod snapshots;
mod statement;
pub mod take_over;
mod transactions;
mod wire;
mod write_set;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use interlock_link::lane::{Done, Duty, Locking, Needs, Reason, Reply, Request, Run, Ticket};
use interlock_writeset::{Position, codec};
use pgrx::pg_sys;
use rustc_hash::FxHashMap;

use self::attempt::{Attempts, Stop, require};
use self::connection::Connection;
use self::draws::{Basis, Draws, Supply};
use self::locks::LockFinder;
use self::statement::Statement;
use self::transactions::{Found, Kept, Transactions};
use self::write_set::Parts;
use crate::capture::{reads, transaction};
use crate::data::{last_change, position};
use crate::pg::backend::{Local, now, timestamp_of};
use crate::pg::compat;

/// A statement that has been put aside this often falls back, since each time it starts again.
const RESTARTS_MAX: u32 = 32;

static IS_SERVING: Local<bool> = Local::new(false);

/// Whether this backend is a lane.
pub fn is_serving() -> bool {
    IS_SERVING.get()
}

/// Stops the running statement, which has come to something that only a backend does.
pub fn refuse() {
    attempt::stop(Reason::NotAdmitted);
}

crate::sql_function!("interlock_adopt", adopt);

unsafe fn adopt(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    // SAFETY: PostgreSQL made the call record.
    match unsafe { crate::session::adopt_by_call(call) } {
        Some(Duty::Serve) => serve(),
        Some(Duty::Continue(transaction)) => take_over::expect(Some(transaction)),
        None => take_over::expect(None),
    }
    pg_sys::Datum::null()
}

/// Answers requests until the gateway closes the connection.
fn serve() -> ! {
    // SAFETY: a FunctionCall runs in a transaction, with one snapshot pushed.
    unsafe {
        pg_sys::PopActiveSnapshot();
        pg_sys::CommitTransactionCommand();
    }
    IS_SERVING.set(true);
    transaction::set_capturing(false);
    heap::install();
    disk::install();
    let mut lane = Lane::new();
    loop {
        lane.serve_batch();
        lane.wait();
    }
}

/// A `Run` that has no reply yet.
struct Pending {
    /// The encoded request.
    request: Vec<u8>,
    progress: Progress,
}

/// What a `Run` keeps from one start to the next.
struct Progress {
    /// What its number meant when it arrived. The gateway may since have given that to another text.
    statement: Rc<RefCell<Statement>>,
    supply: Supply,
    arrived_at: Duration,
    restarts: u32,
}

impl Progress {
    fn new(statement: Rc<RefCell<Statement>>, arrived_at: Duration) -> Self {
        Self { statement, supply: Supply::default(), arrived_at, restarts: 0 }
    }
}

struct Lane {
    connection: Connection,
    statements: FxHashMap<u32, Rc<RefCell<Statement>>>,
    transactions: Transactions,
    attempts: Attempts,
    reads: disk::Reads<Pending>,
    draws: Draws,
    messages: Vec<u8>,
    parts: Parts,
    locks: LockFinder,
}

impl Lane {
    fn new() -> Self {
        Self {
            connection: Connection::take_over(),
            statements: FxHashMap::default(),
            transactions: Transactions::new(),
            attempts: Attempts::new(),
            reads: disk::Reads::new(),
            draws: Draws::default(),
            messages: Vec::new(),
            parts: Parts::default(),
            locks: LockFinder::default(),
        }
    }

    /// Runs the statements whose wait is over, and those that have arrived.
    fn serve_batch(&mut self) {
        for pending in self.reads.take_ready().into_iter().chain(self.draws.take_ready()) {
            self.restart(pending);
        }
        let (input, arrived_at) = (self.connection.take_input(), now());
        let mut rest = &input[..];
        while let Some(request) = wire::take_message(&mut rest) {
            self.answer(request, arrived_at);
        }
        let taken = input.len() - rest.len();
        self.connection.return_input(input, taken);
        self.draws.ask(&mut self.attempts);
        self.attempts.release_locks();
        // A client's next statement may be a vacuum, which its last one's snapshot must not hold back.
        self.transactions.tend(|| self.attempts.roll_back());
        self.connection.flush();
    }

    fn wait(&mut self) {
        let limits = [self.reads.patience(), self.draws.patience(), self.transactions.patience()];
        self.connection.wait(self.draws.socket(), limits.into_iter().flatten().min());
    }

    fn answer(&mut self, request: &[u8], arrived_at: Duration) {
        let (ticket, decoded) = codec::decode(request).expect("the gateway sends only requests");
        match decoded {
            Request::Define { statement, text, parameter_types } => {
                let defined = Statement::new(text, parameter_types);
                self.statements.insert(statement, Rc::new(defined.into()));
            }
            Request::Forget { statement } => drop(self.statements.remove(&statement)),
            Request::Release(ids) => ids.into_iter().for_each(|id| self.transactions.end(id)),
            Request::FindBlockers => {
                // Their values may be behind the applier that waits for their snapshots or tables.
                for pending in self.draws.take_all() {
                    let drawn = pending.progress.supply.export();
                    let (ticket, _) = decode_run(&pending.request);
                    self.connection.send(ticket, &Reply::FallBack(Reason::SchemaChange, &drawn));
                }
                self.connection.send(ticket, &Reply::Blockers(self.transactions.blockers()));
            }
            Request::Describe { statement, locking } => {
                let reply = match self.describe(statement, locking) {
                    Ok(()) => Reply::Described(&self.messages),
                    Err(_) => Reply::FallBack(Reason::NotAdmitted, &[]),
                };
                self.connection.send(ticket, &reply);
            }
            Request::Run(run) => match self.statements.get(&run.statement).cloned() {
                Some(statement) => {
                    let progress = Progress::new(statement, arrived_at);
                    self.start(request, (ticket, run), progress);
                }
                None => self.connection.send(ticket, &Reply::FallBack(Reason::Error, &[])),
            },
        }
    }

    fn restart(&mut self, Pending { request, mut progress }: Pending) {
        progress.restarts += 1;
        self.start(&request, decode_run(&request), progress);
    }

    /// Runs a statement from its beginning, and answers it or puts it aside.
    fn start(&mut self, request: &[u8], (ticket, run): (Ticket, Run), mut progress: Progress) {
        let Progress { statement, supply, arrived_at, restarts } = &mut progress;
        let may_start =
            *restarts == 0 || *restarts < RESTARTS_MAX && !admission::is_overdue(*arrived_at);
        let outcome = require(may_start, Reason::Slow)
            .and_then(|()| self.run(ticket, run, &mut statement.borrow_mut(), supply));
        let pending = |progress| Pending { request: request.to_vec(), progress };
        match outcome {
            Ok(()) => {}
            Err(Stop::NeedsPage(page)) => self.reads.push(page, pending(progress)),
            Err(Stop::NeedsValues(_)) if !run.may_draw => {
                self.connection.send(ticket, &Reply::FallBack(Reason::Draws, &[]));
            }
            Err(Stop::NeedsValues(wish)) => self.draws.push(wish, pending(progress)),
            Err(Stop::FallBack(reason)) => {
                self.connection.send(ticket, &Reply::FallBack(reason, &progress.supply.export()));
            }
        }
    }

    fn describe(&mut self, statement: u32, locking: Locking) -> Result<(), Stop> {
        let Self { statements, transactions, attempts, messages, .. } = self;
        let mut statement = statements.get(&statement).ok_or(Reason::Error)?.borrow_mut();
        let snapshot = transactions.current_snapshot();
        statement.check_not_refused(locking)?;
        attempts.run(statement.is_warm(), || {
            check_catalog(snapshot.position)?;
            statement.describe(&snapshot, messages)?;
            check_catalog(snapshot.position)
        })
    }

    /// Runs a statement, and answers it if that succeeds.
    fn run(
        &mut self,
        ticket: Ticket,
        run: Run,
        statement: &mut Statement,
        supply: &mut Supply,
    ) -> Result<(), Stop> {
        let Self { transactions, attempts, messages, parts, locks, .. } = self;
        statement.check_not_refused(run.locking)?;
        // SAFETY: it only reads the clock.
        let started = unsafe { pg_sys::GetCurrentTimestamp() };
        let began = run.began.or_else(|| run.block_begun_at.map(timestamp_of)).unwrap_or(started);
        compat::set_start_times(began, started);
        let found = transactions.find_or_begin(run.snapshot, ticket).ok_or(Reason::Error)?;
        let Found { id, start, horizon } = found;
        let is_optimistic = run.locking == Locking::Optimistic;
        let Basis { reopenings, snapshot } = supply.basis.clone().unwrap_or_else(|| Basis {
            reopenings: last_change::reopenings(),
            snapshot: (horizon.filter(|_| is_optimistic))
                .unwrap_or_else(|| transactions.current_snapshot()),
        });
        let (is_first, mut start) = (start.is_none(), start.unwrap_or(snapshot.position));
        let mut needs = Needs { seen: snapshot.position, ..Needs::default() };
        log::load(run.written, snapshot.position);
        locks::SELECTS.set(false);
        executor::IS_AHEAD.set(run.is_ahead);
        let outcome = supply.lend(reopenings, || {
            attempts.run(statement.is_warm(), || {
                // Its claims count from the start, and a rename since then would hide their rivals.
                check_catalog(start)?;
                draws::restore_memory(run.sequences);
                statement.run(run, &snapshot, messages, || {
                    transactions.check_queues()?;
                    // Its snapshot must be newer than the commit of whoever had its tables.
                    require(last_change::reopenings() == reopenings, Reason::SchemaChange)?;
                    if is_optimistic {
                        executor::check_has_not_lost(start);
                    }
                    parts.encode(run);
                    locks.find(run.locking, &mut needs);
                    require(reads::are_complete(), Reason::NeedsBarrier)?;
                    check_catalog(start)
                })?;
                needs.may_move_start = !is_optimistic && locks::moves_start_from(start);
                if needs.may_move_start {
                    start = snapshot.position;
                }
                if !run.is_last {
                    let needs_snapshot = is_optimistic
                        || log::with(|log| log.has_rows())
                        || (is_first || needs.may_move_start) && snapshot.has_overflowed();
                    let (snapshot, is_ahead) = (&snapshot, run.is_ahead);
                    transactions.keep(id, Kept { start, snapshot, needs_snapshot, is_ahead });
                }
                Ok(())
            })
        });
        needs.checks = reads::take_checks();
        if matches!(outcome, Err(Stop::NeedsValues(_))) {
            supply.basis = Some(Basis { snapshot: snapshot.clone(), reopenings });
        }
        statement.learn_from(outcome, supply)?;
        if run.is_ahead {
            needs.checks.extend_from_slice(parts.claims());
        }
        let has_new_start = (is_first || needs.may_move_start) && !run.is_last;
        if !needs.locks.is_empty() {
            needs.drawn = supply.export();
            needs.may_move_start &= needs.drawn.is_empty();
        }
        let sequences = supply.memory();
        log::with(|log| {
            let may_wait = !is_optimistic && log::has_rows_among(log.new_entries());
            let done = Done {
                snapshot: id,
                exported: if has_new_start { &snapshot.exported } else { &[] },
                statement_snapshot: if may_wait { &snapshot.exported } else { &[] },
                position: start,
                needs,
                began,
                messages,
                parts: parts.bytes(),
                has_written: log.has_rows(),
                written: log.new_bytes(),
                sequences: sequences.as_deref(),
            };
            self.connection.send(ticket, &Reply::Done(done));
        });
        Ok(())
    }
}

fn decode_run(request: &[u8]) -> (Ticket, Run<'_>) {
    let Ok((ticket, Request::Run(run))) = codec::decode(request) else {
        unreachable!("only a run is put aside");
    };
    (ticket, run)
}

/// Refuses a snapshot that is older than a schema change, which an applier records before it commits.
fn check_catalog(snapshot: Position) -> Result<(), Stop> {
    let is_current = last_change::of_schema() <= snapshot;
    require(is_current && position::announcing_after().is_none(), Reason::SchemaChange)
}
