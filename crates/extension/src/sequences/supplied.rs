//! Values that a lane draws on behalf of a statement, without waiting for the counter.

use interlock_link::Draw;
use interlock_writeset::Position;
use pgrx::PgRelation;
use pgrx::pg_sys::Oid;
use serde::{Deserialize, Serialize};

use super::{class_of, counter, draws, open, page};
use crate::data::last_change::{self, RelationSet};
use crate::locks;
use crate::pg::backend::Local;
use crate::pg::lifetime::PerClient;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Value {
    pub sequence: u32,
    pub value: i64,
    /// The position that the sequence was as of.
    pub seen: Position,
    /// [`last_change::reopenings`] from before its statement first had its table.
    pub reopenings: u64,
    /// The sequence, and the relations of its statement.
    pub relations: RelationSet,
}

impl Value {
    /// Whether its sequence may have been altered since it was drawn, or another may have had its table.
    /// Nothing locks either while a statement is put aside, or falls back.
    pub fn is_stale(&self) -> bool {
        last_change::of_schema() > self.seen || self.relations.is_reopened_since(self.reopenings)
    }
}

type Supplier = fn(&PgRelation) -> i64;

/// In a lane, what `nextval` calls in place of the counter.
pub static SUPPLIER: Local<Option<Supplier>> = Local::new(None);

/// What a lane had drawn for the statement that this backend now runs instead.
static INHERITED: PerClient<Vec<Value>> = PerClient::new(Vec::new());

pub fn inherit(values: Vec<Value>) {
    INHERITED.set(values);
}

/// A query has ended or failed, so no later one may use its values.
pub fn forget() {
    INHERITED.with(Vec::clear);
}

pub(super) fn pop(sequence: &PgRelation) -> Option<i64> {
    if let Some(supply) = SUPPLIER.get() {
        return Some(supply(sequence));
    }
    let is_its = |it: &mut Value| it.sequence == sequence.oid().to_u32() && !it.is_stale();
    let Value { value, seen, .. } = INHERITED.with(|all| all.extract_if(.., is_its).next())?;
    // Otherwise a table lock may have come and gone without this member.
    locks::tables::have_stood_since(seen).then_some(())?;
    draws::note_from(sequence.oid(), seen, &class_of(sequence).name());
    Some(value)
}

/// Whether its values come from a member's cached range, and not straight from the counter.
pub fn is_cached(sequence: &PgRelation) -> bool {
    page::cache_size(sequence) > 1
}

/// Makes a request for the next values, on behalf of statements that may have passed no barrier.
pub fn request(sequence: Oid, count: u64, with_page: bool) -> Draw {
    counter::request(&open(sequence), count, with_page)
}
