//! Rows on their way out of a client's transaction.
//!
//! While statements run, only the places of the versions they wrote or locked are noted. The
//! values stay in PostgreSQL's pages, where nothing can remove them before the transaction ends,
//! and are read once, at a cut.

pub mod duplicates;
pub mod kept_values;
pub mod locks;
pub mod routing;
pub mod speculation;
mod trigger;

use crate::data::keys::Strength;
use crate::data::values::is_founding;
use interlock_changes::net::{PackedTid, Run, Write};
use pgrx::pg_sys::{self, Oid, Relation};
pub use trigger::{CHECK_DELETED_VERSION, CHECK_NEW_VERSION, attach};

/// Whether a relation is a table whose rows are captured.
///
/// # Safety
/// `relation` is open.
pub unsafe fn is_replicated(relation: Relation) -> bool {
    // SAFETY: as the caller promises.
    let (table, class) = unsafe { ((*relation).rd_id, &*(*relation).rd_rel) };
    class.relkind as u8 == pg_sys::RELKIND_RELATION
        && class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
        && !is_founding(table)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Event {
    pub table: Oid,
    pub action: Action,
    /// The same was done to this many rows, whose places follow one another.
    pub count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    Wrote(Write),
    Locked(Strength, PackedTid),
}

impl Event {
    pub fn new(table: Oid, action: Action) -> Self {
        Self { table, action, count: 1 }
    }

    pub fn new_versions(&self) -> impl Iterator<Item = PackedTid> {
        let first = match self.action {
            Action::Wrote(write) => write.new,
            Action::Locked(..) => None,
        };
        first.into_iter().flat_map(|first| (0..self.count).map(move |it| first.plus(it)))
    }

    /// Takes in an event that sorts after this one, if it continues or repeats it.
    fn absorb(&mut self, next: &Self) -> bool {
        let distance = match (self.action, next.action) {
            _ if self.table != next.table => None,
            (Action::Wrote(first), Action::Wrote(write)) => {
                (Run { first, count: self.count }.nth(self.count) == write).then_some(self.count)
            }
            (Action::Locked(strength, first), Action::Locked(other, place))
                if strength == other =>
            {
                (place <= first.plus(self.count)).then(|| (place.0.get() - first.0.get()) as u32)
            }
            _ => None,
        };
        distance.inspect(|distance| self.count = self.count.max(distance + next.count)).is_some()
    }
}

/// Joins the events after the first `kept` into runs. A bulk statement is left with about one for
/// each page that it touched.
pub fn compact(events: &mut Vec<Event>, kept: usize) {
    let mut tail = events.split_off(kept);
    tail.sort_unstable_by_key(|event| (event.table.to_u32(), event.action));
    tail.dedup_by(|next, run| run.absorb(next));
    events.append(&mut tail);
}
