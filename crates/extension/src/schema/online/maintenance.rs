//! `VACUUM` and `ANALYZE` change no data, so they run and commit on one member. But every member
//! plans queries, so the others are advised to vacuum and analyze too.

use interlock_changes::Change;
use interlock_changes::schema::{Name, Schema};
use interlock_writeset::{MemberId, WriteSet};
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, PgTryBuilder};

use super::index;
use super::worker::Chore;
use crate::capture::transaction;
use crate::data::table::stage::{self, Stage};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class, resolve};
use crate::pg::compat;
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::MEMBER_ID;
use crate::pg::tree::{self, Tree, all, c_text, option_is_on};
use crate::pg::utility::Utility;
use crate::schema::claims::{self, fences, weak_locks};
use crate::schema::record;
use crate::schema::replay::at_commit;
use crate::write_set;

/// The tables of each `ANALYZE` that has passed for a transaction of its own, as one in a pipeline does.
static ANALYZED: PerTransaction<Vec<Name>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// The indexes that only the log may make valid, of the table that `VACUUM FULL` is rewriting.
static UNFINISHED: PerClient<Vec<Oid>> = PerClient::new(Vec::new());
static IS_REWRITING: Local<bool> = Local::new(false);

fn this_member() -> MemberId {
    MemberId(MEMBER_ID.get() as u64)
}

pub fn vacuum(utility: &Utility) {
    let request = *Tree(utility.node()).get::<pg_sys::VacuumStmt>().expect("chosen by its tag");
    let vacuum = request.is_vacuumcmd;
    let analyze = !vacuum || option_is_on(request.options, "analyze");
    let relations = if request.rels.is_null() {
        let all = c"SELECT oid FROM pg_class WHERE oid >= 16384 AND NOT relispartition";
        catalog::query_oids(all, &[])
    } else {
        let named = all::<pg_sys::VacuumRelation>(request.rels);
        named.filter_map(|it| resolve(Tree::of(it.relation))).collect()
    };
    let tables = names_of_own(&relations);
    let utility = &utility.with_own_tree();
    Tree(utility.node()).edit(keep_file_size);
    match option_is_on(request.options, "full") {
        true => rewrite_one_by_one(utility),
        false => fences::across_commits(|| write_set::excused(|| utility.run())),
    }
    if tables.is_empty() {
        return;
    }

    // Within a transaction, a later hand-off would roll back this member's statistics.
    let is_alone = utility.is_alone();
    if !is_alone {
        fences::confirm_locks(&[]);
        let mode = pg_sys::ShareUpdateExclusiveLock;
        weak_locks::note(&catalog::lockable(catalog::locked_at_least(mode)), mode);
    }
    let done_by = is_alone.then(this_member);
    if is_alone && !vacuum {
        ANALYZED.with(|all| all.extend(tables.iter().cloned()));
    }
    advise(Schema::Maintain { tables, vacuum, analyze, done_by });
}

/// Called before each commit of a client's. A rewrite on this member alone must not make such an index valid.
pub fn before_commit() {
    if !IS_REWRITING.get() {
        return;
    }
    let is_valid = |&it: &Oid| stage::flags(it).is_some_and(|it| it.indisvalid);
    UNFINISHED
        .with(|all| all.clone())
        .into_iter()
        .filter(is_valid)
        .for_each(|it| index::set_valid(it, false));
}

/// The transaction is about to be handed off, which rolls its statistics back.
pub fn before_hand_off() {
    let tables = ANALYZED.with(std::mem::take);
    if !tables.is_empty() {
        record::push(Schema::Maintain { tables, vacuum: false, analyze: true, done_by: None });
    }
}

/// Runs `VACUUM FULL` for one table at a time, while every member holds that table.
fn rewrite_one_by_one(utility: &Utility) {
    // SAFETY: it only raises an error or returns.
    unsafe { pg_sys::PreventInTransactionBlock(utility.is_top_level(), c"VACUUM".as_ptr()) };
    let tree = Tree(utility.node());
    for (table, columns) in tables_to_rewrite(tree.get().expect("chosen by its tag")) {
        let foothold = fences::clear_the_way_to(&[table], pg_sys::AccessExclusiveLock);
        // SAFETY: the statement must be in memory that outlasts its commits, as its portal's does.
        unsafe { pg_sys::MemoryContextSwitchTo(pg_sys::PortalContext) };
        let only =
            tree::make::<pg_sys::VacuumRelation>(|it| (it.oid, it.va_cols) = (table, columns));
        tree.edit(|it: &mut pg_sys::VacuumStmt| it.rels = tree::append(catalog::null(), only));
        let run = || fences::across_commits(|| write_set::excused(|| utility.run()));
        let mut unfinished = index::unfinished(&[table]);
        unfinished.retain(|&it| Stage::of(it).awaits_log());
        UNFINISHED.set(unfinished);
        IS_REWRITING.during(true, run);
        drop(foothold);
        index::start_afresh();
    }
}

/// The tables that a `VACUUM` goes through, each with the columns to analyze.
fn tables_to_rewrite(request: &pg_sys::VacuumStmt) -> Vec<(Oid, *mut pg_sys::List)> {
    if request.rels.is_null() {
        let sql = c"SELECT oid FROM pg_class WHERE relkind IN ('r', 'm', 'p')";
        return catalog::query_oids(sql, &[]).into_iter().map(|it| (it, catalog::null())).collect();
    }
    let with_partitions = |named: &pg_sys::VacuumRelation| {
        // SAFETY: it is the statement's own name. Nothing is locked, and a missing table is an error.
        let table = unsafe {
            pg_sys::RangeVarGetRelidExtended(named.relation, 0, 0, None, catalog::null())
        };
        let is_partitioned =
            Class::of(table).is_some_and(|it| it.is(pg_sys::RELKIND_PARTITIONED_TABLE));
        // SAFETY: as above.
        let has_children =
            unsafe { (*named.relation).inh } && (is_partitioned || compat::VACUUM_REACHES_HEIRS);
        let (tables, columns) =
            (if has_children { catalog::family(table) } else { vec![table] }, named.va_cols);
        tables.into_iter().map(move |it| (it, columns))
    };
    all(request.rels).flat_map(with_partitions).collect()
}

/// Sends advice to the other members, with the transaction if that has changes.
pub fn advise(advice: Schema) {
    // They would take it for advice about the group's database.
    if crate::pg::databases::is_maintenance() {
        return;
    }
    if transaction::has_changes() {
        return record::push(advice);
    }
    let snapshot = transaction::visible_position();
    let set = WriteSet { snapshot, alone: true, ..WriteSet::default() };
    PgTryBuilder::new(|| {
        claims::commit_apart(&Change::Schema(advice), set);
    })
    .catch_when(PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION, |_| {})
    .execute();
}

/// Shrinking a file takes a lock that an applier would soon take away, failing the whole `VACUUM`.
/// An option that the client gave comes later in the list, and wins.
fn keep_file_size(request: &mut pg_sys::VacuumStmt) {
    if request.is_vacuumcmd {
        // SAFETY: both strings are in the statement's memory context.
        request.options = unsafe {
            let off = pg_sys::makeString(c_text("false"));
            pg_sys::lcons(
                pg_sys::makeDefElem(c_text("truncate"), off.cast(), -1).cast(),
                request.options,
            )
        };
    }
}

/// PostgreSQL skips, with a warning, the tables that the user may not vacuum.
fn names_of_own(relations: &[Oid]) -> Vec<Name> {
    let kinds =
        [pg_sys::RELKIND_RELATION, pg_sys::RELKIND_PARTITIONED_TABLE, pg_sys::RELKIND_MATVIEW];
    // SAFETY: they only look up roles.
    let may_vacuum = |table: &Class| unsafe {
        compat::check_maintenance(table.0.oid) == pg_sys::AclResult::ACLCHECK_OK
            || pg_sys::has_privs_of_role(
                pg_sys::GetUserId(),
                Oid::from(pg_sys::ROLE_PG_DATABASE_OWNER),
            )
    };
    let tables = relations.iter().copied().filter_map(Class::of);
    tables
        .filter(|table| kinds.into_iter().any(|kind| table.is(kind)) && !table.is_temporary())
        .filter(may_vacuum)
        .map(|table| table.name())
        .collect()
}

pub fn apply(tables: &[Name], vacuum: bool, analyze: bool, done_by: Option<MemberId>) {
    if done_by != Some(this_member()) {
        let tables = tables.iter().filter_map(catalog::find);
        tables.for_each(|table| at_commit::note_chore(Chore::Advice { table, vacuum, analyze }));
    }
}
