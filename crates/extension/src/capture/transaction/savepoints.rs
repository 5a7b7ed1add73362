//! Makes the write set follow savepoints. It only grows, so a savepoint is a set of lengths to
//! truncate to.

use super::guard::WriteCounts;
use super::{SpoolFile, caught_conflicts, read_committed, spool, with};

/// How far the transaction had got at a savepoint.
pub(super) struct Savepoint {
    pub events: usize,
    materialized: usize,
    accounted: WriteCounts,
    changes: usize,
    spool: spool::SpoolMark,
    weight: usize,
    claims: usize,
    tables: usize,
    late_claims: usize,
    alone: bool,
    job: Option<&'static str>,
    needs_this_version: bool,
}

/// Notes a new savepoint.
pub fn savepoint() {
    caught_conflicts::listen();
    read_committed::savepoint();
    with(|it| {
        let savepoint = Savepoint {
            events: it.events.len(),
            materialized: it.materialized,
            accounted: it.accounted.clone(),
            changes: it.changes.len(),
            spool: it.spool.as_ref().map(SpoolFile::mark).unwrap_or_default(),
            weight: it.weight,
            claims: it.claims.len(),
            tables: it.tables.len(),
            late_claims: it.late_claims.len(),
            alone: it.alone,
            job: it.job,
            needs_this_version: it.needs_this_version,
        };
        it.savepoints.push(savepoint);
    });
}

/// Ends the innermost savepoint, and keeps what was done since.
pub fn release_savepoint() {
    read_committed::release_savepoint();
    with(|transaction| transaction.savepoints.pop());
}

/// Ends the innermost savepoint, and removes what was done since from the write set.
pub fn roll_back_to_savepoint() {
    read_committed::roll_back_to_savepoint();
    with(|it| {
        let Some(savepoint) = it.savepoints.pop() else { return };
        it.events.truncate(savepoint.events);
        it.materialized = savepoint.materialized;
        it.accounted = savepoint.accounted;
        let buffered = it.spool.as_mut().map(|it| it.roll_back(savepoint.spool, savepoint.changes));
        it.changes.truncate(buffered.unwrap_or(savepoint.changes));
        it.weight = savepoint.weight;
        it.claims.truncate(savepoint.claims);
        it.tables.truncate(savepoint.tables);
        it.late_claims.truncate(savepoint.late_claims);
        it.alone = savepoint.alone;
        it.job = savepoint.job;
        it.needs_this_version = savepoint.needs_this_version;
    });
}
