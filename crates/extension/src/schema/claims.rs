//! What a schema change claims, and the fence that lets it win.

use std::time::{Duration, Instant};

use interlock_changes::schema::Name;
use interlock_changes::{Change, keys};
use interlock_link::{Answer, Ask};
use interlock_writeset::{Claim, FenceId, Key, Position, Verdict, WriteSet, codec};
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashSet;

use super::catalog::{self, Class};
use super::tree::Tree;
use super::watch::Effects;
use crate::backend::{Local, random};
use crate::{link, transaction};

/// What conflicts are blamed on when no table is.
const SCHEMA: &str = "the schema";

/// How long a schema change waits for local writers to drain before it queues behind them.
const CLEARING_TIME_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Held {
    fenced: FxHashSet<Key>,
    /// Saves repeating every claim at each statement of a long migration.
    claimed: FxHashSet<Key>,
    renamed_a_schema: bool,
}

static HELD: Local<Option<Held>> = Local::new(None);
static KEEPS_FENCE: Local<bool> = Local::new(false);

fn held<R>(use_it: impl FnOnce(&mut Held) -> R) -> R {
    HELD.with(|held| use_it(held.get_or_insert_default()))
}

/// An applier holds this lock exclusively while it commits a schema change.
pub fn lock_replay(mode: u32) {
    // SAFETY: an advisory tag needs no object behind it.
    unsafe { pg_sys::LockDatabaseObject(pg_sys::ExtensionRelationId, Oid::INVALID, 0, mode as _) };
}

/// A position whose schema this backend's caches have caught up with. A commit is visible a
/// moment before it invalidates them, and locks are released only after that.
pub fn settled_position() -> Position {
    let position = transaction::visible_position();
    lock_replay(pg_sys::ShareLock);
    // SAFETY: the lock was just taken.
    unsafe {
        let mode = pg_sys::ShareLock as _;
        pg_sys::UnlockDatabaseObject(pg_sys::ExtensionRelationId, Oid::INVALID, 0, mode);
    }
    position
}

/// Turns away other writers of these tables until this transaction ends, and waits for those
/// already certified. Without that, an applier would need the lock and take it from us.
pub fn fence(tables: impl IntoIterator<Item = Oid>) {
    // SAFETY: a plain global.
    if unsafe { pg_sys::XactReadOnly } {
        return;
    }
    let tables = catalog::replicated(tables).into_iter().filter(may_fence);
    let mut keys: Vec<Key> = tables.map(|table| table.name().key()).collect();
    held(|held| keys.retain(|&key| !held.claimed.contains(&key) && held.fenced.insert(key)));
    if keys.is_empty() {
        return;
    }
    let fence = transaction::fence().unwrap_or_else(|| FenceId(random()));
    transaction::set_fence(fence);
    link::ask(&Ask::Fence { fence, keys });
    // SAFETY: we are in a transaction.
    unsafe { pg_sys::AcceptInvalidationMessages() };
}

/// Keeps this member's writers out of some fenced tables until it is dropped.
pub struct Foothold(Vec<Oid>, pg_sys::LOCKMODE);

impl Drop for Foothold {
    fn drop(&mut self) {
        // After an error, the abort releases them.
        if !std::thread::panicking() {
            // SAFETY: we hold these locks.
            self.0.iter().for_each(|&it| unsafe { pg_sys::UnlockRelationOid(it, self.1) });
        }
    }
}

/// Fences these tables, and waits for a moment when no writer here holds any of them. A statement
/// that queued for one while holding another could deadlock with writers that are doomed anyway.
pub fn clear_the_way(tables: Vec<Oid>, tree: Tree) -> Foothold {
    fence(tables.iter().copied());
    let tables = catalog::replicated(tables).into_iter().filter(may_fence).map(|it| it.0.oid);
    let (tables, start): (Vec<Oid>, _) = (tables.collect(), Instant::now());
    let lock = foothold_lock(tree);
    while tables.len() > 1 && start.elapsed() < CLEARING_TIME_MAX {
        // SAFETY: any OID may be locked.
        let is_free = |&it: &Oid| unsafe { pg_sys::ConditionalLockRelationOid(it, lock) };
        let foothold = Foothold(tables.iter().copied().take_while(is_free).collect(), lock);
        if foothold.0.len() == tables.len() {
            return foothold;
        }
        drop(foothold);
        // SAFETY: it only sleeps.
        unsafe { pg_sys::pg_usleep(1000) };
        pgrx::check_for_interrupts!();
    }
    Foothold(Vec::new(), lock)
}

/// Keeps out writers and other schema changes, and is no weaker than what the statement will take.
/// Going from a weaker lock to a stronger one would deadlock with a reader that goes on to write.
fn foothold_lock(tree: Tree) -> pg_sys::LOCKMODE {
    use pg_sys::NodeTag::{T_AlterDomainStmt, T_CreateTrigStmt, T_IndexStmt};
    let weakest = pg_sys::ShareRowExclusiveLock as pg_sys::LOCKMODE;
    if let Some(alter) = tree.get::<pg_sys::AlterTableStmt>() {
        // SAFETY: these are the statement's own commands.
        return unsafe { pg_sys::AlterTableGetLockLevel(alter.cmds) }.max(weakest);
    }
    let spares_readers = matches!(tree.tag(), T_AlterDomainStmt | T_CreateTrigStmt | T_IndexStmt)
        || tree.get::<pg_sys::CreateStmt>().is_some_and(|create| create.partbound.is_null());
    if spares_readers { weakest } else { pg_sys::AccessExclusiveLock as _ }
}

/// Only someone who could lock a table may stop its writers. A materialized view has none.
fn may_fence(table: &Class) -> bool {
    let rights = pg_sys::ACL_UPDATE
        | pg_sys::ACL_DELETE
        | pg_sys::ACL_TRUNCATE
        | pg_sys::ACL_REFERENCES
        | pg_sys::ACL_TRIGGER;
    // SAFETY: a table that was dropped meanwhile only raises an error.
    unsafe {
        let (user, any) = (pg_sys::GetUserId(), pg_sys::AclMaskHow::ACLMASK_ANY);
        !table.is(pg_sys::RELKIND_MATVIEW)
            && (pg_sys::has_privs_of_role(user, table.0.relowner)
                || pg_sys::pg_class_aclmask(table.0.oid, user, rights, any) != 0)
    }
}

/// Claims every table that the transaction has locked against writers. The statement checked
/// them as they stand now, and nothing can have been applied to them since it took the lock.
pub fn claim_locked(created: &[Oid]) {
    let locked = catalog::locked_against_writers();
    fence(locked.iter().copied().filter(|table| !created.contains(table)));
    for table in catalog::replicated(locked) {
        let name = table.name();
        if held(|held| held.claimed.insert(name.key())) {
            transaction::claim_late(Claim::exclusive(name.key()), &name.relation);
        }
    }
}

/// Claims the names that no longer lead to the relations they did.
pub fn claim_former_names(effects: &Effects) {
    for (relation, name) in &effects.former {
        if Class::of(*relation).is_none_or(|now| now.name() != *name) {
            transaction::claim_late(Claim::exclusive(name.key()), &name.relation);
        }
    }
}

/// For a statement that ran against the schema as of `seen`, and changed it.
pub fn claim_schema(seen: Position) {
    transaction::claim_from(seen, Claim::exclusive(keys::DDL), SCHEMA);
}

/// For a statement after which a name in a write set may lead elsewhere, or nowhere.
pub fn claim_names() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::CATALOG), SCHEMA);
}

/// For a statement that dropped something, which may have been a field of a composite type.
pub fn claim_fields() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::FIELDS), SCHEMA);
}

pub fn claim_schema_from_snapshot() {
    transaction::claim(Claim::exclusive(keys::DDL), SCHEMA);
}

/// For a statement that ran against the schema as of `seen`, and only added named indexes or constraints.
/// Two of those can get in each other's way only through a table that both lock or a name that
/// both take. So they can run side by side, as `pg_restore --jobs` has them.
pub fn claim_additions(seen: Position, effects: &Effects) {
    transaction::claim_from(seen, Claim::shared(keys::DDL), SCHEMA);
    for index in effects.created.iter().copied().filter_map(Class::of) {
        transaction::claim_from(seen, Claim::exclusive(index.name().key()), SCHEMA);
    }
}

/// Aborts every write set in flight.
pub fn move_epoch() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::SCHEMA_EPOCH), SCHEMA);
}

pub fn note_renamed_schema() {
    held(|held| held.renamed_a_schema = true);
}

/// Whether a write set sent apart from this transaction could not reach the relation: it would
/// run into our own fence, or use a name that only we can see.
pub fn is_out_of_reach(name: &Name) -> bool {
    HELD.with(|held| {
        held.as_ref().is_some_and(|it| it.renamed_a_schema || it.fenced.contains(&name.key()))
    })
}

/// Certifies one change apart from the running transaction, and waits until it is applied here.
pub fn commit_apart(change: &Change, set: WriteSet) -> Verdict {
    let mut changes = Vec::new();
    change.write(&mut changes);
    let encoded = codec::encode(&WriteSet { changes: &changes, ..set });
    let ask = if matches!(change, Change::Schema(_)) { link::ask_for_commit } else { link::ask };
    match ask(&Ask::Commit(&encoded)) {
        Answer::Verdict(verdict) => verdict,
        other => panic!("the member answered a commit with {other:?}"),
    }
}

pub fn on_savepoint_rollback() {
    HELD.with(|held| held.as_mut().map(|held| held.claimed.clear()));
}

/// The verdict will lift the fence. Closing the socket could overtake the write set.
pub fn on_hand_off() {
    HELD.set(None);
}

/// Keeps the fence up through a statement that commits on its way.
pub fn across_commits(run: impl FnOnce()) {
    KEEPS_FENCE.during(true, run);
}

pub fn on_transaction_end() {
    if !KEEPS_FENCE.get() && HELD.with(Option::take).is_some_and(|held| !held.fenced.is_empty()) {
        link::hang_up();
    }
}
