//! One group: who its members are, where they listen, and how they are.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use interlock_member::{Config, State, Status, admin, secret, setup};
use serde::Serialize;

use crate::processes::{Family, Process};
use crate::site::create_passable_dir;
use crate::wait::{map_in_parallel, wait_until};
use crate::{MemberId, Plan, Rig, Setting, Site};

/// In a member's directory, if it has an executable of its own.
const EXECUTABLE_LINK: &str = "executable";

pub(crate) const DATABASE: &str = "interlock";
pub(crate) const OWNER: &str = "app";
pub(crate) const SUPERUSER: &str = "admin";

/// Enough of a log to show why a member did not start.
const LOG_LINES_SHOWN: usize = 15;

#[derive(Clone)]
pub struct DevGroup {
    pub(crate) site: Site,
    number: u64,
    pub(crate) dir: PathBuf,
}

/// One element of `interlock dev status --json`. Scripts rely on these names.
#[derive(Clone, Debug, Serialize)]
pub struct MemberStatus {
    pub group: u64,
    pub id: MemberId,
    pub url: String,
    pub http: String,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    /// What the member says, or else `down`, `paused` or `unreachable`.
    pub state: String,
    pub leader: bool,
    /// Unknown, like the lag, while the member or its PostgreSQL is down.
    pub applied: Option<u64>,
    pub lag: Option<u64>,
    /// All that the member said, if it answered.
    #[serde(skip)]
    pub answer: Option<Status>,
}

impl MemberStatus {
    pub fn is_online(&self) -> bool {
        self.answer.as_ref().is_some_and(|status| status.state == State::Online)
    }
}

impl DevGroup {
    pub(crate) fn new(site: Site, number: u64) -> Self {
        Self { dir: site.dir.join(format!("g{number}")), site, number }
    }

    /// [`Site::up`], for those who want only its first group.
    pub fn up(plan: &Plan) -> Result<Self> {
        Site::up(plan)?.group(1)
    }

    pub fn open(dir: &Path, group: u64) -> Result<Self> {
        Site::open(dir)?.group(group)
    }

    /// Takes down the whole site that this group belongs to.
    pub fn down(&self) -> Result<()> {
        self.site.down()
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn members(&self) -> Vec<MemberId> {
        let mut members = self.members_ever();
        members.retain(|&id| self.config_path(id).exists());
        members
    }

    /// A removed member's directory stays, with its log, so that its id is not used again.
    fn members_ever(&self) -> Vec<MemberId> {
        (1..).map(MemberId).take_while(|&id| self.member_dir(id).exists()).collect()
    }

    pub(crate) fn member_dir(&self, id: MemberId) -> PathBuf {
        self.dir.join(format!("m{id}"))
    }

    pub fn data_dir(&self, id: MemberId) -> PathBuf {
        self.member_dir(id).join("data")
    }

    pub fn log_path(&self, id: MemberId) -> PathBuf {
        self.member_dir(id).join("log")
    }

    pub fn config_path(&self, id: MemberId) -> PathBuf {
        self.member_dir(id).join("interlock.toml")
    }

    pub fn config(&self, id: MemberId) -> Result<Config> {
        let path = self.config_path(id);
        ensure!(path.exists(), "group {} has no member {id}", self.number);
        Ok(Config::load_unchecked(&path)?)
    }

    /// Changes a member's settings file, which it reads when it next starts.
    pub fn set(&self, id: MemberId, setting: &Setting) -> Result<()> {
        let _lock = self.lock(id)?;
        let mut config = self.config(id)?;
        setting.apply_to(&mut config)?;
        self.save(&config)
    }

    /// Keeps other commands from changing a member's files or starting it, until the result is dropped.
    pub(crate) fn lock(&self, id: MemberId) -> Result<File> {
        self.config(id)?;
        lock_dir(&self.member_dir(id))
    }

    /// Replaces the file in one step, because the member may be reading it. Unless the member is new,
    /// the caller holds its [lock](Self::lock).
    pub(crate) fn save(&self, config: &Config) -> Result<()> {
        let path = self.config_path(config.id);
        config.save(&path.with_extension("new"))?;
        Ok(fs::rename(path.with_extension("new"), path)?)
    }

    /// Logs in as the owner of the database, who is not a superuser.
    pub fn url(&self, id: MemberId) -> Result<String> {
        Ok(url(&self.config(id)?, OWNER, &self.site.manifest.owner_password))
    }

    pub fn superuser_url(&self, id: MemberId) -> Result<String> {
        Ok(url(&self.config(id)?, SUPERUSER, &self.site.manifest.superuser_password))
    }

    pub fn urls(&self) -> Result<Vec<String>> {
        self.members().into_iter().map(|id| self.url(id)).collect()
    }

    pub fn admin(&self, id: MemberId) -> Result<admin::Client> {
        Ok(admin::Client::for_member(&self.config(id)?)?)
    }

    pub fn status(&self) -> Result<Vec<MemberStatus>> {
        let members = self.members();
        map_in_parallel(&members, members.len(), |&id| self.status_of(id)).into_iter().collect()
    }

    pub fn status_of(&self, id: MemberId) -> Result<MemberStatus> {
        let config = self.config(id)?;
        let process = self.process(id);
        let answer = match process {
            None => Err("down"),
            Some(process) if process.is_paused() => Err("paused"),
            Some(_) => admin::Client::for_member(&config)?.status().map_err(|_| "unreachable"),
        };
        let state = answer.as_ref().map_or_else(|&why| why.to_owned(), |s| s.state.to_string());
        let answer = answer.ok();
        let progress = answer.as_ref().filter(|status| status.replication.is_some());
        Ok(MemberStatus {
            group: self.number,
            id,
            url: url(&config, OWNER, &self.site.manifest.owner_password),
            http: format!("http://{}", config.http.listen),
            pid: process.map(|process| process.pid),
            data_dir: config.data_dir,
            state,
            leader: answer.as_ref().is_some_and(|status| status.leader),
            applied: progress.map(|status| status.applied.0),
            lag: progress.map(|status| status.lag),
            answer,
        })
    }

    /// Who leads in the latest term. One that was cut off may not know that it was deposed.
    pub fn leader(&self) -> Result<Option<MemberId>> {
        let answers = self.status()?.into_iter().filter_map(|member| member.answer);
        Ok(answers.filter(|s| s.leader).max_by_key(|s| s.term).map(|status| status.id))
    }

    /// As the member sees them whose term is the latest, and preferably the leader.
    pub fn replicas(&self) -> Result<Vec<MemberId>> {
        let answers = self.status()?.into_iter().filter_map(|member| member.answer);
        Ok(answers.max_by_key(|s| (s.term, s.leader)).map(|s| s.replicas).unwrap_or_default())
    }

    /// Makes these members the voters, and all others replicas.
    pub fn switch(&self, voters: &[MemberId]) -> Result<()> {
        let admin = self.admin(self.online_member(None)?)?;
        Ok(interlock_member::switch(&admin, &voters.iter().copied().collect(), drop)?)
    }

    /// Private memory of the member's own process, and of all its PostgreSQL's processes together.
    pub fn private_bytes(&self, id: MemberId) -> (u64, u64) {
        let Some(head) = self.process(id) else { return (0, 0) };
        (head.private_bytes(), head.descendants().into_iter().map(Process::private_bytes).sum())
    }

    /// Waits until each of `members` is online. Fails at once if one of them is not running.
    pub fn wait_online(&self, members: &[MemberId], timeout: Duration) -> Result<()> {
        for &id in members {
            let online = wait_until(timeout, || {
                let status = self.status_of(id)?;
                ensure!(status.pid.is_some(), "it is not running");
                Ok(status.is_online())
            });
            online.map_err(|why| {
                let (group, log) = (self.number, self.log_tail(id, LOG_LINES_SHOWN));
                anyhow!("member {id} of group {group} is not online: {why}. Its log ends:\n{log}")
            })?;
        }
        Ok(())
    }

    pub fn log_tail(&self, id: MemberId, lines: usize) -> String {
        let log = fs::read(self.log_path(id)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let all: Vec<_> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }

    /// Has a member run another executable from its next start on.
    pub fn install(&self, id: MemberId, executable: &Path) -> Result<()> {
        self.config(id)?;
        let executable =
            executable.canonicalize().with_context(|| format!("could not find {executable:?}"))?;
        let link = self.member_dir(id).join(EXECUTABLE_LINK);
        let _ = std::fs::remove_file(&link);
        Ok(std::os::unix::fs::symlink(executable, link)?)
    }

    /// Returns once the process runs. A member that already runs is left alone.
    pub fn start(&self, id: MemberId) -> Result<()> {
        self.start_capped(id, None)
    }

    /// Like [`Self::start`]. No process of the member can allocate more than `bytes`, as after `ulimit -d`.
    pub fn start_capped(&self, id: MemberId, bytes: Option<u64>) -> Result<()> {
        let _lock = self.lock(id)?;
        if self.process(id).is_none() {
            let own = self.member_dir(id).join(EXECUTABLE_LINK).read_link();
            let mut command = Command::new(own.as_ref().unwrap_or(&self.site.manifest.executable));
            command.args(["run", "--config"]).arg(self.config_path(id)).current_dir("/");
            command.envs(self.preloaded(id).map(|libraries| ("LD_PRELOAD", libraries)));
            if let Some(bytes) = bytes {
                crate::processes::cap_memory(&mut command, bytes);
            }
            Process::start(&mut command, &self.log_path(id), &self.member_dir(id).join("pid"))?;
        }
        Ok(())
    }

    /// Adds a member with an empty disk to the running group, and starts it.
    pub fn add_member(&self) -> Result<MemberId> {
        self.add(admin::Client::add_member)
    }

    /// Like [`Self::add_member`], for a replica.
    pub fn add_replica(&self) -> Result<MemberId> {
        self.add(admin::Client::add_replica)
    }

    fn add(
        &self,
        admit: fn(&admin::Client, MemberId, &str) -> interlock_member::Result<()>,
    ) -> Result<MemberId> {
        // Two newcomers would draw the same id.
        let _lock = lock_dir(&self.dir)?;
        let sponsor = self.online_member(None)?;
        let id = MemberId(self.members_ever().len() as u64 + 1);
        let mut config = Config { id, data_dir: self.data_dir(id), ..self.config(sponsor)? };
        config.clients.pin_to_cores.clear();
        config.peers.blocked.clear();
        let addresses = self.members().into_iter().map(|id| Ok(self.config(id)?.peers.address()));
        config.peers.seeds = addresses.collect::<Result<_>>()?;
        let [clients, peers, http, relayed] = self.site.claim_ports()?;
        config.clients.listen.set_port(clients);
        config.peers.listen.set_port(peers);
        config.http.listen.set_port(http);
        config.peers.advertise =
            self.has_rig(Rig::Links).then(|| format!("{}:{relayed}", config.peers.listen.ip()));

        admit(&self.admin(sponsor)?, id, &config.peers.address())?;
        for other in self.members() {
            let _lock = self.lock(other)?;
            let mut other = self.config(other)?;
            other.peers.seeds.push(config.peers.address());
            self.save(&other)?;
        }
        self.enrol(&config)?;
        self.start(id).map(|()| id)
    }

    /// Removes a member from the running group, then stops it and deletes its data.
    pub fn remove_member(&self, id: MemberId) -> Result<()> {
        self.config(id)?;
        self.admin(self.online_member(Some(id))?)?.remove_member(id)?;
        self.cut_power(id)?;
        self.wipe(id)?;
        Ok(fs::remove_file(self.config_path(id))?)
    }

    /// Copies a member's database into the new directory `target`, as `interlock backup` does.
    pub fn back_up(&self, id: MemberId, target: &Path) -> Result<()> {
        setup::back_up(&self.config(id)?, target, false)?;
        Ok(())
    }

    /// Founds and starts a temporary group of one member in `dir`, on a backup of this group.
    pub fn restore(&self, backup: &Path, dir: &Path) -> Result<Self> {
        self.site.restore(backup, dir)
    }

    fn online_member(&self, except: Option<MemberId>) -> Result<MemberId> {
        let online = self.status()?.into_iter().find(|m| m.is_online() && Some(m.id) != except);
        online.map(|member| member.id).context("no other member is online to make the change")
    }

    /// Makes a member's directory, with its settings and its credential.
    pub(crate) fn enrol(&self, config: &Config) -> Result<()> {
        create_passable_dir(&self.dir)?;
        create_passable_dir(&self.member_dir(config.id))?;
        if self.site.manifest.rigs.contains(&Rig::Disks) {
            self.rig_disk(config.id)?;
        }
        if self.has_rig(Rig::Clocks) {
            self.rig_clock(config.id)?;
        }
        let token_file = self.member_dir(config.id).join("admin.token");
        secret::write(&token_file, &secret::draw())?;
        let mut config = config.clone();
        config.http.admin_token_file = Some(token_file);
        self.save(&config)
    }

    pub(crate) fn remove(&self) -> Result<()> {
        self.members_ever().into_iter().try_for_each(|id| self.family(id).kill())?;
        for config in self.members().into_iter().flat_map(|id| self.config(id)) {
            let _ = fs::remove_file(config.witness_file());
            let _ = fs::remove_file(config.high_water_file());
        }
        self.stop_relay()?;
        if self.dir.exists() {
            let removed = fs::remove_dir_all(&self.dir);
            removed.with_context(|| format!("could not remove \"{}\"", self.dir.display()))?;
        }
        Ok(())
    }

    pub fn process(&self, id: MemberId) -> Option<Process> {
        Process::recorded_in(&self.member_dir(id).join("pid"))
    }

    pub(crate) fn family(&self, id: MemberId) -> Family {
        Family { head: self.process(id), data_dir: self.data_dir(id) }
    }
}

fn lock_dir(dir: &Path) -> Result<File> {
    let locked = File::open(dir).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("could not lock \"{}\"", dir.display()))
}

fn url(config: &Config, role: &str, password: &str) -> String {
    format!("postgresql://{role}:{password}@{}/{}", config.clients.listen, config.database)
}
