//! Closes the running transaction's write set, and encodes it for the log.

use std::ops::Range;
use std::rc::Rc;

use interlock_changes::keys;
use interlock_writeset::{Claim, HeldLocks, JobSpec, Position, WriteSet, codec};

use super::{KEPT_BYTES_MAX, Transaction, abandoned, rights, with};
use crate::capture::{reads, serializable};
use crate::data::position;
use crate::pg::catalog::Class;
use crate::pg::{compat, isolation};

/// An encoded write set, with what the gateway needs to explain a conflict.
pub struct Sealed {
    pub write_set: Vec<u8>,
    /// Runs of its claims and then of its checks, each by its length and its table.
    pub tables: Vec<(u32, Rc<str>)>,
    /// Which of its claims are on sequences.
    pub draws: Range<u32>,
}

/// How many claims so far are checked from a position of their own.
pub fn late_claim_count() -> usize {
    with(|it| it.late_claims.len())
}

/// Moves `snapshot` back before a schema change that was not yet announced when rows were encoded.
pub fn no_later_than_cuts(snapshot: Position) -> Position {
    with(|it| it.encoded_at).map_or(snapshot, |it| it.min(snapshot))
}

/// Says how the transaction commits in two phases, if it must.
pub fn take_job_spec() -> Option<JobSpec> {
    with(Transaction::take_job_spec)
}

/// Encodes the write set. `draws` says which of the late claims are on sequences, and `date_claims` has the
/// last word on the positions that they are checked from.
pub fn seal(
    snapshot: Position,
    job: Option<JobSpec>,
    locks: Option<HeldLocks>,
    draws: Range<usize>,
    date_claims: fn(&mut WriteSet),
) -> Sealed {
    let mut read = serializable::take_checks(with(|it| it.changed_schema));
    // A job commits long after its checks.
    for (claim, table) in job.iter().flat_map(|_| serializable::reservations(&read)) {
        super::claim_from(Position::FUTURE_RESERVED, claim, &table);
    }
    if job.is_some() && with(|it| it.order.changes > 0) {
        let claim = Claim::shared(keys::PUBLICATIONS);
        super::claim_from(Position::FUTURE_RESERVED, claim, "pg_publication");
        for name in ancestors_of_written().iter().map(Class::name) {
            let claim = Claim::shared(keys::described(name.key()));
            super::claim_from(Position::FUTURE_RESERVED, claim, &name.relation);
        }
    }
    if let Some((since, claims)) = rights::claims(snapshot) {
        claims.into_iter().for_each(|it| super::claim_from(since, it, rights::BLAMED_TABLE));
    }
    let sealed = with(|it| {
        // One that has changed nothing takes effect at its snapshot, whatever has committed since.
        if it.weight == 0 && job.is_none() {
            read.clear();
        }
        let mut checks = reads::take_checks();
        checks.splice(..0, read.iter().map(|it| it.0));
        // Without rows it may have locked no table, for which a move of the epoch would wait.
        let claims_epoch = it.weight > 0 || job.is_some() || !isolation::takes_write_locks();
        it.claims.extend(claims_epoch.then_some(Claim::shared(keys::SCHEMA_EPOCH)));
        let mut set = WriteSet {
            snapshot,
            newest: position::newest(),
            claims: std::mem::take(&mut it.claims),
            late_claims: it.late_claims.iter().map(|&(from, claim, _)| (from, claim)).collect(),
            checks,
            name: it.name,
            fence: it.fence,
            locks,
            alone: it.alone,
            job,
            changes: &it.changes,
        };
        date_claims(&mut set);
        let mut bytes =
            Vec::with_capacity(it.changes.len() + size_of_val(set.claims.as_slice()) + 64);
        codec::encode_into(&set, &mut bytes);
        it.claims = set.claims;
        // The report is one more copy, and a large transaction should not hold three.
        it.changes.clear();
        it.changes.shrink_to(KEPT_BYTES_MAX);

        // The epoch belongs to no table, so it is blamed on the last.
        let mut tables = std::mem::take(&mut it.tables);
        match tables.last_mut() {
            _ if !claims_epoch => {}
            Some((length, _)) => *length += 1,
            None => tables.push((1, "".into())),
        }
        let late_from: u32 = tables.iter().map(|&(length, _)| length).sum();
        tables.extend(it.late_claims.iter().map(|(_, _, table)| (1, table.clone())));
        tables.extend(read.into_iter().filter_map(|(_, table)| Some((1, table?))));
        let draws = late_from + draws.start as u32..late_from + draws.end as u32;
        Sealed { write_set: bytes, tables, draws }
    });
    abandoned::before_hand_off(with(|it| it.claims.len() + it.late_claims.len()));
    sealed
}

/// The partitioned tables above those that the transaction has written.
fn ancestors_of_written() -> Vec<Class> {
    let (mut unvisited, mut found) = (Vec::new(), Vec::<Class>::new());
    compat::written_tables(|table, _| unvisited.push(table));
    while let Some(table) = unvisited.pop() {
        for parent in compat::parents_of(table).into_iter().filter_map(Class::of) {
            let is_new = found.iter().all(|it| it.0.oid != parent.0.oid);
            if is_new && parent.is(pgrx::pg_sys::RELKIND_PARTITIONED_TABLE) {
                unvisited.push(parent.0.oid);
                found.push(parent);
            }
        }
    }
    found
}
