//! `VACUUM` and `ANALYZE` change no data, so they run and commit on one member. But every member
//! plans queries, so the others are advised to vacuum and analyze too.

use interlock_changes::Change;
use interlock_changes::schema::{Name, Schema};
use interlock_writeset::{MemberId, WriteSet};
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, PgTryBuilder};

use super::worker::VacuumRequest;
use crate::capture::transaction;
use crate::pg::catalog::{self, Class, resolve};
use crate::pg::compat;
use crate::pg::databases;
use crate::pg::settings::MEMBER_ID;
use crate::pg::tree::{c_text, option_is_on};
use crate::pg::utility::Utility;
use crate::schema::claims::{self, fences};
use crate::schema::record;
use crate::schema::replay::at_commit;

fn this_member() -> MemberId {
    MemberId(MEMBER_ID.get() as u64)
}

/// Runs a client's `VACUUM` or `ANALYZE` here, and advises the other members to do the same.
pub fn vacuum(utility: &Utility) {
    let request = utility.tree().get::<pg_sys::VacuumStmt>().expect("chosen by its tag");
    let vacuum = request.is_vacuumcmd;
    let analyze = !vacuum || option_is_on(request.options(), "analyze");
    let relations = if request.rels.is_null() {
        let all = c"SELECT oid FROM pg_class WHERE oid >= 16384 AND NOT relispartition";
        catalog::query_oids(all, &[])
    } else {
        let named = request.rels().all::<pg_sys::VacuumRelation>();
        named.filter_map(|it| resolve(it.relation())).collect()
    };
    let tables = names_of_own(&relations);
    // In a transaction block it is about to fail.
    // SAFETY: it only reads the transaction's state.
    let is_full = option_is_on(request.options(), "full")
        && unsafe { !pg_sys::IsInTransactionBlock(utility.is_top_level()) };
    let rewritten = relations.into_iter().filter(|_| is_full);
    let mode = pg_sys::AccessExclusiveLock;
    let locked = fences::raise_before_lock_in(rewritten.flat_map(catalog::family), mode);
    let utility = &without_truncation(utility);
    // SAFETY: we hold these locks. They must outlast the commits on its way, and an abort ends them.
    unsafe {
        let id = |&table: &Oid| pg_sys::LockRelId { relId: table, dbId: pg_sys::MyDatabaseId };
        locked.iter().for_each(|it| pg_sys::LockRelationIdForSession(&mut id(it), mode as _));
        fences::across_commits(|| transaction::around_ddl(|| utility.run()));
        fences::lower_unless_locked(&[]);
        locked.iter().for_each(|it| pg_sys::UnlockRelationIdForSession(&mut id(it), mode as _));
    }
    if tables.is_empty() {
        return;
    }

    // Within a transaction, a later hand-off would roll back this member's statistics.
    // SAFETY: it only reads the transaction's state.
    let is_alone = utility.is_top_level() && unsafe { !pg_sys::IsTransactionBlock() };
    let done_by = is_alone.then(this_member);
    advise(Schema::Maintain { tables, vacuum, analyze, done_by });
}

/// Sends advice to the other members, with the transaction if that has changes.
pub fn advise(advice: Schema) {
    // They would take it for advice about the group's database.
    if databases::is_maintenance() {
        return;
    }
    if transaction::has_changes() {
        return record::push(advice);
    }
    let snapshot = transaction::visible_position();
    let set = WriteSet { snapshot, alone: true, ..WriteSet::default() };
    PgTryBuilder::new(|| {
        claims::commit_separately(&Change::Schema(advice), set);
    })
    .catch_when(PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION, |_| {})
    .execute();
}

/// A copy of the statement in which `TRUNCATE false` is the default. Shrinking a file takes a lock
/// that an applier would soon take away, failing the whole `VACUUM`. An option that the client gave
/// comes later in the list, and wins.
fn without_truncation(utility: &Utility) -> Utility {
    let copy = utility.with_own_tree();
    // SAFETY: the tree is our own copy, and both strings are in its memory context.
    unsafe {
        copy.tree().edit::<pg_sys::VacuumStmt>(|request| {
            if request.is_vacuumcmd {
                let off = pg_sys::makeString(c_text("false"));
                let option = pg_sys::makeDefElem(c_text("truncate"), off.cast(), -1);
                request.options = pg_sys::lcons(option.cast(), request.options);
            }
        });
    }
    copy
}

/// The names of those permanent tables among `relations` that the user may vacuum. PostgreSQL skips
/// the others with a warning.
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

/// Passes that advice to this member's maintenance worker, unless this member has done the work
/// already.
pub fn apply(tables: &[Name], vacuum: bool, analyze: bool, done_by: Option<MemberId>) {
    if done_by != Some(this_member()) {
        let tables = tables.iter().filter_map(catalog::find);
        tables
            .for_each(|table| at_commit::request_vacuum(VacuumRequest { table, vacuum, analyze }));
    }
}
