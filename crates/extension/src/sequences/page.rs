//! A sequence's definition, and its one page. The shared page holds the ceiling, and only appliers write it.

use interlock_changes::schema::Sequence;
use interlock_changes::sequence::{Limits, State};
use interlock_writeset::Position;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, SysCacheIdentifier};

use super::{cache, private};
use crate::pg::{catalog, compat, sys};

fn definition(sequence: &PgRelation) -> sys::FormData_pg_sequence {
    catalog::row(SysCacheIdentifier::SEQRELID, sequence.oid()).expect("the sequence is open")
}

pub(super) fn limits(sequence: &PgRelation) -> Limits {
    let row = definition(sequence);
    Limits { increment: row.seqincrement, min: row.seqmin, max: row.seqmax, cycle: row.seqcycle }
}

/// The `n` of `START n`.
pub(super) fn start(sequence: &PgRelation) -> i64 {
    definition(sequence).seqstart
}

/// The `n` of `CACHE n`.
pub(super) fn cache_size(sequence: &PgRelation) -> u64 {
    definition(sequence).seqcache as u64
}

pub(super) fn read(sequence: &PgRelation) -> State {
    // SAFETY: the row is read under the page's lock.
    with_row(sequence, pg_sys::BUFFER_LOCK_SHARE, |_, row| unsafe {
        ((*row).last_value, (*row).is_called)
    })
}

fn with_row<R>(
    sequence: &PgRelation,
    lock: u32,
    use_it: impl FnOnce(pg_sys::Buffer, *mut sys::FormData_pg_sequence_data) -> R,
) -> R {
    // SAFETY: a sequence has one page with one tuple. After an error, the abort releases the buffer.
    unsafe {
        let buffer = pg_sys::ReadBuffer(sequence.as_ptr(), 0);
        pg_sys::LockBuffer(buffer, lock as _);
        let page = pg_sys::BufferGetPage(buffer);
        let tuple = pg_sys::PageGetItem(page, pg_sys::PageGetItemId(page, 1));
        let header = (*tuple.cast::<pg_sys::HeapTupleHeaderData>()).t_hoff;
        let result = use_it(buffer, tuple.add(header.into()).cast());
        pg_sys::UnlockReleaseBuffer(buffer);
        result
    }
}

/// PostgreSQL's own `setval`.
pub(super) fn write(sequence: &PgRelation, (last_value, is_called): State) {
    let arguments = [sequence.oid().into(), last_value.into(), is_called.into()].map(Some);
    // SAFETY: the arguments are of the types that it takes.
    unsafe { pgrx::direct_function_call_as_datum(pg_sys::setval3_oid, &arguments) };
}

/// Applies a certified change. The page is written in place, so doing it again does no harm. But no
/// rollback would undo that, so a job, which may yet abort, writes to a file of its own.
pub fn apply(change: &Sequence, is_job: bool) {
    let sequence = catalog::open_named(&change.name, pg_sys::RowExclusiveLock);
    if is_job && !private::is_private(&sequence) {
        compat::copy_to_new_file(sequence.oid());
        // SAFETY: a transaction is running.
        unsafe { pg_sys::CommandCounterIncrement() };
    }
    write(&sequence, (change.last_value, change.is_called));
    if change.voids_leases {
        cache::void(sequence.oid());
    }
}

/// Applies a change whose author has the sequence locked, and waits for this. So it takes no lock,
/// which PostgreSQL's `setval` would. No other change can drop the file, since this is applied alone.
pub fn apply_past_lock(change: &Sequence) {
    let sequence = catalog::open_named(&change.name, pg_sys::NoLock);
    write_in_place(&sequence, 0, |_| (change.last_value, change.is_called));
}

/// Moves every sequence past the values that a lost site may have handed out.
pub fn skip_ahead(at: Position, count: u64) {
    // With each, the bytes of the narrowest integer column that it is the default of.
    let sql = c"SELECT c.oid || ' ' || coalesce(min(attlen), 8) FROM pg_class c
        LEFT JOIN (pg_depend JOIN pg_attrdef d ON (classid, objid) = (d.tableoid, d.oid)
                   JOIN pg_class t ON t.oid = adrelid AND t.relpersistence <> 't'
                   JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) AND attlen IN (2, 4))
             ON (refclassid, refobjid) = (c.tableoid, c.oid)
        WHERE c.relkind = 'S' AND c.relpersistence = 'p' GROUP BY c.oid";
    for row in catalog::query(sql, &[]) {
        let (oid, bytes) = row.split_once(' ').expect("it has two numbers");
        let [oid, bytes] = [oid, bytes].map(|it| it.parse::<u32>().expect("it is a number"));
        let sequence = catalog::open(oid.into(), pg_sys::NoLock);
        let (limits, column_max) = (limits(&sequence), i64::MAX >> (64 - 8 * bytes));
        write_in_place(&sequence, -at.0.cast_signed(), |it| limits.skip(it, count, column_max));
    }
}

/// No rollback undoes this. So a `stamp` other than 0 stays in the page, and keeps a second try from moving it again.
/// It goes in `log_cnt`, where PostgreSQL takes a negative number for none.
fn write_in_place(sequence: &PgRelation, stamp: i64, next: impl FnOnce(State) -> State) {
    // SAFETY: the page is locked exclusively, and is logged whole within a critical section.
    with_row(sequence, pg_sys::BUFFER_LOCK_EXCLUSIVE, |buffer, row| unsafe {
        if stamp != 0 && (*row).log_cnt == stamp {
            return;
        }
        let state = next(((*row).last_value, (*row).is_called));
        pg_sys::CritSectionCount += 1;
        ((*row).last_value, (*row).is_called) = state;
        (*row).log_cnt = stamp;
        pg_sys::MarkBufferDirty(buffer);
        pg_sys::log_newpage_buffer(buffer, true);
        pg_sys::CritSectionCount -= 1;
    });
    cache::void(sequence.oid());
}
