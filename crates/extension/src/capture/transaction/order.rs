//! The order in which the heap made the transaction's writes, for the change feed. Triggers report them in another.

use interlock_changes::net::{Run, Write};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid};

use super::{check_size, visible_position, with};
use crate::pg::backend::Local;

/// Without a slot, a transaction stops noting its order past this many runs. The first slot then aborts it.
const UNWANTED_RUNS_MAX: usize = 64 << 10;

/// What the feed needs of a write set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    History,
    /// Nothing, unless a slot is made after this position. So it must share `keys::UNTOLD` from there.
    NothingAt(Position),
    /// The group's format has no histories yet.
    NetEffects,
}

/// Says whether the group has a slot, or `None` if its format has no histories. The feed sets it.
pub static HAS_SLOT: Local<fn() -> Option<bool>> = Local::new(|| None);

#[derive(Default)]
pub(super) struct Order {
    /// Those before `cut_at` stay while a rollback to a savepoint could undo their cut.
    runs: Vec<(Oid, Run)>,
    cut_at: usize,
    /// What the feed needed when it stopped noting, if it has.
    given_up: Option<Need>,
    /// No fewer than the changes that the feed will have of it.
    pub(super) changes: u64,
}

/// How far an [`Order`] had got.
pub(super) struct Mark {
    runs: usize,
    last_count: u32,
    cut_at: usize,
}

impl Order {
    pub(super) fn mark(&self) -> Mark {
        let last_count = self.runs.last().map_or(0, |it| it.1.count);
        Mark { runs: self.runs.len(), last_count, cut_at: self.cut_at }
    }

    pub(super) fn roll_back(&mut self, mark: Mark) {
        if self.given_up.is_none() {
            self.runs.truncate(mark.runs);
            self.runs.last_mut().into_iter().for_each(|it| it.1.count = mark.last_count);
            self.cut_at = mark.cut_at;
        }
    }

    fn push(&mut self, table: Oid, write: Write) -> bool {
        match self.runs[self.cut_at..].last_mut() {
            _ if self.given_up.is_some() => return false,
            Some((last, run)) if *last == table && run.nth(run.count) == write => {
                run.count += 1;
                return false;
            }
            _ => self.runs.push((table, Run { first: write, count: 1 })),
        }
        self.runs.len().is_multiple_of(UNWANTED_RUNS_MAX)
    }
}

/// What the feed needs of a write set that is encoded now.
pub fn need_now() -> Need {
    // Whoever made a slot up to this position has told every backend. See `feed/README.md`.
    let position = visible_position();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    match HAS_SLOT.get()() {
        Some(true) => Need::History,
        Some(false) => Need::NothingAt(position),
        None => Need::NetEffects,
    }
}

/// What it needs of the running transaction.
pub fn need() -> Need {
    with(|it| it.order.given_up).unwrap_or_else(need_now)
}

/// Notes a write that the heap has just made, and that the capture will hear of too.
pub fn note(table: Oid, write: Write) {
    if !with(|it| it.order.push(table, write)) {
        return;
    }
    match need_now() {
        Need::History => check_size(with(|it| size_of_val(it.order.runs.as_slice())) as u64),
        need => with(|it| {
            it.order = Order { given_up: Some(need), changes: it.order.changes, ..<_>::default() };
        }),
    }
}

/// Returns the writes since the last cut.
pub fn take_uncut() -> Vec<(Oid, Run)> {
    with(|it| {
        let (from, order) = (it.order.cut_at, &mut it.order);
        if it.savepoints.is_empty() {
            order.cut_at = 0;
            order.runs.drain(..from);
            return std::mem::take(&mut order.runs);
        }
        order.cut_at = order.runs.len();
        order.runs[from..].to_vec()
    })
}

/// The feed will have this many more changes of the transaction.
pub fn count_changes(count: u64) {
    with(|it| it.order.changes += count);
}
