//! The user that a member belongs to, when root gives the commands.
//!
//! A service runs the member as a user of its own, who owns its settings. That user cannot read
//! the operator's files, so the operator needs root, and root must leave nothing behind that the
//! user cannot open.

use std::fs::Metadata;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use nix::unistd::{Gid, Uid, geteuid, setgid, setgroups, setuid};

use super::files;
use crate::error::{Context, Result, failed};

#[derive(Clone, Copy)]
pub struct Owner(Uid, Gid);

impl Owner {
    /// Whoever owns `path`, if that is not root and this process is. A link on the way counts first,
    /// since its owner decides where it leads.
    pub fn of(path: &Path) -> Option<Self> {
        let path = std::path::absolute(path).ok()?;
        let steps: Vec<_> = path.ancestors().filter_map(|it| it.symlink_metadata().ok()).collect();
        let links = steps.into_iter().rev().filter(Metadata::is_symlink);
        let file = links.chain(path.metadata()).find(|it| it.uid() != 0 && geteuid().is_root())?;
        Some(Self(file.uid().into(), file.gid().into()))
    }

    /// Like [`Self::of`]. Whoever owns the directory can replace the file at any moment, so root must
    /// not act on those settings either.
    pub fn of_settings(file: &Path) -> Option<Self> {
        let in_directory = || Self::of(std::path::absolute(file).ok()?.parent()?);
        Self::of(file).or_else(in_directory)
    }

    /// Gives the owner a file or a tree.
    pub fn give(self, root: &Path) -> Result<()> {
        let mut give =
            |path: &Path, _: &Path| lchown(path, Some(self.0.as_raw()), Some(self.1.as_raw()));
        files::walk_anchored(root, &mut give).on("change the owner of", root)
    }

    /// Makes this process the owner's, for good.
    pub fn assume(self) -> Result<()> {
        let assumed = setgroups(&[]).and_then(|()| setgid(self.1)).and_then(|()| setuid(self.0));
        assumed.map_err(failed("become the user who owns the settings"))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_link_of_the_services_user_does_not_keep_root_from_becoming_that_user() {
        // Only root can give files away, and only for root is there ever an owner.
        let user = geteuid().is_root().then_some(12_345);
        let top = tempfile::tempdir().unwrap();
        let [dir, roots, link] = ["etc", "roots", "link"].map(|it| top.path().join(it));
        std::fs::create_dir(&dir).unwrap();
        std::fs::write(&roots, "").unwrap();
        std::fs::write(dir.join("file"), "").unwrap();
        symlink(&roots, &link).unwrap();
        [&link, &dir].iter().for_each(|it| lchown(it, user, user).unwrap());
        let owner = |path: &Path| Owner::of_settings(path).map(|it| it.0.as_raw());
        assert_eq!([owner(&link), owner(&dir.join("file")), owner(&roots)], [user, user, None]);
    }
}
