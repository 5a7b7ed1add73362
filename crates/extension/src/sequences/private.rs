//! A sequence that the running transaction created or altered has a file that nobody else sees,
//! and that a rollback discards. PostgreSQL's own code draws from it, and its state travels in
//! the transaction's write set.

use std::collections::BTreeMap;

use interlock_changes::Change;
use interlock_changes::schema::Sequence;
use interlock_changes::sequence::{State, Values};
use interlock_writeset::Position;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::set::{self, Cause};
use super::{class_of, page};
use crate::capture::transaction;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::is_client;
use crate::schema::claims::{self, fences};
use crate::write_set;

/// For each so many values that have been drawn from a copy, its shared ceiling is raised by one more
/// than is needed. So a bulk load costs few commits, and a few draws leave no gap.
const DRAWS_PER_SPARE_VALUE: u64 = 4;

/// Sequences that may be private, each with whether it changed since its state was last shipped.
static TOUCHED: PerTransaction<Vec<(Oid, bool)>> =
    PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// A private copy that one server would not have made. No rollback may take back what is drawn from
/// it, so the shared page's ceiling is kept ahead of it.
#[derive(Clone, Copy)]
struct Taken {
    file: Oid,
    /// The shared page has held this from position `seen` on.
    ceiling: State,
    seen: Position,
    draws: u64,
}

static TAKEN: PerTransaction<BTreeMap<u32, Taken>> = PerTransaction::new(BTreeMap::new());

pub fn is_private(sequence: &PgRelation) -> bool {
    compat::has_file_of_this_transaction(sequence)
}

/// Whether the transaction keeps everybody else from the sequence, as after renaming it. The counter
/// would refuse it too.
pub(super) fn is_locked(sequence: &PgRelation) -> bool {
    // SAFETY: the sequence is open.
    let has_lock =
        unsafe { pg_sys::CheckRelationLockedByMe(sequence.as_ptr(), pg_sys::ShareLock as _, true) };
    has_lock || fences::encloses(class_of(sequence).name().key())
}

/// Makes the sequence private, so that its state commits with the transaction.
pub(super) fn take(sequence: &PgRelation) {
    write_set::excused(|| compat::copy_to_new_file(sequence.oid()));
    claims::claim_locked(&[]);
    let (file, seen) = (class_of(sequence).0.relfilenode, claims::settled_position());
    let taken = Taken { file, ceiling: page::read(sequence), seen, draws: 0 };
    TAKEN.with(|all| all.insert(sequence.oid().to_u32(), taken));
}

/// PostgreSQL's own `nextval`.
pub(super) fn draw(sequence: &PgRelation) -> i64 {
    note_changed(&[sequence.oid()]);
    let value = compat::next_value(sequence.oid());
    keep_ceiling_ahead(sequence, (value, true), Cause::Ceiling);
    value
}

/// PostgreSQL's own `setval`.
pub(super) fn set(sequence: &PgRelation, state: State) {
    note_changed(&[sequence.oid()]);
    keep_ceiling_ahead(sequence, state, Cause::Setval);
    page::write(sequence, state);
}

fn keep_ceiling_ahead(sequence: &PgRelation, state: State, cause: Cause) {
    let (oid, file) = (sequence.oid().to_u32(), class_of(sequence).0.relfilenode);
    let Some(mut taken) = TAKEN.with(|all| all.get(&oid).copied()).filter(|it| it.file == file)
    else {
        return;
    };
    let limits = page::limits(sequence);
    let is_beyond = limits.is_beyond(state, taken.ceiling);
    if is_beyond {
        let spare = if cause == Cause::Ceiling { taken.draws / DRAWS_PER_SPARE_VALUE } else { 0 };
        let spare = Values::after(state, limits, spare).filter(|_| spare > 0).map(|it| it.end());
        taken.ceiling = spare.filter(|&it| limits.is_beyond(it, state)).unwrap_or(state);
    }
    // The counter may have values below a `setval`, even under the same ceiling. This ends it.
    if is_beyond || cause == Cause::Setval {
        set::raise_past_lock(sequence, taken.ceiling, taken.seen, cause);
        taken.seen = transaction::visible_position();
    }
    taken.draws += 1;
    TAKEN.with(|all| all.insert(oid, taken));
}

/// Takes note of those among `relations` that are replicated sequences.
pub fn note_changed(relations: &[Oid]) {
    let is_sequence = |class: Class| class.is(pg_sys::RELKIND_SEQUENCE) && class.is_replicated();
    for &sequence in relations.iter().filter(|_| is_client()) {
        let is_known = TOUCHED.with(|touched| {
            touched.iter_mut().rfind(|it| it.0 == sequence).map(|it| it.1 = true).is_some()
        });
        if !is_known && Class::of(sequence).is_some_and(is_sequence) {
            TOUCHED.with(|touched| touched.push((sequence, true)));
        }
    }
}

/// Called before each schema change, which may rename a sequence or check its state, and before
/// the commit.
pub fn ship_changed() {
    let changed: Vec<Oid> = TOUCHED.with(|touched| {
        touched.iter_mut().filter_map(|it| std::mem::take(&mut it.1).then_some(it.0)).collect()
    });
    for class in catalog::replicated(changed) {
        let sequence = catalog::open(class.0.oid, pg_sys::AccessShareLock);
        if is_private(&sequence) {
            let (last_value, is_called) = page::read(&sequence);
            let state = Sequence { name: class.name(), last_value, is_called, voids_leases: true };
            transaction::push(&Change::Sequence(state));
            // A job writes it to a new file, so a backup has it with the transaction's rows or not at all.
            transaction::make_job("setval");
            transaction::set_alone();
        }
    }
}

/// The replicated sequences that the running transaction has created and used.
pub(super) fn created() -> impl Iterator<Item = Class> {
    let touched: Vec<Oid> = TOUCHED.with(|touched| touched.iter().map(|it| it.0).collect());
    catalog::replicated(touched).into_iter().filter(|class| {
        compat::is_created_by_this_transaction(&catalog::open(class.0.oid, pg_sys::AccessShareLock))
    })
}

/// The rollback may have dropped a shipped state, but does not take back the values drawn.
pub fn on_savepoint_rollback() {
    TOUCHED.with(|touched| touched.iter_mut().for_each(|it| it.1 = true));
}
