//! Which rows are hot, and which fingerprints lead to them. Times are read from any one monotonic clock.

use std::time::Duration;

use interlock_link::BATCH_ROWS_MIN;
use interlock_writeset::{Claim, Key, Mode};
use rustc_hash::FxHashMap;

use super::row_queue::RowQueue;
use super::run_times::{ALONE_IF_SLOW, RunTimes, TimedRun};
use super::waste::{RunYield, Waste};
use super::writers::Writers;
use super::{Fingerprint, Fingerprints, Pace};
use crate::Limits;

/// Losses are counted, and weak leads dropped, over periods this long, or longer at a slow [`Pace`].
const PERIOD: Duration = Duration::from_millis(250);

/// So many lost verdicts or waits on one member in one period make a row hot. A row that is merely popular
/// loses one now and then, and is better off without a queue.
const HOT_LOSSES_MIN: u32 = 4;

/// A hot row that nobody has had to wait for in this long is forgotten, or later at a slow [`Pace`].
pub const COOLS_AFTER: Duration = Duration::from_secs(1);

/// Rows and fingerprints that are remembered. Further ones are ignored until the period ends.
const ROWS_MAX: usize = 4096;
const LEADS_MAX: usize = 8192;

/// Leads that have come only once are dropped when a period ends with more leads than this. In a
/// long queue a client's next transaction may be many periods away, so time cannot tell.
const LEADS_CROWDED: usize = 1024;

/// Rows that one fingerprint leads to, and so turns that one transaction takes. Each costs a round.
const KEYS_MAX: usize = 3;

/// A fingerprint counts once it has led to a row this often.
const HITS_MIN: u32 = 3;

/// A fingerprint's counts are halved at this many sightings, so that it follows a row that moves.
const SIGHTINGS_MAX: u32 = 32;

/// The share of a shape's transactions that write a row of the one before them, from which they take turns
/// as a whole, and below which they stop. With so many clashes hardly two could win side by side.
const CLASHES_MIN: f32 = 0.4;
const CLASHES_TO_STOP: f32 = 0.2;

/// They must also lose, by this share of retries. Those that wait for a lock and go on are quicker without turns.
const RETRIES_MIN: f32 = 0.25;

/// After so many turns in which a row has not changed hands, it is taken to be with one holder of its lock.
const FRUITLESS_TURNS_MAX: u32 = 4;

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
struct Row {
    losses: u32,
    hot_until: Duration,
    /// Until then it counts as locked by transactions that take no turns.
    locked_until: Duration,
    /// Turns that this member has had since it last wrote the row, lost it, or got it from another.
    fruitless_turns: u32,
}

#[derive(Default)]
struct Lead {
    sightings: u32,
    hits: Vec<Hits>,
    alone_until: Duration,
    waste: Waste,
    run_times: RunTimes,
    clashes: Clashes,
}

/// How often transactions whose rows were not predicted want the same ones.
#[derive(Default)]
struct Clashes {
    last_rows: Vec<Key>,
    share: f32,
    /// The share of those that began because their client had been told of a loss.
    retries: f32,
    are_frequent: bool,
}

impl Clashes {
    fn count(&mut self, rows: &[Key]) {
        let clashes = rows.iter().any(|it| self.last_rows.contains(it));
        self.share += (f32::from(clashes) - self.share) / SIGHTINGS_MAX as f32;
        self.are_frequent = match self.are_frequent {
            true => self.share >= CLASHES_TO_STOP,
            false => self.share >= CLASHES_MIN && self.retries >= RETRIES_MIN,
        };
        rows.clone_into(&mut self.last_rows);
    }
}

/// How often a fingerprint has led to one row.
struct Hits {
    key: Key,
    count: u32,
    /// The fingerprint's sightings since the first of them. The row may not have been hot before that.
    chances: u32,
    /// Only the shape of a first statement keeps them.
    writers: Writers,
}

impl Hits {
    fn predict(&self) -> bool {
        self.count >= HITS_MIN && 4 * self.count >= 3 * self.chances
    }
}

#[derive(Default)]
pub struct Heat {
    rows: FxHashMap<Key, Row>,
    leads: FxHashMap<Fingerprint, Lead>,
    /// Also for the keys of crowded shapes. Of several keys, the first stands for all.
    queues: FxHashMap<Key, RowQueue>,
    period_ends: Duration,
    any_hot: bool,
    pub pace: Pace,
}

impl Heat {
    /// While this is false, nothing but [`Self::lost`] and [`Self::waited`] needs to be called.
    pub fn any_hot(&self) -> bool {
        self.any_hot
    }

    /// A write set has lost over this claim. Shared claims are no reason to queue: all writers
    /// of a table lose one to a schema change, and would then keep each other waiting for good.
    pub fn lost(&mut self, claim: Claim, now: Duration) {
        self.sweep(now);
        let has_room = self.rows.len() < ROWS_MAX || self.rows.contains_key(&claim.key());
        if claim.mode() == Mode::Exclusive && has_room {
            let row = self.rows.entry(claim.key()).or_default();
            (row.losses, row.fruitless_turns) = (row.losses + 1, 0);
            if row.losses >= HOT_LOSSES_MIN {
                (row.hot_until, self.any_hot) = (now + self.pace.stretch(COOLS_AFTER), true);
            }
        }
    }

    /// A statement has waited for this row's lock, or for the verdict on its last writer. That
    /// counts like the loss that it stands in for.
    pub fn waited(&mut self, key: Key, now: Duration) {
        self.lost(Claim::exclusive(key), now);
    }

    /// Like [`Self::lost`], for one that had its turns. Once is enough: a queue lets so few run
    /// that their losses may never be frequent, though each wastes the time of all who wait.
    pub fn lost_in_turn(&mut self, claim: Claim, now: Duration) {
        (0..HOT_LOSSES_MIN).for_each(|_| self.lost(claim, now));
    }

    /// A transaction has lost this row to the holder of its lock.
    pub fn lost_to_holder(&mut self, key: Key, now: Duration) {
        if let Some(row) = self.rows.get_mut(&key) {
            row.locked_until = now + self.pace.stretch(COOLS_AFTER);
        }
    }

    /// Those of these rows at which a turn is not enough, so that its holder needs a place too.
    pub fn locked_among(&self, keys: &[Key], now: Duration) -> Vec<Key> {
        let is_locked = |key: &Key| self.rows.get(key).is_some_and(|row| row.locked_until > now);
        keys.iter().copied().filter(is_locked).collect()
    }

    /// No place was to be had at these rows. Their holder is idle, and best waited for at the write.
    pub fn missed_place(&mut self, keys: &[Key]) {
        for key in keys {
            self.rows.entry(*key).and_modify(|row| row.locked_until = Duration::ZERO);
        }
    }

    /// Somebody has had to wait for a turn at this row, or for one in which it wrote this row.
    pub fn contended(&mut self, key: Key, now: Duration) {
        if let Some(row) = self.rows.get_mut(&key).filter(|row| row.hot_until > now) {
            row.hot_until = now + self.pace.stretch(COOLS_AFTER);
        }
    }

    pub fn queue(&mut self, key: Key) -> &mut RowQueue {
        self.queues.entry(key).or_default()
    }

    /// See [`RowQueue::refuses`].
    pub fn refuses(
        &mut self,
        keys: &[Key],
        client: u32,
        waited: Option<Duration>,
        limits: &Limits,
        now: Duration,
    ) -> bool {
        let refuses =
            !self.is_held(keys) && self.queue(keys[0]).refuses(client, waited, limits, now);
        // Refusals keep waits short, and the row must not cool for that.
        keys.iter().filter(|_| refuses).for_each(|&key| self.contended(key, now));
        refuses
    }

    pub fn took_turn(&mut self, keys: &[Key]) {
        for key in keys {
            self.rows.entry(*key).and_modify(|row| row.fruitless_turns += 1);
        }
    }

    /// Whether those who queue for these rows wait for one holder, as they would in PostgreSQL. That is no overload.
    pub fn is_held(&self, keys: &[Key]) -> bool {
        let mut rows = keys.iter().filter_map(|key| self.rows.get(key));
        rows.any(|row| row.fruitless_turns >= FRUITLESS_TURNS_MAX)
    }

    /// One transaction, or the riders of a convoy, ran to the end and made these claims. Each
    /// rider makes its own, but nobody knows which, so a row counts for all if most claimed it.
    pub fn learn(&mut self, fingerprints: &[&Fingerprints], claims: &[Claim], now: Duration) {
        let written = claims.iter().filter(|it| it.mode() == Mode::Exclusive).map(|it| it.key());
        if let [fingerprints] = fingerprints
            && self.likely(fingerprints).next().is_none()
            && let Some(lead) =
                fingerprints.iter().next().and_then(|shape| self.leads.get_mut(&shape))
        {
            lead.clashes.count(&Vec::from_iter(written.take(BATCH_ROWS_MIN)));
        }
        self.count_leads(fingerprints, claims, now);
    }

    /// A transaction has waited for this row, and lost. In a crowd too few may commit to show who wants it.
    pub fn learn_from_loss(&mut self, fingerprints: &Fingerprints, row: Key, now: Duration) {
        if self.is_hot(row, now) {
            self.count_leads(&[fingerprints], &[Claim::exclusive(row)], now);
        }
    }

    fn count_leads(&mut self, fingerprints: &[&Fingerprints], claims: &[Claim], now: Duration) {
        let written = claims.iter().filter(|it| it.mode() == Mode::Exclusive).map(|it| it.key());
        let mut hot = in_order(written.clone().filter(|&key| self.is_hot(key, now)));
        let claimed = |key| claims.iter().filter(|&&it| it == Claim::exclusive(key)).count();
        for key in &hot {
            self.rows.entry(*key).and_modify(|row| row.fruitless_turns = 0);
        }
        hot.retain(|&key| 4 * claimed(key) >= 3 * fingerprints.len());
        if fingerprints.len() > 1 {
            hot.iter().for_each(|&key| self.contended(key, now));
        }
        for fingerprint in fingerprints.iter().flat_map(|fingerprints| fingerprints.iter()) {
            if !hot.is_empty() && self.leads.len() < LEADS_MAX {
                self.leads.entry(fingerprint).or_default();
            }
            if let Some(lead) = self.leads.get_mut(&fingerprint) {
                lead.count(&hot);
            }
        }
        let shape = fingerprints.first().and_then(|it| it.iter().next());
        if let Some(lead) = shape.and_then(|shape| self.leads.get_mut(&shape))
            && written.count() > 0
        {
            for Hits { key, writers, .. } in &mut lead.hits {
                writers.learn(fingerprints, claimed(*key).min(fingerprints.len()), now);
            }
        }
    }

    /// The rows at which a transaction should take turns, in the order in which to take them.
    /// One that has just lost goes by any lead at all, so that it is not starved by the queue.
    pub fn advise(&mut self, fingerprints: &Fingerprints, retry: Retry, now: Duration) -> Vec<Key> {
        self.sweep(now);
        let lost_to = match retry {
            Retry::No => None,
            Retry::AfterConflict(key) => Some(key),
            Retry::AfterLoss => self.best_guess(fingerprints),
        };
        in_order(self.likely(fingerprints).chain(lost_to).filter(|&key| self.is_hot(key, now)))
    }

    fn likely(&self, fingerprints: &Fingerprints) -> impl Iterator<Item = Key> {
        let leads = fingerprints.iter().filter_map(|fingerprint| self.leads.get(&fingerprint));
        let is_stranger = |key| {
            self.hits_of_shape(fingerprints, key)
                .is_some_and(|it| it.writers.is_stranger(fingerprints))
        };
        (leads.flat_map(|lead| &lead.hits))
            .filter(|it| it.predict())
            .map(|it| it.key)
            .filter(move |&key| !is_stranger(key))
    }

    /// Whether these rows have a long queue, and a transaction's shape is all that speaks for them although
    /// others like it do not write them.
    pub fn is_long_shot(&self, fingerprints: &Fingerprints, keys: &[Key], now: Duration) -> bool {
        // A shape that does not predict the row has left that to a value.
        let is_guess = |&key| {
            let hits = self.hits_of_shape(fingerprints, key);
            hits.is_some_and(|it| it.predict() && it.writers.is_guess(now))
        };
        let queue = keys.first().and_then(|key| self.queues.get(key));
        queue.is_some_and(|it| it.is_long(now)) && keys.iter().all(is_guess)
    }

    fn hits_of_shape(&self, fingerprints: &Fingerprints, key: Key) -> Option<&Hits> {
        let lead = self.leads.get(&fingerprints.iter().next()?)?;
        lead.hits.iter().find(|it| it.key == key)
    }

    /// The shape of a transaction whose rows cannot be told, if its like so often want the same that they
    /// should all take turns.
    pub fn crowded_shape(
        &mut self,
        fingerprints: &Fingerprints,
        is_retry: bool,
    ) -> Option<Fingerprint> {
        let shape = fingerprints.iter().next()?;
        let clashes = &mut self.leads.get_mut(&shape)?.clashes;
        clashes.retries += (f32::from(is_retry) - clashes.retries) / SIGHTINGS_MAX as f32;
        (clashes.are_frequent && self.likely(fingerprints).next().is_none()).then_some(shape)
    }

    /// A transaction with these fingerprints did something that a convoy cannot keep apart. Its like would
    /// only break down one convoy after the other.
    pub fn cannot_ride(&mut self, fingerprints: &Fingerprints, now: Duration) {
        if let Some(lead) = fingerprints.iter().next().and_then(|shape| self.leads.get_mut(&shape))
        {
            lead.alone_until = lead.alone_until.max(now + COOLS_AFTER);
        }
    }

    /// So would a shape whose convoys keep failing for other reasons.
    pub fn note_run(&mut self, fingerprints: &Fingerprints, run: RunYield, now: Duration) {
        let lead = fingerprints.iter().next().and_then(|shape| self.leads.get_mut(&shape));
        if lead.is_some_and(|it| it.waste.add(run)) {
            self.cannot_ride(fingerprints, now);
        }
    }

    /// Sizes the next convoy of this shape by one that has run.
    pub fn fit_convoys(&mut self, shape: Fingerprint, run: TimedRun) {
        if let Some(lead) = self.leads.get_mut(&shape) {
            lead.run_times.fit(run, self.pace);
        }
    }

    /// Likewise by how full so many riders have made one.
    pub fn fit_convoys_to_size(&mut self, shape: Fingerprint, riders: usize, percent_full: usize) {
        if let Some(lead) = self.leads.get_mut(&shape) {
            lead.run_times.fit_size(riders, percent_full);
        }
    }

    /// A convoy has run riders in a row who would otherwise work side by side, and queue only for their locks.
    pub fn weigh_serial_run(&mut self, shape: Fingerprint, run: TimedRun, now: Duration) {
        if let Some(lead) = self.leads.get_mut(&shape)
            && lead.run_times.is_too_slow(run, self.pace)
        {
            lead.alone_until = now + ALONE_IF_SLOW;
        }
    }

    pub fn riders_max(&self, shape: Fingerprint) -> Option<usize> {
        self.leads.get(&shape)?.run_times.riders_max()
    }

    pub fn is_barred(&self, fingerprints: &Fingerprints, now: Duration) -> bool {
        let lead = fingerprints.iter().next().and_then(|shape| self.leads.get(&shape));
        lead.is_some_and(|lead| lead.alone_until > now)
    }

    /// A mere reader must not: if the convoy's outcome stayed unknown, it would be told so of its own.
    pub fn may_ride(&self, fingerprints: &Fingerprints, now: Duration) -> bool {
        let has_written =
            |fingerprint| self.leads.get(&fingerprint).is_some_and(|it| !it.hits.is_empty());
        !self.is_barred(fingerprints, now) && fingerprints.outline().is_none_or(has_written)
    }

    fn best_guess(&self, fingerprints: &Fingerprints) -> Option<Key> {
        let shares =
            fingerprints.iter().filter_map(|fingerprint| self.leads.get(&fingerprint)).flat_map(
                |lead| lead.hits.iter().map(|it| (1000 * it.count / (lead.sightings + 1), it.key)),
            );
        shares.max().map(|(_, key)| key)
    }

    fn is_hot(&self, key: Key, now: Duration) -> bool {
        self.rows.get(&key).is_some_and(|row| row.hot_until > now)
    }

    fn sweep(&mut self, now: Duration) {
        if now < self.period_ends {
            return;
        }
        self.period_ends = now + self.pace.stretch(PERIOD);
        self.rows.retain(|_, row| {
            row.losses = 0;
            row.hot_until > now
        });
        self.any_hot = !self.rows.is_empty();
        self.queues.retain(|_, queue| queue.sweep(now));
        // A value that came once, such as an id, will not come again.
        let is_crowded = self.leads.len() > LEADS_CROWDED;
        self.leads.retain(|_, lead| {
            lead.hits.retain(|it| self.rows.contains_key(&it.key));
            (lead.sightings > 1 || !is_crowded) && !lead.hits.is_empty()
        });
    }
}

/// Everyone takes turns in the order of keys, so that nobody waits in a circle.
fn in_order(keys: impl Iterator<Item = Key>) -> Vec<Key> {
    let mut keys: Vec<_> = keys.collect();
    keys.sort_unstable();
    keys.dedup();
    keys.truncate(KEYS_MAX);
    keys
}

impl Lead {
    fn count(&mut self, hot: &[Key]) {
        for &key in hot {
            match self.hits.iter().position(|it| it.key == key) {
                Some(at) => self.hits[at].count += 1,
                None if self.hits.len() < KEYS_MAX => {
                    self.hits.push(Hits { key, count: 1, chances: 0, writers: Writers::default() });
                }
                None => {}
            }
        }
        self.sightings += 1;
        self.hits.iter_mut().for_each(|it| it.chances += 1);
        if self.sightings == SIGHTINGS_MAX {
            self.sightings /= 2;
            self.hits.retain_mut(|it| {
                (it.count, it.chances) = (it.count / 2, it.chances / 2);
                it.count > 0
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
    fn sales_that_work_for_longer_than_a_verdict_leave_their_convoys_for_a_while() {
        let (mut heat, sale) = (with_hot(&[MAP]), fingerprints("SELECT sell(1)"));
        run(&mut heat, HITS_MIN, "SELECT sell(1)", &[MAP]);
        let slow = TimedRun { riders: 5, took: Duration::from_millis(100) };
        let mut now = START;
        for _ in 0..10 {
            assert!(heat.may_ride(&sale, now));
            now += slow.took;
            heat.weigh_serial_run(sale.iter().next().unwrap(), slow, now);
        }
        heat.cannot_ride(&sale, now);
        assert!(!heat.may_ride(&sale, now + ALONE_IF_SLOW / 2));
        assert!(heat.may_ride(&sale, now + ALONE_IF_SLOW));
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
    fn a_loss_with_every_other_verdict_heats_a_row_however_slow_they_are() {
        for pace in [0, 24, 56].map(Pace) {
            let mut heat = Heat { pace, ..Heat::default() };
            for step in 0..HOT_LOSSES_MIN {
                heat.lost(Claim::exclusive(MAP), 2 * step * pace.verdict_time());
            }
            assert!(heat.any_hot(), "{pace:?}");
        }
    }

    /// In a queue of a hundred, each client gets to run once in so many verdicts.
    #[test]
    fn a_client_that_seldom_gets_to_run_learns_its_rows_however_slow_verdicts_are() {
        for pace in [0, 24, 56].map(Pace) {
            let mut heat = Heat { pace, ..Heat::default() };
            (0..HOT_LOSSES_MIN).for_each(|_| heat.lost(Claim::exclusive(MAP), START));
            for round in 1..=HITS_MIN {
                let now = 100 * round * pace.verdict_time();
                heat.contended(MAP, now);
                heat.learn(&[&fingerprints("CALL sell()")], &[Claim::exclusive(MAP)], now);
                let advice = heat.advise(&fingerprints("CALL sell()"), Retry::No, now);
                assert_eq!(advice == [MAP], round == HITS_MIN, "{pace:?}");
            }
        }
    }

    #[test]
    fn a_second_row_is_soon_queued_for_once_a_holder_has_lost_it() {
        let mut heat = with_hot(&[MAP]);
        run(&mut heat, 20, "CALL sell()", &[MAP, OTHER_MAP]);
        heat.lost_in_turn(Claim::exclusive(OTHER_MAP), START);
        run(&mut heat, HITS_MIN, "CALL sell()", &[MAP, OTHER_MAP]);
        assert_eq!(heat.advise(&fingerprints("CALL sell()"), Retry::No, START), [OTHER_MAP, MAP]);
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

    const PAYMENT: Key = Key::from_hash(77);

    /// All sales share a constant, and four in five a class.
    fn sale(train: u32, number: u32) -> String {
        format!("SELECT sell({train}, {}, {number}) LIMIT 1", number % 5 / 4)
    }

    fn advice(heat: &mut Heat, sql: &str) -> Vec<Key> {
        heat.advise(&fingerprints(sql), Retry::No, START)
    }

    #[test]
    fn a_crowd_for_one_train_draws_no_sale_of_another_into_its_queue() {
        let mut heat = with_hot(&[MAP]);
        for number in 0..1000 {
            run(&mut heat, 1, &sale(0, number), &[MAP, PAYMENT]);
            if number >= 20 {
                assert_eq!(advice(&mut heat, &sale(0, number + 1)), [MAP]);
                assert_eq!(advice(&mut heat, &sale(1 + number, number + 1)), []);
            }
        }
        let retry = Retry::AfterConflict(MAP);
        assert_eq!(heat.advise(&fingerprints(&sale(7, 0)), retry, START), [MAP]);
    }

    #[test]
    fn sales_of_other_trains_get_out_of_a_crowds_convoys() {
        let mut heat = with_hot(&[MAP]);
        let riders: Vec<_> =
            (0..10).map(|it| fingerprints(&sale(if it < 8 { 0 } else { it }, it))).collect();
        heat.learn(&Vec::from_iter(&riders), &[Claim::exclusive(MAP); 8], START);
        assert_eq!(advice(&mut heat, &sale(0, 1)), [MAP]);
        assert_eq!(advice(&mut heat, &sale(8, 8)), []);

        // Eight of them also had one class. The first sale in another shows that to be chance.
        run(&mut heat, 1, &sale(0, 14), &[MAP]);
        assert_eq!(advice(&mut heat, &sale(0, 19)), [MAP]);
        assert_eq!(advice(&mut heat, &sale(9, 19)), []);
    }

    #[test]
    fn a_smaller_crowd_waits_only_for_its_own_train() {
        let mut heat = with_hot(&[MAP, OTHER_MAP]);
        for number in 0..200 {
            let (train, map) = if number % 9 == 0 { (1, OTHER_MAP) } else { (0, MAP) };
            run(&mut heat, 1, &sale(train, number), &[map]);
        }
        assert_eq!(advice(&mut heat, &sale(0, 200)), [MAP]);
        assert_eq!(advice(&mut heat, &sale(1, 200)), [OTHER_MAP]);
    }

    #[test]
    fn a_row_that_all_trains_write_is_queued_for_by_all() {
        let mut heat = with_hot(&[MAP]);
        for number in 0..200 {
            run(&mut heat, 1, &sale(if number % 50 == 49 { number } else { 0 }, number), &[MAP]);
        }
        assert_eq!(advice(&mut heat, &sale(7, 200)), [MAP]);
    }

    #[test]
    fn a_long_queue_is_not_joined_on_a_shape_whose_like_lately_wrote_only_other_rows() {
        for (sql, has_value) in [("SELECT now()", false), ("SELECT look(0)", true)] {
            let mut heat = with_hot(&[MAP]);
            let is_guess = |heat: &Heat, now| heat.is_long_shot(&fingerprints(sql), &[MAP], now);
            (0..100).for_each(|client| heat.queue(MAP).join(client));
            run(&mut heat, 20, sql, &[MAP]);
            run(&mut heat, 1, sql, &[]);
            assert!(!is_guess(&heat, START));
            run(&mut heat, 1, sql, &[PAYMENT]);
            assert_eq!(is_guess(&heat, START), !has_value);
            assert!(!is_guess(&heat, COOLS_AFTER));
            (0..95).for_each(|_| heat.queue(MAP).leave());
            assert!(!is_guess(&heat, START));
        }
    }

    #[test]
    fn a_train_that_few_buyers_get_through_to_is_no_guess_after_each_of_its_sales() {
        let mut heat = with_hot(&[MAP]);
        (0..100).for_each(|client| heat.queue(MAP).join(client));
        for number in 0..10 {
            (0..100).for_each(|train| run(&mut heat, 1, &sale(1 + train, 100 + train), &[PAYMENT]));
            run(&mut heat, 1, &sale(0, number), &[MAP]);
            run(&mut heat, 1, &sale(7, 99), &[PAYMENT]);
            assert!(!heat.is_long_shot(&fingerprints(&sale(0, 50)), &[MAP], START));
        }
        assert_eq!(advice(&mut heat, &sale(0, 50)), [MAP]);
    }

    #[test]
    fn losers_show_which_sales_want_a_row_although_none_commits() {
        let mut heat = with_hot(&[MAP]);
        for number in 0..HITS_MIN {
            heat.learn_from_loss(&fingerprints(&sale(0, number)), MAP, START);
        }
        assert_eq!(advice(&mut heat, &sale(0, 50)), [MAP]);
        assert_eq!(advice(&mut heat, &sale(7, 50)), []);
    }

    #[test]
    fn a_row_stays_hot_while_its_buyers_are_refused() {
        let (mut heat, limits) = (with_hot(&[MAP]), Limits::default());
        (0..1000).for_each(|client| heat.queue(MAP).join(client));
        assert!(heat.refuses(&[MAP], 0, Some(COOLS_AFTER), &limits, COOLS_AFTER / 2));
        assert!(heat.is_hot(MAP, COOLS_AFTER));
    }

    #[test]
    fn a_loser_takes_a_turn_on_a_weak_lead_but_not_on_none() {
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
    fn several_rows_are_taken_in_order_and_a_lead_follows_a_row_that_moves() {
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
        assert!(!heat.any_hot() && heat.rows.is_empty() && heat.leads.is_empty());
    }

    #[test]
    fn those_whose_rows_cannot_be_told_take_turns_together_only_while_they_often_clash() {
        let rows: Vec<_> = (1..=40).map(|it| Key::from_hash(2 * it)).collect();
        let mut heat = with_hot(&rows);
        let mut is_crowded_with = |count: usize, step: usize, lose: bool| {
            for at in (0..200).map(|it| it * step) {
                heat.crowded_shape(&fingerprints("SELECT now()"), lose);
                run(&mut heat, 1, "SELECT now()", &[rows[at % count], rows[(at + 1) % count]]);
            }
            heat.crowded_shape(&fingerprints("SELECT now()"), lose).is_some()
        };
        assert!(!is_crowded_with(6, 1, false));
        assert!(is_crowded_with(6, 1, true));
        assert!(is_crowded_with(6, 1, false));
        assert!(!is_crowded_with(40, 2, true));
    }

    #[test]
    fn a_row_counts_as_held_while_turns_pass_without_a_write_or_a_loss() {
        let mut heat = with_hot(&[MAP]);
        for is_written in [true, false] {
            for turn in 1..=FRUITLESS_TURNS_MAX {
                heat.took_turn(&[MAP]);
                assert_eq!(heat.is_held(&[OTHER_MAP, MAP]), turn == FRUITLESS_TURNS_MAX);
            }
            match is_written {
                true => run(&mut heat, 1, "CALL sell()", &[MAP]),
                false => heat.lost(Claim::exclusive(MAP), START),
            }
            assert!(!heat.is_held(&[MAP]));
        }
    }

    #[test]
    fn memory_is_bounded() {
        let mut heat = with_hot(&[MAP]);
        for number in 0..20_000 {
            heat.lost(Claim::exclusive(Key::from_hash(2 * number)), START);
            run(&mut heat, 1, &format!("CALL sell({number})"), &[MAP]);
        }
        assert_eq!((heat.rows.len(), heat.leads.len()), (ROWS_MAX, LEADS_MAX));
    }
}
