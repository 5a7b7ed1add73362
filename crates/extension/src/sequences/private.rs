//! A sequence that the running transaction created or altered has a file that nobody else sees,
//! and that a rollback discards. PostgreSQL's own code draws from it, and its state travels in
//! the transaction's write set.

use std::collections::BTreeMap;

use interlock_changes::Change;
use interlock_changes::schema::Sequence;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::{class_of, leases, store, stored};
use crate::capture::transaction;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::settings::is_client;
use crate::schema::{as_role, claims};

/// Sequences that may be private, each with whether it changed since its state was last shipped.
static TOUCHED: Local<Vec<(Oid, bool)>> = Local::new(Vec::new());

/// A sequence that is private only because it was out of reach. On one server it would have kept its
/// file, so the rollback to a savepoint must not take back what was drawn.
#[derive(Clone, Copy)]
struct Taken {
    file: Oid,
    /// The shared state that it was copied from.
    mark: (i64, bool),
    state: (i64, bool),
}

static TAKEN: Local<BTreeMap<u32, Taken>> = Local::new(BTreeMap::new());

pub fn is_private(sequence: &PgRelation) -> bool {
    compat::has_file_of_this_transaction(sequence)
}

/// Makes the sequence private if an applier could not change it while this transaction lasts.
/// If a savepoint's rollback has discarded an earlier copy, it goes on from where that had got to.
pub fn take_if_out_of_reach(sequence: &PgRelation) -> bool {
    let class = class_of(sequence);
    // SAFETY: the sequence is open.
    let is_locked =
        unsafe { pg_sys::CheckRelationLockedByMe(sequence.as_ptr(), pg_sys::ShareLock as _, true) };
    let earlier = TAKEN.with(|all| all.get(&sequence.oid().to_u32()).copied());
    if !(is_locked || earlier.is_some() || claims::is_out_of_reach(&class.name())) {
        return false;
    }
    take(sequence);
    let mark = stored(sequence);
    let state = earlier.map_or(mark, |it| it.state);
    // Others may have been given the same values since.
    if earlier.is_some_and(|it| it.mark != mark) {
        leases::give_up(sequence);
    }
    if state != mark {
        note_changed(&[sequence.oid()]);
        restore(sequence, state);
    }
    let taken = Taken { file: class_of(sequence).0.relfilenode, mark, state };
    TAKEN.with(|all| all.insert(sequence.oid().to_u32(), taken));
    true
}

/// Puts back what the client had the right to do when it drew, whatever it may do now.
fn restore(sequence: &PgRelation, (last_value, is_called): (i64, bool)) {
    // SAFETY: a plain global. After an error, the abort restores it.
    let was_read_only = unsafe { (&raw mut pg_sys::XactReadOnly).replace(false) };
    as_role(pg_sys::BOOTSTRAP_SUPERUSERID.into(), 0, || store(sequence, last_value, is_called));
    // SAFETY: as above.
    unsafe { pg_sys::XactReadOnly = was_read_only };
}

/// Call after PostgreSQL's own code has drawn from the sequence, or set it.
pub fn note_state(sequence: &PgRelation) {
    let (oid, file) = (sequence.oid().to_u32(), class_of(sequence).0.relfilenode);
    if let Some(taken) = TAKEN.with(|all| all.get(&oid).copied()).filter(|it| it.file == file) {
        let state = stored(sequence);
        TAKEN.with(|all| all.insert(oid, Taken { state, ..taken }));
    }
}

/// Makes the sequence private, so that what is done to it commits with the transaction.
pub fn take(sequence: &PgRelation) {
    transaction::excused(|| compat::copy_to_new_file(sequence.oid()));
    claims::claim_locked(&[]);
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
    let taken: Vec<Oid> = TAKEN.with(|all| all.keys().map(|&it| it.into()).collect());
    for class in catalog::replicated(taken) {
        let sequence = catalog::open(class.0.oid, pg_sys::RowExclusiveLock);
        if !is_private(&sequence) {
            take_if_out_of_reach(&sequence);
        }
    }
    let changed: Vec<Oid> = TOUCHED.with(|touched| {
        touched.iter_mut().filter_map(|it| std::mem::take(&mut it.1).then_some(it.0)).collect()
    });
    for class in catalog::replicated(changed) {
        let sequence = catalog::open(class.0.oid, pg_sys::AccessShareLock);
        if is_private(&sequence) {
            let (last_value, is_called) = stored(&sequence);
            let state = Sequence { name: class.name(), last_value, is_called, voids_leases: true };
            transaction::push(&Change::Sequence(state));
            // The page may be written in place, so all earlier commits must be visible first.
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

pub fn on_transaction_end() {
    TOUCHED.with(Vec::clear);
    TAKEN.with(BTreeMap::clear);
}
