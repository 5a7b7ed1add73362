//! The model's state, and what each action does to it. `None` means that it cannot happen.

use interlock_consensus::{Trust, is_quorum};

use super::{Rule, Witness};

/// A term, and how many restarts there had been when it was written.
type Entry = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stored {
    pub term: u8,
    pub voted: bool,
    pub log: Vec<Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate(Vec<Option<Trust>>),
    Leader(Leadership),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leadership {
    /// How much of the log each member has acknowledged.
    pub acks: Vec<(usize, Trust)>,
    pub commit: usize,
    /// A roll call under way: how many restarts came before it, and one bit for each answer.
    pub roll_call: Option<(u8, u8)>,
    /// Members that started no later than this restart have been through a roll call.
    pub vetted: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Member {
    pub stored: Stored,
    pub role: Role,
    /// The number of the restart since which it has been a suspect.
    pub suspect_since: Option<u8>,
    pub forgetful: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub members: Vec<Member>,
    pub candidates: usize,
    pub restarts: u8,
    pub committed: Vec<Entry>,
    /// One bit for each term that has had a leader.
    pub led: u8,
    pub broken: bool,
    /// A member that had forgotten something has been cleared.
    pub healed: bool,
}

impl Member {
    fn trust(&self) -> Trust {
        if self.suspect_since.is_some() { Trust::Suspect } else { Trust::Trusted }
    }

    pub fn leadership(&mut self) -> Option<&mut Leadership> {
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
    pub fn canonical(&self) -> Self {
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

    pub fn stand(&mut self, candidate: usize) {
        let mut votes = vec![None; self.members.len()];
        let member = &mut self.members[candidate];
        member.enter(member.stored.term + 1);
        votes[candidate] = Some(member.trust());
        (member.stored.voted, member.role) = (true, Role::Candidate(votes));
    }

    pub fn vote(&mut self, voter: usize, candidate: usize) -> Option<()> {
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

    pub fn write(&mut self, leader: usize) {
        let stored = &mut self.members[leader].stored;
        stored.log.push((stored.term, self.restarts));
    }

    pub fn replicate(&mut self, leader: usize, follower: usize) -> Option<()> {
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

    pub fn answer(&mut self, leader: usize, member: usize) -> Option<()> {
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

    pub fn clear(&mut self, leader: usize, suspect: usize, rule: Rule) -> Option<()> {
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

    pub fn restart(
        &mut self,
        index: usize,
        term: u8,
        entries: usize,
        rule: Rule,
        witness: Option<Witness>,
    ) -> Option<()> {
        self.restarts += 1;
        let member = &mut self.members[index];
        let before = member.stored.clone();
        member.stored.log.truncate(entries);
        if term < before.term {
            (member.stored.term, member.stored.voted) = (term, false);
        }
        member.forgetful |= member.stored != before;
        member.role = Role::Follower;
        let is_current = witness.is_some_and(|witness| {
            let vote = |stored: &Stored| (stored.term, stored.voted);
            (member.stored.log == before.log || witness == Witness::IgnoresLog)
                && (vote(&member.stored) == vote(&before) || witness == Witness::IgnoresVote)
                && (member.suspect_since.is_none() || witness == Witness::IgnoresSuspicion)
        });
        member.suspect_since = (rule != Rule::None && !is_current).then_some(self.restarts);
        let is_possible = member.stored.log.last().is_none_or(|entry| entry.0 <= term);
        let forgetful = self.members.iter().filter(|member| member.forgetful).count();
        (is_possible && 2 * forgetful < self.members.len()).then_some(())
    }
}

fn reorder<T: Clone>(items: &[T], order: &[usize]) -> Vec<T> {
    order.iter().map(|&index| items[index].clone()).collect()
}
