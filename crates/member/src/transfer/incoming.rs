//! The directory `incoming`, which is turned into a copy of the donor's, whatever it held before.
//!
//! Nothing in it is trusted. Each page is compared with the donor's, unless [`Progress`] shows that
//! its file was whole and flushed, and has changed on neither side since.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use interlock_writeset::MemberId;
use nix::errno::Errno;
use nix::fcntl::{OFlag, PosixFadviseAdvice, openat, posix_fadvise};
use nix::sys::stat::{Mode, mkdirat};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

use super::{ListedFile, Listing, Version};
use crate::error::{Context, Error, Result};
use crate::member::Member;
use crate::storage::data_dir::{CERTIFIER, DataDir, INCOMING};
use crate::storage::files;

const PROGRESS_FILE: &str = "transfer.json";

/// Left to the end, gigabytes would be flushed at once, and the log on that disk would wait.
const FLUSH_BYTES: u64 = 4 << 20;

/// Smaller files are flushed together at the end, and compared again after an interruption.
const LARGE_FILE_BYTES_MIN: u64 = 1 << 20;

/// Less WAL than this is not what fills a disk, and another attempt would have as much.
const BLAME_BYTES_MIN: u64 = 64 << 20;

/// The WAL leaves this much for the log, and for the last segment.
const MARGIN_BYTES: u64 = 24 << 20;

#[derive(Serialize, Deserialize)]
pub struct Progress {
    pub donor: MemberId,
    /// The furthest that any attempt with this donor has got.
    pub bytes_done: u64,
    /// The donor's version and this member's, of files that are equal.
    finished: BTreeMap<PathBuf, (Version, Version)>,
}

impl Progress {
    pub fn load(dir: &DataDir) -> Option<Self> {
        serde_json::from_slice(&fs::read(dir.path(INCOMING).join(PROGRESS_FILE)).ok()?).ok()
    }
}

/// Frees the room of the WAL that a failed attempt has left. The next is a new backup, with its own.
pub async fn discard_wal(member: &Member) -> Result<()> {
    let exclusive = member.incoming.clone().lock_owned().await;
    let wal = member.dir.path(INCOMING).join("pg_wal");
    files::in_background(move || {
        let _exclusive = exclusive;
        files::remove(&wal)
    })
    .await
}

/// Its methods block.
pub struct Incoming {
    dir: Arc<DataDir>,
    root: PathBuf,
    progress: Mutex<Progress>,
    /// How much larger the donor's files are than those here.
    missing_bytes: AtomicI64,
    /// Work in the background outlives an attempt that is abandoned, and must not meet the next.
    _exclusive: OwnedMutexGuard<()>,
}

impl Incoming {
    /// Gives up the database, keeps its files to compare with, and stores the donor's checkpoint.
    pub fn open(
        dir: Arc<DataDir>,
        donor: MemberId,
        checkpoint: &[u8],
        lock: OwnedMutexGuard<()>,
    ) -> Result<Self> {
        dir.demote_database()?;
        dir.make_private(INCOMING)?;
        let certifier = dir.path(CERTIFIER);
        interlock_replicator::install_checkpoint(&certifier, checkpoint)
            .on("write a checkpoint in", &certifier)?;
        let earlier = Progress::load(&dir).filter(|progress| progress.donor == donor);
        let progress = Mutex::new(earlier.unwrap_or(Progress {
            donor,
            bytes_done: 0,
            finished: BTreeMap::new(),
        }));
        Ok(Self {
            root: dir.path(INCOMING),
            dir,
            progress,
            missing_bytes: 0.into(),
            _exclusive: lock,
        })
    }

    /// Removes all that the donor does not have, and returns the numbers of the files to compare.
    pub fn lay_out(&self, listing: &Listing) -> Result<Vec<usize>> {
        let mut progress = self.progress.lock();
        let mut earlier = std::mem::take(&mut progress.finished);
        let mut unfinished = Vec::new();
        for (number, ListedFile { path, version, len }) in listing.files.iter().enumerate() {
            let own = fs::symlink_metadata(self.path(path)?).ok().map(|it| Version::of(&it));
            let missing = len.cast_signed() - own.map_or(0, |it| it.len.cast_signed());
            self.missing_bytes.fetch_add(missing, Relaxed);
            match earlier.remove(path).filter(|&then| Some(then) == version.zip(own)) {
                Some(versions) => drop(progress.finished.insert(path.clone(), versions)),
                None => unfinished.push(number),
            }
        }
        drop(progress);
        // First, because a power cut can keep a write and lose the file's new ctime.
        self.save_progress(0)?;

        let files = listing.files.iter().map(|file| (&*file.path, false));
        let directories = listing.directories.iter().map(|path| (&**path, true));
        let own = [(Path::new(""), true), (Path::new(PROGRESS_FILE), false)];
        let kept: BTreeSet<(&Path, bool)> = files.chain(directories).chain(own).collect();
        let mut prune = |path: &Path, name: &Path| {
            let kind = fs::symlink_metadata(path)?.file_type();
            match (kind.is_dir(), kept.contains(&(name, kind.is_dir()))) {
                (is_dir, true) if is_dir || kind.is_file() => Ok(()),
                (true, _) => fs::remove_dir(path),
                (false, _) => fs::remove_file(path),
            }
        };
        files::walk_anchored(&self.root, &mut prune).on("clear", &self.root)?;
        for path in &listing.directories {
            let checked = self.path(path)?;
            self.make_dir(path).on("create the directory", &checked)?;
        }
        Ok(unfinished)
    }

    /// Opens a directory, making it if need be. It follows no link on the way: the tree belongs to
    /// PostgreSQL's user, and this process may be root's.
    fn make_dir(&self, name: &Path) -> io::Result<OwnedFd> {
        let mut dir = OwnedFd::from(File::open(&self.root)?);
        for part in name {
            let flags = OFlag::O_DIRECTORY | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
            let open = || openat(&dir, part, flags, Mode::empty());
            dir = match open() {
                Err(Errno::ENOENT) => mkdirat(&dir, part, Mode::S_IRWXU).and_then(|()| open())?,
                opened => opened?,
            };
        }
        Ok(dir)
    }

    /// Opens a file, making it if need be, and cuts it down to `len`.
    pub fn file(&self, name: &Path, len: u64) -> Result<File> {
        let path = self.path(name)?;
        let open = || -> io::Result<File> {
            let (parent, name) =
                (name.parent().unwrap_or(name), name.file_name().unwrap_or_default());
            let flags = OFlag::O_RDWR | OFlag::O_CREAT | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
            let file = File::from(openat(
                self.make_dir(parent)?,
                name,
                flags,
                Mode::S_IRUSR | Mode::S_IWUSR,
            )?);
            if file.metadata()?.len() > len {
                file.set_len(len)?;
            }
            // After a failed flush the cache may hold what the disk does not.
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
            Ok(file)
        };
        open().on("open", &path)
    }

    /// Puts `new` in place of `old`. The pieces of a file must come in order.
    pub fn write(
        &self,
        (file, listed): (&File, &ListedFile),
        offset: u64,
        (old, new): (&[u8], &[u8]),
    ) -> Result<()> {
        let end = offset + new.len() as u64;
        let is_finished = end == listed.len && listed.len >= LARGE_FILE_BYTES_MIN;
        let write = || {
            if old != new {
                file.write_all_at(new, offset)?;
            }
            if is_finished || offset / FLUSH_BYTES < end / FLUSH_BYTES {
                file.sync_all()?;
            }
            if let Some(version) = listed.version.filter(|_| is_finished) {
                let versions = (version, Version::of(&file.metadata()?));
                self.progress.lock().finished.insert(listed.path.clone(), versions);
            }
            Ok(())
        };
        write().on("write", &self.root.join(&listed.path))
    }

    /// Counts bytes by which a listed file has grown.
    pub fn count_growth(&self, bytes: usize) {
        self.missing_bytes.fetch_sub(bytes as i64, Relaxed);
    }

    /// Fails once this much WAL has left no room for the rest of the files.
    pub fn require_room_beside(&self, wal_bytes: u64) -> Result<()> {
        let needed = MARGIN_BYTES.saturating_add_signed(self.missing_bytes.load(Relaxed).max(0));
        // What would not fit without the WAL either may yet do so on a volume that compresses.
        let shortfall = needed.saturating_sub(self.dir.free_database_bytes());
        if wal_bytes > BLAME_BYTES_MIN && (1..=wal_bytes).contains(&shortfall) {
            return Err(Error::Failed("its WAL leaves no room here for the rest".into()));
        }
        Ok(())
    }

    pub fn save_progress(&self, bytes_done: u64) -> Result<()> {
        let mut progress = self.progress.lock();
        progress.bytes_done = progress.bytes_done.max(bytes_done);
        let json = serde_json::to_vec(&*progress).expect("paths that were received are UTF-8");
        files::replace(&self.root.join(PROGRESS_FILE), &json)
    }

    /// Makes the copy the database.
    pub fn finish(&self, backup_label: &str) -> Result<()> {
        let label = Path::new("backup_label");
        let written = self.file(label, 0)?.write_all_at(backup_label.as_bytes(), 0);
        written.on("write", &self.root.join(label))?;
        // Without it, a recovery that is interrupted never looks for the end of the backup again.
        self.file(Path::new("recovery.signal"), 0)?;
        self.dir.account().give_all(&self.root)?;
        files::sync_tree(&self.root)?;
        files::remove(&self.root.join(PROGRESS_FILE))?;
        files::sync(&self.root)?;
        self.dir.promote_incoming()
    }

    fn path(&self, name: &Path) -> Result<PathBuf> {
        match name.components().all(|part| matches!(part, Component::Normal(_))) {
            true => Ok(self.root.join(name)),
            false => Err(Error::Failed(format!("it named the file \"{}\"", name.display()))),
        }
    }
}
