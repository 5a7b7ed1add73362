//! Faults that happen underneath a member, which runs the same code as ever, and is told of them
//! only so that its status can show them.
//! What inflicts them costs a little even while it rests, so a group gets it only on request.

mod disk;
mod link;
mod relay;

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
pub use disk::{Disk, DiskFailure};
use interlock_member::InjectedFault;
pub use link::Link;
use serde::{Deserialize, Serialize};

use crate::{DevGroup, MemberId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Rig {
    /// Members and their PostgreSQL reach the disk through a preloaded library
    Disks,
    /// Members reach each other through a relay
    Links,
}

impl DevGroup {
    /// The file from which a member's status learns what its rigs do to it.
    pub(crate) fn faults_path(&self, id: MemberId) -> PathBuf {
        self.member_dir(id).join("faults.json")
    }

    /// Replaces what that file says of one kind of fault. Without details, it has been mended.
    fn declare_fault(&self, id: MemberId, kind: &str, details: [Option<String>; 2]) -> Result<()> {
        let path = self.faults_path(id);
        let mut faults: Vec<InjectedFault> =
            serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
        faults.retain(|fault| fault.kind != kind);
        let details: Vec<_> = details.into_iter().flatten().collect();
        if !details.is_empty() {
            faults.push(InjectedFault::new(kind, details.join(", and ")));
        }
        let draft = path.with_extension(kind);
        fs::write(&draft, serde_json::to_vec(&faults)?)?;
        Ok(fs::rename(draft, path)?)
    }
}
