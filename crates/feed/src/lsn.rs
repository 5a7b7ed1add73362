//! The group's positions, in the form of PostgreSQL's WAL addresses.

use std::fmt;

use interlock_writeset::Position;
use serde::{Deserialize, Serialize};

/// Each position has this many bits of addresses for its changes. The rest last for centuries at
/// 30,000 commits a second.
const CHANGE_BITS: u32 = 16;

/// The addresses of the commit at a position lead up to `position << 16`, which is its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn end_of(position: Position) -> Self {
        Self(position.0 << CHANGE_BITS)
    }

    /// Where the commit's own record would begin.
    pub fn commit_of(position: Position) -> Self {
        Self(Self::end_of(position).0 - 1)
    }

    /// The address of a commit's change with this number, from 0. A large commit also has those of the
    /// `spare` positions before it.
    pub fn change_of(position: Position, spare: u32, number: u64) -> Self {
        let first = Self::end_of(Position(position.0 - 1 - u64::from(spare))).0 + 1;
        Self((first + number).min(Self::commit_of(position).0 - 1))
    }

    /// The last position whose commit ends here or before.
    pub fn position(self) -> Position {
        Position(self.0 >> CHANGE_BITS)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (high, low) = text.split_once('/')?;
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        Some(Self(half(high)? << 32 | half(low)?))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

#[cfg(test)]
mod tests {
    use interlock_changes::history::{CHANGES_PER_POSITION, spare_positions_for};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_last_change_of_any_commit_has_an_address_of_its_own(full in 1..9u64, more in 0..3u64) {
            let count = full * CHANGES_PER_POSITION - 1 + more;
            let address = |number| Lsn::change_of(Position(99), spare_positions_for(count), number);
            prop_assert!(address(count - 2) < address(count - 1));
        }

        #[test]
        fn only_the_end_of_a_commit_confirms_it(at in 1..1u64 << 47, number in 0..1u64 << 20) {
            let (position, before) = (Position(at), Position(at - 1));
            let change = Lsn::change_of(position, 0, number);
            prop_assert!(Lsn::end_of(before) < change && change < Lsn::commit_of(position));
            prop_assert_eq!(Lsn::commit_of(position).position(), before);
            prop_assert_eq!(Lsn::end_of(position).position(), position);
            prop_assert_eq!(Lsn::parse(&change.to_string()), Some(change));
        }
    }
}
