//! Remembers what `currval` and `lastval` answer. That belongs to the client, not to the pooled
//! backend, so it is saved and restored with the session.

use interlock_changes::schema::Name;
use pgrx::pg_sys::Oid;
use serde::{Deserialize, Serialize};

use crate::pg::backend::Local;
use crate::pg::catalog;
use crate::sequences::private;

/// Sequences whose `currval` a session remembers. Past it, the one used longest ago is forgotten,
/// since all of this travels with the session.
const SEQUENCES_MAX: usize = 256;

/// One session's `currval` of each sequence, and its `lastval`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CurrentValues {
    /// By the sequence's OID, in order of use. A client stays on one member.
    values: Vec<(u32, i64)>,
    /// The sequence that `nextval` last drew from.
    last_drawn: Option<u32>,
    /// The names of sequences whose OIDs went with the rollback of the transaction that created
    /// them. [`restore`] finds the OIDs that the applier gave them.
    names: Vec<(u32, Name)>,
}

impl CurrentValues {
    const NONE: Self = Self { values: Vec::new(), last_drawn: None, names: Vec::new() };
}

static CURRENT: Local<CurrentValues> = Local::new(CurrentValues::NONE);
static CHANGED: Local<bool> = Local::new(false);

/// Sets a sequence's `currval`.
pub(super) fn set_current(sequence: Oid, value: i64) {
    CURRENT.with(|current| {
        let sequence = sequence.to_u32();
        current.values.retain(|&(known, _)| known != sequence);
        if current.values.len() == SEQUENCES_MAX {
            current.values.remove(0);
        }
        current.values.push((sequence, value));
    });
    CHANGED.set(true);
}

/// Notes the value that `nextval` has returned, for both `currval` and `lastval`.
pub fn note_drawn(sequence: Oid, value: i64) {
    set_current(sequence, value);
    CURRENT.with(|current| current.last_drawn = Some(sequence.to_u32()));
}

/// A sequence's `currval`, if the session has one.
pub(super) fn current(sequence: Oid) -> Option<i64> {
    CURRENT
        .with(|current| current.values.iter().find(|it| it.0 == sequence.to_u32()).map(|it| it.1))
}

/// The sequence that `nextval` last drew from, and its `currval`.
pub(super) fn last() -> Option<(Oid, i64)> {
    let sequence = Oid::from(CURRENT.with(|current| current.last_drawn)?);
    Some((sequence, current(sequence)?))
}

/// A copy of the session's values, to take to another backend.
pub fn saved() -> CurrentValues {
    CURRENT.with(|current| current.clone())
}

/// What the committing transaction leaves, if it has drawn from a sequence that it created.
pub fn with_names() -> Option<CurrentValues> {
    let created = private::created().filter(|class| current(class.0.oid).is_some());
    let names: Vec<_> = created.map(|class| (class.0.oid.to_u32(), class.name())).collect();
    (!names.is_empty()).then(|| CurrentValues { names, ..saved() })
}

/// Gives this backend a session's values. A transaction must be running.
pub fn restore(mut current: CurrentValues) {
    CHANGED.set(!current.names.is_empty());
    for (former, name) in std::mem::take(&mut current.names) {
        let Some(found) = catalog::find(&name) else { continue };
        let oids = current.values.iter_mut().map(|it| &mut it.0).chain(&mut current.last_drawn);
        oids.filter(|oid| **oid == former).for_each(|oid| *oid = found.to_u32());
    }
    CURRENT.set(current);
}

/// Forgets all values, for `DISCARD SEQUENCES`.
pub fn discard() {
    CURRENT.set(CurrentValues::default());
    CHANGED.set(true);
}

/// Whether anything has changed since this was last asked.
pub fn take_changed() -> bool {
    CHANGED.with(std::mem::take)
}

/// Whether this is the `currval` of any sequence.
pub fn is_current_value(value: i64) -> bool {
    CURRENT.with(|current| current.values.iter().any(|it| it.1 == value))
}
