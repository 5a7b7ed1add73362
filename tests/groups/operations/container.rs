//! The entry script of the container image in `deploy/`, run as plain processes.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use interlock_dev::Reservation;
use interlock_tests::{
    PATIENCE, Session, eventually, executable, processes_in, scratch_dir, wait_until,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const MEMBERS: u16 = 3;
const ENTRY_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../deploy/container/entrypoint");

/// The members' processes. Each has three ports: for clients, for peers and for HTTP.
struct Containers<'a> {
    dir: &'a Path,
    first_port: u16,
    running: Vec<Child>,
}

impl Containers<'_> {
    fn port(&self, id: u16, kind: u16) -> u16 {
        self.first_port + 3 * (id - 1) + kind
    }

    fn log(&self, id: u16) -> String {
        fs::read_to_string(self.dir.join(format!("{id}.log"))).unwrap_or_default()
    }

    /// Starts member 1 last, since Compose promises no order.
    fn start(&mut self) {
        let members = (1..=MEMBERS).map(|id| format!("127.0.0.1:{}", self.port(id, 1)));
        let members = members.collect::<Vec<_>>().join(" ");
        let programs = executable().parent().unwrap().display();
        for id in (1..=MEMBERS).rev() {
            let log = self.dir.join(format!("{id}.log"));
            let log = File::options().create(true).append(true).open(log).unwrap();
            let mut command = Command::new(ENTRY_SCRIPT);
            command.env("PATH", format!("{programs}:/usr/bin:/bin"));
            command.env("MEMBER_ID", id.to_string()).env("MEMBERS", &members);
            command.env("INTERLOCK_CONFIG", self.dir.join(format!("{id}/settings/interlock.toml")));
            command.env("DATA_DIR", self.dir.join(format!("{id}/data")));
            command.env("INVITATIONS", self.dir.join("invitations"));
            command.env("CLIENT_PORT", self.port(id, 0).to_string());
            command.env("HTTP", format!("127.0.0.1:{}", self.port(id, 2)));
            command.env("MEMORY", "512MB").env("CORES", "2");
            command.stdout(log.try_clone().unwrap()).stderr(log);
            // SAFETY: the closure makes one system call.
            unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
            self.running.push(command.spawn().unwrap());
        }
    }

    fn session(&self, id: u16, password: &str) -> Session {
        let url = format!("postgresql://app:{password}@127.0.0.1:{}", self.port(id, 0));
        eventually(|| Session::connect(&format!("{url}/app")))
    }

    /// Sends all the signal, and returns whether each exited with success.
    fn end(&mut self, signal: Signal) -> Vec<bool> {
        for child in &self.running {
            kill(Pid::from_raw(child.id().cast_signed()), signal).unwrap();
        }
        self.running.drain(..).map(|mut child| child.wait().unwrap().success()).collect()
    }
}

impl Drop for Containers<'_> {
    fn drop(&mut self) {
        self.end(Signal::SIGKILL);
        // PostgreSQL follows its member, and must not write while the directory is removed.
        let _ = interlock_dev::wait_until(PATIENCE, || Ok(processes_in(self.dir) == 0));
        if std::thread::panicking() {
            (1..=MEMBERS).for_each(|id| eprintln!("--- member {id}\n{}", self.log(id)));
        }
    }
}

#[test]
fn the_entry_script_forms_a_group_once_and_then_restarts_it() {
    let (dir, ports) = (scratch_dir(), Reservation::find((3 * MEMBERS).into()).unwrap());
    let invitations = dir.path().join("invitations");
    fs::create_dir(&invitations).unwrap();
    let mut group = Containers { dir: dir.path(), first_port: ports.first, running: Vec::new() };
    group.start();
    let password = eventually(|| {
        let log = group.log(1);
        let printed = log.split_once("owner app: ").and_then(|it| it.1.split_once('\n'));
        printed.map(|it| it.0.to_owned()).ok_or("no password was printed")
    });
    let sessions: Vec<_> = (1..=MEMBERS).map(|id| group.session(id, &password)).collect();
    // A member serves before it votes, and a group that stops short of its size waits for an operator.
    let is_complete = |id| group.log(id).contains("voters are [1, 2, 3]");
    wait_until("each member knows that all vote", || (1..=MEMBERS).all(is_complete));
    eventually(|| sessions[0].try_run("CREATE TABLE IF NOT EXISTS seat AS SELECT 7 AS id"));
    drop(sessions);

    assert_eq!(group.end(Signal::SIGTERM), [true; MEMBERS as usize]);
    group.start();
    for id in 1..=MEMBERS {
        let seats = eventually(|| group.session(id, &password).try_run("TABLE seat"));
        assert_eq!(seats, ["7"]);
    }
    assert_eq!(fs::read_dir(invitations).unwrap().count(), 0, "an invitation was left behind");
}
