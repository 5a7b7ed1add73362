//! `interlock status`.

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use interlock_member::admin::Client;
use interlock_member::archive::Timestamp;
use interlock_member::config::Size;
use interlock_member::{Listing, Status, stop_hazard};

use crate::ConfigFile;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Args)]
pub struct StatusArgs {
    /// Ask the member with this HTTP address, instead of the one on this machine
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// Print all that each member says
    #[arg(long)]
    json: bool,
    /// Print again every second
    #[arg(long)]
    watch: bool,
    #[command(flatten)]
    file: ConfigFile,
}

impl StatusArgs {
    pub fn run(self) -> Result<()> {
        let client = match &self.http {
            Some(address) => Client::new(address.trim_start_matches("http://"), None),
            None => Client::reader_for(&self.file.load()?),
        };
        let mut out = std::io::stdout();
        if !self.watch {
            return Ok(writeln!(out, "{}", self.render(&client.group()?)?)?);
        }
        let clear = if out.is_terminal() && !self.json { CLEAR_SCREEN } else { "" };
        loop {
            let began = Instant::now();
            let text = match client.group() {
                Ok(group) => self.render(&group)?,
                Err(error) if self.json => {
                    serde_json::json!({"error": error.to_string()}).to_string()
                }
                Err(error) => error.to_string(),
            };
            writeln!(out, "{clear}{text}")?;
            std::thread::sleep(WATCH_INTERVAL.saturating_sub(began.elapsed()));
        }
    }

    fn render(&self, group: &[Listing]) -> Result<String> {
        Ok(match (self.json, self.watch) {
            (true, true) => serde_json::to_string(group)?,
            (true, false) => serde_json::to_string_pretty(group)?,
            (false, _) => table(group),
        })
    }
}

/// `interlock can-stop`.
pub fn can_stop(file: &ConfigFile) -> Result<()> {
    if let Some(hazard) = file.client()?.stop_hazard()? {
        bail!(hazard);
    }
    println!("The group can go on without this member.");
    Ok(())
}

/// A last line for the table, if the group works but cannot do without some of its members.
fn margin(group: &[Listing]) -> Option<String> {
    let statuses = || group.iter().filter_map(|listing| listing.status.as_ref());
    statuses().find(|status| status.leader && status.voters.len() > 2)?;
    let needed = statuses().filter(|status| stop_hazard(status.id, group).is_some());
    let needed: Vec<String> = needed.map(|status| status.id.to_string()).collect();
    let list = needed.join(", ");
    (!needed.is_empty()).then(|| format!("warning: stopping any of {list} would stop the group"))
}

/// A line under the table, for a member that archives.
fn archive_line(status: &Status) -> Option<String> {
    let archive = status.archive.as_ref()?;
    let age = |time: i64| match (time, Timestamp::now().as_second() - time) {
        (0, _) => "not yet".to_owned(),
        (_, seconds @ ..600) => format!("{seconds} s ago"),
        (_, seconds) => format!("{} h {} min ago", seconds / 3600, seconds / 60 % 60),
    };
    let (wal, backup) = (age(archive.archived_until), age(archive.last_backup));
    let queued = Size(archive.queued_bytes).rounded();
    Some(format!("archive of member {}: WAL {wal}, backup {backup}, {queued} waiting", status.id))
}

fn table(group: &[Listing]) -> String {
    let line = |[id, state, role, applied, lag, note]: [&str; 6]| {
        format!("{id:>6}  {state:<12}  {role:<8}  {applied:>12}  {lag:>8}  {note}")
    };
    let row = |listing: &Listing| {
        let (id, role) = (listing.id.to_string(), role(listing, group));
        match &listing.status {
            Some(it) => {
                let (state, applied) = (it.condition(), it.applied.to_string());
                line([&id, &state, role, &applied, &it.lag.to_string(), &note(it)])
            }
            None => line([&id, "unreachable", role, "", "", ""]),
        }
    };
    let head = line(["MEMBER", "STATE", "ROLE", "APPLIED", "LAG", ""]);
    let archives = group.iter().filter_map(|listing| archive_line(listing.status.as_ref()?));
    let lines = [head]
        .into_iter()
        .chain(group.iter().map(row))
        .chain(archives)
        .chain(crate::upgrade::note(group))
        .chain(margin(group));
    lines.map(|line| line.trim_end().to_owned()).collect::<Vec<_>>().join("\n")
}

fn role(listing: &Listing, group: &[Listing]) -> &'static str {
    match &listing.status {
        _ if listing.is_replica_in(group) => "replica",
        None => "",
        Some(Status { leader: true, .. }) => "leader",
        Some(status) if status.learners.contains(&status.id) => "learner",
        Some(Status { suspect: true, .. }) => "suspect",
        Some(_) => "follower",
    }
}

fn note(status: &Status) -> String {
    if let Some(transfer) = &status.transfer {
        let [done, total] = [transfer.bytes_done, transfer.bytes_total].map(|n| Size(n).rounded());
        let left = transfer.seconds_left.map(|seconds| format!(", {seconds} s left"));
        return format!(
            "{done} of {total} from member {}{}",
            transfer.donor,
            left.unwrap_or_default()
        );
    }
    let donating = status.donating_to.map(|id| format!("sending the database to member {id}"));
    let cap = status.replication.as_ref().map(|it| it.apply_rate_cap).filter(|&it| it > 0);
    let cap = cap.map(|rate| format!("applying is capped at {rate} transactions a second"));
    let notes = [status.reason.clone().or(donating), status.warning.clone(), cap];
    let jobs = status.replication.iter().flat_map(|it| &it.jobs).map(|job| job.describe(status.id));
    notes.into_iter().flatten().chain(jobs).collect::<Vec<_>>().join("; ")
}
