//! The file that holds the log's witness, by which a restarted member shows that its disk is current.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::fcntl::OFlag;
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use nix::unistd::geteuid;

/// Opens and locks the witness, making an empty one if there is none.
///
/// A member that ran without updating a witness would leave it vouching for an old disk. So this
/// returns `None` only where no witness is left behind, and fails otherwise.
pub fn open(path: &Path) -> io::Result<Option<File>> {
    let go_without = |why: &str| {
        let path = path.display();
        tracing::warn!("cannot keep \"{path}\": {why}; each restart makes this member a suspect");
        Ok(None)
    };
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlag::O_NOFOLLOW.bits());
    let opened = statfs(path.parent().unwrap_or(path)).map_err(io::Error::from).and_then(|place| {
        // On a disk it could outlast a reboot, or be rolled back along with the log.
        (place.filesystem_type() == TMPFS_MAGIC).then(|| options.open(path)).transpose()
    });
    let file = match opened {
        Ok(Some(file)) => file,
        Ok(None) => return go_without("its directory is not on a tmpfs"),
        Err(error) if is_absent(path) => return go_without(&error.to_string()),
        Err(error) => return Err(error),
    };
    let metadata = file.metadata()?;
    let objection = match file.try_lock() {
        Err(TryLockError::Error(error)) => return Err(error),
        Err(TryLockError::WouldBlock) => "another process runs as this member",
        Ok(()) if metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o022 != 0 => {
            "another user could have written it"
        }
        Ok(()) => return Ok(Some(file)),
    };
    fs::remove_file(path)?;
    go_without(objection)
}

fn is_absent(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_processes_with_one_identity_leave_no_witness() {
        let place = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = place.path().join("witness");
        let _first = open(&path).unwrap().expect("it is kept");
        assert!(open(&path).unwrap().is_none());
        assert!(!path.exists());
    }

    #[test]
    fn no_witness_is_kept_outside_memory() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("witness");
        let is_memory =
            statfs(env!("CARGO_MANIFEST_DIR")).unwrap().filesystem_type() == TMPFS_MAGIC;
        assert!(is_memory || open(&path).unwrap().is_none() && !path.exists());
    }
}
