//! The locks that stand for claims on the schema, so that those fail no `COMMIT`.
//!
//! A claim has two sides. It can lose to a rival, against which it takes a *reader's* lock, and it can beat
//! others, for which it takes a *writer's*. Only a reader and a writer conflict. A transaction block that
//! takes locks gets both at its statement. Any other transaction's client is told of a loss with that
//! statement, or retries. So it takes only the writer's, as it commits.

use interlock_changes::footprint::Subject;
use interlock_changes::keys;
use interlock_link::{Lock, LockMode, SchemaUse};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::pg_sys;
use rustc_hash::FxHashSet;

use super::footprint::Trace;
use super::{SCHEMA, await_subjects, epoch, lock_subjects, lose_to_schema_change};
use crate::capture::transaction;
use crate::data::last_change;
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

/// The writers' locks that the transaction will take as it commits.
static DEFERRED: PerTransaction<Vec<Lock>> = PerTransaction::new(Vec::new());

/// Whether the transaction will end with a `COMMIT` that must not fail.
fn is_protected() -> bool {
    // SAFETY: it only reads the transaction's state.
    isolation::takes_write_locks() && unsafe { pg_sys::IsTransactionBlock() }
}

pub fn reader(key: Key) -> Lock {
    Lock { key, mode: LockMode::Schema(SchemaUse::Read) }
}

pub fn writer(key: Key) -> Lock {
    Lock { key, mode: LockMode::Schema(SchemaUse::Write) }
}

fn key_of(claim: Claim) -> Key {
    if claim.mode() == Mode::Shared { keys::within(claim.key(), b"shared") } else { claim.key() }
}

fn can_lose(&&(since, _): &&(Position, Claim)) -> bool {
    ![Position::FUTURE, Position::FUTURE_RESERVED].contains(&since)
}

/// A shared claim that can lose is a mere reader's, and beats nobody.
fn writers_for(claims: &[(Position, Claim)]) -> impl Iterator<Item = Lock> {
    let can_win = |it: &&(Position, Claim)| it.1.mode() != Mode::Shared || !can_lose(it);
    claims.iter().filter(can_win).map(|it| writer(key_of(it.1)))
}

/// Adds a statement's claims on the schema, each with the position to check it from. Raises `40001` if the
/// transaction would otherwise learn of its loss from its `COMMIT`.
pub fn claim(claims: &[(Position, Claim)]) {
    claim_with(claims, |lock| [lock]);
}

/// The highest rank. The others are those of an ordinary role and of one with `CREATEROLE`.
const SUPERUSER: u8 = 2;

fn own_rank() -> u8 {
    // SAFETY: a transaction is running. A superuser has both.
    unsafe {
        u8::from(pg_sys::has_createrole_privilege(pg_sys::GetUserId()))
            + u8::from(pg_sys::superuser())
    }
}

/// Like [`claim`], for claims on roles. A writer passes the readers who have less power over roles than it has,
/// and they lose at their commits. Otherwise any role could hold off its own lock-out.
pub fn claim_by_rank(claims: &[(Position, Claim)]) {
    let own = own_rank();
    claim_with(claims, |Lock { key, mode }| {
        let highest = if mode == LockMode::Schema(SchemaUse::Write) { SUPERUSER } else { own };
        (own..=highest).map(move |rank| Lock { key: keys::within(key, &[rank]), mode })
    });
}

/// Like [`claim`], for the claims of `trace`. A migration reads its own roles by its rank, and one who revokes
/// their memberships passes the lower ranks. Every other writer waits for all.
pub fn claim_footprint(claims: &[(Position, Claim)], trace: &Trace) {
    let key = |it: &Subject| key_of(Claim::exclusive(it.key()));
    let own_roles: FxHashSet<_> = trace.own_roles.iter().map(key).collect();
    let globals: FxHashSet<_> = trace.written_globals().map(key).collect();
    let own = own_rank();
    claim_with(claims, |Lock { key, mode }| {
        let ranks = match mode {
            LockMode::Schema(SchemaUse::Read) if own_roles.contains(&key) => own..=own,
            LockMode::Schema(SchemaUse::Write) if globals.contains(&key) => {
                (if trace.revokes_role { own } else { 0 })..=SUPERUSER
            }
            _ => SUPERUSER..=SUPERUSER,
        };
        // The highest rank has the subject's own key.
        let ranked = move |rank| if rank == SUPERUSER { key } else { keys::within(key, &[rank]) };
        ranks.map(move |rank| Lock { key: ranked(rank), mode })
    });
}

fn claim_with<L: IntoIterator<Item = Lock>>(
    claims: &[(Position, Claim)],
    stand_for: impl Fn(Lock) -> L,
) {
    claims.iter().for_each(|&(since, claim)| transaction::claim_from(since, claim, SCHEMA));
    if !is_protected() {
        return lock_as_writer(writers_for(claims).flat_map(stand_for));
    }
    let exposed: Vec<_> = claims.iter().filter(can_lose).collect();
    let readers = exposed.iter().flat_map(|it| it.1.rivals()).map(key_of);
    let locks = readers.map(reader).chain(writers_for(claims)).flat_map(stand_for);
    lock_subjects(locks.chain([reader(keys::SCHEMA_EPOCH)]).collect());
    epoch::check();
    for run in exposed.chunk_by(|one, other| one.0 == other.0) {
        lose_to_any_rival(run[0].0, run.iter().map(|it| it.1));
    }
}

/// Takes writers' locks, now or as the transaction commits.
pub fn lock_as_writer(locks: impl Iterator<Item = Lock>) {
    match is_protected() {
        true => lock_subjects(locks.collect()),
        false => DEFERRED.with(|all| all.extend(locks)),
    }
}

/// Raises `40001` if a schema change that is visible here has beaten one of these claims.
pub fn lose_to_any_rival(since: Position, claims: impl IntoIterator<Item = Claim>) {
    if last_change::of_schema() > since
        && transaction::known_rival(since, keys::CATALOG, Vec::from_iter(claims)).is_some()
    {
        lose_to_schema_change();
    }
}

/// Waits for the open migrations that are in the way of a statement which will probably read and write these
/// subjects. It does so before the statement locks any table. Returns whether there were any.
pub fn await_related(read: &[Key], written: impl Iterator<Item = Key>) -> bool {
    let read = read.iter().copied().filter(|_| is_protected());
    await_subjects(read.map(reader).chain(written.map(writer)).collect())
}

/// For a write set with these claims that is certified apart from the transaction.
pub fn before_commit_apart(claims: &[(Position, Claim)]) {
    lock_subjects(writers_for(claims).collect());
}

pub fn before_commit() {
    if DEFERRED.with(|all| !all.is_empty()) {
        lock_subjects(DEFERRED.with(std::mem::take));
    }
}
