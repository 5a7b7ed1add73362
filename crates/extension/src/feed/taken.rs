//! The slots that a client's transaction has read or advanced by SQL. It holds them until it ends, and they
//! move no sooner. `crates/feed/README.md` has the argument.

use interlock_changes::Change;
use interlock_changes::slot::Holder;
use interlock_link::{Report, SlotRead};
use interlock_writeset::Position;
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, SubTransactionId};

use super::slots;
use crate::capture::transaction::{self, statement};
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::link::{self, VerdictSocket};
use crate::write_set::history::BLAMED_TABLE;

#[derive(Clone)]
struct Taken {
    name: String,
    holder: Holder,
    /// How far each call has got, unless its savepoint has been rolled back.
    calls: Vec<(SubTransactionId, Position)>,
    /// Some call has returned changes, which may still be on their way to the client.
    has_rows: bool,
    has_rolled_back: bool,
    /// How many rows the backend had ever written at the first call, unless the transaction had written by then.
    /// Savepoints forget their writes before the transaction's abort is announced.
    rows_before: Option<u64>,
}

impl Taken {
    fn reached(&self) -> Position {
        self.calls.last().map_or(Position(0), |it| it.1)
    }
}

static TAKEN: PerTransaction<Vec<Taken>> = PerTransaction::new(Vec::new());

fn find<R>(name: &str, read: impl FnOnce(&Taken) -> R) -> Option<R> {
    TAKEN.with(|all| all.iter().find(|it| it.name == name).map(read))
}

pub fn holder(name: &str) -> Option<Holder> {
    find(name, |it| it.holder)
}

pub fn is_holder(holder: Holder) -> bool {
    TAKEN.with(|all| all.iter().any(|it| it.holder == holder))
}

/// How far the transaction has got in this slot, which only it can see so far.
pub fn reached(name: &str) -> Position {
    find(name, Taken::reached).unwrap_or_default()
}

/// A call that holds the slot has got this far.
pub fn note(name: &str, holder: Holder, position: Position, has_rows: bool) {
    if !link::is_pooled() {
        return slots::confirm(name, position, true);
    }
    let rows_before = (!transaction::has_writes()).then(transaction::rows_captured);
    TAKEN.with(|all| {
        let at = all.iter().position(|it| it.name == name).unwrap_or_else(|| {
            all.push(Taken {
                name: name.into(),
                holder,
                calls: Vec::new(),
                has_rows,
                has_rolled_back: false,
                rows_before,
            });
            all.len() - 1
        });
        // SAFETY: it only reads the transaction's state.
        let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
        all[at].calls.pop_if(|it| it.0 == savepoint);
        all[at].calls.push((savepoint, position));
        all[at].has_rows |= has_rows;
    });
    // The holder's lock ends with the transaction, so the gateway must vouch for it before then.
    let socket = VerdictSocket::bind_for_question();
    report(reads(), Some(socket.path()));
    socket.wait();
}

/// The slot has been dropped.
pub fn forget(name: &str) {
    TAKEN.with(|all| all.retain(|it| it.name != name));
}

pub fn on_savepoint_rollback(savepoint: SubTransactionId) {
    TAKEN.with(|all| {
        for it in all {
            it.has_rolled_back |= it.calls.iter().any(|call| call.0 >= savepoint);
            it.calls.retain(|call| call.0 < savepoint);
        }
    });
}

fn reads() -> Vec<SlotRead> {
    let read = |it: &Taken| {
        let advance = slots::Advance::of(&it.name, it.reached())?.write_set(&it.name);
        Some(SlotRead { token: it.holder.token, advance })
    };
    TAKEN.with(|all| all.clone()).iter().filter_map(read).collect()
}

/// Has the slots move together with what the transaction has written. If that is nothing, they move once its
/// client has the rows, or now if its session goes on before it is next told anything.
pub fn before_commit(is_handed_off: bool) {
    let all = TAKEN.with(|all| all.clone());
    if all.is_empty() {
        return;
    }
    let has_written = is_handed_off && transaction::has_writes();
    let awaits_delivery =
        !has_written && all.iter().any(|it| it.has_rows) && statement::is_last_before_ready();
    let reads = if awaits_delivery { reads() } else { Vec::new() };
    report(reads, None);
    match (awaits_delivery, is_handed_off) {
        (true, _) => {}
        (false, true) => all.iter().for_each(add_to_write_set),
        (false, false) => all.iter().for_each(|it| slots::confirm(&it.name, it.reached(), true)),
    }
    // The rollback after a hand-off is not the client's.
    TAKEN.set(Vec::new());
}

/// A mere reader's slots move at its `ROLLBACK`, as on PostgreSQL. They stay if what it made of the changes is undone.
pub fn at_abort() {
    let is_undone = |it: &Taken| {
        it.has_rolled_back
            || it.rows_before != Some(transaction::rows_captured())
            || transaction::has_writes()
            || statement::is_in_procedure()
    };
    if TAKEN.with(|all| all.iter().any(is_undone)) {
        report(Vec::new(), None);
    }
}

fn report(reads: Vec<SlotRead>, socket: Option<&str>) {
    // SAFETY: a plain global.
    let patience_ms = unsafe { pg_sys::wal_sender_timeout }.cast_unsigned();
    link::report(&Report::SlotsRead { reads, patience_ms, socket });
}

fn add_to_write_set(taken: &Taken) {
    let name = &taken.name;
    let Some(slots::Advance { since, slot }) = slots::Advance::of(name, taken.reached()) else {
        let message = format!("replication slot \"{name}\" was taken from this transaction");
        fail(ERRCODE_T_R_SERIALIZATION_FAILURE, message + " while its member was out of touch");
    };
    for claim in slots::claims(name) {
        transaction::claim_from(since, claim, BLAMED_TABLE);
    }
    transaction::push(&Change::Slot(name, Some(slot)));
}
