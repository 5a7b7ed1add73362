//! Damaged input for the peer protocol and the log reader. Both fuzzers start from valid bytes in
//! a live setting, so that most of what they make gets past the first checks.

use std::sync::Arc;

use interlock_logstore::{Disk, Entry, Limits, Log, TermAndVote, Write};

use crate::{Dice, MemoryDisk, Tally, Weather, nemesis};

/// How many damaged copies of one log are opened and read.
const DAMAGED_LOGS_PER_SEED: usize = 100;

pub(crate) fn garble(bytes: &mut Vec<u8>, dice: &mut Dice) {
    for _ in 0..dice.pick(&[1, 1, 1, 2, 8]) {
        if bytes.is_empty() {
            return;
        }
        let (at, other) = (dice.below(bytes.len()), dice.below(bytes.len()));
        match dice.below(8) {
            0 | 1 => bytes[at] ^= 1 << dice.below(8),
            2 => bytes[at] = bytes[at].wrapping_add(dice.pick(&[1, 2, 255, 254])),
            3 => bytes[at] = dice.pick(&[0, 1, 127, 255]),
            4 => bytes.truncate(at),
            // The largest numbers, in the wire's variable-length form.
            5 => drop(bytes.splice(at..=at, [255; 9].into_iter().take(dice.below(10)).chain([1]))),
            6 => bytes.copy_within(at.max(other).., at.min(other)),
            _ => bytes[at.min(other)..at.max(other)].fill(0),
        }
    }
}

/// A group whose members receive garbled messages from one another. None may panic.
pub fn peer_protocol(seed: u64) -> Tally {
    let mut dice = Dice::new(seed);
    let garble_percent = dice.pick(&[2, 10, 40]);
    nemesis::storm(seed, Weather { garble_percent, ..Weather::draw(&mut dice) })
}

/// Damaged logs. Each must fail to open, or yield only entries that were written.
pub fn log_reader(seed: u64) -> Tally {
    let (mut dice, mut tally) = (Dice::new(seed), Tally::default());
    let limits = Weather::calm().limits;
    let (intact, written) = random_log(&mut dice, limits);
    for _ in 0..DAMAGED_LOGS_PER_SEED {
        let disk = intact.copy();
        let segments = disk.segments();
        let any = dice.below(segments.len());
        let name = &segments[dice.pick(&[any, segments.len() - 1])];
        if dice.percent(5) {
            disk.remove(name).expect("the segment exists");
        } else {
            disk.tamper(name, |bytes| garble(bytes, &mut dice));
        }
        tally.add("damaged logs", 1);
        let Ok((log, repair)) = Log::open(Arc::new(disk), 1, limits, |_| true) else { continue };
        tally.add("repairs on opening", repair.is_some().into());
        let outline = log.segment_set().outline();
        let mut next = outline.base() + 1;
        while next <= outline.last() {
            let entries = log.segment_set().read(next, 1024).unwrap_or_default();
            tally.add("entries reported corrupt", entries.is_empty().into());
            for (entry, index) in entries.iter().zip(next..) {
                assert_eq!((entry.index, Some(entry.term)), (index, outline.term(index)));
                assert!(written.contains(entry), "entry {index} was never written");
            }
            next += entries.len().max(1) as u64;
        }
    }
    tally
}

/// A log of several segments in which some entries have been replaced, and all that was written.
fn random_log(dice: &mut Dice, limits: Limits) -> (MemoryDisk, Vec<Entry>) {
    let disk = MemoryDisk::default();
    let (mut log, _) =
        Log::open(Arc::new(disk.clone()), 1, limits, |_| false).expect("it is empty");
    let (mut written, mut term, mut last, mut commit) = (Vec::new(), 1, 0, 0);
    for _ in 0..dice.within(1..=40) {
        if dice.percent(20) {
            (term, last) = (term + 1, dice.within(commit..=last));
        }
        let count = dice.within(1..=3);
        let entry = |index| {
            let body = vec![dice.roll() as u8; dice.below(100)].into();
            Entry { index, term, pinned: dice.percent(5), head: "head".into(), body }
        };
        let entries: Vec<Entry> = (last + 1..=last + count).map(entry).collect();
        last += count;
        commit = if dice.percent(30) { dice.within(commit..=last) } else { commit };
        written.extend(entries.clone());
        let term_and_vote = TermAndVote { term, vote: 0 };
        log.write([Write::Append { term_and_vote, commit, entries }]).expect("the disk works");
        log.segment_set().tend(0).expect("the disk works");
    }
    (disk, written)
}
