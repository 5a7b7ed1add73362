//! Keeps roles that own nothing from making migrations fail.
//!
//! Of two concurrent schema changes the second to commit loses, and some need no right at all: a
//! `GRANT` that grants nothing, `ALTER DEFAULT PRIVILEGES`, `ALTER TABLE IF EXISTS`. A loop of those
//! would beat every migration. So such a role's statements claim one more key, and other roles'
//! schema changes put that key behind their fence. That costs two rounds through the log, and so is
//! done only for an hour after a member has replayed such a statement. Like any fence, it is only
//! for progress: the claims on the DDL key stay as they are.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_changes::keys;
use interlock_link::Ask;
use interlock_writeset::{Claim, Position, WriteSet, codec};
use pgrx::{PgAtomic, PgSharedMemoryInitialization, pg_sys};

use super::{catalog, fences};
use crate::backend::now;
use crate::{link, transaction};

const GUARDED_FOR: Duration = Duration::from_secs(3600);

/// Until when schema changes on this member raise the fence, in seconds on the monotonic clock.
// SAFETY: the name is ours alone.
static GUARDED_UNTIL: PgAtomic<AtomicU64> = unsafe { PgAtomic::new(c"interlock_precedence") };

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { GUARDED_UNTIL.on_shmem_request() };
}

pub fn attach_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { GUARDED_UNTIL.on_shmem_startup(AtomicU64::new(0)) };
}

/// Whether the user has no rights over roles, and owns nothing that is replicated.
pub fn user_owns_nothing() -> bool {
    // SAFETY: a transaction is running.
    if unsafe { pg_sys::has_createrole_privilege(pg_sys::GetUserId()) } {
        return false;
    }
    let sql = c"
        SELECT objid FROM pg_roles r JOIN pg_shdepend ON (refclassid, refobjid) = ('pg_authid'::regclass, r.oid)
       
        WHERE pg_has_role(r.oid, 'USAGE') AND deptype = 'o' AND classid <> 'pg_default_acl'::regclass
          AND CASE WHEN dbid = 0 THEN true
              ELSE coalesce((pg_identify_object(classid, objid, 0)).schema !~ '^pg_temp', true) END
        LIMIT 1";
    catalog::query(sql, &[]).is_empty()
}

/// Makes the running statement, which saw the schema as of `seen`, yield to other schema changes.
pub fn claim_as_yielding(seen: Position) {
    for key in [keys::YIELDING, keys::YIELDING_UNDER_WAY] {
        transaction::claim_from(seen, Claim::shared(key), "the schema");
    }
}

/// A statement that yields is being replayed here.
pub fn note_yielding() {
    GUARDED_UNTIL.get().store((now() + GUARDED_FOR).as_secs(), Relaxed);
}

/// Keeps statements that yield from committing before this transaction does, if there are any
/// about. Call it before a schema change looks at the catalogs.
pub fn take() {
    let is_needed = now().as_secs() < GUARDED_UNTIL.get().load(Relaxed);
    if !is_needed || fences::encloses(keys::YIELDING) || user_owns_nothing() {
        return;
    }
    if fences::around_key(keys::YIELDING) {
        // One may have got past before the fence. Its job turns this claim away, and the member
        // holds that verdict back until the job has ended.
        let late_claims = vec![(Position::FUTURE, Claim::exclusive(keys::YIELDING_UNDER_WAY))];
        link::ask(&Ask::Commit(&codec::encode(&WriteSet { late_claims, ..WriteSet::default() })));
    }
}
