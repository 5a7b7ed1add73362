//! Tells a block that cannot be read from a volume that fails as a whole, and may come back with all its data.

use std::fmt;
use std::time::Duration;

use super::data_dir::DataDir;
use crate::error::{Context, Error, Result};

/// Part of a volume may fail for some seconds, as while shared storage comes up.
const TRIES: u32 = 10;
const PAUSE: Duration = Duration::from_secs(1);

/// An error of the device that has come at each try, though the volume worked in between.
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
    for _ in 1..TRIES {
        match once()? {
            Ok(found) => return Ok(Ok(found)),
            Err(_) => std::thread::sleep(PAUSE),
        }
    }
    once()
}

fn is_of_the_device(error: &Error) -> bool {
    matches!(error, Error::Io { cause, .. } if cause.raw_os_error() == Some(libc::EIO))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::io;

    use interlock_writeset::MemberId;

    use super::*;
    use crate::Config;

    #[test]
    fn a_read_that_fails_a_few_times_shows_no_bad_block() {
        let place = tempfile::tempdir().unwrap();
        let config = Config::new(MemberId(1), "a", "app", place.path().to_owned());
        let (dir, tries) = (DataDir::claim(&config).unwrap(), Cell::new(0));
        let read = || match tries.replace(tries.get() + 1) {
            ..3 => Err(io::Error::from_raw_os_error(libc::EIO)).on("read", place.path()),
            _ => Ok(7),
        };
        assert_eq!(try_reading(&dir, read).unwrap().ok(), Some(7));
    }
}
