//! Work on a database that no server has open yet, in `incoming`.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Duration;

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use interlock_link::SYSTEM_ROLE;

use super::{Postgres, manifest};
use crate::error::{Context, Error, Result};
use crate::storage::data_dir::INCOMING;

impl Postgres {
    /// Makes an empty database that sorts as `locale` says. Flushing it is left to the caller.
    pub fn initdb(&self, locale: Option<&str>) -> Result<()> {
        let mut command = self.forking_program("initdb");
        command.arg("--pgdata").arg(self.dir.shared_path(INCOMING));
        command.args(["--username", SYSTEM_ROLE, "--auth=reject", "--no-sync", "--data-checksums"]);
        // Byte order is the one collation that no upgrade of a member's C library can change.
        let (collate, ctype) = (locale.unwrap_or("C"), locale.unwrap_or("C.UTF-8"));
        command.args([
            "--encoding=UTF8",
            "--locale=C",
            "--lc-collate",
            collate,
            "--lc-ctype",
            ctype,
        ]);
        run_named("initdb", command.env("TZ", "UTC"), "").map(drop)
    }

    /// Compares a backup's files with its manifest, and reads the WAL that it needs.
    pub fn verify_backup(&self) -> Result<()> {
        manifest::verify(self.forking_program("pg_verifybackup"), &self.dir.shared_path(INCOMING))
    }

    /// Gives every page a checksum. The database must have been shut down cleanly.
    pub fn enable_checksums(&self) -> Result<()> {
        let mut command = self.program("pg_checksums", Signal::SIGKILL);
        command.args(["--enable", "--no-sync"]).arg(self.dir.shared_path(INCOMING));
        run_to_end(&mut command, "").map(drop)
    }

    /// Starts the WAL anew, in segments of the usual size. The database must have been shut down cleanly.
    pub fn reset_wal(&self) -> Result<()> {
        let mut command = self.program("pg_resetwal", Signal::SIGKILL);
        command.arg("--wal-segsize=16").arg(self.dir.shared_path(INCOMING));
        run_to_end(&mut command, "").map(drop)
    }

    /// Runs a script with PostgreSQL in single-user mode, after any recovery that is due. A
    /// command ends at a semicolon and an empty line. Returns the values that it selected.
    pub fn run_script(&self, database: &str, script: &str) -> Result<Vec<String>> {
        self.run_script_with("", database, script)
    }

    /// The same, with further options for `postgres`, separated by spaces.
    pub fn run_script_with(
        &self,
        options: &str,
        database: &str,
        script: &str,
    ) -> Result<Vec<String>> {
        self.check_release(INCOMING)?;
        let mut command = self.server_program(&["--single", "-j"], INCOMING);
        command.args(options.split_whitespace());
        // An existing database's owner may have set defaults, which must not steer a superuser.
        let own = ["search_path=pg_catalog,pg_temp", "default_transaction_read_only=off"];
        // Its WAL may have segments of 1 GB, and PostgreSQL wants room for two.
        let sizes = ["shared_buffers=64MB", "min_wal_size=2GB", "max_wal_size=2GB"];
        let modes = ["exit_on_error=on", "fsync=off", "recovery_target_timeline=latest"];
        for setting in modes.iter().chain(&own).chain(&sizes) {
            command.args(["-c", setting]);
        }
        Ok(selected_values(&run_to_end(command.arg("--").arg(database), script)?))
    }
}

/// The first column of each row that single-user mode has printed.
pub(super) fn selected_values(output: &str) -> Vec<String> {
    let value = |line: &str| {
        let (_, rest) = line.strip_prefix("\t 1: ")?.split_once(" = \"")?;
        Some(rest.rsplit_once("\"\t(typeid")?.0.to_owned())
    };
    output.lines().filter_map(value).collect()
}

/// Feeds a program its input, and returns its output if it succeeds.
pub fn run_to_end(command: &mut Command, input: &str) -> Result<String> {
    run_named(&command.get_program().display().to_string(), command, input)
}

/// The same, for a program that errors should call `name`.
pub fn run_named(name: &str, command: &mut Command, input: &str) -> Result<String> {
    run_beside(name, command, input, |_, _| {})
}

/// Runs a program that forks, and ends it with the first error that `objection` has meanwhile.
pub fn run_unless(
    name: &str,
    command: &mut Command,
    objection: impl Fn() -> Option<Error> + Sync,
) -> Result<String> {
    const PERIOD: Duration = Duration::from_millis(20);
    let mut raised = None;
    let ran = run_beside(name, command, "", |group, ended| {
        while raised.is_none() && ended.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
            raised = objection().inspect(|_| _ = killpg(group, Signal::SIGKILL));
        }
    });
    raised.map_or(ran, Err)
}

/// `watch` gets the program's process id, and a channel that closes at its end.
fn run_beside(
    name: &str,
    command: &mut Command,
    input: &str,
    watch: impl FnOnce(Pid, Receiver<()>) + Send,
) -> Result<String> {
    let action = format!("run {name}");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().doing(&action)?;
    let mut stdin = child.stdin.take().expect("its input is piped");
    let output = std::thread::scope(|scope| {
        // A program that stops reading has failed, and says why.
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        let ((_running, ended), pid) = (channel(), Pid::from_raw(child.id().cast_signed()));
        scope.spawn(move || watch(pid, ended));
        child.wait_with_output().doing(&action)
    })?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = String::from_utf8_lossy(&output.stderr);
    Err(Error::Failed(format!("could not {action}: {}\n{}", output.status, complaint.trim_end())))
}

pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Never spans lines, so it cannot end a command of single-user mode.
pub fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''").replace('\n', "\\n"))
}
