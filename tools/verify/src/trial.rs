//! A run from start to audit: clients at work, and the faults that the caller puts them through.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use interlock_dev::{DevGroup, MemberId, Mode, Modes};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clients::{Client, Inquirer, Role, Stage};
use crate::connection::{Connection, Endpoint};
use crate::fault::{Fault, leader_of, members_of, replicas_of};
use crate::history::{Audit, Episode, Freshness, History, Member, Micros, Tables, Transaction};
use crate::pauses::{Spell, long_pauses};
use crate::sql;
use crate::workloads::Workload;
use crate::workloads::feed::Consumers;
use crate::workloads::restore::Backup;
use crate::workloads::schema::Migrations;

/// How long the group may take over anything before the run fails. This bounds a hang on a
/// small, busy machine; it is no measure of speed.
pub const PATIENCE: Duration = Duration::from_secs(60);
const ROAMERS_PER_MEMBER: usize = 4;
const RUSHERS_PER_MEMBER: usize = 12;
/// The least that a run must commit for each fault, and once more.
const COMMITS_PER_EPISODE_MIN: u64 = 100;
/// A member that has diverged fetches a new database, and a crashed PostgreSQL is restarted. No
/// client can tell, so only the logs show these bugs.
const ALARMS: [&str; 5] = [
    "cannot apply a certified change",
    "could not apply a commit",
    "panicked",
    "Segmentation fault",
    "Aborted",
];
/// A member that distrusts its database fetches another, which no client can tell either.
const DISTRUST: &str = "a copy that was taken without a shutdown";
const SYNCHRONIZED: &str = "-c interlock.consistency=synchronized";

pub struct Trial {
    stage: Arc<Stage>,
    clients: Vec<JoinHandle<Vec<Transaction>>>,
    inquirer: Option<JoinHandle<Inquirer>>,
    history: History,
    /// Whose logs to search for alarms.
    group: Option<DevGroup>,
    backup: Option<Backup>,
    consumers: Option<Consumers>,
    spells: Vec<Spell>,
    pause_max: Duration,
}

/// The voters come first.
pub fn endpoints(group: &DevGroup) -> Result<Vec<Endpoint>> {
    let (mut members, replicas) = (group.members(), group.replicas()?);
    members.sort_by_key(|id| replicas.contains(id));
    members.iter().map(|&id| Endpoint::new(id.0, &group.url(id)?)).collect()
}

/// Creates the workload's tables afresh, in the schema `verify`.
pub fn prepare(endpoint: &Endpoint) -> Result<()> {
    sql::create_tables(&mut Connection::open(endpoint, "", PATIENCE)?)
        .context("could not create the tables")
}

/// Whether `interlock.locking` is on for the sessions that begin now.
pub fn is_locking(endpoint: &Endpoint) -> Result<bool> {
    sql::is_locking(&mut Connection::open(endpoint, "", PATIENCE)?)
}

/// Sets `interlock.locking` for the sessions that begin afterwards.
pub fn set_locking(endpoint: &Endpoint, is_on: bool) -> Result<()> {
    let sql = interlock_dev::set_locking(is_on);
    wait(|| {
        let set = Connection::open(endpoint, "", PATIENCE).and_then(|mut it| it.query(&sql));
        set.err().map(|error| format!("could not set interlock.locking ({error:#})"))
    })
}

impl Trial {
    /// Prepares a group and sets optimistic clients to work on its cells, at about `rate` transactions a second.
    pub fn on(group: &DevGroup, seed: u64, rate: u32) -> Result<Self> {
        Self::with(&[], Modes::Only(Mode::Optimistic), group, seed, rate)
    }

    /// Like [`Self::on`], in these modes, and adds the clients of these workloads.
    pub fn with(
        workloads: &[Workload],
        modes: Modes,
        group: &DevGroup,
        seed: u64,
        rate: u32,
    ) -> Result<Self> {
        let endpoints = endpoints(group)?;
        prepare(&endpoints[0])?;
        let consumers = workloads.contains(&Workload::Feed).then(|| Consumers::start(group));
        let consumers = consumers.transpose().context("could not make a slot")?;
        let mut trial =
            Self::start_with(workloads, modes, endpoints, replicas_of(group)?, seed, rate)?;
        trial.consumers = consumers;
        trial.group = Some(group.clone());
        Ok(trial)
    }

    /// Returns once every endpoint has acknowledged a write.
    pub fn start(endpoints: Vec<Endpoint>, seed: u64, rate: u32) -> Result<Self> {
        Self::start_with(&[], Modes::Only(Mode::Optimistic), endpoints, Vec::new(), seed, rate)
    }

    fn start_with(
        workloads: &[Workload],
        modes: Modes,
        endpoints: Vec<Endpoint>,
        replicas: Vec<Member>,
        seed: u64,
        rate: u32,
    ) -> Result<Self> {
        // Clients that ask for `local` must not arrive before their tables.
        for endpoint in &endpoints {
            Connection::open(endpoint, SYNCHRONIZED, PATIENCE)?.query("TABLE verify.cells")?;
        }
        let members = endpoints.len();
        if let Modes::Only(mode) = modes {
            let is_on = is_locking(&endpoints[0])?;
            let state = if is_on { "on" } else { "off" };
            let fits = is_on == (mode == Mode::Locking);
            ensure!(fits, "cannot run in this mode while interlock.locking is {state}");
        }
        let stage = Arc::new(Stage::new(endpoints, replicas, modes));
        let mut rng = StdRng::seed_from_u64(seed);
        let think_time = Duration::from_secs((members * ROAMERS_PER_MEMBER) as u64) / rate;

        let mut cast = vec![
            (Role::Pulse, Freshness::Client),
            (Role::Sentry, Freshness::Synchronized),
            (Role::Sentry, Freshness::Connection),
        ];
        let roamers = [Freshness::Client, Freshness::Synchronized, Freshness::Connection];
        cast.extend(
            roamers.into_iter().cycle().take(ROAMERS_PER_MEMBER).map(|f| (Role::Roamer, f)),
        );
        if workloads.contains(&Workload::Crowd) {
            cast.extend([(Role::Rusher, Freshness::Synchronized); RUSHERS_PER_MEMBER]);
        }
        let seats = (0..members).flat_map(|home| cast.iter().map(move |&part| (home, part)));
        let extras = [(Role::Doubter, Freshness::Synchronized), (Role::Stamper, Freshness::Client)];
        let seats = seats.chain((0..members).flat_map(|home| extras.map(|part| (home, part))));
        let specialists = workloads.iter().filter_map(|&workload| specialist(workload));
        let seats = seats.chain(
            specialists
                .flat_map(|role| (0..members).map(move |home| (home, (role, Freshness::Client)))),
        );
        let clients = (1..).zip(seats).map(|(id, (home, (role, freshness)))| {
            let (stage, rng) = (Arc::clone(&stage), StdRng::seed_from_u64(rng.random()));
            let migrations = Migrations::default();
            let client = Client { stage, id, role, home, freshness, think_time, rng, migrations };
            thread::spawn(|| client.run())
        });
        let clients = clients.collect();
        let inquirer = Inquirer::new(Arc::clone(&stage), rng);
        let inquirer = Some(thread::spawn(|| inquirer.run()));

        let history = History {
            seed,
            commits_min: COMMITS_PER_EPISODE_MIN,
            has_one_counter: true,
            ..History::default()
        };
        let mut trial = Self {
            stage,
            clients,
            inquirer,
            history,
            group: None,
            backup: None,
            consumers: None,
            spells: Vec::new(),
            pause_max: PATIENCE,
        };
        // A failure is in the history, which says more than an error could.
        let _ = trial.await_writes(&trial.members());
        Ok(trial)
    }

    /// Fails the run if the members that a fault spares commit nothing for longer than this.
    pub fn limit_pauses(&mut self, pause_max: Duration) {
        self.pause_max = pause_max;
    }

    /// Strikes, waits until `length` has passed and all spared members have committed, lifts
    /// the fault, and waits until all members commit. A failure is also noted in the history.
    pub fn endure(&mut self, group: &DevGroup, fault: &Fault, length: Duration) -> Result<()> {
        let all = members_of(group);
        let leader = leader_of(group).map_or_else(|| "none".to_owned(), |id| id.to_string());
        let began = self.stage.now();
        // It would only lose to the migrators.
        if !matches!(fault, Fault::Migrate(_)) {
            self.stage.struck.store(began, SeqCst);
        }
        let distrusts = || {
            let in_log = |id| group.log_tail(id, usize::MAX).matches(DISTRUST).count();
            fault
                .must_keep_databases()
                .then(|| group.members().into_iter().map(in_log).sum::<usize>())
        };
        let distrusts_before = distrusts();
        let struck = fault.strike(group);
        let (in_force, until) = (self.stage.now(), Instant::now() + length);
        if let Fault::Switch(voters) = fault {
            *self.stage.replicas.lock() =
                all.iter().copied().filter(|it| !voters.contains(it)).collect();
        }
        let (voters, _) = self.voters_and_replicas();
        let endured = struck.and_then(|()| self.writes_by(&fault.spared(&voters), in_force));
        sleep(until.saturating_duration_since(Instant::now()));

        let lifted = self.stage.now();
        let recovered = fault.lift(group).and_then(|()| self.writes_by(&all, self.stage.now()));
        let recovered = recovered.and_then(|()| group.wait_online(&group.members(), PATIENCE));
        let recovered = recovered.and_then(|()| {
            ensure!(distrusts() == distrusts_before, "a member gave up a sound database");
            Ok(())
        });
        let name = format!("{fault} (leader {leader})");
        let result = (endured.with_context(|| format!("during {name}")))
            .and(recovered.with_context(|| format!("after {name}")));
        self.spells.push(Spell {
            fault: name.clone(),
            time: in_force..lifted,
            spared: fault.spared(&voters),
        });
        self.history.commits_min += COMMITS_PER_EPISODE_MIN;
        self.history.episodes.push(Episode {
            fault: name,
            began,
            in_force,
            lifted,
            recovered: self.stage.now(),
            cut_off: fault.cut_off(&voters),
        });
        let result = result.and_then(|()| self.enough_commits());
        self.note(result)
    }

    /// Waits until each of these members has acknowledged a write that began after this call.
    pub fn await_writes(&mut self, members: &[Member]) -> Result<()> {
        let result = self.writes_by(members, self.stage.now());
        self.note(result)
    }

    pub fn voters_and_replicas(&self) -> (Vec<Member>, Vec<Member>) {
        let voters = self.stage.voters().map(|it| it.member).collect();
        (voters, self.stage.replicas.lock().clone())
    }

    /// By the history's clock.
    pub fn now(&self) -> Micros {
        self.stage.now()
    }

    /// Records a fault that the caller inflicted by itself, and from which the group has just recovered.
    pub fn record_fault(&mut self, fault: &str, began: Micros) {
        let (now, fault, cut_off) = (self.now(), fault.to_owned(), Vec::new());
        let episode =
            Episode { fault, began, in_force: began, lifted: now, recovered: now, cut_off };
        self.history.episodes.push(episode);
    }

    /// Turns `interlock.locking` on for a while, so that the sessions which begin meanwhile have it.
    /// The first time, it stays on until one of them has committed.
    pub fn admit_locking(&mut self, length: Duration) -> Result<()> {
        let endpoint = self.stage.voters().next().expect("a group has voters").clone();
        let result = set_locking(&endpoint, true).and_then(|()| {
            sleep(length);
            let has_committed = || self.stage.has_locking_commit.load(SeqCst);
            wait(|| (!has_committed()).then(|| "no session with locking committed".into()))?;
            set_locking(&endpoint, false)
        });
        self.note(result)
    }

    /// Takes a backup through `member`, which [`Self::finish`] restores.
    pub fn back_up(&mut self, group: &DevGroup, member: Member) -> Result<()> {
        let backup = Backup::take(group, MemberId(member), self.stage.now());
        self.backup = Some(self.note(backup)?);
        Ok(())
    }

    /// Runs `meanwhile`, during which the members in `cut_off` must not commit.
    pub fn forbid_writes<T>(
        &mut self,
        why: &str,
        cut_off: &[Member],
        meanwhile: impl FnOnce() -> T,
    ) -> T {
        let began = self.stage.now();
        let result = meanwhile();
        let (lifted, fault, cut_off) = (self.stage.now(), why.to_owned(), cut_off.to_vec());
        let episode = Episode { fault, began, in_force: began, lifted, recovered: lifted, cut_off };
        self.history.episodes.push(episode);
        result
    }

    /// Stops the clients, asks once more for every outcome, and reads what each member holds.
    pub fn finish(mut self) -> History {
        if self.history.stalls.is_empty() {
            let result = self.enough_commits();
            let _ = self.note(result);
        }
        self.stage.stopping.store(true, SeqCst);
        for client in self.clients.drain(..) {
            self.history.transactions.extend(client.join().expect("a client panicked"));
        }
        self.history.transactions.sort_by_key(|transaction| transaction.serial);
        let pauses = long_pauses(&self.history.transactions, &self.spells, self.pause_max);
        self.history.stalls.extend(pauses);
        let inquirer = self.inquirer.take().expect("only finish takes it");
        let mut inquirer = inquirer.join().expect("the inquirer panicked");
        let names = Vec::from(self.stage.questions.lock().clone());
        let asked = inquirer.ask_the_rest().context("could not learn an outcome");
        let _ = self.note(asked);
        self.history.inquiries = inquirer.record;
        self.audit();
        if let Some(consumers) = self.consumers.take() {
            self.history.readings = self.note(consumers.finish()).unwrap_or_default();
        }
        if let (Some(backup), Some(group)) = (&self.backup, &self.group) {
            let restore = backup.restore(group, &names).context("could not restore the backup");
            self.history.restore = self.note(restore).ok();
        }
        self.history.alarms = self.group.iter().flat_map(alarms).collect();
        std::mem::take(&mut self.history)
    }

    /// A transaction whose client hung up may still commit while the members are being read. So
    /// they are read again until the first of them has not changed meanwhile.
    fn audit(&mut self) {
        const ROUNDS_MAX: usize = 3;
        let read = |endpoint: &Endpoint| -> Result<Tables> {
            let tables = Connection::open(endpoint, SYNCHRONIZED, PATIENCE)
                .and_then(|mut connection| sql::dump(&mut connection));
            tables.with_context(|| format!("could not audit member {}", endpoint.member))
        };
        let stage = Arc::clone(&self.stage);
        for _ in 0..ROUNDS_MAX {
            let mut audits: Vec<Audit> = Vec::new();
            let mut first = None;
            for endpoint in &stage.endpoints {
                let Ok(tables) = self.note(read(endpoint)) else { continue };
                first.get_or_insert(endpoint);
                match audits.iter_mut().find(|audit| audit.tables == tables) {
                    Some(audit) => audit.members.push(endpoint.member),
                    None => audits.push(Audit { members: vec![endpoint.member], tables }),
                }
            }
            let is_still = first.is_none_or(|e| read(e).is_ok_and(|now| now == audits[0].tables));
            self.history.audits = audits;
            if is_still {
                return;
            }
        }
        self.history.stalls.push("the tables went on changing after the clients stopped".into());
    }

    fn members(&self) -> Vec<Member> {
        self.stage.endpoints.iter().map(|endpoint| endpoint.member).collect()
    }

    fn writes_by(&self, members: &[Member], since: Micros) -> Result<()> {
        wait(|| {
            let writers = self.stage.writers_since(since);
            let silent: Vec<_> = members.iter().filter(|m| !writers.contains(m)).collect();
            (!silent.is_empty()).then(|| format!("members {silent:?} committed nothing"))
        })
    }

    fn enough_commits(&self) -> Result<()> {
        let needed = self.history.commits_min;
        wait(|| (self.stage.commits.load(SeqCst) < needed).then(|| "too little committed".into()))
    }

    fn note<T>(&mut self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.history.stalls.push(format!("{error:#}")))
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        self.stage.stopping.store(true, SeqCst);
    }
}

/// The client that each member gets for a workload.
fn specialist(workload: Workload) -> Option<Role> {
    match workload {
        Workload::Bookings => Some(Role::Booker),
        Workload::Locks => Some(Role::Locker),
        Workload::Schema => Some(Role::Migrator),
        Workload::Mutexes => Some(Role::Holder),
        Workload::Serializable => Some(Role::Appender),
        Workload::Cells | Workload::Restore | Workload::Feed | Workload::Crowd => None,
    }
}

fn alarms(group: &DevGroup) -> Vec<String> {
    let of_member = |id| -> Vec<String> {
        let log = group.log_tail(id, usize::MAX);
        let lines = log.lines().filter(|line| ALARMS.iter().any(|alarm| line.contains(alarm)));
        lines.map(|line| format!("member {id}: {line}")).collect()
    };
    group.members().into_iter().flat_map(of_member).collect()
}

/// Waits until there is nothing to complain of.
pub(crate) fn wait(mut complaint: impl FnMut() -> Option<String>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while let Some(complaint) = complaint() {
        if Instant::now() > deadline {
            bail!("{complaint} within {} s", PATIENCE.as_secs());
        }
        sleep(Duration::from_millis(5));
    }
    Ok(())
}
