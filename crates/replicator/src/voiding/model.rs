//! Checks the real rule against every order of events in a small group, around one commit.
//!
//! Applying that commit may succeed or fail at each try. A restart may forget that it was applied,
//! and always forgets a report, as an old disk would. Proposals reach the log in any order and at
//! any time, also after their proposer has restarted or been removed.

use std::collections::BTreeSet;

use interlock_writeset::{MemberId, Position};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Event, Force, Report, Reports, Victim, VoidCommand};

const MEMBERS: usize = 3;

/// A part of the protocol that is left out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakness {
    /// Reports from all members suffice, whoever has restarted.
    IgnoresRestarts,
    ServesBeforeItsStartIsLogged,
    ReportsBeforeItsStartIsLogged,
    /// A member that is removed after the commit is not waited for.
    IgnoresDepartures,
    MajoritySuffices,
    /// Likewise, but only with member 0, which alone could answer the commit's own client.
    MajorityWithOriginSuffices,
    TriesAgainAfterReporting,
    /// A member that has applied the commit reads past its void.
    SkipsConfirmation,
    /// An absence counts although the member has started again since.
    HeedsLateAbsences,
    /// A life resumes as if those before it had committed nothing.
    ForgetsWhatWasCommitted,
    ResumesAfterReporting,
    /// The earlier life's `Start` need not be in the log yet.
    ResumesBeforeAStartIsLogged,
    /// A voter that reads of its own departure goes on as before.
    ServesPastItsDeparture,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Data {
    #[default]
    Untried,
    Applied,
    /// And reported.
    Failed,
    Skipped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    life: u64,
    start: Option<Position>,
    data: Data,
    is_removed: bool,
    /// As in `lives.rs`: whether its next life may resume, and whether its process has seen the commit applied.
    is_unbroken: bool,
    has_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Proposal {
    Start { member: usize, life: u64 },
    Resume { member: usize, life: u64, committed_through: Position },
    Report(usize),
    Leave(usize),
    Absent { member: usize, changed_at: Position },
    Force,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    reports: Reports,
    last: Position,
    commit: Option<Position>,
    void: Option<Decision>,
    members: [Member; MEMBERS],
    in_flight: BTreeSet<Proposal>,
    /// Restarts and removals so far.
    faults: u8,
    has_ordered: bool,
    /// Some client was told of the commit, or shown it.
    is_acknowledged: bool,
    /// That was by a member that had read past the void.
    has_diverged: bool,
}

impl State {
    /// The member serves nobody until a new start is logged, and forgets nothing.
    fn start_again(&mut self, member: usize) {
        let it = &mut self.members[member];
        (it.life, it.start) = (it.life + 1, None);
        self.in_flight.insert(Proposal::Start { member, life: it.life });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Decision {
    at: Position,
    is_forced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Commit,
    Log(Proposal),
    Reach(usize, Data),
    Answer {
        member: usize,
        past_void: bool,
    },
    Restart {
        member: usize,
        keeps_commit: bool,
    },
    /// Only its PostgreSQL restarts.
    Crash {
        member: usize,
        keeps_commit: bool,
    },
    /// The member comes back with another's database, which lacks the commit.
    Refill(usize),
    Remove(usize),
    /// The member loses its vote and gets it back. The leader's word of that may or may not name the last start.
    Switch {
        member: usize,
        is_noticed: bool,
        is_dated: bool,
    },
    Order,
}

#[derive(Default)]
struct Group {
    weakness: Option<Weakness>,
    /// A member may be refilled, in place of removals and orders. All at once are too many states.
    has_refills: bool,
    /// Likewise, member 0 alone has faults, and its PostgreSQL may crash.
    has_crashes: bool,
    /// Likewise, member 0 alone has faults, and may be a replica for a while.
    has_switches: bool,
}

impl Group {
    const FAULTS_MAX: u8 = 2;

    fn has(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }

    fn actions_of(&self, state: &State, member: usize, actions: &mut Vec<Action>) {
        let Member { start, data, is_removed, .. } = state.members[member];
        let may_try = data == Data::Untried
            || data == Data::Failed && self.has(Weakness::TriesAgainAfterReporting);
        // A member that was removed gets no further entries, but may work off those that it has.
        if state.commit.is_some() && may_try {
            actions.push(Action::Reach(member, Data::Applied));
            if start.is_some() || self.has(Weakness::ReportsBeforeItsStartIsLogged) {
                actions.push(Action::Reach(member, Data::Failed));
            }
        }
        if state.void.is_some() && matches!(data, Data::Untried | Data::Failed) {
            actions.push(Action::Reach(member, Data::Skipped));
        }
        if data == Data::Applied {
            // Serving takes an applied start, and the void's own position takes its confirmation.
            let start =
                start.or(self.has(Weakness::ServesBeforeItsStartIsLogged).then_some(Position(0)));
            if start.is_some_and(|start| state.void.is_none_or(|void| start < void.at)) {
                actions.push(Action::Answer { member, past_void: false });
            }
            if start.is_some() && state.void.is_some() && self.has(Weakness::SkipsConfirmation) {
                actions.push(Action::Answer { member, past_void: true });
            }
        }
        if self.has_crashes {
            let crash = |keeps_commit| Action::Crash { member, keeps_commit };
            let restart = Action::Restart { member, keeps_commit: false };
            let faults = [crash(true), crash(false), restart, Action::Refill(member)];
            let may_fail = member == 0 && state.faults < Self::FAULTS_MAX;
            actions.extend(faults.into_iter().filter(|_| may_fail));
        } else if self.has_switches {
            let switch = |is_noticed, is_dated| Action::Switch { member, is_noticed, is_dated };
            let restart = Action::Restart { member, keeps_commit: true };
            let faults = [switch(true, true), switch(false, true), switch(true, false), restart];
            let may_fail = member == 0 && state.faults < Self::FAULTS_MAX;
            actions.extend(faults.into_iter().filter(|_| may_fail));
        } else if state.faults < Self::FAULTS_MAX && !is_removed {
            actions
                .extend([true, false].map(|keeps_commit| Action::Restart { member, keeps_commit }));
            match self.has_refills {
                true => actions.extend((member == 0).then_some(Action::Refill(member))),
                false => actions.push(Action::Remove(member)),
            }
        }
    }

    fn log(&self, state: &mut State, proposal: Proposal) {
        let id = |member: usize| MemberId(member as u64);
        let position = state.commit.unwrap_or_default();
        let report = VoidCommand::Report(Report {
            victim: Victim { position, name: None },
            error: String::new(),
        });
        state.last = state.last.next();
        // A change that is to be ignored is dated back to before everything.
        let unless = |weakness| if self.has(weakness) { Position(0) } else { state.last };
        let (at, from, command) = match proposal {
            Proposal::Start { member, life } => {
                (unless(Weakness::IgnoresRestarts), member, VoidCommand::Start(life))
            }
            Proposal::Resume { member, life, committed_through } => {
                (state.last, member, VoidCommand::Resume { life, committed_through })
            }
            Proposal::Leave(member) => {
                (unless(Weakness::IgnoresDepartures), 0, VoidCommand::Leave(id(member)))
            }
            Proposal::Absent { member, mut changed_at } => {
                if self.has(Weakness::HeedsLateAbsences) {
                    changed_at = state.reports.changed_at();
                }
                (state.last, 0, VoidCommand::Absent { member: id(member), changed_at })
            }
            Proposal::Report(member) => (state.last, member, report.clone()),
            Proposal::Force => {
                let force =
                    Force { position, dependents: Vec::new(), read_through: state.last, quorum: 2 };
                (state.last, 0, VoidCommand::Force(force))
            }
        };
        let was_counted = state.reports.counts(id(0));
        let mut event = state.reports.decide(at, id(from), command);
        let has_departed = self.has_switches && was_counted && !state.reports.counts(id(0));
        if has_departed && !self.has(Weakness::ServesPastItsDeparture) {
            state.start_again(0);
        }
        let reporters = state.reports.reporters(position);
        let is_enough = self.has(Weakness::MajoritySuffices)
            || self.has(Weakness::MajorityWithOriginSuffices) && reporters.contains(&id(0));
        if is_enough && reporters.len() == 2 {
            let forged = |member| state.reports.decide(at, id(member), report.clone());
            event = event.or((0..MEMBERS).find_map(forged));
        }
        match event {
            Some(Event::Started(life)) if state.members[from].life == life => {
                state.members[from].start = Some(state.last);
                state.members[from].is_unbroken = self.has_crashes;
            }
            Some(Event::Voided(void)) => {
                assert_eq!(state.void, None, "a commit was voided twice");
                state.void = Some(Decision { at: void.at, is_forced: void.is_forced });
            }
            _ => {}
        }
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    /// The last member has started, but the log does not know yet.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        (0..MEMBERS - 1)
            .for_each(|member| self.log(&mut state, Proposal::Start { member, life: 0 }));
        state.in_flight.insert(Proposal::Start { member: MEMBERS - 1, life: 0 });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.commit.is_none().then_some(Action::Commit));
        let has_orders = !(self.has_refills || self.has_crashes || self.has_switches);
        let may_order = has_orders && state.commit.is_some() && !state.has_ordered;
        actions.extend(may_order.then_some(Action::Order));
        actions.extend(state.in_flight.iter().copied().map(Action::Log));
        (0..MEMBERS).for_each(|member| self.actions_of(state, member, actions));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Commit => {
                state.last = state.last.next();
                state.commit = Some(state.last);
                // Those that were removed by now never get it.
                let removed = state.members.iter_mut().filter(|it| it.is_removed);
                removed.for_each(|it| it.data = Data::Skipped);
            }
            Action::Log(proposal) => {
                state.in_flight.remove(&proposal);
                self.log(&mut state, proposal);
            }
            Action::Reach(member, data) => {
                let it = &mut state.members[member];
                it.is_unbroken |=
                    (it.data, data) == (Data::Failed, Data::Skipped) && self.has_crashes;
                it.data = data;
                it.has_committed |= data == Data::Applied && self.has_crashes;
                it.is_unbroken &= data != Data::Failed || self.has(Weakness::ResumesAfterReporting);
                state.in_flight.extend((data == Data::Failed).then_some(Proposal::Report(member)));
            }
            Action::Answer { past_void, .. } => {
                state.is_acknowledged |= !past_void;
                state.has_diverged |= past_void;
            }
            Action::Restart { member, keeps_commit } => {
                let Member { life, data, .. } = state.members[member];
                let data = if keeps_commit && data == Data::Applied { data } else { Data::Untried };
                state.members[member] = Member { life: life + 1, data, ..Member::default() };
                state.in_flight.insert(Proposal::Start { member, life: life + 1 });
                state.faults += 1;
            }
            Action::Crash { member, keeps_commit } => {
                let Member { life, is_unbroken, has_committed, .. } = state.members[member];
                state = self.next_state(&state, Action::Restart { member, keeps_commit })?;
                let it = &mut state.members[member];
                (it.is_unbroken, it.has_committed) = (is_unbroken, has_committed);
                if is_unbroken || self.has(Weakness::ResumesBeforeAStartIsLogged) {
                    let is_noted = has_committed && !self.has(Weakness::ForgetsWhatWasCommitted);
                    let committed_through = state.commit.filter(|_| is_noted).unwrap_or_default();
                    let life = life + 1;
                    state.in_flight.remove(&Proposal::Start { member, life });
                    state.in_flight.insert(Proposal::Resume { member, life, committed_through });
                }
            }
            Action::Refill(member) => {
                let changed_at = state.reports.changed_at();
                state.in_flight.insert(Proposal::Absent { member, changed_at });
                return self.next_state(&state, Action::Restart { member, keeps_commit: false });
            }
            Action::Remove(member) => {
                state.members[member].is_removed = true;
                state.in_flight.insert(Proposal::Leave(member));
                state.faults += 1;
            }
            Action::Switch { member, is_noticed, is_dated } => {
                let absent = Proposal::Absent { member, changed_at: state.reports.changed_at() };
                state.in_flight.insert(if is_dated { absent } else { Proposal::Leave(member) });
                if is_noticed {
                    state.start_again(member);
                }
                state.faults += 1;
            }
            Action::Order => {
                state.has_ordered = true;
                state.in_flight.insert(Proposal::Force);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_voided(state: &State, is_forced: bool) -> bool {
            state.void.is_some_and(|void| void.is_forced == is_forced)
        }
        vec![
            Property::always(SAFE, |_, state: &State| {
                !(state.is_acknowledged && is_voided(state, false) || state.has_diverged)
            }),
            Property::sometimes("it is voided by itself", |_, state| is_voided(state, false)),
            Property::sometimes("an operator loses an acknowledged commit", |_, state: &State| {
                state.is_acknowledged && is_voided(state, true)
            }),
        ]
    }
}

const SAFE: &str = "no client sees a voided commit, unless an operator has accepted that";

#[test]
fn only_an_operator_can_void_a_commit_that_a_client_has_seen() {
    let checked = Group::default().checker().spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn no_absence_lets_the_group_void_a_commit_that_a_client_has_seen() {
    let checked = Group { has_refills: true, ..Group::default() }.checker().spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_no_discovery(SAFE);
}

#[test]
fn no_crash_lets_the_group_void_a_commit_that_a_client_has_seen() {
    let checked = Group { has_crashes: true, ..Group::default() }.checker().spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_no_discovery(SAFE);
}

#[test]
fn no_switch_of_sites_lets_the_group_void_a_commit_that_a_client_has_seen() {
    let checked = Group { has_switches: true, ..Group::default() }.checker().spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_no_discovery(SAFE);
}

#[test]
fn each_condition_for_resuming_is_needed() {
    use Weakness::*;
    for weakness in [ForgetsWhatWasCommitted, ResumesAfterReporting, ResumesBeforeAStartIsLogged] {
        let group = Group { weakness: Some(weakness), has_crashes: true, ..Group::default() };
        let checked = group.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checked.discovery(SAFE).is_some(), "{weakness:?} did no harm");
    }
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Weakness::*;
    for weakness in [
        IgnoresRestarts,
        ServesBeforeItsStartIsLogged,
        ReportsBeforeItsStartIsLogged,
        IgnoresDepartures,
        MajoritySuffices,
        MajorityWithOriginSuffices,
        TriesAgainAfterReporting,
        SkipsConfirmation,
        HeedsLateAbsences,
        ServesPastItsDeparture,
    ] {
        let checked = Group {
            weakness: Some(weakness),
            has_refills: weakness == HeedsLateAbsences,
            has_switches: weakness == ServesPastItsDeparture,
            has_crashes: false,
        }
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
        let story = checked.discovery(SAFE).unwrap_or_else(|| panic!("{weakness:?} did no harm"));
        println!("{weakness:?}: {:?}", story.into_actions());
    }
}
