//! This backend's locks in the group's lock table. See `crates/locks/README.md`.
//!
//! Callers only [`acquire`]. A transaction's locks end by themselves: with the savepoint or the
//! transaction that took them or, after a hand-off, with the verdict on its write set.

pub mod barrier;
pub mod held;
mod socket;
pub mod twins;

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::time::Duration;

use interlock_link::{
    Lock, LockGrant, LockListing, LockMode, LockRefusal, LockRelease, LockReply, LockRequest,
    LockRpc, LockScope, Report, WaitPolicy,
};
use interlock_writeset::{HeldLocks, Key, LockOwner, Position, Registration};
use pgrx::PgSqlErrorCode::*;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{ereport, pg_sys};

use self::socket::{LockSocket, Received, poll};
use crate::pg::backend::{Local, now};
use crate::pg::compat::wait_for_socket;
use crate::pg::error::{fail, fail_with, raise};
use crate::pg::link::{self, fail_to_reach_member};

/// How long the end of a transaction waits for the group to learn that its locks are free. After
/// that it learns a little later.
const RELEASE_PATIENCE: Duration = Duration::from_secs(1);

/// Most answers come within this time. Waiting for them takes one system call, where a wait that
/// also watches the latch takes six.
const BRIEF_WAIT: Duration = Duration::from_millis(2);

/// The member holds as many locks as it may. The request got none.
pub struct TableFull;

/// When a request for locks also passes a read barrier.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WithBarrier {
    Always,
    /// Only if the statement's own is [due](barrier::is_due).
    IfDue,
}

/// This backend's connection to its member, and what it has asked for through it.
struct LockClient {
    connection: Option<LockSocket>,
    /// Tells this backend's successive lock owners apart. It is the time of the present one's first request.
    serial: Option<u64>,
    /// The number of the last call to the member. A request for locks is known by its call's number.
    last_rpc: u64,
    /// The registration under which the locks that it holds were granted.
    registration: Option<Registration>,
    /// For each subtransaction that has asked for locks, its first request. Both ascend.
    first_requests: Vec<(pg_sys::SubTransactionId, u64)>,
    has_advisory_locks: bool,
    /// The transaction is failing because its snapshot misses the last holder of one of them.
    is_late: bool,
    /// How many requests hold locks for the session.
    session_requests: usize,
    /// The manager may not have heard of the last [`note_write`].
    has_noted_write: bool,
    /// The last release, until it is known to be done.
    unconfirmed: Option<u64>,
}

static CLIENT: Local<LockClient> = Local::new(LockClient {
    connection: None,
    serial: None,
    last_rpc: 0,
    registration: None,
    first_requests: Vec::new(),
    has_advisory_locks: false,
    is_late: false,
    session_requests: 0,
    has_noted_write: false,
    unconfirmed: None,
});

/// Takes locks for the transaction, at the cost of a round trip even if it has them already. It
/// serves interrupts, and raises PostgreSQL's errors for `lock_timeout` and for a deadlock.
pub fn acquire(locks: &[Lock], policy: WaitPolicy) -> Result<LockGrant, TableFull> {
    let (number, grant) = request(locks, LockScope::Transaction, policy, WithBarrier::IfDue)?;
    note_grant(locks, number, &grant);
    Ok(grant)
}

/// Like [`acquire`], for an advisory lock of the transaction or the session. Returns the number by
/// which [`release_for_session`] releases a granted lock.
///
/// Such a lock may guard anything, so its holder must see all that was acknowledged before its
/// statement began. `with_barrier` is [`WithBarrier::Always`] unless each statement has a read barrier of its own.
pub fn acquire_advisory(
    lock: Lock,
    scope: LockScope,
    policy: WaitPolicy,
    with_barrier: WithBarrier,
) -> Option<(u64, LockGrant)> {
    barrier::require();
    let (number, grant) = request(&[lock], scope, policy, with_barrier).ok()?;
    match scope {
        LockScope::Transaction => note_grant(&[lock], number, &grant),
        LockScope::Session => CLIENT.with(|state| state.session_requests += grant.granted.len()),
    }
    (!grant.granted.is_empty()).then_some((number, grant))
}

/// Like [`acquire`], for a lock that the transaction can do without. It gives up after `patience`,
/// and rather than deadlock.
pub fn acquire_within(lock: Lock, patience: Duration) -> Option<LockGrant> {
    match try_request(
        &[lock],
        LockScope::Transaction,
        WaitPolicy::Block,
        Some(patience),
        WithBarrier::IfDue,
    ) {
        Ok((number, grant)) => {
            note_grant(&[lock], number, &grant);
            Some(grant)
        }
        Err(LockRefusal::TimedOut | LockRefusal::Deadlock(_) | LockRefusal::TableFull) => None,
        Err(refusal) => raise_refusal(refusal),
    }
}

/// The policy that takes up to `granted_max` locks, and waits for none.
pub fn skip(granted_max: u32) -> WaitPolicy {
    WaitPolicy::Skip {
        granted_max,
        seen: crate::data::position::newest(),
        snapshot: Position::FUTURE,
    }
}

/// Waits until each of these locks could be granted, and keeps none.
pub fn wait_until_free(locks: &[Lock]) {
    for locks in locks.chunks(interlock_link::LOCKS_PER_REQUEST_MAX) {
        let before = last_rpc();
        if acquire(locks, WaitPolicy::Block).is_ok() {
            release_after(before);
        }
    }
}

fn last_rpc() -> u64 {
    CLIENT.with(|state| state.last_rpc)
}

/// Releases what the transaction has asked for since [`last_rpc`] gave this number.
fn release_after(rpc: u64) {
    CLIENT.with(|state| {
        state.first_requests.retain(|&(_, first)| first <= rpc);
        state.give_back(LockScope::Transaction, rpc + 1..=state.last_rpc);
    });
}

/// Tells the gateway of a wait for a row, so that its writers can queue before their snapshots.
pub fn report_contention(row: impl FnOnce() -> Key) {
    link::tell_gateway(&Report::Contended(row()));
}

fn note_grant(locks: &[Lock], number: u64, grant: &LockGrant) {
    let is_to_write = |lock: &&Lock| {
        matches!(lock.mode.without_write(), LockMode::NoKeyUpdate | LockMode::Update)
    };
    if let Some(lock) = locks.iter().find(is_to_write).filter(|_| grant.has_waited) {
        report_contention(|| lock.key);
    }
    if !grant.granted.is_empty() {
        note_request(number);
    }
    if locks.iter().any(|it| it.mode.is_advisory()) {
        CLIENT.with(|state| state.has_advisory_locks = true);
    }
}

fn note_request(number: u64) {
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    CLIENT.with(|state| {
        if state.first_requests.last().is_none_or(|&(last, _)| last < subtransaction) {
            state.first_requests.push((subtransaction, number));
        }
    });
}

/// Tells the group that a row which this transaction holds is now updated too. It does not wait.
fn note_write(key: Key) {
    let sent = CLIENT.with(|state| {
        let owner = state.owner();
        state.has_noted_write = true;
        state.send(&LockRpc::NoteWrite { owner, key })
    });
    note_request(sent.unwrap_or_else(|error| lose_connection(error)));
}

/// Waits until the manager has heard of those updates, and what it knew of by then is visible.
/// Returns whether it had to.
pub fn confirm_writes() -> bool {
    CLIENT.with(|state| state.has_noted_write) && acquire(&[], WaitPolicy::Block).is_ok()
}

/// Whether the session holds any lock that outlasts transactions.
pub fn has_session_locks() -> bool {
    CLIENT.with(|client| client.session_requests > 0)
}

/// Releases what [`acquire_advisory`] got for the session. [`confirm_releases`] should follow.
pub fn release_for_session(number: u64) {
    CLIENT.with(|state| {
        state.session_requests -= 1;
        state.release(LockScope::Session, number..=number);
    });
}

fn request(
    locks: &[Lock],
    scope: LockScope,
    policy: WaitPolicy,
    with_barrier: WithBarrier,
) -> Result<(u64, LockGrant), TableFull> {
    try_request(locks, scope, policy, timeout(), with_barrier).map_err(|refusal| match refusal {
        LockRefusal::TableFull => TableFull,
        refusal => raise_refusal(refusal),
    })
}

fn try_request(
    locks: &[Lock],
    scope: LockScope,
    policy: WaitPolicy,
    timeout: Option<Duration>,
    with_barrier: WithBarrier,
) -> Result<(u64, LockGrant), LockRefusal> {
    /// Withdraws a request that was not granted, even on an error.
    struct WithdrawOnDrop {
        scope: LockScope,
        number: u64,
    }
    impl Drop for WithdrawOnDrop {
        fn drop(&mut self) {
            CLIENT.with(|state| state.give_back(self.scope, self.number..=self.number));
        }
    }

    let with_barrier = with_barrier == WithBarrier::Always || barrier::is_due();
    let sent = CLIENT.with(|state| {
        let number = state.last_rpc + 1;
        let request =
            LockRequest { owner: state.owner(), number, scope, policy, locks: locks.to_vec() };
        state.send(&LockRpc::Acquire { request, timeout, with_barrier })
    });
    let number = sent.unwrap_or_else(|error| lose_connection(error));
    let withdraw = WithdrawOnDrop { scope, number };
    let grant = match wait_for_answer(number) {
        LockReply::Granted(grant) => grant,
        LockReply::Refused(refusal) => return Err(refusal),
        answer => unreachable!("a request for locks was answered with {answer:?}"),
    };
    let is_lost = CLIENT.with(|state| {
        state.has_noted_write = false;
        if !state.holds_any() {
            state.registration = Some(grant.registration);
        }
        state.registration != Some(grant.registration)
    });
    if is_lost {
        raise_lost();
    }
    std::mem::forget(withdraw);
    barrier::passed();
    Ok((number, grant))
}

fn wait_for_answer(number: u64) -> LockReply {
    if let Some(socket) = CLIENT.with(|state| Some(state.connection.as_ref()?.fd())) {
        poll(socket, libc::POLLIN, BRIEF_WAIT);
    }
    loop {
        match CLIENT.with(|state| state.receive(number)) {
            Ok(Received::Reply(answer)) => return answer,
            Ok(Received::NotYet(socket)) => wait_for_socket(socket, pg_sys::WL_SOCKET_READABLE),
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
        LockRefusal::Failed { sqlstate, message } => fail_with(&sqlstate, &message),
        LockRefusal::Lost | LockRefusal::TableFull => raise_lost(),
    }
}

/// Raises `40001` for locks that were lost, or ends a session that held locks of its own.
/// PostgreSQL has no other way to tell a session that it lost one.
fn raise_lost() -> ! {
    let detail = "This member lost touch with its group.";
    if CLIENT.with(|state| state.session_requests > 0) {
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
    let holds_any = CLIENT.with(|state| {
        state.connection = None;
        state.registration = None;
        state.holds_any()
    });
    if holds_any { raise_lost() } else { fail_to_reach_member(error) }
}

/// Raises an error if the group may have taken this backend's advisory locks away. A write set is
/// checked by the certifier too, but a client may act on a lock without writing.
pub fn check_not_lost() {
    let rpc = |state: &mut LockClient| {
        let must_ask = state.session_requests > 0 || state.has_advisory_locks && state.holds_any();
        must_ask.then(|| (state.send(&LockRpc::Registration), state.registration))
    };
    let Some((sent, granted_under)) = CLIENT.with(rpc) else { return };
    let answer = wait_for_answer(sent.unwrap_or_else(|error| lose_connection(error)));
    if granted_under.is_none() || answer != LockReply::Registration(granted_under) {
        raise_lost();
    }
}

/// The locks that are held and wanted in the whole group.
pub fn list() -> Vec<LockListing> {
    match call(&LockRpc::List) {
        LockReply::Listing(rows) => rows,
        answer => unreachable!("asked for a listing and got {answer:?}"),
    }
}

/// Asks for something other than locks, serving interrupts. A refusal is raised as an error.
pub fn call(rpc: &LockRpc) -> LockReply {
    let sent = CLIENT.with(|state| state.send(rpc));
    match wait_for_answer(sent.unwrap_or_else(|error| lose_connection(error))) {
        LockReply::Refused(refusal) => raise_refusal(refusal),
        answer => answer,
    }
}

/// The session's `lock_timeout`.
pub fn timeout() -> Option<Duration> {
    // SAFETY: a plain global.
    let millis = unsafe { pg_sys::LockTimeout };
    (millis > 0).then(|| Duration::from_millis(millis as u64))
}

/// The locks that the write set must name. [`handed_off`] must follow once it is sure to be sent.
pub fn held() -> Option<HeldLocks> {
    let held = CLIENT.with(|state| {
        state.holds_any().then(|| {
            Some(HeldLocks {
                registration: state.registration?,
                owner: state.owner(),
                last_request: state.last_rpc,
                confirms_release: state.has_advisory_locks,
                includes_advisory: state.has_advisory_locks || state.session_requests > 0,
            })
        })
    });
    held.map(|held| held.unwrap_or_else(|| raise_lost()))
}

/// Leaves the transaction's locks to its write set.
pub fn handed_off() {
    CLIENT.with(|state| {
        state.first_requests.clear();
        if state.session_requests == 0 {
            state.serial = None;
        }
    });
}

/// Releases the locks that were taken since this subtransaction began.
pub fn roll_back_to(subtransaction: pg_sys::SubTransactionId) {
    held::roll_back_to(subtransaction);
    CLIENT.with(|state| {
        let kept = state.first_requests.partition_point(|&(it, _)| it < subtransaction);
        if let Some(&(_, first)) = state.first_requests.get(kept) {
            state.first_requests.truncate(kept);
            state.release(LockScope::Transaction, first..=state.last_rpc);
        }
    });
}

/// Forgets a transaction that has ended in this backend, once it has been rolled back to 0.
pub fn end() {
    twins::end();
    CLIENT.with(|state| {
        state.has_advisory_locks = false;
        state.is_late = false;
        state.has_noted_write = false;
        state.serial.take_if(|_| state.session_requests == 0);
    });
}

/// Notes that the transaction cannot commit, because it got an advisory lock too late for its
/// snapshot. Its release is then no barrier: if that made the next waiter late too, a queue of them
/// would never commit.
pub fn note_late() {
    CLIENT.with(|state| state.is_late = true);
}

/// Waits a while until the group knows of the releases so far, because our client may next tell
/// another that those locks are free. It raises no error and serves no interrupt.
pub fn confirm_releases() {
    let Some(number) = CLIENT.with(|state| state.unconfirmed.take()) else { return };
    let deadline = now() + RELEASE_PATIENCE;
    while let Ok(Received::NotYet(socket)) = CLIENT.with(|state| state.receive(number))
        && let Some(left) = deadline.checked_sub(now())
    {
        poll(socket, libc::POLLIN, left);
    }
}

impl LockClient {
    fn holds_any(&self) -> bool {
        self.session_requests > 0 || !self.first_requests.is_empty()
    }

    fn owner(&mut self) -> LockOwner {
        let serial = *self.serial.get_or_insert_with(|| now().as_nanos() as u64);
        LockOwner { pid: std::process::id() as i32, serial }
    }

    fn release(&mut self, scope: LockScope, requests: RangeInclusive<u64>) {
        self.send_release(scope, requests, !self.is_late);
    }

    /// Releases locks that the client never knew it had.
    fn give_back(&mut self, scope: LockScope, requests: RangeInclusive<u64>) {
        self.send_release(scope, requests, false);
    }

    /// Sends a release. If that fails, the connection is gone, and so are the locks.
    fn send_release(&mut self, scope: LockScope, requests: RangeInclusive<u64>, is_barrier: bool) {
        if self.connection.is_some() {
            let release = LockRelease { owner: self.owner(), scope, requests, is_barrier };
            self.unconfirmed = self.send(&LockRpc::Release(release)).ok();
        }
    }

    /// Sends a call, connecting first if need be, and returns its number.
    fn send(&mut self, rpc: &LockRpc) -> io::Result<u64> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(LockSocket::open()?),
        };
        self.last_rpc += 1;
        self.unconfirmed = None;
        connection.send(self.last_rpc, rpc)?;
        Ok(self.last_rpc)
    }

    /// Looks for the reply to the call with this number, without waiting.
    fn receive(&mut self, number: u64) -> io::Result<Received> {
        self.connection.as_mut().ok_or(ErrorKind::NotConnected)?.receive(number)
    }
}
