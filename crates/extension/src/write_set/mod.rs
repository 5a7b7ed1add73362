//! Fills the write set: turns the places that capture has noted into changes and claims.
//!
//! That is a *cut*. There is one at the commit, and one before anything that would make the places mean
//! something else, such as a schema change. [`encoder`] reads the rows, and [`claimant`] says what each claims.

pub mod claimant;
pub mod encoder;
pub mod history;
mod lookalikes;

use pgrx::pg_sys;

use self::encoder::Encoder;
use crate::capture::transaction::guard::{self, Occasion};
use crate::capture::transaction::{self, CAPTURING, EXCUSED, is_capturing};
use crate::locks::last_holders::check_all;
use crate::locks::twins;
use crate::pg::backend::Local;
use crate::pg::utility::Utility;

/// Kept between cuts for its buffers.
static ENCODER: Local<Option<Box<Encoder>>> = Local::new(None);

/// Turns the rows written so far into changes, as their tables stand now.
pub fn cut() {
    if is_capturing() {
        guard::check(Occasion::SchemaChange);
    }
    encode_events();
}

/// Like [`cut`], without asking the guard whether every write has been noted.
pub fn encode_events() {
    crate::data::sandbox::before_write();
    let Some(mut events) = transaction::take_uncut_events() else { return };
    let mut encoder = ENCODER.with(Option::take).unwrap_or_default();
    // Names in the write set must be no older than the position that it is certified from.
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    events.sort_unstable_by_key(|event| event.table.to_u32());
    // SAFETY: a transaction is running. Fetching a TOASTed value needs a snapshot to be active.
    unsafe { pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot()) };
    for events in events.chunk_by(|one, other| one.table == other.table) {
        encoder.encode(events);
        transaction::note_bloat(events);
    }
    history::tell_cut(&events);
    // SAFETY: it was pushed above.
    unsafe { pg_sys::PopActiveSnapshot() };
    twins::end_cut();
    if transaction::is_small() {
        ENCODER.set(Some(encoder));
        transaction::recycle(events);
    }
}

/// Cuts before `CLUSTER`. It moves every row, so the places that were noted would mean nothing afterwards.
pub fn before_utility(utility: &Utility) {
    if utility.tag() == pg_sys::NodeTag::T_ClusterStmt {
        cut();
    }
}

/// Cuts, then runs DDL. Rows that it writes are captured as usual, and the guard forgives what
/// only DDL writes: catalogs, a table that it fills, a materialized view.
///
/// While any write has yet to be reported there can be no cut, however deep the statements nest: a
/// later write of the same row would get ahead of it. DDL on temporary objects needs no cut; any
/// other is refused when its change is pushed.
pub fn excused<R>(run: impl FnOnce() -> R) -> R {
    excuse(!CAPTURING.get(), run)
}

fn excuse<R>(is_script: bool, run: impl FnOnce() -> R) -> R {
    let outstanding = guard::outstanding();
    if outstanding.is_empty() {
        encode_events();
    }
    let result = guard::writing_catalogs(|| EXCUSED.during(true, run));
    guard::settle(&outstanding, is_script);
    result
}

/// As [`excused`], for a statement that every member will run again with the same effect, so that
/// nothing it writes or locks is captured.
pub fn uncaptured<R>(run: impl FnOnce() -> R) -> R {
    excuse(true, || CAPTURING.during(false, run))
}

/// Raises `40001` if the snapshot misses the last holder of any of its locks. The transaction is
/// about to do something that takes effect at once, whether it commits or not.
pub fn before_immediate_effect() {
    crate::locks::check_not_lost(false);
    transaction::rights::check_now();
    if crate::pg::isolation::is_read_committed() {
        return;
    }
    // Rows have their claims only after a cut.
    if guard::outstanding().is_empty() {
        encode_events();
    }
    check_all();
}
