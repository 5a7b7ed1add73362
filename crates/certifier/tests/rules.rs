//! The rules of certification are a format too: every build must draw the same verdicts from the
//! same log. This runs a long, made-up log through the certifier, and compares what comes of it.

use interlock_certifier::{BULK_CLAIMS_MAX, Bulk, Certifier, JOBS_MAX, RosterCommand, WindowSize};
use interlock_golden::digest;
use interlock_writeset::{
    Claim, FenceId, HeldLocks, JobId, Key, LockOwner, MemberId, Position, Registration, Timeline,
    TransactionId, Verdict, WriteSet, codec,
};

const COMMANDS: usize = 50_000;

/// A generator of our own, since a library's may change its numbers.
struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 += 1;
        u64::from_be_bytes(digest(self.0.to_le_bytes())) % limit
    }

    fn sometimes<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        (self.below(5) == 0).then(|| make(self))
    }

    fn key(&mut self) -> Key {
        Key::from_hash(self.below(200) << 1)
    }

    fn claim(&mut self) -> Claim {
        if self.below(3) == 0 { Claim::shared(self.key()) } else { Claim::exclusive(self.key()) }
    }

    fn before(&mut self, now: Position) -> Position {
        let reach = if self.below(20) == 0 { 300 } else { 20 };
        Position(now.0.saturating_sub(self.below(reach)))
    }

    fn name(&mut self, now: Position) -> TransactionId {
        Timeline::default().issue(self.before(now), 0)
    }

    fn write_set(&mut self, certifier: &Certifier) -> WriteSet<'static> {
        let now = certifier.position();
        let locks = |dice: &mut Self| HeldLocks {
            registration: dice.registration(certifier),
            owner: LockOwner { pid: 1, serial: 1 },
            last_request: 1,
            guards_work: dice.below(2) == 0,
            has_advisory_locks: false,
        };
        WriteSet {
            snapshot: self.before(now),
            claims: (0..=self.below(3)).map(|_| self.claim()).collect(),
            late_claims: Vec::from_iter(self.sometimes(|it| (it.before(now), it.claim()))),
            checks: Vec::from_iter(self.sometimes(Self::claim)),
            name: self.sometimes(|it| it.name(now)),
            fence: self.sometimes(|it| FenceId(it.below(4))),
            locks: self.sometimes(locks),
            ..WriteSet::default()
        }
    }

    /// Mostly one that stands.
    fn registration(&mut self, certifier: &Certifier) -> Registration {
        let standing = certifier.roster().registrations().nth(self.below(4) as usize);
        standing.map_or(Registration(Position(0)), |it| it.1)
    }
}

/// Carries out one command, and returns its encoded result.
fn step(certifier: &mut Certifier, dice: &mut Dice, jobs: &mut Vec<JobId>) -> Vec<u8> {
    let (now, member) = (certifier.position(), MemberId(1 + dice.below(3)));
    match dice.below(30) {
        0 => {
            let (job, set) = (JobId(now.0), dice.write_set(certifier));
            let tables = Vec::from_iter(dice.sometimes(Dice::key));
            let result = certifier.prepare(job, &set, Bulk { claims: 0, tables }, None);
            jobs.extend(result.is_ok().then_some(job));
            return codec::encode(&result);
        }
        1 if let Some(job) = jobs.pop() => {
            let losers: Vec<(JobId, Verdict)> = certifier.commit(job, 0..=0);
            losers.iter().for_each(|&(loser, _)| certifier.abort(loser));
            jobs.retain(|job| losers.iter().all(|(loser, _)| loser != job));
            return codec::encode(&losers);
        }
        2 if let name = dice.name(now)
            && certifier.job_named(name).is_none() =>
        {
            return codec::encode(&certifier.settle(name));
        }
        3 => match (FenceId(dice.below(4)), dice.below(4)) {
            (id, 0) => certifier.lift_fence(id),
            (id, 1) => certifier.narrow_fence(id, &[dice.key()]),
            (id, _) => certifier.raise_fence(id, member, &[dice.key(), dice.key()]),
        },
        4 => {
            let (registration, from) = (dice.registration(certifier), certifier.roster().epoch());
            let commands = [
                RosterCommand::Register { life: dice.below(2) },
                RosterCommand::EvictUnchecked(registration),
                RosterCommand::Evict { registration, epoch: from.map_or(now, |it| it.began_at) },
                RosterCommand::TakeOver { registration, from },
            ];
            certifier.change_roster(member, commands[dice.below(4) as usize]);
        }
        _ => {
            let set = dice.write_set(certifier);
            return codec::encode(&certifier.certify(&set).verdict);
        }
    }
    Vec::new()
}

mod format_tests {
    use super::*;

    #[test]
    fn the_verdicts_are_as_recorded() {
        let mut certifier = Certifier::new(WindowSize { generation_records: 32, generations: 4 });
        let (mut dice, mut jobs) = (Dice(0), Vec::new());
        let results: Vec<_> =
            (0..COMMANDS).flat_map(|_| step(&mut certifier, &mut dice, &mut jobs)).collect();
        let limits = codec::encode(&(WindowSize::STANDARD, JOBS_MAX, BULK_CLAIMS_MAX));
        interlock_golden::values(
            "verdicts",
            [("a log", digest(results).to_vec()), ("limits", limits)],
        );
    }
}
