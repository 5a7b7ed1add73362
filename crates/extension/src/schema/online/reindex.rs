//! `REINDEX` changes no data, so it runs on one member only, unless its transaction [writes](super::rebuilt).
//!
//! Two things must not come of that. An index that the log has not validated must not become valid
//! here. And the spare copies that `CONCURRENTLY` makes, such as `t_pkey_ccnew`, must never look
//! like indexes that other members have too.

use interlock_changes::schema::Schema;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::{rebuild, rebuilt, steps, unique};
use crate::data::table::stage::Stage;
use crate::data::values::is_founding;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class, resolve};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::tree::{Tree, c_text, each, option_is_on, word};
use crate::pg::utility::Utility;
use crate::schema::claims::{fences, table_locks};
use crate::schema::online::{index, maintenance};
use crate::schema::record::alter_table;
use crate::schema::record::targets::Targets;
use crate::write_set;

/// PostgreSQL is running a `REINDEX`.
static IS_RUNNING: Local<bool> = Local::new(false);

pub fn run(utility: &Utility) {
    let tree = Tree(utility.node());
    let request = tree.get::<pg_sys::ReindexStmt>().expect("chosen by its tag");
    let is_concurrent = option_is_on(request.params, "concurrently");
    if let Some(index) = abandoned_target(utility) {
        return unique::complete(index);
    }
    let is_temporary = Targets::of(tree).places().temporary;
    if let Some(indexes) = is_concurrent.then(|| rebuild::indexes_for(request)).flatten() {
        let command = c"REINDEX CONCURRENTLY".as_ptr();
        // SAFETY: it only raises an error or returns.
        unsafe { pg_sys::PreventInTransactionBlock(utility.is_top_level(), command) };
        write_set::excused(|| indexes.into_iter().for_each(rebuild::rebuild));
    } else {
        let utility = &utility.with_own_tree();
        if is_concurrent {
            never_concurrently(utility);
        }
        let tables = Targets::of(tree).families();
        let _foothold = fences::clear_the_way_to(&tables, pg_sys::ShareLock);
        let run = || match tables_one_by_one(request) {
            Some(tables) => write_set::excused(|| run_one_by_one(utility, tables)),
            None => {
                fences::across_commits(|| write_set::excused(|| rebuilt::note(|| utility.run())))
            }
        };
        IS_RUNNING.during(true, || compat::without_event_triggers(run));
        refuse_if_ahead_of_log();
        let locked = catalog::lockable(catalog::locked_against_writers());
        table_locks::note_locked_for_maintenance(&locked);
        if !utility.is_alone() {
            fences::confirm_locks(&[]);
        }
    }
    // The advice is awaited, and its applier may need a founding table that is still locked.
    let target = resolve(Tree::of(request.relation)).map(catalog::table_of);
    if !is_temporary && !target.is_some_and(is_founding) {
        maintenance::advise(Schema::Reindexed);
    }
}

/// The tables of a `REINDEX SCHEMA` or `DATABASE`, but for the catalogs, if the user may run it.
/// `None` leaves the statement to PostgreSQL.
fn tables_one_by_one(request: &pg_sys::ReindexStmt) -> Option<Vec<Oid>> {
    use pg_sys::ReindexObjectType::{REINDEX_OBJECT_DATABASE, REINDEX_OBJECT_SCHEMA};
    // There is no other tablespace, and any other option is an error.
    let is_known = |it: Tree| {
        it.get::<pg_sys::DefElem>().is_some_and(|option| match word(option.defname) {
            "tablespace" => Tree(option.arg).string() == Some("pg_default"),
            name => ["verbose", "concurrently"].contains(&name),
        })
    };
    if !each(request.params).all(is_known) {
        return None;
    }
    // SAFETY: catalog look-ups. The name is the statement's own.
    let schemas = unsafe {
        let database = pg_sys::MyDatabaseId;
        match request.kind {
            REINDEX_OBJECT_SCHEMA => {
                let schema = pg_sys::get_namespace_oid(request.name, true);
                let is_ours =
                    !is_founding(schema) || schema.to_u32() == pg_sys::PG_PUBLIC_NAMESPACE;
                let is_ours = schema != Oid::INVALID && is_ours;
                (is_ours && (compat::owns_schema(schema) || compat::maintains_all()))
                    .then(|| vec![schema])?
            }
            REINDEX_OBJECT_DATABASE => {
                let is_this = request.name.is_null()
                    || word(pg_sys::get_database_name(database)) == word(request.name);
                (is_this && (compat::owns_database() || compat::maintains_all())).then(Vec::new)?
            }
            _ => return None,
        }
    };
    let sql = c"
        SELECT oid FROM pg_class
        WHERE relkind IN ('r', 'm') AND (relhasindex OR reltoastrelid <> 0)
          AND (cardinality($1) = 0 OR relnamespace = ANY ($1))
          AND (relpersistence <> 't' OR relnamespace = pg_my_temp_schema()) ORDER BY 1";
    let mut tables = catalog::query_oids(sql, &schemas);
    // SAFETY: it only compares the number.
    tables.retain(|&table| !unsafe { pg_sys::IsCatalogRelationOid(table) });
    Some(tables)
}

/// Rebuilds each table's indexes in a transaction of its own, as PostgreSQL does, but behind a fence.
/// Without one, any write through another member would take the table's lock away.
fn run_one_by_one(utility: &Utility, tables: Vec<Oid>) {
    use pg_sys::ReindexObjectType::{REINDEX_OBJECT_DATABASE, REINDEX_OBJECT_SYSTEM};
    let tree = Tree(utility.node());
    let request = tree.get::<pg_sys::ReindexStmt>().expect("chosen by its tag");
    let is_verbose = option_is_on(request.params, "verbose");
    let options = pg_sys::REINDEXOPT_REPORT_PROGRESS | pg_sys::REINDEXOPT_MISSING_OK;
    let options = if is_verbose { options | pg_sys::REINDEXOPT_VERBOSE } else { options };
    let mut params = pg_sys::ReindexParams { options, tablespaceOid: Oid::INVALID };
    let flags = pg_sys::REINDEX_REL_PROCESS_TOAST | pg_sys::REINDEX_REL_CHECK_CONSTRAINTS;
    let is_database = request.kind == REINDEX_OBJECT_DATABASE;
    let command = if is_database { c"REINDEX DATABASE" } else { c"REINDEX SCHEMA" };
    // SAFETY: it only raises an error or returns.
    unsafe { pg_sys::PreventInTransactionBlock(utility.is_top_level(), command.as_ptr()) };
    if is_database && compat::REINDEX_DATABASE_HAS_CATALOGS {
        tree.edit(|request: &mut pg_sys::ReindexStmt| request.kind = REINDEX_OBJECT_SYSTEM);
        utility.run();
    }
    for table in tables {
        index::start_afresh();
        // SAFETY: the next commit pops the snapshot. A table that is gone is passed over.
        unsafe {
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            let _foothold = fences::clear_the_way_to(&[table], pg_sys::ShareLock);
            if compat::reindex(table, flags, &mut params) && is_verbose {
                let name = Class::of(table).expect("it is locked").name();
                pgrx::info!("table \"{name}\" was reindexed");
            }
        }
    }
    index::start_afresh();
}

/// PostgreSQL rebuilds a temporary index in place anyway. It looks the name up again, though, and
/// must not then make copies of its own for a permanent table. It refuses to for a catalog.
fn never_concurrently(utility: &Utility) {
    Tree(utility.node()).edit(|request: &mut pg_sys::ReindexStmt| {
        // SAFETY: the first only compares the number, and the second raises an error or returns.
        // The option is in the statement's memory context, and the last of its name wins.
        unsafe {
            let target = resolve(Tree::of(request.relation));
            if request.relation.is_null()
                || target.is_some_and(|it| pg_sys::IsCatalogRelationOid(catalog::table_of(it)))
            {
                return;
            }
            let command = c"REINDEX CONCURRENTLY".as_ptr();
            pg_sys::PreventInTransactionBlock(utility.is_top_level(), command);
            let off = pg_sys::makeString(c_text("false"));
            let option = pg_sys::makeDefElem(c_text("concurrently"), off.cast(), -1);
            request.params = pg_sys::lappend(request.params, option.cast());
        }
    });
}

/// The index that a `REINDEX INDEX` names, if its build or its drop was abandoned, and this
/// statement can go on with it.
fn abandoned_target(utility: &Utility) -> Option<Oid> {
    let request = Tree(utility.node()).get::<pg_sys::ReindexStmt>()?;
    let index = resolve(Tree::of(request.relation))?;
    // SAFETY: these only read the transaction's state and the catalogs.
    let is_possible = unsafe {
        request.kind == pg_sys::ReindexObjectType::REINDEX_OBJECT_INDEX
            && Stage::of(index).awaits_log()
            && compat::check_maintenance(index) == pg_sys::AclResult::ACLCHECK_OK
            && !pg_sys::XactReadOnly
    };
    is_possible.then(|| {
        let command = c"REINDEX of an unfinished index".as_ptr();
        // SAFETY: it only raises an error or returns.
        unsafe { pg_sys::PreventInTransactionBlock(utility.is_top_level(), command) };
        index
    })
}

/// Called before each commit of a client's, since `REINDEX` commits on its way.
pub fn before_commit() {
    // SAFETY: a transaction is running.
    let own_id = || unsafe { pg_sys::GetTopTransactionIdIfAny() };
    if IS_RUNNING.get() && own_id() != pg_sys::InvalidTransactionId {
        refuse_if_ahead_of_log();
    }
}

fn is_changed_by_us(index: Oid) -> bool {
    // SAFETY: the row is pinned while it is read.
    let is_ours = |row: pg_sys::HeapTuple| unsafe {
        pg_sys::TransactionIdIsCurrentTransactionId((*(*row).t_data).t_choice.t_heap.t_xmin)
    };
    catalog::with_row(SysCacheIdentifier::INDEXRELID, index, is_ours).unwrap_or(false)
}

fn refuse_if_ahead_of_log() {
    // SAFETY: a transaction is running.
    unsafe { pg_sys::CommandCounterIncrement() };
    let changed = Stage::find(Stage::awaits_log).into_iter().find(|&it| is_changed_by_us(it));
    if let Some(index) = changed.and_then(Class::of) {
        refuse(
            format!("cannot reindex unfinished index \"{}\" this way", index.name().relation),
            "Name it in REINDEX INDEX, or drop it.",
        );
    }
}

/// The spares on this member.
pub fn spares() -> Vec<Oid> {
    Stage::find(|stage| stage == Stage::Spare)
}

/// Drops a spare that a failed `REINDEX` has left, without making anybody wait. It does nothing
/// while the table is locked, as by a `REINDEX` that is still running. It commits on its way.
pub fn drop_if_abandoned(spare: Oid) {
    let table = catalog::table_of(spare);
    let is_abandoned = || {
        index::start_afresh();
        let lock = pg_sys::ShareUpdateExclusiveLock as _;
        // SAFETY: any OID may be locked.
        let is_locked = unsafe { pg_sys::ConditionalLockRelationOid(table, lock) };
        is_locked && Stage::of(spare) == Stage::Spare
    };
    if !is_abandoned() {
        return;
    }
    index::set_valid(spare, false);
    index::edit(spare, |it| (it.indisready, it.indislive) = (false, false));
    if is_abandoned() {
        steps::await_lockers(table, pg_sys::AccessExclusiveLock);
        steps::delete(spare);
    }
}

/// Drops the spares that a statement would turn into lasting indexes, by copying or rebuilding them.
pub fn before_replay(tree: Tree) {
    let mut tables = copied_tables(tree);
    if alter_table::rebuilds_column(tree) {
        tables.extend(Targets::of(tree).families());
    }
    drop_spares_of(&tables);
}

/// Drops every spare, since one may be in the way of a replay that must succeed.
pub fn drop_all_spares() {
    drop_spares_of(&spares().into_iter().map(catalog::table_of).collect::<Vec<_>>());
}

/// In a replay this cancels any `REINDEX` of these tables.
pub fn drop_spares_of(tables: &[Oid]) {
    if tables.is_empty() {
        return;
    }
    for &table in tables {
        // SAFETY: any OID may be locked. No spare can appear once we have this lock.
        unsafe { pg_sys::LockRelationOid(table, pg_sys::ShareUpdateExclusiveLock as _) };
    }
    spares()
        .into_iter()
        .filter(|&it| tables.contains(&catalog::table_of(it)))
        .for_each(steps::delete);
}

/// The tables whose indexes a statement copies with `LIKE`.
fn copied_tables(tree: Tree) -> Vec<Oid> {
    if let Some(schema) = tree.get::<pg_sys::CreateSchemaStmt>() {
        return each(schema.schemaElts).flat_map(copied_tables).collect();
    }
    let elements = tree.get::<pg_sys::CreateStmt>().into_iter().flat_map(|it| each(it.tableElts));
    let likes = elements.filter_map(Tree::get::<pg_sys::TableLikeClause>);
    let indexes = pg_sys::TableLikeOption::CREATE_TABLE_LIKE_INDEXES;
    let copies = likes.filter(|it| it.options & indexes != 0);
    copies.filter_map(|it| resolve(Tree::of(it.relation))).collect()
}
