//! Keeps a client that rebuilds a catalog, by `VACUUM FULL`, `CLUSTER` or `REINDEX`, from waiting long.
//!
//! It waits for whoever has used the catalog, and keeps everybody else from it meanwhile. The one that
//! it waits for may be a trial, whose verdict an applier must bring. That needs the catalog, and so does
//! the member's look for those who are in an applier's way. PostgreSQL sees no deadlock in that.

use pgrx::pg_sys::{self, ReindexObjectType};

use crate::data::values::is_founding;
use crate::pg::catalog::{self, resolve};
use crate::pg::error::fail;
use crate::pg::tree::{Tree, all, option_is_on, word};
use crate::pg::{lock_queue, lock_timeout};

/// Well over the second after which PostgreSQL cancels an autovacuum that is in the way.
const PATIENCE_MS: i32 = 5000;

/// Runs a statement. If it may rebuild a catalog, it does so under a `lock_timeout`.
pub fn limit_waits(tree: Tree, run: impl FnOnce()) {
    if !rebuilds_a_catalog(tree) {
        return run();
    }
    refuse_beside_replay();
    let _rebuild = Rebuild::begin();
    // SAFETY: a plain global.
    let own = unsafe { pg_sys::LockTimeout };
    if (1..=PATIENCE_MS).contains(&own) {
        return run();
    }
    lock_timeout::during(PATIENCE_MS, run);
}

/// Has the appliers wait for this backend's locks on catalogs, until it is dropped.
struct Rebuild;

impl Rebuild {
    const MODE: pg_sys::LOCKMODE = pg_sys::AccessShareLock as _;

    fn begin() -> Self {
        // SAFETY: the tag is whole. The lock is the session's, since `VACUUM` commits on its way.
        unsafe { pg_sys::LockAcquire(&lock_queue::rebuild_tag(), Self::MODE, true, false) };
        Self
    }
}

impl Drop for Rebuild {
    fn drop(&mut self) {
        // SAFETY: it holds the lock. An error unwinds through here before the abort that would release it.
        unsafe { pg_sys::LockRelease(&lock_queue::rebuild_tag(), Self::MODE, true) };
    }
}

/// A replay keeps the index of `pg_type` locked, as a migration on PostgreSQL does not. To queue for it would
/// only hold up this member's new queries.
fn refuse_beside_replay() {
    let index = lock_queue::relation_tag(crate::schema::replay::type_oids::TYPES_BY_OID);
    let is_held = !lock_queue::holders(&index, pg_sys::AccessExclusiveLock as _).is_empty();
    if is_held && !catalog::query(c"SELECT true FROM interlock.jobs", &[]).is_empty() {
        fail(
            pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE,
            "could not rebuild a system catalog while a schema change is being committed",
        );
    }
}

fn rebuilds_a_catalog(tree: Tree) -> bool {
    let is_catalog = |name: *mut pg_sys::RangeVar| resolve(Tree::of(name)).is_some_and(is_founding);
    if let Some(vacuum) = tree.get::<pg_sys::VacuumStmt>() {
        let mut named = all::<pg_sys::VacuumRelation>(vacuum.rels);
        return option_is_on(vacuum.options, "full")
            && (vacuum.rels.is_null() || named.any(|it| is_catalog(it.relation)));
    }
    if let Some(reindex) = tree.get::<pg_sys::ReindexStmt>() {
        use ReindexObjectType::*;
        return match reindex.kind {
            // It passes over the catalogs, and is meant to wait for long transactions.
            _ if option_is_on(reindex.params, "concurrently") => false,
            REINDEX_OBJECT_DATABASE | REINDEX_OBJECT_SYSTEM => true,
            REINDEX_OBJECT_SCHEMA => word(reindex.name) == "pg_catalog",
            _ => is_catalog(reindex.relation),
        };
    }
    tree.get::<pg_sys::ClusterStmt>().is_some_and(|it| is_catalog(it.relation))
}
