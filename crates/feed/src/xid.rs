//! The group's positions, in the form of PostgreSQL's transaction ids.

use interlock_writeset::Position;

/// PostgreSQL gives no transaction a lower id, in any epoch.
const FIRST_XID: u64 = 3;

const XIDS_PER_EPOCH: u64 = (1 << u32::BITS) - FIRST_XID;

/// The `xid8` of the commit at a position. Its lower half is the `xid`.
pub fn full_xid(Position(position): Position) -> u64 {
    (position / XIDS_PER_EPOCH) << u32::BITS | (position % XIDS_PER_EPOCH + FIRST_XID)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_rise_across_an_epoch_and_skip_the_reserved_ones() {
        let ids = [0, XIDS_PER_EPOCH - 1, XIDS_PER_EPOCH].map(|it| full_xid(Position(it)));
        assert_eq!(ids, [3, u64::from(u32::MAX), (1 << 32) + 3]);
    }
}
