//! A small group that belongs to one test. Members are named by plain numbers, from 1.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;

use interlock_dev::{DevGroup, MemberId, Plan, Rig};
use interlock_member::{State, Status, admin};
use interlock_replicator::Standing;
use tempfile::TempDir;

use crate::scratch;
use crate::{PATIENCE, Session, SqlError, eventually, executable, scratch_dir, wait_until};

/// Enough of each member's log to see what led to a failure.
const LOG_LINES_SHOWN: usize = 40;

pub struct Group {
    dev: DevGroup,
    dir: TempDir,
}

/// How a group's transactions run, unless they say otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// With no setting at all: READ COMMITTED, row locks, and the first writer wins.
    Default,
    /// With `interlock.optimistic`, and `interlock.consistency = auto`: writers do not wait for
    /// one another, and a reader does not wait for its member to catch up.
    Optimistic,
    /// With `interlock.locking`.
    Locking,
}

thread_local! {
    /// The mode of this test's groups, unless they name one.
    static UNNAMED_MODE: Cell<Mode> = const { Cell::new(Mode::Default) };
    static IS_UNTIMED: Cell<bool> = const { Cell::new(false) };
    static HAS_CHECKED_LOGINS: Cell<bool> = const { Cell::new(false) };
}

/// Has the groups that this test starts make no checkpoint by the clock for five minutes. It is for
/// a test that stages its damage between checkpoints of its own, which another would mend or reveal.
pub fn untimed_checkpoints() {
    IS_UNTIMED.set(true);
}

/// Has this test's groups refuse the logins that they cannot check, as a group does by default.
pub fn checked_logins() {
    HAS_CHECKED_LOGINS.set(true);
}

/// Has the groups that this test starts run in [`Mode::Optimistic`]. It is for a test whose set-up
/// needs one snapshot, or writers that do not wait.
pub fn optimistic_groups() {
    UNNAMED_MODE.set(Mode::Optimistic);
}

/// How a member dies: by [`Group::kill`] or by [`Group::cut_power`].
pub type Death = fn(&Group, u64);

/// Makes two tests of a function that takes a [`Death`]. After a reboot a member comes back as a
/// suspect. Without one, its witness tells whether its disk is current.
#[macro_export]
macro_rules! with_and_without_a_reboot {
    ($story:ident) => {
        mod $story {
            #[test]
            fn with_a_reboot() {
                super::$story($crate::Group::cut_power);
            }

            #[test]
            fn without_a_reboot() {
                super::$story($crate::Group::kill);
            }
        }
    };
}

/// Defines methods that do to one member what [`DevGroup`]'s of the same name does.
macro_rules! faults {
    ($($name:ident),*) => {$(
        #[doc = concat!("See [`DevGroup::", stringify!($name), "`].")]
        #[track_caller]
        pub fn $name(&self, id: u64) {
            self.dev.$name(MemberId(id)).expect(stringify!($name));
        }
    )*};
}

impl Group {
    #[track_caller]
    pub fn start(members: u64) -> Self {
        Self::start_with(members, &[])
    }

    #[track_caller]
    pub fn in_mode(mode: Mode, members: u64) -> Self {
        Self::found_in(mode, members, &[], &[])
    }

    /// With settings as for `dev up --set`, such as `replication.log_retention=1MB`.
    #[track_caller]
    pub fn start_with(members: u64, settings: &[&str]) -> Self {
        Self::found(members, settings, &[])
    }

    /// As with `dev up --rig`.
    #[track_caller]
    pub fn start_rigged(members: u64, rigs: &[Rig]) -> Self {
        Self::found(members, &[], rigs)
    }

    /// With both settings and rigs.
    #[track_caller]
    pub fn found(members: u64, settings: &[&str], rigs: &[Rig]) -> Self {
        Self::found_in(UNNAMED_MODE.get(), members, settings, rigs)
    }

    #[track_caller]
    pub fn found_in(mode: Mode, members: u64, settings: &[&str], rigs: &[Rig]) -> Self {
        let (executable, dir) = (executable().to_owned(), scratch_dir());
        // Tests stop appliers to order events, however long that takes. An older build lacks this.
        let is_this_build = std::env::var_os("INTERLOCK_EXECUTABLE").is_none();
        let patient = is_this_build.then_some(&"replication.hang_max_ms=3600000");
        // A change of leader skips values of sequences, so no story leaves that to the machine's load.
        let keeps_leader = is_this_build && scratch::is_plain_story();
        let patient = patient
            .into_iter()
            .chain(keeps_leader.then_some(&"replication.keeps_slow_leader=true"));
        // Tests look into members that are cut off or stuck.
        let is_unchecked = is_this_build && !HAS_CHECKED_LOGINS.get();
        let patient = patient.chain(is_unchecked.then_some(&"clients.unchecked_logins=true"));
        let optimistic = [
            "postgres.settings.interlock.optimistic=on",
            "postgres.settings.interlock.consistency=auto",
        ];
        let optimistic = optimistic.iter().filter(|_| mode == Mode::Optimistic);
        let untimed = IS_UNTIMED.get().then_some("postgres.settings.checkpoint_timeout=5min");
        let for_all = std::env::var("INTERLOCK_SET").unwrap_or_default();
        let for_all: Vec<_> = for_all.split_whitespace().collect();
        let settings =
            untimed.iter().chain(patient).chain(optimistic).chain(&for_all).chain(settings);
        let plan = Plan {
            executable: Some(executable),
            is_temporary: !is_kept_on_failure(),
            settings: settings.map(|text| text.parse().expect("a bad setting")).collect(),
            rigs: rigs.to_vec(),
            template: scratch::template(),
            ..Plan::small(dir.path(), members)
        };
        let dev = DevGroup::up(&plan).unwrap_or_else(|error| panic!("{error:#}"));
        let group = Self { dev, dir };
        group.wait_until_acquainted();
        if mode == Mode::Locking {
            group.run("ALTER DATABASE interlock SET interlock.locking = on");
        }
        group
    }

    /// Waits until each member has heard that all others are online, and so waits for their votes.
    #[track_caller]
    pub fn wait_until_acquainted(&self) {
        let members = self.members();
        wait_until("the members know one another to be online", || {
            members.iter().all(|&id| {
                let others = self.status(id).replication.map(|it| it.others).unwrap_or_default();
                others.iter().filter(|it| it.standing == Standing::Online).count() + 1
                    >= members.len()
            })
        });
    }

    /// Adds a replica, and waits until it is online.
    #[track_caller]
    pub fn add_replica(&self) -> u64 {
        let id = self.dev().add_replica().unwrap().0;
        self.wait_online(&[id]);
        id
    }

    /// For all that has no shorter form here.
    pub fn dev(&self) -> &DevGroup {
        &self.dev
    }

    /// The `--dir` of this group. A test may keep files of its own there.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn members(&self) -> Vec<u64> {
        self.dev.members().into_iter().map(|id| id.0).collect()
    }

    /// All members but these.
    pub fn others(&self, except: &[u64]) -> Vec<u64> {
        self.members().into_iter().filter(|id| !except.contains(id)).collect()
    }

    pub fn url(&self, id: u64) -> String {
        self.dev.url(MemberId(id)).expect("no such member")
    }

    pub fn url_as(&self, id: u64, role: &str, password: &str) -> String {
        format!("postgresql://{role}:{password}@{}", self.url(id).split_once('@').unwrap().1)
    }

    pub fn superuser_url(&self, id: u64) -> String {
        self.dev.superuser_url(MemberId(id)).expect("no such member")
    }

    /// A superuser's URL that lists every member.
    pub fn superuser_url_of_all(&self) -> String {
        let address = |id| self.url(id).split(['@', '/']).nth(3).unwrap().to_owned();
        let all: Vec<_> = self.members().into_iter().map(address).collect();
        self.superuser_url(1).replace(&address(1), &all.join(","))
    }

    pub fn data_dir(&self, id: u64) -> PathBuf {
        self.dev.data_dir(MemberId(id))
    }

    pub fn log(&self, id: u64) -> String {
        self.dev.log_tail(MemberId(id), usize::MAX)
    }

    pub fn admin(&self, id: u64) -> admin::Client {
        self.dev.admin(MemberId(id)).expect("no such member")
    }

    /// A connection as the owner of the database. Waits until the member accepts it.
    #[track_caller]
    pub fn session(&self, id: u64) -> Session {
        eventually(|| self.try_session(id))
    }

    #[track_caller]
    pub fn try_session(&self, id: u64) -> Result<Session, SqlError> {
        Session::connect(&self.url(id))
    }

    /// A connection on which every transaction sees all commits acknowledged before it.
    #[track_caller]
    pub fn synchronized(&self, id: u64) -> Session {
        eventually(|| Session::connect(&with_consistency(&self.url(id), "synchronized")))
    }

    /// A synchronized connection whose transactions have one snapshot, and take locks.
    #[track_caller]
    pub fn repeatable_read(&self, id: u64) -> Session {
        let session = self.synchronized(id);
        session.run("SET default_transaction_isolation = 'repeatable read'");
        session
    }

    /// A synchronized connection whose transactions have one snapshot, and whose writes take no locks.
    #[track_caller]
    pub fn optimistic(&self, id: u64) -> Session {
        let session = self.synchronized(id);
        session.run("SET interlock.optimistic = on");
        session
    }

    /// A connection that may read from a member that is behind or cut off.
    #[track_caller]
    pub fn local(&self, id: u64) -> Session {
        eventually(|| Session::connect(&with_consistency(&self.url(id), "local")))
    }

    #[track_caller]
    pub fn superuser(&self, id: u64) -> Session {
        eventually(|| Session::connect(&self.superuser_url(id)))
    }

    /// A connection that changes one member's database behind the group's back.
    #[track_caller]
    pub fn backdoor(&self, id: u64) -> Session {
        let (socket, port) = (self.data_dir(id).join("run"), self.operator(id).value("SHOW port"));
        let login = "user=interlock_system dbname=interlock options='-c interlock.applier=on'";
        let url = format!("host={} port={port} {login}", socket.display());
        let session = Session::connect(&url).expect("the private socket takes the member's role");
        session.run("SET search_path = public");
        session
    }

    /// A superuser's connection that may read from a member that is behind or cut off.
    #[track_caller]
    pub fn operator(&self, id: u64) -> Session {
        eventually(|| Session::connect(&with_consistency(&self.superuser_url(id), "local")))
    }

    /// Runs `sql` on a new connection to the first member that is online. Sessions opened
    /// afterwards see its effect, because their first transaction is synchronized.
    #[track_caller]
    pub fn run(&self, sql: &str) -> Vec<String> {
        self.session(self.first_online()).run(sql)
    }

    /// From now on, new sessions neither hold up a table lock of the group nor wait for one, as if that had
    /// been lost. Only their claims protect them, and a job's trial waits for their locks.
    #[track_caller]
    pub fn lose_table_locks(&self) {
        self.allow_lost_table_locks();
        self.run("ALTER DATABASE interlock SET interlock.rehearse_lost_table_locks = on");
    }

    /// Lets every session set `interlock.rehearse_lost_table_locks`.
    #[track_caller]
    pub fn allow_lost_table_locks(&self) {
        let grant = "GRANT SET ON PARAMETER interlock.rehearse_lost_table_locks TO PUBLIC";
        self.superuser(self.first_online()).run(grant);
        // A session that is already open may not wait for its member to catch up.
        for id in self.members().into_iter().filter(|&id| self.state(id) == Some(State::Online)) {
            self.synchronized(id).run("SELECT FROM pg_parameter_acl");
        }
    }

    #[track_caller]
    fn first_online(&self) -> u64 {
        let is_online = |id: &u64| self.state(*id) == Some(State::Online);
        eventually(|| self.members().into_iter().find(is_online).ok_or("none is online"))
    }

    faults!(kill, cut_power, kill_postgres, stop, pause, resume, wipe);

    /// Starts a member that was killed, stopped or wiped, and does not wait for it.
    #[track_caller]
    pub fn restart(&self, id: u64) {
        self.dev.start(MemberId(id)).expect("start");
    }

    #[track_caller]
    pub fn slow(&self, id: u64, apply_rate: u64) {
        self.dev.slow(MemberId(id), apply_rate).expect("slow");
    }

    #[track_caller]
    pub fn partition(&self, side: &[u64]) {
        self.dev.partition(&member_ids(side)).expect("partition");
    }

    /// Runs `act` while a member is cut off, so that it has no vote on what `act` commits.
    #[track_caller]
    pub fn behind_the_back_of(&self, id: u64, act: impl FnOnce()) {
        self.partition(&[id]);
        self.wait_for_state(id, State::Minority);
        act();
        self.heal();
        self.wait_online(&[id]);
    }

    #[track_caller]
    pub fn heal(&self) {
        self.dev.heal().expect("heal");
    }

    /// Waits for the member to answer.
    #[track_caller]
    pub fn status(&self, id: u64) -> Status {
        eventually(|| self.admin(id).status())
    }

    /// None if the member does not answer.
    pub fn state(&self, id: u64) -> Option<State> {
        Some(self.dev.status_of(MemberId(id)).ok()?.answer?.state)
    }

    /// Waits until there is one.
    #[track_caller]
    pub fn leader(&self) -> u64 {
        eventually(|| self.dev.leader().expect("status").ok_or("there is no leader")).0
    }

    #[track_caller]
    pub fn follower(&self) -> u64 {
        self.others(&[self.leader()])[0]
    }

    #[track_caller]
    pub fn wait_for_state(&self, id: u64, state: State) {
        wait_until(&format!("member {id} is {state}"), || self.state(id) == Some(state));
    }

    #[track_caller]
    pub fn wait_online(&self, members: &[u64]) {
        if let Err(error) = self.dev.wait_online(&member_ids(members), PATIENCE) {
            panic!("{error:#}");
        }
    }

    /// Waits for all members to be online, and asserts that they hold the same schema and rows.
    /// Nothing may be writing.
    #[track_caller]
    pub fn assert_identical(&self) {
        self.assert_identical_on(&self.members());
    }

    #[track_caller]
    pub fn assert_identical_on(&self, members: &[u64]) {
        self.wait_online(members);
        // A member that has diverged heals itself from another, which would hide the bug.
        for &id in members {
            let log = self.log(id);
            let signs = ["cannot apply a certified change", "follow the log: after position"];
            let misfit = log.lines().find(|line| signs.iter().any(|sign| line.contains(sign)));
            assert_eq!(misfit, None, "member {id} had diverged");
        }
        let first = self.contents(members[0]);
        for &id in &members[1..] {
            let other = self.contents(id);
            let only = |a: &[String], b: &[String]| -> Vec<String> {
                a.iter().filter(|line| !b.contains(line)).cloned().collect()
            };
            let (here, there) = (only(&first, &other), only(&other, &first));
            assert!(
                first == other,
                "member {} has {here:#?}\nmember {id} has {there:#?}",
                members[0]
            );
        }
    }

    /// Members finish a non-unique `CREATE INDEX CONCURRENTLY` after it has returned.
    #[track_caller]
    pub fn wait_for_indexes(&self) {
        let invalid = "SELECT FROM pg_index WHERE NOT indisvalid";
        for session in self.members().into_iter().map(|id| self.synchronized(id)) {
            wait_until("every index is built", || session.run(invalid).is_empty());
        }
    }

    /// A line for each object that a user made, and one for the rows of each table.
    #[track_caller]
    fn contents(&self, id: u64) -> Vec<String> {
        let url = with_consistency(&self.superuser_url(id), "synchronized");
        // A member that has just come back may be online only for a moment.
        eventually(|| -> Result<_, SqlError> {
            let session = Session::connect(&url)?;
            let mut lines = session.try_run(include_str!("objects.sql"))?;
            for table in session.try_run(TABLES)? {
                let digest = "count(*), sum(hashtextextended(ROW(t.*)::text, 0))";
                let rows = session.try_run(&format!("SELECT {digest} FROM ONLY {table} t"))?;
                lines.push(format!("rows of {table}: {}", rows.concat()));
            }
            Ok(lines)
        })
    }
}

const TABLES: &str = "
    SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'm') AND relispopulated
        AND nspname !~ '^(pg_|information_schema$|interlock$)' ORDER BY 1";

impl Group {
    /// Adds a line to `tally`: how many statements the running members' lanes have answered, and for which test.
    fn tally_lane_statements(&self, tally: &Path) -> io::Result<()> {
        let answers = self.dev.status().unwrap_or_default().into_iter().filter_map(|it| it.answer);
        let count: u64 = answers.map(|it| it.gateway.lane_statements).sum();
        let line = format!("{count} {}\n", thread::current().name().unwrap_or_default());
        File::options().create(true).append(true).open(tally)?.write_all(line.as_bytes())
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(tally) = std::env::var_os("INTERLOCK_LANE_TALLY") {
            let tallied = self.tally_lane_statements(tally.as_ref());
            assert!(tallied.is_ok() || thread::panicking(), "{tallied:?}");
        }
        if thread::panicking() {
            for member in self.dev.status().unwrap_or_default() {
                let reason = member.answer.and_then(|status| status.reason).unwrap_or_default();
                eprintln!("--- member {} is {} {reason}", member.id, member.state);
                eprintln!("{}", self.dev.log_tail(member.id, LOG_LINES_SHOWN));
            }
            if is_kept_on_failure() {
                self.dir.disable_cleanup(true);
                return eprintln!("kept until: interlock dev down --dir {}", self.dir().display());
            }
        }
        let removed = self.dev.down();
        assert!(removed.is_ok() || thread::panicking(), "{removed:?}");
    }
}

fn is_kept_on_failure() -> bool {
    std::env::var_os("INTERLOCK_KEEP").is_some()
}

fn with_consistency(url: &str, consistency: &str) -> String {
    format!("{url}?options=-c%20interlock.consistency%3D{consistency}")
}

fn member_ids(numbers: &[u64]) -> Vec<MemberId> {
    numbers.iter().copied().map(MemberId).collect()
}
