//! The claims of schema changes and of table locks, which decide what they conflict with.
//!
//! This file adds a schema change's claims to the write set. `footprint/` finds those on the
//! catalogs, `table_locks.rs` those for locks, and `in_flight.rs` those against writers whose
//! tables it did not lock. Safety rests on these alone. `fences.rs` and `lock_transfer.rs` only
//! help the transaction to win.
//!
//! A claim is checked against the commits after some position. One from [`Position::FUTURE`]
//! therefore never loses, and is there to make later write sets lose.

pub mod fences;
pub mod footprint;
pub mod in_flight;
pub mod lock_statement;
pub mod lock_transfer;
pub mod snapshots;
pub mod table_locks;

use interlock_changes::schema::Name;
use interlock_changes::{Change, keys};
use interlock_link::{BackendReply, BackendRpc};
use interlock_writeset::{Claim, Key, Position, Verdict, WriteSet, codec};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::{FxHashMap, FxHashSet};

use self::footprint::{AlreadyClaimed, CatalogAccess};
use super::record::effects::Effects;
use super::record::targets;
use crate::capture::transaction;
use crate::data::table::LockKeys;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::link;

/// What an error names as the cause of a conflict that concerns no one table.
const SCHEMA: &str = "the schema";

/// What the running transaction's schema changes have claimed so far.
#[derive(Default)]
struct SchemaClaims {
    /// Saves repeating every claim at each statement of a long migration.
    claimed: FxHashSet<Key>,
    /// The same for the claims on the schema.
    checked_from: FxHashMap<Claim, Position>,
    covered: AlreadyClaimed,
    renamed_a_schema: bool,
    /// Tables whose writers are stopped although it has not locked them, by every name they have had.
    stopped: Vec<(Oid, Name)>,
}

static HELD: Local<Option<SchemaClaims>> = Local::new(None);

fn held<R>(use_it: impl FnOnce(&mut SchemaClaims) -> R) -> R {
    HELD.with(|held| use_it(held.get_or_insert_default()))
}

/// Takes the lock that an applier holds exclusively while it commits a schema change.
pub fn lock_schema_commits(mode: u32) {
    // SAFETY: an advisory tag needs no object behind it.
    unsafe { pg_sys::LockDatabaseObject(pg_sys::ExtensionRelationId, Oid::INVALID, 0, mode as _) };
}

/// Waits for any schema change that is committing, and returns a position whose schema this
/// backend's caches have caught up with. A commit is visible a moment before it invalidates them,
/// and locks are released only after that.
pub fn settled_position() -> Position {
    let position = transaction::visible_position();
    lock_schema_commits(pg_sys::ShareLock);
    // SAFETY: the lock was just taken.
    unsafe {
        let mode = pg_sys::ShareLock as _;
        pg_sys::UnlockDatabaseObject(pg_sys::ExtensionRelationId, Oid::INVALID, 0, mode);
    }
    position
}

/// Claims every table that the transaction has locked against writers. The statement checked
/// them as they stand now, and nothing can have been applied to them since it took the lock.
/// If the transaction goes on to use rows, [`table_locks`] claims more.
pub fn claim_locked(created: &[Oid]) {
    let locked = catalog::locked_against_writers();
    let locked = catalog::lockable(locked);
    let is_new = |table: &&Class| {
        let key = table.name().key();
        !created.contains(&table.0.oid) && !held(|held| held.claimed.contains(&key))
    };
    fences::raise_after_lock(locked.iter().filter(is_new).map(|table| table.0.oid));
    table_locks::note_locked(&locked, created);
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
        }
    }
}

/// Aborts the writers of the tables that have one of `renamed` as an index with an expression or a
/// predicate. Their write sets name it for each entry, and renaming it does not lock its table.
pub fn claim_index_names(renamed: &[Oid]) {
    let sql = c"SELECT indrelid FROM pg_index
                WHERE indexrelid = ANY ($1) AND (indexprs IS NOT NULL OR indpred IS NOT NULL)";
    let tables = catalog::query_oids(sql, renamed);
    catalog::replicated(tables).iter().for_each(|table| stop_writers_of(table.0.oid, table.name()));
}

/// Takes the record of what earlier statements have claimed. [`claim_footprint`] puts it back.
pub fn take_covered() -> AlreadyClaimed {
    HELD.with(|held| held.as_mut().map(|it| std::mem::take(&mut it.covered)).unwrap_or_default())
}

/// Adds the claims of a statement on the catalogs.
pub fn claim_footprint(access: &mut CatalogAccess) {
    for (since, claim) in access.claims() {
        let is_new = held(|held| {
            let known = held.checked_from.get(&claim).copied();
            // A claim that is checked from an earlier position covers this one.
            let is_new = known.is_none_or(|known| since < known);
            held.checked_from.extend(is_new.then_some((claim, since)));
            is_new
        });
        if is_new {
            transaction::claim_from(since, claim, SCHEMA);
        }
    }
    held(|held| held.covered = std::mem::take(&mut access.covered));
}

/// Fails a transaction that has met the result of a concurrent schema change.
pub fn lose_to_schema_change() -> ! {
    fail(
        PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
        "could not serialize access due to concurrent schema change",
    )
}

/// Aborts the write sets in flight that depend on what a name means. It is for a statement after
/// which a name may lead elsewhere, or nowhere.
pub fn claim_names() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::CATALOG), SCHEMA);
}

/// Adds the claims of a statement that only set the login attributes or the settings of `role`,
/// against the roles as of `seen`. No other schema change depends on those, so none loses to it.
pub fn claim_login(seen: Position, role: &str) {
    transaction::claim_from(seen, Claim::shared(keys::ROLES), SCHEMA);
    // An administrator's change loses to no earlier commit, but must not be open beside another job
    // that writes that row. The role's own change loses to an administrator's.
    // SAFETY: a transaction is running.
    let is_administrator = unsafe { pg_sys::has_createrole_privilege(pg_sys::GetUserId()) };
    let since = if is_administrator { Position::FUTURE_RESERVED } else { seen };
    transaction::claim_from(since, Claim::exclusive(keys::login(role)), SCHEMA);
}

/// Makes concurrent changes of a role's login lose. It is for a statement that may change which
/// roles there are, or who may alter them.
pub fn claim_roles() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::ROLES), SCHEMA);
}

/// Aborts the write sets in flight that name the role called `name`, which is being renamed.
pub fn claim_role_name(name: &str) {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::role(name)), SCHEMA);
}

/// Aborts the write sets that know a table or sequence by this name, from when the job is prepared.
/// What they have committed by then survives the change.
pub fn stop_writers_of(table: Oid, name: Name) {
    for claim in against_row_claims(&name) {
        transaction::claim_from(Position::FUTURE_RESERVED, claim, &name.relation);
    }
    held(|held| held.stopped.push((table, name)));
}

/// The claims that conflict with every write set that has written or locked rows of a table.
fn against_row_claims(table: &Name) -> impl Iterator<Item = Claim> + use<> {
    LockKeys::named(table).excluded_by(pg_sys::ExclusiveLock).map(Claim::exclusive)
}

/// Adds the claims that depend on all that a transaction with a schema change has locked.
pub fn before_commit() {
    table_locks::claim_strong();
    let Some(stopped) = HELD.with(|held| held.as_mut().map(|it| std::mem::take(&mut it.stopped)))
    else {
        return;
    };
    // The transaction may have used such a table after changing the names or labels that claims on
    // its rows are hashed from. Others' claims would not meet its own, so it takes the whole table.
    for (table, name) in stopped {
        let holds = |mode| catalog::holds_lock(table, mode);
        if holds(pg_sys::RowShareLock) || holds(pg_sys::RowExclusiveLock) {
            against_row_claims(&name).for_each(|claim| transaction::claim(claim, &name.relation));
        } else if (pg_sys::ShareUpdateExclusiveLock..=pg_sys::AccessExclusiveLock).any(holds) {
            transaction::claim_late(Claim::exclusive(name.key()), &name.relation);
        }
    }
    if transaction::is_job() {
        stop_writers_behind_locks();
    }
}

/// Stops the writers of the tables whose indexes or composite types the transaction has locked. An
/// applier locks those too. If it waited for a job's trial, the trial would be lost on every
/// member, perhaps after its vote.
fn stop_writers_behind_locks() {
    let locked = catalog::locked_against_writers();
    let row_types = locked.iter().filter_map(|&it| Class::of(it)).map(|it| it.0.reltype);
    let row_types =
        row_types.filter(|&it| it != Oid::INVALID).map(|it| (pg_sys::TypeRelationId, it));
    let mut tables = targets::tables_depending_on(row_types);
    tables.extend(locked.iter().map(|&it| catalog::table_of(it)));
    for table in catalog::replicated(tables).iter().filter(|it| !locked.contains(&it.0.oid)) {
        stop_writers_of(table.0.oid, table.name());
    }
}

/// Aborts every write set in flight, by claiming the schema epoch, which they all share.
pub fn advance_epoch() {
    transaction::claim_from(Position::FUTURE, Claim::exclusive(keys::SCHEMA_EPOCH), SCHEMA);
}

/// Notes that the transaction has renamed a schema, for [`blocks_separate_commit`].
pub fn note_renamed_schema() {
    held(|held| held.renamed_a_schema = true);
}

/// Whether this transaction would make a [separate commit](commit_separately) to the relation fail.
/// That would run into our own fence, or use a name that only we can see.
pub fn blocks_separate_commit(name: &Name) -> bool {
    fences::covers(name.key())
        || HELD.with(|held| held.as_ref().is_some_and(|it| it.renamed_a_schema))
}

/// Certifies one change in a write set of its own, outside the running transaction, and waits until
/// it is applied here.
pub fn commit_separately(change: &Change, mut set: WriteSet) -> Verdict {
    set.job.iter_mut().for_each(|job| job.running = transaction::begin_wait_for_workers());
    let mut changes = Vec::new();
    change.write(&mut changes);
    let encoded = codec::encode(&WriteSet { changes: &changes, ..set });
    let call = if matches!(change, Change::Schema(_)) { link::call_for_commit } else { link::call };
    match call(&BackendRpc::Commit(&encoded)) {
        BackendReply::Verdict(verdict) => verdict,
        other => panic!("the member answered a commit with {other:?}"),
    }
}

/// Forgets what was claimed, since those claims may have gone with the savepoint.
pub fn on_savepoint_rollback() {
    HELD.with(|held| {
        if let Some(held) = held {
            held.claimed.clear();
            held.checked_from.clear();
            held.covered = AlreadyClaimed::default();
        }
    });
}

/// Forgets the transaction's claims.
pub fn on_transaction_end() {
    HELD.set(None);
}
