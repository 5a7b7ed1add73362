//! Notices a link that carries heartbeats and no entries, as one with a wrong MTU does.
//!
//! The evidence is always a small message that has arrived without the large one that was sent
//! before it. So neither a long delay, nor a slow disk, nor a member that stands still is any.

use std::time::Duration;

use interlock_writeset::MemberId;

use super::Node;
use crate::proposer::TRAVEL_BYTES_PER_MILLISECOND;
use crate::{Index, Trust};

/// Ticks for which entries or proposals may fail to arrive, besides the time that their size takes.
const STALLED_TICKS_MAX: u32 = 15;

/// A follower whose proposals are missing for this many more has outlasted a change of leader.
const OBSTRUCTED_TICKS_MORE: u32 = 8;

/// How long a member remembers that it has resigned or complained.
const MEMORY: Duration = Duration::from_secs(60);

/// Each resignation within that time doubles both, so that a link that is merely narrow gets through.
const DOUBLINGS_MAX: u32 = 10;

/// How much later than the others a member stands that has resigned, or complained.
const DELAY_AFTER_RESIGNING: Duration = Duration::from_millis(800);
const DELAY_AFTER_COMPLAINING: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Progress {
    /// By the last heartbeat: where the leader's log ends, and which proposal it knows to be awaited.
    pub leader_last: Index,
    pub echoed: Option<u64>,
    /// How far this log matched the leader's at the last tick, and for how many it has waited there.
    entries: (Index, u32),
    /// Those of them in which a quorum had what this member lacks.
    left_out_ticks: u32,
    /// The first proposal that is not logged, and for how many ticks the leader has missed it.
    proposal: Option<(u64, u32)>,
    /// Those ticks under the present leader alone.
    missed_ticks: u32,
    complaint: Option<(MemberId, Duration)>,
    /// How often this member has resigned, and until when that counts.
    resignations: (u32, Duration),
}

impl Progress {
    pub fn start_term(&mut self) {
        (self.leader_last, self.echoed, self.entries, self.missed_ticks) = (0, None, (0, 0), 0);
    }

    pub fn starved_ticks(&self) -> u32 {
        self.entries.1
    }

    /// A member whose link may be the bad one lets the others stand first.
    pub fn reluctance(&self, now: Duration) -> Duration {
        if now < self.resignations.1 {
            DELAY_AFTER_RESIGNING
        } else if self.complaint.is_some_and(|(_, at)| now < at + MEMORY) {
            DELAY_AFTER_COMPLAINING
        } else {
            Duration::ZERO
        }
    }

    fn doublings(&self, now: Duration) -> u32 {
        if now < self.resignations.1 { self.resignations.0.min(DOUBLINGS_MAX) } else { 0 }
    }
}

impl Node {
    fn ticks_allowed(&self, bytes: usize) -> u32 {
        let travel = Duration::from_millis((bytes / TRAVEL_BYTES_PER_MILLISECOND) as u64);
        STALLED_TICKS_MAX + travel.div_duration_f64(self.timing.heartbeat) as u32
    }

    /// Counts, at a follower's tick, what has failed to arrive although heartbeats do.
    pub(super) fn watch_progress(&mut self) {
        let is_led = self.leading.is_none()
            && self.leader().is_some()
            && self.now < self.following.heard_at + 2 * self.timing.heartbeat;
        let matched = self.following.matched;
        let lacks_entries = matched < self.progress.leader_last;
        // The leader sends no more until this disk has answered, and nothing from before its base.
        let is_ready = self.disk.pending.is_empty()
            && self.following.stranded_since.is_none()
            && self.trust() != Trust::Blank;
        let (before, ticks) = self.progress.entries;
        let is_starved = lacks_entries && is_ready && matched == before;
        self.progress.entries = (matched, if is_starved { ticks + u32::from(is_led) } else { 0 });
        let is_left_out = is_starved && self.commit_index() > matched;
        let ticks = self.progress.left_out_ticks;
        self.progress.left_out_ticks = if is_left_out { ticks + u32::from(is_led) } else { 0 };

        let awaited = self.proposer.first_unlogged().map(|(sequence, _)| sequence);
        if self.progress.proposal.map(|(sequence, _)| sequence) != awaited {
            (self.progress.proposal, self.progress.missed_ticks) = (awaited.map(|it| (it, 0)), 0);
        }
        if let Some((_, ticks)) = &mut self.progress.proposal
            && is_led
            && !lacks_entries
            && self.progress.echoed == awaited
        {
            *ticks += 1;
            self.progress.missed_ticks += 1;
        }
    }

    /// Whether to ask `leader` to resign, because it misses this member's proposals. Either's link
    /// may be at fault. If the next leader misses them too it is this one's, which asks no more.
    pub(super) fn complains_of(&mut self, leader: MemberId) -> bool {
        let is_missed = (self.proposer.first_unlogged())
            .is_some_and(|(_, bytes)| self.progress.missed_ticks >= self.ticks_allowed(bytes));
        let has_blamed_another =
            self.progress.complaint.is_some_and(|(it, at)| it != leader && self.now < at + MEMORY);
        if is_missed {
            // A fault that lasts is remembered for as long.
            let blamed = self.progress.complaint.filter(|_| has_blamed_another);
            self.progress.complaint = Some((blamed.map_or(leader, |it| it.0), self.now));
        }
        is_missed && !has_blamed_another
    }

    /// Whether this member's link is taken to lose its proposals, or the entries that others get.
    pub(super) fn is_obstructed(&self) -> bool {
        let is_missed = |(sequence, bytes)| {
            let limit = self.ticks_allowed(bytes) + OBSTRUCTED_TICKS_MORE;
            self.progress.proposal.is_some_and(|it| it.0 == sequence && it.1 >= limit)
        };
        self.proposer.first_unlogged().is_some_and(is_missed)
            || self.progress.left_out_ticks >= STALLED_TICKS_MAX
    }

    /// Whether this leader should make way: no quorum gets its entries, or a follower complains.
    pub(super) fn is_in_the_way(&self) -> bool {
        let Some(leading) = &self.leading else { return false };
        let voters = self.membership.voters.iter().filter_map(|it| leading.followers.get(it));
        let heard: Vec<_> = voters.filter(|it| self.is_heard(**it)).collect();
        let doublings = self.progress.doublings(self.now);
        if heard.iter().any(|it| it.complaints >= 1 << doublings) {
            return true;
        }
        if heard.iter().all(|it| it.starved_ticks < STALLED_TICKS_MAX) {
            return false;
        }
        let uncommitted = self.raft.store().recent_after(self.commit());
        let limit = self.ticks_allowed(uncommitted.map(|it| it.body.len()).sum()) << doublings;
        // A new leader sends a follower nothing more until its first append has been answered.
        let limit =
            limit.max(self.slowness.timeout().div_duration_f32(self.timing.heartbeat) as u32);
        let is_fed = self.on_quorum(true, |_, it| self.is_heard(it) && it.starved_ticks < limit);
        self.commit() < self.last_index() && is_fed == Some(false)
    }

    pub(super) fn make_way(&mut self) {
        let count = self.progress.doublings(self.now) + 1;
        self.progress.resignations = (count, self.now + MEMORY * (1 << (count - 1)));
        self.resign();
    }
}
