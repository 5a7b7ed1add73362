//! The fence that lets a transaction with a strong table lock win against other members' writers.
//!
//! No table is fenced before [every member holds it](crate::locks::tables), so a fence turns away only those
//! whose member has lost that lock. A fence needs the rights that the lock needs, and falls when the lock does: with
//! the transaction, with a savepoint, or as soon as it turns out that the statement did not take it.

use interlock_changes::schema::Name;
use interlock_link::Ask;
use interlock_writeset::{FenceId, Key};
use pgrx::pg_sys::{self, AclMode, Oid, SubTransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::holders::await_holders;
use super::rekeying;
use crate::capture::transaction;
use crate::data::last_change;
use crate::locks::missed_tables;
use crate::locks::tables::{self, Guesses, Purpose, TableLock};
pub use crate::locks::while_awaiting_table;
use crate::pg::backend::{Local, random};
use crate::pg::catalog::{self, Class};
use crate::pg::tree::Tree;
use crate::pg::{compat, link};
use crate::schema::record::targets::{ExpectedLock, Targets};

/// Any of these lets a role run `LOCK TABLE` in a mode that stops writers.
const LOCK_RIGHTS: AclMode =
    (pg_sys::ACL_UPDATE | pg_sys::ACL_DELETE | pg_sys::ACL_TRUNCATE) as AclMode | compat::MAINTAIN;

/// A key behind this transaction's fence.
struct Fenced {
    table: Option<Oid>,
    /// The subtransaction that put it there.
    savepoint: SubTransactionId,
}

static FENCED: Local<Option<FxHashMap<Key, Fenced>>> = Local::new(None);
static OUTLASTS_COMMITS: Local<bool> = Local::new(false);

/// The subtransaction that is being rolled back, or 0 if the transaction is ending.
static ENDING: Local<Option<SubTransactionId>> = Local::new(None);

fn fenced<R>(use_it: impl FnOnce(&mut FxHashMap<Key, Fenced>) -> R) -> R {
    FENCED.with(|fenced| use_it(fenced.get_or_insert_default()))
}

/// Whether this transaction's fence stands around `key`.
pub fn encloses(key: Key) -> bool {
    fenced(|fenced| fenced.contains_key(&key))
}

/// Fences tables that the statement is about to lock, if the user may lock them.
pub fn ahead_of_lock(tables: impl IntoIterator<Item = Oid>) {
    if !is_read_only() {
        raise(&lockable(tables, LOCK_RIGHTS), true);
    }
}

fn is_read_only() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::XactReadOnly }
}

/// Fences tables that the transaction has locked against writers.
pub fn behind_lock(tables: impl IntoIterator<Item = Oid>) {
    raise(&catalog::lockable(tables), true);
}

/// Fences further keys of tables that the transaction has locked.
pub fn around_keys(keys: Vec<(Key, Oid)>) {
    enclose(keys.into_iter().map(|(key, table)| (key, Some(table))));
}

/// Has every member hold these tables against writers. Then it turns away any writer who has got past
/// that, and waits for those already certified. Without that, an applier would need the lock and take it
/// from us. Returns whether it had to wait.
fn raise(tables: &[Class], may_wait: bool) -> bool {
    let mut missing = locks_on(tables, pg_sys::ShareLock);
    missing.retain(|&it| !tables::has(it));
    let has_waited = tables::lock(&missing, Purpose::Change, may_wait);
    // One that has lost its name meanwhile is not held. A fence there would turn away the writers of the name's next table.
    let is_held = |it: &&Class| {
        locks_on(std::slice::from_ref(it), pg_sys::ShareLock).into_iter().all(tables::has_by_name)
    };
    let tables: Vec<_> = tables.iter().filter(is_held).copied().collect();
    let has_waited = queue(&tables, may_wait) | has_waited;
    // A materialized view has no writers.
    let written = tables.iter().filter(|table| !table.is(pg_sys::RELKIND_MATVIEW));
    enclose(written.map(|table| (table.name().key(), Some(table.0.oid))));
    has_waited
}

/// The locks on those of `tables` that other transactions can know.
fn locks_on(tables: &[Class], mode: u32) -> Vec<TableLock> {
    let known = tables.iter().filter(|it| !super::table_locks::has_created(it.0.oid));
    known.map(|it| TableLock::on(it, mode)).collect()
}

/// Queues behind these tables' other strong lockers. Returns whether it had to wait.
fn queue(tables: &[Class], may_wait: bool) -> bool {
    let locks = tables.iter().map(|table| TableLock::on(table, pg_sys::ShareLock));
    tables::queue(&locks.filter(|it| !encloses(it.key)).collect::<Vec<_>>(), may_wait)
}

/// Queues for a `LOCK TABLE` in a mode that lets writers pass. `SHARE UPDATE EXCLUSIVE` keeps out its
/// like and all stronger locks. Migration tools hold it while they work through another connection.
pub fn queue_without_fence(targets: &[Oid], mode: u32, may_wait: bool) {
    let of_writers = LOCK_RIGHTS | pg_sys::ACL_INSERT as AclMode;
    let of_stronger_modes = if compat::LOCK_RIGHTS_COVER_WEAKER_MODES { of_writers } else { 0 };
    let rights = match mode {
        pg_sys::AccessShareLock => pg_sys::ACL_SELECT as AclMode | of_stronger_modes,
        pg_sys::RowShareLock => LOCK_RIGHTS | of_stronger_modes,
        pg_sys::RowExclusiveLock => of_writers,
        _ => LOCK_RIGHTS,
    };
    let tables = lockable(targets.iter().copied(), rights);
    let locks: Vec<_> = tables.iter().map(|it| TableLock::on(it, mode)).collect();
    if mode == pg_sys::ShareUpdateExclusiveLock {
        queue(&tables, may_wait);
    }
    tables::lock(&locks, Purpose::Guard, may_wait);
    if !may_wait {
        tables::take_from_deputy(&locks);
    }
    let _ = transaction::snapshot::advance();
}

/// Puts keys behind the fence, each with the table that it stands for.
fn enclose(wanted: impl IntoIterator<Item = (Key, Option<Oid>)>) {
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    // An id is not used again once its fence has fallen, since the lifting may still be on its way.
    let standing = transaction::fence().filter(|_| fenced(|fenced| !fenced.is_empty()));
    let mut keys = Vec::new();
    for (key, table) in wanted {
        if !encloses(key) {
            fenced(|fenced| fenced.insert(key, Fenced { table, savepoint }));
            keys.push(key);
        }
    }
    if keys.is_empty() {
        return;
    }
    let fence = standing.unwrap_or_else(|| FenceId(random()));
    transaction::set_fence(fence);
    link::ask(&Ask::Fence { fence, keys });
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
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
    match fenced(|fenced| fenced.is_empty()) {
        true => link::hang_up(),
        false => link::narrow_fence(keys),
    }
}

/// Whether the user may lock this table against writers.
pub fn may_lock(table: Oid) -> bool {
    !lockable([table], LOCK_RIGHTS).is_empty()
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

/// The locks that a statement is expected to take, which every member holds until this is dropped. What the
/// statement has really locked must be [confirmed](confirm_locks) by then.
#[must_use]
pub struct Foothold {
    _guesses: Guesses,
    /// It has queued behind another transaction's change to those tables.
    pub has_waited: bool,
}

/// A statement has run. Lowers the fence where it has locked nothing.
pub fn after_statement() {
    if fenced(|fenced| !fenced.is_empty()) {
        lower_unless_locked(&catalog::locked_against_writers());
    }
}

/// Takes in the group those of the transaction's locks that are stronger than a writer's. A table that is
/// in `former` goes by that name.
pub fn confirm_locks(former: &[(Oid, Name)]) {
    let locked =
        catalog::lockable(catalog::locked_at_least(pg_sys::ShareUpdateExclusiveLock)).into_iter();
    let mut tables: FxHashMap<_, _> = locked.map(|it| (it.0.oid, it.name().key())).collect();
    tables.extend(former.iter().rev().map(|(table, name)| (*table, name.key())));
    tables.retain(|&table, _| !super::table_locks::has_created(table));
    let strongest =
        |(table, key)| Some(TableLock::known_as(table, key, catalog::strongest_lock(table)?));
    let mut locks: Vec<_> = tables.into_iter().filter_map(strongest).collect();
    locks.sort_unstable_by_key(|it| it.key);
    missed_tables::while_taking(&locks, || tables::lock(&locks, Purpose::Change, true));
}

/// Has every member hold those of `targets` that the user may lock, in this mode, and then fences them.
pub fn clear_the_way_to(targets: &[Oid], mode: u32) -> Foothold {
    let _guesses = Guesses::begin();
    let tables = lockable(targets.iter().copied().filter(|_| !is_read_only()), LOCK_RIGHTS);
    let has_waited = tables::lock(&locks_on(&tables, mode), Purpose::Guess, true);
    raise(&tables, true);
    Foothold { _guesses, has_waited }
}

/// Has every member hold tables until the transaction ends, and fences them. It waits for their present
/// users, and returns false if others have come meanwhile who stay for more than a moment.
pub fn try_to_clear_the_way_to(targets: &[Oid], mode: u32) -> bool {
    let tables = catalog::lockable(targets.iter().copied());
    let is_clear = tables::try_guess(&locks_on(&tables, mode));
    if is_clear {
        raise(&tables, true);
    }
    is_clear
}

/// Like [`try_to_clear_the_way_to`], but tries until the writers have gone, and leaves readers who stay in.
pub fn clear_the_way_of_writers(targets: &[Oid], mode: u32) {
    let tables = catalog::lockable(targets.iter().copied());
    tables::guess_past_readers(&locks_on(&tables, mode));
    raise(&tables, true);
}

/// Has every member hold the locks that a statement will probably take, and then fences those tables. As in
/// PostgreSQL, it looks its names up again if the schema has changed while it waited.
pub fn clear_the_way(tree: Tree) -> Foothold {
    let _guesses = Guesses::begin();
    tables::lock(&missed_tables::of(tree), Purpose::Guess, true);
    let (mut has_waited, mut expected_before) = (false, None);
    loop {
        let (seen, targets) = (super::settled_position(), Targets::of(tree));
        let expected = targets.expected_locks(tree);
        if expected_before.as_ref() == Some(&expected) {
            break;
        }
        has_waited |= lock_expected(tree, &targets, &expected);
        if last_change::of_schema() <= seen {
            break;
        }
        expected_before = Some(expected);
    }
    Foothold { _guesses, has_waited }
}

/// Returns whether it had to wait.
fn lock_expected(tree: Tree, targets: &Targets, expected: &[ExpectedLock]) -> bool {
    guess_sequences(tree, targets);
    fence_sequences_to_drop(tree, targets);
    let by_name = tree.get::<pg_sys::LockStmt>();
    if expected.is_empty() || is_read_only() && by_name.is_none() {
        return false;
    }
    let tables = lockable(expected.iter().map(|it| it.table), rights_for(tree, targets));
    let mut modes: FxHashMap<_, _> = expected.iter().map(|it| (it.table, it.mode)).collect();
    modes.extend(rekeying::expected(tree, &tables).into_iter().map(|it| (it, rekeying::ROWS_LOCK)));
    let shared = tables.iter().filter(|it| !super::table_locks::has_created(it.0.oid));
    let locks: Vec<_> = shared.map(|it| TableLock::on(it, modes[&it.0.oid])).collect();

    let may_wait = by_name.is_none_or(|lock| !lock.nowait);
    // The group would wait for these too, but `pg_blocking_pids` would not show that.
    let is_named: FxHashSet<_> =
        expected.iter().filter(|it| it.is_named).map(|it| it.table).collect();
    for lock in locks.iter().filter(|it| may_wait && is_named.contains(&it.table)) {
        await_holders(lock.table, lock.mode);
    }
    let purpose = if by_name.is_some() { Purpose::Guard } else { Purpose::Guess };
    let has_waited = tables::lock(&locks, purpose, may_wait) | raise(&tables, may_wait);
    if !may_wait {
        tables::take_from_deputy(&locks);
    }
    // The statement's own functions and triggers may read rows once it has its locks.
    let _ = transaction::snapshot::advance();
    has_waited
}

/// Has every member hold the sequences that the statement names and its user owns. They get no fence yet.
fn guess_sequences(tree: Tree, targets: &Targets) {
    let mode = match tree.tag() {
        pg_sys::NodeTag::T_GrantStmt
        | pg_sys::NodeTag::T_CommentStmt
        | pg_sys::NodeTag::T_LockStmt => return,
        _ if is_read_only() => return,
        pg_sys::NodeTag::T_AlterSeqStmt => pg_sys::ShareRowExclusiveLock,
        _ => pg_sys::AccessExclusiveLock,
    };
    // SAFETY: it only looks up roles.
    let is_chosen = |it: &Class| unsafe {
        it.is(pg_sys::RELKIND_SEQUENCE)
            && pg_sys::has_privs_of_role(pg_sys::GetUserId(), it.0.relowner)
            && !super::table_locks::has_created(it.0.oid)
    };
    let sequences =
        catalog::lockable(targets.relations.iter().copied()).into_iter().filter(is_chosen);
    tables::lock(
        &sequences.map(|it| TableLock::on(&it, mode)).collect::<Vec<_>>(),
        Purpose::Guess,
        true,
    );
}

/// A sequence is fenced only once it is locked, and one that has been dropped has no name to fence.
fn fence_sequences_to_drop(tree: Tree, targets: &Targets) {
    let kind = tree.get::<pg_sys::DropStmt>().map(|it| it.removeType);
    if kind != Some(pg_sys::ObjectType::OBJECT_SEQUENCE) || is_read_only() {
        return;
    }
    // SAFETY: a transaction is running, and any OID may be locked.
    let lock_if_own = |it: &Class| unsafe {
        let is_own = it.is(pg_sys::RELKIND_SEQUENCE)
            && pg_sys::has_privs_of_role(pg_sys::GetUserId(), it.0.relowner);
        if is_own {
            pg_sys::LockRelationOid(it.0.oid, pg_sys::AccessExclusiveLock as _);
        }
        is_own
    };
    let sequences = catalog::lockable(targets.relations.iter().copied());
    behind_lock(sequences.into_iter().filter(lock_if_own).map(|it| it.0.oid));
}

pub fn on_savepoint_rollback(savepoint: SubTransactionId) {
    ENDING.set(fenced(|fenced| !fenced.is_empty()).then_some(savepoint));
}

/// Lowers the fence where PostgreSQL's locks have just gone with a savepoint or the transaction. Ids
/// grow, so those from a savepoint's on belong to it or to savepoints within it.
pub fn after_locks_released() {
    if let Some(savepoint) = ENDING.with(Option::take) {
        lower(|fenced| fenced.savepoint >= savepoint);
    }
}

/// The verdict will lift the fence, or else the gateway. Closing the socket could overtake the write set.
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

pub fn on_transaction_end() {
    if !OUTLASTS_COMMITS.get() {
        on_savepoint_rollback(0);
    }
}
