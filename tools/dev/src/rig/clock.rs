//! Steers `clock.c`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};

use crate::{DevGroup, MemberId, Rig};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clock.so"));

// As in `clock.c`.
const STEPS_MAX: usize = 4096;
const STEP_BYTES: usize = 16;

impl DevGroup {
    /// Steps the member's clock, so that it is this far ahead of the machine's. Holds until the next
    /// call, also across restarts.
    pub fn set_clock(&self, id: MemberId, offset_s: i64) -> Result<()> {
        let _lock = self.lock(id)?;
        ensure!(self.has_rig(Rig::Clocks), "this needs a group started with \"--rig clocks\"");
        let path = self.member_dir(id).join("clock");
        let free = fs::read(&path)?.chunks(STEP_BYTES).position(|step| step == [0; STEP_BYTES]);
        let place = (free.context("the clock has been set too often")? * STEP_BYTES) as u64;
        let now_ns = i64::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_nanos())?;
        // In place, because running processes have it mapped. They heed a step once it has a time.
        let file = File::options().write(true).open(path)?;
        file.write_all_at(&offset_s.to_ne_bytes(), place + 8)?;
        Ok(file.write_all_at(&now_ns.to_ne_bytes(), place)?)
    }

    pub(crate) fn rig_clock(&self, id: MemberId) -> Result<()> {
        self.install_library(id, "clock", LIBRARY, STEPS_MAX * STEP_BYTES)
    }
}
