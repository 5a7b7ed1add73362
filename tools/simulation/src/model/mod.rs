//! A model of elections and commits among members whose disks can go back in time, small enough
//! to check exhaustively. It shares `is_quorum` with the real code, and nothing else.
//!
//! There are no messages. A vote or an acknowledgement goes straight into its receiver's tally and
//! stays there when its sender restarts, which is what a late message would do.

pub mod growth;
mod state;

use stateright::{Checker, Model, Property};

use self::state::{Leadership, Member, Role, State};

/// What ends a restarted member's time as a suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// Ours: it holds a committed entry that was written after it started.
    FreshEntry,
    /// It holds all that a leader has committed, and a quorum confirms that leader.
    ConfirmedIndex,
    /// It is never a suspect, as in plain Raft.
    None,
}

/// What a member that restarts without a reboot must show, to be no suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Witness {
    /// Ours: it was no suspect, and its term, its vote and its log are as it left them.
    Exact,
    /// The same, but its log may have changed.
    IgnoresLog,
    /// The same, but its term and its vote may have changed.
    IgnoresVote,
    /// The same, but it may have been a suspect.
    IgnoresSuspicion,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Restarts {
    #[arg(long, value_enum, default_value = "fresh-entry")]
    pub rule: Rule,
    #[arg(long, value_enum, default_value = "exact")]
    pub witness: Witness,
    #[arg(long, default_value_t = 3)]
    pub members: usize,
    /// Only the first few members stand for election. The rest are interchangeable.
    #[arg(long, default_value_t = 2)]
    pub candidates: usize,
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    #[arg(long, default_value_t = 2)]
    pub entries: usize,
    #[arg(long, default_value_t = 2)]
    pub restarts: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Stand(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Write(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Clear {
        leader: usize,
        suspect: usize,
    },
    CallRoll(usize),
    Answer {
        leader: usize,
        member: usize,
    },
    /// With the disk as it is, or as it was in an earlier term or with a shorter log.
    Restart {
        member: usize,
        term: u8,
        entries: usize,
        /// A reboot loses the witness.
        reboots: bool,
    },
}

impl Model for Restarts {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let trusted = State {
            members: vec![Member::default(); self.members],
            candidates: self.candidates,
            ..State::default()
        };
        // As after a power cut everywhere.
        let mut suspects = trusted.clone();
        suspects.members.iter_mut().for_each(|member| member.suspect_since = Some(0));
        if self.rule == Rule::None { vec![trusted] } else { vec![trusted, suspects] }
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, Member { stored, role, .. }) in state.members.iter().enumerate() {
            let others = (0..self.members).filter(|&other| other != index);
            match role {
                Role::Follower => {}
                Role::Candidate(_) => {
                    actions.extend(others.map(|voter| Action::Vote { voter, candidate: index }));
                }
                Role::Leader(Leadership { vetted, .. }) => {
                    let leader = index;
                    let is_unvetted = state.members.iter().any(|it| it.suspect_since > *vetted);
                    actions.extend(is_unvetted.then_some(Action::CallRoll(leader)));
                    actions.extend(others.clone().map(|member| Action::Answer { leader, member }));
                    actions
                        .extend((stored.log.len() < self.entries).then_some(Action::Write(leader)));
                    actions.extend(others.map(|follower| Action::Replicate { leader, follower }));
                    actions
                        .extend((0..self.members).map(|suspect| Action::Clear { leader, suspect }));
                }
            }
            if index < self.candidates && stored.term < self.terms {
                actions.push(Action::Stand(index));
            }
            for term in (0..=stored.term).filter(|_| state.restarts < self.restarts) {
                for reboots in [false, true] {
                    let restart =
                        |entries| Action::Restart { member: index, term, entries, reboots };
                    actions.extend((0..=stored.log.len()).map(restart));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Stand(candidate) => next.stand(candidate),
            Action::Vote { voter, candidate } => next.vote(voter, candidate)?,
            Action::Write(leader) => next.write(leader),
            Action::CallRoll(leader) => {
                next.members[leader].leadership()?.roll_call = Some((state.restarts, 1 << leader));
            }
            Action::Answer { leader, member } => next.answer(leader, member)?,
            Action::Replicate { leader, follower } => next.replicate(leader, follower)?,
            Action::Clear { leader, suspect } => next.clear(leader, suspect, self.rule)?,
            Action::Restart { member, term, entries, reboots } => {
                let witness = (!reboots).then_some(self.witness);
                next.restart(member, term, entries, self.rule, witness)?
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| !state.broken),
            Property::sometimes(HEALS, |model: &Self, state: &State| {
                state.healed || model.rule == Rule::None
            }),
        ]
    }
}

const SAFE: &str = "one leader a term, and no commit contradicts another";
const HEALS: &str = "a member that forgot something is cleared";

pub struct Verdict {
    pub states: usize,
    /// Steps that break a promise, if any can.
    pub counterexample: Option<Vec<Action>>,
    /// Without this, safety would be worth little.
    pub heals: bool,
}

impl Restarts {
    pub fn check(self, threads: usize) -> Verdict {
        let checker =
            self.checker().symmetry_fn(State::canonical).threads(threads).spawn_dfs().join();
        Verdict {
            states: checker.unique_state_count(),
            counterexample: checker.discovery(SAFE).map(|path| path.into_actions()),
            heals: checker.discovery(HEALS).is_some(),
        }
    }
}
