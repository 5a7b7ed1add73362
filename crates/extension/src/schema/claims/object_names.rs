//! Keeps the names by which `reg*` and `aclitem` values travel from being freed on the way.
//!
//! A write set claims each name that it spells, from when it looked that up. A change that drops or renames
//! the object beats that claim. Both lock the name only as they commit, so neither waits for an idle transaction.

use std::collections::BTreeSet;

use interlock_changes::footprint::Subject;
use interlock_changes::keys;
use interlock_link::Lock;
use interlock_writeset::{Claim, Key, Position};
use pgrx::pg_sys::Oid;

use super::subject_locks::{lock_as_writer, reader, writer};
use super::{SCHEMA, footprint, lock_names, lock_subjects, renames};
use crate::capture::transaction;
use crate::data::values::names;
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;

/// The objects that the rows being encoded have named so far, each by its catalog and its OID.
static SPELLED: PerClient<BTreeSet<(u32, u32)>> = PerClient::new(BTreeSet::new());

/// The locks on the names that the transaction has freed.
static FREED: PerTransaction<Vec<Lock>> = PerTransaction::new(Vec::new());

static IS_COMMITTING: PerTransaction<bool> = PerTransaction::new(false);

/// Claims the names that `encode` spells.
pub fn claim_spelled_by(encode: impl FnOnce()) {
    SPELLED.with(BTreeSet::clear);
    names::BEFORE_SPELLING.during(Some(claim), encode);
}

fn claim(catalog: Oid, object: Oid) {
    if !SPELLED.with(|all| all.insert((catalog.to_u32(), object.to_u32()))) {
        return;
    }
    let takes_locks = super::takes_locks();
    let mut locked = BTreeSet::new();
    loop {
        let since = renames::hear();
        let parts = footprint::parts_of_name((catalog, object));
        if !takes_locks || parts.is_subset(&locked) {
            let claims = parts.iter().map(|it| Claim::shared(it.key_of_name()));
            return claims.for_each(|claim| transaction::claim_from(since, claim, SCHEMA));
        }
        // It may yet be idle, so a change must meet it at a statement.
        if !IS_COMMITTING.get() {
            lock_subjects(parts.iter().map(|it| reader(key_of_early_use(it))).collect());
        }
        lock_names(parts.iter().map(|it| reader(it.key_of_name())).collect());
        locked = parts;
    }
}

/// What a writer locks who has looked this name up before its commit. It keeps out only those who free the name.
pub fn key_of_early_use(subject: &Subject) -> Key {
    keys::within(subject.key_of_name(), b"early")
}

/// For a statement after which the names of these subjects may lead elsewhere, or nowhere.
pub fn claim_freed(freed: &BTreeSet<Subject>) {
    lock_as_writer(freed.iter().map(|it| writer(key_of_early_use(it))));
    for key in freed.iter().map(Subject::key_of_name) {
        transaction::claim_from(Position::FUTURE, Claim::exclusive(key), SCHEMA);
        FREED.with(|all| all.push(writer(key)));
    }
}

pub fn before_commit() {
    IS_COMMITTING.set(true);
    lock_names(FREED.with(std::mem::take));
}
