//! Damaged input for the peer protocol and the log reader. Both fuzzers start from valid bytes in
//! a live setting, so that most of what they make gets past the first checks.

use std::sync::Arc;

use interlock_logstore::{Disk, HardState, Log, LogEntry, LogLimits, LogWrite};

use crate::{Conditions, MemoryDisk, Rng, Tally, nemesis};

/// How many damaged copies of one log are opened and read.
const DAMAGED_LOGS_PER_SEED: usize = 100;

/// Damages `bytes` in one or a few random ways.
pub(crate) fn garble(bytes: &mut Vec<u8>, rng: &mut Rng) {
    for _ in 0..rng.pick(&[1, 1, 1, 2, 8]) {
        if bytes.is_empty() {
            return;
        }
        let (at, other) = (rng.below(bytes.len()), rng.below(bytes.len()));
        match rng.below(8) {
            0 | 1 => bytes[at] ^= 1 << rng.below(8),
            2 => bytes[at] = bytes[at].wrapping_add(rng.pick(&[1, 2, 255, 254])),
            3 => bytes[at] = rng.pick(&[0, 1, 127, 255]),
            4 => bytes.truncate(at),
            // The largest numbers, in the wire's variable-length form.
            5 => drop(bytes.splice(at..=at, [255; 9].into_iter().take(rng.below(10)).chain([1]))),
            6 => bytes.copy_within(at.max(other).., at.min(other)),
            _ => bytes[at.min(other)..at.max(other)].fill(0),
        }
    }
}

/// A group whose members receive garbled messages from one another. None may panic.
pub fn peer_protocol(seed: u64) -> Tally {
    let mut rng = Rng::new(seed);
    let garble_percent = rng.pick(&[2, 10, 40]);
    nemesis::faults_only(seed, Conditions { garble_percent, ..Conditions::draw(&mut rng) })
}

/// Damaged logs. Each must fail to open, or yield only entries that were written.
pub fn log_reader(seed: u64) -> Tally {
    let (mut rng, mut tally) = (Rng::new(seed), Tally::default());
    let limits = Conditions::calm().limits;
    let (intact, written) = random_log(&mut rng, limits);
    for _ in 0..DAMAGED_LOGS_PER_SEED {
        let disk = intact.copy();
        let segments = disk.segments();
        let any = rng.below(segments.len());
        let name = &segments[rng.pick(&[any, segments.len() - 1])];
        if rng.percent(5) {
            disk.remove(name).expect("the segment exists");
        } else {
            disk.tamper(name, |bytes| garble(bytes, &mut rng));
        }
        tally.add("damaged logs", 1);
        let Ok((log, repair)) = Log::open(Arc::new(disk), 1, limits, |_| true) else { continue };
        tally.add("repairs on opening", repair.is_some().into());
        let metadata = log.segments().metadata();
        let mut next = metadata.base() + 1;
        while next <= metadata.last() {
            let entries = log.segments().read(next, 1024).unwrap_or_default();
            tally.add("entries reported corrupt", entries.is_empty().into());
            for (entry, index) in entries.iter().zip(next..) {
                assert_eq!((entry.index, Some(entry.term)), (index, metadata.term(index)));
                assert!(written.contains(entry), "entry {index} was never written");
            }
            next += entries.len().max(1) as u64;
        }
    }
    tally
}

/// A log of several segments in which some entries have been replaced, and all that was written.
fn random_log(rng: &mut Rng, limits: LogLimits) -> (MemoryDisk, Vec<LogEntry>) {
    let disk = MemoryDisk::default();
    let (mut log, _) =
        Log::open(Arc::new(disk.clone()), 1, limits, |_| false).expect("it is empty");
    let (mut written, mut term, mut last, mut commit) = (Vec::new(), 1, 0, 0);
    for _ in 0..rng.within(1..=40) {
        if rng.percent(20) {
            term += 1;
            last = rng.within(commit..=last);
        }
        let count = rng.within(1..=3);
        let entry = |index| {
            let body = vec![rng.next_u64() as u8; rng.below(100)].into();
            LogEntry { index, term, pinned: rng.percent(5), head: "head".into(), body }
        };
        let entries: Vec<LogEntry> = (last + 1..=last + count).map(entry).collect();
        last += count;
        commit = if rng.percent(30) { rng.within(commit..=last) } else { commit };
        written.extend(entries.clone());
        let hard_state = HardState { term, vote: 0 };
        log.write([LogWrite::Append { hard_state, commit, entries }]).expect("the disk works");
        log.segments().maintain(0).expect("the disk works");
    }
    (disk, written)
}
