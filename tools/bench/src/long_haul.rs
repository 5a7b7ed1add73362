//! What the long haul and the opening share: their options, a member's absence, and the verdict on speed.

use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use futures_util::future::try_join_all;
use interlock_dev::DevGroup;

use crate::audit::{Finding, reach};
use crate::history::{BYTES_PER_SERVICE, History};
use crate::railway::{Railway, SEATS_PER_SERVICE};
use crate::report::Figures;
use crate::run::Recording;
use crate::season::Season;
use crate::share::{IDS_PER_BATCH, Share};
use crate::stage::Stage;

/// How long all members are up before one goes, if the run is long enough.
const WARM_UP_SECONDS: u64 = 120;

#[derive(Args)]
#[command(next_help_heading = "For long-haul and opening")]
pub struct LongHaul {
    /// Size of the tables and indexes at the start, unless --services is given
    #[arg(long, default_value_t = 8000, value_parser = value_parser!(u32).range(1..=10_000_000))]
    megabytes: u32,
    /// Empty seats that an opening adds to those [default: a ninth more than --rate times --seconds]
    #[arg(long, value_parser = value_parser!(u64).range(1..=50_000_000_000))]
    seats: Option<u64>,
    /// The 99th percentile that sales must keep within, in every ten seconds
    #[arg(long, default_value_t = 50)]
    p99_ms: u32,
    /// How long one member is down, or 0 for not at all [default: three quarters of the run]
    #[arg(long)]
    down_seconds: Option<u64>,
    /// With --urls, a shell command that takes one member down
    #[arg(long, value_name = "COMMAND", requires_all = ["urls", "start_command"])]
    stop_command: Option<String>,
    /// With --urls, a shell command that starts that member again
    #[arg(long, value_name = "COMMAND", requires = "stop_command")]
    start_command: Option<String>,
    /// With --urls, load the tables and sell nothing
    #[arg(long, requires = "urls")]
    pub load_only: bool,
    /// With --urls, go on with the tables that an earlier run of the same size left
    #[arg(long, requires = "urls", conflicts_with_all = ["load_only", "locking"])]
    pub resume: bool,
    /// Be one of several drivers, such as 2/5. Each has its own --rate and --clients
    #[arg(long, value_name = "NUMBER/OF", requires_all = ["resume", "start_at"])]
    driver: Option<Share>,
    /// When to begin selling, in seconds since 1970. A driver that is late says so, and begins at once
    #[arg(long, value_name = "TIME")]
    start_at: Option<u64>,
}

impl LongHaul {
    pub fn services(&self) -> i32 {
        (f64::from(self.megabytes) * 1e6 / BYTES_PER_SERVICE).ceil() as i32
    }

    /// Returns the number of services that an opening puts on sale.
    pub fn season(&self, rate: f64, seconds: u64) -> i32 {
        let seats = self.seats.map_or(rate * seconds as f64 * 10.0 / 9.0, |seats| seats as f64);
        (seats / f64::from(SEATS_PER_SERVICE)).ceil().min(1e8) as i32
    }

    /// Returns a history of `services`, with so many more `on_sale`.
    pub fn history(&self, services: i32, on_sale: i32) -> Result<History> {
        let mut history = History::new(services, self.driver.unwrap_or_default());
        if on_sale > 0 {
            history.season = Some(Season::new(services + 1..=services + on_sale, history.share)?);
        }
        let has_seats_for_all = history.share.drivers * IDS_PER_BATCH <= history.last_id;
        ensure!(has_seats_for_all, "there are too few seats for so many drivers");
        Ok(history)
    }

    pub fn wait_for_start(&self) -> Result<()> {
        let Some(start) = self.start_at.map(Duration::from_secs) else { return Ok(()) };
        let now = UNIX_EPOCH.elapsed()?;
        match start.checked_sub(now) {
            Some(wait) => std::thread::sleep(wait),
            None => eprintln!("This driver begins {:.1} s late", (now - start).as_secs_f64()),
        }
        Ok(())
    }

    /// Refuses an absence that cannot be brought about, before anything is loaded.
    pub fn check(&self, seconds: u64, groups: &[DevGroup]) -> Result<()> {
        ensure!(self.down_seconds < Some(seconds), "--down-seconds must be less than --seconds");
        let can_spare_one = groups.first().is_some_and(|group| group.members().len() >= 3);
        ensure!(
            can_spare_one || self.stop_command.is_some() || self.down_seconds == Some(0),
            "taking a member down needs three members, and with --urls also --stop-command and \
             --start-command; or give --down-seconds 0"
        );
        Ok(())
    }

    /// Takes a member down, which in a group of `interlock dev` is the leader, and times its return.
    pub fn act(&self, stage: &Stage, groups: &[DevGroup], railway: &Railway) -> Result<()> {
        let down = self.down_seconds.unwrap_or(stage.seconds * 3 / 4);
        let from = WARM_UP_SECONDS.min((stage.seconds - down) / 3);
        if down == 0 {
            return Ok(());
        }
        stage.sleep_until(from);
        let start: Box<dyn FnOnce() -> Result<()>> = match (&self.stop_command, &self.start_command)
        {
            (Some(stop), Some(start)) => {
                stage.begin_phase("a member is stopped");
                shell(stop)?;
                Box::new(|| shell(start))
            }
            _ => {
                let id = groups[0].leader()?.unwrap_or(groups[0].members()[0]);
                stage.begin_phase(format!("member {id} is killed"));
                groups[0].kill(id)?;
                Box::new(move || groups[0].start(id))
            }
        };
        stage.sleep_until(from + down);
        stage.begin_phase("it is started again");
        let since = Instant::now();
        start()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let members = (0..railway.members.len()).map(|it| reach(railway, it, stage.seconds));
        runtime.block_on(try_join_all(members))?;
        stage.note_return(since);
        Ok(())
    }

    pub fn audit_speed(&self, recording: &Recording, railways: &[Railway]) -> [Finding; 2] {
        let windows = Figures::p99_ms_by_window(&recording.streams[0]);
        let slow = windows.iter().filter(|p99| p99.is_none_or(|ms| ms > self.p99_ms.into()));
        let overdue = |it: &Railway| Some(it.history.as_ref()?.batches_overdue(it.newest_id()));
        let latecomers = railways.iter().filter_map(|it| it.season().map(Season::latecomers));
        let of_data = match latecomers.reduce(u64::saturating_add) {
            Some(latecomers) => ("a seat was left for every buyer", latecomers),
            None => {
                ("the deletion of old bookings kept up", railways.iter().filter_map(overdue).sum())
            }
        };
        [("p99 kept within its limit in every ten seconds", slow.count() as u64), of_data]
            .map(|(claim, violations)| Finding { claim, violations })
    }
}

/// Runs the user's command. What it prints is kept out of the report.
fn shell(command: &str) -> Result<()> {
    let status = Command::new("sh").args(["-c", command]).stdout(std::io::stderr()).status();
    ensure!(status.context("could not run sh")?.success(), "the command failed: {command}");
    Ok(())
}
