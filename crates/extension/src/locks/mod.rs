//! This backend's locks in the group's lock table. See `crates/locks/README.md`.
//!
//! Callers only [`acquire`]. A transaction's locks end by themselves: with the savepoint or the
//! transaction that took them or, after a hand-off, with the verdict on its write set.

pub mod advisory;
mod deputy;
pub mod first_writer;
pub mod held;
pub mod lane_rows;
pub mod last_holders;
pub mod lasting;
pub mod late_barrier;
pub mod late_holder;
pub mod lineage;
pub mod missed_tables;
pub mod owed;
pub mod patience;
pub mod pings;
mod queues;
pub mod refills;
pub mod spare;
pub mod subjects;
pub mod tables;
pub mod time_in_line;
pub mod twins;
pub mod undecided;
pub mod unlocked;
pub mod values;

use std::io::{self, ErrorKind, Read, Write};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use interlock_link::{
    Grant, LOCK_SOCKET_NAME, Lock, LockAnswer, LockAsk, LockListing, LockMode, LockRefusal,
    LockRelease, LockRequest, LockReturn, LockScope, Report, RowStrength, Sharing, WaitPolicy,
};
use interlock_writeset::{HeldLocks, Key, LockOwner, Registration, codec};
use pgrx::PgSqlErrorCode::*;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{ereport, pg_sys};

pub use self::deputy::relations_by_key;
use crate::pg::backend::{Local, message_start, now};
use crate::pg::compat::wait_for_socket;
use crate::pg::error::{fail, fail_with, raise};
use crate::pg::link::{fail_to_reach_member, socket_path};
pub use crate::pg::running;

/// How long the end of a transaction waits for the group to learn that its locks are free, before it
/// looks whether it has been interrupted.
const RELEASE_PATIENCE: Duration = Duration::from_secs(1);

/// Most answers come within this time. Waiting for them takes one system call, where a wait that
/// also watches the latch takes six.
const BRIEF_WAIT: Duration = Duration::from_millis(2);

struct State {
    connection: Option<Connection>,
    /// Tells this backend's owners apart: the time at which the present one first asked.
    serial: Option<u64>,
    /// The number of the last ask. Those for locks go by theirs.
    last_ask: u64,
    /// The registration under which the locks that it holds were granted.
    registration: Option<Registration>,
    /// For each subtransaction that has asked for locks, its first request. Both ascend.
    first_requests: Vec<(pg_sys::SubTransactionId, u64)>,
    has_advisory_locks: bool,
    /// When the client's message began that last asked for locks, and its first request.
    message: (pg_sys::TimestampTz, u64),
    /// The number of the last request for locks.
    last_request: u64,
    /// The message in which a function may last have used another connection.
    reached_out: pg_sys::TimestampTz,
    /// The transaction is failing before its client has heard of the grants from this request on.
    unheard_from: Option<u64>,
    /// When the client's message began for which the locks were last found to stand.
    checked_in: pg_sys::TimestampTz,
    /// How many requests hold locks for the session.
    session_requests: usize,
    /// The releases that wait until PostgreSQL has released its own locks.
    due: Vec<LockRelease>,
    /// The last release, until it is known to be done.
    unconfirmed: Option<u64>,
}

static STATE: Local<State> = Local::new(State {
    connection: None,
    serial: None,
    last_ask: 0,
    registration: None,
    first_requests: Vec::new(),
    has_advisory_locks: false,
    message: (0, 0),
    last_request: 0,
    reached_out: 0,
    unheard_from: None,
    checked_in: 0,
    session_requests: 0,
    due: Vec::new(),
    unconfirmed: None,
});

/// Takes locks for the transaction, at the cost of a round trip even if it has them already. It
/// serves interrupts, and raises PostgreSQL's errors for `lock_timeout` and for a deadlock.
pub fn acquire(locks: &[Lock], policy: WaitPolicy) -> Grant {
    let (number, grant) = request(locks, LockScope::Transaction, policy);
    note_grant(locks, number, &grant);
    grant
}

/// Like [`acquire`], for rows and values of the table with this key.
fn acquire_rows(
    table: Key,
    locks: &[Lock],
    policy: WaitPolicy,
    timeout: Option<Duration>,
) -> Grant {
    owed::settle_for_follower();
    let asked = request_in_time(Some(table), locks, LockScope::Transaction, policy, timeout);
    let (number, grant) = asked.unwrap_or_else(|refusal| raise_refusal(refusal));
    note_grant(locks, number, &grant);
    grant
}

/// Like [`acquire`], for a lock that the transaction can do without. It gives up after `patience`,
/// and rather than deadlock. The manager knows such a request by [`LockRequest::is_optional`].
pub fn acquire_within(lock: Lock, patience: Duration) -> Option<Grant> {
    match try_request(&[lock], LockScope::Transaction, WaitPolicy::Block, Some(patience)) {
        Ok((number, grant)) => {
            note_grant(&[lock], number, &grant);
            Some(grant)
        }
        Err(LockRefusal::TimedOut | LockRefusal::Deadlock(_)) => None,
        Err(refusal) => raise_refusal(refusal),
    }
}

/// Takes over the locks that the transaction got while it was in a lane. It has no others yet.
/// The `unused` ones are [`spare`], since its next statement may come out otherwise than it did there.
pub fn inherit(from: HeldLocks, unused: &[Lock]) {
    let (to, number) = STATE.with(|state| (state.owner(), state.last_ask + 1));
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    // The rollback after a cancel must release them.
    STATE.with(|state| {
        state.first_requests.push((subtransaction, number));
        state.registration = Some(from.registration);
    });
    if crate::pg::isolation::takes_write_locks() {
        values::note_inherited();
    }
    let (unused, used): (Vec<_>, _) = match ask(&LockAsk::Inherit { from, to, number }) {
        LockAnswer::Inherited(locks) => locks.into_iter().partition(|it| unused.contains(it)),
        answer => unreachable!("asked for a lane's locks and got {answer:?}"),
    };
    held::add_inherited(&used);
    spare::inherit(number, unused);
}

/// Waits until a lock could be granted, and does not keep it.
pub fn await_free(lock: Lock) {
    let before = last_ask();
    acquire(&[lock], WaitPolicy::Block);
    release_after(before);
}

/// The number of this backend's last request for locks.
pub fn last_request() -> u64 {
    STATE.with(|state| state.last_request)
}

fn last_ask() -> u64 {
    STATE.with(|state| state.last_ask)
}

/// The key that names one of the transaction's requests for tables.
fn ticket(request: u64) -> Key {
    interlock_link::ticket(STATE.with(State::owner), request)
}

/// Gives back, unused, what the transaction has asked for since [`last_ask`] gave this number.
fn release_after(ask: u64) {
    STATE.with(|state| {
        state.first_requests.retain(|&(_, first)| first <= ask);
        state.release(LockScope::Transaction, ask + 1..=state.last_ask, false);
    });
}

/// Gives back, unused, what one request has got.
fn release_request(number: u64) {
    STATE.with(|state| state.release(LockScope::Transaction, number..=number, false));
}

/// Gives back, unused, some of what one request has got.
fn give_back(request: u64, locks: Vec<Lock>) {
    STATE.with(|state| {
        let owner = state.owner();
        state.tell(&LockAsk::Return(LockReturn { owner, request, locks }));
    });
}

/// Tells the gateway of a wait for a row, so that its writers can queue before their snapshots.
pub fn report_contention(row: impl FnOnce() -> Key) {
    crate::pg::link::tell_gateway(&Report::Contended(row()));
}

/// Runs what may wait for a table lock. The gateway ends that if the client has gone.
pub fn while_awaiting_table<R>(wait: impl FnOnce() -> R) -> R {
    static HAS_TOLD: Local<bool> = Local::new(false);
    if HAS_TOLD.get() {
        return wait();
    }
    let tell = |is_waiting| {
        crate::pg::link::tell_gateway(&Report::AwaitsTable(is_waiting));
        crate::pg::link::flush();
    };
    tell(true);
    let result = HAS_TOLD.during(true, wait);
    tell(false);
    result
}

fn note_grant(locks: &[Lock], number: u64, grant: &Grant) {
    let is_to_write = |lock: &&Lock| lock.mode.is_on_row_from(RowStrength::NoKeyUpdate);
    if let Some(lock) = locks.iter().find(is_to_write).filter(|_| grant.has_waited) {
        report_contention(|| lock.key);
    }
    let is_on_row = |lock: &&Lock| lock.mode.is_on_row();
    if let Some(lock) = locks.iter().find(is_on_row).filter(|_| grant.has_waited) {
        crate::pg::link::tell_gateway(&Report::Queued(lock.key));
    }
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    let is_first_lock = !grant.granted.is_empty() && STATE.with(|it| it.first_requests.is_empty());
    // SAFETY: it only reads the transaction's state.
    let is_first_in_block = is_first_lock && unsafe { pg_sys::IsTransactionBlock() };
    if is_first_in_block && !crate::capture::convoy::is_running() {
        crate::pg::link::tell_gateway(&Report::Locked);
    }
    STATE.with(|state| {
        let is_first = state.first_requests.last().is_none_or(|&(last, _)| last < subtransaction);
        if is_first && !grant.granted.is_empty() {
            state.first_requests.push((subtransaction, number));
        }
        state.has_advisory_locks |= locks.iter().any(|it| it.mode.is_advisory());
    });
}

/// Like [`acquire`], for the session. Returns the number by which a granted lock is released.
pub fn acquire_for_session(lock: Lock, policy: WaitPolicy) -> Option<(u64, Grant)> {
    let (number, grant) = request(&[lock], LockScope::Session, policy);
    STATE.with(|state| state.session_requests += grant.granted.len());
    (!grant.granted.is_empty()).then_some((number, grant))
}

/// Releases what [`acquire_for_session`] got. [`confirm_releases`] should follow.
pub fn release_for_session(number: u64) {
    STATE.with(|state| {
        state.session_requests -= 1;
        let was_heard_of = state.unheard_from.is_none_or(|first| number < first);
        state.release(LockScope::Session, number..=number, was_heard_of);
    });
}

fn request(locks: &[Lock], scope: LockScope, policy: WaitPolicy) -> (u64, Grant) {
    request_in_time(None, locks, scope, policy, timeout())
        .unwrap_or_else(|refusal| raise_refusal(refusal))
}

/// Like [`try_request_in`], with a timeout that is only for waits behind a holder. It may be shorter than
/// the way to the manager, so a request whose time is up still gets its locks if all are free.
fn request_in_time(
    table: Option<Key>,
    locks: &[Lock],
    scope: LockScope,
    policy: WaitPolicy,
    timeout: Option<Duration>,
) -> Result<(u64, Grant), LockRefusal> {
    let timeout = timeout.filter(|_| policy == WaitPolicy::Block);
    let timeout = timeout.map(|it| time_in_line::deduct_from(it, locks));
    match try_request_in(table, locks, scope, policy, timeout) {
        Err(LockRefusal::TimedOut) => request_if_free(table, locks, scope),
        result => result,
    }
}

fn request_if_free(
    table: Option<Key>,
    locks: &[Lock],
    scope: LockScope,
) -> Result<(u64, Grant), LockRefusal> {
    Some(try_request_in(table, locks, scope, WaitPolicy::AllOrNone, None)?)
        .filter(|(_, grant)| grant.granted.len() == locks.len())
        .ok_or(LockRefusal::TimedOut)
}

fn try_request(
    locks: &[Lock],
    scope: LockScope,
    policy: WaitPolicy,
    timeout: Option<Duration>,
) -> Result<(u64, Grant), LockRefusal> {
    try_request_in(None, locks, scope, policy, timeout)
}

fn try_request_in(
    table: Option<Key>,
    locks: &[Lock],
    scope: LockScope,
    policy: WaitPolicy,
    timeout: Option<Duration>,
) -> Result<(u64, Grant), LockRefusal> {
    spare::give_back();
    // A convoy that waited with its earlier riders' locks could deadlock where no rider would.
    if policy == WaitPolicy::Block && crate::capture::convoy::is_following() {
        return request_if_free(table, locks, scope);
    }
    loop {
        // A further request would have the member forget what was lost.
        if patience::is_due() {
            check_not_lost(false);
        }
        match request_once(table, locks, scope, policy, timeout) {
            Err(LockRefusal::Lost | LockRefusal::Failed { .. }) if patience::outlast_fault() => {}
            result => return result,
        }
    }
}

fn request_once(
    table: Option<Key>,
    locks: &[Lock],
    scope: LockScope,
    policy: WaitPolicy,
    timeout: Option<Duration>,
) -> Result<(u64, Grant), LockRefusal> {
    /// Withdraws a request that was not granted, even on an error.
    struct Open(LockScope, u64);
    impl Drop for Open {
        fn drop(&mut self) {
            STATE.with(|state| state.release(self.0, self.1..=self.1, false));
        }
    }

    let is_for_commit = table.is_some() && crate::capture::transaction::statement::is_at_commit();
    let sent = STATE.with(|state| {
        let (owner, number, locks) = (state.owner(), state.last_ask + 1, locks.to_vec());
        let request = LockRequest {
            table,
            is_for_commit,
            ..LockRequest::new(owner, number, scope, policy, locks)
        };
        if state.message.0 != message_start() {
            state.message = (message_start(), number);
        }
        state.last_request = number;
        state.send(&LockAsk::Acquire { request, timeout, log_after: log_after() })
    });
    let number = sent.unwrap_or_else(|error| lose_connection(error));
    let open = Open(scope, number);
    let grant = match wait_for_answer(number) {
        LockAnswer::Granted(grant) => grant,
        LockAnswer::Refused(refusal) => return Err(refusal),
        answer => unreachable!("a request for locks was answered with {answer:?}"),
    };
    let is_lost = STATE.with(|state| {
        if !state.holds_any() {
            state.registration = Some(grant.registration);
        }
        state.registration != Some(grant.registration)
    });
    if is_lost {
        raise_lost();
    }
    std::mem::forget(open);
    Ok((number, grant))
}

fn wait_for_answer(number: u64) -> LockAnswer {
    if let Some(socket) = STATE.with(|state| Some(state.connection.as_ref()?.socket.as_raw_fd())) {
        poll(socket, libc::POLLIN, BRIEF_WAIT);
    }
    loop {
        match STATE.with(|state| state.receive(number)) {
            Ok(Ok(answer)) => return answer,
            Ok(Err(socket)) => wait_for_socket(socket, pg_sys::WL_SOCKET_READABLE),
            Err(error) => lose_connection(error),
        }
    }
}

fn raise_refusal(refusal: LockRefusal) -> ! {
    match refusal {
        LockRefusal::TimedOut => {
            fail(ERRCODE_LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
        }
        LockRefusal::Deadlock(cycle) => raise(
            ErrorReport::new(ERRCODE_T_R_DEADLOCK_DETECTED, "deadlock detected", "interlock")
                .set_detail(cycle),
        ),
        // It was overtaken while it waited, and the heap would have told it the same.
        LockRefusal::Failed { sqlstate, message } if &*sqlstate == "40001" => {
            crate::pg::error::fail_as_postgresql(ERRCODE_T_R_SERIALIZATION_FAILURE, message)
        }
        LockRefusal::Failed { sqlstate, message } => fail_with(&sqlstate, &message),
        LockRefusal::Lost => raise_lost(),
        LockRefusal::LeaveLane => unreachable!("only the gateway asks for the locks of a lane"),
    }
}

/// A session cannot be told that it lost a lock in any other way than PostgreSQL's own: it ends.
pub fn raise_lost() -> ! {
    let detail = "This member lost touch with its group.";
    if STATE.with(|state| state.session_requests > 0) {
        let message = "terminating connection because its advisory lock was lost";
        ereport!(FATAL, ERRCODE_ADMIN_SHUTDOWN, message, detail);
    }
    let message = "could not serialize access because its locks were lost";
    raise(
        ErrorReport::new(ERRCODE_T_R_SERIALIZATION_FAILURE, message, "interlock")
            .set_detail(detail),
    )
}

fn lose_connection(error: io::Error) -> ! {
    let holds_any = STATE.with(|state| {
        (state.connection, state.registration) = (None, None);
        state.holds_any()
    });
    if holds_any { raise_lost() } else { fail_to_reach_member(error) }
}

/// Raises an error if the group may have taken any of this backend's locks away. A client may act
/// on a lock without writing, and takes a statement's success to mean that it still has it.
///
/// Unless the check `is_exact`, it goes by as much of the log as the member has read. That is
/// enough after a barrier, and before a verdict.
pub fn check_not_lost(is_exact: bool) {
    while is_any_lost(is_exact) {
        if !patience::outlast_fault() {
            raise_lost();
        }
    }
}

fn is_any_lost(is_exact: bool) -> bool {
    confirm_releases();
    let ask = |state: &mut State| {
        state.holds_any().then(|| {
            let owner = state.owner();
            (state.send(&LockAsk::Registration { owner, is_exact }), state.registration)
        })
    };
    let Some((sent, granted_under)) = STATE.with(ask) else { return false };
    let answer = wait_for_answer(sent.unwrap_or_else(|error| lose_connection(error)));
    granted_under.is_none() || answer != LockAnswer::Registration(granted_under)
}

/// Has the next statement check the locks, though it is part of the same message.
pub fn recheck_before_next_statement() {
    STATE.with(|state| state.checked_in = 0);
}

/// Checks the locks, unless that has been done in this message with no [`recheck_before_next_statement`] since. A convoy's
/// riders hear nothing before its verdict.
pub fn before_statement(has_passed_barrier: bool) {
    if STATE.with(|state| state.checked_in != message_start())
        && !crate::capture::convoy::is_running()
    {
        check_not_lost(!has_passed_barrier);
        STATE.with(|state| state.checked_in = message_start());
    }
}

/// What a write set that is sent apart from the transaction must name, so that it loses if the
/// backend's locks are lost. Its owner is nobody's, so its verdict releases none.
pub fn registration() -> Option<HeldLocks> {
    let owner = LockOwner { pid: std::process::id() as i32, serial: 0 };
    held().map(|held| HeldLocks {
        registration: held.registration,
        owner,
        last_request: 0,
        has_advisory_locks: false,
        guards_work: false,
    })
}

/// The locks that are held and wanted in the whole group.
pub fn list() -> Vec<LockListing> {
    match ask(&LockAsk::List) {
        LockAnswer::Listing(rows) => rows,
        answer => unreachable!("asked for a listing and got {answer:?}"),
    }
}

/// Asks for something other than locks, serving interrupts. A refusal is raised as an error.
pub fn ask(ask: &LockAsk) -> LockAnswer {
    match try_ask(ask) {
        LockAnswer::Refused(refusal) => raise_refusal(refusal),
        answer => answer,
    }
}

/// Like [`ask`], but returns a refusal.
pub fn try_ask(ask: &LockAsk) -> LockAnswer {
    confirm_releases();
    let sent = STATE.with(|state| state.send(ask));
    wait_for_answer(sent.unwrap_or_else(|error| lose_connection(error)))
}

/// Like [`ask`], for what may be lost. It is waited for with the next release.
pub fn tell(ask: &LockAsk) {
    STATE.with(|state| state.tell(ask));
}

/// Like [`ask`], but does not wait. Returns the ask's number, and the socket on which the answer will come.
pub fn post(ask: &LockAsk) -> io::Result<(u64, i32)> {
    STATE.with(|state| {
        let number = state.send(ask).inspect_err(|_| state.connection = None)?;
        Ok((number, state.connection.as_ref().expect("it has just been used").socket.as_raw_fd()))
    })
}

/// The answer to what was [posted](post), if it has come.
pub fn poll_answer(number: u64) -> io::Result<Option<LockAnswer>> {
    STATE
        .with(|state| state.receive(number).inspect_err(|_| state.connection = None))
        .map(Result::ok)
}

/// The session's `lock_timeout`.
pub fn timeout() -> Option<Duration> {
    // SAFETY: a plain global.
    let millis = unsafe { pg_sys::LockTimeout };
    (millis > 0).then(|| Duration::from_millis(millis as u64))
}

/// After how long a wait is to be logged, if at all.
pub fn log_after() -> Option<Duration> {
    // SAFETY: plain globals.
    unsafe { pg_sys::log_lock_waits.then(|| Duration::from_millis(pg_sys::DeadlockTimeout as u64)) }
}

/// What the write set must name. [`handed_off`] must follow once it is sure to be sent.
pub fn held() -> Option<HeldLocks> {
    let has_guards = held::has_guards();
    let held = STATE.with(|state| {
        state.holds_any().then(|| {
            Some(HeldLocks {
                registration: state.registration?,
                owner: state.owner(),
                last_request: state.last_ask,
                has_advisory_locks: state.has_advisory_locks,
                guards_work: has_guards || state.has_advisory_locks || state.session_requests > 0,
            })
        })
    });
    held.map(|held| held.unwrap_or_else(|| raise_lost()))
}

/// Leaves the transaction's locks to its write set.
pub fn handed_off() {
    STATE.with(|state| {
        state.first_requests.clear();
        if state.session_requests == 0 {
            state.serial = None;
        }
    });
}

/// Forgets the locks that were taken since this subtransaction began. [`send_releases`] must follow.
pub fn roll_back_to(subtransaction: pg_sys::SubTransactionId) {
    first_writer::roll_back_to(subtransaction);
    crate::capture::transaction::audit::roll_back_to(subtransaction);
    owed::roll_back_to(subtransaction);
    held::roll_back_to(subtransaction);
    tables::roll_back_to(subtransaction);
    running::roll_back_to(subtransaction);
    STATE.with(|state| {
        let kept = state.first_requests.partition_point(|&(it, _)| it < subtransaction);
        if let Some(&(_, first)) = state.first_requests.get(kept) {
            state.first_requests.truncate(kept);
            let (owner, scope, last) = (state.owner(), LockScope::Transaction, state.last_ask);
            let from = |first, is_barrier| LockRelease {
                owner,
                scope,
                requests: first..=last,
                is_barrier,
            };
            state.due.extend(state.unheard_from.map(|unheard| from(unheard.max(first), false)));
            state.due.push(from(first, !crate::capture::convoy::is_running()));
        }
        state.unheard_from = None;
    });
}

/// Releases in the group what has ended with a transaction or a savepoint, now that PostgreSQL has released its
/// own locks. Any sooner, the next writer's applier could find a table still locked, and have this backend rolled back.
pub fn send_releases() {
    STATE.with(|state| {
        std::mem::take(&mut state.due).into_iter().for_each(|it| state.send_release(it));
    });
}

/// The transaction has ended in this backend.
pub fn end() {
    roll_back_to(0);
    missed_tables::end();
    patience::end();
    twins::end();
    unlocked::end();
    values::end();
    late_barrier::end();
    STATE.with(|state| {
        state.has_advisory_locks = false;
        state.serial.take_if(|_| state.session_requests == 0);
    });
}

/// The grants under which a failing statement cannot have done anything.
#[derive(Clone, Copy)]
pub enum Unused {
    /// The one that has just come. Under earlier ones a function may have worked through `dblink`.
    Last,
    /// Those of the client's whole message, unless that has called a function which can reach out.
    OfMessage,
}

/// The client's statement is about to fail, because it got a lock too late for its snapshot. Locks
/// that it has not used make no other waiter late. If they did, a queue of waiters would never commit.
pub fn note_unheard(unused: Unused) {
    STATE.with(|state| {
        let first = match unused {
            Unused::Last => state.last_request,
            Unused::OfMessage if state.reached_out == message_start() => return,
            Unused::OfMessage => state.message.1,
        };
        state.unheard_from = Some(first).filter(|_| state.message.0 == message_start());
    });
}

/// A query is about to call a function whose effects no rollback may undo, such as `dblink`'s.
pub fn before_opaque_function() {
    STATE.with(|state| state.reached_out = message_start());
}

fn has_reached_out() -> bool {
    STATE.with(|state| state.reached_out == message_start())
}

/// Waits until the group knows of the releases so far, because our client may next tell another that
/// those locks are free. An ask that the manager does not answer would end that wait, so this precedes it.
///
/// It raises no error, and leaves an interrupt to its caller.
pub fn confirm_releases() {
    let Some(number) = STATE.with(|state| state.unconfirmed.take()) else { return };
    let deadline = now() + RELEASE_PATIENCE;
    // SAFETY: plain globals, which signal handlers set.
    let is_interrupted = || unsafe {
        let flags = [&raw const pg_sys::QueryCancelPending, &raw const pg_sys::ProcDiePending];
        flags.iter().any(|it| it.read_volatile() != 0)
    };
    while let Ok(Err(socket)) = STATE.with(|state| state.receive(number))
        && (now() < deadline || !is_interrupted())
    {
        poll(socket, libc::POLLIN, RELEASE_PATIENCE);
    }
}

fn poll(fd: i32, events: i16, timeout: Duration) {
    let mut watched = libc::pollfd { fd, events, revents: 0 };
    // SAFETY: it is given the one record.
    unsafe { libc::poll(&mut watched, 1, timeout.as_millis() as i32 + 1) };
}

impl State {
    fn holds_any(&self) -> bool {
        self.session_requests > 0 || !self.first_requests.is_empty()
    }

    fn owner(&mut self) -> LockOwner {
        let serial = *self.serial.get_or_insert_with(|| now().as_nanos() as u64);
        LockOwner { pid: std::process::id() as i32, serial }
    }

    fn release(&mut self, scope: LockScope, requests: RangeInclusive<u64>, is_barrier: bool) {
        let owner = self.owner();
        self.send_release(LockRelease { owner, scope, requests, is_barrier });
    }

    fn send_release(&mut self, release: LockRelease) {
        self.tell(&LockAsk::Release(release));
    }

    /// Says that some locks have ended. If that cannot be sent, the connection is gone, and so are the locks.
    fn tell(&mut self, ask: &LockAsk) {
        if self.connection.is_some() {
            self.unconfirmed = self.send(ask).ok();
        }
    }

    /// Returns the ask's number. It serves no interrupt, since the member always reads.
    fn send(&mut self, ask: &LockAsk) -> io::Result<u64> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(Connection::open()?),
        };
        (self.last_ask, self.unconfirmed) = (self.last_ask + 1, None);
        let mut frame = vec![0; 4];
        codec::encode_into(&(self.last_ask, ask), &mut frame);
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        let mut unsent = &frame[..];
        while !unsent.is_empty() {
            match connection.socket.write(unsent) {
                Ok(sent) => unsent = &unsent[sent..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    poll(connection.socket.as_raw_fd(), libc::POLLOUT, RELEASE_PATIENCE);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(self.last_ask)
    }

    /// The answer to this ask, or the socket to wait on. Answers to earlier asks are dropped.
    fn receive(&mut self, number: u64) -> io::Result<Result<LockAnswer, i32>> {
        let Connection { socket, received } =
            self.connection.as_mut().ok_or(ErrorKind::NotConnected)?;
        loop {
            if let Some((length, rest)) = received.split_first_chunk()
                && let Some(frame) = rest.get(..u32::from_be_bytes(*length) as usize)
            {
                let (answered, answer): (u64, _) =
                    codec::decode(frame).map_err(io::Error::other)?;
                received.drain(..4 + frame.len());
                if answered == number {
                    return Ok(Ok(answer));
                }
                continue;
            }
            let mut buffer = [0; 1024];
            match socket.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => received.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(Err(socket.as_raw_fd()));
                }
                Err(error) => return Err(error),
            }
        }
    }
}

struct Connection {
    socket: UnixStream,
    /// What has been read of the next answers.
    received: Vec<u8>,
}

impl Connection {
    fn open() -> io::Result<Self> {
        let socket = UnixStream::connect(socket_path(LOCK_SOCKET_NAME))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, received: Vec::new() })
    }
}

/// Lets the group's search for deadlocks see that this transaction will wait for a job's workers,
/// and they for the readers in their way. Returns the key for [`JobSpec::running`].
pub fn begin_wait_for_workers() -> Option<Key> {
    let key = Key::from_hash(crate::pg::backend::random());
    let lock = Lock { key, mode: LockMode::Job(Sharing::Exclusive) };
    acquire(&[lock], WaitPolicy::Block);
    Some(key)
}
