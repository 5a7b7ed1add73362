//! Lets a transaction commit although the certifier has forgotten what it must be checked against.
//!
//! The certifier's history is bounded, and lasts about 40 seconds at full load. While an older
//! transaction is open on this member, what the certifier forgets is kept on disk here. At its
//! commit this member makes the check that the certifier would have made, up to a recent position,
//! and submits it with that position as its snapshot. The other members need none of this.

mod archive;
mod search;
mod stored;

use crate::state::Shared;
pub use archive::{Archive, keep};
use interlock_certifier::Escalation;
use interlock_writeset::{Claim, Key, Position, Verdict, WriteSet};
use rustc_hash::{FxHashMap, FxHashSet};
pub use search::{Evidence, Listings};

use crate::state_machine::StateMachine;
use crate::{CommitError, Standing};

/// Checks of one write set. Each starts where the last ended, and so takes much less time.
const PASSES_MAX: usize = 4;

/// How often in a row a write set may be told that its snapshot is too old, and be checked here instead.
pub const REVALIDATIONS_MAX: u32 = 3;

/// The oldest position that a write set is checked from.
pub fn oldest_position(set: &WriteSet) -> Position {
    set.late_claims.iter().map(|&(since, _)| since).fold(set.snapshot, Position::min)
}

/// Whether the certifier has forgotten what a write set must be checked against.
pub fn is_too_old(shared: &Shared, set: &WriteSet) -> bool {
    oldest_position(set) < shared.archive.horizon()
}

/// Checks a write set against the history up to now, and moves its snapshot there. Returns the
/// verdict if it loses.
pub async fn revalidate(
    shared: &Shared,
    set: &mut WriteSet<'_>,
    listings: Listings,
) -> Result<Option<Verdict>, CommitError> {
    let _pin = shared.archive.pin(oldest_position(set));
    for _ in 0..PASSES_MAX {
        let (since, claims) = (oldest_position(set), Probes::of(set));
        let wanted = claims.0.keys().copied().collect();
        let reads_listing = |it: &Escalation| {
            it.position > since && it.tables.iter().any(|&table| claims.writes(table))
        };
        let evidence = Evidence::gather_for(shared, listings, wanted, reads_listing).await?;
        let now = evidence.position();
        if let Some(verdict) = evidence.examine(move |it| claims.find_rival(it, since)).await {
            return Ok(Some(verdict));
        }
        set.snapshot = set.snapshot.max(now);
        set.late_claims.iter_mut().for_each(|(since, _)| *since = now.max(*since));
        if !is_too_old(shared, set) {
            break;
        }
    }
    Ok(None)
}

/// The key of one of these claims on rows of `table` that would lose to a commit after `since`, as far
/// as this member has read the log. If nothing can tell any more, that is the table's.
pub async fn find_rival(
    shared: &Shared,
    since: Position,
    table: Key,
    claims: Vec<Claim>,
) -> Result<Option<Key>, CommitError> {
    let in_memory = move |machine: &StateMachine| {
        let certifier = &machine.certifier;
        let is_listed = |it: &Escalation| it.tables.contains(&table);
        if since < certifier.horizon() || certifier.escalations_after(since).any(is_listed) {
            return Err(claims);
        }
        let loses = |&claim: &Claim| certifier.last_rival(claim, since).is_none_or(|it| it > since);
        Ok(claims.into_iter().find(loses).map(Claim::key))
    };
    let claims = match shared.with_machine(in_memory).await {
        Some(Ok(rival)) => return Ok(rival),
        Some(Err(claims)) => claims,
        None => return Err(CommitError::Refused(Standing::Stopped)),
    };
    let _pin = shared.archive.pin(since);
    let rivals: FxHashSet<_> = claims.into_iter().flat_map(Claim::rivals).collect();
    let wanted = rivals.iter().copied().collect();
    let reads_listing = |it: &Escalation| it.position > since && it.tables.contains(&table);
    let search = move |it: &Evidence| {
        it.search(
            since,
            |key| key == table,
            |claim, _| rivals.contains(&claim).then(|| claim.key()),
        )
    };
    let evidence = Evidence::gather_for(shared, Listings::Read, wanted, reads_listing).await?;
    Ok(evidence.examine(search).await.unwrap_or(Some(table)))
}

/// For each claim that a write set would lose to, from which position, and its own claim's number.
struct Probes(FxHashMap<Claim, (Position, u32)>);

impl Probes {
    fn of(set: &WriteSet) -> Self {
        let checks = set.checks.iter().map(|&check| (set.snapshot, check));
        let mut probes = FxHashMap::default();
        for (number, (since, claim)) in (0..).zip(set.all_claims().chain(checks)) {
            for rival in claim.rivals() {
                let probe = probes.entry(rival).or_insert((since, number));
                *probe = (since, number).min(*probe);
            }
        }
        Self(probes)
    }

    fn writes(&self, table: Key) -> bool {
        self.0.contains_key(&Claim::exclusive(table))
    }

    fn find_rival(&self, evidence: &Evidence, since: Position) -> Option<Verdict> {
        let writes_table = |table| self.writes(table);
        let found = evidence.search(since, writes_table, |rival, winner| {
            let &(_, claim) = self.0.get(&rival).filter(|(since, _)| winner > *since)?;
            Some(Verdict::Conflict { claim, key: rival.key(), winner })
        });
        found.unwrap_or(Some(Verdict::SnapshotTooOld))
    }
}
