//! Work on a database that no server has open yet, in `incoming`.

use std::io::Write;
use std::process::{Command, Stdio};

use interlock_link::SYSTEM_ROLE;
use nix::sys::signal::Signal;

use super::Postgres;
use crate::Locale;
use crate::data_dir::INCOMING;
use crate::error::{Error, IoContext, Result};

impl Postgres {
    /// Makes an empty database. Flushing it is left to the caller.
    pub fn initdb(&self, locale: &Locale) -> Result<()> {
        let mut command = self.program("initdb", Signal::SIGKILL);
        command.arg("--pgdata").arg(self.dir.shared_path(INCOMING));
        command.args(["--username", SYSTEM_ROLE, "--auth=reject", "--no-sync", "--data-checksums"]);
        command.args(["--encoding=UTF8", "--locale=C"]).args(locale.initdb_arguments());
        run_to_end(command.env("TZ", "UTC"), "").map(drop)
    }

    /// Runs a script with PostgreSQL in single-user mode, after any recovery that is due. A
    /// command ends at a semicolon and an empty line. Returns the values that it selected.
    pub fn run_script(&self, database: &str, script: &str) -> Result<Vec<String>> {
        self.run_single_user(&["--single", "-j", "-F"], INCOMING, database, script)
    }

    /// Like [`Self::run_script`], in a backend that may apply batches.
    pub fn run_script_as_applier(&self, database: &str, script: &str) -> Result<Vec<String>> {
        let options = super::SYSTEM_OPTIONS.split_whitespace();
        let mode = Vec::from_iter(["--single", "-j", "-F"].into_iter().chain(options));
        self.run_single_user(&mode, INCOMING, database, script)
    }

    /// Like [`Self::run_script`], in the directory `name`, and safe against a power cut.
    pub fn run_script_durably(
        &self,
        name: &str,
        database: &str,
        script: &str,
    ) -> Result<Vec<String>> {
        self.run_single_user(&["--single", "-j"], name, database, script)
    }

    fn run_single_user(
        &self,
        mode: &[&str],
        name: &str,
        database: &str,
        script: &str,
    ) -> Result<Vec<String>> {
        let mut command = self.server_program(mode, name);
        // An existing database's owner may have set defaults, which must not steer a superuser.
        let own = ["search_path=pg_catalog,pg_temp", "default_transaction_read_only=off"];
        for setting in ["exit_on_error=on", "shared_buffers=64MB"].iter().chain(&own) {
            command.args(["-c", setting]);
        }
        let output = run_to_end(command.arg("--").arg(database), script)?;
        Ok(selected_values(&output))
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
    let action = format!("run {}", command.get_program().display());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().doing(&action)?;
    let mut stdin = child.stdin.take().expect("its input is piped");
    let output = std::thread::scope(|scope| {
        // A program that stops reading has failed, and says why.
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        child.wait_with_output().doing(&action)
    })?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = String::from_utf8_lossy(&output.stderr);
    Err(Error::Failed(format!("could not {action}: {}\n{}", output.status, complaint.trim_end())))
}

/// Quotes an SQL identifier.
pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Quotes an SQL string. The result never spans lines, so it cannot end a command of single-user
/// mode.
pub fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''").replace('\n', "\\n"))
}
