//! `NOTIFY` across the group: a notification is a change, which every member's applier raises.

use std::ffi::CString;

use interlock_changes::{Change, Notification};
use pgrx::PgSqlErrorCode::{
    ERRCODE_INVALID_PARAMETER_VALUE, ERRCODE_INVALID_TRANSACTION_STATE,
    ERRCODE_PROGRAM_LIMIT_EXCEEDED,
};
use pgrx::{PgTryBuilder, pg_sys};
use rustc_hash::FxHashSet;

use super::local_ids::pids;
use crate::capture::transaction;
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::{LISTENER_LAG_KB_MAX, is_client};
use crate::pg::{compat, sys};

/// PostgreSQL's limits. They are checked here because an entry that certifies must apply.
const CHANNEL_BYTES_MAX: usize = pg_sys::NAMEDATALEN as usize - 1;
const PAYLOAD_BYTES_MAX: usize = (pg_sys::BLCKSZ - pg_sys::NAMEDATALEN - 128) as usize - 1;

/// What one transaction's notifications may take. Every member holds them in memory.
const PENDING_BYTES_MAX: usize = 256 << 20;

struct Pending {
    savepoint: pg_sys::SubTransactionId,
    channel: String,
    payload: String,
    /// The size of this notification and all before it.
    bytes: usize,
}

static PENDING: PerTransaction<Vec<Pending>> = PerTransaction::new(Vec::new());

/// Whether this applier's transaction has looked at the queue.
static HAS_MADE_ROOM: PerTransaction<bool> = PerTransaction::new(false);

/// The pid of the client whose notifications this applier's transaction raises.
static SENDER: PerTransaction<Option<i32>> = PerTransaction::new(None);

pub(super) fn record(channel: &str, payload: &str) {
    // SAFETY: a plain global.
    if unsafe { pg_sys::ParallelWorkerNumber } >= 0 {
        fail(ERRCODE_INVALID_TRANSACTION_STATE, "cannot send notifications from a parallel worker");
    }
    // Where a schema change is replayed, what it notified arrives as a change of its own.
    if !is_client() {
        return;
    }
    crate::pg::databases::refuse_in_maintenance("NOTIFY");
    let invalid = |message| fail(ERRCODE_INVALID_PARAMETER_VALUE, message);
    if channel.is_empty() {
        invalid("channel name cannot be empty");
    } else if channel.len() > CHANNEL_BYTES_MAX {
        invalid("channel name too long");
    } else if payload.len() > PAYLOAD_BYTES_MAX {
        invalid("payload string too long");
    }
    transaction::local_values::before_write();
    // The commit needs it, and should not have to wait for it.
    pids::own();
    let before = PENDING.with(|pending| pending.last().map_or(0, |last| last.bytes));
    let bytes = before + size_of::<Pending>() + channel.len() + payload.len();
    if bytes > PENDING_BYTES_MAX {
        fail(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "too many notifications in one transaction");
    }
    // SAFETY: a statement always runs in a transaction.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    let (channel, payload) = (channel.to_owned(), payload.to_owned());
    PENDING.with(|pending| pending.push(Pending { savepoint, channel, payload, bytes }));
}

pub(super) fn roll_back_to(savepoint: pg_sys::SubTransactionId) {
    PENDING.with(|pending| {
        pending.truncate(pending.partition_point(|earlier| earlier.savepoint < savepoint));
    });
}

pub(super) fn add_to_write_set() {
    let pending = PENDING.with(std::mem::take);
    if pending.is_empty() {
        return;
    }
    if let Some(sender) = pids::own() {
        transaction::push(&Change::NotifiedBy(sender.get()));
    }
    let mut seen = FxHashSet::default();
    for Pending { channel, payload, .. } in &pending {
        if seen.insert((channel, payload)) {
            transaction::push(&Change::Notify(Notification { channel, payload }));
        }
    }
    // Within one batch PostgreSQL would merge equal notifications of different transactions, and
    // write sets that do not conflict may be applied out of order.
    transaction::set_alone();
}

/// Raises a certified notification in the applier's transaction.
pub fn apply(notification: &Notification) {
    let string = |text| CString::new(text).expect("text from PostgreSQL holds no NUL");
    let (channel, payload) = (string(notification.channel), string(notification.payload));
    // Once in a transaction, since nothing enters the queue before the commit.
    if !HAS_MADE_ROOM.with(|it| std::mem::replace(it, true)) {
        make_room();
    }
    // SAFETY: it copies its strings.
    unsafe { sys::Async_Notify(channel.as_ptr(), payload.as_ptr()) };
}

/// Notes which client has sent the notifications that follow.
pub fn apply_sender(pid: i32) {
    SENDER.set(Some(pid));
}

/// Queues an applier's notifications under their sender's pid, just before PostgreSQL would under the applier's.
pub fn queue_as_sender() {
    let Some(sender) = SENDER.with(Option::take) else { return };
    // SAFETY: the transaction is at its commit, where PostgreSQL does the same. A wait for a lock needs the
    // true pid, so the one that queuing takes is taken first.
    unsafe {
        let exclusive = pg_sys::AccessExclusiveLock as _;
        pg_sys::LockSharedObject(pg_sys::DatabaseRelationId, pg_sys::Oid::INVALID, 0, exclusive);
        let own = (&raw mut pg_sys::MyProcPid).replace(sender);
        let queue = PgTryBuilder::new(|| sys::PreCommit_Notify());
        queue.finally(|| pg_sys::MyProcPid = own).execute();
        // This only forgets them. A commit wakes the listeners only if it has a notification of its own,
        // so it gets one on a channel that nobody can name, since that is not UTF-8.
        sys::AtAbort_Notify();
        sys::Async_Notify(c"\xff".as_ptr(), c"".as_ptr());
    }
}

/// Ends the listeners that are too far behind. They would fill PostgreSQL's 8 GB queue, and so stop
/// the applier. A closed connection is how a listener learns that it may have missed something.
fn make_room() {
    for pid in compat::listeners_behind(LISTENER_LAG_KB_MAX.get() as u64 * 1024) {
        pgrx::log!("ending process {pid}, which has let its notifications pile up");
        // SAFETY: it is a backend's, which takes this signal as the order to end its session.
        unsafe { libc::kill(pid, libc::SIGTERM) };
    }
}
