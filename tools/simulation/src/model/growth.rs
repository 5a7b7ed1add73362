//! A model of a group that grows from one member while disks go back to snapshots. It shares
//! `is_quorum` and `rules_out_growth` with the real code.
//!
//! The log is one history. Entry `n` makes members 1 to `n` the voters, and a sale follows the last.
//! Reboots that forget nothing are left out, since they only make fewer sets a quorum.

use interlock_consensus::{Trust, is_quorum, rules_out_growth};
use stateright::{Checker, Model, Property};

/// What a quorum must also show while the group is short of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Proof {
    /// Ours: the trusted members meet every majority, and if they are only half, no change is pending.
    TrustedHalf,
    /// The same, even if a change is pending.
    IgnoresPending,
    /// Not all of them have rebooted.
    AnyTrusted,
    /// Nothing.
    None,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Growth {
    #[arg(long, value_enum, default_value = "trusted-half")]
    pub proof: Proof,
    /// The size that the group is founded with.
    #[arg(long, default_value_t = 5)]
    pub size: usize,
    /// How far it grows. A minority of this many disks may go back at once.
    #[arg(long, default_value_t = 5)]
    pub members: usize,
    /// The last member replaces one that the group has lost.
    #[arg(long)]
    pub replaces: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    entries: usize,
    is_snapshot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    committed: usize,
    disks: Vec<Disk>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// These members store the next entry, which commits it.
    Commit(Vec<usize>),
    /// It catches up, and is cleared.
    CatchUp(usize),
    GoBack {
        member: usize,
        entries: usize,
    },
}

/// Every subset of the first `count` members.
fn subsets(count: usize) -> impl Iterator<Item = Vec<usize>> {
    (1..1 << count).map(move |bits| (0..count).filter(|it| bits >> it & 1 == 1).collect())
}

impl Growth {
    /// Whether members who all lack the last commit can elect one of their own. Its last entry may be
    /// a change that it does not know to be committed.
    fn can_lose_a_commit(&self, state: &State) -> bool {
        let elects = |voters: usize, entries: usize, is_pending: bool| {
            let present = || state.disks[..voters].iter().filter(|disk| disk.entries <= entries);
            let trust = |disk: &Disk| match disk {
                Disk { entries: 0, .. } => Trust::Blank,
                Disk { is_snapshot: true, .. } => Trust::Suspect,
                _ => Trust::Trusted,
            };
            let trusted = present().filter(|disk| trust(disk) == Trust::Trusted).count();
            let is_proven = match self.proof {
                Proof::TrustedHalf => rules_out_growth(voters, trusted, is_pending),
                Proof::IgnoresPending => rules_out_growth(voters, trusted, false),
                Proof::AnyTrusted => trusted > 0,
                Proof::None => true,
            };
            let is_replacing = self.replaces && voters + 1 == self.size && !is_pending;
            present().any(|disk| disk.entries == entries)
                && is_quorum(voters, present().map(trust))
                && (voters >= self.size || is_replacing || is_proven)
        };
        (1..state.committed).any(|entries| {
            elects(entries, entries, false) || entries > 1 && elects(entries - 1, entries, true)
        })
    }

    /// The number of states, and the steps to a lost commit if there are any.
    pub fn check(self, threads: usize) -> (usize, Option<Vec<Action>>) {
        let checker = self.checker().threads(threads).spawn_bfs().join();
        (checker.unique_state_count(), checker.discovery(SAFE).map(|path| path.into_actions()))
    }
}

const SAFE: &str = "every member that can be elected has every commit";

impl Model for Growth {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut disks = vec![Disk::default(); self.members];
        disks[0].entries = 1;
        vec![State { committed: 1, disks }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State { committed, disks } = state;
        if *committed <= self.members {
            let is_majority = |it: &Vec<usize>| 2 * it.len() > *committed;
            actions.extend(subsets(*committed).filter(is_majority).map(Action::Commit));
        }
        let snapshots = disks.iter().filter(|disk| disk.is_snapshot).count();
        for (member, disk) in disks.iter().enumerate().take(committed + 1) {
            actions.push(Action::CatchUp(member));
            if 2 * (snapshots + 1) < self.members {
                // A member stores entries from when it is a learner.
                let earlier = member.max(1)..disk.entries;
                actions.extend(earlier.map(|entries| Action::GoBack { member, entries }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let current = |entries| Disk { entries, is_snapshot: false };
        match action {
            Action::Commit(members) => {
                next.committed += 1;
                members.into_iter().for_each(|it| next.disks[it] = current(state.committed + 1));
                // Only a learner that has caught up is promoted.
                if let Some(learner) = next.disks.get(state.committed) {
                    (*learner == current(state.committed)).then_some(())?;
                }
            }
            Action::CatchUp(member) => next.disks[member] = current(state.committed),
            Action::GoBack { member, entries } => {
                next.disks[member] = Disk { entries, is_snapshot: true };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFE, |model: &Self, state| !model.can_lose_a_commit(state))]
    }
}
