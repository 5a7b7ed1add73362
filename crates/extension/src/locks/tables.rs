//! PostgreSQL's table locks, in the group: those of `LOCK TABLE`, and those that go with a statement
//! which locks its rows there. `README.md` has the argument.

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockMode, TableMode, WaitPolicy};
use interlock_writeset::Position;
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, Oid, RowMarkType};

use super::held::{self, Outcome};
use super::plain;
use crate::capture::convoy;
use crate::capture::transaction::snapshot;
use crate::data::table::{LockKeys, Table};
use crate::pg::backend::pointers;
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::isolation;
use crate::schema::claims::outdated_plans;

/// `mode` is one of PostgreSQL's, which count from 1.
pub(super) fn table_mode(mode: u32) -> TableMode {
    TableMode::ALL[mode as usize - 1]
}

/// Waits for the holders on other members, before `LOCK TABLE` takes its locks on this one.
pub fn approach(tables: &[Class], mode: u32, may_wait: bool) {
    take(tables, LockMode::TableElsewhere(table_mode(mode)), may_wait);
}

/// Like [`approach`], for a lock that must also queue as `StrongTable`. It waits for neither while it
/// has the other, unless that changes hands meanwhile: the holder of one may yet ask for the other.
pub fn approach_strongly(tables: &[Class], mode: u32, may_wait: bool) {
    let mark = held::mark();
    approach(tables, mode, may_wait);
    let mut queued = locks_on(tables, LockMode::StrongTable);
    if may_wait && held::acquire(&mut queued, false) == Outcome::Refused {
        held::release_since(mark);
        take(tables, LockMode::StrongTable, true);
        approach(tables, mode, true);
    }
}

/// `LOCK TABLE` has its locks on this member. Waits for the verdicts on their last holders here, and
/// has the transaction see what all earlier holders did.
pub fn confirm(tables: &[Class], mode: u32, may_wait: bool) {
    take(tables, LockMode::Table(table_mode(mode)), may_wait);
}

/// PostgreSQL's modes are taken in its order, and so deadlock only where they would there. Every schema
/// change takes `StrongTable` in the order of the keys.
pub(super) fn locks_on(tables: &[Class], mode: LockMode) -> Vec<Lock> {
    let mut locks: Vec<_> = tables.iter().map(|it| Lock { key: it.name().key(), mode }).collect();
    if mode == LockMode::StrongTable {
        locks.sort_unstable_by_key(|lock| lock.key);
    }
    locks
}

pub(super) fn take(tables: &[Class], mode: LockMode, may_wait: bool) {
    let mut locks = locks_on(tables, mode);
    locks.retain(|&lock| !held::covers(lock));
    let skip = WaitPolicy::Skip { granted_max: u32::MAX };
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let policy = if may_wait { WaitPolicy::Block } else { skip };
        let Ok(grant) = super::acquire(locks, policy) else { continue };
        held::add(locks, &grant);
        let Some(refused) = locks.iter().find(|&&lock| !held::covers(lock)) else { continue };
        let mut names = tables.iter().map(Class::name).filter(|it| it.key() == refused.key);
        let name = names.next().map(|it| it.relation).unwrap_or_default();
        fail(ERRCODE_LOCK_NOT_AVAILABLE, format!("could not obtain lock on relation \"{name}\""));
    }
}

/// Whether the rows that this plan selects `FOR ...` are locked in the group. With locking off, the
/// check of a foreign key is left to its claims.
///
/// # Safety
/// `planned` is about to be run.
pub unsafe fn locks_selected_rows(planned: &pg_sys::PlannedStmt) -> bool {
    let is_locked = |kind| match kind {
        RowMarkType::ROW_MARK_KEYSHARE => !is_unlocked_check(),
        kind => kind <= RowMarkType::ROW_MARK_SHARE,
    };
    // SAFETY: the list is of row marks.
    unsafe { pointers::<pg_sys::PlanRowMark>(planned.rowMarks).any(|it| is_locked((*it).markType)) }
}

/// Whether `FOR KEY SHARE` is now the check of a foreign key, with locking off.
pub fn is_unlocked_check() -> bool {
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    !isolation::is_locking() && unsafe { pg_sys::InNoForceRLSOperation() }
}

/// Takes the table locks that go with a statement's row locks, even if it will find no row.
///
/// # Safety
/// The executor has started this plan, and has not yet run it. It knew the schema as of `planned_at`.
pub unsafe fn before_run(planned: &pg_sys::PlannedStmt, planned_at: Option<Position>) {
    let strongest = match isolation::is_locking() {
        true => pg_sys::RowExclusiveLock,
        // SAFETY: as the caller promises.
        false if unsafe { locks_selected_rows(planned) } => pg_sys::RowShareLock,
        false => return,
    };
    // SAFETY: the list is of such entries. Only that of a relation has a mode.
    let used = unsafe {
        let entries = pointers::<pg_sys::RangeTblEntry>(planned.rtable);
        entries.map(|it| ((*it).relid, (*it).rellockmode as u32))
    };
    let is_wanted = |it: &(Oid, u32)| (pg_sys::RowShareLock..=strongest).contains(&it.1);
    let used: Vec<_> = used.filter(is_wanted).collect();
    if catalog::is_querying() || !share(&used, 0) {
        return;
    }
    planned_at.inspect(|&at| outdated_plans::check_after_wait(at, held::last_release()));
    let may_move = isolation::is_read_committed() || !convoy::is_running();
    if may_move && held::last_release() > snapshot::position() {
        let _ = snapshot::advance();
    }
}

/// For tables that no plan has named: that of a `COPY`, or a row's partition and those that it has
/// passed on its way there.
///
/// # Safety
/// The relation is open.
pub unsafe fn before_write(relation: pg_sys::Relation) {
    // SAFETY: as the caller promises.
    let is_partition = unsafe { (*(*relation).rd_rel).relispartition };
    if !(isolation::is_locking() || is_partition && plain::takes_part()) {
        return;
    }
    let mode = pg_sys::RowExclusiveLock;
    // SAFETY: as the caller promises.
    let (oid, table) = unsafe { ((*relation).rd_id, Table::of(relation)) };
    let above = table.partitions_above.iter().rev().copied();
    let passed = above.filter(|&it| catalog::holds_lock(it, mode));
    let used = passed.chain([oid]).map(|it| (it, mode));
    match isolation::is_locking() {
        true => _ = share(&used.collect::<Vec<_>>(), 0),
        false => _ = plain::take(used),
    }
}

/// Takes locks that the transaction has on this member already. Returns whether it had to ask.
/// `lines` is added to a mode to give the line in which it waits.
pub(super) fn share(tables: &[(Oid, u32)], lines: u16) -> bool {
    let lock = |&(table, mode): &(Oid, u32)| {
        Some(Lock { key: LockKeys::of(table)?.writers, mode: LockMode::Table(table_mode(mode)) })
    };
    let (mark, may_wait) = (held::mark(), convoy::is_running());
    let outcome = held::acquire(&mut tables.iter().filter_map(lock).collect(), may_wait);
    if outcome == Outcome::Refused {
        // It must not hold a partition while it waits for the parent.
        held::release_since(mark);
        for used in tables {
            lock(used)
                .filter(|&it| !held::covers(it))
                .inspect(|&it| wait_in_line(it, used.0, lines + used.1 as u16));
        }
    }
    outcome != Outcome::Unasked
}

/// One backend of a member waits in the group, and the others wait for it in PostgreSQL. There the
/// gateway finds them, and takes their backends if they would fill its pool.
fn wait_in_line(lock: Lock, table: Oid, line: u16) {
    let (class, alone) = (pg_sys::RelationRelationId, pg_sys::ExclusiveLock as _);
    // SAFETY: any object may be locked. After an error, the abort releases it.
    unsafe {
        pg_sys::LockDatabaseObject(class, table, line, alone);
        held::acquire(&mut vec![lock], true);
        pg_sys::UnlockDatabaseObject(class, table, line, alone);
    }
}
