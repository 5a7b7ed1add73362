//! The shared sequences that the running transaction has drawn from.
//!
//! On one server a draw keeps `ALTER SEQUENCE` out until its transaction ends. Here it is a claim.
//! Like that lock, it outlasts the rollback to a savepoint. It also loses to a `setval` that this
//! member had not applied when it drew, which may have given the same values back.

use interlock_link::Ask;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::Oid;
use pgrx::{PgRelation, PgSqlErrorCode};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::class_of;
use crate::capture::transaction;
use crate::data::last_change;
use crate::data::table::LockKeys;
use crate::pg::backend::{Local, now};
use crate::pg::error::fail;
use crate::pg::{isolation, link};
use crate::session;

#[derive(Clone)]
struct Draws {
    keys: LockKeys,
    /// The sequence was as of this position at the first draw.
    since: Position,
    /// It drew from an earlier lease, on a member that may have been behind.
    is_in_doubt: bool,
    /// It did so with locking on, where only a session that asks for it goes without barriers.
    is_unsynchronized: bool,
    /// None once `setval` has followed it.
    last: Option<Draw>,
}

impl Draws {
    fn claims(&self) -> impl Iterator<Item = Claim> + use<> {
        let second = self.is_unsynchronized.then(|| self.keys.unsynchronized_drawers());
        std::iter::once(self.keys.drawers()).chain(second).map(Claim::shared)
    }
}

#[derive(Clone, Copy)]
pub struct Draw {
    pub value: i64,
    /// The transaction had locked the sequence's other users out.
    pub is_under_lock: bool,
}

static DRAWS: Local<FxHashMap<u32, Draws>> = Local::new(FxHashMap::with_hasher(FxBuildHasher));

pub fn last(sequence: &PgRelation) -> Option<Draw> {
    DRAWS.with(|all| all.get(&sequence.oid().to_u32())?.last)
}

/// The value came from a lease that nothing up to `since` had voided.
pub fn note(sequence: &PgRelation, since: Position, draw: Draw) {
    if !set_last(sequence, Some(draw)) {
        // An applier releases the sequence's lock just before it shows its position.
        let since = since.max(last_change::of_lock(sequence.oid()));
        let keys = LockKeys::named(&class_of(sequence).name());
        let draws =
            Draws { keys, since, is_in_doubt: false, is_unsynchronized: false, last: Some(draw) };
        DRAWS.with(|all| all.insert(sequence.oid().to_u32(), draws));
    }
}

/// The value that was just noted may have come from a lease that is void on other members.
pub fn note_doubt(sequence: &PgRelation) {
    let is_unsynchronized = isolation::is_locking() && session::is_local();
    DRAWS.with(|all| {
        if let Some(draws) = all.get_mut(&sequence.oid().to_u32()) {
            draws.is_in_doubt = true;
            draws.is_unsynchronized |= is_unsynchronized;
        }
    });
}

/// Returns whether the transaction had drawn from it before.
pub fn set_last(sequence: &PgRelation, last: Option<Draw>) -> bool {
    DRAWS.with(|all| all.get_mut(&sequence.oid().to_u32()).map(|it| it.last = last).is_some())
}

/// Whether this member has applied no `setval` or schema change to the sequence since the first draw.
pub fn is_unchanged(sequence: &PgRelation) -> bool {
    let oid = sequence.oid();
    DRAWS.with(|all| all.get(&oid.to_u32()).is_none_or(|it| changed_at(oid) <= it.since))
}

fn changed_at(sequence: Oid) -> Position {
    last_change::of_rows(sequence).max(last_change::of_lock(sequence))
}

/// Keeps the transaction from losing to its own `setval`, which has just been applied.
pub fn pass_own_setval(sequence: &PgRelation) {
    let visible = transaction::visible_position();
    DRAWS.with(|all| all.get_mut(&sequence.oid().to_u32()).map(|it| it.since = visible));
}

/// Called when the transaction is handed off.
pub fn claim() {
    DRAWS.with(|all| {
        for draws in all.values() {
            draws
                .claims()
                .for_each(|it| transaction::claim_from(draws.since, it, &draws.keys.name));
        }
    });
}

/// Stands in for [`claim`] in a transaction that is not handed off, whose client may yet sell the values.
pub fn confirm() {
    let doubted: Vec<_> = DRAWS.with(|all| {
        let doubted = all.iter().filter(|(_, it)| it.is_in_doubt);
        doubted.map(|(&oid, it)| (Oid::from(oid), it.clone())).collect()
    });
    if doubted.is_empty() {
        return;
    }
    link::ask(&Ask::Covering(now()));
    for (sequence, draws) in doubted {
        let (since, claims) = (draws.since, draws.claims().collect());
        if changed_at(sequence) > since && transaction::has_rival_after(since, claims) {
            let message = format!("could not reserve values of sequence \"{}\"", draws.keys.name);
            fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message);
        }
    }
}

pub fn on_transaction_end() {
    DRAWS.with(FxHashMap::clear);
}
