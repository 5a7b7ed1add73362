//! What a SERIALIZABLE transaction has read, and the marks that its writes leave for others who have.
//!
//! [`reads`](super::reads) finds the scans. README.md has the argument.

mod read_set;
pub mod validation;

use std::rc::Rc;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::{self, Relation, TupleTableSlot};

use self::read_set::ReadSet;
use super::{convoy, transaction};
use crate::data::keys::prefixes_of;
use crate::data::table::{Index, LockKeys, Table, Tuple, Version, place_of};
use crate::data::values::is_founding;
use crate::pg::backend::Scratch;
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

#[derive(Default)]
struct State {
    read: ReadSet,
    /// What the checks of constraints have looked at. The claims of the writes stand for that, unless those
    /// are rolled back to a savepoint.
    probed: ReadSet,
}

/// It is there once the transaction has run a query.
static STATE: PerTransaction<Option<State>> = PerTransaction::new(None);

fn with<R>(use_it: impl FnOnce(&mut State) -> R) -> R {
    STATE.with(|state| use_it(state.get_or_insert_default()))
}

/// Whether what is read now belongs here. A convoy's follower has stricter checks of its own.
pub fn is_watching() -> bool {
    isolation::is_serializable() && !convoy::is_following()
}

/// A query depends on the schema, even if it scans nothing: its table may have no partition yet.
pub fn before_query() {
    with(|_| ());
}

/// Notes a read of the rows with the prefixes that `sought` gives, or else of all.
///
/// # Safety
/// `relation` is open.
pub unsafe fn read(relation: Relation, sought: impl FnOnce(&Table) -> Option<Vec<Key>>) {
    // SAFETY: as the caller promises.
    unsafe { note(|it| &mut it.read, relation, sought) };
}

/// The check of a foreign key, or a schema change, is about to read this table.
///
/// # Safety
/// `relation` is open.
pub unsafe fn before_check_of(relation: Relation) {
    // SAFETY: as the caller promises.
    if unsafe { pg_sys::IsSubTransaction() && counts(relation) } {
        // SAFETY: as above. Its definition may be half changed, so only its name is used.
        let oid = unsafe { (*relation).rd_id };
        if let Some(keys) = LockKeys::of(oid) {
            with(|it| it.probed.add(keys.writers, oid, &keys.name, None));
        }
    }
}

/// These rows are about to be written, and their values to be looked for by the table's constraints.
///
/// # Safety
/// `relation` is open, and the slots hold rows of it.
pub unsafe fn before_write(relation: Relation, slots: &[*mut TupleTableSlot]) {
    // SAFETY: as the caller promises.
    unsafe {
        let is_undoable = pg_sys::IsSubTransaction();
        // `SET CONSTRAINTS` can have a deferred check fail within a later savepoint.
        let is_probed = |it: &&Index| it.constraint.is_some() && (is_undoable || !it.is_immediate);
        if !Table::of(relation).indexes.iter().any(|it| is_probed(&it)) {
            return;
        }
        for &slot in slots {
            let values = |table: &Table| {
                let indexes = table.indexes.iter().filter(is_probed);
                indexes.map(|index| longest_prefix(table, index, slot)).collect()
            };
            note(|it| &mut it.probed, relation, values);
        }
    }
}

/// `ON CONFLICT` or an exclusion constraint has found this row, with no scan of a plan.
///
/// # Safety
/// `relation` is open, and `slot` holds one of its stored rows.
pub unsafe fn after_clash(relation: Relation, slot: *mut TupleTableSlot) {
    // SAFETY: as the caller promises.
    unsafe {
        let version = Version::pin(relation, place_of((*slot).tts_tid));
        let is_own = version.is_own();
        version.release();
        // Whoever changes the row marks all its prefixes, so any will do.
        let narrowest = |table: &Table| {
            let rank = |it: &&Index| (!it.prefix.is_empty(), it.is_unique, it.prefix.len());
            Some(vec![longest_prefix(table, table.indexes.iter().max_by_key(rank)?, slot)?])
        };
        if !is_own {
            read(relation, narrowest);
        }
    }
}

/// # Safety
/// `slot` holds a row of the table.
unsafe fn longest_prefix(table: &Table, index: &Index, slot: *mut TupleTableSlot) -> Option<Key> {
    let mut row = Tuple::default();
    // SAFETY: as the caller promises.
    unsafe {
        row.load(slot);
        prefixes_of(&row, &index.prefix, table.all_rows, &mut Vec::new()).last()
    }
}

/// PostgreSQL leaves catalogs, sequences and temporary tables out too.
///
/// # Safety
/// `relation` is open.
unsafe fn counts(relation: Relation) -> bool {
    // SAFETY: as the caller promises.
    let (oid, class) = unsafe { ((*relation).rd_id, &*(*relation).rd_rel) };
    !is_founding(oid)
        && class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
        && [pg_sys::RELKIND_RELATION, pg_sys::RELKIND_MATVIEW].contains(&(class.relkind as u8))
}

/// # Safety
/// `relation` is open.
unsafe fn note(
    set: fn(&mut State) -> &mut ReadSet,
    relation: Relation,
    sought: impl FnOnce(&Table) -> Option<Vec<Key>>,
) {
    // SAFETY: as the caller promises.
    let Some(table) = (unsafe { counts(relation).then(|| Table::of(relation)) }) else { return };
    if !with(|it| set(it).has_all_of(table.key)) {
        let memory = Scratch::new();
        let prefixes = memory.run(|| sought(&table));
        memory.free();
        with(|it| set(it).add(table.key, table.oid, &table.name, prefixes));
    }
}

/// The transaction remembers what the constraints have told it, and no longer has the claims for that.
pub fn after_savepoint_rollback() {
    STATE.with(|state| {
        if let Some(it) = state {
            it.read.absorb(std::mem::take(&mut it.probed));
        }
    });
}

/// Appends the marks for a version that the transaction has added to the table, or removed from it.
///
/// # Safety
/// `row` is of that table.
pub unsafe fn mark(table: &Table, row: &Tuple, scratch: &mut Vec<u8>, claims: &mut Vec<Claim>) {
    let before = claims.len();
    claims.push(Claim::shared(table.all_rows));
    for index in &table.indexes {
        // SAFETY: as the caller promises.
        let prefixes = unsafe { prefixes_of(row, &index.prefix, table.all_rows, scratch) };
        claims.extend(prefixes.map(Claim::shared));
    }
    transaction::audit::note_guard(claims[before..].iter().map(|it| it.key()), None);
}

/// The checks for all that the transaction has read, each with its table's name. The last has none.
pub fn take_checks(has_changed_schema: bool) -> Vec<(Claim, Option<Rc<str>>)> {
    let Some(State { mut read, .. }) = STATE.with(Option::take) else { return Vec::new() };
    if has_changed_schema {
        read.forget_own_schema();
    }
    let of_tables = read.into_checks().map(|(check, name)| (check, Some(name)));
    of_tables.chain([(Claim::shared(keys::CATALOG), None)]).collect()
}

/// What a job must reserve, so that these checks hold until it commits. The catalog's key would keep
/// nearly every schema change waiting, with its tables locked, so a key of each relation stands in for it.
pub fn reservations(checks: &[(Claim, Option<Rc<str>>)]) -> Vec<(Claim, Rc<str>)> {
    let used = if checks.is_empty() { Vec::new() } else { transaction::snapshot::used() };
    let scanned = used.into_iter().filter_map(LockKeys::of);
    let of_tables = checks.iter().filter_map(|(check, table)| Some((*check, table.clone()?)));
    of_tables.chain(scanned.map(|it| (Claim::shared(it.scanners()), it.name))).collect()
}
