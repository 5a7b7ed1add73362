//! Which logs pass for current: only the one that a trusted member last wrote.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use interlock_logstore::{
    Continuity, Directory, Entry, Evidence, Index, Limits, Log, Opened, Term, TermAndVote, Write,
};
use interlock_writeset::MemberId;
use tempfile::TempDir;

const LIMITS: Limits =
    Limits { segment_bytes_min: 4096, segment_bytes_max: 4096, retention_bytes: 0 };

/// The name and the bytes of each file of a log.
type Files = Vec<(PathBuf, Vec<u8>)>;

struct Machine {
    dir: TempDir,
    member: u64,
    state: Option<Index>,
    never_rolled_back: bool,
}

impl Machine {
    /// A machine whose member is trusted, with a log of several segments.
    fn start() -> (Self, Log) {
        let dir = TempDir::new().unwrap();
        let machine = Self { dir, member: 1, state: Some(Index::MAX), never_rolled_back: false };
        let (mut log, continuity) = machine.open();
        assert_eq!(continuity, Continuity::Incomplete);
        (1..=40).for_each(|index| log.write([append(index, 1)]).unwrap());
        log.write([Write::Trusted]).unwrap();
        (machine, log)
    }

    fn open(&self) -> (Log, Continuity) {
        let opened = self.opened();
        (opened.log, opened.continuity)
    }

    fn opened(&self) -> Opened {
        let mut options = fs::File::options();
        let witness = options.read(true).write(true).create(true).open(self.path("witness"));
        let evidence = Evidence {
            member: Some(MemberId(self.member)),
            witness: Some(Box::new(witness.unwrap())),
            state: self.state,
            never_rolled_back: self.never_rolled_back,
            ..Evidence::none()
        };
        let disk = Arc::new(Directory::lock(&self.path("log")).unwrap());
        Log::open_with(disk, 7, LIMITS, evidence, |_| true).unwrap()
    }

    fn restart(&self) -> Continuity {
        self.open().1
    }

    fn reboot(&self) -> Continuity {
        fs::remove_file(self.path("witness")).unwrap();
        self.restart()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn copy(&self) -> Files {
        let paths = fs::read_dir(self.path("log")).unwrap().map(|file| file.unwrap().path());
        let mut files: Files = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
        files.sort();
        files
    }

    fn put_back(&self, files: &Files) {
        fs::remove_dir_all(self.path("log")).unwrap();
        fs::create_dir(self.path("log")).unwrap();
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

fn append(index: Index, term: Term) -> Write {
    let entry = Entry { index, term, body: vec![b'x'; 300].into(), ..Entry::default() };
    Write::Append {
        term_and_vote: TermAndVote { term: 2, vote: 0 },
        commit: 30,
        entries: vec![entry],
    }
}

#[test]
fn the_log_that_was_left_is_current_until_the_machine_reboots() {
    let (machine, log) = Machine::start();
    while log.segment_set().tend(30).unwrap() {}
    assert!(log.segment_set().base() > 0);
    drop(log);
    assert_eq!([machine.restart(), machine.restart()], [Continuity::Current; 2]);
    assert_eq!([machine.reboot(), machine.restart()], [Continuity::Unknown; 2]);
}

#[test]
fn a_copy_that_lacks_any_one_write_is_not_current_however_often_it_is_opened() {
    let hard_state = |term, vote, commit| Write::Append {
        term_and_vote: TermAndVote { term, vote },
        commit,
        entries: vec![],
    };
    let writes = [
        append(41, 1),
        append(40, 2),
        hard_state(3, 0, 30),
        hard_state(2, 3, 30),
        hard_state(2, 0, 31),
    ];
    for write in writes {
        let (mut machine, mut log) = Machine::start();
        let copy = machine.copy();
        log.write([write.clone()]).unwrap();
        drop(log);
        machine.never_rolled_back = true;
        machine.put_back(&copy);
        let found = [machine.restart(), machine.restart(), machine.reboot()];
        assert_eq!(found, [Continuity::Incomplete; 3], "without {write:?}");
    }
}

#[test]
fn a_copy_that_is_put_back_twice_is_not_current() {
    let (machine, mut log) = Machine::start();
    let copy = machine.copy();
    log.write([append(41, 1)]).unwrap();
    drop(log);
    for _ in 0..2 {
        machine.put_back(&copy);
        assert_ne!(machine.restart(), Continuity::Current);
    }
}

#[test]
fn the_true_disk_is_not_current_once_the_member_has_run_on_another() {
    let (machine, mut log) = Machine::start();
    let old = machine.copy();
    log.write([append(41, 1)]).unwrap();
    drop(log);
    let latest = machine.copy();
    machine.put_back(&old);
    machine.open().0.write([append(41, 2), Write::Trusted]).unwrap();
    machine.put_back(&latest);
    assert_eq!(machine.restart(), Continuity::Incomplete);
}

#[test]
fn a_log_that_is_cut_short_at_either_end_is_not_current() {
    let cuts: [fn(&mut Files); 3] = [
        |files| drop(files.remove(0)),
        |files| drop(files.pop()),
        |files| _ = files.last_mut().unwrap().1.pop(),
    ];
    for cut in cuts {
        let (machine, _) = Machine::start();
        let mut files = machine.copy();
        cut(&mut files);
        machine.put_back(&files);
        assert_eq!(machine.restart(), Continuity::Incomplete);
    }
}

#[test]
fn a_log_is_not_current_if_an_entry_that_is_still_needed_is_damaged_or_missing() {
    let injuries: [fn(&mut Files); 2] =
        [|files| files[1].1[1000] ^= 1, |files| drop(files.remove(1))];
    for injure in injuries {
        let (mut machine, _) = Machine::start();
        machine.state = Some(1);
        assert_eq!(machine.restart(), Continuity::Current);
        let mut files = machine.copy();
        injure(&mut files);
        machine.put_back(&files);
        let Opened { continuity, is_witnessed, .. } = machine.opened();
        assert_eq!((continuity, is_witnessed), (Continuity::Incomplete, false));
    }
}

#[test]
fn another_member_a_missing_database_or_a_damaged_witness_is_not_current() {
    let changes: [fn(&mut Machine); 3] = [
        |machine| machine.member = 2,
        |machine| machine.state = None,
        |machine| fs::write(machine.path("witness"), [1; 256]).unwrap(),
    ];
    for change in changes {
        let (mut machine, _) = Machine::start();
        machine.never_rolled_back = true;
        change(&mut machine);
        assert_ne!(machine.restart(), Continuity::Current);
    }
}

#[test]
fn a_disk_that_is_never_rolled_back_is_current_after_a_reboot_unless_it_was_repaired() {
    let (mut machine, _) = Machine::start();
    machine.never_rolled_back = true;
    assert_eq!(machine.reboot(), Continuity::Current);

    let mut files = machine.copy();
    files.last_mut().unwrap().1[20] ^= 1;
    machine.put_back(&files);
    assert_eq!([machine.reboot(), machine.reboot()], [Continuity::Incomplete; 2]);
    machine.open().0.write([Write::Trusted]).unwrap();
    assert_eq!(machine.reboot(), Continuity::Current);
}

#[test]
fn an_operators_acceptance_lasts_until_the_log_is_trusted_or_loses_more() {
    let ends: [fn(&mut Machine, Log); 5] = [
        |_, mut log| log.write([Write::Trusted]).unwrap(),
        |_, log| log.segment_set().abandon_from(Index::MAX).unwrap(),
        |machine, _| machine.state = None,
        |machine, mut log| {
            let before = machine.copy();
            log.write([append(41, 1)]).unwrap();
            machine.put_back(&before);
        },
        |machine, _| {
            let mut files = machine.copy();
            files.iter_mut().filter_map(|it| it.1.get_mut(20)).for_each(|byte| *byte ^= 1);
            machine.put_back(&files);
        },
    ];
    for (case, end) in ends.into_iter().enumerate() {
        let (mut machine, _) = Machine::start();
        machine.state = None;
        machine.open().0.segment_set().accept().unwrap();
        machine.state = Some(Index::MAX);
        assert_eq!(machine.reboot(), Continuity::Incomplete);
        let Opened { log, is_accepted, .. } = machine.opened();
        assert!(is_accepted);

        end(&mut machine, log);
        assert!(!machine.opened().is_accepted, "case {case}");
        machine.state = Some(Index::MAX);
        assert!(!machine.opened().is_accepted, "case {case}");
    }
}
