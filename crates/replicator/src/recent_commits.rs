//! Tells any thread, without a lock, whether a commit since some position may have a rival of a claim.
//!
//! It errs only by saying that one may. `gateway/src/lane/README.md` says what that is for.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use interlock_writeset::{Claim, Position};

/// At 30,000 sales a second, about one look-up in 400 meets another claim of the last five milliseconds.
const SLOTS: usize = 1 << 18;

/// One thread records, in the log's order. A reader must first hear from that thread, through a channel
/// or a lock, how far it has got.
pub struct RecentCommits {
    /// For the claims that share each slot, the last position at which one was committed.
    slots: Box<[AtomicU64]>,
    /// The last commit that counts as a rival of every claim.
    last_sweeping: AtomicU64,
    /// The last of those that may have changed the schema, or emptied a table.
    last_schema_change: AtomicU64,
    /// The last job that is certified, visible or not. Every change to the schema or to rights is a job.
    last_job: AtomicU64,
    /// The last of the others. It is boxed, so that writing it does not slow the readers of those.
    last: Box<AtomicU64>,
}

impl Default for RecentCommits {
    fn default() -> Self {
        let slots = std::iter::repeat_with(AtomicU64::default).take(SLOTS).collect();
        let (last_sweeping, last_schema_change, last_job, last) = Default::default();
        Self { slots, last_sweeping, last_schema_change, last_job, last }
    }
}

impl RecentCommits {
    pub fn record(&self, at: Position, claims: &[Claim]) {
        claims.iter().for_each(|&claim| self.slot(claim).store(at.0, Relaxed));
        self.last.store(at.0, Relaxed);
    }

    /// No snapshot that was taken before this call has a later commit.
    pub fn last(&self) -> Position {
        Position(self.last.load(Relaxed).max(self.last_sweeping.load(Relaxed)))
    }

    /// Records a commit whose claims do not say all that it changes.
    pub fn record_sweeping(&self, at: Position) {
        self.last_sweeping.store(at.0, Relaxed);
    }

    pub fn record_job(&self, at: Position) {
        self.last_job.store(at.0, Relaxed);
    }

    pub fn last_job(&self) -> Position {
        Position(self.last_job.load(Relaxed))
    }

    pub fn record_schema_change(&self, at: Position) {
        self.last_schema_change.store(at.0, Relaxed);
    }

    pub fn last_schema_change(&self) -> Position {
        Position(self.last_schema_change.load(Relaxed))
    }

    pub fn may_have_rival(&self, claims: &[Claim], since: Position) -> bool {
        let rivals = claims.iter().flat_map(|it| it.rivals()).map(|it| self.slot(it));
        rivals.chain([&self.last_sweeping]).any(|it| it.load(Relaxed) > since.0)
    }

    /// The two modes of a key lie far apart, since every commit writes some shared ones.
    fn slot(&self, claim: Claim) -> &AtomicU64 {
        let bits = u64::from_le_bytes(claim.to_bytes());
        &self.slots[(bits.reverse_bits() >> (u64::BITS - SLOTS.ilog2())) as usize]
    }
}

#[cfg(test)]
mod tests {
    use interlock_writeset::Key;
    use proptest::prelude::*;

    use super::*;

    const ROW: Key = Key::from_hash(0x1234_5678);

    #[test]
    fn only_a_later_commit_with_a_conflicting_claim_is_a_rival() {
        let recent = RecentCommits::default();
        recent.record(Position(5), &[Claim::shared(ROW)]);
        assert!(recent.may_have_rival(&[Claim::exclusive(ROW)], Position(4)));
        assert!(!recent.may_have_rival(&[Claim::exclusive(ROW)], Position(5)));
        assert!(!recent.may_have_rival(&[Claim::shared(ROW)], Position(4)));
        assert!(!recent.may_have_rival(&[Claim::exclusive(Key::from_hash(2))], Position(4)));
    }

    #[test]
    fn a_sweeping_commit_is_a_rival_even_of_no_claims() {
        let recent = RecentCommits::default();
        recent.record_sweeping(Position(5));
        assert!(recent.may_have_rival(&[], Position(4)));
        assert!(!recent.may_have_rival(&[], Position(5)));
    }

    /// Few keys, of which some share a slot.
    fn any_claim() -> impl Strategy<Value = Claim> {
        (0..8u64, 0..2u64)
            .prop_map(|(low, high)| Claim::from_bytes((high << 40 | low).to_le_bytes()))
    }

    proptest! {
        #[test]
        fn no_rival_is_missed(log in prop::collection::vec(any_claim(), 0..12), asked in any_claim(), since in 0..12usize) {
            let recent = RecentCommits::default();
            (1..).zip(&log).for_each(|(at, &claim)| recent.record(Position(at), &[claim]));
            let has_rival = log.iter().skip(since).any(|it| it.conflicts_with(asked));
            prop_assert!(!has_rival || recent.may_have_rival(&[asked], Position(since as u64)));
        }
    }
}
