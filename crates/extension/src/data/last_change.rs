//! The position at which each relation last changed on this member, in shared memory.
//!
//! An applier records a position just before it commits, so a relation whose position is not after
//! a snapshot's is the same now as in that snapshot. Relations share slots by their OIDs. That can
//! make one seem to have changed, which costs at most a `40001`, and never hides a change.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use interlock_writeset::{Key, Position};
use pgrx::pg_sys::{self, Oid};
use serde::{Deserialize, Serialize};

use super::removals::Removals;
use crate::pg::backend::Local;
use crate::pg::compat;
use crate::pg::shared_memory::attach_zeroed;

const SLOTS: usize = 1 << 16;

/// Starts as zeroes. Only the applier whose turn it is to commit writes here.
#[repr(C)]
struct Shared {
    schema: AtomicU64,
    functions: AtomicU64,
    /// The deputy writes these three.
    reopenings: AtomicU64,
    /// For each bit of a [`RelationSet`], the number of the last reopening of one of its relations.
    reopened: [AtomicU64; u64::BITS as usize],
    is_any_closed: AtomicBool,
    /// Every statement reads these, so they share no cache line with what every batch writes.
    definitions: [AtomicU64; SLOTS],
    meanings: [AtomicU64; SLOTS],
    locks: [AtomicU64; SLOTS],
    indexes: [AtomicU64; SLOTS],
    children: [AtomicU64; SLOTS],
    rows: [AtomicU64; SLOTS],
    lockers: [AtomicU64; SLOTS],
    removals: [Removals; SLOTS],
}

/// `pg_inherits`.
const INHERITS: Oid = Oid::from_u32(2611);

static SHARED: Local<*const Shared> = Local::new(std::ptr::null());

/// The tables from which this applier's transaction has removed primary keys, with their keyings then.
static REMOVED: Local<Vec<(Oid, Key)>> = Local::new(Vec::new());

/// Those of which one of its commits has locked a row, and not written it.
static LOCKED: Local<Vec<Oid>> = Local::new(Vec::new());

fn shared() -> &'static Shared {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    unsafe { &*SHARED.get() }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(size_of::<Shared>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    SHARED.set(unsafe { attach_zeroed(c"interlock last change", 1) }.as_ptr());
}

fn slot(relation: Oid) -> usize {
    relation.to_u32() as usize % SLOTS
}

/// The last commit that wrote rows of this table, emptied it or rewrote it.
pub fn of_rows(table: Oid) -> Position {
    Position(shared().rows[slot(table)].load(SeqCst))
}

/// The last commit that locked a row of this table against updates and did not write it, which leaves no version.
pub fn of_locker(table: Oid) -> Position {
    Position(shared().lockers[slot(table)].load(SeqCst))
}

/// The last commit that removed a primary key from this table.
pub fn of_removal(table: Oid) -> Position {
    shared().removals[slot(table)].last()
}

/// The last that did so under another keying than this.
pub fn of_removal_not_under(table: Oid, keying: Key) -> Position {
    shared().removals[slot(table)].last_not_under(keying)
}

/// The last schema change that held this relation in `ACCESS EXCLUSIVE` mode, as its creation does.
pub fn of_definition(relation: Oid) -> Position {
    Position(shared().definitions[slot(relation)].load(SeqCst))
}

/// An older snapshot's rows may not fit the present definition of this relation or function, although
/// no lock has said so. `schema/replay/redefined.rs` lists the causes.
pub fn of_meaning(object: Oid) -> Position {
    Position(shared().meanings[slot(object)].load(SeqCst))
}

/// The last schema change that kept this relation's writers out, or redefined it.
pub fn of_lock(relation: Oid) -> Position {
    Position(shared().locks[slot(relation)].load(SeqCst))
}

/// The last schema change that may have changed this table's indexes, even a step of a `CONCURRENTLY` form.
pub fn of_indexes(table: Oid) -> Position {
    Position(shared().indexes[slot(table)].load(SeqCst))
}

/// The last schema change that may have given this table a partition or a child, which holds up none of its users.
pub fn of_children(table: Oid) -> Position {
    Position(shared().children[slot(table)].load(SeqCst))
}

/// The last schema change of any kind.
pub fn of_schema() -> Position {
    Position(shared().schema.load(SeqCst))
}

/// The last schema change that created, altered or dropped a function.
pub fn of_functions() -> Position {
    Position(shared().functions.load(SeqCst))
}

/// How often this member has let go of one of the group's table locks.
pub fn reopenings() -> u64 {
    shared().reopenings.load(SeqCst)
}

/// Whether it may hold one now.
pub fn is_any_closed() -> bool {
    shared().is_any_closed.load(SeqCst)
}

pub fn set_any_closed(is_any: bool) {
    shared().is_any_closed.store(is_any, SeqCst);
}

pub fn before_reopening(relation: Oid) {
    let number = reopenings() + 1;
    shared().reopened[RelationSet::bit_of(relation)].store(number, SeqCst);
    shared().reopenings.store(number, SeqCst);
}

/// Some relations, and all others that share their bits.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct RelationSet(u64);

impl RelationSet {
    pub const EMPTY: Self = Self(0);

    fn bit_of(relation: Oid) -> usize {
        (relation.to_u32() % u64::BITS) as usize
    }

    pub fn with(self, relation: Oid) -> Self {
        Self(self.0 | 1 << Self::bit_of(relation))
    }

    /// Whether any has been reopened since [`reopenings`] gave this number.
    pub fn is_reopened_since(self, number: u64) -> bool {
        let mut own =
            shared().reopened.iter().enumerate().filter(|(bit, _)| self.0 >> bit & 1 != 0);
        reopenings() != number && own.any(|(_, it)| it.load(SeqCst) > number)
    }
}

pub fn record_function_change(position: Position) {
    shared().functions.store(position.0, SeqCst);
}

/// This applier has deleted a row of `table`, or changed its primary key.
pub fn note_removal(table: Oid, keying: Key) {
    REMOVED.with(|all| all.push((table, keying)));
}

pub fn note_locker(table: Oid) {
    LOCKED.with(|all| all.push(table));
}

pub fn at_abort() {
    LOCKED.with(Vec::clear);
    REMOVED.with(Vec::clear);
}

/// Records the tables whose rows this applier's transaction has written.
pub fn record_rows(position: Position) {
    compat::written_tables(|table, _| shared().rows[slot(table)].store(position.0, SeqCst));
    for table in LOCKED.with(std::mem::take) {
        shared().lockers[slot(table)].store(position.0, SeqCst);
    }
    for (table, keying) in REMOVED.with(std::mem::take) {
        shared().removals[slot(table)].record(keying, position);
    }
}

/// Records a schema change, and the relations that this applier's transaction has locked or
/// `redefined` without a lock.
pub fn record_schema_change(position: Position, redefined: &[(Oid, Position)]) {
    use crate::pg::catalog;
    shared().schema.store(position.0, SeqCst);
    for &(object, at) in redefined {
        shared().locks[slot(object)].store(position.0, SeqCst);
        shared().meanings[slot(object)].fetch_max(at.min(position).0, SeqCst);
    }
    let (mut has_new_child, mut has_changed_index) = (false, false);
    compat::written_tables(|table, _| {
        has_new_child |= table == INHERITS;
        has_changed_index |= table == pg_sys::IndexRelationId;
    });
    let locked = catalog::lockable(catalog::locked_at_least(pg_sys::ShareUpdateExclusiveLock));
    for class in locked.iter().filter(|_| has_changed_index) {
        shared().indexes[slot(class.0.oid)].store(position.0, SeqCst);
    }
    let is_in_use = |it: Oid| !catalog::holds_lock(it, pg_sys::AccessExclusiveLock);
    for parent in
        locked.iter().filter(|it| has_new_child && it.0.relhassubclass && is_in_use(it.0.oid))
    {
        shared().children[slot(parent.0.oid)].store(position.0, SeqCst);
    }
    for class in catalog::lockable(catalog::locked_against_writers()) {
        shared().locks[slot(class.0.oid)].store(position.0, SeqCst);
        if !catalog::holds_lock(class.0.oid, pg_sys::AccessExclusiveLock) {
            continue;
        }
        let relation = catalog::open(class.0.oid, pg_sys::NoLock);
        shared().definitions[slot(class.0.oid)].store(position.0, SeqCst);
        if compat::has_file_of_this_transaction(&relation)
            && !compat::is_created_by_this_transaction(&relation)
        {
            shared().rows[slot(class.0.oid)].store(position.0, SeqCst);
        }
    }
}
