//! Materializes the noted rows: reads them from the heap, and adds their changes and claims to the
//! write set. That happens at the commit, and before each schema change, which may alter or move
//! them.

use pgrx::pg_sys;

use super::guard::{self, Occasion};
use super::{CAPTURING, IS_IN_DDL, KEPT_BYTES_MAX, bloat, is_capturing, with};

/// Turns the rows written so far into changes and claims, as their tables stand now.
pub fn materialize() {
    if is_capturing() {
        guard::check(Occasion::SchemaChange);
    }
    materialize_unchecked();
}

/// Materializes without asking the guard whether every write has been noted.
pub fn materialize_unchecked() {
    let pending = with(|it| {
        if it.materialized == it.events.len() {
            return None;
        }
        if it.compacted > 0 {
            it.compact_events();
        }
        let events = if it.savepoints.is_empty() {
            it.events.drain(..it.materialized);
            std::mem::take(&mut it.events)
        } else {
            it.events[it.materialized..].to_vec()
        };
        it.materialized = it.events.len();
        Some((events, it.encoder.take().unwrap_or_default()))
    });
    let Some((mut events, mut encoder)) = pending else { return };
    events.sort_unstable_by_key(|event| event.table.to_u32());
    // SAFETY: a transaction is running. Fetching a TOASTed value needs a snapshot to be active.
    unsafe { pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot()) };
    for events in events.chunk_by(|one, other| one.table == other.table) {
        encoder.encode(events);
        if with(|it| it.spool.is_some()) && bloat::is_worth_reclaiming(events) {
            with(|it| it.spool.iter_mut().for_each(|it| it.add_bloated_table(events[0].table)));
        }
    }
    // SAFETY: it was pushed above.
    unsafe { pg_sys::PopActiveSnapshot() };
    crate::capture::lock_client::twins::claim_sets();
    with(|it| {
        if it.peak_bytes > KEPT_BYTES_MAX {
            return;
        }
        it.encoder = Some(encoder);
        if it.events.is_empty() {
            events.clear();
            it.events = events;
        }
    });
}

/// Materializes the rows so far, then runs DDL. Rows that it writes are captured as usual, and the
/// guard accepts whatever else it writes: catalogs, a table that it fills, a materialized view.
///
/// While any write has yet to be noted, nothing is materialized, however deep the statements nest:
/// a later write of the same row would get ahead of it. DDL on temporary objects can do without;
/// any other is refused when its change is pushed.
pub fn around_ddl<R>(run: impl FnOnce() -> R) -> R {
    let outstanding = guard::outstanding();
    if outstanding.is_empty() {
        materialize_unchecked();
    }
    let result = IS_IN_DDL.during(true, run);
    guard::settle(&outstanding);
    result
}

/// Like [`around_ddl`], for a statement that every member will run again with the same effect, so
/// that nothing it writes or locks is captured.
pub fn uncaptured<R>(run: impl FnOnce() -> R) -> R {
    around_ddl(|| CAPTURING.during(false, run))
}
