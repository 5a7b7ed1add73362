//! A `REINDEX` in a transaction that is handed off. The rollback undoes its work, so the write set has
//! every member build those indexes again, after the transaction's other changes.

use interlock_changes::schema::{Name, Schema};
use interlock_link::Attempt;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::{index, reindex};
use crate::data::table::stage::{self, Stage};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::subtransaction::Subtransaction;
use crate::schema::claims;
use crate::schema::record::effects::watch;
use crate::schema::record::{self, contents};
use crate::schema::replay::resend;
use crate::write_set;

struct Rebuilt {
    index: Oid,
    savepoint: pg_sys::SubTransactionId,
    /// No applier can compute its entries.
    needs_rows: bool,
}

static REBUILT: Local<Vec<Rebuilt>> = Local::new(Vec::new());

/// Runs a `REINDEX`, and notes the indexes whose new files it leaves uncommitted.
pub fn note(run: impl FnOnce()) {
    let before = locked_indexes();
    let effects = watch(run);
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    for (index, _) in locked_indexes().into_iter().filter(|it| !before.contains(it)) {
        let needs_rows = effects.left_sandbox || effects.exposed_oid && index::is_unique(index);
        REBUILT.with(|all| all.push(Rebuilt { index, savepoint, needs_rows }));
    }
}

/// The permanent indexes that the transaction has to itself, each with its file.
fn locked_indexes() -> Vec<(Oid, u32)> {
    let locked = catalog::locked_at_least(pg_sys::AccessExclusiveLock).into_iter();
    let indexes = locked
        .filter_map(Class::of)
        .filter(|it| it.is(pg_sys::RELKIND_INDEX) && !it.is_temporary());
    // SAFETY: the index is open and locked.
    let file = |it| unsafe { compat::file_number(catalog::open(it, pg_sys::NoLock).as_ptr()) };
    indexes.map(|it| (it.0.oid, file(it.0.oid))).collect()
}

/// Adds the rebuilds to the write set, which is about to be handed off.
pub fn ship() {
    let mut rebuilt = REBUILT.with(std::mem::take);
    rebuilt.retain(|it| Class::of(it.index).is_some());
    if rebuilt.is_empty() {
        return;
    }
    rebuilt.sort_by_key(|it| (it.index.to_u32(), !it.needs_rows));
    rebuilt.dedup_by_key(|it| it.index);
    write_set::cut();
    let mut reloaded: Vec<Class> = Vec::new();
    for Rebuilt { index, needs_rows, .. } in rebuilt {
        let table = replicated_table_of(index);
        if needs_rows && reloaded.iter().all(|it| it.0.oid != table.0.oid) {
            reloaded.push(table);
        } else if !needs_rows {
            let is_toasts = catalog::table_of(index) != table.0.oid;
            let named = if is_toasts { table } else { Class::of(index).expect("it is locked") };
            record::push(Schema::Rebuild(named.name()));
        }
    }
    index::with_snapshot(|| {
        index::refuse_if_unfinished(&reloaded.iter().map(|it| it.0.oid).collect::<Vec<_>>());
        contents::push_reload(&reloaded, []);
    });
    claims::claim_locked(&[]);
    claims::before_commit();
}

/// The table that has this index, or whose TOAST table has it.
fn replicated_table_of(index: Oid) -> Class {
    let sql = c"SELECT oid FROM pg_class WHERE $1[1] IN (oid, reltoastrelid)";
    let tables = catalog::query_oids(sql, &[catalog::table_of(index)]);
    catalog::replicated(tables).pop().unwrap_or_else(|| {
        refuse(
            "cannot replicate a transaction that has reindexed a system table",
            "Run that REINDEX in a transaction of its own.",
        )
    })
}

/// Builds the index with this name again, or the TOAST index of the table with it.
pub fn apply(name: &Name, attempt: Attempt) {
    let named = catalog::find(name).expect("the schema is as at the origin");
    let table = catalog::open(catalog::table_of(named), pg_sys::ShareLock);
    if table.oid() == named {
        let toast = Class::of(named).expect("it is locked").0.reltoastrelid;
        // A `VACUUM FULL` on this member may have found that it needs none.
        if toast != Oid::INVALID {
            compat::reindex(toast, 0, &mut pg_sys::ReindexParams::default());
        }
        return;
    }
    // A copy from before would take the new file's place.
    reindex::drop_spares_of(&[table.oid()]);
    let index = catalog::open(named, pg_sys::AccessExclusiveLock);
    if attempt == Attempt::Trial {
        return build(&table, &index);
    }
    // Once the job has committed, a failure costs this member only the index.
    let outcome = Subtransaction::attempt(|subtransaction| {
        build(&table, &index);
        subtransaction.keep();
    });
    if outcome.is_err() {
        compat::set_new_file(&index);
        let build_empty = || index::build_empty(table.oid(), named);
        resend::without_calls(|| index::as_for_rows(&table, build_empty));
        index::finish_in_replay(named);
    }
}

/// The origin has checked the index's constraint.
fn build(table: &PgRelation, index: &PgRelation) {
    resend::forget_folded(vec![index.oid()]);
    // SAFETY: both are locked, and the applier has closed its scans.
    watch(|| index::as_for_rows(table, || unsafe { compat::build_in_new_file(table, index) }));
    resend::forget_folded(vec![index.oid()]);
    let is_invalid = stage::flags(index.oid()).is_some_and(|it| !it.indisvalid);
    if is_invalid && Stage::of(index.oid()) == Stage::Settled {
        index::set_valid(index.oid(), true);
    }
}

/// Forgets the rebuilds that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(savepoint: pg_sys::SubTransactionId) {
    REBUILT.with(|all| all.retain(|it| it.savepoint < savepoint));
}
