//! The tables that a transaction reads after a write whose lock it lacks.
//!
//! On PostgreSQL such a read sees all that the row's earlier holders did, even through other connections,
//! and there are no later ones. A holder that rolls back leaves no claim, so only the date of its
//! release shows that the read may have missed its work. See `README.md`.

use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, Snapshot};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::unlocked;
use crate::data::{last_change, position};
use crate::pg::backend::{Local, pointers};
use crate::pg::catalog::{self, null};
use crate::pg::isolation;
use crate::pg::tree::Tree;

pub struct Reads {
    /// What was visible at the first such write, if there has been one.
    written_at: Option<Position>,
    /// For each table, the position up to which no holder has been missed.
    tables: FxHashMap<Oid, Position>,
}

/// Those after writes whose locks are [owed](super::owed), and after writes that never get theirs.
pub(super) static WHILE_OWING: Local<Reads> = Local::new(Reads::NONE);
pub static PAST_LIMIT: Local<Reads> = Local::new(Reads::NONE);

impl Reads {
    pub const NONE: Self = Self { written_at: None, tables: FxHashMap::with_hasher(FxBuildHasher) };

    /// At REPEATABLE READ a read misses such work on PostgreSQL too.
    pub fn note_write(&mut self) {
        if isolation::is_read_committed() && isolation::is_locking() && !unlocked::has_skipped() {
            self.written_at.get_or_insert_with(position::visible);
        }
    }

    /// The position of the earliest read whose table has changed since.
    pub fn first_outdated(&self) -> Option<Position> {
        let outdated = self.tables.iter().filter(|&(&table, &at)| last_change::of_rows(table) > at);
        outdated.map(|(_, &at)| at).min()
    }

    /// A position up to which all of them have seen every commit, if there are any.
    pub fn current_at(&self) -> Option<Position> {
        // This comes first. Whatever is visible was recorded before its commit.
        let visible = position::visible();
        (!self.tables.is_empty()).then(|| self.first_outdated().unwrap_or(visible))
    }
}

/// The lock table is full, so even the locks that are owed may never come.
pub fn note_refusal() {
    let earlier = WHILE_OWING.with(|it| it.tables.clone());
    PAST_LIMIT.with(|reads| {
        reads.note_write();
        for (table, at) in earlier {
            reads.tables.entry(table).and_modify(|it| *it = at.min(*it)).or_insert(at);
        }
    });
}

/// Notes the tables that a query reads. An insert reads no more of its target than the rows that it claims.
///
/// # Safety
/// The executor has started `query`.
pub unsafe fn note_query(query: &pg_sys::QueryDesc) {
    if catalog::is_querying() {
        return;
    }
    // SAFETY: a started query has its plan and its snapshot.
    unsafe {
        let plan = &*query.plannedstmt;
        let only_inserts = query.operation == pg_sys::CmdType::CMD_INSERT && !plan.hasModifyingCTE;
        let is_read = |entry: &*mut pg_sys::RangeTblEntry| {
            !only_inserts || (**entry).rellockmode as u32 != pg_sys::RowExclusiveLock
        };
        note_read(
            || pointers::<pg_sys::RangeTblEntry>(plan.rtable).filter(is_read).map(|it| (*it).relid),
            query.snapshot,
        );
    }
}

/// Likewise for a utility statement, if it is a `COPY` out of a table.
pub fn note_copy(tree: Tree) {
    let copy = tree.get::<pg_sys::CopyStmt>();
    let Some(copy) = copy.filter(|it| !it.is_from && !it.relation.is_null()) else { return };
    // SAFETY: it is the statement's own name for the table, and the lock that it will take.
    // PostgreSQL has set a snapshot for it.
    unsafe {
        let table = || {
            pg_sys::RangeVarGetRelidExtended(
                copy.relation,
                pg_sys::AccessShareLock as _,
                0,
                None,
                null(),
            )
        };
        note_read(|| std::iter::once(table()), pg_sys::GetActiveSnapshot());
    }
}

/// A statement is about to read these tables. The check of a foreign key is left to its claims.
///
/// # Safety
/// `snapshot` is the statement's.
unsafe fn note_read<I: Iterator<Item = Oid>>(tables: impl Fn() -> I, snapshot: Snapshot) {
    for reads in [&WHILE_OWING, &PAST_LIMIT] {
        let Some(written_at) = reads.with(|it| it.written_at) else { continue };
        // SAFETY: it only reads a global, which the queries behind a foreign key set.
        if unsafe { pg_sys::InNoForceRLSOperation() } {
            return;
        }
        for table in tables().filter(|it| it.to_u32() >= pg_sys::FirstNormalObjectId) {
            if !reads.with(|it| it.tables.contains_key(&table)) {
                // SAFETY: as the caller promises.
                let at = unsafe { position::of_snapshot(snapshot) }.max(written_at);
                reads.with(|it| it.tables.insert(table, at));
            }
        }
    }
}
