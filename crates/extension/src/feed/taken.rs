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
    TAKEN.with(|all| {
        let at = all.iter().position(|it| it.name == name).unwrap_or_else(|| {
            all.push(Taken { name: name.into(), holder, calls: Vec::new(), has_rows });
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
    link::report(&Report::SlotsRead { reads: reads(), socket: Some(socket.path()) });
    socket.wait();
}

/// The slot has been dropped.
pub fn forget(name: &str) {
    TAKEN.with(|all| all.retain(|it| it.name != name));
}

pub fn on_savepoint_rollback(savepoint: SubTransactionId) {
    TAKEN.with(|all| all.iter_mut().for_each(|it| it.calls.retain(|call| call.0 < savepoint)));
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
    // SAFETY: a transaction is running.
    let has_written = is_handed_off
        && unsafe { pg_sys::GetTopTransactionIdIfAny() } != pg_sys::InvalidTransactionId;
    let awaits_delivery =
        !has_written && all.iter().any(|it| it.has_rows) && statement::is_last_before_ready();
    let reads = if awaits_delivery { reads() } else { Vec::new() };
    link::report(&Report::SlotsRead { reads, socket: None });
    match (awaits_delivery, is_handed_off) {
        (true, _) => {}
        (false, true) => all.iter().for_each(add_to_write_set),
        (false, false) => all.iter().for_each(|it| slots::confirm(&it.name, it.reached(), true)),
    }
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
