//! What `currval` and `lastval` answer. It belongs to the client, not to the pooled backend.

use interlock_changes::schema::Name;
use pgrx::pg_sys::Oid;
use serde::{Deserialize, Serialize};

use super::ranges::Moment;
use super::{leases, private};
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
    notes: Vec<(u32, Note)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Note {
    /// Its OID went with the rollback of the transaction that created it. By this name [`restore`]
    /// finds the one that the applier gave it.
    Named(Name),
    /// Its value came from a lease at this moment.
    Leased { at: Moment, is_told: bool },
}

impl Memory {
    const NONE: Self = Self { values: Vec::new(), last_drawn: None, notes: Vec::new() };
}

static MEMORY: Local<Memory> = Local::new(Memory::NONE);
static CHANGED: Local<bool> = Local::new(false);

pub(super) fn remember(sequence: Oid, value: i64, is_drawn: bool) {
    MEMORY.with(|memory| {
        let sequence = sequence.to_u32();
        memory.values.retain(|&(known, _)| known != sequence);
        if memory.values.len() == SEQUENCES_MAX {
            let (oldest, _) = memory.values.remove(0);
            memory.notes.retain(|it| it.0 != oldest);
        }
        memory.notes.retain(|it| it.0 != sequence);
        memory.values.push((sequence, value));
        memory.last_drawn = is_drawn.then_some(sequence).or(memory.last_drawn);
    });
    CHANGED.set(true);
}

pub(super) fn current(sequence: Oid) -> Option<i64> {
    MEMORY.with(|memory| memory.values.iter().find(|it| it.0 == sequence.to_u32()).map(|it| it.1))
}

/// The value that was just remembered has come from a lease.
pub(super) fn note_leased(sequence: Oid, value: i64, at: Moment, is_told: bool) {
    MEMORY.with(|memory| memory.notes.push((sequence.to_u32(), Note::Leased { at, is_told })));
    if is_told {
        leases::note_told(sequence, value, at);
    }
}

/// The client may learn the current values of the chosen sequences.
pub(super) fn note_told(is_chosen: impl Fn(Oid) -> bool) {
    let mut told = Vec::new();
    MEMORY.with(|memory| {
        for (sequence, note) in &mut memory.notes {
            if let Note::Leased { at, is_told: is_told @ false } = note
                && is_chosen((*sequence).into())
            {
                *is_told = true;
                CHANGED.set(true);
                told.push((Oid::from(*sequence), *at));
            }
        }
    });
    for (sequence, at) in told {
        current(sequence).inspect(|&value| leases::note_told(sequence, value, at));
    }
}

/// When the sequence's current value came from a lease, if it did and the client may know it.
pub(super) fn told_draw(sequence: Oid) -> Option<Moment> {
    MEMORY.with(|memory| {
        memory.notes.iter().find_map(|it| match it.1 {
            Note::Leased { at, is_told: true } if it.0 == sequence.to_u32() => Some(at),
            _ => None,
        })
    })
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
    let names: Vec<_> = created.map(|it| (it.0.oid.to_u32(), Note::Named(it.name()))).collect();
    (!names.is_empty()).then(|| {
        let mut memory = saved();
        memory.notes.extend(names);
        memory
    })
}

/// A transaction must be running.
pub fn restore(mut memory: Memory) {
    let names: Vec<_> = memory.notes.extract_if(.., |it| matches!(it.1, Note::Named(_))).collect();
    CHANGED.set(!names.is_empty());
    for (former, note) in names {
        let Note::Named(name) = note else { continue };
        let Some(found) = catalog::find(&name) else { continue };
        let oids = memory.values.iter_mut().map(|it| &mut it.0).chain(&mut memory.last_drawn);
        oids.filter(|oid| **oid == former).for_each(|oid| *oid = found.to_u32());
    }
    MEMORY.set(memory);
}

/// The client says that no range is to be built on its values.
pub fn disclaim() {
    saved().values.into_iter().for_each(|it| leases::disclaim(it.0.into(), it.1));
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
