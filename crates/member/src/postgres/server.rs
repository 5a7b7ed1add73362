//! One life of the postmaster.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use interlock_link::{
    COMMITTING_VARIABLE, HIGH_WATER_VARIABLE, LOST_WRITE_VARIABLE, PULSE_VARIABLE,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Child;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::output::{Cause, Output};
use super::{HighWater, Postgres, bequeath, gaps};
use crate::error::{Context, Result};
use crate::integrity::inventory::{Keeper, open_pulse};
use crate::integrity::provenance;
use crate::storage::data_dir::{DataDir, PG, RUN};
use crate::storage::files;

const POLL: Duration = Duration::from_millis(10);

/// How often a running postmaster is asked whether it has begun to shut down.
const STOPPING_POLL: Duration = Duration::from_millis(200);

/// An orderly shutdown writes a checkpoint. Past this, crash recovery is the quicker way.
const SHUTDOWN_WAIT_MAX: Duration = Duration::from_secs(60);

/// An immediate shutdown writes nothing, so one that takes longer is stuck.
const QUIT_WAIT_MAX: Duration = Duration::from_secs(1);

/// Only a disk that hangs makes the last look at the files take this long.
const LAST_LOOK_WAIT_MAX: Duration = Duration::from_secs(10);

const PID_FILE: &str = "postmaster.pid";

// Its lines, from 0; see PostgreSQL's `pidfile.h`.
const SHARED_MEMORY_LINE: usize = 6;
const STATUS_LINE: usize = 7;

pub struct Server {
    child: Child,
    pid: u32,
    dir: Arc<DataDir>,
    output: Arc<Output>,
    following: JoinHandle<()>,
    /// Until PostgreSQL has recovered.
    high_water: Option<HighWater>,
    pub keeper: Keeper,
}

impl Server {
    /// Call it from the main thread, with which the postmaster then dies.
    pub async fn spawn(postgres: &Postgres) -> Result<Self> {
        let dir = postgres.dir.clone();
        let presence = Self::clear_leftovers(&dir).await?;
        // Nothing runs here now, and the pids in these files may have gone to other processes.
        files::remove(&dir.path(PG).join(PID_FILE))?;
        files::remove(&dir.path(RUN).join(format!(".s.PGSQL.{}.lock", super::PORT)))?;
        // It would override the settings that the promises rest on.
        files::remove(&dir.path(PG).join("postgresql.auto.conf"))?;
        provenance::remove_checked_marks(&dir.path(PG))?;

        let high_water = HighWater::begin(&postgres.high_water_file, &dir.path(PG))?;
        let keeper = Keeper::start(&dir.path(""))?;
        let mut command = postgres.server_program(&[], PG);
        bequeath(&mut command, presence.as_raw_fd());
        bequeath(&mut command, postgres.lives.descriptor());
        command.env(COMMITTING_VARIABLE, postgres.lives.descriptor().to_string());
        bequeath(&mut command, keeper.lost_writes().descriptor());
        command.env(LOST_WRITE_VARIABLE, keeper.lost_writes().descriptor().to_string());
        let pulse = open_pulse(&dir.path(""))?;
        bequeath(&mut command, pulse.as_raw_fd());
        command.env(PULSE_VARIABLE, pulse.as_raw_fd().to_string());
        if let Some(mark) = &high_water {
            bequeath(&mut command, mark.descriptor());
            command.env(HIGH_WATER_VARIABLE, mark.descriptor().to_string());
        }
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = tokio::process::Command::from(command).spawn().doing("start PostgreSQL")?;
        let output = Arc::new(Output::new(postgres.long_waits.clone()));
        let pipe = child.stderr.take().expect("its errors are piped");
        let following = tokio::spawn(output.clone().follow(pipe));
        let pid = child.id().expect("it has not been waited for");
        Ok(Self { child, pid, dir, output, following, high_water, keeper })
    }

    /// Kills whatever is left of an earlier PostgreSQL in this directory. All its processes
    /// inherit a lock on `run`, so holding that lock proves that none is left.
    pub async fn clear_leftovers(dir: &DataDir) -> Result<File> {
        let run = dir.path(RUN);
        let presence = File::open(&run).on("open", &run)?;
        loop {
            match presence.try_lock() {
                Ok(()) => return Ok(presence),
                Err(fs::TryLockError::Error(error)) => return Err(error).on("lock", &run),
                Err(fs::TryLockError::WouldBlock) => kill_all_in(dir),
            }
            sleep(POLL).await;
        }
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Waits until it accepts connections, however long its crash recovery takes.
    pub async fn ready(&mut self) -> Result<(), Cause> {
        let pid_file = self.dir.path(PG).join(PID_FILE);
        let mut segment_removed = false;
        let mut gap = gaps::load(&self.dir.path(PG)).unwrap_or_default().pop();
        loop {
            if let Some(last) = gap.take() {
                let database = self.dir.path(PG);
                let remove =
                    move || Ok(Some(last).filter(|it| !gaps::remove_padding(&database, it)));
                gap = files::in_background(remove).await.unwrap_or_default();
            }
            let text = fs::read_to_string(&pid_file).unwrap_or_default();
            let lines: Vec<&str> = text.lines().collect();
            if let Some(status) = lines.get(STATUS_LINE) {
                if !std::mem::replace(&mut segment_removed, true) {
                    remove_segment_when_unused(lines[SHARED_MEMORY_LINE]);
                }
                if status.trim() == "ready" {
                    self.output.set_serving(true);
                    if let Some(mark) = self.high_water.take() {
                        mark.validate(&self.dir.path(PG));
                    }
                    return Ok(());
                }
            }
            if timeout(POLL, self.child.wait()).await.is_ok() {
                return Err(self.ended().await);
            }
        }
    }

    /// Waits until it has begun to shut down. After a SIGTERM it would never finish, since it waits for
    /// the member's own connections. It refuses new ones meanwhile.
    pub fn stopping(&self) -> impl Future<Output = ()> + use<> {
        let pid_file = self.dir.path(PG).join(PID_FILE);
        let says_so =
            |text: String| text.lines().nth(STATUS_LINE).is_some_and(|it| it.trim() == "stopping");
        async move {
            while !fs::read_to_string(&pid_file).is_ok_and(says_so) {
                sleep(STOPPING_POLL).await;
            }
        }
    }

    /// Waits until the postmaster is gone, and says why it went. Cancel-safe.
    pub async fn ended(&mut self) -> Cause {
        let status = self.child.wait().await;
        self.output.set_serving(false);
        // Its last words may still be in the pipe, which a stray backend can hold open.
        if !self.following.is_finished() {
            let _ = timeout(Duration::from_millis(200), &mut self.following).await;
        }
        self.output.cause().unwrap_or_else(|| Cause {
            bad_setting: false,
            // It ends with success only on a signal.
            killed: status.as_ref().is_ok_and(|status| status.code().is_none_or(|it| it == 0)),
            message: status.map_or_else(|error| error.to_string(), |status| status.to_string()),
            damage: false,
            out_of_space: false,
        })
    }

    /// Shuts down with a checkpoint, so that the next start needs no recovery.
    pub async fn shut_down(mut self) {
        self.signal(Signal::SIGINT, SHUTDOWN_WAIT_MAX).await;
        self.quit().await;
    }

    /// Ends it at once, hung or not. Returns the cause if it had been going down by itself.
    pub async fn quit(mut self) -> Option<Cause> {
        self.signal(Signal::SIGQUIT, QUIT_WAIT_MAX).await;
        self.signal(Signal::SIGKILL, QUIT_WAIT_MAX).await;
        kill_all_in(&self.dir);
        self.ended().await;
        if let Ok(Some(path)) = timeout(LAST_LOOK_WAIT_MAX, self.keeper.finish()).await {
            tracing::warn!("{path:?} was put back while PostgreSQL ran");
            let _ = files::in_background(move || self.dir.distrust_database()).await;
        }
        self.output.cause()
    }

    async fn signal(&mut self, signal: Signal, wait_max: Duration) {
        self.output.set_serving(false);
        // Once it has been waited for, its pid may be someone else's.
        if let Some(pid) = self.child.id() {
            let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
            let _ = timeout(wait_max, self.child.wait()).await;
        }
    }
}

/// Kills the PostgreSQL processes that work in this member's database, and no others.
fn kill_all_in(dir: &DataDir) {
    let (database, run) = (dir.path(PG), dir.path(RUN));
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let Some(pid) = process.file_name().to_str().and_then(|name| name.parse().ok()) else {
            continue;
        };
        // An operator's shell may be in the directory too, but it does not hold the lock.
        let holds_lock = || {
            let mut open = fs::read_dir(process.path().join("fd")).into_iter().flatten().flatten();
            open.any(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|path| path == run))
        };
        let works_here = fs::read_link(process.path().join("cwd")).is_ok_and(|it| it == database);
        if works_here && pid != std::process::id().cast_signed() && holds_lock() {
            let _ = kill(Pid::from_raw(pid), Signal::SIGKILL);
        }
    }
}

/// PostgreSQL keeps a tiny System V segment to notice leftovers, as our lock does, and leaks it
/// when killed. Marked for removal, it goes with the last process that uses it.
fn remove_segment_when_unused(key_and_id: &str) {
    if let Some(id) = key_and_id.split_whitespace().nth(1).and_then(|id| id.parse().ok()) {
        // SAFETY: IPC_RMID ignores the buffer.
        unsafe { libc::shmctl(id, libc::IPC_RMID, std::ptr::null_mut()) };
    }
}

/// Whether the server in this directory accepts connections.
pub fn is_ready(database: &std::path::Path) -> bool {
    let text = fs::read_to_string(database.join(PID_FILE)).unwrap_or_default();
    text.lines().nth(STATUS_LINE).is_some_and(|status| status.trim() == "ready")
}
