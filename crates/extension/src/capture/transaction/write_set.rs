//! Encodes the finished write set.

use std::rc::Rc;

use interlock_changes::keys;
use interlock_writeset::HeldLocks;
use interlock_writeset::{Claim, JobSpec, Position, WriteSet, codec};

use super::{KEPT_BYTES_MAX, with};
use crate::capture::{convoy, lock_client};
use crate::data::position;

/// A write set as it goes into the log, with what the member needs to know without decoding it.
pub struct EncodedWriteSet {
    pub bytes: Vec<u8>,
    /// Runs of its claims, each by its length and the table that a conflict is blamed on.
    pub tables: Vec<(u32, Rc<str>)>,
    pub is_job: bool,
    pub locks: Option<HeldLocks>,
}

/// Encodes the write set, to be certified from `snapshot`. Nothing may be added afterwards.
pub fn encode(snapshot: Position, job: Option<JobSpec>) -> EncodedWriteSet {
    let is_job = job.is_some();
    let locks = lock_client::held();
    with(|it| {
        it.claims.push(Claim::shared(keys::SCHEMA_EPOCH));
        let set = WriteSet {
            snapshot,
            newest: position::newest(),
            claims: std::mem::take(&mut it.claims),
            late_claims: it.late_claims.iter().map(|&(from, claim, _)| (from, claim)).collect(),
            checks: convoy::take_checks(),
            name: it.name,
            fence: it.fence,
            locks,
            alone: it.alone,
            job,
            changes: &it.changes,
        };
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
            Some((length, _)) => *length += 1,
            None => tables.push((1, "".into())),
        }
        tables.extend(it.late_claims.iter().map(|(_, _, table)| (1, table.clone())));
        EncodedWriteSet { bytes, tables, is_job, locks }
    })
}
