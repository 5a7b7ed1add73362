//! Turns a transaction's table locks into claims, so that locks which conflict on one server
//! conflict across members. README.md has the table of modes and keys.

use std::rc::Rc;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key, Position};
use pgrx::pg_sys::{self, Oid, SubTransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{fences, snapshots, subject_locks};
use crate::capture::convoy;
use crate::capture::transaction::{self, snapshot};
use crate::data::table::{LockKeys, Table};
use crate::data::{findings, last_change, position};
use crate::pg::catalog::{self, Class};
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

/// A key that the transaction will claim exclusively, for a lock that keeps writers out.
struct Strong {
    table: Oid,
    name: Rc<str>,
    /// The subtransaction that took the lock.
    savepoint: SubTransactionId,
    /// The position that the claim is checked from.
    since: Position,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// No statement has used rows since the lock was taken.
    Unused,
    /// The snapshot could not move, but all that was used since the lock is the same as in it.
    Lagging,
    /// The claim is checked from the snapshot.
    Settled,
}

#[derive(Default)]
struct Locks {
    strong: FxHashMap<Key, Strong>,
    /// Nobody else can have held a lock on these.
    created: FxHashSet<Oid>,
    /// The relations that it has given other names, and when.
    renamed: Vec<(Oid, Position, SubTransactionId)>,
    /// They are to be claimed even if the transaction changes nothing.
    make_it_a_write: bool,
}

static LOCKS: PerTransaction<Option<Locks>> = PerTransaction::new(None);

/// The position at which each relation was first used in each mode, unless the transaction is optimistic.
/// The mode `NoLock` has the oldest position at which its rows were read, whatever has become of the locks.
static FIRST_USES: PerTransaction<FxHashMap<(Oid, u32), Position>> =
    PerTransaction::cleared_by(FxHashMap::with_hasher(rustc_hash::FxBuildHasher), FxHashMap::clear);

/// The locks of first use whose statements had older snapshots, each with that snapshot's position.
static AFTER_SNAPSHOTS: PerTransaction<Vec<(Oid, u32, Position)>> =
    PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// Whether any of the strong locks may not be settled.
static ANY_UNSETTLED: PerTransaction<bool> = PerTransaction::new(false);

/// The running schema change has itself read a table that changed after the snapshot.
static STATEMENT_READ_STALE: PerTransaction<bool> = PerTransaction::new(false);

fn locks<R>(use_it: impl FnOnce(&mut Locks) -> R) -> R {
    LOCKS.with(|locks| use_it(locks.get_or_insert_default()))
}

pub fn note_created(relations: &[Oid]) {
    locks(|it| it.created.extend(relations));
}

/// A relation has got a name that may have been another's until now.
pub fn note_renamed(relation: Oid) {
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    let now = transaction::visible_position();
    locks(|it| it.renamed.push((relation, now, savepoint)));
}

/// Notes the tables that the transaction has locked against writers, which must be fenced by now.
pub fn note_locked(locked: &[Class]) {
    for table in locked {
        if table.is(pg_sys::RELKIND_SEQUENCE) {
            let keys = LockKeys::named(&table.name());
            note_keys(table.0.oid, &keys, [keys.drawers()]);
            continue;
        }
        let holds = |&mode: &u32| catalog::holds_lock(table.0.oid, mode);
        let strongest =
            [pg_sys::AccessExclusiveLock, pg_sys::ExclusiveLock].into_iter().find(holds);
        note(table.0.oid, &LockKeys::named(&table.name()), strongest.unwrap_or(pg_sys::ShareLock));
    }
}

/// Like [`note_locked`], for `REINDEX`. A hand-off would undo its work, so its locks are claimed only
/// if the transaction has to be handed off anyway.
pub fn note_locked_for_maintenance(locked: &[Class]) {
    let before = locks(|it| it.make_it_a_write);
    note_locked(locked);
    locks(|it| it.make_it_a_write = before);
}

/// Notes one lock, of `SHARE` mode or stronger, under the name that these keys stand for.
pub fn note(table: Oid, keys: &LockKeys, mode: u32) {
    note_keys(table, keys, keys.excluded_by(mode).chain([keys::maintenance(keys.writers)]));
}

fn note_keys(table: Oid, keys: &LockKeys, excluded: impl IntoIterator<Item = Key>) {
    if locks(|it| it.created.contains(&table)) {
        return;
    }
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    for key in excluded {
        // Until rows are used, it does not matter who has read the table before this commit.
        let (since, stage) = match key == keys.writers {
            true if STATEMENT_READ_STALE.get() => (snapshot_for(table), Stage::Unused),
            true => (transaction::visible_position(), Stage::Unused),
            false => (Position::FUTURE, Stage::Unused),
        };
        let lock = Strong { table, name: keys.name.clone(), savepoint, since, stage };
        let is_open = locks(|it| {
            it.make_it_a_write = true;
            let lock = it.strong.entry(key).or_insert(lock);
            if lock.stage != Stage::Settled && key == keys.writers {
                lock.since = lock.since.min(since);
            }
            lock.stage != Stage::Settled
        });
        ANY_UNSETTLED.set(ANY_UNSETTLED.get() || is_open);
    }
}

fn snapshot_for(table: Oid) -> Position {
    snapshots::adopted_at(table).unwrap_or_default().max(snapshot::position())
}

/// Whether the transaction has locked a table against writers that others could have written.
pub fn holds_any() -> bool {
    LOCKS.with(|locks| locks.as_ref().is_some_and(|it| !it.strong.is_empty()))
}

/// Those tables.
pub fn tables() -> FxHashSet<Oid> {
    LOCKS.with(|locks| locks.iter().flat_map(|it| it.strong.values()).map(|it| it.table).collect())
}

/// Whether the transaction has created this relation, so that nobody else can wait for it.
pub fn has_created(relation: Oid) -> bool {
    LOCKS.with(|locks| locks.as_ref().is_some_and(|it| it.created.contains(&relation)))
}

/// Whether it matters to a lock that the transaction reads rows now.
pub fn watch_reads() -> bool {
    ANY_UNSETTLED.get() || findings::is_watching()
}

/// A utility statement begins.
pub fn before_statement() {
    if !findings::is_watching() {
        STATEMENT_READ_STALE.set(false);
    }
}

/// Called before a statement uses rows. If it is the first since a lock was taken, this fences out
/// the lock's other rivals, waits until their commits are visible, and returns true.
pub fn before_use() -> bool {
    let unused: Vec<(Key, Oid)> = locks(|it| {
        let unused = it.strong.iter().filter(|(_, lock)| lock.stage == Stage::Unused);
        unused.map(|(&key, lock)| (key, lock.table)).collect()
    });
    if unused.is_empty() {
        return false;
    }
    fences::around_keys(unused);
    let now = transaction::visible_position();
    for_each(Stage::Unused, |lock| {
        (lock.since, lock.stage) = (lock.since.min(now), Stage::Lagging)
    });
    true
}

/// The snapshot has moved past every lock that the transaction holds.
pub fn note_caught_up() {
    let now = snapshot::position();
    for_each(Stage::Lagging, |lock| (lock.since, lock.stage) = (now, Stage::Settled));
    ANY_UNSETTLED.set(false);
}

/// A statement is about to use a table that changed after the snapshot. If an earlier holder of one
/// of our locks committed since then too, the transaction must lose. It does so now, since it may
/// never commit, and yet its client would believe what it read.
pub fn note_stale_read() {
    STATEMENT_READ_STALE.set(findings::is_watching());
    let mut lost = None;
    let lagging: Vec<Key> = locks(|it| {
        it.strong.iter().filter(|it| it.1.stage == Stage::Lagging).map(|it| *it.0).collect()
    });
    for_each(Stage::Lagging, |lock| {
        (lock.since, lock.stage) = (lock.since.min(snapshot_for(lock.table)), Stage::Settled);
        if last_change::of_rows(lock.table) > lock.since {
            lost = Some(lock.name.clone());
        }
    });
    ANY_UNSETTLED.set(false);
    // Only the log knows of a holder that wrote other tables.
    let has_rival = |key| {
        let (since, name) = locks(|it| (it.strong[&key].since, it.strong[&key].name.clone()));
        transaction::has_rival_after(since, vec![Claim::exclusive(key)]).then_some(name)
    };
    let in_log =
        || lagging.into_iter().filter(|_| isolation::takes_write_locks()).find_map(has_rival);
    if let Some(table) = lost.or_else(in_log) {
        transaction::abandoned::note_overtaken(&[]);
        snapshots::lose_to_change_of(&table);
    }
}

/// Visits the locks that are at one stage. The snapshot's position must be known already.
fn for_each(stage: Stage, visit: impl FnMut(&mut Strong)) {
    locks(|it| it.strong.values_mut().filter(|lock| lock.stage == stage).for_each(visit));
}

/// Claims the strong locks. That makes the transaction a write, even if it changed nothing.
pub fn claim_strong() {
    LOCKS.with(|locks| {
        let claimed = locks.iter().filter(|it| it.make_it_a_write || transaction::has_changes());
        for (&key, lock) in claimed.flat_map(|it| &it.strong) {
            transaction::claim_from(lock.since, Claim::exclusive(key), &lock.name);
        }
    });
}

/// The strongest of the locks that statements take on the relations that they use.
pub fn mode_of_use(relation: Oid) -> Option<u32> {
    let modes = [pg_sys::RowExclusiveLock, pg_sys::RowShareLock, pg_sys::AccessShareLock];
    modes.into_iter().find(|&mode| catalog::holds_lock(relation, mode))
}

/// A statement uses this relation. Each of its locks is claimed from the first statement that held it,
/// so a reader that goes on to write does not lose to an index build before.
pub fn note_first_use(relation: Oid) {
    let is_new = |&mode: &u32| FIRST_USES.with(|all| !all.contains_key(&(relation, mode)));
    let has_own_snapshot = isolation::is_read_committed();
    if (has_own_snapshot || isolation::takes_write_locks() && !convoy::is_running())
        && is_new(&pg_sys::RowExclusiveLock)
        && let Some(mode) = mode_of_use(relation).filter(is_new)
    {
        // Whatever the snapshot, its lock has made it hear of every earlier holder's changes.
        let position = position::announced();
        FIRST_USES.with(|all| all.insert((relation, mode), position));
        if let Some(seen) = has_own_snapshot.then(snapshot::position).filter(|&it| it < position) {
            note_read_at(relation, seen);
            AFTER_SNAPSHOTS.with(|all| all.push((relation, mode, seen)));
        }
    }
}

fn note_read_at(relation: Oid, at: Position) {
    FIRST_USES.with(|all| {
        all.entry((relation, pg_sys::NoLock)).and_modify(|it| *it = at.min(*it)).or_insert(at);
    });
}

/// A statement that saw this position has used the relation, in a lane.
pub fn note_use_at(relation: Oid, mode: u32, seen: Position) {
    FIRST_USES.with(|all| all.insert((relation, mode), seen));
}

/// The position at which this relation was first used in this mode, or a stronger one.
pub fn first_use(relation: Oid, mode: u32) -> Option<Position> {
    let in_mode = |it| match mode {
        pg_sys::NoLock => first_use_in(relation, it),
        _ => claimed_from(relation, it),
    };
    (mode..=pg_sys::RowExclusiveLock).filter_map(in_mode).min()
}

fn first_use_in(relation: Oid, mode: u32) -> Option<Position> {
    FIRST_USES.with(|all| all.get(&(relation, mode)).copied())
}

/// The position since which the relation has been held in this mode under its present name.
fn claimed_from(relation: Oid, mode: u32) -> Option<Position> {
    first_use_in(relation, mode).map(|used_at| used_at.max(renamed_at(relation)))
}

/// When the transaction gave this relation its present name, or zero.
pub fn renamed_at(relation: Oid) -> Position {
    LOCKS.with(|locks| {
        let renames = locks.iter().flat_map(|it| &it.renamed).filter(|it| it.0 == relation);
        renames.map(|it| it.1).max().unwrap_or_default()
    })
}

/// A savepoint's locks have been released. Others may now pass, and a later use starts anew.
pub fn forget_released() {
    let is_released = |&(relation, mode): &(Oid, u32), _: &mut Position| {
        mode != pg_sys::NoLock && !catalog::holds_lock(relation, mode)
    };
    let released: Vec<_> = FIRST_USES.with(|all| all.extract_if(is_released).collect());
    released.into_iter().for_each(|((relation, _), at)| note_read_at(relation, at));
    AFTER_SNAPSHOTS.with(|all| all.retain(|it| catalog::holds_lock(it.0, it.1)));
}

/// A statement has just locked these in a weak mode. Under READ COMMITTED later statements see all that came before.
pub fn note_weakly_locked(tables: &[Class], mode: u32) {
    if isolation::is_read_committed() {
        let now = position::announced();
        FIRST_USES.with(|all| {
            tables.iter().for_each(|it| _ = all.entry((it.0.oid, mode)).or_insert(now))
        });
    }
}

/// Makes a claim that stands for a weak lock on this relation.
pub fn claim_weak(relation: Oid, mode: u32, claim: Claim, name: &str) {
    match claimed_from(relation, mode) {
        Some(position) => transaction::claim_from(position, claim, name),
        None => transaction::claim(claim, name),
    }
}

/// Claims the locks that a writer's statements took on the relations that they used.
pub fn claim_used() {
    claim_from_snapshots();
    for relation in snapshot::used() {
        // The rollback to a savepoint may have released them all.
        let Some(mode) = mode_of_use(relation) else { continue };
        if let Some(keys) = LockKeys::of(relation) {
            let claim = Claim::shared(keys.shared_by(mode));
            let first_use = |mode| claimed_from(relation, mode);
            for weaker in pg_sys::AccessShareLock..mode {
                let claim = Claim::shared(keys.shared_by(weaker));
                first_use(weaker).inspect(|&it| transaction::claim_from(it, claim, &keys.name));
            }
            match first_use(mode).or_else(|| snapshots::adopted_at(relation)) {
                Some(position) => transaction::claim_from(position, claim, &keys.name),
                None if transaction::is_known_to_claim(claim) => {}
                None => transaction::claim(claim, &keys.name),
            }
        }
    }
}

/// If the group's locks have been lost here, a rival may have committed between a statement's snapshot and its
/// first use of a table, without having made it wait.
fn claim_from_snapshots() {
    let uses = AFTER_SNAPSHOTS.with(std::mem::take);
    if uses.iter().map(|it| it.2).min().is_none_or(super::have_stood_since) {
        return;
    }
    for (relation, mode, seen) in uses {
        if let Some(keys) = LockKeys::of(relation) {
            transaction::claim_from(seen, Claim::shared(keys.shared_by(mode)), &keys.name);
        }
    }
}

/// Forgets the locks that have gone with a savepoint. Ids grow, so those from `savepoint` on belong
/// to it or to savepoints within it.
pub fn on_savepoint_rollback(savepoint: SubTransactionId) {
    LOCKS.with(|locks| {
        if let Some(locks) = locks {
            locks.strong.retain(|_, lock| lock.savepoint < savepoint);
            locks.renamed.retain(|it| it.2 < savepoint);
        }
    });
}

/// Raises `40001` if a change to a function has doomed the transaction's rows in this table. Computing their
/// index entries could otherwise end it with the new function's error, which its client would not retry.
pub fn lose_to_changed_function(table: &Table) {
    let began = (transaction::snapshot::before_schema_change())
        .or_else(|| first_use(table.oid, pg_sys::RowShareLock))
        .or_else(|| transaction::read_committed::first_used_at(table))
        .unwrap_or_else(position::of_transaction);
    subject_locks::lose_to_any_rival(began, [Claim::shared(keys::values(table.key))]);
}
