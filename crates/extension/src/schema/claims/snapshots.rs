//! Makes a statement see whatever committed before it got its table locks, though its transaction has
//! one snapshot. Either the transaction's snapshot moves forward, or the transaction gets `40001`
//! when it uses a table that has changed since.
//!
//! This runs before each statement that uses rows. It has work to do only if the transaction has
//! just locked a table against writers, or if a relation has had a schema change since the snapshot.

use interlock_writeset::Position;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, pg_sys::Snapshot};

use super::{named_tables, table_locks};
use crate::capture::serializable;
use crate::capture::transaction::{snapshot, statement};
use crate::data::{last_change, position};
use crate::pg::backend::pointers;
use crate::pg::catalog::{self, Class, null};
use crate::pg::error::raise;
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;
use crate::pg::running;
use crate::pg::tree::Tree;

/// Relations that the transaction uses although they were redefined after its snapshot, each with
/// the position of that change and, if it had not used them before, the one to claim them from.
static ADOPTED: PerTransaction<Vec<(Oid, Position, Option<Position>)>> =
    PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// The transaction has met a schema change that its snapshot could not move past. That change may
/// have moved rows between any tables, so it may now use only those that are the same as before.
static IS_BEHIND: PerTransaction<bool> = PerTransaction::new(false);

/// The position from which the transaction claims this relation, if that is after its snapshot.
pub fn adopted_at(relation: Oid) -> Option<Position> {
    ADOPTED.with(|all| all.iter().find(|it| it.0 == relation).and_then(|it| it.2))
}

/// The last of a relation's redefinitions that the transaction has come to terms with.
fn known_definition(relation: Oid) -> Option<Position> {
    ADOPTED.with(|all| all.iter().rfind(|it| it.0 == relation).map(|it| it.1))
}

fn forget() {
    IS_BEHIND.set(false);
    ADOPTED.with(Vec::clear);
}

/// A utility statement gets its snapshot before it has waited for its tables, as for `COPY` or `EXECUTE`.
/// Under READ COMMITTED that moves past their last holders.
///
/// # Safety
/// The executor is about to start `query`.
pub unsafe fn before_start(query: &pg_sys::QueryDesc) {
    use pg_sys::CommandDest::{DestSPI, DestSQLFunction};
    // SAFETY: its destination is null or live.
    let destination = unsafe { query.dest.as_ref() }.map(|it| it.mydest);
    if statement::is_in_utility()
        && running::query().is_null()
        && destination.is_none_or(|it| ![DestSPI, DestSQLFunction].contains(&it))
    {
        move_past_locks();
    }
}

fn move_past_locks() {
    if isolation::is_read_committed() && snapshot::is_new() {
        let _ = snapshot::advance();
    }
}

/// Unless its snapshot `is_final`, a query that it calls may still move that.
///
/// # Safety
/// The executor has started `query`, and has not yet run it.
pub unsafe fn check_query(query: &pg_sys::QueryDesc, is_final: bool) {
    if catalog::is_querying() {
        return;
    }
    crate::sequences::batches::note_query();
    // SAFETY: a started query has its plan, and a slot for each relation of the range table.
    unsafe {
        let opened = (*query.estate).es_relations;
        let entries = || pointers::<pg_sys::RangeTblEntry>((*query.plannedstmt).rtable).enumerate();
        // A child that the executor has not opened was pruned. A table that the statement names, as its
        // rights show, is used even if a rule has sent the rows elsewhere.
        let is_pruned = |&(at, entry): &(usize, *mut pg_sys::RangeTblEntry)| {
            named_tables::is_child(&*entry) && (*opened.add(at)).is_null()
        };
        for (_, child) in entries().filter(is_pruned) {
            named_tables::note_pruned((*child).relid, (*child).rellockmode as u32);
        }
        let relations = || {
            let used = entries().filter(|it| !is_pruned(it)).map(|(_, entry)| (*entry).relid);
            used.filter(|&it| it != Oid::INVALID)
        };
        // The check of a foreign key may read the newest rows, and compare them with ours.
        let own = Some(query.crosscheck_snapshot).filter(|it| !it.is_null());
        crate::locks::lineage::note_plan(&*query.plannedstmt);
        check(relations, own.unwrap_or(query.snapshot), is_final);
        crate::locks::refills::check_plan(&*query.plannedstmt);
    }
}

/// `COPY` of a table uses it without a plan.
pub fn check_copy(tree: Tree) {
    let Some(copy) = tree.get::<pg_sys::CopyStmt>().filter(|it| !it.relation.is_null()) else {
        return;
    };
    let lock = if copy.is_from { pg_sys::RowExclusiveLock } else { pg_sys::AccessShareLock } as _;
    // SAFETY: it is the statement's own name for the table, and the lock that it will take.
    // PostgreSQL has set a snapshot for it.
    unsafe {
        let table = pg_sys::RangeVarGetRelidExtended(copy.relation, lock, 0, None, null());
        if copy.is_from {
            super::outdated_plans::note(
                table,
                lock as u32,
                crate::data::invalidations::news_count(),
            );
        } else {
            move_past_locks();
        }
        crate::locks::lineage::note_read(table);
        check(|| std::iter::once(table), pg_sys::GetActiveSnapshot(), true);
        if copy.is_from {
            crate::locks::refills::check_insert(table);
            crate::schema::replay::widened_types::before_writing(table);
        } else if serializable::is_watching() {
            serializable::before_query();
            serializable::read(catalog::open(table, pg_sys::NoLock).as_ptr(), |_| None);
        }
    }
}

/// # Safety
/// The relations are locked, and `reads_with` is the active or registered snapshot of their reader.
unsafe fn check<I: Iterator<Item = Oid>>(
    relations: impl Fn() -> I,
    reads_with: Snapshot,
    is_final: bool,
) {
    if isolation::is_read_committed() {
        check_own_snapshot(&relations);
        named_tables::before_use(relations);
        if is_final {
            // SAFETY: as the caller promises.
            unsafe { snapshot::note_read_with(reads_with) };
        }
        return;
    }
    named_tables::before_use(&relations);
    let seen = snapshot::position();
    if IS_BEHIND.get()
        || table_locks::watch_reads()
        || relations().any(|it| last_change::of_lock(it) > seen)
    {
        // PostgreSQL validates a new constraint against the newest rows.
        // SAFETY: as the caller promises.
        if unsafe { position::of_snapshot(reads_with) } > seen {
            return;
        }
        let mut shared = catalog::lockable(relations());
        shared.retain(|it| !it.is(pg_sys::RELKIND_SEQUENCE));
        if !shared.is_empty() {
            catch_up(&shared, seen);
        }
    }
    if relations().any(|it| it != Oid::INVALID) {
        crate::locks::last_holders::before_use_of_table();
    }
    snapshot::note_used(relations());
    relations().for_each(table_locks::note_first_use);
    // SAFETY: as the caller promises.
    unsafe { snapshot::keep_up(reads_with) };
    super::renames::check_statement();
}

/// Under READ COMMITTED a statement's snapshot is newer than its local locks. It has only to wait
/// for the rivals on other members, and to claim each relation from its first use.
fn check_own_snapshot<I: Iterator<Item = Oid>>(relations: impl Fn() -> I) {
    let uses_rows =
        || catalog::lockable(relations()).iter().any(|it| !it.is(pg_sys::RELKIND_SEQUENCE));
    if table_locks::watch_reads() && uses_rows() && table_locks::before_use() && snapshot::advance()
    {
        table_locks::note_caught_up();
    }
    snapshot::note_used(relations());
    relations().for_each(table_locks::note_first_use);
    super::renames::check_statement();
}

/// Moves the snapshot if the statement must see later commits, and fails if it would miss one.
fn catch_up(relations: &[Class], seen: Position) {
    let redefined = relations.iter().filter_map(|class| {
        let at = last_change::of_definition(class.0.oid);
        (at > known_definition(class.0.oid).unwrap_or(seen).max(seen)).then_some((class, at))
    });
    let redefined: Vec<_> = redefined.collect();
    // An exporter may have counted on a table lock, and lost that without a word.
    let is_other = |it: &&Class| {
        last_change::of_definition(it.0.oid).max(last_change::of_meaning(it.0.oid)) > seen
    };
    if let Some(class) = relations.iter().find(is_other).filter(|_| snapshot::is_imported()) {
        lose_to_change_of(&class.name().relation);
    }
    let has_new_locks = table_locks::before_use();
    // A writer would lose to a schema change that held its table, as an index build does.
    let would_lose = |table: Oid| {
        last_change::of_lock(table) > seen && catalog::holds_lock(table, pg_sys::RowExclusiveLock)
    };
    let has_changed = |class: &Class| last_change::of_rows(class.0.oid) > seen;
    // A swap of schemas may have given it the name of a table whose rows it has got since.
    let may_be_swapped = relations.iter().find(|it| {
        last_change::of_meaning(it.0.relnamespace).min(last_change::of_meaning(it.0.oid)) > seen
            && has_changed(it)
            && !snapshot::has_used(it.0.oid)
    });
    let must_move = !redefined.is_empty()
        || may_be_swapped.is_some()
        || relations.iter().any(|it| would_lose(it.0.oid));
    if (has_new_locks || must_move) && snapshot::advance() {
        forget();
        return table_locks::note_caught_up();
    }
    if let Some(class) = may_be_swapped {
        lose_to_change_of(&class.name().relation);
    }
    for (class, at) in redefined {
        if has_changed(class) {
            lose_to_change_of(&class.name().relation);
        }
        IS_BEHIND.set(IS_BEHIND.get() || !is_new(class));
        // A table is claimed from its first use, and never from a change that our caches may lack.
        let since = (!snapshot::has_used(class.0.oid)).then(|| at.min(position::announced()));
        ADOPTED.with(|all| all.push((class.0.oid, at, since)));
    }
    match relations.iter().find(|it| has_changed(it)) {
        Some(class) if IS_BEHIND.get() => lose_to_change_of(&class.name().relation),
        Some(_) => table_locks::note_stale_read(),
        None => {}
    }
}

/// Fails a transaction whose snapshot lacks rows of this table that it would have to see.
pub fn lose_to_change_of(table: &str) -> ! {
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    let message = "could not serialize access due to a concurrent table lock or schema change";
    let detail = format!(
        "Table \"{table}\" has changed since this transaction began, and the transaction had \
         already used rows that have changed too."
    );
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(detail)
            .set_hint("Retry the transaction. If the table is busy, begin with LOCK TABLE."),
    )
}

/// Whether a relation was created after the snapshot, and took no other's name. The rows of a table
/// that it replaced may have gone to where the snapshot cannot see them.
fn is_new(now: &Class) -> bool {
    let oid = (pg_sys::Anum_pg_class_oid, pg_sys::F_OIDEQ, now.0.oid.into());
    let name =
        (pg_sys::Anum_pg_class_relname, pg_sys::F_NAMEEQ, now.0.relname.data.as_ptr().into());
    let has_lost_name =
        |then: &Class| then.0.relnamespace == now.0.relnamespace || Class::of(then.0.oid).is_none();
    in_snapshot(pg_sys::ClassOidIndexId, oid).is_empty()
        && !in_snapshot(pg_sys::ClassNameNspIndexId, name).iter().any(has_lost_name)
}

/// The rows of `pg_class` that the snapshot sees with this value in the first column of an index.
/// `equals` is the function that compares such values.
fn in_snapshot(index: u32, (column, equals, value): (u32, u32, pg_sys::Datum)) -> Vec<Class> {
    let classes = catalog::open(pg_sys::RelationRelationId, pg_sys::AccessShareLock);
    let (mut key, mut versions) = (pg_sys::ScanKeyData::default(), Vec::new());
    // SAFETY: the usual scan of a catalog by its index, and rows are copied before the next.
    unsafe {
        let strategy = pg_sys::BTEqualStrategyNumber as _;
        pg_sys::ScanKeyInit(&mut key, column as _, strategy, equals.into(), value);
        let (index, snapshot) = (index.into(), pg_sys::GetTransactionSnapshot());
        let scan = pg_sys::systable_beginscan(classes.as_ptr(), index, true, snapshot, 1, &mut key);
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            versions.push(Class(pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_class>().read()));
        }
        pg_sys::systable_endscan(scan);
    }
    versions
}
