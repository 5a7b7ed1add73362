//! Runs the member once more on its old version, to tell the group of the upgrade.
//!
//! That also takes the database through crash recovery, replaces one that cannot be trusted, and
//! leaves it shut down cleanly, all by the member's ordinary means.

use std::process::Child;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::{PostgresUpgrade, check};
use crate::data_dir::{DataDir, PG};
use crate::error::{Error, IoContext, Result};
use crate::postgres::{Installation, Postgres, child_program, major_of_database};
use crate::{State, admin};

const POLL: Duration = Duration::from_millis(100);

/// The member, as a child that is stopped in good order when this is dropped.
struct RunningMember {
    child: Child,
    client: admin::Client,
}

/// Returns false if the member has that version already, as it may after a state transfer.
pub fn run(request: PostgresUpgrade) -> Result<bool> {
    let PostgresUpgrade { config, major, .. } = request;
    let has_it = || major_of_database(&config.data_dir.join(PG)) == Some(major);
    if has_it() {
        return Ok(false);
    }
    Installation::find(&config.postgres, major)?;
    tracing::info!("running the member until it has caught up");
    let mut member = RunningMember::start(request)?;
    member.repeat_until_done(|client| match client.status()?.state {
        State::Online => Ok(()),
        state => Err(Error::Failed(state.to_string())),
    })?;
    if has_it() {
        return Ok(false);
    }
    let postgres = Postgres::find(config, Arc::new(DataDir::open_unlocked(config)?))?;
    check::check_running(request, &postgres)?;

    tracing::info!("stopping new schema changes, and waiting for those that are under way");
    member.repeat_until_done(|client| client.announce_postgres_version(major))?;
    // One of those may have left an obstacle.
    check::check_catalogs(&postgres, &postgres.with_major(config, major)?).inspect_err(|_| {
        let _ = member.client.announce_postgres_version(postgres.installation().major);
    })?;
    Ok(true)
}

impl RunningMember {
    fn start(request: PostgresUpgrade) -> Result<Self> {
        let executable = std::env::current_exe().doing("find this executable")?;
        let file = std::path::absolute(request.config_file).on("resolve", request.config_file)?;
        let client = admin::Client::for_member(request.config)?;
        let mut command = child_program(&executable, Signal::SIGTERM, None);
        command.envs(std::env::vars_os()).arg("run").arg("--config").arg(file);
        Ok(Self { child: command.spawn().doing("start the member")?, client })
    }

    /// There is no limit, because catching up and schema changes may both take hours. The member's
    /// log says what it waits for.
    fn repeat_until_done(&mut self, attempt: impl Fn(&admin::Client) -> Result<()>) -> Result<()> {
        loop {
            match attempt(&self.client) {
                Err(Error::Failed(_) | Error::Io { .. }) => std::thread::sleep(POLL),
                done => return done,
            }
            if let Some(status) = self.child.try_wait().doing("wait for the member")? {
                return Err(Error::Failed(format!("the member ended with {status}")));
            }
        }
    }
}

impl Drop for RunningMember {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            let _ = kill(Pid::from_raw(self.child.id().cast_signed()), Signal::SIGTERM);
            let _ = self.child.wait();
        }
    }
}
