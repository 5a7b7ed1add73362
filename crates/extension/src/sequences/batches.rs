//! Lets a statement that draws many values, as `COPY` does, ask for them in growing batches.
//!
//! A batch is used only while nothing can have told the statement of a later draw. What is left
//! of it is given back, so a lone client sees no gap.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_writeset::Position;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::Reserved;
use super::counter::{self, Named};
use crate::capture::convoy;
use crate::capture::transaction::statement;
use crate::data::position;
use crate::locks;
use crate::pg::backend::{Local, now};
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

/// Values in one batch. A statement that others draw beside skips at most so many.
const BATCH_VALUES_MAX: u64 = 16 << 10;

/// A batch is given back after this long, since a slow statement may be watched from outside.
const BATCH_AGE_MAX: Duration = Duration::from_millis(50);

struct Held {
    rest: Named,
    occasion: Occasion,
    received_at: Duration,
    /// How many of its values have been used, and how many of the batches' before it.
    used: u64,
    used_before: u64,
}

/// When the client's message began. A convoy counts as one, since all its riders were sent before
/// it began, and none is answered before it ends.
pub(super) type Message = Option<pg_sys::TimestampTz>;

pub(super) fn message() -> Message {
    // SAFETY: it only reads a global.
    (!convoy::is_running()).then(|| unsafe { pg_sys::GetCurrentStatementStartTimestamp() })
}

/// A batch ends when this changes.
#[derive(Clone, Copy, PartialEq)]
struct Occasion {
    message: Message,
    /// The last holder of a lock may have drawn later values.
    last_lock_request: u64,
    /// So may the author of a commit that the statement has come to see.
    seen: Position,
}

/// No query that has begun or ended so far has seen a commit beyond this, but by waiting for a row.
static SEEN: Local<Position> = Local::new(Position(0));

/// A query has got its snapshot, or has ended.
pub fn note_query() {
    // A follower whose reads depend on a commit after its convoy began does not commit.
    if !convoy::is_following() {
        SEEN.set(position::newest());
    }
}

impl Occasion {
    fn now() -> Self {
        Self { message: message(), last_lock_request: locks::last_request(), seen: SEEN.get() }
    }
}

static HELD: PerTransaction<BTreeMap<u32, Held>> = PerTransaction::new(BTreeMap::new());

/// The last batch, whole, that a convoy with locks has got of each sequence. Its riders hear nothing without a hand-off.
static UNSEEN: PerTransaction<BTreeMap<u32, Named>> = PerTransaction::new(BTreeMap::new());

impl Held {
    fn is_current(&self) -> bool {
        self.occasion == Occasion::now() && now() - self.received_at < BATCH_AGE_MAX
    }

    fn pop(&mut self) -> Option<i64> {
        self.rest.batch.values.pop_front().inspect(|_| self.used += 1)
    }

    fn unused(self) -> Option<Named> {
        Some(self.rest).filter(|it| it.batch.values.count() > 0)
    }
}

/// The next value of the statement's batch, if it has one.
pub(super) fn pop(sequence: Oid) -> Option<i64> {
    HELD.with(|all| all.get_mut(&sequence.to_u32()).filter(|it| it.is_current())?.pop())
}

/// Asks for as many values as the statement has used so far, and returns the first.
pub(super) fn refill(sequence: &PgRelation) -> Result<i64, Reserved> {
    let last = HELD.with(|all| all.remove(&sequence.oid().to_u32()));
    let used_before = match &last {
        Some(last) if last.is_current() => last.used_before + last.used,
        Some(last) => last.used / 2,
        None => 0,
    };
    let unused = last.map(|it| it.rest.batch);
    let rest = counter::draw(sequence, used_before.clamp(1, BATCH_VALUES_MAX), unused)?;
    if convoy::is_running() && isolation::takes_write_locks() {
        UNSEEN.with(|all| all.insert(sequence.oid().to_u32(), rest.clone()));
    }
    let mut held =
        Held { rest, occasion: Occasion::now(), received_at: now(), used: 0, used_before };
    let value = held.pop().expect("no batch is empty");
    HELD.with(|all| all.insert(sequence.oid().to_u32(), held));
    Ok(value)
}

/// The sequence is about to be set, so what is left of its batch must not be used.
pub(super) fn forget(sequence: Oid) {
    HELD.with(|all| all.remove(&sequence.to_u32()));
}

/// A query or a utility statement has ended, which may have been a part of another. A convoy keeps its
/// batches until its commit.
pub fn after_statement() {
    note_query();
    if locks::running::query().is_null() && !statement::is_in_utility() && !convoy::is_running() {
        give_back();
    }
}

/// Gives back what is left of all batches.
pub fn give_back() {
    // SAFETY: it only reads the transaction's state.
    let may_ask = || unsafe { pg_sys::IsTransactionState() };
    if HELD.with(|all| !all.is_empty()) && may_ask() {
        HELD.with(std::mem::take)
            .into_values()
            .filter_map(Held::unused)
            .for_each(counter::give_back);
    }
}

/// The transaction may commit from now on, so its values are its own for good.
pub fn before_hand_off() {
    UNSEEN.with(BTreeMap::clear);
}

/// A convoy that has run in vain gives back all that it has drawn.
pub fn at_abort() {
    UNSEEN.with(std::mem::take).into_values().for_each(counter::give_back_unseen);
}
