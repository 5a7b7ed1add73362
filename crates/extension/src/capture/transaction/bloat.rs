//! The copy of a large transaction's rows that its rollback leaves on this member.
//!
//! The backend decides which tables are worth a vacuum, and the member runs one before the
//! transaction is replayed (`replicator/src/jobs/vacuum.rs`).

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashSet;

use crate::capture::rows::{Action, Event};
use crate::data::table::tid_of;
use crate::pg::catalog::resolve;
use crate::pg::compat;
use crate::pg::tree::{Tree, all};
use crate::pg::utility::Utility;

/// A vacuum reads all of a table's indexes. It is worth that if at least one in this many of the
/// table's pages has a new row.
const PAGES_PER_WRITTEN_PAGE_MAX: usize = 16;

/// Whether rolling back these events, which are all of one table, leaves much of it dead.
pub fn is_worth_reclaiming(events: &[Event]) -> bool {
    let written = events.iter().filter_map(|event| match event.action {
        Action::Wrote(write) => write.new.map(|place| tid_of(place).ip_blkid),
        Action::Locked(..) => None,
    });
    let written: FxHashSet<_> = written.map(|page| (page.bi_hi, page.bi_lo)).collect();
    // SAFETY: the transaction still holds the lock under which it wrote these rows.
    let table = unsafe { PgRelation::open(events[0].table) };
    // SAFETY: the table is open.
    let pages = unsafe {
        pg_sys::RelationGetNumberOfBlocksInFork(table.as_ptr(), pg_sys::ForkNumber::MAIN_FORKNUM)
    };
    !compat::has_file_of_this_transaction(&table)
        && written.len() * PAGES_PER_WRITTEN_PAGE_MAX >= pages as usize
}

/// Runs the member's `VACUUM`, and puts back the sizes that the planner knew before it. The vacuum
/// finds many pages and no rows, so the table would pass for empty when its rows are back.
pub fn vacuum(utility: &Utility) {
    let request = *Tree(utility.node()).get::<pg_sys::VacuumStmt>().expect("chosen by its tag");
    let named = all::<pg_sys::VacuumRelation>(request.rels);
    let tables: Vec<Oid> = named.filter_map(|it| resolve(Tree::of(it.relation))).collect();
    let mut before = Vec::new();
    for_each_relation(&tables, |it| {
        // SAFETY: an open relation has its row of `pg_class`.
        before.push((it.oid(), unsafe { *it.rd_rel }));
    });
    utility.run();
    for_each_relation(&tables, |relation| {
        if let Some((_, class)) = before.iter().find(|(oid, _)| *oid == relation.oid()) {
            // SAFETY: its table is locked as for a vacuum.
            unsafe { compat::restore_size_estimate(relation, class) };
        }
    });
}

/// Visits those of the tables that still exist, and their indexes, under a vacuum's lock.
fn for_each_relation(tables: &[Oid], mut visit: impl FnMut(&PgRelation)) {
    let lock = pg_sys::ShareUpdateExclusiveLock as _;
    for &oid in tables {
        // SAFETY: a transaction is running, and its end releases the lock.
        let table = unsafe { pg_sys::try_relation_open(oid, lock) };
        if !table.is_null() {
            // SAFETY: it was just opened, and nothing else closes it.
            let table = unsafe { PgRelation::from_pg_owned(table) };
            visit(&table);
            table.indices(pg_sys::AccessShareLock as _).for_each(|index| visit(&index));
        }
    }
}
