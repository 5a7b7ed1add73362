//! Adds claims to the write set.
//!
//! An ordinary claim is checked against the commits after the transaction's snapshot. A *late*
//! claim has a position of its own, from which it is checked instead.

use std::iter::repeat_n;
use std::rc::Rc;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key, Position};

use super::{SpoolFile, check_size, read_committed, visible_position, with};
use crate::data::table::Table;

/// Claims on rows that a write set holds. Further ones go to the spool.
pub const CLAIMS_MAX: usize = 32 << 10;

/// Claims that are searched to avoid repeating one.
const SEARCHED_CLAIMS_MAX: usize = 256;

/// Adds a claim that is checked from the transaction's snapshot. `table` is for error messages.
pub fn claim(claim: Claim, table: &str) {
    with(|transaction| {
        transaction.claims.push(claim);
        transaction.tables.push((1, table.into()));
    });
}

/// Like [`claim`], with a name that need not be copied.
pub fn claim_on(table: &Table, claim: Claim) {
    with(|it| {
        it.claims.push(claim);
        match it.tables.last_mut() {
            // A savepoint may lie in between, and knows only how many runs there were.
            Some((length, name)) if it.savepoints.is_empty() && Rc::ptr_eq(name, &table.name) => {
                *length += 1;
            }
            _ => it.tables.push((1, table.name.clone())),
        }
    });
}

/// Adds a claim that is checked only against commits that are not yet visible on this member.
pub fn claim_late(claim: Claim, table: &str) {
    claim_from(visible_position(), claim, table);
}

/// Adds a claim that is checked only against commits after `position`.
pub fn claim_from(position: Position, claim: Claim, table: &str) {
    with(|transaction| transaction.late_claims.push((position, claim, table.into())));
}

/// Like [`claim_from`], with a name that need not be copied.
pub(super) fn claim_on_from(table: &Table, position: Position, claim: Claim) {
    with(|transaction| transaction.late_claims.push((position, claim, table.name.clone())));
}

/// Adds claims on rows of a table. The table itself must be claimed too.
pub fn add_row_claims(table: &Table, claims: &mut Vec<Claim>) {
    add_claims_from(read_committed::complete(table, claims), table, claims);
}

/// Like [`add_row_claims`], checked from `since` if that is given.
pub fn add_claims_from(since: Option<Position>, table: &Table, claims: &[Claim]) {
    if claims.is_empty() {
        return;
    }
    with(|it| {
        if it.claims.len() + it.late_claims.len() + claims.len() > CLAIMS_MAX {
            it.spool.get_or_insert_with(SpoolFile::create).add_claims(table, claims, since);
        } else if let Some(since) = since {
            it.late_claims.extend(claims.iter().map(|&claim| (since, claim, table.name.clone())));
        } else {
            it.claims.extend_from_slice(claims);
            it.tables.push((claims.len() as u32, table.name.clone()));
        }
        it.peak_bytes = it.peak_bytes.max(size_of_val(claims));
    });
    check_size(with(|transaction| transaction.bytes()));
}

/// Turns the claims so far, and that on the schema epoch, into late claims from `position`. No
/// savepoint may be open.
pub(super) fn make_claims_late(position: Position) {
    with(|it| {
        let names = it.tables.drain(..).flat_map(|(count, name)| repeat_n(name, count as usize));
        let claims = it.claims.drain(..).zip(names).map(|(claim, name)| (position, claim, name));
        it.late_claims.extend(claims);
        if !it.late_claims.is_empty() {
            it.late_claims.push((position, Claim::shared(keys::SCHEMA_EPOCH), "".into()));
        }
    });
}

/// Whether it claims this key, for a transaction that has few claims. A larger one may say no.
pub fn is_known_to_claim(claim: Claim) -> bool {
    with(|it| it.claims.len() <= SEARCHED_CLAIMS_MAX && it.claims.contains(&claim))
}

/// Whether it has an exclusive late claim on `key`, as a schema change has on the keys of those in
/// flight whom it aborts.
pub fn claims_late_and_exclusively(key: Key) -> bool {
    with(|it| it.late_claims.iter().any(|(_, claim, _)| *claim == Claim::exclusive(key)))
}
