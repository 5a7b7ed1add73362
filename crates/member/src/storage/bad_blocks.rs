//! Tells a block that cannot be read from a volume that fails as a whole, and may come back with all its data.

use std::fmt;

use super::data_dir::DataDir;
use crate::error::{Context, Error, Result};

/// An error of the device that has come twice, though the volume worked in between.
pub struct BadBlock(Error);

impl fmt::Display for BadBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the disk has a bad block: {}", self.0)
    }
}

/// Runs `read`, which reads files of the database. The outer error is any other than a bad block.
pub fn try_reading<T>(dir: &DataDir, read: impl Fn() -> Result<T>) -> Result<Result<T, BadBlock>> {
    let root = dir.path("");
    let once = || match read() {
        Err(error) if is_of_the_device(&error) => {
            interlock_logstore::probe(&root).on("test the volume of", &root)?;
            Ok(Err(BadBlock(error)))
        }
        other => other.map(Ok),
    };
    once()?.map_or_else(|_| once(), |it| Ok(Ok(it)))
}

fn is_of_the_device(error: &Error) -> bool {
    matches!(error, Error::Io { cause, .. } if cause.raw_os_error() == Some(libc::EIO))
}
