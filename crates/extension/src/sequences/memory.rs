//! What `currval` and `lastval` answer. It belongs to the client, not to the pooled backend.

use pgrx::pg_sys::Oid;
use serde::{Deserialize, Serialize};

use crate::backend::Local;

/// Sequences whose `currval` a session remembers. Past it, the one used longest ago is forgotten,
/// since all of this travels with the session.
const SEQUENCES_MAX: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// By the sequence's OID, in order of use. A client stays on one member.
    values: Vec<(u32, i64)>,
    /// The sequence that `nextval` last drew from.
    last_drawn: Option<u32>,
}

static MEMORY: Local<Memory> = Local::new(Memory { values: Vec::new(), last_drawn: None });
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

pub fn restore(memory: Memory) {
    MEMORY.set(memory);
    CHANGED.set(false);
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
