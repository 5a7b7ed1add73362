//! The clients, each a thread with one connection at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::sleep;
use std::time::{Duration, Instant};

use interlock_dev::Modes;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;

use crate::connection::{Connection, Endpoint};
use crate::history::{Freshness, Inquiry, Member, Micros, Mode, Serial, Transaction};
use crate::plan::Plan;
use crate::workloads::schema::Migrations;
use crate::workloads::{bookings, lists, locks, mutexes};
use crate::{attempt, sql};

/// The resolution with which pauses in commits are measured, on a single member.
const PULSE_PERIOD: Duration = Duration::from_millis(10);
const STAMP_PERIOD: Duration = Duration::from_millis(40);
/// A member that is this far behind the others in acknowledging writes has been left behind. It is
/// well within the time that they take to replace a leader.
const LEFT_BEHIND_MICROS: Micros = 200_000;
/// How many times longer than a roamer a migrator waits between transactions.
const MIGRATOR_SLOWNESS: u32 = 40;
/// For this long after a fault begins to strike, migrators do not wait. Changes are too rare
/// otherwise for a fault to land in the middle of one.
const STRIKE_MICROS: Micros = 100_000;
/// With locking on, this share of the connections asks for REPEATABLE READ.
const REPEATABLE_READ_SHARE: f64 = 0.25;
/// Gives the default mode too, since `interlock.optimistic` yields to a level that is named.
const NAMED_READ_COMMITTED: &str =
    r"-c interlock.optimistic=on -c default_transaction_isolation=read\ committed";
const SERIALIZABLE: &str = "-c default_transaction_isolation=serializable";
const OPTIMISTIC_SERIALIZABLE: &str =
    "-c interlock.optimistic=on -c default_transaction_isolation=serializable";
const NAMED_READ_COMMITTED_SHARE: f64 = 0.2;
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// Some clients give up on a silent member and go elsewhere; others outwait any fault.
const PATIENCES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(20)];

/// What the clients share with each other and with the driver.
pub struct Stage {
    pub endpoints: Vec<Endpoint>,
    pub modes: Modes,
    pub stopping: AtomicBool,
    /// Transaction ids whose outcome is still to be asked for.
    pub questions: Mutex<VecDeque<(Serial, String)>>,
    /// Acknowledged writes.
    pub commits: AtomicU64,
    /// Whether one of them was in [`Mode::Locking`].
    pub has_locking_commit: AtomicBool,
    /// When the newest fault began to strike.
    pub struck: AtomicU64,
    /// Their clients only read.
    pub replicas: Mutex<Vec<Member>>,
    /// For each endpoint, when its newest acknowledged write began. On a replica a fresh read counts.
    newest_writes: Vec<AtomicU64>,
    serials: AtomicU64,
    start: Instant,
}

impl Stage {
    pub fn new(endpoints: Vec<Endpoint>, replicas: Vec<Member>, modes: Modes) -> Self {
        Self {
            replicas: Mutex::new(replicas),
            newest_writes: endpoints.iter().map(|_| AtomicU64::new(0)).collect(),
            endpoints,
            modes,
            stopping: AtomicBool::new(false),
            questions: Mutex::default(),
            commits: AtomicU64::new(0),
            has_locking_commit: AtomicBool::new(false),
            struck: AtomicU64::new(0),
            serials: AtomicU64::new(1),
            start: Instant::now(),
        }
    }

    pub fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    pub fn voters(&self) -> impl Iterator<Item = &Endpoint> {
        self.endpoints.iter().filter(|it| !self.is_replica(it.member))
    }

    fn is_replica(&self, member: Member) -> bool {
        self.replicas.lock().contains(&member)
    }

    /// The members that have acknowledged a write that began after `time`.
    pub fn writers_since(&self, time: Micros) -> Vec<Member> {
        let members = self.endpoints.iter().zip(&self.newest_writes);
        members.filter(|(_, began)| began.load(SeqCst) > time).map(|(e, _)| e.member).collect()
    }

    fn is_left_behind(&self, endpoint: usize) -> bool {
        let own = self.newest_writes[endpoint].load(SeqCst);
        !self.writers_since(own + LEFT_BEHIND_MICROS).is_empty()
    }

    fn is_striking(&self) -> bool {
        self.now() < self.struck.load(SeqCst) + STRIKE_MICROS
    }

    /// For a tenth of each second, everyone wants the hot rows and nobody stops to think.
    fn is_rush(&self) -> bool {
        self.start.elapsed().subsec_millis() < 100
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Does a bit of everything, and moves between members.
    Roamer,
    /// Writes steadily to its own member, whatever happens to it.
    Pulse,
    /// Reads its own member at long intervals. So it is idle when that member is frozen or cut
    /// off, and sends its read only after the others have moved on.
    Sentry,
    /// Reads its own member as soon as the others commit without it. So its read is waiting when a
    /// leader that was replaced in its sleep wakes up.
    Doubter,
    /// Leaves stamps through its own member, so that one is under way whenever messages are lost.
    Stamper,
    /// Runs the bookings workload on its own member.
    Booker,
    /// Runs the locks workload on its own member.
    Locker,
    /// Runs the schema workload on its own member.
    Migrator,
    /// Runs the mutexes workload on its own member.
    Holder,
    /// Runs the serializable workload on its own member.
    Appender,
    /// Is one of the crowd on its own member.
    Rusher,
}

impl Role {
    fn is_specialist(self) -> bool {
        matches!(self, Self::Booker | Self::Locker | Self::Migrator | Self::Holder | Self::Appender)
    }
}

/// What holds for all transactions of one connection.
#[derive(Clone, Copy)]
struct Terms {
    mode: Mode,
    freshness: Freshness,
    /// Whether the connection has sent nothing yet.
    is_new: bool,
}

pub struct Client {
    pub stage: Arc<Stage>,
    pub id: u32,
    pub role: Role,
    /// An index into the endpoints.
    pub home: usize,
    pub freshness: Freshness,
    /// A roamer's mean wait between transactions.
    pub think_time: Duration,
    pub rng: StdRng,
    pub migrations: Migrations,
}

impl Client {
    pub fn run(mut self) -> Vec<Transaction> {
        let mut record = Vec::new();
        for number in 0.. {
            if self.stage.stopping.load(SeqCst) {
                break;
            }
            match self.connect() {
                Ok((connection, terms)) => self.converse(connection, number, terms, &mut record),
                Err(_) => sleep(RECONNECT_DELAY),
            }
            if self.role == Role::Roamer {
                self.home = self.rng.random_range(0..self.stage.endpoints.len());
            }
        }
        record
    }

    fn connect(&mut self) -> anyhow::Result<(Connection, Terms)> {
        let (mut mode, asked) = self.draw_mode();
        // An optimistic run is the customer's, whose clients always say how fresh they read.
        let may_ask_nothing = self.stage.modes != Modes::Only(Mode::Optimistic)
            && self.freshness != Freshness::Connection;
        let freshness = if may_ask_nothing && self.rng.random() {
            Freshness::ByDefault
        } else {
            self.freshness
        };
        let consistency = match freshness {
            Freshness::ByDefault => "",
            Freshness::Synchronized => "-c interlock.consistency=synchronized",
            Freshness::Client | Freshness::Opening => "-c interlock.consistency=auto",
            Freshness::Connection => "-c interlock.consistency=local",
        };
        let options = &format!("{asked} {consistency}");
        let patience = PATIENCES[usize::from(self.role != Role::Roamer || self.rng.random())];
        let mut connection = Connection::open(&self.stage.endpoints[self.home], options, patience)?;
        if self.rng.random_bool(0.7) {
            connection.name_statements();
        }
        // In a mixed run the setting comes and goes, and a session keeps what it began with.
        let is_mixed = self.stage.modes == Modes::Mixed;
        if is_mixed && sql::is_locking(&mut connection)? {
            mode = mode.with_locking();
        }
        Ok((connection, Terms { mode, freshness, is_new: !is_mixed }))
    }

    /// Returns a mode, and the options that ask for it.
    fn draw_mode(&mut self) -> (Mode, &'static str) {
        let mode = match self.stage.modes {
            Modes::Only(Mode::Locking) if self.rng.random_bool(REPEATABLE_READ_SHARE) => {
                Mode::RepeatableRead
            }
            modes => modes.draw(&mut self.rng),
        };
        if self.role == Role::Appender {
            // Either way it has one snapshot, which is all that the other checks ask.
            let options =
                if mode == Mode::Optimistic { OPTIMISTIC_SERIALIZABLE } else { SERIALIZABLE };
            return (Mode::RepeatableRead, options);
        }
        let is_named = mode.is_read_committed() && self.rng.random_bool(NAMED_READ_COMMITTED_SHARE);
        (mode, if is_named { NAMED_READ_COMMITTED } else { mode.options() })
    }

    fn converse(
        &mut self,
        mut connection: Connection,
        number: u32,
        Terms { mode, freshness, mut is_new }: Terms,
        record: &mut Vec<Transaction>,
    ) {
        let stage = Arc::clone(&self.stage);
        let member = stage.endpoints[self.home].member;
        while !stage.stopping.load(SeqCst) {
            let serial = stage.serials.fetch_add(1, SeqCst);
            let only_reads = stage.is_replica(member);
            let plan = if only_reads {
                Plan::enquiry(&mut self.rng)
            } else {
                self.plan(serial, member, mode)
            };
            let freshness = match (freshness, std::mem::take(&mut is_new)) {
                _ if plan.synchronizes => Freshness::Synchronized,
                (Freshness::Client, true) => Freshness::Opening,
                _ => freshness,
            };
            let question = |name: &str| stage.questions.lock().push_back((serial, name.to_owned()));

            let began = stage.now();
            let attempt = attempt::run(
                &mut connection,
                &plan,
                serial,
                || stage.now(),
                |name| {
                    if plan.is_questioned {
                        question(name);
                    }
                },
            );
            let transaction = Transaction {
                serial,
                client: self.id,
                connection: number,
                member,
                shape: plan.shape,
                freshness,
                mode,
                began,
                ended: stage.now(),
                steps: attempt.steps,
                ending: attempt.ending,
            };
            if transaction.is_acknowledged_write() {
                stage.newest_writes[self.home].fetch_max(began, SeqCst);
                stage.commits.fetch_add(1, SeqCst);
                stage.has_locking_commit.fetch_or(mode == Mode::Locking, SeqCst);
            } else if only_reads && transaction.is_fresh_read() {
                stage.newest_writes[self.home].fetch_max(began, SeqCst);
            } else if let Some(name) = attempt.name.filter(|_| transaction.is_in_doubt()) {
                question(&name);
            }
            let is_refused =
                transaction.error().is_some_and(|e| ["25006", "57P03"].contains(&&*e.code));
            self.migrations.learn(&transaction);
            record.push(transaction);

            let restlessness = if is_refused { 0.3 } else { 0.02 };
            // A new connection is also how the others come to try another mode, or the default freshness.
            let is_varied = stage.modes != Modes::Only(Mode::Optimistic);
            let is_restless = self.role == Role::Roamer || is_varied && self.role.is_specialist();
            if !attempt.is_idle || is_restless && self.rng.random_bool(restlessness) {
                return;
            }
            self.think();
        }
    }

    fn plan(&mut self, serial: Serial, member: Member, mode: Mode) -> Plan {
        match self.role {
            Role::Pulse => Plan::pulse(member),
            Role::Sentry | Role::Doubter => Plan::survey(),
            Role::Stamper => Plan::stamp(),
            Role::Booker => bookings::plan(&mut self.rng, serial),
            Role::Locker => locks::plan(&mut self.rng, mode),
            Role::Holder => mutexes::plan(&mut self.rng),
            Role::Appender => lists::plan(&mut self.rng, serial),
            Role::Migrator => self.migrations.plan(&mut self.rng, serial),
            Role::Rusher => Plan::rush(&mut self.rng, serial),
            Role::Roamer if self.stage.is_rush() => Plan::rush(&mut self.rng, serial),
            Role::Roamer => Plan::mixed(&mut self.rng, serial),
        }
    }

    fn think(&mut self) {
        let mut about = |mean: Duration| mean.mul_f64(self.rng.random_range(0.0..2.0));
        sleep(match self.role {
            Role::Pulse | Role::Doubter => PULSE_PERIOD,
            Role::Stamper => STAMP_PERIOD,
            Role::Sentry => Duration::from_millis(self.rng.random_range(0..1500)),
            Role::Rusher => Duration::ZERO,
            Role::Roamer if self.stage.is_rush() => Duration::ZERO,
            Role::Roamer | Role::Locker | Role::Holder => about(self.think_time),
            Role::Booker | Role::Appender => about(self.think_time / 8),
            Role::Migrator => {
                let until = Instant::now() + about(self.think_time * MIGRATOR_SLOWNESS);
                while Instant::now() < until && !self.stage.is_striking() {
                    sleep(PULSE_PERIOD);
                }
                about(PULSE_PERIOD)
            }
        });
        while self.role == Role::Doubter
            && !self.stage.is_left_behind(self.home)
            && !self.stage.stopping.load(SeqCst)
        {
            sleep(PULSE_PERIOD);
        }
    }
}

/// Asks random members what became of transactions: those in doubt, and some still committing.
pub struct Inquirer {
    stage: Arc<Stage>,
    rng: StdRng,
    connections: Vec<Option<Connection>>,
    pub record: Vec<Inquiry>,
}

impl Inquirer {
    pub fn new(stage: Arc<Stage>, rng: StdRng) -> Self {
        let connections = stage.endpoints.iter().map(|_| None).collect();
        Self { stage, rng, connections, record: Vec::new() }
    }

    /// Asks until the run stops. Then it leaves every question in the queue, to be asked again.
    pub fn run(mut self) -> Self {
        let mut answered = Vec::new();
        while !self.stage.stopping.load(SeqCst) {
            let question = self.stage.questions.lock().pop_front();
            match question {
                None => sleep(Duration::from_millis(1)),
                Some(question) if self.ask(&question, PATIENCES[0]).is_ok() => {
                    answered.push(question);
                }
                Some(question) => {
                    self.stage.questions.lock().push_back(question);
                    sleep(RECONNECT_DELAY);
                }
            }
        }
        self.stage.questions.lock().extend(answered);
        self
    }

    /// Empties the queue. The group is whole by now, so each question must be answered.
    pub fn ask_the_rest(&mut self) -> anyhow::Result<()> {
        // These may have died with a member, unnoticed.
        self.connections.fill_with(|| None);
        let questions = std::mem::take(&mut *self.stage.questions.lock());
        questions.iter().try_for_each(|question| self.ask(question, PATIENCES[1]))
    }

    fn ask(&mut self, (about, name): &(Serial, String), patience: Duration) -> anyhow::Result<()> {
        let at = self.rng.random_range(0..self.connections.len());
        let endpoint = &self.stage.endpoints[at];
        let mut connection = match self.connections[at].take() {
            Some(connection) => connection,
            None => Connection::open(endpoint, "", patience)?,
        };
        let answer = sql::outcome(&mut connection, name)?;
        self.connections[at] = Some(connection);
        self.record.push(Inquiry {
            about: *about,
            member: endpoint.member,
            answered: self.stage.now(),
            answer,
        });
        Ok(())
    }
}
