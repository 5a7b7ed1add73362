//! Decides when a commit is voided. Like the certifier, this is a function of the log alone.

use std::collections::{BTreeMap, BTreeSet};

use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

use super::{Event, Force, Report, Void, VoidCommand};

/// Who could have shown a commit to a client, and who has said that it cannot apply one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reports {
    /// Every member that has logged a start, and has not left since. No other takes writes.
    members: BTreeSet<MemberId>,
    /// The last `Start` or departure, or what a `Resume` named. A commit up to here may have been applied and acknowledged by
    /// a PostgreSQL that is gone, and that therefore cannot say so.
    changed_at: Position,
    /// The last commit that was voided for failing. Reports up to here come too late.
    settled_through: Position,
    /// Each member's report since its last start.
    reports: BTreeMap<MemberId, Filed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Filed {
    report: Report,
    /// The last commit that may have seen the reported one. Until there is a report, any may have.
    last_dependent: Position,
}

impl Reports {
    pub fn members(&self) -> &BTreeSet<MemberId> {
        &self.members
    }

    /// Whether a void needs this member's report.
    pub fn counts(&self, member: MemberId) -> bool {
        self.members.contains(&member)
    }

    pub fn changed_at(&self) -> Position {
        self.changed_at
    }

    pub fn settled_through(&self) -> Position {
        self.settled_through
    }

    /// Whether all voids are known that reports up to this position can bring about.
    pub fn is_settled(&self, position: Position) -> bool {
        position <= self.settled_through
    }

    /// The members whose report on this commit stands.
    pub fn reporters(&self, position: Position) -> Vec<MemberId> {
        self.on(position).map(|(member, _)| member).collect()
    }

    /// Whether reports from all members would prove that no client has ever seen this commit.
    pub fn is_provable(&self, position: Position) -> bool {
        position > self.changed_at
    }

    /// Takes note of a commit at `at`, which had seen everything up to `saw`.
    pub fn committed(&mut self, at: Position, saw: impl Fn() -> Position) {
        for filed in self.reports.values_mut().filter(|it| saw() >= it.report.victim.position) {
            filed.last_dependent = at;
        }
    }

    /// Consumes the command that member `from` has logged at position `at`.
    pub fn decide(&mut self, at: Position, from: MemberId, command: VoidCommand) -> Option<Event> {
        match command {
            VoidCommand::Start(life) => Some(self.start(from, life, at)),
            VoidCommand::Resume { life, committed_through } => {
                Some(self.start(from, life, committed_through.min(at)))
            }
            // It may have started again since.
            VoidCommand::Absent { changed_at, .. } if changed_at != self.changed_at => None,
            VoidCommand::Leave(member) | VoidCommand::Absent { member, .. } => {
                self.leave(at, member);
                None
            }
            VoidCommand::Follow(life) => {
                self.leave(at, from);
                Some(Event::Started(life))
            }
            VoidCommand::Report(report) => self.file(at, from, report).map(Event::Voided),
            VoidCommand::Force(force) => self.force(at, force).map(Event::Voided),
        }
    }

    /// Earlier lives of `member` may have shown their clients any commit up to `shown_through`.
    fn start(&mut self, member: MemberId, life: u64, shown_through: Position) -> Event {
        self.members.insert(member);
        self.reports.remove(&member);
        self.changed_at = self.changed_at.max(shown_through);
        Event::Started(life)
    }

    fn leave(&mut self, at: Position, member: MemberId) {
        if self.members.remove(&member) {
            self.reports.remove(&member);
            self.changed_at = at;
        }
    }

    fn file(&mut self, at: Position, from: MemberId, report: Report) -> Option<Void> {
        let position = report.victim.position;
        if self.is_settled(position) || !self.members.contains(&from) {
            return None;
        }
        self.reports.insert(from, Filed { report, last_dependent: at });
        let is_unanimous = self.on(position).count() == self.members.len();
        (is_unanimous && self.is_provable(position)).then(|| self.void(at, position))
    }

    fn force(&mut self, at: Position, force: Force) -> Option<Void> {
        let Force { position, dependents, read_through, quorum } = force;
        // The oldest report has watched the commits for longest.
        let last_dependent = self.on(position).map(|(_, filed)| filed.last_dependent).min()?;
        if self.on(position).count() < quorum || last_dependent > read_through {
            return None;
        }
        let mut void = self.void(at, position);
        void.victims.extend(dependents);
        Some(Void { is_forced: true, ..void })
    }

    fn void(&mut self, at: Position, position: Position) -> Void {
        let (_, filed) = self.on(position).next().expect("a void follows a report");
        let Report { victim, error } = filed.report.clone();
        self.settled_through = position;
        self.reports.retain(|_, filed| filed.report.victim.position > position);
        Void { at, victims: vec![victim], error, is_forced: false }
    }

    fn on(&self, position: Position) -> impl Iterator<Item = (MemberId, &Filed)> {
        let all = self.reports.iter().map(|(&member, filed)| (member, filed));
        all.filter(move |(_, filed)| filed.report.victim.position == position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::voiding::Victim;

    /// Three members that started at positions 1 to 3, and a commit at 4 that fails.
    struct Log(Reports, Position);
    const FAILING: Victim = Victim { position: Position(4), name: None };

    impl Log {
        fn new() -> Self {
            let mut log = Self(Reports::default(), Position(0));
            (1..=3).for_each(|member| drop(log.append(member, VoidCommand::Start(0))));
            log.commit(0);
            log
        }

        fn append(&mut self, from: u64, command: VoidCommand) -> Option<Void> {
            self.1 = self.1.next();
            let Event::Voided(void) = self.0.decide(self.1, MemberId(from), command)? else {
                return None;
            };
            Some(void)
        }

        fn commit(&mut self, saw: u64) {
            self.1 = self.1.next();
            self.0.committed(self.1, || Position(saw));
        }

        fn report(&mut self, from: u64) -> Option<Void> {
            self.append(from, VoidCommand::Report(Report { victim: FAILING, error: "no".into() }))
        }

        fn force(&mut self, read_through: Position) -> Option<Void> {
            let (position, dependents) = (FAILING.position, Vec::new());
            self.append(
                1,
                VoidCommand::Force(Force { position, dependents, read_through, quorum: 2 }),
            )
        }
    }

    #[test]
    fn the_last_report_voids_a_commit_and_nothing_voids_it_twice() {
        let mut log = Log::new();
        assert_eq!([1, 2, 2].map(|member| log.report(member)), [None, None, None]);
        assert!(log.report(3).is_some_and(|void| void.victims == [FAILING] && !void.is_forced));
        assert_eq!([1, 2, 3].map(|member| log.report(member)), [None, None, None]);
        assert_eq!(log.force(log.1), None);
    }

    #[test]
    fn after_a_start_or_a_departure_it_takes_an_operator() {
        for change in [VoidCommand::Start(0), VoidCommand::Leave(MemberId(3))] {
            let mut log = Log::new();
            log.append(3, change);
            assert_eq!([1, 2, 3].map(|member| log.report(member)), [None, None, None]);
            assert!(log.force(log.1).is_some_and(|void| void.is_forced));
        }
    }

    #[test]
    fn a_resumption_takes_an_operator_only_if_an_earlier_life_may_have_committed_it() {
        for (through, is_voided) in [(3, true), (4, false)] {
            let mut log = Log::new();
            log.append(3, VoidCommand::Resume { life: 0, committed_through: Position(through) });
            log.append(2, VoidCommand::Resume { life: 0, committed_through: Position(0) });
            assert_eq!([1, 2, 3].map(|member| log.report(member).is_some())[2], is_voided);
        }
    }

    #[test]
    fn an_operator_needs_a_quorum_of_reports_that_still_stand() {
        let mut log = Log::new();
        log.report(1);
        assert_eq!(log.force(log.1), None);
        log.report(2);
        log.append(2, VoidCommand::Start(0));
        assert_eq!(log.force(log.1), None);
    }

    #[test]
    fn an_order_that_missed_a_dependent_commit_does_nothing() {
        let mut log = Log::new();
        (1..=2).for_each(|member| drop(log.report(member)));
        let searched = log.1;
        log.commit(FAILING.position.0);
        assert_eq!(log.force(searched), None);
        let searched = log.1;
        log.commit(FAILING.position.0 - 1);
        assert!(log.force(searched).is_some());
    }

    #[test]
    fn a_replica_is_not_waited_for_and_its_start_is_in_no_way() {
        let mut log = Log::new();
        log.append(4, VoidCommand::Follow(0));
        assert!(log.report(1).or(log.report(2)).is_none());
        assert!(log.report(3).is_some());
    }
}
