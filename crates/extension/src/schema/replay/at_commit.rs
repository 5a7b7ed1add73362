//! Collects what must happen as a replayed schema change commits, and not before. A job stays open
//! for as long as its vote lasts, and all of this would hold up other tables' writers.

use interlock_writeset::Position;
use pgrx::pg_sys;

use super::redefined;
use crate::data::{last_change, position};
use crate::pg::backend::Local;
use crate::schema::claims;
use crate::schema::online::worker::{self, VacuumRequest};

/// How much the running transaction has replayed. Each includes the ones before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Replayed {
    Nothing,
    Schema,
    ImmutableFunction,
}

static REPLAYED: Local<Replayed> = Local::new(Replayed::Nothing);
static VACUUM_REQUESTS: Local<Vec<VacuumRequest>> = Local::new(Vec::new());

/// Asks for maintenance of a table, which others may not be able to see before the commit.
pub fn request_vacuum(request: VacuumRequest) {
    VACUUM_REQUESTS.with(|requests| requests.push(request));
}

/// Notes that the running transaction has replayed a schema change.
pub fn note_change() {
    if REPLAYED.get() == Replayed::Nothing {
        REPLAYED.set(Replayed::Schema);
    }
}

/// Notes that it has changed an immutable function, which an index may call.
pub fn note_changed_function() {
    REPLAYED.set(Replayed::ImmutableFunction);
}

/// Tells the member's other backends of the schema change, and keeps them from trusting their
/// catalog caches until this transaction is wholly over. It must be this transaction's turn to
/// commit, at `position`.
pub fn before_commit(position: Position) {
    if REPLAYED.get() >= Replayed::Schema {
        last_change::record_schema_change(position, &redefined::all());
        claims::lock_schema_commits(pg_sys::ExclusiveLock);
        position::expect_schema_change();
        // The worker waits for that lock. It also finds any index that is left to finish.
        VACUUM_REQUESTS.with(std::mem::take).into_iter().for_each(worker::request);
        worker::wake();
    }
    if REPLAYED.get() == Replayed::ImmutableFunction {
        position::note_changed_function();
    }
}

/// Forgets what was noted.
pub fn on_transaction_end() {
    REPLAYED.set(Replayed::Nothing);
    VACUUM_REQUESTS.with(Vec::clear);
}
