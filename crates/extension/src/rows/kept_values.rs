//! Tells when a constraint is checked for a value that a row of the transaction's own already had.
//!
//! On PostgreSQL that check finds nothing, since a later writer of the value waits. An applier does
//! not. What the check finds then is no mistake of the statement's, but a commit that the transaction
//! has lost to. This matters only at REPEATABLE READ, where [other duplicates](super::duplicates) are reported.

use interlock_changes::net::Place;
use pgrx::pg_sys::{self, ItemPointerData, Oid, Relation};

use super::duplicates::{Command, command};
use crate::backend::Local;
use crate::compat;
use crate::table::{Table, Tuple, Version, place_of};

/// The last update of a version that the transaction had written itself.
struct Update {
    command: Command,
    version: (Oid, Place),
    /// The indexes of the immediate constraints whose columns it has left as they were.
    kept: Vec<Oid>,
    /// The last index entry was made for it, in one of those.
    is_being_checked: bool,
}

static UPDATE: Local<Option<Update>> = Local::new(None);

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
        let update = is_own.then(|| {
            let (table, changed) = (Table::of(relation), changed_columns(relation, [old, new]));
            let checked = table.indexes.iter().filter(|it| it.is_immediate && it.is_valid);
            let kept = checked.filter(|it| it.constraint.is_some() && !it.reads_any(&changed));
            Update {
                command: command(),
                version: ((*relation).rd_id, place_of(new)),
                kept: kept.map(|it| it.oid).collect(),
                is_being_checked: false,
            }
        });
        UPDATE.with(|it| *it = update);
    }
}

/// # Safety
/// `relation` is open, and the transaction has written both versions.
unsafe fn changed_columns(relation: Relation, versions: [ItemPointerData; 2]) -> Vec<usize> {
    let (mut old, mut new) = (Tuple::default(), Tuple::default());
    // SAFETY: as the caller promises, and the pages stay pinned while the values are compared.
    unsafe {
        let pins = [(versions[0], &mut old), (versions[1], &mut new)]
            .map(|(tid, row)| Version::read(relation, place_of(tid), row));
        let columns = compat::attributes((*relation).rd_att);
        let differs = |&at: &usize| match (old.get(at), new.get(at)) {
            (Some(old), Some(new)) => {
                !compat::datumIsEqual(old, new, columns[at].attbyval, columns[at].attlen.into())
            }
            (old, new) => old.is_some() != new.is_some(),
        };
        let changed = (0..columns.len()).filter(differs).collect();
        pins.into_iter().for_each(Version::release);
        changed
    }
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
