//! The operating-system user that PostgreSQL runs as. It refuses to run as root.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use nix::unistd::{Uid, User};

use crate::error::{Context, Error, Result};
use crate::storage::files;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// The member is not root, so PostgreSQL runs as the member does.
    Same,
    Other {
        uid: u32,
        gid: u32,
    },
}

impl Account {
    pub fn find(name: Option<&str>) -> Result<Self> {
        if !Uid::effective().is_root() {
            return Ok(Self::Same);
        }
        let name = name.unwrap_or("postgres");
        match User::from_name(name) {
            Ok(Some(user)) if !user.uid.is_root() => {
                Ok(Self::Other { uid: user.uid.as_raw(), gid: user.gid.as_raw() })
            }
            _ => Err(Error::Refused(format!(
                "cannot run PostgreSQL as \"{name}\": there is no such unprivileged user; \
                 name one in postgres.user"
            ))),
        }
    }

    /// Has this user run the command.
    pub fn running(self, mut command: Command) -> Command {
        if let Self::Other { uid, gid } = self {
            command.uid(uid).gid(gid);
        }
        command
    }

    /// Gives a tree to this user. The root goes last, so a tree whose root is theirs is done.
    pub fn give(self, root: &Path) -> Result<()> {
        match self {
            Self::Other { uid, .. } if fs::metadata(root).on("read", root)?.uid() != uid => {
                self.give_all(root)
            }
            _ => Ok(()),
        }
    }

    /// The same, whoever has the root.
    pub fn give_all(self, root: &Path) -> Result<()> {
        let Self::Other { uid, gid } = self else { return Ok(()) };
        files::walk_anchored(root, &mut |path, _| lchown(path, Some(uid), Some(gid)))
            .on("change the owner of", root)
    }

    /// Whether this user can surely pass through `dir` and all above it.
    pub fn reaches(self, dir: &Path) -> bool {
        let Self::Other { uid, gid } = self else { return true };
        dir.ancestors().all(|dir| {
            fs::metadata(dir).is_ok_and(|it| {
                let search = if it.uid() == uid {
                    0o100
                } else if it.gid() == gid {
                    0o010
                } else {
                    0o001
                };
                it.mode() & search != 0
            })
        })
    }
}
