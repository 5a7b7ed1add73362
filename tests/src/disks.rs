//! What operators and bad hardware do to the files of a member that is down.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Group, MemberId, Output, State, eventually, interlock, run};

/// The directory and the witness that a member left behind when it went on with a copy.
pub struct LeftBehind {
    id: u64,
    dir: PathBuf,
    witness: Vec<u8>,
}

impl Group {
    /// Runs an operator's command on this member's machine.
    #[track_caller]
    pub fn operate(&self, id: u64, arguments: &[&str]) -> Output {
        let config = self.dev().config_path(MemberId(id)).display().to_string();
        interlock(&[arguments, &["--config", &config]].concat())
    }

    /// Waits until the member's status gives such a reason, or it is online. Says whether it is.
    #[track_caller]
    pub fn is_online_before_saying(&self, id: u64, words: &str) -> bool {
        eventually(|| match self.status(id) {
            status if status.state == State::Online => Ok(true),
            status if status.reason.as_ref().is_some_and(|it| it.contains(words)) => Ok(false),
            status => Err(status.reason),
        })
    }

    /// Stops the member, and puts a copy in the place of its data directory. The original is not
    /// touched, so to bring it back is like going back to a snapshot of the volume.
    #[track_caller]
    pub fn leave_disk_behind(&self, id: u64) -> LeftBehind {
        self.stop(id);
        let (data, dir) = (self.data_dir(id), self.dir().join(format!("left-by-{id}")));
        fs::rename(&data, &dir).unwrap();
        copy(&dir, &data);
        let witness = fs::read(self.witness_file(id)).unwrap();
        LeftBehind { id, dir, witness }
    }

    /// Cuts the member's power, and gives it that directory again.
    #[track_caller]
    pub fn go_back_to(&self, left: &LeftBehind) {
        self.cut_power(left.id);
        fs::remove_dir_all(self.data_dir(left.id)).unwrap();
        fs::rename(&left.dir, self.data_dir(left.id)).unwrap();
    }

    /// The same, on a machine whose memory is as it was then.
    #[track_caller]
    pub fn go_back_with_memory_to(&self, left: &LeftBehind) {
        use std::io::Write;
        use std::os::unix::fs::OpenOptionsExt;

        self.go_back_to(left);
        let mut options = fs::File::options();
        let file =
            options.write(true).create_new(true).mode(0o600).open(self.witness_file(left.id));
        file.unwrap().write_all(&left.witness).unwrap();
    }

    /// The first file of a table in this member's database.
    #[track_caller]
    pub fn table_file(&self, id: u64, table: &str) -> PathBuf {
        let name = self.session(id).value(&format!("SELECT pg_relation_filepath('{table}')"));
        self.data_dir(id).join("pg").join(name)
    }

    /// Cuts the member's power. Its disk loses the WAL from [`WAL_LANDMARK`] on, and every note of a flush.
    #[track_caller]
    pub fn lose_the_wal_from_the_landmark(&self, id: u64) {
        self.cut_power(id);
        let pg = self.data_dir(id).join("pg");
        let (segment, at) = find_in_files(&pg.join("pg_wal"), "lost from here");
        let size = segment.metadata().unwrap().len();
        segment.set_len(at).and_then(|()| segment.set_len(size)).unwrap();
        fs::write(pg.join("pgsql_tmp_interlock_flushed"), "").unwrap();
    }

    /// Does for one commit what the start of a checkpoint would have done just before the power failed.
    #[track_caller]
    pub fn write_commit_status(&self, id: u64, xid: i64) {
        use std::os::unix::fs::FileExt;

        let (path, at) = (self.data_dir(id).join("pg/pg_xact/0000"), xid as usize / 4);
        let byte = fs::read(&path).unwrap()[at] | 1 << (xid % 4 * 2);
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[byte], at as u64).unwrap();
        fs::File::create(self.data_dir(id).join("heartbeat")).unwrap();
    }

    fn witness_file(&self, id: u64) -> PathBuf {
        self.dev().config(MemberId(id)).unwrap().witness_file()
    }
}

/// Writes a text to the WAL. It does so twice, since a page may end inside one of them.
pub const WAL_LANDMARK: &str =
    "SELECT pg_logical_emit_message(true, '', repeat('lost from here ', 2))";

/// `cp -aT`, which keeps owners and times, and writes over files that are there.
#[track_caller]
pub fn copy(from: &Path, to: &Path) {
    run(Command::new("cp").arg("-aT").args([from, to])).succeeds();
}

/// The file in `dir` that holds `text`, and where it first does.
#[track_caller]
pub fn find_in_files(dir: &Path, text: &str) -> (fs::File, u64) {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    let find = |path: &PathBuf| {
        let at = fs::read(path).ok()?.windows(text.len()).position(|it| it == text.as_bytes())?;
        Some((fs::File::options().write(true).open(path).unwrap(), at as u64))
    };
    paths.iter().find_map(find).expect("no file holds the text")
}
