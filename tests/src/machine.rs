//! A member set up as an operator would, with the documented commands and nothing from `dev`.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::OnceLock;

use interlock_dev::Reservation;
use interlock_member::{Config, State, admin};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::{Output, Session, eventually, executable, run, scratch, wait_until};

pub struct Machine {
    /// Private to this user, as `mktemp -d` makes it, so PostgreSQL's user cannot pass through.
    dir: TempDir,
    /// For clients, peers and HTTP.
    ports: [u16; 3],
    member: Option<Child>,
    /// Where the operator keeps the key of the group that this machine has joined.
    authority_key: OnceLock<PathBuf>,
    /// A directory of compiled locales, which come before the system's.
    pub locales: Option<PathBuf>,
    /// The major version of PostgreSQL that it prefers, if not that of the tests.
    pub postgres_major: Option<u32>,
    /// The release that is installed.
    pub executable: &'static Path,
    _reservation: Reservation,
}

impl Machine {
    pub fn bare() -> Self {
        let reservation = Reservation::find(3).expect("no free ports");
        let ports = [0, 1, 2].map(|at| reservation.first + at);
        Self {
            dir: scratch::dir_with_mode(0o700),
            ports,
            member: None,
            authority_key: OnceLock::new(),
            locales: None,
            postgres_major: None,
            executable: executable(),
            _reservation: reservation,
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Too long for the path of a socket, and awkward to quote.
    pub fn data_dir(&self) -> PathBuf {
        self.path(&format!("it's data, {}", "deep ".repeat(20)))
    }

    pub fn peer_address(&self) -> String {
        format!("127.0.0.1:{}", self.ports[1])
    }

    /// Runs `interlock` with this machine's settings.
    #[track_caller]
    pub fn interlock(&self, arguments: &[&str]) -> Output {
        run(self.command().args(arguments))
    }

    fn command(&self) -> Command {
        let mut command = Command::new(self.executable);
        command.env("INTERLOCK_CONFIG", self.path("interlock.toml")).current_dir(self.dir.path());
        command.envs(self.locales.as_ref().map(|path| ("LOCPATH", path)));
        command.envs(self.postgres_major.map(|it| ("INTERLOCK_POSTGRES_VERSION", it.to_string())));
        command
    }

    /// `interlock init` for the database `interlock`, in a group of one.
    #[track_caller]
    pub fn init(&self, arguments: &[&str]) -> Output {
        self.init_any_size(&[&["--members", "1"], arguments].concat())
    }

    /// The same for a group of the size that `arguments` give, or of the default size.
    #[track_caller]
    pub fn init_any_size(&self, arguments: &[&str]) -> Output {
        let init = ["init", "--database", "interlock", "--address", &self.peer_address()];
        self.set_up(&[&init, arguments].concat())
    }

    /// Has `sponsor` invite this machine with `interlock member ...`, and joins.
    #[track_caller]
    pub fn join(&self, sponsor: &Self, verb_and_ids: &[&str]) {
        let (file, address) = (self.path("invitation"), self.peer_address());
        let file = file.to_str().expect("a plain path");
        let key = self.authority_key.get_or_init(|| sponsor.authority_key());
        let key = key.to_str().expect("a plain path");
        let place = ["--address", &address, "--invitation", file, "--authority-key", key];
        sponsor.interlock(&[&["member"], verb_and_ids, &place].concat()).succeeds();
        self.set_up(&["join", file]).succeeds();
    }

    fn authority_key(&self) -> PathBuf {
        self.authority_key.get().cloned().unwrap_or_else(|| self.path("authority.key"))
    }

    #[track_caller]
    fn set_up(&self, arguments: &[&str]) -> Output {
        let mut command = self.command();
        command.args(arguments).arg("--data-dir").arg(self.data_dir());
        command.arg(format!("--port={}", self.ports[0]));
        let output = run(command.arg(format!("--http=127.0.0.1:{}", self.ports[2])));
        if output.code == Some(0) {
            self.edit("[machine]", "[machine]\nmemory = '512MB'\ncores = 2");
        }
        output
    }

    /// Changes the settings file as an operator's editor would.
    pub fn edit(&self, old: &str, new: &str) {
        let path = self.path("interlock.toml");
        let text = fs::read_to_string(&path).expect("no settings");
        assert!(text.contains(old), "{old} is not in the settings");
        fs::write(path, text.replacen(old, new, 1)).expect("could not write the settings");
    }

    /// Starts the member, and does not wait for it. It ends with the test's thread at the latest.
    pub fn start(&mut self) {
        let log = File::options().create(true).append(true).open(self.path("log"));
        let mut command = self.command();
        command.arg("run").stderr(log.expect("could not open the log"));
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
        self.member = Some(command.spawn().expect("could not start the member"));
    }

    /// Sends the signal to the member's own process only, and waits for its exit code.
    pub fn end(&mut self, signal: Signal) -> Option<i32> {
        let mut member = self.member.take()?;
        kill(Pid::from_raw(member.id().cast_signed()), signal).expect("it is our child");
        member.wait().expect("it is our child").code()
    }

    pub fn hang_up(&self) {
        let pid = self.member.as_ref().expect("it is not running").id();
        kill(Pid::from_raw(pid.cast_signed()), Signal::SIGHUP).expect("it is our child");
    }

    pub fn admin(&self) -> admin::Client {
        let config = Config::load(&self.path("interlock.toml")).expect("bad settings");
        admin::Client::for_member(&config).expect("no token")
    }

    #[track_caller]
    pub fn wait_for_state(&self, state: State) {
        let admin = self.admin();
        wait_until(&format!("it is {state}"), || admin.status().is_ok_and(|it| it.state == state));
    }

    pub fn url(&self, password: &str) -> String {
        format!("postgresql://app:{password}@127.0.0.1:{}/interlock", self.ports[0])
    }

    #[track_caller]
    pub fn session(&self, password: &str) -> Session {
        eventually(|| Session::connect(&self.url(password)))
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.path("log")).unwrap_or_default()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.end(Signal::SIGKILL);
        // PostgreSQL follows its member, and must not write while the directory is removed.
        let data_dir = self.data_dir();
        let _ = interlock_dev::wait_until(crate::PATIENCE, || Ok(processes_in(&data_dir) == 0));
        if std::thread::panicking() {
            eprintln!("--- the member at {}\n{}", self.peer_address(), self.log());
        }
    }
}

/// How many processes have their working directory under `dir`, as PostgreSQL's do.
pub fn processes_in(dir: &Path) -> usize {
    let processes = fs::read_dir("/proc").expect("no /proc").flatten();
    let directories = processes.filter_map(|it| fs::read_link(it.path().join("cwd")).ok());
    directories.filter(|working| working.starts_with(dir)).count()
}
