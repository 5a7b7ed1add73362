//! Each row's net effect, worked out from where its versions lie.
//!
//! Triggers report writes out of order once they nest, and keys may repeat or change on the way.
//! But PostgreSQL never overwrites a version, so an update is an edge from one place to another,
//! and a row's history is a path, in whatever order its edges were reported.

use std::num::NonZeroU64;

/// Where a version of a row lies in this member's copy of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place(pub NonZeroU64);

/// An insert has no `old`, and a delete has no `new`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Write {
    pub old: Option<Place>,
    pub new: Option<Place>,
}

/// The writes to one table whose new version a later write replaced or deleted. Sorts `writes`.
pub fn superseded(writes: &mut [Write]) -> impl Iterator<Item = Write> {
    writes.sort_unstable();
    let writes = &*writes;
    let replacing = &writes[writes.partition_point(|write| write.old.is_none())..];
    // A delete has no new version, and none of these has no old one.
    let is_replaced = |new| replacing.binary_search_by_key(&new, |it| it.old).is_ok();
    writes.iter().copied().filter(move |write| is_replaced(write.new))
}

/// Joins the writes to one table into at most one for each row, in the order of their last
/// places, so that applied rows lie as PostgreSQL would have left them. A row that was inserted and
/// deleted again leaves nothing.
pub fn net_effects(writes: &mut Vec<Write>) {
    writes.sort_unstable();
    if writes.len() < 2 || writes.iter().all(|write| write.old.is_none()) {
        return;
    }
    let mut next: Vec<_> = writes
        .iter()
        .map(|write| write.new.and(writes.binary_search_by_key(&write.new, |it| it.old).ok()))
        .collect();
    let mut continues_another = vec![false; writes.len()];
    next.iter().flatten().for_each(|&index| continues_another[index] = true);

    for first in (0..writes.len()).filter(|&index| !continues_another[index]) {
        let mut last = first;
        while let Some(index) = next[last].take() {
            last = index;
        }
        writes[first].new = writes[last].new;
    }
    let mut continues_another = continues_another.into_iter();
    writes.retain(|write| {
        continues_another.next() == Some(false) && write.old.or(write.new).is_some()
    });
    writes.sort_unstable_by_key(|write| (write.new, write.old));
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn place(number: u64) -> Option<Place> {
        NonZeroU64::new(number).map(Place)
    }

    /// Gives each row a history: whether it existed, how often it was updated, whether it is gone.
    fn histories(rows: &[(bool, u8, bool)]) -> (Vec<Write>, Vec<Write>) {
        let (mut writes, mut expected) = (Vec::new(), Vec::new());
        // Scattered, since a new version may lie before the old one.
        let mut places = (1..).map(|count: u64| place(count.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        for &(existed, updates, deleted) in rows {
            let before = writes.len();
            let mut at = places.next().unwrap();
            let old = at.filter(|_| existed);
            writes.extend((!existed).then_some(Write { old: None, new: at }));
            for new in places.by_ref().take(updates.into()).chain(deleted.then_some(None)) {
                writes.push(Write { old: at, new });
                at = new;
            }
            if writes.len() > before && (existed || !deleted) {
                expected.push(Write { old, new: at });
            }
        }
        (writes, expected)
    }

    proptest! {
        #[test]
        fn the_order_of_reports_does_not_matter(
            (mut writes, mut expected) in prop::collection::vec((any::<bool>(), 0..4u8, any::<bool>()), 0..12)
                .prop_map(|rows| histories(&rows))
                .prop_flat_map(|(writes, expected)| (Just(writes).prop_shuffle(), Just(expected)))
        ) {
            let is_final = |write: &&Write| expected.iter().any(|it| it.new == write.new);
            let mut passing: Vec<_> =
                writes.iter().filter(|it| it.new.is_some() && !is_final(it)).copied().collect();
            passing.sort();
            prop_assert_eq!(superseded(&mut writes.clone()).collect::<Vec<_>>(), passing);

            net_effects(&mut writes);
            expected.sort_by_key(|write| (write.new, write.old));
            prop_assert_eq!(writes, expected);
        }
    }
}
