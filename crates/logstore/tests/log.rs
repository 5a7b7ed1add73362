//! The log on a real file system. Crashes at every step are the simulation's job.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use interlock_logstore::{
    Continuity, Directory, Entry, Evidence, Index, Limits, Log, LogError, LogMetadata, Opened,
    Repair, Term, TermAndVote, Write,
};
use tempfile::TempDir;

const LIMITS: Limits =
    Limits { segment_bytes_min: 4096, segment_bytes_max: 16 << 10, retention_bytes: 64 << 10 };

fn try_open(dir: &Path, may_lose: bool) -> Result<(Log, Option<Repair>), LogError> {
    Log::open(Arc::new(Directory::lock(dir)?), 7, LIMITS, |_| may_lose)
}

fn open(dir: &Path) -> (Log, Option<Repair>) {
    try_open(dir, true).unwrap()
}

fn entry(index: Index, term: Term) -> Entry {
    let body = format!("<entry {index} of term {term}>{}", " ".repeat(200)).into();
    Entry { index, term, pinned: false, head: "head".into(), body }
}

fn append(log: &mut Log, commit: Index, entries: impl IntoIterator<Item = Entry>) {
    for entry in entries {
        let term_and_vote = TermAndVote { term: entry.term, vote: 1 };
        log.write([Write::Append { term_and_vote, commit, entries: vec![entry] }]).unwrap();
    }
}

fn entries(indexes: impl IntoIterator<Item = Index>, term: Term) -> Vec<Entry> {
    indexes.into_iter().map(|index| entry(index, term)).collect()
}

fn read_all(log: &Log) -> Result<Vec<Entry>, LogError> {
    let (outline, mut all) = (log.segment_set().outline(), Vec::new());
    while outline.base() + (all.len() as Index) < outline.last() {
        all.extend(log.segment_set().read(outline.base() + all.len() as Index + 1, 1000)?);
    }
    Ok(all)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn damage(dir: &Path, index: Index) {
    let mark = format!("<entry {index} ");
    for path in files(dir) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(mark.len()).position(|window| window == mark.as_bytes()) {
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

/// A closed log of `count` uncommitted entries.
fn written(count: Index) -> TempDir {
    let dir = TempDir::new().unwrap();
    append(&mut open(dir.path()).0, 0, entries(1..=count, 1));
    dir
}

#[test]
fn entries_replaced_across_segments_stay_replaced() {
    let dir = written(60);
    let (mut log, repair) = open(dir.path());
    assert_eq!(repair, None);
    append(&mut log, 0, entries(10..=12, 2));
    let expected = [entries(1..=9, 1), entries(10..=12, 2)].concat();
    assert_eq!(read_all(&log).unwrap(), expected);
    drop(log);
    let (log, _) = open(dir.path());
    assert_eq!(read_all(&log).unwrap(), expected);
    assert_eq!(log.segment_set().outline().term_and_vote, TermAndVote { term: 2, vote: 1 });
}

#[test]
fn a_torn_tail_is_dropped_even_where_no_loss_is_allowed() {
    let dir = written(5);
    damage(dir.path(), 5);
    let (mut log, repair) = try_open(dir.path(), false).unwrap();
    assert_eq!(repair, Some(Repair::TornTail));
    append(&mut log, 0, entries(5..=6, 2));
    assert_eq!(read_all(&log).unwrap(), [entries(1..=4, 1), entries(5..=6, 2)].concat());
}

#[test]
fn damage_before_the_tail_is_corruption() {
    let dir = written(5);
    damage(dir.path(), 3);
    assert!(matches!(try_open(dir.path(), false), Err(LogError::Corrupt { .. })));
    let (log, repair) = open(dir.path());
    assert!(matches!(repair, Some(Repair::Corruption { .. })));
    assert_eq!(read_all(&log).unwrap(), entries(1..=2, 1));
}

#[test]
fn damage_in_an_older_segment_is_found_by_reading_and_can_be_abandoned() {
    let dir = written(60);
    damage(dir.path(), 20);
    let (log, repair) = open(dir.path());
    assert_eq!(repair, None);
    assert!(matches!(read_all(&log), Err(LogError::Corrupt { .. })));
    assert!(!log.segment_set().trim_damage(20, 0).unwrap());
    log.segment_set().abandon_from(20).unwrap();
    drop(log);
    assert_eq!(read_all(&open(dir.path()).0).unwrap(), entries(1..=19, 1));
}

#[test]
fn only_released_entries_are_trimmed_and_their_files_are_used_again() {
    let dir = TempDir::new().unwrap();
    let (mut log, _) = open(dir.path());
    for index in 1..=1000 {
        append(&mut log, index, [entry(index, 1)]);
        let released = if index < 400 { 0 } else { index };
        while log.segment_set().tend(released).unwrap() {}
        assert!(log.segment_set().base() <= released);
        assert!(released == 0 || log.segment_set().size_bytes() <= LIMITS.retention_bytes);
    }
    assert!(matches!(log.segment_set().read(1, 1), Err(LogError::Trimmed(1))));
    drop(log);
    // The last segment is a recycled file, full of frames from its earlier use.
    let (log, repair) = open(dir.path());
    assert_eq!(repair, None);
    assert_eq!(read_all(&log).unwrap(), entries(log.segment_set().base() + 1..=1000, 1));
}

#[test]
fn a_restart_leaves_only_the_new_base() {
    let dir = written(60);
    let outline =
        LogMetadata::after(500, 3, (400, "members".into()), TermAndVote { term: 3, vote: 0 });
    open(dir.path()).0.write([Write::Restart(outline.clone())]).unwrap();
    assert_eq!(files(dir.path()).len(), 1);
    assert_eq!(open(dir.path()).0.segment_set().outline(), outline);
}

#[test]
fn a_log_is_refused_to_another_group_and_to_a_second_process() {
    let dir = written(1);
    let disk = Arc::new(Directory::lock(dir.path()).unwrap());
    assert!(Directory::lock(dir.path()).is_err());
    let opened = Log::open(disk, 8, LIMITS, |_| true);
    assert!(matches!(opened, Err(LogError::OtherGroup { found: 7, expected: 8 })));
}

fn open_with_receipt(dir: &Path) -> Opened {
    let mut options = fs::File::options();
    let receipt = options.read(true).write(true).create(true).open(dir.join("receipt")).unwrap();
    let evidence = Evidence { receipt: Some(Box::new(receipt)), secret: 0x5ec, ..Evidence::none() };
    Log::open_with(Arc::new(Directory::lock(dir).unwrap()), 7, LIMITS, evidence, |_| true).unwrap()
}

fn last_segment(dir: &Path) -> PathBuf {
    files(dir).into_iter().filter(|it| it.extension().is_some_and(|it| it == "log")).max().unwrap()
}

#[test]
fn the_receipt_tells_a_lost_end_from_a_torn_write() {
    let cut_in_half = |dir: &Path| {
        let file = fs::File::options().write(true).open(last_segment(dir)).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    };
    let injuries: [&dyn Fn(&Path); 3] =
        [&|dir| damage(dir, 60), &cut_in_half, &|dir| fs::remove_file(last_segment(dir)).unwrap()];
    for injure in injuries {
        let dir = TempDir::new().unwrap();
        append(&mut open_with_receipt(dir.path()).log, 0, entries(1..=50, 1));
        let mut opened = open_with_receipt(dir.path());
        assert_eq!(opened.repair, None);
        append(&mut opened.log, 0, entries(51..=60, 1));
        drop(opened);
        injure(dir.path());
        let Opened { repair, continuity, .. } = open_with_receipt(dir.path());
        assert_eq!((repair, continuity), (Some(Repair::Shortened), Continuity::Incomplete));
    }
}

/// The bytes lie past the log's end, as those of a recycled file do.
#[test]
fn a_header_that_is_made_from_a_segments_name_does_not_pass_for_a_frame() {
    let dir = TempDir::new().unwrap();
    append(&mut open_with_receipt(dir.path()).log, 0, entries(1..=2, 1));
    let path = last_segment(dir.path());
    assert!(path.ends_with("0000000001-0000000000000000.log"));
    let mut header = [0x9e37_79b9_7f4a_7c15, 1, 24 << 32].map(u64::to_le_bytes).concat();
    header.extend([0; 4]);
    header.extend(crc32c::crc32c(&header).to_le_bytes());
    fs::write(&path, [fs::read(&path).unwrap(), vec![0; 100], header].concat()).unwrap();
    assert_eq!(open_with_receipt(dir.path()).repair, None);
}
