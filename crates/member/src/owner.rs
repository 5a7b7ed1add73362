//! The user that a member belongs to, when root gives the commands.
//!
//! A service runs the member as a user of its own, who owns its settings. That user cannot read
//! the operator's files, so the operator needs root, and root must leave nothing behind that the
//! user cannot open.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use nix::unistd::{Gid, Uid, geteuid, setgid, setgroups, setuid};

use crate::error::{Context, Result, failed};
use crate::files;

#[derive(Clone, Copy)]
pub struct Owner(Uid, Gid);

impl Owner {
    /// Whoever owns `path`, if that is not root and this process is.
    pub fn of(path: &Path) -> Option<Self> {
        let file = path.metadata().ok().filter(|file| file.uid() != 0 && geteuid().is_root())?;
        Some(Self(file.uid().into(), file.gid().into()))
    }

    /// Gives the owner a file or a tree.
    pub fn give(self, root: &Path) -> Result<()> {
        let mut give = |path: &Path| lchown(path, Some(self.0.as_raw()), Some(self.1.as_raw()));
        files::walk(root, &mut give).on("change the owner of", root)
    }

    /// Makes this process the owner's, for good.
    pub fn assume(self) -> Result<()> {
        let assumed = setgroups(&[]).and_then(|()| setgid(self.1)).and_then(|()| setuid(self.0));
        assumed.map_err(failed("become the user who owns the settings"))
    }
}
