//! Starts and steers the relay. Each member listens as ever, but advertises a port of the relay's.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use clap::Args;
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};

use crate::processes::Process;
use crate::{DevGroup, MemberId};

/// What lies between a member and all the others. The default is nothing.
#[derive(Args, Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[group(skip)]
pub struct Link {
    /// Added each way
    #[arg(long, default_value_t = 0)]
    pub delay_ms: u32,
    /// The most that passes each way, for all its connections together
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub bytes_per_s: Option<u64>,
    /// Lose larger packets, as a wrong MTU does. Each holds up all behind it on its connection
    #[arg(long)]
    pub packet_bytes_max: Option<usize>,
}

impl Link {
    pub const WRONG_MTU: Self =
        Self { delay_ms: 0, bytes_per_s: None, packet_bytes_max: Some(1400) };
}

impl DevGroup {
    /// Takes effect within a moment, and holds until the next call. Clients are not affected.
    pub fn set_link(&self, id: MemberId, link: Link) -> Result<()> {
        ensure!(
            self.config(id)?.peers.advertise.is_some() && self.relay().is_some(),
            "this needs a group started with \"--rig links\""
        );
        let (_lock, path) = (self.lock(id)?, self.link_path(id));
        fs::write(path.with_extension("new"), serde_json::to_vec(&link)?)?;
        Ok(fs::rename(path.with_extension("new"), path)?)
    }

    pub(super) fn link(&self, id: MemberId) -> Link {
        serde_json::from_slice(&fs::read(self.link_path(id)).unwrap_or_default())
            .unwrap_or_default()
    }

    fn link_path(&self, id: MemberId) -> PathBuf {
        self.member_dir(id).join("link")
    }

    pub(crate) fn start_relay(&self) -> Result<()> {
        let mut command = Command::new(&self.site.manifest.executable);
        command.args(["dev", "relay", "--group", &self.number().to_string(), "--dir"]);
        command.arg(&self.site.dir).current_dir("/");
        Process::start(&mut command, &self.dir.join("relay.log"), &self.relay_pid_file()).map(drop)
    }

    pub(crate) fn stop_relay(&self) -> Result<()> {
        let Some(relay) = self.relay() else { return Ok(()) };
        relay.signal(Signal::SIGKILL);
        relay.wait_for_exit()
    }

    fn relay(&self) -> Option<Process> {
        Process::recorded_in(&self.relay_pid_file())
    }

    fn relay_pid_file(&self) -> PathBuf {
        self.dir.join("relay.pid")
    }
}
