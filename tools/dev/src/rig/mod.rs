//! Faults that happen underneath a member, which runs the same code as ever and is told nothing.
//! What inflicts them costs a little even while it rests, so a group gets it only on request.

mod clock;
mod disk;
mod link;
mod relay;

use std::ffi::OsString;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use clap::ValueEnum;
pub use disk::{Disk, DiskFailure};
pub use link::Link;
use serde::{Deserialize, Serialize};

use crate::{DevGroup, MemberId};

impl DevGroup {
    pub fn has_rig(&self, rig: Rig) -> bool {
        self.site.manifest.rigs.contains(&rig)
    }

    /// Puts a library in the member's directory, and beside it the file that steers it.
    fn install_library(
        &self,
        id: MemberId,
        name: &str,
        library: &[u8],
        file_bytes: usize,
    ) -> Result<()> {
        let file = self.member_dir(id).join(name);
        for (path, content) in [(file.with_extension("so"), library), (file, &vec![0; file_bytes])]
        {
            fs::write(&path, content)?;
            // For PostgreSQL's user.
            fs::set_permissions(path, Permissions::from_mode(0o644))?;
        }
        Ok(())
    }

    /// The member's `LD_PRELOAD`, if it has any such library.
    pub(crate) fn preloaded(&self, id: MemberId) -> Option<OsString> {
        let paths = ["clock.so", "disk.so"].map(|name| self.member_dir(id).join(name));
        std::env::join_paths(paths.iter().filter(|it| it.exists())).ok().filter(|it| !it.is_empty())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Rig {
    /// Members and their PostgreSQL reach the disk through a preloaded library
    Disks,
    /// Members reach each other through a relay
    Links,
    /// Members and their PostgreSQL read the time through a preloaded library
    Clocks,
}
