//! What `currval` and `lastval` answer. It belongs to the client, not to the pooled backend.

use interlock_changes::schema::Name;
use pgrx::pg_sys::Oid;
use serde::{Deserialize, Serialize};

use super::private;
use crate::pg::backend::Local;
use crate::pg::catalog;

/// Sequences whose `currval` a session remembers. Past it, the one used longest ago is forgotten,
/// since all of this travels with the session.
const SEQUENCES_MAX: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// By the sequence's OID, in order of use. A client stays on one member.
    values: Vec<(u32, i64)>,
    /// The sequence that `nextval` last drew from.
    last_drawn: Option<u32>,
    /// Sequences whose OIDs went with the rollback of the transaction that created them. By these names
    /// [`restore`] finds the ones that the applier gave them.
    names: Vec<(u32, Name)>,
}

impl Memory {
    const NONE: Self = Self { values: Vec::new(), last_drawn: None, names: Vec::new() };
}

static MEMORY: Local<Memory> = Local::new(Memory::NONE);
static CHANGED: Local<bool> = Local::new(false);

pub(super) fn remember(sequence: Oid, value: i64, is_drawn: bool) {
    MEMORY.with(|memory| {
        let sequence = sequence.to_u32();
        memory.values.retain(|&(known, _)| known != sequence);
        if memory.values.len() == SEQUENCES_MAX {
            memory.values.remove(0);
        }
        memory.values.push((sequence, value));
        memory.last_drawn = is_drawn.then_some(sequence).or(memory.last_drawn);
    });
    CHANGED.set(true);
}

pub(super) fn current(sequence: Oid) -> Option<i64> {
    MEMORY.with(|memory| memory.values.iter().find(|it| it.0 == sequence.to_u32()).map(|it| it.1))
}

pub(super) fn last() -> Option<(Oid, i64)> {
    let sequence = Oid::from(MEMORY.with(|memory| memory.last_drawn)?);
    Some((sequence, current(sequence)?))
}

pub fn saved() -> Memory {
    MEMORY.with(|memory| memory.clone())
}

/// What the committing transaction leaves, if it has drawn from a sequence that it created.
pub fn with_names() -> Option<Memory> {
    let created = private::created().filter(|class| current(class.0.oid).is_some());
    let names: Vec<_> = created.map(|it| (it.0.oid.to_u32(), it.name())).collect();
    (!names.is_empty()).then(|| Memory { names, ..saved() })
}

/// A transaction must be running.
pub fn restore(mut memory: Memory) {
    CHANGED.set(!memory.names.is_empty());
    for (former, name) in std::mem::take(&mut memory.names) {
        let Some(found) = catalog::find(&name) else { continue };
        let oids = memory.values.iter_mut().map(|it| &mut it.0).chain(&mut memory.last_drawn);
        oids.filter(|oid| **oid == former).for_each(|oid| *oid = found.to_u32());
    }
    MEMORY.set(memory);
}

/// `DISCARD SEQUENCES`.
pub fn discard() {
    MEMORY.set(Memory::default());
    CHANGED.set(true);
}

/// Whether anything has changed since this was last asked.
pub fn take_changed() -> bool {
    CHANGED.with(std::mem::take)
}

/// Whether this is the `currval` of any sequence.
pub fn is_current_value(value: i64) -> bool {
    MEMORY.with(|memory| memory.values.iter().any(|it| it.1 == value))
}
