//! When each lock was last released, other than by a commit that claims it.
//!
//! A client may hold a lock on one connection and write through another. No write set then claims
//! the lock, yet its next holder must see all that was acknowledged before the release. To find out
//! how far that reaches, releases are gathered in rounds, and a read index is taken after each.

use std::collections::VecDeque;

use interlock_link::{Lock, LockMode, Sharing, TableMode, TablePurpose};
use interlock_writeset::{Key, Position};
use rustc_hash::FxHashMap;

use crate::modes::conflicts;
use crate::table::Party;

/// Locks in each of two generations, and rounds, that are remembered. Whatever is forgotten counts
/// as later than it was.
const LOCKS_MAX: usize = 1 << 16;
const ROUNDS_MAX: usize = 1 << 18;

/// The modes under which a client can do work. Turns and waits for a job guard nothing.
const GUARDS: [LockMode; 9] = [
    LockMode::FOR_KEY_SHARE,
    LockMode::FOR_SHARE,
    LockMode::FOR_NO_KEY_UPDATE,
    LockMode::FOR_UPDATE,
    LockMode::AllRows(Sharing::Shared),
    LockMode::AllRows(Sharing::Exclusive),
    LockMode::Advisory(Sharing::Shared),
    LockMode::Advisory(Sharing::Exclusive),
    LockMode::TableQueue,
];

fn guards() -> impl Iterator<Item = LockMode> {
    GUARDS.into_iter().chain(TableMode::ALL.map(|it| LockMode::Table(it, TablePurpose::Hold)))
}

/// Stands for whichever table has been closed to writers. Nobody holds it in a strong mode.
pub const ANY_TABLE: Key = Key::from_hash(0);

/// Rounds count from 1. Zero stands for never.
pub type Round = u64;

#[derive(Clone, Copy)]
struct Release {
    by: Party,
    round: Round,
    /// That of the last release by anybody else.
    other_round: Round,
}

#[derive(Default)]
pub struct Releases {
    newer: FxHashMap<Lock, Release>,
    older: FxHashMap<Lock, Release>,
    /// Any lock may have been released in this round.
    floor: Round,
    /// No release in `older` is later than this.
    older_round: Round,
    /// Rounds that are closed to further releases, and whether the open one has any.
    closed: Round,
    is_wanted: bool,
    /// The positions of the rounds up to `dated`.
    positions: VecDeque<Position>,
    dated: Round,
}

impl Releases {
    pub fn record(&mut self, by: Party, lock: Lock) {
        let lock = Lock { mode: lock.mode.without_write(), ..lock };
        if !guards().any(|it| it == lock.mode) {
            return;
        }
        if lock.key != ANY_TABLE
            && matches!(lock.mode, LockMode::Table(it, TablePurpose::Hold) if it >= TableMode::Share)
        {
            self.record(by, Lock { key: ANY_TABLE, ..lock });
        }
        let last = self.find(lock);
        let other_round = last.map_or(0, |it| if it.by == by { it.other_round } else { it.round });
        self.newer.insert(lock, Release { by, round: self.closed + 1, other_round });
        self.is_wanted = true;
        if self.newer.len() >= LOCKS_MAX {
            self.older = std::mem::take(&mut self.newer);
            self.floor = self.floor.max(std::mem::replace(&mut self.older_round, self.closed + 1));
        }
    }

    /// Any lock may have been released up to now, as under an earlier manager.
    pub fn record_all(&mut self) {
        (self.floor, self.is_wanted) = (self.closed + 1, true);
    }

    /// Closes the open round, if it has releases and all before it are dated. [`date`](Self::date)
    /// must then follow.
    pub fn close_round(&mut self) -> bool {
        let closes = self.closed == self.dated && std::mem::take(&mut self.is_wanted);
        self.closed += u64::from(closes);
        closes
    }

    /// No commit that was acknowledged before the last round closed lies after this position.
    pub fn date(&mut self, position: Position) {
        if self.positions.len() == ROUNDS_MAX {
            self.positions.pop_front();
        }
        self.positions.push_back(position);
        self.dated = self.closed;
    }

    /// A position that covers every commit that was acknowledged before another party released a
    /// lock that conflicts with this one. There is none until that release is dated.
    pub fn last_conflict(&self, party: Party, wanted: Lock) -> Option<Position> {
        let wanted = Lock { mode: wanted.mode.without_write(), ..wanted };
        if !guards().any(|it| it == wanted.mode) {
            return Some(Position::default());
        }
        let rivals = guards().filter(|&mode| conflicts(mode, wanted.mode));
        let releases = rivals.filter_map(|mode| self.find(Lock { mode, ..wanted }));
        let rounds = releases.map(|it| if it.by == party { it.other_round } else { it.round });
        self.date_of(rounds.fold(self.floor, Round::max))
    }

    fn date_of(&self, round: Round) -> Option<Position> {
        match round {
            0 => Some(Position::default()),
            round => {
                let age = self.dated.checked_sub(round)? as usize;
                Some(self.positions[(self.positions.len() - 1).saturating_sub(age)])
            }
        }
    }

    fn find(&self, lock: Lock) -> Option<Release> {
        self.newer.get(&lock).or_else(|| self.older.get(&lock)).copied()
    }
}

#[cfg(test)]
mod tests {
    use interlock_writeset::{LockOwner, MemberId};

    use super::*;

    fn party(pid: i32) -> Party {
        Party { member: MemberId(1), owner: LockOwner { pid, serial: 0 } }
    }

    fn lock(key: usize) -> Lock {
        Lock { key: Key::from_hash(2 * key as u64), mode: LockMode::Advisory(Sharing::Exclusive) }
    }

    #[test]
    fn a_release_is_never_dated_too_early_and_does_not_count_against_its_own_party() {
        let mut releases = Releases::default();
        releases.record(party(1), lock(0));
        assert!(releases.close_round());
        releases.record(party(2), lock(0));
        assert!(!releases.close_round());
        releases.date(Position(7));
        assert_eq!(releases.last_conflict(party(2), lock(0)), Some(Position(7)));
        assert_eq!(releases.last_conflict(party(3), lock(0)), None);
        assert_eq!(releases.last_conflict(party(3), lock(1)), Some(Position(0)));

        (1..=2 * LOCKS_MAX).for_each(|key| releases.record(party(1), lock(key)));
        assert!(releases.close_round());
        releases.date(Position(9));
        assert_eq!(releases.last_conflict(party(3), lock(0)), Some(Position(9)));
    }
}
