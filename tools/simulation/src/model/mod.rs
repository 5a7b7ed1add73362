//! A model of elections and commits among members whose disks can go back in time, small enough
//! to check exhaustively. It shares `is_quorum` with the real code, and nothing else.
//!
//! There are no messages. A vote or an acknowledgement goes straight into its receiver's tally and
//! stays there when its sender restarts, which is what a late message would do.

use interlock_consensus::{Trust, is_quorum};
use stateright::{Checker, Model, Property};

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

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Restarts {
    #[arg(long, value_enum, default_value = "fresh-entry")]
    pub rule: Rule,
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

/// A term, and how many restarts there had been when it was written.
type Entry = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Stored {
    term: u8,
    voted: bool,
    log: Vec<Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate(Vec<Option<Trust>>),
    Leader(Leadership),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leadership {
    /// How much of the log each member has acknowledged.
    acks: Vec<(usize, Trust)>,
    commit: usize,
    /// A roll call under way: how many restarts came before it, and one bit for each answer.
    roll_call: Option<(u8, u8)>,
    /// Members that started no later than this restart have been through a roll call.
    vetted: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    stored: Stored,
    role: Role,
    /// The number of the restart since which it has been a suspect.
    suspect_since: Option<u8>,
    forgetful: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    candidates: usize,
    restarts: u8,
    committed: Vec<Entry>,
    /// One bit for each term that has had a leader.
    led: u8,
    broken: bool,
    /// A member that had forgotten something has been cleared.
    healed: bool,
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
    },
}

impl Member {
    fn trust(&self) -> Trust {
        if self.suspect_since.is_some() { Trust::Suspect } else { Trust::Trusted }
    }

    fn leadership(&mut self) -> Option<&mut Leadership> {
        match &mut self.role {
            Role::Leader(leadership) => Some(leadership),
            _ => None,
        }
    }

    fn follow(&mut self, term: u8) -> Option<()> {
        self.enter(term);
        (self.stored.term == term).then(|| self.role = Role::Follower)
    }

    fn enter(&mut self, term: u8) {
        if term > self.stored.term {
            (self.stored.term, self.stored.voted, self.role) = (term, false, Role::Follower);
        }
    }
}

impl State {
    /// Members that cannot stand are interchangeable, so one order of them stands for all.
    fn canonical(&self) -> Self {
        let seen_by = |index: usize| -> Vec<_> {
            let view = |member: &Member| match &member.role {
                Role::Follower => (None, None, None),
                Role::Candidate(votes) => (votes[index], None, None),
                Role::Leader(it) => {
                    (None, Some(it.acks[index]), it.roll_call.map(|call| call.1 >> index & 1))
                }
            };
            self.members.iter().map(view).collect()
        };
        let mut order: Vec<usize> = (0..self.members.len()).collect();
        order[self.candidates..].sort_by_cached_key(|&index| {
            let Member { stored, suspect_since, forgetful, .. } = &self.members[index];
            (stored, suspect_since, forgetful, seen_by(index))
        });
        let mut members = reorder(&self.members, &order);
        for member in &mut members {
            match &mut member.role {
                Role::Follower => {}
                Role::Candidate(votes) => *votes = reorder(votes, &order),
                Role::Leader(Leadership { acks, roll_call, .. }) => {
                    *acks = reorder(acks, &order);
                    if let Some((_, answers)) = roll_call {
                        *answers =
                            order.iter().rfold(0, |bits, index| bits << 1 | *answers >> index & 1);
                    }
                }
            }
        }
        Self { members, committed: self.committed.clone(), ..*self }
    }

    fn stand(&mut self, candidate: usize) {
        let mut votes = vec![None; self.members.len()];
        let member = &mut self.members[candidate];
        member.enter(member.stored.term + 1);
        votes[candidate] = Some(member.trust());
        (member.stored.voted, member.role) = (true, Role::Candidate(votes));
    }

    fn vote(&mut self, voter: usize, candidate: usize) -> Option<()> {
        let Stored { term, log, .. } = self.members[candidate].stored.clone();
        let rank = |log: &[Entry]| (log.last().map(|entry| entry.0), log.len());
        let member = &mut self.members[voter];
        member.enter(term);
        if member.stored.term > term || member.stored.voted || rank(&member.stored.log) > rank(&log)
        {
            return None;
        }
        member.stored.voted = true;
        let trust = member.trust();
        let role = &mut self.members[candidate].role;
        let Role::Candidate(votes) = role else { return None };
        votes[voter] = Some(trust);
        if is_quorum(votes.len(), votes.iter().flatten().copied()) {
            let acks = vec![(0, Trust::Suspect); votes.len()];
            *role = Role::Leader(Leadership { acks, ..Leadership::default() });
            self.broken |= self.led & (1 << term) != 0;
            self.led |= 1 << term;
        }
        Some(())
    }

    fn write(&mut self, leader: usize) {
        let stored = &mut self.members[leader].stored;
        stored.log.push((stored.term, self.restarts));
    }

    fn replicate(&mut self, leader: usize, follower: usize) -> Option<()> {
        let Stored { term, log, .. } = self.members[leader].stored.clone();
        let member = &mut self.members[follower];
        (log.last()?.0 == term).then(|| member.follow(term))??;
        member.stored.log = log.clone();
        let since = [follower, leader].map(|index| self.members[index].suspect_since);
        let Leadership { acks, commit, vetted, .. } = self.members[leader].leadership()?;
        let [trust, own_trust] =
            since.map(|since| if since <= *vetted { Trust::Trusted } else { Trust::Suspect });
        (acks[follower], acks[leader]) = ((log.len(), trust), (log.len(), own_trust));
        let holders =
            |length: usize| acks.iter().filter(move |ack| ack.0 >= length).map(|ack| ack.1);
        let is_committed =
            |&length: &usize| log[length - 1].0 == term && is_quorum(acks.len(), holders(length));
        *commit = (*commit + 1..=log.len()).rfind(is_committed).unwrap_or(*commit);
        self.broken |= self.committed.iter().zip(&log[..*commit]).any(|(old, new)| old != new);
        if *commit > self.committed.len() {
            self.committed = log[..*commit].to_vec();
        }
        Some(())
    }

    fn answer(&mut self, leader: usize, member: usize) -> Option<()> {
        let (term, everyone) = (self.members[leader].stored.term, (1 << self.members.len()) - 1);
        self.members[member].follow(term)?;
        let leadership = self.members[leader].leadership()?;
        let (restarts, answers) = leadership.roll_call.as_mut()?;
        *answers |= 1 << member;
        if *answers == everyone {
            (leadership.vetted, leadership.roll_call) = (Some(*restarts), None);
        }
        Some(())
    }

    fn clear(&mut self, leader: usize, suspect: usize, rule: Rule) -> Option<()> {
        let (Member { stored, role, .. }, member) = (&self.members[leader], &self.members[suspect]);
        let Role::Leader(Leadership { commit, .. }) = *role else { return None };
        let (since, committed) = (member.suspect_since?, &stored.log[..commit]);
        let is_cleared = match rule {
            Rule::FreshEntry => committed.last()?.1 >= since,
            Rule::ConfirmedIndex | Rule::None => {
                let loyal = self.members.iter().filter(|other| other.stored.term == stored.term);
                commit > 0 && is_quorum(self.members.len(), loyal.map(Member::trust))
            }
        };
        let holds = member.stored.term == stored.term && member.stored.log.starts_with(committed);
        (is_cleared && holds).then(|| {
            let member = &mut self.members[suspect];
            self.healed |= member.forgetful;
            (member.suspect_since, member.forgetful) = (None, false);
        })
    }

    fn restart(&mut self, index: usize, term: u8, entries: usize, rule: Rule) -> Option<()> {
        self.restarts += 1;
        let member = &mut self.members[index];
        let before = member.stored.clone();
        member.stored.log.truncate(entries);
        if term < before.term {
            (member.stored.term, member.stored.voted) = (term, false);
        }
        member.forgetful |= member.stored != before;
        member.role = Role::Follower;
        member.suspect_since = (rule != Rule::None).then_some(self.restarts);
        let is_possible = member.stored.log.last().is_none_or(|entry| entry.0 <= term);
        let forgetful = self.members.iter().filter(|member| member.forgetful).count();
        (is_possible && 2 * forgetful < self.members.len()).then_some(())
    }
}

fn reorder<T: Clone>(items: &[T], order: &[usize]) -> Vec<T> {
    order.iter().map(|&index| items[index].clone()).collect()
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
                let restart = |entries| Action::Restart { member: index, term, entries };
                actions.extend((0..=stored.log.len()).map(restart));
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
            Action::Restart { member, term, entries } => {
                next.restart(member, term, entries, self.rule)?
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
