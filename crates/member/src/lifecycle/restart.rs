//! Restarts a member whose gateway has frozen.
//!
//! A thread cannot be killed, so the whole process is replaced. The member shuts down in good order,
//! and then executes its own command line again. It keeps its process id, and so comes back whether
//! or not anything supervises it.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use interlock_gateway::{SAMPLE_PERIOD, Watchdog};
use tokio::sync::oneshot;

use crate::error::{Context, Error, Result};
use crate::member::Member;

/// How long a thread must be frozen for the member to say that it is not ready, and to restart.
const NOT_READY_AFTER: Duration = Duration::from_secs(2);
const RESTART_AFTER: Duration = Duration::from_secs(8);

/// The frozen thread may hold a lock that the shutdown needs. After this long, the process is
/// replaced without it, which is like a crash.
const SHUTDOWN_TIME_MAX: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub struct Restart {
    /// Found at the start, since an upgrade unlinks the file that is running.
    executable: PathBuf,
}

impl Restart {
    pub fn prepare() -> Result<Self> {
        Ok(Self { executable: std::env::current_exe().doing("find this executable")? })
    }

    /// Replaces this process. Returns only if that failed.
    pub fn execute(&self) -> Error {
        let mut arguments = std::env::args_os();
        let mut command = Command::new(&self.executable);
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        Error::Failed(format!("could not restart: {}", command.exec()))
    }

    /// Starts a thread that watches the gateway. The receiver gets a value when the member should
    /// shut down and call [`Self::execute`].
    pub fn watch(
        &self,
        member: Arc<Member>,
        mut watchdog: Watchdog,
    ) -> Result<oneshot::Receiver<()>> {
        let (report, frozen) = oneshot::channel();
        let restart = self.clone();
        let watch = move || {
            while let frozen_for = watchdog.sample()
                && frozen_for < RESTART_AFTER
            {
                member.set_gateway_frozen(frozen_for >= NOT_READY_AFTER);
                thread::sleep(SAMPLE_PERIOD);
            }
            let _ = report.send(());
            // In many short sleeps, so that a pause of the process counts as one.
            let periods = SHUTDOWN_TIME_MAX.div_duration_f64(SAMPLE_PERIOD) as u32;
            (0..periods).for_each(|_| thread::sleep(SAMPLE_PERIOD));
            panic!("{}", restart.execute());
        };
        thread::Builder::new().name("watchdog".into()).spawn(watch).doing("start a thread")?;
        Ok(frozen)
    }
}
