//! Which rows are hot, and which fingerprints lead to them. Times are read from any one monotonic
//! clock.

use std::time::Duration;

use interlock_writeset::{Claim, Key, Mode};
use rustc_hash::FxHashMap;

use super::{Fingerprint, Fingerprints};

/// Losses are counted, and weak predictors dropped, over periods this long.
const PERIOD: Duration = Duration::from_millis(250);

/// So many lost verdicts or waits on one member in one period make a row hot. A row that is merely
/// popular loses one now and then, and is better off without a queue.
const HOT_LOSSES_MIN: u32 = 4;

/// A hot row that nobody has had to wait for in this long is forgotten.
pub const COOLS_AFTER: Duration = Duration::from_secs(1);

/// Rows and fingerprints that are remembered. Further ones are ignored until the period ends.
const ROWS_MAX: usize = 4096;
const PREDICTORS_MAX: usize = 8192;

/// Rows that one fingerprint leads to, and so turns that one transaction takes. Each costs a round.
const KEYS_MAX: usize = 3;

/// A fingerprint counts once it has led to a row this often.
const HITS_MIN: u32 = 3;

/// A fingerprint's counts are halved at this many sightings, so that it follows a row that moves.
const SIGHTINGS_MAX: u32 = 32;

/// How a connection's last transaction lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retry {
    #[default]
    No,
    /// It never got as far as a verdict, so nobody knows which row it was.
    AfterLoss,
    AfterConflict(Key),
}

#[derive(Default)]
struct RowHeat {
    losses: u32,
    hot_until: Duration,
}

/// How often one fingerprint has been seen, and how often it led to each hot row.
#[derive(Default)]
struct Predictor {
    sightings: u32,
    hits: Vec<(Key, u32)>,
    alone_until: Duration,
}

/// Tracks which rows are hot on this member, and predicts which of them a transaction will write.
#[derive(Default)]
pub struct Heat {
    rows: FxHashMap<Key, RowHeat>,
    predictors: FxHashMap<Fingerprint, Predictor>,
    period_ends: Duration,
    any_hot: bool,
}

impl Heat {
    /// Whether any row is hot. While none is, only [`Self::lost`] and [`Self::waited`] need to be
    /// called.
    pub fn any_hot(&self) -> bool {
        self.any_hot
    }

    /// Counts a write set's loss over this claim. Shared claims are ignored: all writers of a table
    /// lose one to a schema change, and would then keep each other waiting for good.
    pub fn lost(&mut self, claim: Claim, now: Duration) {
        self.sweep(now);
        let has_room = self.rows.len() < ROWS_MAX || self.rows.contains_key(&claim.key());
        if claim.mode() == Mode::Exclusive && has_room {
            let row = self.rows.entry(claim.key()).or_default();
            row.losses += 1;
            if row.losses >= HOT_LOSSES_MIN {
                row.hot_until = now + COOLS_AFTER;
                self.any_hot = true;
            }
        }
    }

    /// Counts a wait for this row's lock, or for the verdict on its last writer, like the loss that
    /// it stands in for.
    pub fn waited(&mut self, key: Key, now: Duration) {
        self.lost(Claim::exclusive(key), now);
    }

    /// Keeps a row hot, because somebody has had to wait for a turn at it.
    pub fn contended(&mut self, key: Key, now: Duration) {
        if let Some(row) = self.rows.get_mut(&key).filter(|row| row.hot_until > now) {
            row.hot_until = now + COOLS_AFTER;
        }
    }

    /// Learns from one transaction, or the riders of a convoy, that ran to the end and made these
    /// claims. Nobody knows which rider made which, so a row counts for all if most claimed it.
    pub fn learn(&mut self, fingerprints: &[&Fingerprints], claims: &[Claim], now: Duration) {
        let written = claims.iter().filter(|it| it.mode() == Mode::Exclusive).map(|it| it.key());
        let mut hot = in_order(written.filter(|&key| self.is_hot(key, now)));
        let claimed = |key| claims.iter().filter(|&&it| it == Claim::exclusive(key)).count();
        hot.retain(|&key| 4 * claimed(key) >= 3 * fingerprints.len());
        if fingerprints.len() > 1 {
            hot.iter().for_each(|&key| self.contended(key, now));
        }
        for fingerprint in fingerprints.iter().flat_map(|fingerprints| fingerprints.iter()) {
            if !hot.is_empty() && self.predictors.len() < PREDICTORS_MAX {
                self.predictors.entry(fingerprint).or_default();
            }
            if let Some(predictor) = self.predictors.get_mut(&fingerprint) {
                predictor.count(&hot);
            }
        }
    }

    /// The rows at which a transaction should take turns, in the order in which to take them. One
    /// that has just lost goes by even a weak predictor, so that it is not starved by the queue.
    pub fn advise(&mut self, fingerprints: &Fingerprints, retry: Retry, now: Duration) -> Vec<Key> {
        self.sweep(now);
        let likely = fingerprints
            .iter()
            .filter_map(|fingerprint| self.predictors.get(&fingerprint))
            .flat_map(|predictor| {
                let is_likely = |hits| hits >= HITS_MIN && 4 * hits >= 3 * predictor.sightings;
                let hits = predictor.hits.iter().filter(move |&&(_, hits)| is_likely(hits));
                hits.map(|&(key, _)| key)
            });
        let lost_to = match retry {
            Retry::No => None,
            Retry::AfterConflict(key) => Some(key),
            Retry::AfterLoss => self.best_guess(fingerprints),
        };
        in_order(likely.chain(lost_to).filter(|&key| self.is_hot(key, now)))
    }

    /// Keeps transactions of this shape out of convoys for a while. One of them did something that
    /// a convoy cannot keep apart, and the others would make one convoy fail after another.
    pub fn mark_unbatchable(&mut self, fingerprints: &Fingerprints, now: Duration) {
        if let Some(predictor) =
            fingerprints.iter().next().and_then(|shape| self.predictors.get_mut(&shape))
        {
            predictor.alone_until = now + COOLS_AFTER;
        }
    }

    /// Whether a transaction with these fingerprints may join a convoy.
    pub fn may_batch(&self, fingerprints: &Fingerprints, now: Duration) -> bool {
        let predictor = fingerprints.iter().next().and_then(|shape| self.predictors.get(&shape));
        predictor.is_none_or(|predictor| predictor.alone_until <= now)
    }

    fn best_guess(&self, fingerprints: &Fingerprints) -> Option<Key> {
        let shares = fingerprints
            .iter()
            .filter_map(|fingerprint| self.predictors.get(&fingerprint))
            .flat_map(|predictor| {
                predictor
                    .hits
                    .iter()
                    .map(|&(key, hits)| (1000 * hits / (predictor.sightings + 1), key))
            });
        shares.max().map(|(_, key)| key)
    }

    fn is_hot(&self, key: Key, now: Duration) -> bool {
        self.rows.get(&key).is_some_and(|row| row.hot_until > now)
    }

    fn sweep(&mut self, now: Duration) {
        if now < self.period_ends {
            return;
        }
        self.period_ends = now + PERIOD;
        self.rows.retain(|_, row| {
            row.losses = 0;
            row.hot_until > now
        });
        self.any_hot = !self.rows.is_empty();
        // A value that came once, such as an id, will not come again.
        self.predictors.retain(|_, predictor| {
            predictor.hits.retain(|(key, _)| self.rows.contains_key(key));
            predictor.sightings > 1 && !predictor.hits.is_empty()
        });
    }
}

/// Sorts keys and keeps the first few. Everyone takes turns in this order, so that none deadlock.
fn in_order(keys: impl Iterator<Item = Key>) -> Vec<Key> {
    let mut keys: Vec<_> = keys.collect();
    keys.sort_unstable();
    keys.dedup();
    keys.truncate(KEYS_MAX);
    keys
}

impl Predictor {
    fn count(&mut self, hot: &[Key]) {
        for &key in hot {
            match self.hits.iter().position(|&(known, _)| known == key) {
                Some(at) => self.hits[at].1 += 1,
                None if self.hits.len() < KEYS_MAX => self.hits.push((key, 1)),
                None => {}
            }
        }
        self.sightings += 1;
        if self.sightings == SIGHTINGS_MAX {
            self.sightings /= 2;
            self.hits.retain_mut(|(_, hits)| {
                *hits /= 2;
                *hits > 0
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAP: Key = Key::from_hash(10);
    const OTHER_MAP: Key = Key::from_hash(4);
    const START: Duration = Duration::ZERO;

    fn fingerprints(sql: &str) -> Fingerprints {
        let mut fingerprints = Fingerprints::default();
        fingerprints.add(1, sql.as_bytes(), b"");
        fingerprints
    }

    fn with_hot(keys: &[Key]) -> Heat {
        let mut heat = Heat::default();
        for _ in 0..HOT_LOSSES_MIN {
            keys.iter().for_each(|&key| heat.lost(Claim::exclusive(key), START));
        }
        heat
    }

    fn run(heat: &mut Heat, times: u32, sql: &str, writes: &[Key]) {
        let claims: Vec<_> = writes.iter().map(|&key| Claim::exclusive(key)).collect();
        (0..times).for_each(|_| heat.learn(&[&fingerprints(sql)], &claims, START));
    }

    #[test]
    fn a_role_that_only_sends_the_same_text_gets_no_turn_and_spoils_nothing() {
        let mut heat = with_hot(&[MAP]);
        run(&mut heat, HITS_MIN, "SELECT sell(1)", &[MAP]);
        let mut copied = Fingerprints::default();
        copied.add(2, b"SELECT sell(1)", b"");
        assert_eq!(heat.advise(&copied, Retry::AfterLoss, START), []);
        (0..100).for_each(|_| heat.learn(&[&copied], &[], START));
        assert_eq!(heat.advise(&fingerprints("SELECT sell(1)"), Retry::No, START), [MAP]);
    }

    #[test]
    fn occasional_losses_and_losses_to_a_schema_change_heat_nothing() {
        let mut heat = Heat::default();
        for step in 0..100 {
            heat.lost(Claim::exclusive(MAP), step * PERIOD / 2);
            (0..100).for_each(|_| heat.lost(Claim::shared(OTHER_MAP), step * PERIOD / 2));
            assert!(!heat.any_hot());
        }
    }

    #[test]
    fn a_value_tells_the_hot_call_from_the_others() {
        let mut heat = with_hot(&[MAP]);
        for seat in 0..20 {
            run(&mut heat, 1, &format!("SELECT sell(1, {seat})"), &[MAP]);
            run(&mut heat, 1, &format!("SELECT sell(2, {seat})"), &[]);
        }
        assert_eq!(heat.advise(&fingerprints("SELECT sell(1, 99)"), Retry::No, START), [MAP]);
        assert_eq!(heat.advise(&fingerprints("SELECT sell(2, 7)"), Retry::No, START), []);
    }

    #[test]
    fn a_loser_takes_a_turn_on_a_weak_predictor_but_not_on_none() {
        let mut heat = with_hot(&[MAP]);
        run(&mut heat, 1, "SELECT now()", &[MAP]);
        run(&mut heat, 9, "SELECT now()", &[]);
        let mut advise = |sql, retry| heat.advise(&fingerprints(sql), retry, START);
        assert_eq!(advise("SELECT now()", Retry::No), []);
        assert_eq!(advise("SELECT now()", Retry::AfterLoss), [MAP]);
        assert_eq!(advise("TABLE seat", Retry::AfterLoss), []);
        assert_eq!(advise("TABLE seat", Retry::AfterConflict(MAP)), [MAP]);
        assert_eq!(advise("TABLE seat", Retry::AfterConflict(OTHER_MAP)), []);
    }

    #[test]
    fn several_rows_are_taken_in_order_and_a_predictor_follows_a_row_that_moves() {
        let mut heat = with_hot(&[MAP, OTHER_MAP]);
        run(&mut heat, 100, "CALL sell()", &[MAP, OTHER_MAP]);
        assert_eq!(heat.advise(&fingerprints("CALL sell()"), Retry::No, START), [OTHER_MAP, MAP]);
        run(&mut heat, 10, "CALL sell()", &[MAP]);
        assert_eq!(heat.advise(&fingerprints("CALL sell()"), Retry::No, START), [MAP]);
    }

    #[test]
    fn a_row_stays_hot_while_people_wait_for_it_and_then_leaves_no_trace() {
        let mut heat = with_hot(&[MAP]);
        run(&mut heat, 5, "CALL sell()", &[MAP]);
        for step in 1..10 {
            heat.contended(MAP, step * COOLS_AFTER / 2);
            assert_eq!(
                heat.advise(&fingerprints("CALL sell()"), Retry::No, step * COOLS_AFTER / 2),
                [MAP]
            );
        }
        assert_eq!(heat.advise(&fingerprints("CALL sell()"), Retry::No, 6 * COOLS_AFTER), []);
        assert!(!heat.any_hot() && heat.rows.is_empty() && heat.predictors.is_empty());
    }

    #[test]
    fn memory_is_bounded() {
        let mut heat = with_hot(&[MAP]);
        for number in 0..20_000 {
            heat.lost(Claim::exclusive(Key::from_hash(2 * number)), START);
            run(&mut heat, 1, &format!("CALL sell({number})"), &[MAP]);
        }
        assert_eq!((heat.rows.len(), heat.predictors.len()), (ROWS_MAX, PREDICTORS_MAX));
    }
}
