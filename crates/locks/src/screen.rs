//! Where the leader's appends meet the lock manager's grants, so that each knows of the other.
//! `README.md` has the argument.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use interlock_certifier::{Mark, Stamp};
use interlock_writeset::{Claim, Key, LockOwner, MemberId, Mode, Position};
use rustc_hash::FxHashMap;

use crate::table::Party;

/// Claims of write sets that are appended and not yet certified, in about 50 MB. Past it the oldest
/// are forgotten, and every grant waits for their entries.
const PENDING_CLAIMS_MAX: usize = 1 << 20;

/// An entry of the log. Once a greater one is committed, it is either committed too or never will be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

/// What the screen needs to know of a write set whose writes took no locks.
pub struct Unlocked {
    /// Its place among its entry's commands.
    pub command: u32,
    /// The owner of the locks that it has nevertheless, as by `SELECT ... FOR`.
    pub owner: Option<LockOwner>,
    pub claims: Vec<Claim>,
}

/// One member's screen. The shell shares it between the thread that appends and the manager's.
#[derive(Default)]
pub struct Screen {
    /// The epoch for which it stamps entries, if it does.
    pub(crate) epoch: Option<Position>,
    /// How many locks stand for each claim, in all and for each holder.
    held: FxHashMap<Claim, u32>,
    held_by: FxHashMap<(Party, Claim), u32>,
    /// Who holds each unique value.
    values: FxHashMap<Key, Party>,
    /// The write sets that have passed and are not yet certified, oldest first.
    passed: VecDeque<(EntryId, Vec<Claim>)>,
    /// The last of them that has each claim.
    pending: FxHashMap<Claim, EntryId>,
    pending_count: usize,
    /// The last of them that was forgotten for lack of room.
    forgotten: Option<EntryId>,
}

impl Screen {
    pub fn is_stamping(&self) -> bool {
        self.epoch.is_some()
    }

    /// Marks those of an entry's write sets that a lock is in the way of, and remembers the others.
    /// `member` has proposed them.
    pub fn stamp(
        &mut self,
        entry: EntryId,
        member: MemberId,
        sets: Vec<Unlocked>,
    ) -> Option<Stamp> {
        let epoch = self.epoch.filter(|_| !sets.is_empty())?;
        let mut marks = Vec::new();
        for Unlocked { command, owner, claims } in sets {
            let party = owner.map(|owner| Party { member, owner });
            match claims.iter().position(|&claim| self.is_locked_against(party, claim)) {
                Some(at) => marks.push(Mark { command, claim: at as u32, key: claims[at].key() }),
                None => self.let_pass(entry, claims),
            }
        }
        Some(Stamp { epoch, marks })
    }

    /// A claim for which `party` has a lock is left to the lock table, whose modes are finer.
    /// Only a writer's lock conflicts with a unique value's there, and `party` may write without one.
    fn is_locked_against(&self, party: Option<Party>, claim: Claim) -> bool {
        let own = |claim| party.and_then(|it| self.held_by.get(&(it, claim)));
        let has_lock = || own(claim).or(own(Claim::exclusive(claim.key()))).is_some();
        let takes_value = || {
            claim.mode() == Mode::Exclusive
                && self.values.get(&claim.key()).is_some_and(|&holder| Some(holder) != party)
        };
        claim.rivals().any(|rival| self.held.get(&rival) > own(rival))
            && (!has_lock() || takes_value())
    }

    fn let_pass(&mut self, entry: EntryId, claims: Vec<Claim>) {
        self.pending.extend(claims.iter().map(|&claim| (claim, entry)));
        self.pending_count += claims.len();
        self.passed.push_back((entry, claims));
        while self.pending_count > PENDING_CLAIMS_MAX {
            self.forgotten = self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) -> Option<EntryId> {
        let (entry, claims) = self.passed.pop_front()?;
        self.pending_count -= claims.len();
        for claim in claims {
            if let Entry::Occupied(last) = self.pending.entry(claim)
                && *last.get() == entry
            {
                last.remove();
            }
        }
        Some(entry)
    }

    /// The manager has certified the log up to this entry.
    pub(crate) fn pass_on(&mut self, certified: EntryId) {
        self.forgotten.take_if(|entry| *entry <= certified);
        while self.passed.front().is_some_and(|it| it.0 <= certified) {
            self.forget_oldest();
        }
    }

    /// Whether a write set with a rival of this claim has passed, and may yet commit.
    pub(crate) fn has_pending_rival(&self, claim: Claim) -> bool {
        self.forgotten.is_some() || claim.rivals().any(|it| self.pending.contains_key(&it))
    }

    /// `party` has got, or has given up, a lock that stands for this claim.
    pub(crate) fn set_held(&mut self, party: Party, claim: Claim, is_held: bool) {
        count(&mut self.held, claim, is_held);
        count(&mut self.held_by, (party, claim), is_held);
    }

    /// That lock is on the unique value with this key.
    pub(crate) fn set_value_held(&mut self, party: Party, value: Key, is_held: bool) {
        if is_held {
            self.values.insert(value, party);
        } else if self.values.get(&value) == Some(&party) {
            self.values.remove(&value);
        }
    }
}

fn count<K: Copy + Eq + Hash>(counts: &mut FxHashMap<K, u32>, key: K, rises: bool) {
    let count = counts.entry(key).or_default();
    *count = if rises { *count + 1 } else { *count - 1 };
    if *count == 0 {
        counts.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW: Key = Key::from_hash(2);

    fn party(pid: i32) -> Party {
        Party { member: MemberId(1), owner: LockOwner { pid, serial: 1 } }
    }

    fn stamping() -> Screen {
        Screen { epoch: Some(Position(1)), ..Screen::default() }
    }

    fn passes(screen: &mut Screen, entry: EntryId, pid: i32, claims: Vec<Claim>) -> bool {
        let set = Unlocked { command: 0, owner: Some(party(pid).owner), claims };
        screen.stamp(entry, MemberId(1), vec![set]).unwrap().marks.is_empty()
    }

    #[test]
    fn a_write_set_yields_to_all_but_its_own_locks() {
        let (shared, exclusive) = (Claim::shared(ROW), Claim::exclusive(ROW));
        let mut screen = stamping();
        let mut outcomes = |pid, lock, is_held| {
            screen.set_held(party(pid), lock, is_held);
            [shared, exclusive].map(|it| passes(&mut screen, EntryId::default(), 1, vec![it]))
        };
        assert_eq!(outcomes(1, shared, true), [true, true]);
        assert_eq!(outcomes(2, shared, true), [true, false]);
        assert_eq!(outcomes(1, shared, false), [true, false]);
        assert_eq!(outcomes(2, exclusive, true), [false, false]);
        assert_eq!(outcomes(1, exclusive, true), [true, true]);
    }

    #[test]
    fn a_write_set_is_pending_until_its_entry_or_one_of_a_later_term_is_certified() {
        let entry = |term, index| EntryId { term, index };
        for (certified, is_pending) in
            [(entry(2, 8), true), (entry(2, 9), false), (entry(3, 5), false)]
        {
            let mut screen = stamping();
            for index in [7, 9] {
                assert!(passes(&mut screen, entry(2, index), 1, vec![Claim::shared(ROW)]));
            }
            screen.pass_on(certified);
            assert_eq!(screen.has_pending_rival(Claim::exclusive(ROW)), is_pending);
            assert!(!screen.has_pending_rival(Claim::shared(ROW)));
        }
    }

    #[test]
    fn what_is_forgotten_for_lack_of_room_holds_up_every_grant() {
        let (mut screen, entry) = (stamping(), |index| EntryId { term: 1, index });
        passes(&mut screen, entry(1), 1, vec![Claim::exclusive(ROW)]);
        passes(
            &mut screen,
            entry(2),
            1,
            vec![Claim::shared(Key::from_hash(4)); PENDING_CLAIMS_MAX],
        );
        assert!(screen.passed.len() == 1 && screen.has_pending_rival(Claim::shared(ROW)));
        screen.pass_on(entry(1));
        assert!(!screen.has_pending_rival(Claim::shared(ROW)));
    }
}
