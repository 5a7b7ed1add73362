//! What a schema change claims.

pub mod discards;
pub mod epoch;
pub mod fences;
pub mod footprint;
pub mod fresh_plans;
pub mod hidden_tables;
pub mod holders;
pub mod in_flight;
pub mod kept_queries;
pub mod named_tables;
pub mod object_names;
pub mod outdated_plans;
pub mod rekeying;
pub mod renames;
pub mod snapshots;
pub mod subject_locks;
pub mod table_locks;
pub mod weak_locks;

use std::time::Duration;

use interlock_changes::schema::Name;
use interlock_changes::{Change, keys};
use interlock_link::{Answer, Ask, Lock, OPEN_MIGRATION_MESSAGE, SessionAsk};
use interlock_writeset::{Claim, Key, Position, Verdict, WriteSet, codec};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::{FxHashMap, FxHashSet};

use self::footprint::{Covered, Trace};
use super::record::effects::Effects;
use super::record::targets;
use crate::capture::transaction;
pub use crate::capture::transaction::replay_lock::{lock_replay, settled_position};
use crate::data::table::LockKeys;
use crate::locks::subjects::GaveUp;
use crate::locks::tables::{self, Purpose, TableLock, have_stood_since};
use crate::locks::{self, last_holders};
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::{compat, isolation, link};

/// What conflicts are blamed on when no table is.
const SCHEMA: &str = "the schema";

#[derive(Default)]
struct Held {
    /// Saves repeating every claim at each statement of a long migration.
    claimed: FxHashSet<Key>,
    /// The same for the claims on the schema.
    checked_from: FxHashMap<Claim, Position>,
    covered: Covered,
    /// The locked relations that [`lock_tables_behind_locks`] has looked behind.
    looked_behind: FxHashSet<Oid>,
    /// Tables whose writers are stopped although it has not locked them, by every name they have had.
    stopped: Vec<Stopped>,
}

struct Stopped {
    table: Oid,
    name: Name,
    /// From here on the group has kept out the writers and lockers of its rows.
    since: Position,
    savepoint: pg_sys::SubTransactionId,
}

static HELD: PerTransaction<Option<Held>> = PerTransaction::new(None);

fn held<R>(use_it: impl FnOnce(&mut Held) -> R) -> R {
    HELD.with(|held| use_it(held.get_or_insert_default()))
}

/// Claims every table that the transaction has locked against writers. The statement checked
/// them as they stand now, and nothing can have been applied to them since it took the lock.
/// If the transaction goes on to use rows, [`table_locks`] claims more.
pub fn claim_locked(created: &[Oid]) {
    claim_locked_as(created, &[]);
}

/// Like [`claim_locked`], where the other members know some tables by their `former` names.
pub fn claim_locked_as(created: &[Oid], former: &[(Oid, Name)]) {
    table_locks::note_created(created);
    fences::confirm_locks(former);
    let locked = catalog::locked_against_writers();
    lock_tables_behind_locks(&locked);
    let locked = catalog::lockable(locked);
    let is_new = |table: &&Class| {
        let key = table.name().key();
        !created.contains(&table.0.oid) && !held(|held| held.claimed.contains(&key))
    };
    fences::behind_lock(locked.iter().filter(is_new).map(|table| table.0.oid));
    table_locks::note_locked(&locked);
    for table in locked {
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
            table_locks::note(*relation, &LockKeys::named(name), pg_sys::AccessExclusiveLock);
            table_locks::note_renamed(*relation);
        }
    }
}

/// Aborts the writers of the tables that have one of `renamed` as an index with an expression or a
/// predicate. Their write sets name it for each entry, and renaming it does not lock its table.
pub fn claim_index_names(renamed: &[Oid]) {
    let sql = c"SELECT indrelid FROM pg_index
                WHERE indexrelid = ANY ($1) AND (indexprs IS NOT NULL OR indpred IS NOT NULL)";
    let tables = catalog::query_oids(sql, renamed);
    lock_and_stop_writers_of(&catalog::replicated(tables));
}

/// Takes the record of what earlier statements have claimed. [`claim_footprint`] puts it back.
pub fn take_covered() -> Covered {
    HELD.with(|held| held.as_mut().map(|it| std::mem::take(&mut it.covered)).unwrap_or_default())
}

/// Adds the claims of a statement on the catalogs.
pub fn claim_footprint(trace: &mut Trace) {
    let mut claims = trace.claims();
    claims.retain(|&(since, claim)| {
        held(|held| {
            let known = held.checked_from.get(&claim).copied();
            // A claim that is checked from an earlier position covers this one.
            let is_new = known.is_none_or(|known| since < known);
            held.checked_from.extend(is_new.then_some((claim, since)));
            is_new
        })
    });
    subject_locks::claim_footprint(&claims, trace);
    object_names::claim_freed(&trace.freed);
    held(|held| held.covered = std::mem::take(&mut trace.covered));
}

/// Takes locks on the schema whose holders may be idle. Raises `40001` rather than keep a table's writers
/// waiting for those.
fn lock_subjects(locks: Vec<Lock>) {
    const PATIENCE: Duration = Duration::from_millis(500);
    match locks::subjects::acquire(locks, locks::tables::holds_any().then_some(PATIENCE)) {
        Ok(()) => {}
        Err(GaveUp::Deadlock) => lose_to_schema_change(),
        Err(GaveUp::OutOfPatience) => {
            fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, OPEN_MIGRATION_MESSAGE)
        }
    }
}

/// Waits until such locks are free, unless that would keep a table's writers waiting. Returns whether it has waited.
fn await_subjects(locks: Vec<Lock>) -> bool {
    !locks::tables::holds_any() && locks::subjects::await_free(locks)
}

/// Takes locks on names, whose holders are committing.
fn lock_names(locks: Vec<Lock>) {
    locks::subjects::acquire_at_commit(locks);
}

/// Whether the transaction has taken locks for all its writes.
fn takes_locks() -> bool {
    isolation::takes_write_locks()
}

/// Fails a transaction that has met the result of a concurrent schema change.
pub fn lose_to_schema_change() -> ! {
    fail(
        PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
        "could not serialize access due to concurrent schema change",
    )
}

/// For a statement after which a name may mean something else.
pub fn claim_catalog() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::CATALOG), SCHEMA);
}

/// For a statement after which a query of this relation, or of one above it, finds the rows of one more table.
pub fn claim_new_child_of(parent: Oid) {
    let Some(keys) = LockKeys::of(parent) else { return };
    claim_catalog();
    let above = compat::ancestors_of(parent).filter_map(LockKeys::of);
    for keys in above.chain([keys]) {
        transaction::claim_from(Position::FUTURE, Claim::exclusive(keys.scanners()), &keys.name);
    }
}

/// For a statement that ran against the roles as of `seen`, and set the login attributes or the
/// settings of `role`. No other schema change depends on those, so none loses to it.
pub fn claim_login(seen: Position, role: &str) {
    // An administrator's change loses to no earlier commit, but must not be open beside another job
    // that writes that row. The role's own change loses to an administrator's.
    // SAFETY: a transaction is running.
    let is_administrator = unsafe { pg_sys::has_createrole_privilege(pg_sys::GetUserId()) };
    let since = if is_administrator { Position::FUTURE_RESERVED } else { seen };
    let login = Claim::exclusive(keys::login(role));
    subject_locks::claim_by_rank(&[(seen, Claim::shared(keys::ROLES)), (since, login)]);
}

/// For a statement that may change which roles there are, or who may alter them.
pub fn claim_roles() {
    subject_locks::claim_by_rank(&[(Position::FUTURE, Claim::exclusive(keys::ROLES))]);
}

/// For a statement that takes its name from the role called `name`.
pub fn claim_role_name(name: &str) {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::role(name)), SCHEMA);
}

fn lock_and_stop_writers_of(tables: &[Class]) {
    rekeying::before_new_values(tables, |_| None);
    tables.iter().for_each(|table| stop_writers_of(table.0.oid, table.name()));
}

/// Turns away those who know a table or sequence by this name, from when the job is prepared. What
/// they have committed by then survives the change.
pub fn stop_writers_of(table: Oid, name: Name) {
    for claim in against_row_claims(&name) {
        transaction::claim_from(Position::FUTURE_RESERVED, claim, &name.relation);
    }
    let since = transaction::visible_position();
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    held(|held| held.stopped.push(Stopped { table, name, since, savepoint }));
}

pub fn has_stopped_writers_of(table: Oid) -> bool {
    HELD.with(|held| held.iter().flat_map(|it| &it.stopped).any(|it| it.table == table))
}

/// The claims that conflict with every write set that has written or locked rows of a table.
fn against_row_claims(table: &Name) -> impl Iterator<Item = Claim> + use<> {
    LockKeys::named(table).excluded_by(pg_sys::ExclusiveLock).map(Claim::exclusive)
}

/// Takes the locks that were left for the commit, and adds the last claims.
pub fn before_commit() {
    subject_locks::before_commit();
    claim_all_locked();
    if transaction::is_job() {
        epoch::before_commit();
    }
    object_names::before_commit();
}

/// Adds the claims that depend on all that a transaction with a schema change has locked.
fn claim_all_locked() {
    table_locks::claim_strong();
    let Some(stopped) = HELD.with(|held| held.as_mut().map(|it| std::mem::take(&mut it.stopped)))
    else {
        return;
    };
    await_drawers(&stopped);
    // The transaction may have used such a table after changing the names or labels that claims on
    // its rows are hashed from. Others' claims would not meet its own, so it takes the whole table.
    for Stopped { table, name, since, .. } in stopped {
        let holds = |mode| catalog::holds_lock(table, mode);
        // A sequence has no such claims, and the transaction would lose to its own ceiling. If it drew
        // from a copy instead, it has the lock that is claimed below.
        let has_rows = Class::of(table).is_none_or(|it| !it.is(pg_sys::RELKIND_SEQUENCE));
        if has_rows && (holds(pg_sys::RowShareLock) || holds(pg_sys::RowExclusiveLock)) {
            for claim in against_row_claims(&name) {
                match takes_locks() {
                    true => transaction::claim_from(since, claim, &name.relation),
                    false => transaction::claim(claim, &name.relation),
                }
            }
        } else if (pg_sys::ShareUpdateExclusiveLock..=pg_sys::AccessExclusiveLock).any(holds) {
            transaction::claim_late(Claim::exclusive(name.key()), &name.relation);
        }
    }
    if transaction::is_job() {
        stop_writers_behind_locks();
    }
}

/// Has every member hold the sequences among `stopped`, whose drawers would otherwise lose at their
/// commits. Until now they could draw, as on PostgreSQL.
fn await_drawers(stopped: &[Stopped]) {
    let lock = |Stopped { table, name, .. }: &Stopped| {
        Class::of(*table).filter(|it| it.is(pg_sys::RELKIND_SEQUENCE))?;
        Some(TableLock::known_as(*table, name.key(), pg_sys::ShareLock))
    };
    // The other members know each by its first name.
    let mut seen = FxHashSet::default();
    let shared =
        stopped.iter().filter(|it| seen.insert(it.table) && !table_locks::has_created(it.table));
    tables::lock(&shared.filter_map(lock).collect::<Vec<_>>(), Purpose::Change, true);
}

/// An applier also locks a table's indexes, and the relations that define its composite columns.
/// If it waited for a job's trial, the trial would be lost on every member, perhaps after its vote.
fn stop_writers_behind_locks() {
    let locked = catalog::locked_against_writers();
    lock_and_stop_writers_of(&tables_behind(&locked, &locked));
}

/// Has every member hold those tables from the statement on, or a sale's applier would roll the transaction back.
/// To plan a query takes a lock on each index of its tables, so a table is held as strongly as its index.
fn lock_tables_behind_locks(locked: &[Oid]) {
    let is_new =
        |&it: &Oid| !table_locks::has_created(it) && held(|held| held.looked_behind.insert(it));
    let new: Vec<_> = locked.iter().copied().filter(is_new).collect();
    let is_closed = |&&it: &&Oid| catalog::holds_lock(it, pg_sys::AccessExclusiveLock);
    let indexed: FxHashSet<_> =
        new.iter().filter(is_closed).map(|&it| catalog::table_of(it)).collect();
    let mut tables = tables_behind(&new, locked);
    tables.retain(|it| {
        !it.is(pg_sys::RELKIND_SEQUENCE)
            && !it.is(pg_sys::RELKIND_VIEW)
            && !table_locks::has_created(it.0.oid)
    });
    let lock = |table: &Class| match indexed.contains(&table.0.oid) {
        true => TableLock::on(table, pg_sys::AccessExclusiveLock),
        false => TableLock::on(table, rekeying::ROWS_LOCK),
    };
    let locks: Vec<_> = tables.iter().map(lock).collect();
    locks::missed_tables::while_taking(&locks, || tables::lock(&locks, Purpose::Guard, true));
}

/// The tables whose appliers lock one of `relations` too, but for those that are `locked` themselves.
fn tables_behind(relations: &[Oid], locked: &[Oid]) -> Vec<Class> {
    if relations.is_empty() {
        return Vec::new();
    }
    let row_types = relations.iter().filter_map(|&it| Class::of(it)).map(|it| it.0.reltype);
    let row_types =
        row_types.filter(|&it| it != Oid::INVALID).map(|it| (pg_sys::TypeRelationId, it));
    let mut tables = targets::tables_depending_on(row_types);
    tables.extend(relations.iter().map(|&it| catalog::table_of(it)));
    tables.retain(|it| !locked.contains(it));
    catalog::replicated(tables)
}

/// Certifies one change apart from the running transaction, and waits until it is applied here.
pub fn commit_apart(change: &Change, mut set: WriteSet) -> Verdict {
    subject_locks::before_commit_apart(&set.late_claims);
    // The gateway does not see this commit.
    link::ask(&Ask::Sessions(SessionAsk::MayCommit(std::process::id().cast_signed())));
    set.job.iter_mut().for_each(|job| job.running = locks::begin_wait_for_workers());
    if last_holders::has_held_advisory_lock() {
        set.locks = crate::locks::registration();
    }
    let mut changes = Vec::new();
    change.write(&mut changes);
    let encoded = codec::encode(&WriteSet { changes: &changes, ..set });
    match link::ask_for_commit(&Ask::Commit(&encoded)) {
        Answer::Verdict(Verdict::LocksLost) => crate::locks::raise_lost(),
        Answer::Verdict(verdict) => verdict,
        other => panic!("the member answered a commit with {other:?}"),
    }
}

pub fn on_savepoint_rollback(savepoint: pg_sys::SubTransactionId) {
    HELD.with(|held| {
        if let Some(held) = held {
            held.stopped.retain(|it| it.savepoint < savepoint);
            held.claimed.clear();
            held.checked_from.clear();
            held.looked_behind.clear();
            held.covered = Covered::default();
        }
    });
}
