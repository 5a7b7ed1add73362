//! What the log needs from a file system, and the real one.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use crate::Volume;
use crate::bad_blocks::Salvaged;
use crate::segment::Name;

/// One flat directory. A power cut may undo any change to it made since [`Disk::sync`].
pub trait Disk: Send + Sync {
    /// Every file's name and size in bytes.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Makes an empty file, in place of any other of that name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A power cut may undo any part of any write made since [`File::sync`].
pub trait File: Send {
    fn size_bytes(&self) -> io::Result<u64>;
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Makes later reads come from the device. After a failed flush, Linux goes on serving pages
    /// that never reached it.
    fn drop_cache(&self) -> io::Result<()>;
}

/// A real directory, locked against other processes for as long as this value lives.
pub struct Directory {
    path: PathBuf,
    handle: fs::File,
}

impl Directory {
    /// Creates the directory if it is missing.
    pub fn lock(path: &Path) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let path = path.canonicalize()?;
        if let Some(parent) = path.parent() {
            fs::File::open(parent)?.sync_all()?;
        }
        let handle = fs::File::open(&path)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path, handle }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("directory \"{}\" is in use by another process", path.display()),
            )),
        }
    }

    /// `None` if its file system does not say how large it is.
    pub fn volume(&self) -> Option<Volume> {
        let found = nix::sys::statvfs::fstatvfs(&self.handle).ok().filter(|it| it.blocks() > 0)?;
        Some(Volume {
            size_bytes: found.blocks() * found.fragment_size(),
            free_bytes: found.blocks_available() * found.fragment_size(),
        })
    }

    /// Lets go of the lock without waiting for every holder of this value to drop it.
    pub fn unlock(&self) {
        let _ = self.handle.unlock();
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        // Closing is not enough while a child that was just forked still shares the descriptor.
        self.unlock();
    }
}

impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
        };
        fs::read_dir(&self.path)?.map(describe).collect()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(true).mode(0o600);
        Ok(Box::new(options.open(self.path.join(name))?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = OpenOptions::new().read(true).write(true).open(self.path.join(name))?;
        // Only segments have checksums, by which zeros are told from data.
        match Name::parse(name) {
            Some(_) => Ok(Box::new(Salvaged { file, dir: self.path.clone() })),
            None => Ok(Box::new(file)),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

impl File for fs::File {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(posix_fadvise(self, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
    }
}
