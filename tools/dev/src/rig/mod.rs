//! Faults that happen underneath a member, which runs the same code as ever and is told nothing.
//! What inflicts them costs a little even while it rests, so a group gets it only on request.

mod disk;
mod link;
mod relay;

use clap::ValueEnum;
pub use disk::{Disk, DiskFailure};
pub use link::Link;
use serde::{Deserialize, Serialize};

impl crate::DevGroup {
    pub fn has_rig(&self, rig: Rig) -> bool {
        self.site.manifest.rigs.contains(&rig)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Rig {
    /// Members and their PostgreSQL reach the disk through a preloaded library
    Disks,
    /// Members reach each other through a relay
    Links,
}
