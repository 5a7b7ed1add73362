//! Reads a block that the device cannot read as zeros, as some devices do.
//!
//! The log's checksums and its receipt then tell a write that never succeeded from lost data, as for any other damage.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use nix::errno::Errno;

use crate::File;

const BLOCK_BYTES: u64 = 4096;

const PROBE: &str = "probe";

/// A file of the directory `dir`.
pub struct Salvaged {
    pub file: fs::File,
    pub dir: PathBuf,
}

impl File for Salvaged {
    fn read_at(&self, buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        match self.file.read_at(buffer, offset) {
            Err(error) if is_unreadable(&error) => {}
            other => return other,
        }
        let mut rest = buffer;
        while !rest.is_empty() {
            let count = (BLOCK_BYTES - offset % BLOCK_BYTES).min(rest.len() as u64);
            let (block, after) = rest.split_at_mut(count as usize);
            if self.file.read_at(block, offset).is_err() {
                // A volume that fails as a whole may come back with all its data.
                probe(&self.dir)?;
                match self.file.read_at(block, offset) {
                    Err(error) if is_unreadable(&error) => block.fill(0),
                    other => other?,
                }
            }
            (rest, offset) = (after, offset + count);
        }
        Ok(())
    }

    fn size_bytes(&self) -> io::Result<u64> {
        self.file.size_bytes()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }
}

fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error() == Some(Errno::EIO as i32)
}

/// Fails unless the device under `dir` stores a block, and gives it back.
pub fn probe(dir: &Path) -> io::Result<()> {
    let path = dir.join(format!("{PROBE}-{:?}", std::thread::current().id()));
    let file =
        fs::File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
    fs::remove_file(path)?;
    let mut block = [1; BLOCK_BYTES as usize];
    file.write_at(&block, 0)?;
    file.sync()?;
    file.drop_cache()?;
    file.read_at(&mut block, 0)
}
