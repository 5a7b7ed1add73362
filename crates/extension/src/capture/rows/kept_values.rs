//! Tells when a constraint is checked for a value that a row of the transaction's own already had.
//!
//! On PostgreSQL that check finds nothing, since a later writer of the value waits. An applier does
//! not. What the check finds then is no mistake of the statement's, but a commit that the transaction
//! has lost to. This matters only at REPEATABLE READ, where [other duplicates](super::duplicates) are reported.

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, ItemPointerData, Oid, Relation};

use super::duplicates::{Command, command};
use crate::data::table::{Index, OpenIndexes, Table, Tuple, Version, place_of};
use crate::pg::backend::{Local, Scratch};
use crate::pg::constraint::Constraint;
use crate::pg::lifetime::PerClient;

/// The last update of a version that the transaction had written itself.
struct Update {
    command: Command,
    version: (Oid, PackedTid),
    /// The indexes of the constraints that are not initially deferred, and whose keys it has left as they were.
    kept: Vec<Oid>,
    /// The last index entry was made for it, in one of those.
    is_being_checked: bool,
}

static UPDATE: PerClient<Option<Update>> = PerClient::new(None);

/// Notes an update whose new version is about to get its index entries.
///
/// # Safety
/// `relation` is an open, replicated table, in which the transaction has just replaced `old` by `new`.
pub unsafe fn note_update(relation: Relation, old: ItemPointerData, new: ItemPointerData) {
    // SAFETY: as the caller promises.
    unsafe {
        let replaced = Version::pin(relation, place_of(old));
        let is_own = replaced.is_own();
        replaced.release();
        let update = is_own.then(|| Update {
            command: command(),
            version: ((*relation).rd_id, place_of(new)),
            kept: kept_indexes(relation, [old, new]),
            is_being_checked: false,
        });
        UPDATE.with(|it| *it = update);
    }
}

/// # Safety
/// `relation` is open, and the transaction has written both versions.
unsafe fn kept_indexes(relation: Relation, versions: [ItemPointerData; 2]) -> Vec<Oid> {
    let (mut old, mut new) = (Tuple::default(), Tuple::default());
    // SAFETY: as the caller promises, and the pages stay pinned while the values are compared.
    unsafe {
        let pins = [(versions[0], &mut old), (versions[1], &mut new)]
            .map(|(tid, row)| Version::read(relation, place_of(tid), row));
        let table = Table::of(relation);
        let (mut changed, was_held) = (Vec::new(), false);
        table.compare_stored(&old, &new, was_held, &mut changed);
        let is_kept = |(at, index): &(usize, &Index)| {
            !index.reads_any(&changed)
                || index.sends_entries && has_same_key(relation, &table, *at, [&old, &new])
        };
        let checked = table.indexes.iter().enumerate().filter(|it| is_checked_at_once(it.1));
        let kept = checked.filter(is_kept).map(|it| it.1.oid).collect();
        pins.into_iter().for_each(Version::release);
        kept
    }
}

fn is_checked_at_once(index: &Index) -> bool {
    // SAFETY: any index may be looked up.
    let declared = || Constraint::of(unsafe { pg_sys::get_index_constraint(index.oid) });
    index.constraint.is_some()
        && index.is_valid
        && (index.is_immediate || declared().is_some_and(|it| !it.is_deferred))
}

/// Whether both rows are in a computed index, and with one key.
///
/// # Safety
/// `relation` is `table`, is open, and has these rows.
unsafe fn has_same_key(relation: Relation, table: &Table, at: usize, rows: [&Tuple; 2]) -> bool {
    let memory = Scratch::new();
    // SAFETY: as the caller promises.
    let [old, new] = unsafe {
        table.before_operation(relation, true, || {
            let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
            let keys = rows.map(|row| {
                memory.run(|| Some(indexes.entry(table, at, row)?.key(&table.indexes[at])))
            });
            indexes.close();
            keys
        })
    };
    memory.free();
    old.is_some() && old == new
}

/// PostgreSQL's own `aminsert` for hash indexes. The other methods are wrapped elsewhere.
static HASH_INSERT: Local<pg_sys::aminsert_function> = Local::new(None);

pub fn watch_hash_entries(routine: &mut pg_sys::IndexAmRoutine) {
    #[allow(clippy::too_many_arguments)]
    unsafe extern "C-unwind" fn insert(
        index: Relation,
        values: *mut pg_sys::Datum,
        nulls: *mut bool,
        tid: pg_sys::ItemPointer,
        table: Relation,
        check: pg_sys::IndexUniqueCheck::Type,
        is_unchanged: bool,
        info: *mut pg_sys::IndexInfo,
    ) -> bool {
        let next = HASH_INSERT.get().expect("the handler has run");
        // SAFETY: these are the caller's arguments. This frame owns nothing, so an error may jump over it.
        unsafe {
            note_entry(table, index, tid);
            next(index, values, nulls, tid, table, check, is_unchanged, info)
        }
    }
    HASH_INSERT.set(routine.aminsert.replace(insert));
}

/// Notes that an entry is being made. Its check comes with it, or right after it.
///
/// # Safety
/// These are arguments of `aminsert`.
pub unsafe fn note_entry(table: Relation, index: Relation, tid: pg_sys::ItemPointer) {
    UPDATE.with(|update| {
        if let Some(it) = update {
            // SAFETY: as the caller promises.
            let (version, index) = unsafe { (((*table).rd_id, place_of(*tid)), (*index).rd_id) };
            it.is_being_checked = it.version == version && it.kept.contains(&index);
        }
    });
}

pub fn is_being_checked() -> bool {
    UPDATE.with(|it| it.as_ref().is_some_and(|it| it.is_being_checked && it.command == command()))
}
