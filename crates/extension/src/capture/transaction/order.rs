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
}

/// Says whether the group has a slot. The feed sets it.
pub static HAS_SLOT: Local<fn() -> bool> = Local::new(|| false);

#[derive(Default)]
pub(super) struct Order {
    /// Those before `cut_at` stay while a rollback to a savepoint could undo their cut.
    runs: Vec<(Oid, Run)>,
    cut_at: usize,
    /// How many writes since the capture's last cut have been told ahead of its next.
    told_ahead: u64,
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
    told_ahead: u64,
}

impl Order {
    pub(super) fn mark(&self) -> Mark {
        let last_count = self.runs.last().map_or(0, |it| it.1.count);
        Mark { runs: self.runs.len(), last_count, cut_at: self.cut_at, told_ahead: self.told_ahead }
    }

    pub(super) fn roll_back(&mut self, mark: Mark) {
        if self.given_up.is_none() {
            self.runs.truncate(mark.runs);
            self.runs.last_mut().into_iter().for_each(|it| it.1.count = mark.last_count);
            (self.cut_at, self.told_ahead) = (mark.cut_at, mark.told_ahead);
        }
    }

    /// An empty one with the same buffer.
    pub(super) fn recycled(mut self) -> Self {
        self.runs.clear();
        Self { runs: self.runs, ..Self::default() }
    }

    /// Returns whether it is time to ask if the order is wanted.
    fn push(&mut self, table: Oid, write: Write) -> bool {
        if self.given_up.is_some() || extend(&mut self.runs[self.cut_at..], table, write) {
            return false;
        }
        self.runs.push((table, Run { first: write, count: 1 }));
        self.runs.len().is_multiple_of(UNWANTED_RUNS_MAX)
    }
}

/// Adds a write to the last of these runs, if it continues that.
pub fn extend(runs: &mut [(Oid, Run)], table: Oid, write: Write) -> bool {
    let last = runs.last_mut().filter(|(last, run)| *last == table && run.nth(run.count) == write);
    last.map(|(_, run)| run.count += 1).is_some()
}

/// What the feed needs of a write set that is encoded now.
pub fn need_now() -> Need {
    // Whoever made a slot up to this position has told every backend. See `feed/README.md`.
    let position = visible_position();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    if HAS_SLOT.get()() { Need::History } else { Need::NothingAt(position) }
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

/// Ends a cut. Returns the writes since the last one, if they are wanted.
pub fn take_uncut(is_wanted: bool) -> Vec<(Oid, Run)> {
    with(|it| {
        let order = &mut it.order;
        let uncut = if is_wanted { order.runs[order.cut_at..].to_vec() } else { Vec::new() };
        if it.savepoints.is_empty() {
            order.runs.clear();
        }
        order.cut_at = order.runs.len();
        uncut
    })
}

/// These many writes have been told ahead of their cut.
pub fn count_told_ahead(count: u64) {
    with(|it| it.order.told_ahead += count);
}

/// Returns how many have been since the last call.
pub fn take_told_ahead() -> u64 {
    with(|it| std::mem::take(&mut it.order.told_ahead))
}

/// The feed will have this many more changes of the transaction.
pub fn count_changes(count: u64) {
    with(|it| it.order.changes += count);
}
