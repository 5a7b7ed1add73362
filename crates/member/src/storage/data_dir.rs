//! A member's data directory.
//!
//! ```text
//! member.toml   whose directory this is, and in which format
//! pg/           the database; whole whenever it exists
//! incoming/     a database on its way to becoming pg/
//! log/          the group's log, or a link to it if `log_dir` is set
//! receipt       how far the log has been written
//! generations   the highest that is known of each member
//! heartbeat pulse         when PostgreSQL last ran; see `inventory.rs`
//! inventory times-ahead   on which files
//! extents       how far each file reached at PostgreSQL's last checkpoint
//! certifier/    the replicator's checkpoint
//! ejected       there if pg/ has become a plain PostgreSQL's
//! lib/ etc/     the extension and PostgreSQL's settings, written at each start
//! run/          private sockets
//! ```

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use interlock_replicator::FORMAT_NEWEST;
use interlock_writeset::{FORMAT_OLDEST, FORMAT_ROLLING, MemberId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::files;
use crate::Config;
use crate::error::{Context, Error, Result};
use crate::integrity::inventory;
use crate::integrity::provenance::{self, Provenance};
use crate::postgres::Account;

pub const LABEL: &str = "member.toml";
pub const EJECTED: &str = "ejected";
pub const PG: &str = "pg";
pub const INCOMING: &str = "incoming";
pub const LOG: &str = "log";
pub const CERTIFIER: &str = "certifier";
pub const RECEIPT: &str = "receipt";
pub const GENERATIONS: &str = "generations";
pub const LIB: &str = "lib";
pub const ETC: &str = "etc";
pub const RUN: &str = "run";

/// An empty volume has this.
const LOST_AND_FOUND: &str = "lost+found";

/// A socket's path may have 107 bytes, and the names under the root take up to 30.
const DIRECT_PATH_BYTES_MAX: usize = 75;

/// A member that was killed a moment ago may still be letting go of its lock.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(2);

/// Less room than this counts as a full disk: it is four segments of PostgreSQL's WAL.
const FREE_BYTES_MIN: u64 = 64 << 20;

/// What a slot, a transfer or a backup leaves free for sales, as a large write does.
const RESERVE_BYTES: u64 = 96 << 20;

#[derive(Serialize, Deserialize)]
struct Label {
    format: u32,
    group: String,
    id: MemberId,
    /// The digest of the files of `pg` when it was made, or its PostgreSQL shut down. None while it runs.
    seal: Option<String>,
    /// Tells the directory `pg` that this member ran on from a copy of it.
    provenance: Option<Provenance>,
}

/// The id of the group, if `root` is a member's data directory or a copy of one.
pub fn group_of(root: &Path) -> Option<u128> {
    u128::from_str_radix(&label_in(root)?.group, 16).ok()
}

/// Whether every file of the database there is as it was at its last shutdown, and was trusted then.
pub fn is_sealed(root: &Path) -> Result<bool> {
    Ok(label_in(root).and_then(|label| label.seal) == Some(provenance::seal(&root.join(PG))?))
}

fn label_in(root: &Path) -> Option<Label> {
    toml::from_str(&fs::read_to_string(root.join(LABEL)).ok()?).ok()
}

fn free_bytes(path: &Path) -> u64 {
    let disk = nix::sys::statvfs::statvfs(path);
    disk.map_or(u64::MAX, |disk| disk.blocks_available() * disk.fragment_size())
}

pub struct DataDir {
    root: PathBuf,
    log_dir: Option<PathBuf>,
    group: String,
    id: MemberId,
    account: Account,
    /// The open root, if PostgreSQL must reach it through this descriptor.
    doorway: Option<File>,
    lock: Option<File>,
    /// Whether the programs that work here hold the lock too.
    shares_lock: bool,
    /// Is held from a read of the label to the write that goes by it.
    label_edit: Mutex<()>,
}

impl DataDir {
    /// Takes the directory for a command, until the last of its programs has ended, and makes whatever it lacks.
    pub fn claim(config: &Config) -> Result<Self> {
        let dir = Self { shares_lock: true, ..Self::reserve(config)? };
        dir.prepare().map(|()| dir)
    }

    /// Takes the directory for this process alone, making it if it is missing. Writes nothing in it.
    pub fn reserve(config: &Config) -> Result<Self> {
        let path = &config.data_dir;
        fs::create_dir_all(path).on("create the data directory", path)?;
        let lock = lock(path)?;
        Ok(Self { lock: Some(lock), ..Self::visit(config)? })
    }

    /// Checks that the directory is this member's or empty, and makes whatever it lacks.
    ///
    /// One in an earlier format is labeled with [`FORMAT_ROLLING`] before anything else is written, so that
    /// the earlier build refuses it from now on. Its files are read as they are.
    pub fn prepare(&self) -> Result<()> {
        if self.is_ejected() {
            return Err(self.unusable("its database was ejected; to rejoin, use an empty one"));
        }
        match self.label()? {
            None => {
                self.require_empty()?;
                self.write_label(None, None)?;
                // Best effort: the directory above may be closed to this user.
                let _ = self.root.parent().map(files::sync);
            }
            Some(Label { format, seal, provenance, .. }) if format < FORMAT_ROLLING => {
                tracing::info!(
                    "upgrading the data directory from format {format} to {FORMAT_ROLLING}"
                );
                self.write_label(seal, provenance)?;
            }
            Some(_) => {}
        }
        files::make_dir(&self.root, if self.account == Account::Same { 0o700 } else { 0o711 })?;
        self.link_log()?;
        for (name, mode) in [(LOG, 0o700), (CERTIFIER, 0o700), (LIB, 0o755), (ETC, 0o755)] {
            files::make_dir(&self.path(name), mode)?;
        }
        self.make_private(RUN)
    }

    /// Makes `log` a link into `log_dir`, under a name that no other member uses. A log that lies
    /// elsewhere is never left behind, and a volume that is not mounted is not taken for an empty one.
    pub fn link_log(&self) -> Result<()> {
        let Some(volume) = &self.log_dir else { return Ok(()) };
        let volume = fs::canonicalize(volume).on("open the directory for the log", volume)?;
        let (link, place) = (self.path(LOG), volume.join(format!("{}-{}", self.group, self.id)));
        let present = fs::canonicalize(&link).ok();
        if present.as_ref() == Some(&place) {
            return Ok(());
        }
        if let Some(present) = present
            && fs::read_dir(&present).on("read", &present)?.next().is_some()
        {
            let (from, to) = (present.display(), place.display());
            return Err(self.unusable(&format!("its log is in \"{from}\"; move that to \"{to}\"")));
        }
        files::make_dir(&place, 0o700)?;
        files::sync(&volume)?;
        let _ = fs::remove_file(&link).or_else(|_| fs::remove_dir(&link));
        std::os::unix::fs::symlink(&place, &link).on("create", &link)?;
        files::sync(&self.root)
    }

    /// Looks at the directory of a member that may be running.
    pub fn visit(config: &Config) -> Result<Self> {
        let account = Account::find(config.postgres.user.as_deref())?;
        let root = fs::canonicalize(&config.data_dir).on("open", &config.data_dir)?;
        // Others would need quoting in each of PostgreSQL's several kinds of list.
        let plain = |letter: char| letter.is_ascii_alphanumeric() || "/._-".contains(letter);
        let direct = root.parent().is_some_and(|parent| account.reaches(parent))
            && root
                .to_str()
                .is_some_and(|text| text.len() <= DIRECT_PATH_BYTES_MAX && text.chars().all(plain));
        let doorway = (!direct).then(|| File::open(&root)).transpose().on("open", &root)?;
        let (group, log_dir) = (config.group.clone(), config.log_dir.clone());
        Ok(Self {
            label_edit: Mutex::new(()),
            root,
            log_dir,
            group,
            id: config.id,
            account,
            doorway,
            lock: None,
            shares_lock: false,
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// A path that is short enough for a socket, and that works both here and in the programs
    /// we start. It may lead through an inherited descriptor, which gets PostgreSQL's user into
    /// this one directory without opening up any of those above it.
    pub fn shared_path(&self, name: &str) -> PathBuf {
        match self.doorway() {
            Some(descriptor) => format!("/proc/self/fd/{descriptor}/{name}").into(),
            None => self.path(name),
        }
    }

    pub fn doorway(&self) -> Option<RawFd> {
        self.doorway.as_ref().map(File::as_raw_fd)
    }

    /// The descriptors that each program which works here inherits.
    pub fn bequest(&self) -> Vec<RawFd> {
        let lock = self.lock.as_ref().filter(|_| self.shares_lock);
        self.doorway.iter().chain(lock).map(File::as_raw_fd).collect()
    }

    pub fn account(&self) -> Account {
        self.account
    }

    /// Makes a directory, or mends one that was copied carelessly, for PostgreSQL's user alone.
    pub fn make_private(&self, name: &str) -> Result<()> {
        files::make_dir(&self.path(name), 0o700)?;
        self.account.give(&self.path(name))
    }

    pub fn is_ejected(&self) -> bool {
        self.path(EJECTED).exists()
    }

    /// Keeps every member from running here, for good.
    pub fn mark_ejected(&self) -> Result<()> {
        files::replace(&self.path(EJECTED), b"")
    }

    pub fn has_database(&self) -> bool {
        self.path(PG).exists()
    }

    /// Whether `pg`, or any file in it, was copied or restored here since this member last ran on it.
    pub fn database_is_a_copy(&self) -> Result<bool> {
        let label = self.label()?.filter(|_| self.has_database());
        let Some(Label { provenance: Some(then), seal, .. }) = label else {
            return Ok(self.has_database());
        };
        let now = Provenance::of(&self.path(PG))?;
        let is_untouched = now.is_untouched(&then)
            || now.is_in_place(&then) && inventory::is_none_older(&self.root)?;
        if !is_untouched || seal.is_some() && self.database_is_sealed()? {
            return Ok(!is_untouched);
        }
        // A broken seal alone shows nothing: a power cut changes files that PostgreSQL never flushes.
        let written = inventory::written_since(&self.root, seal.is_some())?;
        let warn =
            |path: &PathBuf| tracing::warn!("{path:?} was written after PostgreSQL had ended");
        Ok(written.inspect(warn).is_some())
    }

    /// Whether every file of `pg` is as it was at the last shutdown.
    pub fn database_is_sealed(&self) -> Result<bool> {
        Ok(self.label()?.and_then(|label| label.seal) == Some(provenance::seal(&self.path(PG))?))
    }

    /// Call it before PostgreSQL starts. It breaks the seal.
    pub fn accept_database(&self) -> Result<()> {
        inventory::beat_durably(&self.root)?;
        self.write_label(None, Some(Provenance::of(&self.path(PG))?))
    }

    /// Makes the database pass for a torn copy from now on.
    pub fn distrust_database(&self) -> Result<()> {
        self.write_label(None, None)
    }

    /// Call it once PostgreSQL has shut down. A copy that is taken from now on will be used.
    pub fn seal_database(&self) -> Result<()> {
        if let Some(path) = inventory::put_back(&self.root) {
            tracing::warn!("{path:?} was put back while PostgreSQL ran");
            return self.distrust_database();
        }
        inventory::beat_durably(&self.root)?;
        inventory::take(&self.root);
        // One that is distrusted would pass for a whole copy.
        let Some(provenance) = self.label()?.and_then(|it| it.provenance) else { return Ok(()) };
        self.write_label(Some(provenance::seal(&self.path(PG))?), Some(provenance))
    }

    /// Makes the flushed directory `incoming` the database.
    pub fn promote_incoming(&self) -> Result<()> {
        inventory::beat_durably(&self.root)?;
        let incoming = self.path(INCOMING);
        let provenance = Provenance::of(&incoming)?;
        self.write_label(Some(provenance::seal(&incoming)?), Some(provenance))?;
        files::rename(&incoming, &self.path(PG))?;
        inventory::take(&self.root);
        Ok(())
    }

    /// Makes the database, if there is one, the directory `incoming`, which nothing trusts.
    pub fn demote_database(&self) -> Result<()> {
        if !self.has_database() {
            return Ok(());
        }
        files::remove(&self.path(INCOMING))?;
        files::rename(&self.path(PG), &self.path(INCOMING))
    }

    /// On the fuller of the database's volume and the log's.
    pub fn free_bytes(&self) -> u64 {
        self.free_database_bytes().min(free_bytes(&self.path(LOG)))
    }

    /// What is free on the volume that holds the database.
    pub fn free_database_bytes(&self) -> u64 {
        free_bytes(&self.root)
    }

    /// What that volume has free beyond the reserve for sales.
    pub fn spare_bytes(&self) -> u64 {
        self.free_database_bytes().saturating_sub(RESERVE_BYTES)
    }

    /// Whether `path` is on the volume of the database or the log, and that is down to the reserve for sales.
    pub fn shares_a_short_volume_with(&self, path: &Path) -> bool {
        let device = |path: &Path| fs::metadata(path).map(|it| it.dev()).ok();
        let is_shared = [PG, LOG].iter().any(|name| device(&self.path(name)) == device(path));
        is_shared && free_bytes(path) < RESERVE_BYTES
    }

    /// How much log to keep for others: `wanted_bytes`, if its volume is large enough.
    pub fn log_retention_bytes(&self, wanted_bytes: u64) -> u64 {
        let disk = nix::sys::statvfs::statvfs(&self.path(LOG)).ok().filter(|it| it.blocks() > 0);
        disk.map_or(wanted_bytes, |it| {
            retention_within(it.blocks() * it.fragment_size(), wanted_bytes)
        })
    }

    /// The size of the volume that holds the database.
    pub fn volume_bytes(&self) -> u64 {
        let disk = nix::sys::statvfs::statvfs(&self.path(PG)).ok().filter(|it| it.blocks() > 0);
        disk.map_or(u64::MAX, |it| it.blocks() * it.fragment_size())
    }

    pub fn is_full(&self) -> bool {
        self.free_bytes() < FREE_BYTES_MIN
    }

    pub fn has_room_for_database(&self) -> bool {
        free_bytes(&self.root) >= FREE_BYTES_MIN
    }

    fn label(&self) -> Result<Option<Label>> {
        let path = self.path(LABEL);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.on("read", &path)?,
        };
        let format = text.parse::<toml::Table>().ok().and_then(|it| it.get("format")?.as_integer());
        let objection = match (format, toml::from_str::<Label>(&text)) {
            (Some(format), _) if format > FORMAT_NEWEST.into() => format!(
                "it is in format {format}, and this build reads none after {FORMAT_NEWEST}; use a newer build"
            ),
            (Some(format), _) if format < FORMAT_OLDEST.into() => format!(
                "it is in format {format}, and this build reads none before {FORMAT_OLDEST}; restore a \
                 backup of it with \"interlock init --from\""
            ),
            (_, Err(_)) => format!("its {LABEL} is damaged"),
            (_, Ok(label)) if label.group != self.group => {
                format!("it belongs to group {}, not to group {}", label.group, self.group)
            }
            (_, Ok(label)) if label.id != self.id => {
                format!("it belongs to member {}, not to member {}", label.id, self.id)
            }
            (_, Ok(label)) => return Ok(Some(label)),
        };
        Err(self.unusable(&objection))
    }

    /// The format that the label names.
    pub fn format(&self) -> Result<u32> {
        Ok(self.label()?.map_or(0, |label| label.format).max(FORMAT_ROLLING))
    }

    /// Has builds that lack `format` refuse this directory from now on.
    pub fn raise_format(&self, format: u32) -> Result<()> {
        let _editing = self.label_edit.lock();
        self.label()?.map_or(Ok(()), |label| self.store_label(Label { format, ..label }))
    }

    fn write_label(&self, seal: Option<String>, provenance: Option<Provenance>) -> Result<()> {
        let _editing = self.label_edit.lock();
        let (format, group) = (self.format()?, self.group.clone());
        self.store_label(Label { format, group, id: self.id, seal, provenance })
    }

    fn store_label(&self, label: Label) -> Result<()> {
        let text = toml::to_string(&label).expect("a label is plain data");
        files::replace(&self.path(LABEL), text.as_bytes())
    }

    /// Whether it is labeled as this member's, which has never run in it.
    pub fn is_own_and_unused(&self) -> bool {
        let has_run = [RECEIPT, GENERATIONS].iter().any(|name| self.path(name).exists());
        matches!(self.label(), Ok(Some(_))) && !has_run
    }

    /// Removes all that a member keeps here, and its label last.
    pub fn empty(self) -> Result<()> {
        let entries = fs::read_dir(&self.root).on("read", &self.root)?.flatten();
        for entry in
            entries.filter(|it| it.file_name() != LOST_AND_FOUND && it.file_name() != LABEL)
        {
            files::remove(&entry.path())?;
        }
        files::remove(&self.path(LABEL))
    }

    /// A mistyped path must not cost someone their files.
    fn require_empty(&self) -> Result<()> {
        let mut entries = fs::read_dir(&self.root).on("read", &self.root)?.flatten();
        match entries.find(|it| it.file_name() != LOST_AND_FOUND && it.file_name() != "member.new")
        {
            Some(entry) => Err(self.unusable(&format!(
                "it holds \"{}\" but no {LABEL}, so it is not a member's",
                entry.file_name().display()
            ))),
            None => Ok(()),
        }
    }

    fn unusable(&self, objection: &str) -> Error {
        let root = self.root.display();
        Error::Refused(format!("cannot use the data directory \"{root}\": {objection}"))
    }
}

/// A log may reach twice its retention before its member gives up, and has a spare segment besides.
fn retention_within(volume_bytes: u64, wanted_bytes: u64) -> u64 {
    wanted_bytes.min(volume_bytes.saturating_sub(FREE_BYTES_MIN) / 3)
}

/// Locks a directory, for as long as the file stays open.
pub fn lock(path: &Path) -> Result<File> {
    lock_within(path, LOCK_WAIT_MAX)
}

/// The same, with more patience.
pub fn lock_within(path: &Path, wait_max: Duration) -> Result<File> {
    let file = File::open(path).on("open the data directory", path)?;
    let started = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error).on("lock", path),
            Err(TryLockError::WouldBlock) if started.elapsed() > wait_max => {
                return Err(Error::Refused(format!(
                    "cannot use the data directory \"{}\": another member is running in it, \
                     or a program of another command",
                    path.display()
                )));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(id: u64, group: &str, path: &Path) -> Config {
        Config::new(MemberId(id), group, "app", path.to_owned())
    }

    fn objection(config: &Config) -> String {
        DataDir::claim(config).err().expect("the directory is refused").to_string()
    }

    #[test]
    fn a_directory_serves_one_member_of_one_group_in_one_format() {
        let place = tempfile::tempdir().unwrap();
        let path = place.path();
        drop(DataDir::claim(&member(1, "a", path)).unwrap());
        assert!(objection(&member(2, "a", path)).contains("belongs to member 1"));
        assert!(objection(&member(1, "b", path)).contains("belongs to group a"));
        fs::write(path.join(LABEL), "format = 99").unwrap();
        assert!(objection(&member(1, "a", path)).contains("it is in format 99"));
        fs::remove_file(path.join(LABEL)).unwrap();
        assert!(objection(&member(1, "a", path)).contains("is not a member's"));
    }

    #[test]
    fn writers_of_the_label_take_turns() {
        let place = tempfile::tempdir().unwrap();
        let dir = DataDir::claim(&member(1, "a", place.path())).unwrap();
        let raise = || {
            for format in [FORMAT_OLDEST, FORMAT_NEWEST].repeat(20) {
                dir.raise_format(format).unwrap();
            }
        };
        std::thread::scope(|scope| _ = [(); 4].map(|()| scope.spawn(raise)));
        assert_eq!(dir.format().unwrap(), FORMAT_NEWEST);
    }

    #[test]
    fn a_log_is_never_left_behind_when_its_volume_changes() {
        let [place, volume] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut config = member(1, "a", place.path());
        let log = DataDir::claim(&config).unwrap().path(LOG);
        fs::write(log.join("segment"), "").unwrap();
        config.log_dir = Some(volume.path().join("unmounted"));
        assert!(objection(&config).contains("the directory for the log"));
        config.log_dir = Some(volume.path().to_owned());
        assert!(objection(&config).contains("move that to"));
        fs::rename(&log, volume.path().join("a-1")).unwrap();
        for log_dir in [config.log_dir.take(), None] {
            let dir = DataDir::claim(&Config { log_dir, ..config.clone() }).unwrap();
            assert!(dir.path(LOG).join("segment").exists());
        }
    }

    #[test]
    fn files_that_a_tool_put_back_are_told_from_those_that_postgres_wrote() {
        const CHOWN: &str = "chown -R --reference=pg pg";
        // `rsync` skips what is unchanged, and renames the rest into place, unless told `--inplace`.
        let rsync = |file| format!("cp -p copy/pg/{file} new; mv new pg/{file}");
        let cases = [
            ("mv pg/pg_wal/01 pg/pg_wal/02; echo > pg/base/2; touch heartbeat".to_owned(), false),
            (CHOWN.into(), false),
            ("chmod -R o-w .".into(), false),
            ("cp -aT copy/pg pg".into(), true),
            ("cp -rT copy/pg pg".into(), true),
            ("cp -p copy/pg/base/1 pg/base".into(), true),
            ("touch -d '-1 hour' heartbeat; cp copy/pg/base/1 pg/base".into(), true),
            (rsync("base/1"), true),
            (rsync("pg_wal/01"), true),
            (format!("{}; {CHOWN}", rsync("base/1")), true),
            (format!("cp -aT copy/pg pg; {CHOWN}"), true),
            (format!("cp -aT copy .; {CHOWN}"), true),
            (format!("rm -r pg; mv copy/pg pg; {CHOWN}"), true),
        ];
        for (script, is_copy) in cases {
            let place = tempfile::tempdir().unwrap();
            let dir = DataDir::claim(&member(1, "a", place.path())).unwrap();
            let run = |script: &str| {
                let mut shell = std::process::Command::new("sh");
                let status = shell.args(["-ec", script]).current_dir(place.path()).status();
                assert!(status.unwrap().success(), "{script}");
            };
            run("mkdir -p pg/base pg/global pg/pg_wal copy");
            run("cd pg; touch PG_VERSION base/1 global/pg_control pg_wal/01");
            dir.accept_database().unwrap();
            inventory::take(&dir.root);
            run("cp -a pg inventory heartbeat copy; sleep 0.15; echo > pg/base/1");
            inventory::take(&dir.root);
            inventory::beat_durably(&dir.root).unwrap();
            run(&script);
            // Without times of birth, less can be told.
            if provenance::birth(&place.path().metadata().unwrap()).is_some() {
                assert_eq!(dir.database_is_a_copy().unwrap(), is_copy, "{script}");
            }
        }
    }

    #[test]
    fn a_copy_of_the_database_is_told_from_the_original() {
        let place = tempfile::tempdir().unwrap();
        let dir = DataDir::claim(&member(1, "a", place.path())).unwrap();
        dir.make_private(INCOMING).unwrap();
        fs::write(dir.path(INCOMING).join("PG_VERSION"), "15").unwrap();
        dir.promote_incoming().unwrap();
        assert!(!dir.database_is_a_copy().unwrap());

        // The file system's clock is coarse, so write until it has moved.
        let original = Provenance::of(&dir.path(PG)).unwrap();
        while Provenance::of(&dir.path(PG)).unwrap() == original {
            fs::write(dir.path(PG).join("PG_VERSION"), "15").unwrap();
        }
        assert!(dir.database_is_a_copy().unwrap());
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::text::<Label>("member-label");
    }
}
