//! Works out which locks the gateway must get for a statement that has run.
//! `gateway/src/lane/README.md` has the argument.

use interlock_link::lane::{Locking, Needs};
use interlock_writeset::Position;
use pgrx::pg_sys;

use super::heap;
use super::log::{self, Action, Entry};
use crate::data::keys::{Precision, strength_of};
use crate::data::last_change;
use crate::data::table::{LockKeys, OpenIndexes, Table, Tuple, Version, tid_of};
use crate::locks::tables::table_mode;
use crate::pg::backend::Local;
use crate::pg::catalog;
use crate::row_locks::buffered::{Buffered, locks_of};
use crate::write_set::claimant::Claimant;

/// Whether the running statement is a `SELECT ... FOR`.
pub static SELECTS: Local<bool> = Local::new(false);

/// Buffers that are kept for the next statement.
#[derive(Default)]
pub struct LockFinder {
    old: Tuple,
    new: Tuple,
    claims: Vec<interlock_writeset::Claim>,
    scratch: Vec<u8>,
}

impl LockFinder {
    /// Adds to `needs` what follows from the running statement's entries in the log.
    pub fn find(&mut self, locking: Locking, needs: &mut Needs) {
        let locks_writes = locking == Locking::StepByStep;
        for at in 0..log::with(|log| log.new_entries().len()) {
            let entry = log::with(|log| log.new_entries()[at]);
            let is_selected = match entry.action {
                Action::Wrote { .. } => false,
                Action::Locked { is_check, .. } => !is_check,
                _ => continue,
            };
            if locks_writes || is_selected {
                self.add(entry, needs);
            }
        }
        let used: Vec<_> = log::with(|log| log.new_uses().collect());
        let by_key = |(table, mode)| Some((LockKeys::of(table)?.writers, table_mode(mode)));
        needs.tables.extend(used.into_iter().filter_map(by_key));
        needs.selects = SELECTS.get();
        needs.log_after = crate::locks::log_after();
        // SAFETY: plain globals.
        (needs.statement_timeout_ms, needs.lock_timeout_ms) =
            unsafe { (pg_sys::StatementTimeout as u32, pg_sys::LockTimeout as u32) };
    }

    fn add(&mut self, entry: Entry, needs: &mut Needs) {
        let Self { old, new, claims, scratch } = self;
        let open = catalog::open(entry.relation, pg_sys::NoLock);
        let (relation, precision) = (open.as_ptr(), Precision::ByOverlap);
        // SAFETY: the statement has locked the table, and its snapshot keeps the versions.
        unsafe {
            let table = &*Table::of(relation);
            let pinned = [(entry.old(), &mut *old), (entry.new, &mut *new)]
                .map(|(place, row)| heap::read(relation, tid_of(place?), row));
            let operation = match (entry.action, entry.old(), entry.new) {
                (Action::Locked { mode, .. }, ..) => Buffered::Lock(old, strength_of(mode)),
                (_, None, _) => Buffered::Insert(new),
                (_, _, None) => Buffered::Delete(old),
                _ => Buffered::Update(old, new),
            };
            let indexes = &mut OpenIndexes::new(relation, pg_sys::AccessShareLock);
            let mut claimant =
                Claimant { table, precision, is_at_cut: false, indexes, claims, scratch };
            let locks = locks_of(operation, &mut claimant);
            for lock in locks.into_iter().map(|it| (table.key, it)) {
                if !needs.locks.contains(&lock) {
                    needs.locks.push(lock);
                }
            }
            if needs.table.is_empty() && entry.write().is_some_and(|it| it.old.is_some()) {
                needs.table.push_str(&table.name);
            }
            indexes.close();
            pinned.into_iter().flatten().for_each(Version::release);
        }
    }
}

/// Whether the running statement lets a transaction at READ COMMITTED count as having begun with it.
pub fn moves_start_from(start: Position) -> bool {
    let is_unchanged = |(table, _)| last_change::of_rows(table) <= start;
    SELECTS.get() && log::with(|log| log::uses_among(log.earlier_entries()).all(is_unchanged))
}
