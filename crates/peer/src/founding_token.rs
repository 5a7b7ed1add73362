//! The proof that no copy of a new group's log has been started: a file in memory, which the first start removes.
//!
//! It is not beside the witness, because a service's `runtime_dir` does not exist before its first start.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use nix::sys::statfs::{TMPFS_MAGIC, statfs};

const MEMORY: &str = "/dev/shm";

/// Makes a token, and returns what names it. Where none can be made, the first start waits for `vouch`.
pub fn issue() -> [u8; 32] {
    let name = rand::random();
    if let Err(error) = create(&name) {
        tracing::warn!(
            "could not write to {MEMORY}: {error}; the first start needs `interlock vouch`"
        );
    }
    name
}

/// Whether the token was there. That is so only once.
pub fn spend(name: &[u8]) -> bool {
    let Ok((dir, file)) = name.try_into().map(paths) else { return false };
    let was_there = fs::remove_file(file).is_ok();
    // Another user's stays, empty.
    let _ = fs::remove_dir(dir);
    was_there
}

fn create(name: &[u8; 32]) -> io::Result<()> {
    if statfs(MEMORY)?.filesystem_type() != TMPFS_MAGIC {
        return Err(io::Error::other("it is not a tmpfs"));
    }
    let (dir, file) = paths(name);
    fs::create_dir(&dir)?;
    // The member may run as another user. Whoever knows the file's name can remove it, and no other can learn it.
    fs::set_permissions(&dir, Permissions::from_mode(0o733))?;
    File::create_new(file).map(drop)
}

fn paths(name: &[u8; 32]) -> (PathBuf, PathBuf) {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let dir = Path::new(MEMORY).join(format!("interlock-founded-{}", hex(&name[..16])));
    let file = dir.join(hex(&name[16..]));
    (dir, file)
}
