//! What can be done to a group. Each call returns once the fault is in force.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use crate::processes::{Family, Process};
use crate::wait::wait_until;
use crate::{DevGroup, MemberId};

/// A member that has only just started takes a moment to open its HTTP address.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);

impl DevGroup {
    /// SIGKILL for the member and its PostgreSQL, all at once. Its machine stays up.
    pub fn kill(&self, id: MemberId) -> Result<()> {
        self.config(id)?;
        self.family(id).kill()
    }

    /// Like [`Self::kill`], and loses what a reboot would, so that the member comes back a suspect.
    /// Writes that were not flushed are still kept.
    pub fn cut_power(&self, id: MemberId) -> Result<()> {
        self.kill(id)?;
        match fs::remove_file(self.config(id)?.witness_file()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.context("could not remove the member's witness"),
        }
    }

    /// SIGKILL for PostgreSQL alone, under a member that lives on.
    pub fn kill_postgres(&self, id: MemberId) -> Result<()> {
        self.running(id)?;
        Family { head: None, ..self.family(id) }.kill()
    }

    /// The member's postmaster, then its children from oldest to newest. Fails if there is none.
    pub fn postgres_processes(&self, id: MemberId) -> Result<Vec<Process>> {
        let processes = self.family(id).postgres();
        ensure!(!processes.is_empty(), "the PostgreSQL of member {id} is not running");
        Ok(processes)
    }

    /// SIGTERM, as from an operator, and SIGINT if a transaction stays open. Waits for the member to exit.
    pub fn stop(&self, id: MemberId) -> Result<()> {
        let process = self.running(id)?;
        process.signal(Signal::SIGTERM);
        if crate::wait_until(std::time::Duration::from_secs(2), || Ok(!process.is_alive())).is_err()
        {
            process.signal(Signal::SIGINT);
        }
        process.wait_for_exit()
    }

    /// Freezes the member and its PostgreSQL. Their sockets stay open.
    pub fn pause(&self, id: MemberId) -> Result<()> {
        self.running(id)?;
        self.family(id).pause();
        Ok(())
    }

    pub fn resume(&self, id: MemberId) -> Result<()> {
        self.running(id)?;
        self.family(id).resume();
        // Whoever has just found it paused may not have left the note yet.
        let _lock = self.lock(id)?;
        if fs::remove_file(self.missed_news(id)).is_ok() {
            self.tell_blocked(id)?;
        }
        Ok(())
    }

    /// Kills the member if need be, and leaves it an empty data directory.
    pub fn wipe(&self, id: MemberId) -> Result<()> {
        self.kill(id)?;
        let dir = self.data_dir(id);
        let empty = || -> std::io::Result<()> {
            fs::create_dir_all(&dir)?;
            for entry in fs::read_dir(&dir)? {
                let entry = entry?;
                let is_dir = entry.file_type()?.is_dir();
                if is_dir {
                    fs::remove_dir_all(entry.path())?
                } else {
                    fs::remove_file(entry.path())?
                }
            }
            Ok(())
        };
        empty().with_context(|| format!("could not empty \"{}\"", dir.display()))
    }

    /// Caps the transactions that the member applies each second, until it restarts. 0 lifts it.
    pub fn slow(&self, id: MemberId, apply_rate: u64) -> Result<()> {
        self.running(id)?;
        Ok(self.admin(id)?.slow(apply_rate)?)
    }

    /// Cuts `side` from all other members. Clients still reach everyone.
    pub fn partition(&self, side: &[MemberId]) -> Result<()> {
        side.iter().try_for_each(|&id| self.config(id).map(drop))?;
        let others = self.members().into_iter().filter(|id| !side.contains(id));
        let links: Vec<_> = others.flat_map(|a| side.iter().map(move |&b| (a, b))).collect();
        self.cut(&links)
    }

    /// Cuts single links, both ways. Cuts add up, and outlast restarts, until [`Self::heal`].
    pub fn cut(&self, links: &[(MemberId, MemberId)]) -> Result<()> {
        let both_ways: Vec<_> = links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
        self.cut_one_way(&both_ways)
    }

    /// Like [`Self::cut`], but loses only what the first of each pair sends to the second.
    pub fn cut_one_way(&self, links: &[(MemberId, MemberId)]) -> Result<()> {
        self.change_blocked(|id, blocked| {
            blocked.extend(links.iter().filter(|&&(_, to)| to == id).map(|&(from, _)| from));
            blocked.sort();
            blocked.dedup();
        })
    }

    pub fn heal(&self) -> Result<()> {
        self.change_blocked(|_, blocked| blocked.clear())
    }

    fn change_blocked(&self, change: impl Fn(MemberId, &mut Vec<MemberId>)) -> Result<()> {
        for id in self.members() {
            let _lock = self.lock(id)?;
            let mut config = self.config(id)?;
            let before = config.peers.blocked.clone();
            change(id, &mut config.peers.blocked);
            if config.peers.blocked != before {
                self.save(&config)?;
                self.tell_blocked(id)?;
            }
        }
        Ok(())
    }

    /// A member that is down will read its settings, and one that is paused is told on waking.
    fn tell_blocked(&self, id: MemberId) -> Result<()> {
        let (admin, blocked) = (self.admin(id)?, self.config(id)?.peers.blocked);
        let told = wait_until(ANSWER_TIME_MAX, || match self.process(id) {
            None => Ok(true),
            Some(process) if process.is_paused() => Ok(fs::write(self.missed_news(id), "").is_ok()),
            Some(_) => Ok(admin.block(&blocked).is_ok()),
        });
        told.with_context(|| format!("could not tell member {id} about the partition"))
    }

    fn missed_news(&self, id: MemberId) -> PathBuf {
        self.member_dir(id).join("partition-changed")
    }

    fn running(&self, id: MemberId) -> Result<Process> {
        ensure!(self.members().contains(&id), "group {} has no member {id}", self.number());
        self.process(id).with_context(|| format!("member {id} is not running"))
    }
}
