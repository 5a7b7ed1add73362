//! Raises and lowers a transaction's fence, and takes its table locks on every member through
//! gates.
//!
//! A fence turns away other members' writers of some tables, so that a transaction with a strong
//! table lock can win against them. It stands in for that lock on the other members. So it needs
//! the rights that the lock needs, and falls when the lock does: with the transaction, with a
//! savepoint, or as soon as it turns out that the statement did not take it.

use std::time::{Duration, Instant};

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_link::{BackendRpc, GateSpec, LOCKS_PER_REQUEST_MAX, Lock, LockMode, WaitPolicy};
use interlock_writeset::{FenceId, Key, codec};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, AclMode, Oid, SubTransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::lock_transfer;
use crate::capture::{lock_client, transaction};
use crate::pg::backend::{Local, random};
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::tree::Tree;
use crate::pg::{compat, isolation, link};
use crate::schema::record::targets::{ExpectedLock, Targets};

/// How long a schema change waits for local writers to drain before it queues behind them.
const LOCK_AT_ONCE_TIME_MAX: Duration = Duration::from_millis(250);

/// A lock that is held for longer is taken to last until the end of its transaction.
const BRIEF_HOLD: Duration = Duration::from_millis(25);

/// Any of these lets a role run `LOCK TABLE` in a mode that stops writers.
const LOCK_RIGHTS: AclMode =
    (pg_sys::ACL_UPDATE | pg_sys::ACL_DELETE | pg_sys::ACL_TRUNCATE) as AclMode | compat::MAINTAIN;

/// What to do about a table that another transaction has locked.
#[derive(Clone, Copy, PartialEq)]
pub enum OnBusy {
    Wait,
    /// Raise `55P03`, as `NOWAIT` does.
    Fail,
}

/// A key behind this transaction's fence.
struct Fenced {
    table: Option<Oid>,
    /// The subtransaction that put it there.
    savepoint: SubTransactionId,
}

static FENCED: Local<Option<FxHashMap<Key, Fenced>>> = Local::new(None);
static OUTLASTS_COMMITS: Local<bool> = Local::new(false);

fn fenced<R>(use_it: impl FnOnce(&mut FxHashMap<Key, Fenced>) -> R) -> R {
    FENCED.with(|fenced| use_it(fenced.get_or_insert_default()))
}

/// Whether this transaction's fence stands around `key`.
pub fn covers(key: Key) -> bool {
    fenced(|fenced| fenced.contains_key(&key))
}

/// Fences tables that the statement is about to lock, if the user may lock them.
pub fn raise_before_lock(tables: impl IntoIterator<Item = Oid>) {
    raise_before_lock_in(tables, pg_sys::ShareLock);
}

/// As [`raise_before_lock`]. Where [gates are used](uses_gates) it also locks the tables in `mode`,
/// and returns them.
pub fn raise_before_lock_in(tables: impl IntoIterator<Item = Oid>, mode: u32) -> Vec<Oid> {
    let tables = lockable(tables, LOCK_RIGHTS);
    let gated = tables.iter().filter(|it| uses_gates() && !it.is(pg_sys::RELKIND_MATVIEW));
    let advance_locks =
        lock_everywhere(&Vec::from_iter(gated.map(|it| (it.0.oid, mode))), OnBusy::Wait);
    raise(&tables, OnBusy::Wait);
    advance_locks.locks.into_iter().map(|it| it.0).collect()
}

/// Fences tables that the transaction has locked against writers.
pub fn raise_after_lock(tables: impl IntoIterator<Item = Oid>) {
    raise(&catalog::lockable(tables), OnBusy::Wait);
}

/// Fences further keys of tables that the transaction has locked.
pub fn raise_around_keys(keys: Vec<(Key, Oid)>) {
    add_keys(keys.into_iter().map(|(key, table)| (key, Some(table))));
}

/// Queues for these tables in the group's lock table, fences them, and waits until the writes that
/// were certified before are applied. Otherwise an applier would need the lock and take it from us.
/// Returns whether it had to queue.
fn raise(tables: &[Class], on_busy: OnBusy) -> bool {
    // SAFETY: a plain global.
    if unsafe { pg_sys::XactReadOnly } {
        return false;
    }
    let has_waited = queue_for(tables, on_busy);
    // A materialized view has no writers.
    let tables = tables.iter().filter(|table| !table.is(pg_sys::RELKIND_MATVIEW));
    add_keys(tables.map(|table| (table.name().key(), Some(table.0.oid))));
    has_waited
}

/// Queues behind those on any member who have locked these tables against writers.
fn queue_for(tables: &[Class], on_busy: OnBusy) -> bool {
    let mut tables: Vec<_> = tables.iter().map(|table| (table.name().key(), table)).collect();
    tables.retain(|&(key, _)| !covers(key));
    // All members take them in one order, which like PostgreSQL's has parents first.
    tables.sort_unstable_by_key(|&(key, table)| (table.0.relispartition, key));
    let mut has_waited = false;
    for tables in tables.chunks(LOCKS_PER_REQUEST_MAX) {
        let lock = |&(key, _): &(Key, _)| Lock { key, mode: LockMode::StrongTable };
        let locks: Vec<Lock> = tables.iter().map(lock).collect();
        let policy = match on_busy {
            OnBusy::Wait => WaitPolicy::Block,
            OnBusy::Fail => lock_client::skip(u32::MAX),
        };
        // If the lock table is full, the claims will decide.
        let Ok(grant) = lock_client::acquire(&locks, policy) else { continue };
        if let Some(at) = (0..tables.len()).find(|&at| grant.granted.get(at) != Some(&(at as u32)))
        {
            let message =
                format!("could not obtain lock on relation \"{}\"", tables[at].1.name().relation);
            fail(PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE, message);
        }
        has_waited |= grant.has_waited;
    }
    has_waited
}

/// Puts keys behind the fence, each with the table that it stands for.
fn add_keys(wanted: impl IntoIterator<Item = (Key, Option<Oid>)>) {
    // SAFETY: a plain global.
    if unsafe { pg_sys::XactReadOnly } {
        return;
    }
    let (fence, keys) = note_fenced(wanted);
    if !keys.is_empty() {
        extend(fence, keys);
    }
}

/// Notes keys that are about to be fenced. Returns the fence, and those of them that are new.
fn note_fenced(wanted: impl IntoIterator<Item = (Key, Option<Oid>)>) -> (FenceId, Vec<Key>) {
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    // An id is not used again once its fence has fallen, since the lifting may still be on its way.
    let active = transaction::fence().filter(|_| fenced(|fenced| !fenced.is_empty()));
    let mut keys = Vec::new();
    for (key, table) in wanted {
        if !covers(key) {
            fenced(|fenced| fenced.insert(key, Fenced { table, savepoint }));
            keys.push(key);
        }
    }
    (active.unwrap_or_else(|| FenceId(random())), keys)
}

/// Logs that the fence now covers `keys` too, and waits until earlier writes to them are applied.
fn extend(fence: FenceId, keys: Vec<Key>) {
    transaction::set_fence(fence);
    link::call(&BackendRpc::Fence { fence, keys });
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
}

/// Whether a strong lock is taken on every member, as it must be if no writer is to get `40001`.
pub fn uses_gates() -> bool {
    // SAFETY: a plain global.
    isolation::is_locking() && unsafe { !pg_sys::XactReadOnly }
}

/// Takes locks on every member, by waiting there as in PostgreSQL, and fences their tables.
pub fn lock_everywhere(wanted: &[(Oid, u32)], on_busy: OnBusy) -> AdvanceLocks {
    // A lock that the transaction has is one that it took in this way, or on a table of its own.
    let is_held = |&(table, mode): &(Oid, u32)| {
        (mode.max(pg_sys::ShareLock)..=pg_sys::AccessExclusiveLock)
            .any(|it| catalog::holds_lock(table, it))
    };
    let mut locks: Vec<_> = wanted.iter().copied().filter(|it| !is_held(it)).collect();
    locks.sort_by_cached_key(|it| Class::of(it.0).map(|it| it.0.relispartition));
    let has_waited = queue_for(&catalog::lockable(locks.iter().map(|it| it.0)), on_busy);
    // The last holder may have dropped or renamed them.
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    let name = |(table, mode)| Some(((table, mode), (Class::of(table)?.name(), mode)));
    let (locks, named): (Vec<_>, Vec<_>) = locks.into_iter().filter_map(name).unzip();
    if locks.is_empty() {
        return AdvanceLocks { locks, has_waited };
    }
    let (fence, keys) =
        note_fenced(locks.iter().zip(&named).map(|(it, (name, _))| (name.key(), Some(it.0))));
    transaction::hold_as_running(fence.key());
    let may_wait = on_busy == OnBusy::Wait;
    let gate = GateSpec { pid: std::process::id() as i32, locks: &codec::encode(&named), may_wait };
    link::call(&BackendRpc::CloseGates { fence, gate, timeout: lock_client::timeout() });
    let jobs =
        |(name, _): &(Name, _)| Lock { key: keys::jobs(name.key()), mode: LockMode::StrongTable };
    lock_client::wait_until_free(&Vec::from_iter(named.iter().filter(|_| may_wait).map(jobs)));
    extend(fence, keys);
    lock_transfer::take_from_gate(fence, &locks);
    AdvanceLocks { locks, has_waited }
}

/// Has [`lock_everywhere`] wait for this transaction, which is about to be handed off as a job, for
/// as long as PostgreSQL's locks would have made it wait. Gates cannot see a job before it is tried.
pub fn before_job() {
    if uses_gates() {
        let used = catalog::lockable(catalog::locked_at_least(pg_sys::AccessShareLock));
        let lock =
            |table: &Class| Lock { key: keys::jobs(table.name().key()), mode: LockMode::WeakTable };
        for locks in Vec::from_iter(used.iter().map(lock)).chunks(LOCKS_PER_REQUEST_MAX) {
            let _ = lock_client::acquire(locks, WaitPolicy::Block);
        }
    }
}

/// Lowers the fence around every table but these, which the transaction has locked.
pub fn lower_unless_locked(locked: &[Oid]) {
    let locked: FxHashSet<Oid> = locked.iter().copied().collect();
    lower(|fenced| fenced.table.is_some_and(|table| !locked.contains(&table)));
}

/// Takes some tables out from behind the fence. It raises no error.
fn lower(is_released: impl Fn(&Fenced) -> bool) {
    let keys: Vec<Key> =
        fenced(|fenced| fenced.extract_if(|_, it| is_released(it)).map(|(key, _)| key).collect());
    if keys.is_empty() {
        return;
    }
    // Unlike hanging up, this is sure to reach the log ahead of those who wait for our locks.
    link::narrow_fence(keys);
    if fenced(|fenced| fenced.is_empty()) {
        link::hang_up();
    }
}

/// Those of `tables` whose locks count on every member, and that the user owns or has one of `rights` on. Locking
/// a table also locks its children, so rights on one of `tables` count for its children too.
fn lockable(tables: impl IntoIterator<Item = Oid>, rights: AclMode) -> Vec<Class> {
    // SAFETY: a table that was dropped meanwhile only raises an error.
    let may_lock = |table: &Class| unsafe {
        let (user, any) = (pg_sys::GetUserId(), pg_sys::AclMaskHow::ACLMASK_ANY);
        pg_sys::has_privs_of_role(user, table.0.relowner)
            || pg_sys::pg_class_aclmask(table.0.oid, user, rights, any) != 0
    };
    let (mut allowed, refused): (Vec<_>, Vec<_>) =
        tables.into_iter().filter_map(Class::of).partition(may_lock);
    if !refused.is_empty() {
        let parents = allowed.iter().filter(|table| table.0.relhassubclass);
        let children: Vec<Oid> = parents.flat_map(|table| catalog::family(table.0.oid)).collect();
        allowed.extend(refused.into_iter().filter(|table| children.contains(&table.0.oid)));
    }
    catalog::lockable(allowed.iter().map(|table| table.0.oid))
}

/// The rights by which this statement can come to lock a table that its user does not own.
fn rights_for(tree: Tree, targets: &Targets) -> AclMode {
    if tree.tag() == pg_sys::NodeTag::T_CreateTrigStmt {
        return LOCK_RIGHTS | pg_sys::ACL_TRIGGER as AclMode;
    }
    // SAFETY: a `CreateStmt` always has a name. Any error is one that the statement would raise.
    let may_define = unsafe {
        let user = pg_sys::GetUserId();
        let is_own = |it: Class| pg_sys::has_privs_of_role(user, it.0.relowner);
        match tree.get::<pg_sys::CreateStmt>() {
            Some(create) => {
                let schema = pg_sys::RangeVarGetCreationNamespace(create.relation);
                !pg_sys::isTempNamespace(schema) && compat::may_create_in(schema)
            }
            None if targets.relations.is_empty() => false,
            None => targets.relations.iter().all(|&it| Class::of(it).is_some_and(is_own)),
        }
    };
    // A foreign key locks the table that it refers to.
    if may_define { LOCK_RIGHTS | pg_sys::ACL_REFERENCES as AclMode } else { LOCK_RIGHTS }
}

/// Table locks that were taken in advance of a statement. They keep this member's writers out of
/// some fenced tables while the statement takes its own. After an error, the abort releases them.
#[must_use]
#[derive(Default)]
pub struct AdvanceLocks {
    locks: Vec<(Oid, u32)>,
    /// It has queued behind another transaction's change to those tables.
    pub has_waited: bool,
}

impl AdvanceLocks {
    /// Releases the locks once the statement has run, and lowers the fence around the tables that
    /// it did not lock after all.
    pub fn release(self) {
        self.unlock();
        if fenced(|fenced| !fenced.is_empty()) {
            lower_unless_locked(&catalog::locked_against_writers());
        }
    }

    fn unlock(self) {
        // SAFETY: we hold these locks.
        self.locks
            .iter()
            .for_each(|&(table, mode)| unsafe { pg_sys::UnlockRelationOid(table, mode as _) });
    }
}

/// Prepares for the locks that a statement will probably take: waits for those who hold them, on
/// every member or only on this one, and then fences the tables.
pub fn lock_in_advance(tree: Tree, targets: &Targets) -> AdvanceLocks {
    let mut expected = targets.expected_locks(tree);
    if expected.is_empty() {
        return AdvanceLocks::default();
    }
    let tables = lockable(expected.iter().map(|it| it.table), rights_for(tree, targets));
    let allowed: FxHashSet<Oid> = tables.iter().map(|table| table.0.oid).collect();
    expected.retain(|it| allowed.contains(&it.table));

    let may_wait = tree.get::<pg_sys::LockStmt>().is_none_or(|lock| !lock.nowait);
    let on_busy = if may_wait { OnBusy::Wait } else { OnBusy::Fail };
    if uses_gates() {
        let advance_locks = lock_everywhere(
            &Vec::from_iter(expected.iter().map(|it| (it.table, it.mode))),
            on_busy,
        );
        let _ = transaction::snapshot::advance();
        return advance_locks;
    }
    if may_wait && surely_locks_its_tables(tree) {
        expected.iter().filter(|it| it.is_named).for_each(|it| await_holders(it.table, it.mode));
    }
    let has_waited = raise(&tables, on_busy);
    // The statement's own functions and triggers may read rows once it has its locks.
    let _ = transaction::snapshot::advance();
    let locks = if may_wait && expected.len() > 1 { lock_at_once(&expected) } else { None };
    AdvanceLocks { has_waited, ..locks.unwrap_or_default() }
}

/// Whether the statement is certain to lock the tables that it names. Others lock a table only if
/// it has some part that they name, or lock only its index.
fn surely_locks_its_tables(tree: Tree) -> bool {
    use pg_sys::ObjectType::{OBJECT_INDEX, OBJECT_TABLE, OBJECT_VIEW};
    let kinds = [OBJECT_INDEX, OBJECT_TABLE, OBJECT_VIEW];
    tree.get::<pg_sys::DropStmt>().is_none_or(|drop| kinds.contains(&drop.removeType))
        && tree.get::<pg_sys::AlterTableStmt>().is_none_or(|alter| alter.objtype != OBJECT_INDEX)
}

/// Waits for the transactions on this member that are in the way of a lock now. It joins no queue
/// and has raised no fence, so nobody waits behind it and those transactions can commit.
pub fn await_holders(table: Oid, mode: u32) {
    let holders = lasting_holders(table, mode);
    if !holders.is_empty() {
        holders.into_iter().for_each(compat::LockHolder::await_end);
        // The last one's write set has only just been handed off, and should get ahead of the fence.
        std::thread::sleep(BRIEF_HOLD);
    }
}

/// Those who are in the way of a lock now, and still are a moment later. That leaves out whoever
/// releases it before the end of their transaction, as a look at a table's size does.
pub fn lasting_holders(table: Oid, mode: u32) -> Vec<compat::LockHolder> {
    let (start, mut holders) = (Instant::now(), compat::lock_holders(table, mode));
    while !holders.is_empty() && start.elapsed() < BRIEF_HOLD {
        pause();
        let still = compat::lock_holders(table, mode);
        holders.retain(|holder| still.contains(holder));
    }
    holders
}

/// Waits a while for a moment at which nobody here is in the way of any of these locks, and takes
/// them. To queue for one while holding another could deadlock with writers that are doomed anyway.
fn lock_at_once(locks: &[ExpectedLock]) -> Option<AdvanceLocks> {
    let start = Instant::now();
    while start.elapsed() < LOCK_AT_ONCE_TIME_MAX {
        // SAFETY: any OID may be locked.
        let is_free = |it: &ExpectedLock| unsafe {
            pg_sys::ConditionalLockRelationOid(it.table, it.mode as _)
        };
        let held =
            locks.iter().copied().take_while(is_free).map(|it| (it.table, it.mode)).collect();
        let advance_locks = AdvanceLocks { locks: held, has_waited: false };
        if advance_locks.locks.len() == locks.len() {
            return Some(advance_locks);
        }
        advance_locks.unlock();
        pause();
    }
    None
}

fn pause() {
    std::thread::sleep(Duration::from_millis(1));
    pgrx::check_for_interrupts!();
}

/// Lowers the fence where the locks have just gone with a savepoint. Ids grow, so those from
/// `savepoint` on belong to it or to savepoints within it.
pub fn on_savepoint_rollback(savepoint: SubTransactionId) {
    if FENCED.with(|fenced| fenced.is_some()) {
        lower(|fenced| fenced.savepoint >= savepoint);
    }
}

/// Forgets the fence without lowering it. The verdict will lift it, or else the gateway. Closing
/// the socket could overtake the write set.
pub fn on_hand_off() {
    FENCED.set(None);
}

/// Whether the transaction's fence and its place among a table's lockers outlast its commit.
pub fn outlasts_commit() -> bool {
    OUTLASTS_COMMITS.get()
}

/// Keeps the fence up through a statement that commits on its way.
pub fn across_commits(run: impl FnOnce()) {
    OUTLASTS_COMMITS.during(true, run);
}

/// Lowers the fence, unless the statement is one that [commits on its way](across_commits).
pub fn on_transaction_end() {
    if !OUTLASTS_COMMITS.get() && FENCED.with(|fenced| fenced.is_some()) {
        lower(|_| true);
        FENCED.set(None);
    }
}
