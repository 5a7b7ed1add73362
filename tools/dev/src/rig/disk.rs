//! Steers `disk.c`.

use std::fs::File;
use std::io::Write;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

use crate::{DevGroup, MemberId, Rig};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk.so"));

/// How a member's disk behaves. The default is a sound one.
#[derive(Args, Clone, Copy, Debug, Default)]
#[group(skip)]
pub struct Disk {
    /// Added to every flush by the member or its PostgreSQL
    #[arg(long, default_value_t = 0)]
    pub flush_delay_ms: u32,
    /// What ends in an error, on the group's log unless it says otherwise
    #[arg(long = "fail")]
    pub failure: Option<DiskFailure>,
}

impl Disk {
    /// No flush ends until the disk is set to something else.
    pub const HUNG: Self = Self { flush_delay_ms: 1 << 31, failure: None };
}

/// Numbered as in `disk.c`.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum DiskFailure {
    /// A write seems to succeed and is lost, which only the flush reveals
    Flushes = 1,
    /// A write stops halfway
    Writes = 2,
    /// The disk is full while the temporary files of queries take over a megabyte
    Spills = 3,
    /// A table's page that holds the text "never stored" is lost, which only the file's next flush reveals
    Pages = 4,
    /// The second block of a file with the sticky bit cannot be read
    Block = 5,
    /// Nothing can be read
    Reads = 6,
}

impl DevGroup {
    /// Holds until the next call, also across restarts.
    pub fn set_disk(&self, id: MemberId, disk: Disk) -> Result<()> {
        self.config(id)?;
        ensure!(self.has_rig(Rig::Disks), "this needs a group started with \"--rig disks\"");
        let words = [disk.flush_delay_ms, disk.failure.map_or(0, |failure| failure as u32)];
        // In place, because running processes have it mapped.
        let mut file = File::options().write(true).open(self.member_dir(id).join("disk"))?;
        Ok(file.write_all(words.map(u32::to_ne_bytes).as_flattened())?)
    }

    pub(crate) fn rig_disk(&self, id: MemberId) -> Result<()> {
        self.install_library(id, "disk", LIBRARY, 8)
    }
}
