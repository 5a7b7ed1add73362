//! A directory of groups: founding them, finding them again, and removing them.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use interlock_member::setup::{Founding, Login, found, found_disposable, found_on};
use interlock_member::{Config, secret};
use serde::{Deserialize, Serialize};

use crate::group::{DATABASE, DevGroup, OWNER, SUPERUSER};
use crate::ports::{Reservation, check_free, release_claims_of};
use crate::processes::spawn_detached;
use crate::share::{Machine, Share};
use crate::wait::map_in_parallel;
use crate::{MemberId, Plan, Rig};

const MANIFEST: &str = "interlock-dev.json";

const MEMBERS_MAX: u64 = 9;

/// Generous, because a hundred members may be starting on two cores.
const START_TIME_MAX: Duration = Duration::from_secs(300);

/// The groups under one directory.
#[derive(Clone)]
pub struct Site {
    pub(crate) dir: PathBuf,
    pub(crate) manifest: Arc<Manifest>,
    /// A temporary site stays up while any clone lives.
    _janitor: Arc<Option<ChildStdin>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub executable: PathBuf,
    pub owner_password: String,
    pub superuser_password: String,
    pub rigs: Vec<Rig>,
    groups: u64,
}

impl Site {
    /// Founds and starts the groups, and returns once every member accepts writes. If it fails,
    /// it leaves nothing behind.
    pub fn up(plan: &Plan) -> Result<Self> {
        ensure!(
            (1..=MEMBERS_MAX).contains(&plan.members),
            "a group has 1 to {MEMBERS_MAX} members"
        );
        ensure!(plan.groups >= 1, "there must be at least one group");
        let ports_each = 3 + u64::from(plan.rigs.contains(&Rig::Links));
        let count = plan.members.saturating_mul(plan.groups).saturating_mul(ports_each);
        let (first_port, reservation) = choose_ports(plan.port, count)?;
        let site = Self::create(plan, reservation, None)?;
        let started = site.found_and_start(plan, first_port);
        if started.is_err() {
            site.down()?;
        }
        started.map(|()| site)
    }

    /// Founds and starts a temporary group of one member in `dir`, on a backup of one of this
    /// site's groups.
    pub(crate) fn restore(&self, backup: &Path, dir: &Path) -> Result<DevGroup> {
        let executable = Some(self.manifest.executable.clone());
        let plan = Plan { executable, ..Plan::small(dir, 1) };
        let (first_port, reservation) = choose_ports(None, 3)?;
        let group = Self::create(&plan, reservation, Some(&self.manifest))?.group(1)?;
        let config = &configure(&group, &plan, &Machine::observe(dir)?, first_port)?[0];
        group.enrol(config)?;
        found_on(config, 1, backup, None)?;
        group.start(config.id)?;
        group.wait_online(&[config.id], START_TIME_MAX).map(|()| group)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let text = match fs::read_to_string(dir.join(MANIFEST)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!(
                    "there is no group in \"{}\"; start one with \"interlock dev up\"",
                    dir.display()
                )
            }
            other => other.with_context(|| format!("could not read \"{}\"", dir.display()))?,
        };
        let manifest = Arc::new(serde_json::from_str(&text)?);
        Ok(Self { dir: dir.canonicalize()?, manifest, _janitor: Arc::default() })
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(MANIFEST).exists()
    }

    pub fn groups(&self) -> Vec<DevGroup> {
        (1..=self.manifest.groups).map(|number| DevGroup::new(self.clone(), number)).collect()
    }

    pub fn group(&self, number: u64) -> Result<DevGroup> {
        let count = self.manifest.groups;
        ensure!((1..=count).contains(&number), "there is no group {number}, only 1 to {count}");
        Ok(DevGroup::new(self.clone(), number))
    }

    /// Stops everything and deletes the data. Files that are not ours stay.
    pub fn down(&self) -> Result<()> {
        let removed = map_in_parallel(&self.groups(), cores(), DevGroup::remove);
        removed.into_iter().collect::<Result<()>>()?;
        if Self::exists(&self.dir) {
            release_claims_of(&self.dir.join(MANIFEST));
            fs::remove_file(self.dir.join(MANIFEST))?;
        }
        let _ = fs::remove_dir(&self.dir);
        Ok(())
    }

    /// A site whose database comes from `ancestor` keeps that one's passwords.
    fn create(
        plan: &Plan,
        reservation: Option<Reservation>,
        ancestor: Option<&Manifest>,
    ) -> Result<Self> {
        let shown = plan.dir.display();
        ensure!(
            !Self::exists(&plan.dir),
            "\"{shown}\" already holds a group; remove it with \"interlock dev down --dir {shown}\""
        );
        // Whatever has a group's name is deleted by `down`, so it must not be somebody else's.
        let mut group_dirs = (1..=plan.groups).map(|number| plan.dir.join(format!("g{number}")));
        if let Some(taken) = group_dirs.find(|dir| dir.exists()) {
            bail!("cannot start a group, because \"{}\" is in the way", taken.display());
        }
        create_passable_dir(&plan.dir)?;
        let dir = plan.dir.canonicalize()?;
        let manifest = Manifest {
            executable: plan.executable.clone().map_or_else(std::env::current_exe, Ok)?,
            owner_password: ancestor.map_or_else(secret::draw, |it| it.owner_password.clone()),
            superuser_password: ancestor
                .map_or_else(secret::draw, |it| it.superuser_password.clone()),
            rigs: plan.rigs.clone(),
            groups: plan.groups,
        };
        secret::write(&dir.join(MANIFEST), &serde_json::to_string_pretty(&manifest)?)?;
        reservation.map(|it| it.claim_for(&dir.join(MANIFEST))).transpose()?;
        let janitor = plan.is_temporary.then(|| hire_janitor(&manifest.executable, &dir));
        Ok(Self { dir, manifest: Arc::new(manifest), _janitor: Arc::new(janitor.transpose()?) })
    }

    /// Four more ports, which are this site's until it is taken down.
    pub(crate) fn claim_ports(&self) -> Result<[u16; 4]> {
        let reservation = Reservation::find(4)?;
        let ports = [0, 1, 2, 3].map(|offset| reservation.first + offset);
        reservation.claim_for(&self.dir.join(MANIFEST)).map(|()| ports)
    }

    fn found_and_start(&self, plan: &Plan, first_port: u16) -> Result<()> {
        let machine = Machine::observe(&self.dir)?;
        let groups = self.groups();
        let login =
            |role: &str, password: &str| Login { role: role.into(), password: password.into() };
        let founding = Founding {
            owner: login(OWNER, &self.manifest.owner_password),
            superuser: Some(login(SUPERUSER, &self.manifest.superuser_password)),
            locale: None,
            is_locking: false,
        };
        let started = map_in_parallel(&groups, cores(), |group| {
            let configs = configure(group, plan, &machine, first_port)?;
            configs.iter().try_for_each(|config| group.enrol(config))?;
            if plan.rigs.contains(&Rig::Links) {
                group.start_relay()?;
            }
            match plan.is_small && plan.is_temporary {
                true => found_disposable(&configs, &founding, plan.template.as_deref())?,
                false => found(&configs, configs.len(), &founding)?,
            }
            group.members().into_iter().try_for_each(|id| group.start(id))
        });
        started.into_iter().collect::<Result<()>>()?;
        for group in &groups {
            group.wait_online(&group.members(), START_TIME_MAX)?;
            (0..plan.replicas).try_for_each(|_| group.add_replica().map(drop))?;
        }
        groups.iter().try_for_each(|group| group.wait_online(&group.members(), START_TIME_MAX))
    }
}

/// The settings of a new group. Client ports come first, so that they are easy to remember.
fn configure(
    group: &DevGroup,
    plan: &Plan,
    machine: &Machine,
    first_port: u16,
) -> Result<Vec<Config>> {
    let total = (plan.members * plan.groups) as usize;
    let sharers = total + (plan.replicas * plan.groups) as usize;
    let identity = Config::draw_group();
    let mut configs = Vec::new();
    for id in (1..=plan.members).map(MemberId) {
        let index = ((group.number() - 1) * plan.members + id.0 - 1) as usize;
        let mut config = Config::new(id, &identity, DATABASE, group.data_dir(id));
        config.runtime_dir = "/dev/shm".into();
        let port = |kind: usize| first_port + (kind * total + index) as u16;
        let listeners =
            [&mut config.clients.listen, &mut config.peers.listen, &mut config.http.listen];
        for (kind, address) in listeners.into_iter().enumerate() {
            address.set_port(port(kind));
        }
        if plan.rigs.contains(&Rig::Links) {
            config.peers.advertise = Some(format!("{}:{}", config.peers.listen.ip(), port(3)));
        }
        let share = if plan.is_small { Share::small() } else { Share::of(machine, index, sharers) };
        share.apply_to(&mut config);
        plan.settings.iter().try_for_each(|setting| setting.apply_to(&mut config))?;
        configs.push(config);
    }
    let addresses: Vec<_> = configs.iter().map(|config| config.peers.address()).collect();
    for config in &mut configs {
        let own = config.peers.address();
        config.peers.seeds = addresses.iter().filter(|&other| *other != own).cloned().collect();
    }
    Ok(configs)
}

fn choose_ports(first: Option<u16>, count: u64) -> Result<(u16, Option<Reservation>)> {
    let count =
        u16::try_from(count).ok().context("there are not enough ports for so many members")?;
    let Some(first) = first else {
        let reservation = Reservation::find(usize::from(count))?;
        return Ok((reservation.first, Some(reservation)));
    };
    let last = first.checked_add(count - 1);
    let last = last.with_context(|| format!("there are not {count} ports from {first} up"))?;
    let free = (first..=last).try_for_each(check_free);
    free.with_context(|| format!("the members need ports {first} to {last}; try another --port"))?;
    Ok((first, None))
}

/// Makes a directory that PostgreSQL's user can pass through, whatever the umask.
pub(crate) fn create_passable_dir(dir: &Path) -> Result<()> {
    let create = || {
        fs::create_dir_all(dir)?;
        match fs::metadata(dir)?.permissions().mode() {
            mode if mode & 0o011 == 0o011 => Ok(()),
            mode => fs::set_permissions(dir, Permissions::from_mode(mode | 0o011)),
        }
    };
    create().with_context(|| format!("could not create directory \"{}\"", dir.display()))
}

/// Starts a process that takes the site down once the returned pipe closes, which it does even if
/// this process is killed.
fn hire_janitor(executable: &Path, dir: &Path) -> Result<ChildStdin> {
    // The manifest's checksum tells this site from a later one in the same directory.
    let script = r#"ours=$(cksum <"$2"); cat; [ "$ours" = "$(cksum <"$2")" ] && exec "$0" dev down --dir "$1""#;
    let mut command = Command::new("sh");
    command.args(["-c", script]).args([executable, dir, &dir.join(MANIFEST)]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut janitor = spawn_detached(&mut command)?;
    let pipe = janitor.stdin.take().expect("it was asked for");
    thread::spawn(move || janitor.wait());
    Ok(pipe)
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}
