//! What must happen as a replayed schema change commits, and not before. A job stays open for as
//! long as its vote lasts, and all of this would hold up other tables' writers.

use interlock_writeset::Position;
use pgrx::pg_sys;

use super::redefined;
use crate::data::{last_change, position};
use crate::pg::lifetime::PerTransaction;
use crate::schema::claims;
use crate::schema::online::worker::{self, Chore};

/// How much the running transaction has replayed. Each includes the ones before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Changed {
    Nothing,
    /// Advice, or an index that was set aside here. No transaction loses to that.
    WorkForWorker,
    Schema,
}

static CHANGED: PerTransaction<Changed> = PerTransaction::new(Changed::Nothing);
static CHORES: PerTransaction<Vec<Chore>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// Asks for maintenance of a table, which others may not be able to see before the commit.
pub fn note_chore(chore: Chore) {
    CHORES.with(|chores| chores.push(chore));
}

pub fn note_work_for_worker() {
    if CHANGED.get() == Changed::Nothing {
        CHANGED.set(Changed::WorkForWorker);
    }
}

pub fn note_change() {
    CHANGED.set(Changed::Schema);
}

/// Keeps other backends from trusting their catalog caches until this transaction is wholly over.
/// It must be this transaction's turn to commit, at `position`.
pub fn before_commit(position: Position) {
    if CHANGED.get() == Changed::Schema {
        last_change::record_schema_change(position, &redefined::all());
        if redefined::has_changed_function() {
            last_change::record_function_change(position);
        }
        claims::lock_replay(pg_sys::ExclusiveLock);
        position::expect_schema_change();
    }
    if CHANGED.get() >= Changed::WorkForWorker {
        claims::lock_replay(pg_sys::ExclusiveLock);
        // The worker waits for that lock. It also finds any index that is left to finish.
        CHORES.with(std::mem::take).into_iter().for_each(worker::request);
        worker::wake();
    }
}
