//! A sequence that the running transaction created or altered has a file that nobody else sees,
//! and that a rollback discards. PostgreSQL's own code draws from it, and its state travels in
//! the transaction's write set.

use interlock_changes::Change;
use interlock_changes::schema::Sequence;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::{class_of, stored};
use crate::backend::Local;
use crate::schema::catalog::{self, Class};
use crate::schema::claims;
use crate::settings::is_client;
use crate::{compat, transaction};

/// Sequences that may be private, each with whether it changed since its state was last shipped.
static TOUCHED: Local<Vec<(Oid, bool)>> = Local::new(Vec::new());

pub fn is_private(sequence: &PgRelation) -> bool {
    compat::has_file_of_this_transaction(sequence)
}

/// Makes the sequence private if an applier could not change it while this transaction lasts.
pub fn take_if_out_of_reach(sequence: &PgRelation) -> bool {
    let class = class_of(sequence);
    // SAFETY: the sequence is open.
    let is_locked =
        unsafe { pg_sys::CheckRelationLockedByMe(sequence.as_ptr(), pg_sys::ShareLock as _, true) };
    if !(is_locked || claims::is_out_of_reach(&class.name())) {
        return false;
    }
    take(sequence);
    true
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
    let changed: Vec<Oid> = TOUCHED.with(|touched| {
        touched.iter_mut().filter_map(|it| std::mem::take(&mut it.1).then_some(it.0)).collect()
    });
    for class in catalog::replicated(changed) {
        let sequence = catalog::open(class.0.oid, pg_sys::AccessShareLock);
        if is_private(&sequence) {
            let (last_value, is_called) = stored(&sequence);
            let state = Sequence { name: class.name(), last_value, is_called, voids_leases: true };
            transaction::push(&Change::Sequence(state));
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
}
