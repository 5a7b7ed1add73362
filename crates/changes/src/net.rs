//! Each row's net effect, worked out from where its versions lie.
//!
//! Triggers report writes out of order once they nest, and keys may repeat or change on the way.
//! But PostgreSQL never overwrites a version, so an update is an edge from one place to another,
//! and a row's history is a path, in whatever order its edges were reported.

use std::num::NonZeroU64;

/// A TID in one number: where a version of a row lies in this member's copy of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PackedTid(pub NonZeroU64);

/// An insert has no `old`, and a delete has no `new`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Write {
    pub old: Option<PackedTid>,
    pub new: Option<PackedTid>,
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

impl PackedTid {
    /// The place this many slots further on the same page.
    #[must_use]
    pub fn plus(self, slots: u32) -> Self {
        Self(self.0.saturating_add(slots.into()))
    }
}

/// Writes whose places follow one another, as those of a bulk statement do within a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub first: Write,
    pub count: u32,
}

impl Run {
    /// The write at this distance from the first.
    pub fn nth(self, distance: u32) -> Write {
        let step = |place: Option<PackedTid>| place.map(|it| it.plus(distance));
        Write { old: step(self.first.old), new: step(self.first.new) }
    }

    pub fn writes(self) -> impl Iterator<Item = Write> {
        (0..self.count).map(move |distance| self.nth(distance))
    }
}

/// Takes apart the runs in which some row was written more than once, and adds their writes to
/// `writes`. Each write in the runs that remain is its row's net effect already.
pub fn untangle(runs: &mut Vec<Run>, writes: &mut Vec<Write>) {
    // Each version is made once and replaced once, so the spans of one list do not overlap.
    let spans = |side: fn(&Run) -> Option<PackedTid>| {
        let mut spans: Vec<_> =
            runs.iter().filter_map(|run| side(run).map(|it| (it, it.plus(run.count)))).collect();
        spans.sort_unstable();
        spans
    };
    let (made, replaced) = (spans(|run| run.first.new), spans(|run| run.first.old));
    let meets = |spans: &[(PackedTid, PackedTid)], start: Option<PackedTid>, count| {
        start.is_some_and(|start| {
            let next = spans.get(spans.partition_point(|&(_, end)| end <= start));
            next.is_some_and(|&(other, _)| other < start.plus(count))
        })
    };
    let is_tangled = |&mut Run { first, count }: &mut Run| {
        meets(&made, first.old, count) || meets(&replaced, first.new, count)
    };
    writes.extend(runs.extract_if(.., is_tangled).flat_map(Run::writes));
    runs.sort_unstable_by_key(|run| (run.first.new, run.first.old));
}

/// Joins the results of [`untangle`] and [`net_effects`], in the order that both have.
pub fn merge<'a>(runs: &'a [Run], writes: &'a [Write]) -> impl Iterator<Item = Write> + 'a {
    let mut of_runs = runs.iter().copied().flat_map(Run::writes).peekable();
    let mut single = writes.iter().copied().peekable();
    std::iter::from_fn(move || {
        let next = of_runs.peek().map(|it| (it.new, it.old));
        single
            .next_if(|it| next.is_none_or(|next| (it.new, it.old) < next))
            .or_else(|| of_runs.next())
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn place(number: u64) -> Option<PackedTid> {
        NonZeroU64::new(number).map(PackedTid)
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
        /// Each statement inserts, updates or deletes a stretch of the live rows.
        #[test]
        fn runs_have_the_net_effects_of_their_writes(
            statements in prop::collection::vec((0..3u8, 0..40usize, 1..9usize), 0..10),
        ) {
            let (mut live, mut free, mut runs) = ((1..=20).collect::<Vec<u64>>(), 21.., Vec::<Run>::new());
            for (kind, at, count) in statements {
                let stretch = at.min(live.len())..(at + count).min(live.len());
                let olds: Vec<_> = if kind == 0 { vec![0; count] } else { live.drain(stretch).collect() };
                for old in olds {
                    let new = if kind == 2 { 0 } else { free.next().unwrap() };
                    live.extend((new > 0).then_some(new));
                    let write = Write { old: place(old), new: place(new) };
                    match runs.last_mut().filter(|run| run.nth(run.count) == write) {
                        Some(run) => run.count += 1,
                        None => runs.push(Run { first: write, count: 1 }),
                    }
                }
            }
            let mut expected: Vec<_> = runs.iter().copied().flat_map(Run::writes).collect();
            let passing: Vec<_> = superseded(&mut expected).collect();
            net_effects(&mut expected);
            expected.sort_by_key(|write| (write.new, write.old));

            let mut writes = Vec::new();
            untangle(&mut runs, &mut writes);
            prop_assert_eq!(superseded(&mut writes).collect::<Vec<_>>(), passing);
            net_effects(&mut writes);
            prop_assert_eq!(merge(&runs, &writes).collect::<Vec<_>>(), expected);
        }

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
