//! The decisions of state transfer: who needs a database, who may give one, when a doubtful one
//! may be used, and when a suspect holds enough to be cleared.
//!
//! The shell moves the bytes. `crates/member/src/transfer/README.md` has the reasons.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use crate::node::is_gap;
use crate::{Index, Term};

/// Between a member's answer and the next question to it.
pub const ASK_AGAIN: Duration = Duration::from_millis(200);

/// How long a recipient waits for a better donor to answer, before it takes a worse one or tries
/// its own database again.
const CHOICE_WAIT: Duration = Duration::from_secs(3);

/// How long a donor has to make its offer. It doubles each time that donor has failed, so a stuck
/// one is soon left, and one that is only slow gets there in the end.
const OFFER_WAIT_MIN: Duration = Duration::from_secs(5);
const OFFER_WAIT_DOUBLINGS_MAX: u32 = 5;

/// A recipient waits for the donor of a partial copy as long as that copy took, but not longer than
/// this, and not after so many failures without progress.
const RESUME_WAIT_MAX: Duration = Duration::from_secs(120);
const RESUME_FAILURES_MAX: u32 = 3;

/// The least time over which a donor's rate is measured. It is no less than the silence after which
/// the shell gives up, so a link that is cut fails before it has been slow twice.
const PACE_WINDOW_MIN: Duration = Duration::from_secs(10);

/// What a member finds in its data directory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Files {
    pub has_database: bool,
    /// The database was copied or restored here, file by file, since this member last ran on it.
    pub is_copy: bool,
    /// Every file is as it was when PostgreSQL last shut down. This matters only for a copy.
    pub is_sealed: bool,
    /// The index after which the certifier's checkpoint needs the log. `None` if it is unreadable.
    pub checkpoint: Option<Index>,
}

impl Files {
    /// The checkpoint, unless it came with a copy. A transfer stores its donor's at the start, so
    /// a member that restarts in the middle of one can still show that its log is current.
    pub fn own_checkpoint(&self) -> Option<Index> {
        self.checkpoint.filter(|_| !self.is_copy)
    }
}

/// Why a member cannot go on with its own database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Missing,
    /// The leader's log does not reach back to this member's.
    Behind,
    /// Files that were copied while they changed can be wrong in ways that nothing notices.
    MayBeTorn,
    /// The checkpoint is unreadable, or lies before this member's own log.
    BadCheckpoint,
    /// PostgreSQL or the replicator has failed on it, and would again if the fault is still there.
    Failed,
    /// It holds commits that are not in the group's log.
    Forked,
}

/// The database that a member has, and that its log goes on from. The better one is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holding {
    /// Its fault may lie elsewhere, and pass.
    Failed,
    Sound,
}

/// Whether a replica may give up its database. `own` is that, with how far its log goes, and `others` has
/// the same for each other replica that is known to keep one.
///
/// Half of the others must keep one that is as good. So the last to go always leaves one behind, and a site
/// of three keeps one even if a fourth replica stands elsewhere.
pub fn replica_is_spared(own: (Holding, Index), others: &[Option<(Holding, Index)>]) -> bool {
    2 * others.iter().filter(|&&other| other >= Some(own)).count() >= others.len()
}

/// What a member's database is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It takes writes.
    Online,
    /// It applies the log and has got to this index, but takes no writes.
    Applying(Index),
    /// PostgreSQL is starting or shutting down, or the log lacks the changes of an open job.
    Changing,
    /// It works, but applies nothing more until the group has committed something: it is stuck at
    /// a commit, or must learn what became of its report on one.
    Halted,
    /// There is none, or it has stopped.
    Down,
}

/// A member's answer when it is asked for its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Willingness {
    Willing,
    /// Willing, but it leads, so its disk and network are everyone's latency.
    LastResort,
    /// It is giving to another member. Two at once would double the load on it.
    Busy,
    /// Its database works, but is not up to date.
    Later,
    /// Its database does not work at present.
    Unable,
    /// Its database is halted. It gives that as it stands, to a member that finds none better.
    Halted,
    /// Willing, but it is a replica, which may be far away, and the asker is none.
    Replica,
}

/// What the consensus layer knows at this moment.
#[derive(Clone, Debug)]
pub struct View {
    pub id: MemberId,
    pub leader: Option<MemberId>,
    /// By this member's log, which may be old.
    pub voters: BTreeSet<MemberId>,
    pub replicas: BTreeSet<MemberId>,
    /// The members by this log, and all that are connected to this one: after a long absence,
    /// those in its log may all have been replaced.
    pub others: BTreeSet<MemberId>,
    /// As in [`crate::Status`].
    pub needs_state: bool,
    /// This member's log begins after `base`, and is committed and flushed up to `readable`.
    pub base: Index,
    pub readable: Index,
    /// The highest index that it knows to be committed.
    pub commit: Index,
    /// The term of its last commit, if it has met a history that lacks it.
    pub disputed_term: Option<Term>,
}

impl View {
    /// Whether a donation to `recipient` keeps `asker` waiting. One to a replica gives way to any other member.
    pub fn goes_before(&self, recipient: MemberId, asker: MemberId) -> bool {
        recipient != asker
            && (!self.replicas.contains(&recipient) || self.replicas.contains(&asker))
    }
}

impl Willingness {
    /// The answer to `asker`. A replica gives only another replica a reason to wait for it.
    pub fn towards(asker: MemberId, activity: Activity, is_giving: bool, view: &View) -> Self {
        match Self::of(activity, is_giving, view) {
            answer if !view.replicas.contains(&view.id) || view.replicas.contains(&asker) => answer,
            Self::Willing => Self::Replica,
            _ => Self::Unable,
        }
    }

    /// Being online is not required, since the group may be unable to commit until the recipient
    /// has a database again. It is enough to have applied all that the leader calls committed: the
    /// leader's log then goes on from the offer.
    fn of(activity: Activity, is_giving: bool, view: &View) -> Self {
        let is_current = match activity {
            Activity::Down => return Self::Unable,
            Activity::Changing => false,
            Activity::Halted if view.leader.is_none() => return Self::Unable,
            Activity::Halted => true,
            Activity::Applying(index) => view.leader.is_some() && index >= view.commit,
            Activity::Online => true,
        };
        if is_giving {
            Self::Busy
        } else if !is_current || view.needs_state {
            Self::Later
        } else if activity == Activity::Halted {
            Self::Halted
        } else if view.leader == Some(view.id) {
            Self::LastResort
        } else {
            Self::Willing
        }
    }

    /// Whether it gives a database that is up to date.
    pub fn gives(self) -> bool {
        matches!(self, Self::Willing | Self::LastResort | Self::Replica)
    }
}

/// What the shell must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Start PostgreSQL on the database that is here. Questions under way are dropped.
    Use,
    /// Ask for this member's [`Willingness`], and call [`Recipient::answered`] within a bounded time.
    Ask(MemberId),
    /// Ask `donor` for an offer, and copy its database if [`Recipient::accept_offer`] agrees. With
    /// `takes_halted`, a database that is [`Activity::Halted`] will do. Questions under way are dropped.
    Fetch { donor: MemberId, offer_wait_max: Duration, takes_halted: bool },
    /// Call again after an answer, or after [`ASK_AGAIN`].
    Wait,
}

#[derive(Clone, Copy, Default)]
struct Candidate {
    /// `None` while a question is under way.
    ask_at: Option<Duration>,
    has_replied: bool,
    /// `None` if it was silent, which shows nothing about its database.
    answer: Option<Willingness>,
}

/// How many bytes of the donor's files a copy has got through. Zero of zero until they are listed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    pub done: u64,
    pub total: u64,
}

/// Measures how fast a copy advances. Rates are in bytes a second.
pub struct Pace {
    rate_max: u64,
    rate: u64,
    was_slow: bool,
    /// Where the present window began.
    since: Duration,
    extent: Extent,
}

impl Pace {
    pub fn new(rate_max: u64) -> Self {
        Self {
            rate_max,
            rate: rate_max,
            was_slow: false,
            since: Duration::ZERO,
            extent: Extent::default(),
        }
    }

    /// Whether the second window in a row has just ended in which a donor at the full rate would
    /// have been better. Windows grow with the copy, so that a passing stall does not cost hours.
    pub fn is_slow(&mut self, now: Duration, extent: Extent) -> bool {
        let window = PACE_WINDOW_MIN.max(Duration::from_secs(extent.done / self.rate_max / 8));
        if self.extent.total == 0 {
            (self.since, self.extent) = (now, extent);
        }
        if now < self.since + window {
            return false;
        }
        let gained = extent.done - self.extent.done;
        self.rate = (gained as f64 / (now - self.since).as_secs_f64()) as u64;
        (self.since, self.extent) = (now, extent);
        let is_slow = self.is_beaten_by(self.rate_max);
        std::mem::replace(&mut self.was_slow, is_slow) && is_slow
    }

    pub fn rate(&self) -> u64 {
        self.rate
    }

    /// Whether a whole copy at `rate` would take under half the time that this one has left.
    fn is_beaten_by(&self, rate: u64) -> bool {
        let Extent { done, total } = self.extent;
        u128::from(total - done) * u128::from(rate) > 2 * u128::from(total) * u128::from(self.rate)
    }
}

/// Knows whether this member's database will do, and finds a donor if not.
#[derive(Default)]
pub struct Recipient {
    /// Makes recipients prefer different donors.
    seed: u64,
    files: Files,
    fits_log: bool,
    has_failed: bool,
    /// It has failed only in being too slow.
    is_outrun: bool,
    /// It may be given up at any moment, so no other member may count on it.
    is_withdrawn: bool,
    /// It has tried its own database again for want of a donor.
    has_retried: bool,
    has_forked: bool,
    searching_since: Option<Duration>,
    candidates: BTreeMap<MemberId, Candidate>,
    /// How often each donor has let this member down since it last had a database.
    donor_failures: BTreeMap<MemberId, u32>,
    /// The rates of those that it has left for being slow.
    slow_donors: BTreeMap<MemberId, u64>,
    /// Whose database it has in part, and how long that part would take to copy again.
    partial: Option<(MemberId, Duration)>,
}

impl Recipient {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Call before each search. This member's log begins after `base`.
    pub fn examine(&mut self, files: Files, base: Index) {
        self.files = files;
        self.fits_log = files.checkpoint.is_some_and(|checkpoint| checkpoint >= base);
        self.end_search();
    }

    /// PostgreSQL or the replicator has failed in a way that blames the database.
    pub fn database_failed(&mut self) {
        self.has_failed = true;
    }

    /// The database is sound, but applies the log so slowly that another would be up to date sooner.
    pub fn database_outrun(&mut self) {
        (self.has_failed, self.is_outrun) = (true, true);
    }

    /// What other members may count on.
    pub fn holding(&self) -> Option<Holding> {
        match self.need(false) {
            _ if self.is_withdrawn => None,
            None => Some(Holding::Sound),
            Some(Need::Failed) if self.is_outrun => Some(Holding::Sound),
            Some(Need::Failed) => Some(Holding::Failed),
            Some(_) => None,
        }
    }

    pub fn set_withdrawn(&mut self, is_withdrawn: bool) {
        self.is_withdrawn = is_withdrawn;
    }

    /// The database has turned out to hold commits that the log does not. It is not tried again.
    pub fn database_forked(&mut self) {
        self.has_forked = true;
    }

    pub fn need(&self, needs_state: bool) -> Option<Need> {
        let Files { has_database, is_copy, is_sealed, .. } = self.files;
        let needs = [
            (!has_database, Need::Missing),
            (needs_state, Need::Behind),
            (is_copy && !is_sealed, Need::MayBeTorn),
            (self.has_forked, Need::Forked),
            (!self.fits_log, Need::BadCheckpoint),
            (self.has_failed, Need::Failed),
        ];
        needs.into_iter().find_map(|(applies, need)| applies.then_some(need))
    }

    /// What to tell [`crate::Node::set_holds_state`].
    pub fn holds_state(&self) -> bool {
        self.need(false).is_none()
    }

    /// An operator says that the copy here is whole. Nothing else makes a member use it. Returns
    /// whether there was such a copy.
    pub fn accept_copy(&mut self) -> bool {
        let applies = self.need(false) == Some(Need::MayBeTorn);
        self.files.is_copy &= !applies;
        applies
    }

    pub fn step(&mut self, now: Duration, view: &View) -> Step {
        let Some(need) = self.need(view.needs_state) else {
            (self.donor_failures, self.slow_donors, self.partial) = Default::default();
            self.end_search();
            return Step::Use;
        };
        let waited = now - *self.searching_since.get_or_insert(now);
        let has_waited = waited >= CHOICE_WAIT;
        self.candidates.retain(|member, _| view.others.contains(member));
        for &member in &view.others {
            let fresh = Candidate { ask_at: Some(now), ..Candidate::default() };
            let candidate = self.candidates.entry(member).or_insert(fresh);
            if candidate.ask_at.take_if(|at| *at <= now).is_some() {
                return Step::Ask(member);
            }
        }
        // These two faults are found again if they are still there, so another try risks nothing.
        let may_retry = matches!(need, Need::Failed | Need::BadCheckpoint);
        let settles = has_waited && (self.has_retried || !may_retry);
        if let Some(donor) = self.choose(waited).or(self.choose_halted().filter(|_| settles)) {
            self.slow_donors.remove(&donor);
            self.end_search();
            let doublings = self.failures_of(donor).min(OFFER_WAIT_DOUBLINGS_MAX);
            let offer_wait_max = OFFER_WAIT_MIN * (1 << doublings);
            return Step::Fetch { donor, offer_wait_max, takes_halted: settles };
        }
        // A replica may have to take over from the voters.
        let is_orphan = view.replicas.contains(&view.id) && view.leader.is_none();
        if may_retry && has_waited && (self.all_fail(view) || is_orphan) {
            (self.has_failed, self.is_outrun, self.has_retried) = (false, false, true);
            self.end_search();
            return Step::Use;
        }
        Step::Wait
    }

    /// `None` stands for no answer.
    pub fn answered(&mut self, now: Duration, member: MemberId, answer: Option<Willingness>) {
        if let Some(candidate) = self.candidates.get_mut(&member) {
            *candidate = Candidate { ask_at: Some(now + ASK_AGAIN), has_replied: true, answer };
        }
    }

    /// The last answer of each member that has answered, or has failed to.
    pub fn answers(&self) -> impl Iterator<Item = (MemberId, Option<Willingness>)> {
        let replied = self.candidates.iter().filter(|(_, candidate)| candidate.has_replied);
        replied.map(|(&member, candidate)| (member, candidate.answer))
    }

    /// Whether to give up the database here for one that needs the log after the entry `index` of `term`.
    /// If so, this member has none from now on.
    pub fn accept_offer(&mut self, (index, term): (Index, Term), view: &View) -> bool {
        let helps = index >= view.base && (!view.needs_state || index > view.readable);
        // A term has one leader, so an entry of the same is of this member's history.
        let may_lose_commits = view.disputed_term.is_some_and(|it| it != term && !is_gap(it, term));
        let accepts = helps && !may_lose_commits && self.need(view.needs_state).is_some();
        if accepts {
            (self.files, self.has_retried, self.has_forked) = Default::default();
            (self.has_failed, self.is_outrun) = (false, false);
        }
        accepts
    }

    /// `donor` made no offer in time, or one that did not help, or the copy failed.
    pub fn donor_failed(&mut self, donor: MemberId) {
        *self.donor_failures.entry(donor).or_default() += 1;
    }

    /// This member holds a part of the database of `donor`, which would take `worth` to copy again.
    /// Members lay out the same rows differently, so it may be of no use with any other donor.
    pub fn resume_from(&mut self, donor: MemberId, worth: Duration) {
        let last = self.partial.replace((donor, worth));
        if last.is_some_and(|last| last.0 == donor && last.1 < worth) {
            self.donor_failures.remove(&donor);
        }
    }

    /// Whether to leave a slow `donor`, given what the others have just answered. One that has not
    /// been tried is taken to be fast. So if this member is the slow one, it tries each once.
    pub fn leaves(
        &mut self,
        donor: MemberId,
        pace: &Pace,
        answers: &[(MemberId, Option<Willingness>)],
    ) -> bool {
        let leaves = answers.iter().any(|&(other, answer)| {
            answer.is_some_and(Willingness::gives)
                && self.failures_of(other) <= self.failures_of(donor)
                && pace.is_beaten_by(self.slow_donors.get(&other).copied().unwrap_or(pace.rate_max))
        });
        self.slow_donors.extend(leaves.then_some((donor, pace.rate)));
        leaves
    }

    fn failures_of(&self, donor: MemberId) -> u32 {
        self.donor_failures.get(&donor).copied().unwrap_or(0)
    }

    fn end_search(&mut self) {
        self.searching_since = None;
        self.candidates.clear();
    }

    /// The donor of a partial copy, while that is worth waiting for. Otherwise the one that has
    /// failed least, then the fastest, and the leader only if no follower will soon be free. A replica
    /// comes after those.
    fn choose(&self, waited: Duration) -> Option<MemberId> {
        if let Some((donor, worth)) = self.partial
            && let Some(candidate) = self.candidates.get(&donor)
            && self.failures_of(donor) < RESUME_FAILURES_MAX
            && !self.slow_donors.contains_key(&donor)
        {
            if candidate.answer.is_some_and(Willingness::gives) {
                return Some(donor);
            } else if waited < worth.min(RESUME_WAIT_MAX) {
                return None;
            }
        }
        let spares_leader = self.slow_donors.is_empty()
            && self.answers().any(|(_, answer)| answer == Some(Willingness::Busy));
        let ranked = self.answers().filter_map(|(member, answer)| {
            let answer = answer.filter(|answer| answer.gives())?;
            let leads = answer == Willingness::LastResort;
            let slowness = self.slow_donors.get(&member).map(Reverse);
            let lot = (member.0 ^ self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let rank = (self.failures_of(member), slowness, answer == Willingness::Replica, leads);
            (!(leads && spares_leader)).then_some((rank, lot, member))
        });
        let (rank, _, best) = ranked.min()?;
        let all_replied = self.candidates.values().all(|candidate| candidate.has_replied);
        (rank == (0, None, false, false) || all_replied || waited >= CHOICE_WAIT).then_some(best)
    }

    /// A donor whose database is halted, if no other gives. The commit that would let it go on may
    /// need this member to have a database first.
    fn choose_halted(&self) -> Option<MemberId> {
        if self.answers().any(|(_, answer)| answer.is_some_and(Willingness::gives)) {
            return None;
        }
        let halted = self.answers().filter(|(_, answer)| *answer == Some(Willingness::Halted));
        let is_new = |member| self.partial.is_none_or(|(donor, _)| donor != member);
        halted.map(|(member, _)| member).min_by_key(|&it| (self.failures_of(it), is_new(it)))
    }

    /// Whether a majority has said that its databases do not work, and nobody has said otherwise.
    fn all_fail(&self, view: &View) -> bool {
        let heard = || self.answers().filter_map(|(member, answer)| Some((member, answer?)));
        let failing = heard().map(|(member, _)| member).chain([view.id]);
        heard().all(|(_, answer)| matches!(answer, Willingness::Unable | Willingness::Halted))
            && 2 * failing.filter(|member| view.voters.contains(member)).count() > view.voters.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const WILLING: Option<Willingness> = Some(Willingness::Willing);

    /// Whom member 1 chooses, and after how many seconds, if those that are `absent` do not answer.
    fn choice(recipient: &mut Recipient, absent: &[u64]) -> (u64, u64) {
        let (id, others) = (MemberId(1), [2, 3, 4].map(MemberId).into());
        let (leader, voters) = Default::default();
        let view = View {
            id,
            leader,
            voters,
            replicas: [].into(),
            others,
            needs_state: true,
            base: 0,
            readable: 0,
            commit: 0,
            disputed_term: None,
        };
        let mut now = Duration::ZERO;
        loop {
            match recipient.step(now, &view) {
                Step::Ask(it) => {
                    recipient.answered(now, it, WILLING.filter(|_| !absent.contains(&it.0)))
                }
                Step::Fetch { donor, .. } => return (donor.0, now.as_secs()),
                _ => now += ASK_AGAIN,
            }
        }
    }

    /// A copy of 1,000 seconds at the full rate of 1,000 that has got to `done`, and goes on at `rate`.
    fn slow_pace(done: u64, rate: u64) -> Option<Pace> {
        let mut pace = Pace::new(1000);
        let extent = |second| Extent { done: done + rate * u64::from(second), total: 1_000_000 };
        (0..=60).any(|second| pace.is_slow(second * SECOND, extent(second))).then_some(pace)
    }

    #[test]
    fn the_donor_of_a_partial_copy_is_waited_for_as_long_as_that_copy_took() {
        let mut recipient = Recipient::new(0);
        recipient.resume_from(MemberId(3), 40 * SECOND);
        assert_eq!(choice(&mut recipient, &[]), (3, 0));
        assert_eq!(choice(&mut recipient, &[3, 4]), (2, 40));
        (0..RESUME_FAILURES_MAX).for_each(|_| recipient.donor_failed(MemberId(3)));
        assert_ne!(choice(&mut recipient, &[]).0, 3);
        recipient.resume_from(MemberId(3), 41 * SECOND);
        assert_eq!(choice(&mut recipient, &[]), (3, 0));
    }

    #[test]
    fn a_halted_database_replaces_one_that_has_failed_only_after_another_try_of_that() {
        let (id, voters) = (MemberId(1), BTreeSet::from([1, 2, 3].map(MemberId)));
        let (leader, others) = (Some(id), [2, 3].map(MemberId).into());
        let view = View {
            replicas: [].into(),
            id,
            leader,
            voters,
            others,
            needs_state: false,
            base: 0,
            readable: 0,
            commit: 0,
            disputed_term: None,
        };
        let mut recipient = Recipient::new(0);
        recipient.examine(Files { has_database: true, checkpoint: Some(0), ..Files::default() }, 0);
        let mut after_a_failure = || {
            recipient.database_failed();
            let mut now = Duration::ZERO;
            loop {
                match recipient.step(now, &view) {
                    Step::Ask(it) => {
                        recipient.answered(now, it, (it.0 == 2).then_some(Willingness::Halted));
                    }
                    Step::Wait if now < 60 * SECOND => now += ASK_AGAIN,
                    step => return step,
                }
            }
        };
        assert_eq!(after_a_failure(), Step::Use);
        assert!(matches!(after_a_failure(), Step::Fetch { donor: MemberId(2), .. }));
    }

    #[test]
    fn a_replica_gives_to_a_voter_last_and_keeps_none_waiting() {
        let [leader, voter, replica] = [1, 2, 3].map(MemberId);
        let view = |id| View {
            id,
            leader: Some(leader),
            voters: [leader, voter].into(),
            replicas: [replica].into(),
            others: [leader, replica].into(),
            needs_state: id == voter,
            base: 0,
            readable: 0,
            commit: 0,
            disputed_term: None,
        };
        let answer =
            |id, is_giving| Willingness::towards(voter, Activity::Online, is_giving, &view(id));
        assert!(
            !view(leader).goes_before(replica, voter) && view(leader).goes_before(voter, replica)
        );
        for (is_replica_giving, is_leader_giving, donor) in
            [(false, false, leader), (true, false, leader), (false, true, replica)]
        {
            let mut recipient = Recipient::new(0);
            while let Step::Ask(_) = recipient.step(Duration::ZERO, &view(voter)) {}
            recipient.answered(Duration::ZERO, replica, Some(answer(replica, is_replica_giving)));
            assert_eq!(recipient.step(Duration::ZERO, &view(voter)), Step::Wait);
            recipient.answered(Duration::ZERO, leader, Some(answer(leader, is_leader_giving)));
            let step = recipient.step(Duration::ZERO, &view(voter));
            assert!(matches!(step, Step::Fetch { donor: it, .. } if it == donor), "{step:?}");
        }
    }

    #[test]
    fn some_replica_can_always_go_first_and_a_best_database_always_stays() {
        let kinds = [(Holding::Failed, 9), (Holding::Sound, 1), (Holding::Sound, 2)];
        for count in 2..=5 {
            for choice in 0..kinds.len().pow(count) {
                let digit = |at| choice / kinds.len().pow(at) % kinds.len();
                let mut site = Vec::from_iter((0..count).map(|at| Some(kinds[digit(at)])));
                let best = site.iter().copied().max();
                let may_go = |site: &[_], at: usize| {
                    let others = [&site[..at], &site[at + 1..]].concat();
                    Option::is_some_and(site[at], |own| replica_is_spared(own, &others))
                };
                while let Some(at) = (0..site.len()).find(|&at| may_go(&site, at)) {
                    site[at] = None;
                }
                assert!(site.contains(&None) && site.iter().copied().max() == best, "{site:?}");
            }
        }
    }

    #[test]
    fn a_donor_is_slow_only_if_starting_over_would_pay() {
        assert!(slow_pace(0, 400).is_some());
        assert!(slow_pace(0, 600).is_none());
        assert!(slow_pace(900_000, 0).is_none(), "a minute's stall is short for so long a copy");
    }

    #[test]
    fn a_recipient_that_is_slow_itself_tries_each_donor_once() {
        let (mut recipient, pace) = (Recipient::new(0), slow_pace(0, 100).unwrap());
        let mut tried = BTreeSet::new();
        loop {
            let donor = MemberId(choice(&mut recipient, &[]).0);
            assert!(tried.insert(donor));
            recipient.resume_from(donor, SECOND);
            let others = [2, 3, 4].map(MemberId).into_iter().filter(|&other| other != donor);
            if !recipient.leaves(donor, &pace, &others.map(|it| (it, WILLING)).collect::<Vec<_>>())
            {
                break;
            }
        }
        assert_eq!(tried.len(), 3);
    }
}
