//! Statements that replace what a table holds. Their triggers and queries run once, here; the
//! other members get the outcome.

use interlock_changes::Change;
use interlock_changes::schema::{Name, Schema, Statement};
use interlock_link::{Answer, Ask};
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::effects::{Effects, watch};
use super::targets::{self, Targets};
use super::text::{describe, source_text};
use super::{push, refusals, temporary};
use crate::capture::{rows, transaction};
use crate::locks::tables::{self, Purpose, TableLock};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class, null};
use crate::pg::error::refuse;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::Tree;
use crate::pg::utility::Utility;
use crate::pg::{compat, isolation, link};
use crate::schema::claims::footprint::{self, Mark, Trace};
use crate::schema::claims::{self, discards, fences, table_locks, weak_locks};
use crate::schema::online::index;
use crate::schema::record;
use crate::schema::replay::resend;
use crate::sequences;
use crate::write_set::{self, encoder, history};

/// A statement is filling a relation, and will be logged only when it has.
static FILLING: Local<bool> = Local::new(false);

/// The tables that `LOCK TABLE` has closed to readers since the transaction's last schema change.
static LOCKED: PerTransaction<Vec<Name>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

pub fn is_filling() -> bool {
    FILLING.get()
}

/// Locks that conflict on this member must conflict across members too.
pub fn lock(utility: &Utility) {
    let tree = Tree(utility.node());
    let lock = tree.get::<pg_sys::LockStmt>().expect("it is a LOCK TABLE");
    let (mode, may_wait) = (lock.mode as u32, !lock.nowait);
    if mode < pg_sys::ShareLock {
        if stays_on_member(mode) {
            utility.run();
            // It may have written before it became read-only.
            if transaction::has_changes() {
                weak_locks::note(&locked_by(tree, mode), mode);
            }
            return;
        }
        // It waits in PostgreSQL where it can, since tools such as `pg_repack` look for it in `pg_locks`.
        let waits_here = may_wait && mode < pg_sys::ShareUpdateExclusiveLock;
        if waits_here {
            utility.run();
        }
        fences::queue_without_fence(&Targets::of(tree).locked_targets(tree), mode, may_wait);
        if !waits_here {
            utility.run();
        }
        return weak_locks::note(&locked_by(tree, mode), mode);
    }
    let _foothold = fences::clear_the_way(tree);
    utility.run();
    fences::after_statement();
    let locked = catalog::locked_against_writers();
    if mode == pg_sys::AccessExclusiveLock {
        let tables = Targets::of(tree).families().into_iter().filter(|it| locked.contains(it));
        // Parents come first, as in a query, which reads its list of partitions under that lock.
        let tables = tables.filter_map(Class::of).filter(Class::is_lockable);
        let names: Vec<Name> = tables.map(|it| it.name()).collect();
        LOCKED.with(|pending| {
            pending.retain(|name| !names.contains(name));
            pending.extend(names);
        });
    }
    // Locking a view locks its tables too.
    let by_name: Vec<_> = locked_by(tree, mode).iter().map(|it| TableLock::on(it, mode)).collect();
    tables::lock(&by_name, Purpose::Guard, may_wait);
    fences::behind_lock(locked.iter().copied());
    table_locks::note_locked(&catalog::lockable(locked));
}

/// `pg_dump` locks tables only to keep their definitions, for which its own member's lock is enough.
/// A lock in the group could be lost, and would take the dump with it. A replica takes none in the group.
fn stays_on_member(mode: u32) -> bool {
    // SAFETY: a plain global.
    let is_read_only = unsafe { pg_sys::XactReadOnly };
    let is_dump = is_read_only && !isolation::is_read_committed();
    mode == pg_sys::AccessShareLock
        && (is_dump || matches!(link::ask(&Ask::IsReplica), Answer::IsReplica(true)))
}

/// The tables that a `LOCK TABLE` has just locked.
fn locked_by(tree: Tree, mode: u32) -> Vec<Class> {
    let mut tables = catalog::lockable(Targets::of(tree).locked_targets(tree));
    tables.retain(|it| catalog::holds_lock(it.0.oid, mode) && !it.is(pg_sys::RELKIND_SEQUENCE));
    tables
}

/// Has the replay take the locks of `LOCK TABLE` before the schema change that is pushed next.
/// Otherwise it could go from a weaker lock to a stronger one where its author did not, and
/// deadlock with a reader that goes on to write. A transaction without a schema change sends none.
pub fn push_locks() {
    for table in LOCKED.with(std::mem::take) {
        transaction::push(&Change::Schema(Schema::Lock(table)));
    }
}

/// Called when locks may have been released, and their tables' names may no longer hold.
pub fn forget_locks() {
    LOCKED.with(Vec::clear);
}

pub fn apply_lock(name: &Name) {
    // The lock outlasts the open table.
    drop(catalog::open_named(name, pg_sys::AccessExclusiveLock));
}

fn run_watched(utility: &Utility) -> Effects {
    record::refuse_if_nested(Tree(utility.node()));
    write_set::excused(|| watch(|| utility.run()))
}

pub fn truncate(utility: &Utility) {
    let tree = Tree(utility.node());
    let _foothold = fences::clear_the_way(tree);
    let truncated = run_watched(utility).truncated;
    let is_system = refusals::is_system();
    if let Some(own) = truncated.iter().filter(|&&it| is_system(it)).find_map(|&it| Class::of(it)) {
        refuse(
            format!("cannot truncate system table \"{}\"", own.name().relation),
            "It would be emptied on this member only.",
        );
    }
    let tables = catalog::replicated(truncated.iter().copied());
    fences::after_statement();
    // A partitioned table has its sequences even while it has no partition.
    let locked = catalog::locked_against_writers();
    let is_sequence = |it: &Class| it.is(pg_sys::RELKIND_SEQUENCE);
    if tables.is_empty() && !catalog::replicated(locked.clone()).iter().any(is_sequence) {
        return fences::confirm_locks(&[]);
    }
    if tables.iter().any(|table| transaction::has_uncut_rows(table.0.oid)) {
        refuse(
            "cannot replicate a TRUNCATE whose trigger writes to a table being truncated",
            "Write those rows in a statement of their own.",
        );
    }
    push_truncations(&tables);
    history::tell_truncation(tree.get().expect("it is a TRUNCATE"), &truncated);
    // Rows that a trigger put back can have been cut already, ahead of the truncation.
    tables.iter().for_each(|table| history::tell_filling(&encoder::capture_all(table.0.oid)));
    sequences::private::note_changed(&locked);
    claims::claim_locked(&[]);
    discards::check_in_place(&tables);
    tables.iter().for_each(|table| discards::note_emptied(table.0.oid));
}

/// Has the appliers empty these tables, make the changes `between`, and put our rows back.
/// The change feed is not told, as PostgreSQL does not tell it of a rewrite.
pub fn push_reload(tables: &[Class], between: impl IntoIterator<Item = Schema>) {
    push_truncations(tables);
    between.into_iter().for_each(push);
    tables.iter().for_each(|table| _ = encoder::capture_all(table.0.oid));
}

/// Appliers check no rights. So these must be tables that PostgreSQL has let the user lock, and not
/// merely what a name led to at some moment.
fn push_truncations(tables: &[Class]) {
    let is_locked = |table: &Class| {
        (pg_sys::ShareLock..=pg_sys::AccessExclusiveLock)
            .any(|it| catalog::holds_lock(table.0.oid, it))
    };
    if !tables.iter().all(is_locked) {
        claims::lose_to_schema_change();
    }
    tables.iter().for_each(|table| push(Schema::Truncate(table.name())));
}

/// `CREATE TABLE AS`, `SELECT INTO` and `CREATE MATERIALIZED VIEW`.
pub fn create_as(utility: &Utility) {
    let utility = &utility.with_own_tree();
    super::unlogged::make_logged(Tree(utility.node()));
    let tree = Tree(utility.node());
    if let Some(name) = targets::filled_by(tree).filter(|_| !targets::creates_temporary(tree)) {
        footprint::wait_for_related(&name, tree, &[]);
    }
    let (seen, mark) = (claims::settled_position(), Mark::now());
    record::refuse_if_nested(tree);
    // No cut may follow the statement: the rows that its triggers wrote may name its table.
    let created = write_set::excused(|| {
        let created = FILLING.during(true, || watch(|| utility.run())).created;
        created.iter().for_each(|&table| rows::attach(table));
        created
    });
    let Some(class) = catalog::replicated(created.iter().copied()).pop() else {
        return;
    };
    let table = class.0.oid;
    record::refuse_unlogged();
    // SAFETY: such a statement says where its rows go.
    let has_data = |it: &pg_sys::CreateTableAsStmt| unsafe { !(*it.into).skipData };
    if tree.get().is_none_or(has_data) {
        crate::locks::refills::check_insert(table);
    }

    let is_view = class.is(pg_sys::RELKIND_MATVIEW);
    let text = if is_view { source_text(utility) } else { definition_of(table) };
    let mention = if is_view { temporary::mentioned_in(&text, tree) } else { None };
    if mention.is_some() || has_temporary_column_type(table) {
        record::refuse_temporary(tree, mention);
    }
    if is_view {
        refusals::check_numbered_objects(&text);
    }
    let mut trace = Trace::since(mark, seen, claims::take_covered(), &text, tree, &[]);
    let outline = Some(trace.outline.clone());
    push(Schema::Statement(Box::new(Statement { outline, ..describe(text, tree) })));
    if is_view {
        push(Schema::Refresh { view: class.name(), populated: class.0.relispopulated });
    }
    let inserts = encoder::capture_all(table);
    if !is_view {
        history::tell_filling(&inserts);
    }
    claims::claim_footprint(&mut trace);
    claims::claim_locked(&created);
}

fn has_temporary_column_type(table: Oid) -> bool {
    let sql = c"
        SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        LEFT JOIN pg_collation c ON c.oid = attcollation
        WHERE attrelid = $1[1] AND pg_my_temp_schema() IN (typnamespace, collnamespace)";
    !catalog::query(sql, &[table]).is_empty()
}

/// The query may have parameters or read temporary tables, so its text cannot travel.
fn definition_of(table: Oid) -> String {
    let sql = c"
        SELECT format('CREATE TABLE %s (%s) USING %I%s', c.oid::regclass, columns, amname,
                      ' WITH (' || options || ')')
        FROM pg_class c JOIN pg_am ON pg_am.oid = relam,
        LATERAL (
            SELECT string_agg(format('%I %s%s', attname, qualified, collated), ', ' ORDER BY attnum)
            FROM pg_attribute, format_type(atttypid, atttypmod) qualified,
            LATERAL (SELECT ' COLLATE ' || nullif(attcollation, 0)::regcollation) _(collated)
            WHERE attrelid = c.oid AND attnum > 0) a(columns),
        LATERAL (
            SELECT string_agg(format('%s%I = %L', prefix, option_name, option_value), ', ')
            FROM (VALUES ('', c.oid), ('toast.', c.reltoastrelid)) parts(prefix, part)
            JOIN pg_class ON oid = part, pg_options_to_table(reloptions)) o(options)
        WHERE c.oid = $1[1]";
    catalog::query(sql, &[table]).pop().expect("the table was just created")
}

pub fn refresh(utility: &Utility) {
    let tree = Tree(utility.node());
    // SAFETY: a plain global. The concurrent form's scratch tables are gone when it ends.
    let flags = unsafe { pg_sys::MyXactFlags };
    let refresh = tree.get::<pg_sys::RefreshMatViewStmt>().expect("chosen by its tag");
    let mode = if refresh.concurrent { pg_sys::ExclusiveLock } else { pg_sys::AccessExclusiveLock };
    let _foothold = fences::clear_the_way_to(&Targets::of(tree).relations, mode);
    // The rows of an older snapshot could replace those of a refresh that has committed since.
    let _ = transaction::snapshot::advance();
    let utility = &utility.with_own_tree();
    let view = lock_view_of(Tree(utility.node()), mode);
    FILLING.during(true, || run_watched(utility));
    // SAFETY: as above.
    unsafe { pg_sys::MyXactFlags &= flags | !(pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32) };
    let Some(view) = catalog::replicated([view]).pop() else {
        refuse("cannot replicate a temporary materialized view", "Use a temporary table.")
    };
    if !view.is(pg_sys::RELKIND_MATVIEW) {
        // Its schema has traded names with another.
        claims::lose_to_schema_change();
    }
    push(Schema::Refresh { view: view.name(), populated: view.0.relispopulated });
    encoder::capture_all(view.0.oid);
    claims::claim_locked(&[]);
}

/// Locks the view of a `REFRESH`, if the user may refresh it, and has the statement name it in full.
/// Its name may lead elsewhere by the time that its query has run.
fn lock_view_of(tree: Tree, mode: u32) -> Oid {
    let refresh = tree.get::<pg_sys::RefreshMatViewStmt>().expect("chosen by its tag");
    let check = compat::REQUIRE_RIGHT_TO_REFRESH;
    // SAFETY: it is the statement's own name for the view, which is then locked.
    unsafe {
        pg_sys::PreventCommandIfReadOnly(c"REFRESH MATERIALIZED VIEW".as_ptr());
        let view = pg_sys::RangeVarGetRelidExtended(refresh.relation, mode as _, 0, check, null());
        let schema = pg_sys::get_namespace_name(pg_sys::get_rel_namespace(view));
        (*refresh.relation).schemaname = schema;
        view
    }
}

pub fn apply_truncate(name: &Name) {
    discard_storage(&catalog::open_named(name, pg_sys::AccessExclusiveLock));
}

fn discard_storage(table: &PgRelation) {
    compat::set_new_file(table);
    // SAFETY: the table is open and locked exclusively; these are the steps of `TRUNCATE`.
    unsafe {
        let toast = (*table.rd_rel).reltoastrelid;
        if toast != Oid::INVALID {
            compat::set_new_file(&catalog::open(toast, pg_sys::AccessExclusiveLock));
        }
        let flags = pg_sys::REINDEX_REL_PROCESS_TOAST;
        index::as_for_rows(table, || {
            let options = &mut pg_sys::ReindexParams::default();
            resend::without_calls(|| compat::reindex(table.oid(), flags, options));
        });
        pg_sys::pgstat_count_truncate(table.as_ptr());
    }
}

/// Rows are deleted one by one, so that readers are not disturbed and never find the view empty.
pub fn apply_refresh(name: &Name, populated: bool) {
    let view = catalog::open_named(name, pg_sys::ExclusiveLock);
    // SAFETY: the view is open and locked against other writers, and stored as a heap.
    unsafe {
        let scan = pg_sys::table_beginscan(view.as_ptr(), pg_sys::GetActiveSnapshot(), 0, null());
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        while let Some(row) = pg_sys::heap_getnext(scan, forward).as_mut() {
            pg_sys::simple_heap_delete(view.as_ptr(), &mut row.t_self);
        }
        pg_sys::table_endscan(scan);
        if (*view.rd_rel).relispopulated != populated {
            // An older snapshot would find it empty, where it should be unreadable or full.
            pg_sys::LockRelationOid(view.oid(), pg_sys::AccessExclusiveLock as _);
            compat::set_populated(&view, populated);
        }
    }
}
