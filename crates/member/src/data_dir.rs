//! A member's data directory.
//!
//! ```text
//! member.toml   whose directory this is, and in which format
//! pg/           the database; whole whenever it exists
//! incoming/     a database on its way to becoming pg/
//! upgrade/      exists while `interlock upgrade postgres` is unfinished
//! log/          the group's log, or a link to it if `log_dir` is set
//! certifier/    the replicator's checkpoint
//! lib/ etc/     the extension and PostgreSQL's settings, written at each start
//! run/          private sockets
//! comparison.json   how far the background comparison has come
//! ```

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use interlock_replicator::FORMATS;
use interlock_writeset::{FormatVersion, MemberId};
use serde::{Deserialize, Serialize};

use crate::error::{Error, IoContext, Result};
use crate::postgres::PostgresUser;
use crate::provenance::{self, Provenance};
use crate::{Config, files};

pub const LABEL: &str = "member.toml";
pub const PG: &str = "pg";
pub const INCOMING: &str = "incoming";
pub const UPGRADE: &str = "upgrade";
pub const LOG: &str = "log";
pub const CERTIFIER: &str = "certifier";
pub const LIB: &str = "lib";
pub const ETC: &str = "etc";
pub const RUN: &str = "run";

/// A socket's path may have 107 bytes, and the names under the root take up to 30.
const DIRECT_PATH_BYTES_MAX: usize = 75;

/// A member that was killed a moment ago may still be letting go of its lock.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(2);

/// Less room than this counts as a full disk: it is four segments of PostgreSQL's WAL.
const FREE_BYTES_MIN: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
struct Label {
    /// The newest format of anything in the directory. Every release looks for this key first.
    format: FormatVersion,
    group: String,
    id: MemberId,
    /// The digest of the files of `pg` when it was last made, or its PostgreSQL shut down.
    seal: Option<String>,
    /// Tells the directory `pg` that this member ran on from a copy of it.
    provenance: Option<Provenance>,
    /// PostgreSQL has not run since `seal` was taken, so `pg` must still match it.
    #[serde(default)]
    is_at_rest: bool,
    /// `interlock eject` has begun to make `pg` a plain database, so no member may run here again.
    #[serde(default)]
    is_ejected: bool,
}

/// An open data directory, which is locked unless it came from [`DataDir::open_unlocked`].
pub struct DataDir {
    root: PathBuf,
    log_dir: Option<PathBuf>,
    group: String,
    id: MemberId,
    account: PostgresUser,
    /// The open root, if PostgreSQL must reach it through this descriptor.
    root_fd: Option<File>,
    _lock: Option<File>,
}

impl DataDir {
    /// Takes the directory for this process alone, and makes whatever it lacks.
    pub fn claim(config: &Config) -> Result<Self> {
        let dir = Self::reserve(config)?;
        dir.prepare().map(|()| dir)
    }

    /// Takes the directory for this process alone, making it if it is missing. Writes nothing in it.
    pub fn reserve(config: &Config) -> Result<Self> {
        let path = &config.data_dir;
        fs::create_dir_all(path).on("create the data directory", path)?;
        let lock = lock(path)?;
        Ok(Self { _lock: Some(lock), ..Self::open_unlocked(config)? })
    }

    /// Checks that the directory is this member's or empty, and makes whatever it lacks.
    pub fn prepare(&self) -> Result<()> {
        self.require_no_upgrade()?;
        if self.is_ejected()? {
            return Err(self.unusable(
                "its database was ejected, and cannot rejoin; give this member an empty directory",
            ));
        }
        if self.label()?.is_none() {
            self.require_empty()?;
            self.write_label(self.blank_label()?)?;
            // Best effort: the directory above may be closed to this user.
            let _ = self.root.parent().map(files::sync);
        }
        interlock_replicator::check_checkpoint_format(&self.path(CERTIFIER))
            .map_err(|unsupported| self.unusable(&format!("its checkpoint is in {unsupported}")))?;
        files::make_dir(
            &self.root,
            if self.account == PostgresUser::Same { 0o700 } else { 0o711 },
        )?;
        self.link_log()?;
        for (name, mode) in [(LOG, 0o700), (CERTIFIER, 0o700), (LIB, 0o755), (ETC, 0o755)] {
            files::make_dir(&self.path(name), mode)?;
        }
        self.make_private(RUN)
    }

    /// Makes `log` a link into `log_dir`, under a name that no other member uses. A log that lies
    /// elsewhere is never left behind, and a volume that is not mounted is not taken for an empty one.
    fn link_log(&self) -> Result<()> {
        let Some(volume) = &self.log_dir else { return Ok(()) };
        let volume = fs::canonicalize(volume).on("open the directory for the log", volume)?;
        let link = self.path(LOG);
        let place = volume.join(format!("{}-{}", self.group, self.id));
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
    pub fn open_unlocked(config: &Config) -> Result<Self> {
        let account = PostgresUser::find(config.postgres.user.as_deref())?;
        let root = fs::canonicalize(&config.data_dir).on("open", &config.data_dir)?;
        // Others would need quoting in each of PostgreSQL's several kinds of list.
        let plain = |letter: char| letter.is_ascii_alphanumeric() || "/._-".contains(letter);
        let direct = root.parent().is_some_and(|parent| account.reaches(parent))
            && root
                .to_str()
                .is_some_and(|text| text.len() <= DIRECT_PATH_BYTES_MAX && text.chars().all(plain));
        let root_fd = (!direct).then(|| File::open(&root)).transpose().on("open", &root)?;
        let (group, log_dir) = (config.group.clone(), config.log_dir.clone());
        Ok(Self { root, log_dir, group, id: config.id, account, root_fd, _lock: None })
    }

    /// The path of `name` in the directory.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// A path that is short enough for a socket, and that works both here and in the programs
    /// we start. It may lead through an inherited descriptor, which gets PostgreSQL's user into
    /// this one directory without opening up any of those above it.
    pub fn shared_path(&self, name: &str) -> PathBuf {
        match self.root_fd() {
            Some(descriptor) => format!("/proc/self/fd/{descriptor}/{name}").into(),
            None => self.path(name),
        }
    }

    /// The descriptor that PostgreSQL's programs must inherit for [`Self::shared_path`] to work, if
    /// any.
    pub fn root_fd(&self) -> Option<RawFd> {
        self.root_fd.as_ref().map(File::as_raw_fd)
    }

    pub fn account(&self) -> PostgresUser {
        self.account
    }

    /// Makes a directory, or mends one that was copied carelessly, for PostgreSQL's user alone.
    pub fn make_private(&self, name: &str) -> Result<()> {
        files::make_dir(&self.path(name), 0o700)?;
        self.account.give(&self.path(name))
    }

    /// Whether `pg` exists.
    pub fn has_database(&self) -> bool {
        self.path(PG).exists()
    }

    /// Whether `pg`, or any file in it, was copied or restored here since this member last ran on it.
    pub fn database_is_a_copy(&self) -> Result<bool> {
        match self.label()? {
            Some(Label { provenance: Some(then), is_at_rest, .. }) if self.has_database() => {
                let was_changed_at_rest = is_at_rest && !self.database_is_sealed()?;
                Ok(was_changed_at_rest || !Provenance::of(&self.path(PG))?.continues(&then))
            }
            _ => Ok(self.has_database()),
        }
    }

    /// Whether every file of `pg` is as it was at the last shutdown.
    pub fn database_is_sealed(&self) -> Result<bool> {
        Ok(self.label()?.and_then(|label| label.seal) == Some(provenance::seal(&self.path(PG))?))
    }

    /// Records that `pg`, as it is now, is the database that this member runs on, and not a copy.
    pub fn accept_database(&self) -> Result<()> {
        let seal = self.label()?.and_then(|label| label.seal);
        let provenance = Some(Provenance::mark(&self.path(PG))?);
        self.write_label(Label { seal, provenance, ..self.blank_label()? })
    }

    /// Records a digest of the files of `pg`, by which a copy taken from now on is known to be
    /// whole. Call it once PostgreSQL has shut down.
    pub fn seal_database(&self) -> Result<()> {
        // Or a power cut could take back a size or a time that the seal has in it.
        files::sync_tree(&self.path(PG).join(""))?;
        let provenance = self.label()?.and_then(|label| label.provenance);
        let seal = Some(provenance::seal(&self.path(PG))?);
        self.write_label(Label { seal, provenance, is_at_rest: true, ..self.blank_label()? })
    }

    /// Durably records that something in `format` is about to be stored here, so that a release
    /// which lacks that format leaves the directory alone.
    pub fn raise_format(&self, format: FormatVersion) -> Result<()> {
        match self.label()? {
            Some(label) if label.format < format => self.write_label(Label { format, ..label }),
            _ => Ok(()),
        }
    }

    /// Renews the stamp by which any earlier copy of `pg` is recognized. Call it every few seconds
    /// while PostgreSQL runs.
    pub fn stamp_database(&self) -> Result<()> {
        provenance::renew_stamp(&self.path(PG))
    }

    /// Refuses a directory whose database is between two versions of PostgreSQL.
    pub fn require_no_upgrade(&self) -> Result<()> {
        let advice =
            "an upgrade of its PostgreSQL was interrupted; run `interlock upgrade postgres` again";
        if self.path(UPGRADE).exists() { Err(self.unusable(advice)) } else { Ok(()) }
    }

    /// Whether [`Self::mark_ejected`] has been called on this directory.
    pub fn is_ejected(&self) -> Result<bool> {
        Ok(self.label()?.is_some_and(|label| label.is_ejected))
    }

    /// Records for good that no member may run here.
    pub fn mark_ejected(&self) -> Result<()> {
        self.write_label(Label { is_ejected: true, ..self.blank_label()? })
    }

    /// Makes the flushed directory `incoming` the database.
    pub fn promote_incoming(&self) -> Result<()> {
        let incoming = self.path(INCOMING);
        let provenance = Some(Provenance::mark(&incoming)?);
        let seal = Some(provenance::seal(&incoming)?);
        self.write_label(Label { seal, provenance, ..self.blank_label()? })?;
        files::rename(&incoming, &self.path(PG))
    }

    /// Makes the database, if there is one, the directory `incoming`, which nothing trusts.
    pub fn demote_database(&self) -> Result<()> {
        if !self.has_database() {
            return Ok(());
        }
        files::remove(&self.path(INCOMING))?;
        files::rename(&self.path(PG), &self.path(INCOMING))
    }

    /// The free space on the fuller of the database's volume and the log's.
    pub fn free_bytes(&self) -> u64 {
        let free = |path: &Path| {
            let disk = nix::sys::statvfs::statvfs(path);
            disk.map_or(u64::MAX, |disk| disk.blocks_available() * disk.fragment_size())
        };
        free(&self.root).min(free(&self.path(LOG)))
    }

    /// Whether either volume has too little room to start PostgreSQL.
    pub fn is_full(&self) -> bool {
        self.free_bytes() < FREE_BYTES_MIN
    }

    fn label(&self) -> Result<Option<Label>> {
        let path = self.path(LABEL);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.on("read", &path)?,
        };
        let format = text.parse::<toml::Table>().ok().and_then(|it| it.get("format")?.as_integer());
        let format = format.and_then(|it| Some(FORMATS.check(FormatVersion(it.try_into().ok()?))));
        let objection = match (format, toml::from_str::<Label>(&text)) {
            (Some(Err(unsupported)), _) => format!("it is in {unsupported}"),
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

    /// This member's label, with nothing in it about the database.
    fn blank_label(&self) -> Result<Label> {
        Ok(Label {
            format: self.label()?.map_or(FORMATS.oldest, |label| label.format),
            group: self.group.clone(),
            id: self.id,
            seal: None,
            provenance: None,
            is_at_rest: false,
            is_ejected: false,
        })
    }

    fn write_label(&self, label: Label) -> Result<()> {
        let text = toml::to_string(&label).expect("a label is plain data");
        files::replace(&self.path(LABEL), text.as_bytes())
    }

    /// Refuses a directory with files in it, since a mistyped path must not cost someone their
    /// files.
    fn require_empty(&self) -> Result<()> {
        let mut entries = fs::read_dir(&self.root).on("read", &self.root)?.flatten();
        match entries.find(|it| it.file_name() != "lost+found" && it.file_name() != "member.new") {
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

/// Opens a directory and locks it.
pub fn lock(path: &Path) -> Result<File> {
    let file = File::open(path).on("open the data directory", path)?;
    let started = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error).on("lock", path),
            Err(TryLockError::WouldBlock) if started.elapsed() > LOCK_WAIT_MAX => {
                return Err(Error::Refused(format!(
                    "cannot use the data directory \"{}\": another member is running in it",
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

    fn with_database(place: &Path) -> DataDir {
        let dir = DataDir::claim(&member(1, "a", place)).unwrap();
        dir.make_private(INCOMING).unwrap();
        fs::write(dir.path(INCOMING).join("PG_VERSION"), "15").unwrap();
        dir.promote_incoming().unwrap();
        dir
    }

    #[test]
    fn a_copy_of_the_database_is_told_from_the_original() {
        let place = tempfile::tempdir().unwrap();
        let dir = with_database(place.path());
        assert!(!dir.database_is_a_copy().unwrap());

        // The file system's clock is coarse, so write until it has moved.
        let original = Provenance::of(&dir.path(PG)).unwrap();
        while Provenance::of(&dir.path(PG)).unwrap() == original {
            fs::write(dir.path(PG).join("PG_VERSION"), "15").unwrap();
        }
        assert!(dir.database_is_a_copy().unwrap());
    }

    #[test]
    fn one_file_that_is_put_back_after_a_shutdown_is_noticed() {
        let place = tempfile::tempdir().unwrap();
        let dir = with_database(place.path());
        let table = dir.path(PG).join("16384");
        fs::write(&table, "two rows").unwrap();
        dir.seal_database().unwrap();
        assert!(!dir.database_is_a_copy().unwrap());

        fs::write(&table, "one row").unwrap();
        assert!(dir.database_is_a_copy().unwrap() && !dir.database_is_sealed().unwrap());
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        let sample = toml::to_string(&interlock_golden::sample::<Label>()).unwrap();
        interlock_golden::text("member-label", &sample, |text| {
            toml::from_str::<Label>(text).map(drop)
        });
        let sample =
            toml::to_string(&Config::new(MemberId(1), "group", "app", "data".into())).unwrap();
        interlock_golden::text("settings", &sample, |text| {
            toml::from_str::<Config>(text).map(drop)
        });
    }
}
